# `salvage` did not say which tables would lose rows

**Found by.** Two independent reviews, by models.

**How it showed.** Both workers of a slice came back on old disks. After `salvage`, balances that
had always summed to 10,000 summed to 10,039. A table that `ALTER TABLE` had only rewritten had
199,895 of its 300,000 rows, although `salvage` had counted the others as kept.

**Cause.** The warning counted entries of the log. A rewrite is a few entries, and leaves the old
rows under a table that only `AS OF` reads.

**Fix.** `salvage` names each table that the council has seen written since the copy's horizon. It
lists apart those of which the copy has nothing, and says how to read their earlier rows.

The loss itself stays. The lost halves of those transactions are on no disk, and later commits rest
on the halves that are left, so those cannot be undone either. An attempt to give a rewritten
table its rows back [failed](salvage-empties-a-rewritten-table.md).

**Tests.** `a_salvage_of_old_directories_names_the_tables_that_lose_rows`. The earlier tests asked
only that a loss be announced.

**Cost.** One question to the council for each table. The list may have tables that lose nothing.
