# A fill gets `40001` when a paused member wakes

This bug is open. It costs a retry, and no row.

**Found by** a sweep of the simulator's seeds, at `a2acb8a7`.

**How it shows.** In seed 41031667, a `CREATE TABLE AS` whose target nobody had looked for got
`40001`. A member of the council had just woken from a pause of 30 s, in which a gateway had been
killed and started again.

**Cause.** The member forwards the requests that had reached it while it was paused. One asks for a
timestamp for the dead process, so the leader notes that process as active. The fill must ask every
process that was active since its snapshot whether it has read the target, and this one cannot say.

**What to try.** The leader cannot leave the timestamp unnoted, since a process that has been
replaced may still be running. It could refuse to give one. That would leave the gateway that has
died and not been started again, unless a member also drops a request whose caller has hung up.

**Test.** `a_fill_succeeds_although_a_member_wakes_with_the_requests_of_a_dead_gateway`, in the
worker's `backdating.rs`, is expected to fail. The seed reaches the bug only at `f17cbbe9`.
