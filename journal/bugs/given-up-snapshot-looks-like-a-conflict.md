# A fill whose snapshot was given up got `40001`, and not `72000`

It cost a misleading error, and no row.

**How it showed.** In seed 20013243 of `8c7e36f5`, an `INSERT .. SELECT` into a table that nobody
else used got a conflict on its source. The undo budget was 8 KiB, and the council had been down for
seven seconds.

**Cause.** A worker's undo budget was full, so it gave up the fill's snapshot, as it may. A bulk
insert then cannot tell whether its keys were vacant at that snapshot, and assumes the worst. The
gateway therefore moves the snapshot, which fails because the source has changed. The refusal is
due, but its reason is the lost snapshot. The checker excuses only `72000` for that.

**Fix.** When such a move fails, the gateway asks the slices of the written rows whether they still
have the snapshot, and passes on their `72000`. The slice could have said so in its first answer,
but a batch's outcome is stored in the log, and this way costs a message only after a failure. Locks
on keys and additions make the same assumption, and get the same treatment. A transaction that could
not have been backdated still gets `40001`, since its conflict would have failed it anyway.

**Test.** `a_fill_whose_snapshot_was_given_up_is_told_so` covers all three kinds of write.
