# A survivor that woke refused a write for disks that had room again

**How it showed.** In seed 9006727 of `70c0e8d4`, one of three workers was down and another was
full. The first came back and the second was given room, and 44 ms later every process stood still
for 26 s. A write got `53100` 81 ms after they woke. The survivor chose that worker as its third
worker 2 ms after that.

**Cause.** A survivor refused for lack of room on what the candidates said in their last heartbeats.
Those reports carry no age, so after a pause it believed them until the next ones arrived.

**Fix.** Before it refuses a write or a lock for want of a third worker, it asks every candidate
that it believes to be full. If one no longer is, the request waits for the choice of a third
worker.

**A hang behind it.** That wait ended only when some other worker than the one that had been full
was chosen. If that very worker was, the write waited for two minutes and got `58000`. The wait now
also ends when it is the third worker and has room.

**Test.** `a_survivor_that_wakes_does_not_refuse_a_write_for_disks_that_have_room_again`.

**Cost.** Each such refusal takes a round trip to the full candidates, of which there may be some
twenty, and up to a second if one has just fallen silent.

**Review.** In 400 random transcripts, one copy was away while the possible third workers were
filled, given room, paused, killed and restarted, and the survivor was paused. On an ordinary
network every write ended within 10 s of the last fault, and was applied only if acknowledged.
