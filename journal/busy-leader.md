# The council's leader under the whole day

**Problem.** In the third run on 200 machines, with 36 gateways, reads by key took 45 ms and baskets
500, although workers and gateways had idle cores. The leader's one thread was in 98% of the samples
of its core. Every statement needs a timestamp from it, and every commit a decision.

| cause | share of that thread | what was done |
| --- | --- | --- |
| The rule for more threads counted the processes of the member's own machine, which had none. | | It counts all of them, so the member gets four threads. |
| Every worker asked about each late worker every 300 ms, to learn if it had been evicted. That was 19,500 calls a second. | most of the 46% in taking and answering calls | Together they ask 500 times a second. |
| Recording positions searched two trees of 9,600 slices, three times for each. | 11% | Hash tables, which are sorted only for a snapshot. |
| Each machine's report searched the tree of nodes for all 3,200 workers. | 7% | One pass over it. |
| Each request copied the future of the largest question. | 3% | It is boxed. |
| A snapshot of 10 MB was written after every 1,000 entries, by all members at once. | 1%, in stalls | One of over 1 MiB waits for 32 MiB of log, or 20,000 entries. |

The shares are from that run's profile. **The gains have not been measured apart,** since no
smaller system fills the leader.

A slow leader also had more to do for being slow. A request for timestamps that took 50 ms was given
up, and made again in the way that needs a confirmation. Its limit now follows the last one's time,
and the first attempt may still win. A follower that confirms 5 ms after the leader has answered is
passed over the next time, so a starved member is not in every statement's way.

## A stall of the whole feed

In the same run nothing committed for 1.9 s, just after an operator had read `understudy.rollups`.
That names tables and cannot be run again, so it revokes every reservation. A scratch table was
probably being made at that moment, as one was for most of the run. It would then have been made
again with a lock on the sales. The history ends just before, so this is from the code alone. Such a
statement now has a second attempt without the lock. Only a tool that keeps listing the catalog
brings on the third.
