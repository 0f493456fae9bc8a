# Fair shares between users

**Problem.** Admission was first come, first served, with one to three admission slots for heavy
queries. A query that ran out of memory twice took every slot. The [priority
pools](priority-pools.md) gave each task an equal turn, and the memory pool knew nothing of users.
So whoever sent most got most.

**Admission.** The usual answer is to serve users in rotation. That was rejected without building
it: a running query cannot be preempted, so the next user would still wait for one to end or for its
slot to expire, which takes up to 20 s. A fixed share for each user would leave slots idle when one
tool makes all the queries under one role. Instead, when a query asks for a slot, we ignore the
slots held by whichever other user holds the most. No single user can then delay another, a system
with one user behaves as before, and at most twice the nominal number of slots are in use. Rotation
decides only when several users together fill the queue.

A query that needs exclusive use of memory now excludes only the queries of its own user. It first
waits up to 20 s for other users' queries to end, without holding up new ones.

**Memory** follows the same rule. A user who holds less than another may overdraw the pool by up to
a quarter, and the larger one is refused until it has shrunk. Capping each user below the whole pool
would have failed queries that fit today.

**Threads.** While a priority pool has work of several users, each may have only as many tasks in
the run queue as the pool has threads. On one thread, a test counts the turns of a user with 50
tasks against 100 turns of a user with one, and demands at most 300 where plain rotation gives
5,000.

**Measured** once each, with 4 workers of 512 MiB on a machine that others kept very busy, so only
the large differences mean anything. The times are of Bob's join of 300,000 rows, sent every 2 s.

| Ann runs | before | after |
| --- | --- | --- |
| nothing | 13 to 34 ms | 48 to 83 ms (a less optimized build) |
| 30 joins that time out after 12 s | 10,149 ms for the first | 47 to 81 ms |
| two medians of 3 million rows, again and again | 15 to 747 ms | 25 to 620 ms |

The medians did not make Bob queue in either run, so they show nothing.

**What remains.** Each gateway has its own queues, so shares are by gateway. The quick pool is not
shared by user, though no work stays there for more than a few milliseconds, and the planning
threads are only [limited by user](bugs/slow-statements-take-every-thread.md). A query that needs
most of the memory pool can get `53200` if other users never leave it idle.
