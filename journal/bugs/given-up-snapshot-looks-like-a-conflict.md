# A fill whose snapshot was given up gets `40001`, and not `72000`

This bug is open. It costs a misleading error, and no row.

**How it showed.** In seed 20013243 of `8c7e36f5`, an `INSERT .. SELECT` into a table that nobody
else used got a conflict on its source. The undo budget was 8 KiB, and the council had been down for
seven seconds.

**Cause.** A worker's undo budget was full, so it gave up the fill's snapshot, as it may. A bulk
insert then cannot tell whether its keys were vacant at that snapshot, and assumes the worst. The
gateway therefore moves the snapshot, which fails because the source has changed. The refusal is
due, but its reason is the lost snapshot. The checker excuses only `72000` for that.

**Test.** `a_fill_whose_snapshot_was_given_up_is_told_so` is a scenario, and is expected to fail.

**What to try.** No fix has been tried. The slice could report that it went by its horizon, and the
gateway could then turn a failure of that move into `72000`.
