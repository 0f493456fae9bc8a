# A salvage lost the rows of a table that had only been rewritten

**Found by** an independent review, by a model. The [first remedy](salvage-names-no-table.md) only
named the table.

**How it showed.** After `ALTER TABLE .. TYPE`, both workers of a slice came back on older disks.
The salvaged slice had none of the table's rows, although they had been committed long before.

**Cause.** A rewrite copies the rows to a new stored table. The copy had them in the old one, and
the catalog named the new.

**It is open.** `salvage` names the table, and `AS OF` still reads the rows. The case is in
`tests/open_bugs/test_old_disks.py`.

**The attempt.** After the salvage, a gateway [inserted the
rows](../trials/refill-after-a-salvage.patch) that `AS OF` showed just before each rewrite, and not
just after it. It went by counts to tell whether the rewriting transaction had also deleted rows.
Copying the old rows of the lost slices would be wrong for a table without a key, whose rewrite
places each row anew.

**Why it was undone.** An independent review of the fix, by a model, made it answer wrongly in four
ways. It undid a `TRUNCATE` that every copy had, brought back 2,000 rows that had been deleted on
healthy slices, and doubled rows at a second salvage. In a table without a key it replaced `1 mon`
by the equal `30 days`. A loss that is announced, and that the operator can mend, is less bad.

**What might work.** The rewrite would have to record whether its transaction changed any row, and
the refill would have to record that it has been done, slice by slice. Both are new stored state.
