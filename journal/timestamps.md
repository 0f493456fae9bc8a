# Timestamps come from one leader, confirmed for each batch

Every transaction takes a timestamp for its snapshot. One that has made plain reads (reads without
locks) takes another at its commit, to validate them. A timestamp must be greater than all that were
issued before it was requested, even if the council's leader has been deposed and does not know it
yet.

## Options

| | cost of a timestamp | why not |
| --- | --- | --- |
| log each batch | a round trip and a sync | every lock would be held during that sync |
| a leader's lease | nothing | safety would rest on clocks, and on processes not pausing |
| OpenRaft's read barrier | a round trip | it passes through each member's Raft task, which also waits for votes to be synced |
| **our own round of confirmation** | a round trip | |

This is Raft's ReadIndex, done outside the Raft task. The leader asks the other members to confirm
that it still leads. Each compares the leader's vote (its term and identity) with its own, in
memory, and answers. The log is needed only to reserve [a range of timestamps](deciding-commits.md)
above all earlier ones. Both the gateway and the leader batch requests without timers: whatever
arrives while one request is outstanding goes into the next. With the confirmation removed, seed 1
of the fault test fails.

## One round trip

Under `bench day` a timestamp took about 2 ms, and each basket took two. The time went on four hops
between busy threads, and half as much again on waiting for the previous request. But the leader
need not be the one to collect the confirmations. A gateway that knows the leader's vote now asks
the leader and enough followers [at the same moment](../crates/council/src/client/fast_path.rs).
After any failure it goes back to the ordinary way for a second. The council's processor time fell
from 0.5 cores to 0.2. A read by key went from 3.5 ms to 2.6 ms in adjacent runs, which is within
the noise of that machine, since most of the wait is for the gateway's own threads.

## The ceiling

[`examples/ceiling.rs`](../crates/council/examples/ceiling.rs) runs three members with one thread
each and their logs on one disk, over loopback TCP. Each commit takes a timestamp first. These
figures are from one run of a debug build, with 3 s for each row, on a 32-core machine that other
work kept full.

| gateways | callers on each | timestamps/s | median, p99 in ms | commits/s | median, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 7,757 | 0.1, 0.4 | 352 | 2.2, 10 |
| 16 | 16 | 571,115 | 0.4, 1.5 | 16,962 | 15, 30 |
| 400 | 1 | 123,872 | 2.7, 9.6 | 15,131 | 25, 54 |
| 400 | 4 | 216,046 | 6.2, 27 | 23,447 | 63, 130 |
| 400 | 16 | 420,539 | 14, 43 | 52,518 | 110, 434 |

A busier leader gets larger batches, so overload adds latency and does not lower throughput. The
`full` profile needs 1,300 commits and 1,600 timestamps a second, an eleventh of what 400 gateways
got with one caller each. On real machines that load took 0.6 of the leader's cores. If each of its
50,000 changes were a transaction of its own, one leader would only just be enough.
