# Who learns an outcome, and from whom

This was written when a *home* slice decided each commit. [The council does now](deciding-commits.md), and a reader seldom needs to ask.

**Problem.** Under the feed nearly every scan meets a prepared transaction. It must not show one that commits later than its
snapshot, nor miss one that commits earlier, and it should hardly wait. A gateway may also vanish with transactions in any state.

**Readers.**

| way | why not, or why |
| --- | --- |
| wait for the outcome | one paused worker leaves transactions half prepared all over the system, and every dashboard stalls until the failover |
| ask the home | the home cannot know whether a timestamp has been issued; it could only abort, or log a bound for each reader |
| wait a moment, then ask the gateway | **chosen**: the gateway knows that it has not asked yet, which is proof that the commit will be later |

A prepare also carries the newest timestamp that its gateway had seen, and snapshots up to that need not ask at all. With 1,000
baskets a second, a filtered read of all 48 slices took 2.7 ms at the median and 7.1 ms at p99 (the runs in `locks.md`).

**Orphans.** Leases would make idle transactions cost messages, and would kill those of a gateway that is merely slow. Instead a slice
asks the gateway about transactions that linger, and acts only if it is disowned, refused, or unanswered while others wait.

A commit is kept until its coordinator lets it go, and not just until the participants have it: a paused gateway that wakes and
repeats its proposal must be told the truth.

**The undo budget.** Failing whoever writes last would fail bystanders, and dropping history first would fail readers for a
batch's sake. A transaction is rolled back only when open transactions alone exceed the budget, or it holds more than half of what
is in use. Otherwise the horizon moves past the oldest snapshots, a step at a time, and never past one less than 5 s old.

**What failed.** The planted bug that skips an undo first chose its victim at random, and on one seed of 150 a later rollback to the same
savepoint repaired the damage. It now always strikes the same slices.
