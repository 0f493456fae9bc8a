# One sync on each worker for a commit

**Problem.** The feed took half of the processor. A basket, which inserts ten lines and adds to ten
rows of stock, waited for four syncs in a row, and the busiest tills queued behind that.
[The earlier study](cost-of-messages.md) had removed the hand-offs around each sync.

## What one basket did, on four workers

| step | messages | syncs | is it needed? |
| --- | --- | --- | --- |
| the client's four statements | 8 | | yes |
| the snapshot, from the leader and a follower | 4 | | yes, or a statement could miss a `REVOKE` |
| `INSERT`, on one slice | 4 | 2 | the syncs can ride on the next statement's |
| `UPDATE`, on about seven slices | 22 | 8, two in a row | one sync on each worker would do |
| the decision | 6 | 3 | one follower is enough |
| settling, with five other baskets | 1 to 3 | 0 to 1 | it is lazy already |

The profile is flat. Finding and applying rows is 20%, syncing 13% and sending 8%, and the largest
function is the allocator's, with 4.5%. Time follows wake-ups, at about 60 µs each: a thread does
little each time, and our reading is that it does that with cold caches.

## What was built

- **Sync groups.** The gateway tells each worker how many entries of a call it will log, as a
  primary and as a standby. The earlier study had put off the primary's own sync without knowing
  whether more was coming, and gained nothing. A group that stays incomplete falls to the timer of
  lazy entries, so groups need no timer.
- **Deferred syncs.** A statement that is usually followed by another is answered from the memory of
  both copies. A wrong guess costs the commit one more round to those slices.
- **Thrifty replication** in the council. Its price is up to 10 ms when the follower in use stalls.

## Not built

| way | why not |
| --- | --- |
| Answer every statement from memory, and sync at `COMMIT` | That is one more round to every slice: 22 messages for a basket. |
| Answer from the primary's memory alone, and replay after a failover | Others may take the keys or the stock in between, so the loss of one worker would fail a transaction. |
| Standbys acknowledge to the gateway | It saves 5 of 36 messages on four workers and none on 16, and the primary could no longer hold commits still during a change of roles. |
| The council syncs in place | A stalled disk would then stop its heartbeats, and every snapshot would wait behind a sync. |
| The program's code in huge pages | Tried by remapping it: 4.48 ms for a basket against 4.65, for 150 MB in each process. |
| `O_DIRECT` with `O_DSYNC` | In a trial program, 15 µs of processor time for a sync against 18. |
