# A survivor that wakes refuses a write for disks that have room again

This bug is open.

**How it showed.** In seed 9006727 of `70c0e8d4`, one of three workers was down and another was
full. The first came back and the second was given room, and 44 ms later every process stood still
for 26 s. A write got `53100` 81 ms after they woke. The survivor chose that worker as its third
worker 2 ms after that.

**Cause.** A survivor refuses for lack of room on what the candidates said in their last heartbeats.
Those reports carry no age, so after a pause it believes them until the next ones arrive.

**A fix to try.** Before `fail_over_from` refuses for a third worker, it could ask that worker for
its room, as it does a peer, and wait if the answer differs from the last heartbeat. A request for a
lock would need the same. That adds a round trip to every such refusal, and has not been tried.

**Test.** `a_survivor_that_wakes_does_not_refuse_a_write_for_disks_that_have_room_again`, which is
expected to fail.
