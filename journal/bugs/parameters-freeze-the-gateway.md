# An `UPDATE` with many parameters froze its gateway

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** Django's `bulk_update` of 2,000 rows with bound parameters took 15 s, against 0.2
s with literals. It ignored timeouts, and in half the runs no other session of that gateway got an
answer meanwhile. With two arrays of 15,000 elements, a gateway of 1 GiB reached 4.

**Cause.** A statement that names its rows by keys is computed on the gateway. There each parameter
became a column with a copy for every row, which nothing counted. `CASE` filtered all those columns
again after each arm, and passed no checkpoint.

**Fix.** If the copies would take over 256 KiB, the expression is compiled again with the values as
literals. A large expression is given its rows in parts, with a checkpoint between them.

**Test.** `each_of_thousands_of_rows_gets_its_own_parameter` and
`a_long_array_is_not_copied_for_each_row`. Earlier tests had many parameters or many rows, and never
both.

**Cost.** A plan also keeps each such expression as it was bound. A `CASE` of 1,000 arms over 1,000
rows now takes 0.1 s in a development build, where the review measured 2.9 s in a release.

**What failed.** The first version put the literals into the compiled expression. But a lambda there
refers to its variable by a position after the last column, so no column can be taken out.
