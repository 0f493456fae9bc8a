# Commits record their log positions, and the witness goes

**Problem.** Every write went to three workers. The third, the [witness](witness.md), was there only
so that a copy which restarts alone could be told from one on an old disk. It cost two messages and
a sync for each write to each slice. It also needed a great deal of protocol: notes, reports,
fencing, completing a log from its tail, a floor that had to be neither too high nor too low, disks
that vouch for their own past incarnations, a pause whenever it was replaced, and an operator when
it was lost.

Since the council has [decided commits](deciding-commits.md), a third party hears of every commit
anyway.

## The rule

A commit's proposal names the position of each of its prepares, and the council keeps the highest
for each slice. A stale copy that wants its slice says where its log ends. One log orders the two:

- If the position was recorded first, a shorter log is refused.
- If the claim came first, the council has noted where the claimant's log ended, and refuses any
  later position from the old epochs. That transaction aborts.

Nothing else bears on safety. The third copy, the fence and the equalizing of two restarted logs all
stay, but now serve only to pass that test and to spare open transactions.

## What must be recorded

Prepares are not enough. Each of the following was found on paper, and has a test in
`crates/worker/tests/transactions/old_disks.rs`.

- **Settlements.** An old disk may have a prepare and lack its settlement. If the council has
  forgotten the commit by then, the slice takes it for an orphan and aborts it. So the report that
  lets the council forget names positions too. If it is refused, the gateway settles again.
- **Bulk writes.** A small request is numbered, so the next one shows a gap. A batch is not, and
  comes from another node. Its writer therefore reports its positions to the gateway when it
  finishes. A transaction keeps the highest position in each epoch, and not just the highest,
  because a later batch may have been taken by the copy that lost the earlier one.
- **Writes that are read back.** A transaction whose write is lost will abort, but must not first be
  shown a table without it. So it has its positions recorded before it reads a table that it has
  written. That replaces the timestamp which it used to fetch at the same point, and costs it a sync
  at the council.

## Options

Only the last was built.

1. **Fail every transaction that was open during a last-copy recovery.** That needs no positions in
   the other direction. But a wrong eviction must cost no request, so some takeovers would have to
   be proved lossless, and every such proof brought the floor and the witness's reports back.
2. **Have each worker record its bulk batches before it answers.** 3,200 workers would then keep the
   council's log busy for as long as a batch runs.
3. **Have the gateway confirm its writes with the new primary** whenever an epoch has changed. That
   costs a round to every slice at each failover, although a failover loses nothing.
4. **Have the council remember what each claim lost.** A failover then concerns no commit at all.

## Cost

The example `commits` in `crates/sim` sells baskets of ten lines and ten products in simulated time,
with round trips and syncs of 1 ms. These are its counts for one basket, above those of an idle
system, just before and after this change.

| workers | gateways | baskets a second | messages: before | after | syncs: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 1 | 2,500 | 44.4 | 35.5 | 7.3 | 7.0 |
| 16 | 4 | 2,500 | 52.4 | 41.2 | 7.4 | 7.3 |
| 400 | 50 | 1,000 | 121.2 | 89.3 | 47.1 | 32.1 |
| 16, with `--locks` | 1 | 1,000 | 94.0 | 80.5 | 15.4 | 13.6 |

Syncs fall by less than messages on 16 workers, because a worker's one log shares each sync among
all its work.

The price is that a disk which is only moments old, and lacks no commit, is now believed. The open
transactions whose writes it lacks get `40001`. Before, the slice was refused.

Three things became possible. A last copy serves after a restart whatever has happened to the other
workers, so `vouch` no longer takes a worker. An evicted copy takes over although the third worker
has restarted. And a cluster of two no longer waits for the council at every write.

## What failed

- **A refused commit gave `58000`** and not `40001`, because a new error of the council fell into a
  default case. The first scenario showed it.
- **A returning copy with a stalled disk held up a slice for seconds.** The primary waited for it to
  fetch each new file, even while it was still installing its snapshot. The fault was old, and
  `a_stalled_disk_is_left_behind` met it once the timing had changed. Such a copy is no longer
  waited for.
- **The simulator's old disks were too old** to reach the new rules, since any commit since the
  image refuses them. A new race puts a disk back by at most 100 ms, and in half its runs keeps the
  news from the council until the copy has claimed the slice.
- **An evicted copy deposed a healthy survivor that had no third worker.** Its claim passed, since
  the survivor's entries belonged to an open transaction and none was recorded yet, and it won the
  dispute by repeating it. That transaction got `40001` with no worker down. A wrong-eviction seed
  showed it, with the only possible third worker in quarantine. A worker's answer to a ping now
  names the slices that it commits to one disk, and those are left alone. Recording a position
  first would be simpler, but would refuse the rows if that survivor died before any commit.

## Evidence

The model lost six rules and gained four, and finds a broken promise without each of those in 8 to
15 steps. It also checks that no committed entry at all is lost, recorded or not, unless a disk or a
third worker was. Its four searches have 14,885,907, 4,351,276, 4,139,675 and 1,713,094 states.

300 seeds of each regime passed. Of 300 ordinary seeds, 35 failed with `TrustAnyDisk` planted, 10
with `CommitWithoutPositions` and 3 with `SettleWithoutPositions`.

`AcknowledgeBeforeThirdCopy` used to give wrong answers. In 60 seeds it now gave none, because the
council refuses the evicted copy: 7 had a request refused and 31 never recovered. Its test now looks
for the refusal.
