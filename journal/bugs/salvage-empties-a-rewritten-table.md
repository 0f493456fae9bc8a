# A salvage lost the rows of a table that had only been rewritten

**Found by** an independent review, by a model. The [first remedy](salvage-names-no-table.md) only
named the table.

**How it showed.** After `ALTER TABLE .. TYPE`, both workers of a slice came back on older disks.
The salvaged slice had none of the table's rows, although they had been committed long before.

**Cause.** A rewrite copies the rows to a new stored table. The copy had them in the old one, and
the catalog named the new.

**A first fix.** After the salvage, a gateway [inserted the
rows](../trials/refill-after-a-salvage.patch) that `AS OF` showed just before each rewrite, and not
just after it. It went by counts to tell whether the rewriting transaction had also deleted rows.
Copying the old rows of the lost slices would be wrong for a table without a key, whose rewrite
places each row anew.

**Why it was undone.** An independent review of the fix, by a model, made it answer wrongly in four
ways. It undid a `TRUNCATE` that every copy had, brought back 2,000 rows that had been deleted on
healthy slices, and doubled rows at a second salvage. In a table without a key it replaced `1 mon`
by the equal `30 days`. A loss that is announced, and that the operator can mend, is less bad.

**Fix.** The commit of a rewrite records it in the catalog, if its transaction wrote no other row of
that table. After a salvage, a gateway inserts the rows that the table had at the timestamp before
each such rewrite, and lacks at the rewrite's own. That transaction records the refill too. A row is
left out if the table has it now, or had it at a later rewrite or refill, so a second salvage
revives and doubles nothing. No record for each slice is needed: a slice that loses the refill loses
it from its history too.

Rows are matched by key. For that, a rewrite now keeps the hidden keys of a table that has no other,
where it used to draw new ones. Only if the rewrite dropped the hidden key are whole rows compared,
by their text, and only if no row from after it is absent before it.

**What that broke.** An independent review of this fix, by a model, doubled rows whose key had been
converted from another column too, and gave a drawn column a later default, or none of its later
conversions. It also had rows left out whose former key was no longer unique. A key that was
converted so, or such a column, now stops the refill.
The test of that found that one statement which dropped the primary key and changed a type got
`42703`, since it looked for a hidden key in rows that had none.

**What was still wrong.** Independent reviews, by models, found these.

| how it showed | cause | fix |
| --- | --- | --- |
| A table whose key was dropped, and which was rewritten again, got only some rows back, with no word of the rest. So did one whose first rewrite was not recorded. | Later versions were matched by the former key, which newer rows could share. Nothing compared the recorded rewrites with what the copy held. | A later rewrite that gained no rows cannot have those that are sought, so it is not consulted. If it gained some, the refill stops. A table whose stored rows were not all in the copies is reported, whether or not it has a record. |
| A table of 200 rows without a key had 257, after a lost `DELETE` and reload and a change of distribution. | The redistribution had moved reloaded rows to healthy slices, and the refill added the deleted ones that the old copy still had. | Such *gained* rows stop the refill of a table without a key. |
| Rows were doubled if their former key was updated between two rewrites. | As above. | As above. |
| A user's later default ran with the administrator's privileges, and set a sequence back. | The refill ran as the administrator, and took any volatile default for the column's first. | It binds defaults and checks as the table's owner, and a new default for such a column makes the rewrites up to its addition be forgotten. Forgetting all of them cost rows needlessly. Comparing with the earlier definition failed, since history keeps only the last of each stored table. |
| No rows came back after a change of a referenced key's type, or any rewrite that read another table. | Such a commit is backdated, and the refill refused a time within it. | The table that it copies is locked, so that time is exact for it. |
| A copy from within a rewrite was taken to have its rows, so their loss was not reported. | It had the new stored table, uncommitted. | Only tables with committed rows count. |
| No rows came back after 33 rewrites, in silence. | Only 32 were recorded, since each was joined with all the later ones. | Only those that gained rows are joined, so 256 are recorded. |
| No rows came back if the rewriting transaction had written any. | It was not recorded. | It is, unless it removed a key. Every earlier row is then in the new table under its old key, so absence still means loss. The rows come back without that transaction's updates, like any other of a salvaged slice. |
| No rows came back if a new default had been rolled back to a savepoint, in the transaction that added its column. | The default made the session forget the rewrite, and the rollback did not bring it back. | A savepoint restores the list of pending rewrites. |
| No rows came back if the key was dropped in one transaction and another was added in the next. | The second rewrite showed gained rows, and had no key to match them by. | The rewrites are taken for one, but only if no row that is left was changed between them, and each is just as it was before the first. The council's date of a table's last change could not show that, since a salvage raises it for all tables. |

**Rejected.** Converting the old table within the salvaged worker would need the query engine there,
and misses the rows that a rewrite moved in from healthy slices. Trying a failed refill again later
could double what the operator has put back by hand. Recording the number of rows that a rewrite
copied would show a surplus, but not a doubled row beside a lost one.

**A sequence that the owner may not use** still stops the refill, although the first fix, which ran
as the administrator, got those rows back. The catalog does not say who added a column. So an
administrator's `nextval` looks just like one that the owner wrote and has since lost the right to,
or wrote without ever having it, since a rewrite of no rows calls nothing. Allowing even a bare
`nextval` would therefore draw for a user who may not. The remedy is to record the author with the
rewrite, which changes a stored format. Until then, grant `USAGE` before the salvage.

**Tests.** `tests/system/salvaging.rs`, which also truncates, deletes and salvages repeatedly.
Of 480 small tables whose keys were dropped and added amid random writes and rewrites, 156 were
whole after a salvage, against 11 before those rewrites were taken for one. The rest were named, and
none had a row that was doubled or had never existed.

**Cost.** A catalog entry for each table that has been rewritten. A salvage locks each such table,
and reads it at least three times, or five if it has no key. A table without a key that was
redistributed after lost inserts no longer gets its rows back, since those look like a reload. Nor
does one whose owner may not use the sequence from which an administrator filled a column.

**What is left.** [The manual](../../docs/repair.md#salvage) lists the cases in which the rows
are not put back. Nor are they after a rewrite by an earlier release. If the rewriting transaction
deleted rows, a row that is absent was either deleted or lost, and only the lost disks knew which.
Putting back all that belong in the salvaged slices would be no worse than a salvage without a
rewrite, but only for a copy that is known to lack the commit. A copy that has it, and whose part of
the table was emptied by it, looks the same, and would get deleted rows back. So no more
cases are added. [`salvage --rewind`](../rewind.md) gives back the rows in that case, in that of the
sequence, and if rows were written while the table had no key.
