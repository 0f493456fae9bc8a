# Timestamps come from one leader, confirmed for each batch

Every transaction takes a timestamp, and one that has plain reads to check takes another at its commit. A timestamp must be above all
that were issued before it was asked for, even if the leader has been deposed and does not know.

## Options

| | cost of a timestamp | why not |
| --- | --- | --- |
| log each batch | a round and a sync | a sync inside every lock hold |
| a leader's lease | nothing | safety would rest on clocks, and on processes not pausing |
| OpenRaft's read barrier | a round | it passes through each member's Raft task, which also waits for votes to be synced |
| **our own round** | a round | |

In our round a member compares the leader's vote with its own, in memory, and answers. The log is needed only
to reserve [a span](deciding-commits.md) of timestamps above all earlier ones. Both the gateway and the leader batch without timers: whoever
arrives while a request is out goes in the next. With the round taken out, seed 1 of the fault test fails.

## One round trip

Under the trading day a timestamp took about 2 ms, twice in each basket: four hops between busy threads, and half as much again waiting for
the request before. The confirmation need not come from the leader. A gateway that knows the leader's vote now asks the leader and
enough followers [at the same moment](../crates/council/src/client/fast_path.rs), and goes back to the ordinary way for a second after any failure.
The council's processor time fell from 0.5 cores to 0.2. A keyed read went from 3.5 ms to 2.6 ms in adjacent runs, which is within the noise of that
machine: most of the wait is for the gateway's own threads.

## The ceiling

[`examples/ceiling.rs`](../crates/council/examples/ceiling.rs): three members with one thread each and their logs on one disk, over loopback TCP. Each commit takes a
timestamp first. One run of a debug build, 3 s a row, on a 32-core machine that other work kept full.

| gateways | callers on each | timestamps/s | median, p99 in ms | commits/s | median, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 7,757 | 0.1, 0.4 | 352 | 2.2, 10 |
| 16 | 16 | 571,115 | 0.4, 1.5 | 16,962 | 15, 30 |
| 400 | 1 | 123,872 | 2.7, 9.6 | 15,131 | 25, 54 |
| 400 | 4 | 216,046 | 6.2, 27 | 23,447 | 63, 130 |
| 400 | 16 | 420,539 | 14, 43 | 52,518 | 110, 434 |

A busier leader gets larger batches, so overload costs milliseconds and not throughput. `full` needs 1,300 commits and 1,600 timestamps a second,
an eleventh of what 400 gateways got with one caller each. On real machines that load took 0.6 of the leader's cores. If each of its
50,000 changes were a transaction of its own, one leader would only just do.
