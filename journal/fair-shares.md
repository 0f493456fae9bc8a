# Fair shares between users

**Problem.** Admission was first come, first served, with one to three places for heavy queries. A
query that ran out of memory twice took every place. Lanes gave each task an equal turn, and the
memory pool knew nothing of users. So whoever sent most got most.

**Admission.** The usual answer is to serve users in rotation. That was rejected without building it:
a running query cannot be preempted, so the next user would still wait for one to end or lapse, which
takes up to 20 s. A fixed share for each user would leave places idle when one tool makes all the
queries under one role. Instead, the queries of the other user who runs most are not counted against
a request. One user then delays nobody, a system with one user behaves as before, and at most twice
the places are in use. Rotation decides only when several users together fill the queue.

A query that must run alone now excludes only its own user's. It first waits up to 20 s for other
users' queries to end, without holding up new ones.

**Memory** follows the same rule. A user who holds less than another may overdraw the pool by up to a
quarter, and the larger one is refused until it has shrunk. Capping each user below the whole pool
would have failed queries that fit today.

**Threads.** While a lane has work of several users, each may have only as many tasks in its run
queue as it has threads. On one thread, a test counts the turns of a user with 50 tasks against 100
turns of a user with one, and demands at most 300 where plain rotation gives 5,000.

**Measured** once each, with 4 workers of 512 MiB on a machine that others kept very busy, so only
the large differences mean anything. The times are of Bob's join of 300,000 rows, sent every 2 s.

| Ann runs | before | after |
| --- | --- | --- |
| nothing | 13 to 34 ms | 48 to 83 ms (a less optimized build) |
| 30 joins that time out after 12 s | 10,149 ms for the first | 47 to 81 ms |
| two medians of 3 million rows, again and again | 15 to 747 ms | 25 to 620 ms |

The medians did not make Bob queue in either run, so they show nothing.

**What remains.** Each gateway has its own queues, so shares are by gateway. The quick lane and the
planning threads are not shared by user, though no work stays there for more than a few
milliseconds. A query that needs most of the pool can get `53200` if other users never leave it idle.
