# Two members near each other hid that a majority was far away

**Found by** a model's test of the fix for [slow networks](../slow-networks.md).

**How it showed.** With two of five members near each other and three 0.7 s away, nothing committed.
Writes got `40003` or `58000` after two minutes.

**Cause.** The allowance went by the best link of any member, which was quick. No leader could keep
its lease with that link alone. The tests delayed all links alike.

**Fix.** A node goes by the round trip within which half of the other machines that it calls answer,
which for a member makes a majority. With three members that is still the best link. Workers use the
same rule, or one with a near peer would never let a distant one catch up.

**Test.** `two_near_machines_and_three_distant_ones_fail_no_write`, which also restarts a distant
worker. Four runs of real processes, with their packets delayed, failed no write either.

**Cost.** If two of a worker's three peers are on slow machines, it suspects the third later.
