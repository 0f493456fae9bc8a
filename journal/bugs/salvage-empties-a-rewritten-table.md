# A salvage lost the rows of a table that had only been rewritten

**Found by** an independent review, by a model. The [first remedy](salvage-names-no-table.md) only
named the table.

**How it showed.** After `ALTER TABLE .. TYPE`, both workers of a slice came back on older disks.
The salvaged slice had none of the table's rows, although they had been committed long before.

**Cause.** A rewrite copies the rows to a new stored table. The copy had them in the old one, and
the catalog named the new.

**Fix.** `salvage` then has a gateway insert the rows that `AS OF` shows just before each rewrite,
and not just after it. `AS OF` already repeats the conversions.

**What was rejected.** Copying the old rows of the lost slices is wrong for a table without a key,
whose rewrite places each row anew.

**What failed.** The first version refused a table whose parent had yet to be refilled, one with a
`json` and no key, and one whose last load the copy had not settled. The test now has all three.

**Test.** `a_salvage_keeps_the_rows_of_the_tables_that_were_only_rewritten`.

**What is left.** The rows are missing for the moment between the salvage and the insert. They are
not put back if their history has gone, if a value cannot be computed again, as after a new `serial`
column, or if another slice is still down. Nor are they if the rewrite seems to have added rows, or
to have lost more than the copies had. Where rows may have changed slices that count has some slack,
so a few rows that the rewriting transaction itself deleted can come back, as those of any lost
`DELETE` do.

**Cost.** `salvage` reads such a table several times, and writes the missing rows.
