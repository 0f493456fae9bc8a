# A view's readers got `42501` when it changed hands with its table

**Found by** an independent review of privileges, by a model. It came with [the fix of old
snapshots](snapshot-keeps-revoked-privileges.md).

**How it showed.** After `REASSIGN OWNED`, an open transaction that read such a view got `42501`,
which no client retries. So did 3 of 485 lone queries beside a loop of reassignments.

**Cause.** The view was bound as the owner of its snapshot, who no longer held anything on the
table. The test that gives `40001` for a new owner came only after the binding.

**Fix.** That test is also made when a view's binding is denied. Making it before every binding was
rejected, since some callers need no privilege and would have got a new `40001`.

**Test.** `a_view_that_changes_hands_with_its_table_can_be_read_again`, in `revocations.rs`. No case
had moved a view and its table together.

**Cost.** None to a statement that succeeds.

**Still open.** A column's grants go when it is dropped, so an open transaction whose only grant was
on that column gets `42501` for it.
