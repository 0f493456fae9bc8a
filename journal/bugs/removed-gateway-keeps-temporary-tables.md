# The temporary tables of a removed gateway were never dropped

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** Their user got `53400` on other gateways, and `DROP TABLE` got `2BP01` for a
temporary view.

**Cause.** Only the next process of the same gateway swept them.

**Fix.** Every gateway sweeps those of gateways that the roster lacks, at its start and when that
list changes.

**Tests.** `the_temporary_tables_of_a_gateway_that_is_removed_are_dropped`. No removed gateway had
had any.

**Cost.** One empty transaction for each gateway and change. A gateway that is only dead keeps its
tables until it is started, replaced or removed.
