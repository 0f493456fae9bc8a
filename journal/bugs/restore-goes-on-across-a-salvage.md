# A restore that went on after a salvage succeeded without its rows

**Found by.** An independent review of the operator's tools, by a model.

**How it showed.** An incremental restore was interrupted, and its system then needed a `salvage`.
Run again, the restore exited 0 with no warning. One table had none of its 1,000 rows.

**Cause.** The marks that say which files have been applied are in the catalog, so they outlived the
salvage that gave up their rows. A backup's receipts were compared with the last salvage, and these
were not.

**Fix.** A mark names the last salvage before its first file. A restore discards its tables from
before a later one, and fails if there is another before its commit.

**Test.** `a_restore_begins_again_after_a_salvage`. The earlier test salvaged only the system that
was being backed up.

**Cost.** After any salvage, an unfinished restore loads everything again. Each restore asks the
council for its past twice.
