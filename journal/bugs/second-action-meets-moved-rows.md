# A second foreign key's action took the rows that the first had moved

**Found by** an independent review of the core, by a model.

**How it showed.** `message (store, sender)` and `(store, receiver)` both referred to `person` with
`CASCADE`. `UPDATE person SET store = store - 1` moved some messages twice. A `MERGE` that deleted
store 1 and renumbered the rest also deleted the messages of store 2.

**Cause.** Each key's action joined the old keys to the children as they then were. After the first
action those held new keys, which were other rows' old ones.

**Fix.** A statement remembers its cascades. The action of another key passes over the children that
one of them has moved in a shared column. The check at the end still finds any that have no parent.

**Test.** `tests/sql/keys_that_share_a_column.slt`. No test had two keys with a column in common.

**Cost.** One more join for each such earlier cascade. Not measured.

**A second fix.** Passing over was not enough if the statement also changed the second key's own
column, or deleted its parent. The row got `23503`, or referred to whichever row then had that key,
as it does in PostgreSQL. Now the action is also taken for the moved children, which a join with the
first cascade's transition table gives their former values. That is one more search for each such
cascade. A reference that is not yet checked may have been written with the new keys, and would
pass for a moved one, so beside those the statement gets `0A000`.

**Rejected.** A subquery for the former value, within the one statement, would have joined each
child with the parents of every store. And a key whose shared column `SET NULL` has cleared still
takes no action. That is PostgreSQL's outcome if that key's parent is scanned first. Random mixes of
three keys' actions gave PostgreSQL's rows whenever one parent changed, so that no order was open.

**What failed.** At first a moved child was passed over by every later action. An independent review
of the fix, by a model, showed a parent that two cascades change in turn. The second change's old
keys already have the moved value, so the child stayed behind, under another parent. A column now
counts as shared only until the parent's own has been assigned.
