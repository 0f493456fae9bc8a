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
enough followers [at the same moment](../crates/council/src/client/shortcut.rs), and goes back to the ordinary way for a second after any failure.
The council's processor time fell from 0.5 cores to 0.2. A keyed read went from 3.5 ms to 2.6 ms in adjacent runs, which is within the noise of that
machine: most of the wait is for the gateway's own threads.

## The ceiling

`cargo run --release -p understudy-council --example timestamp_ceiling`: three members with one thread each, and
gateways with a connection each, over loopback TCP on a 32-core machine that was doing other work. One run, 3 s a row.

| gateways | callers on each | timestamps/s | median µs | p99 µs |
| --- | --- | --- | --- | --- |
| 1 | 1 | 4,720 | 207 | 313 |
| 1 | 64 | 153,477 | 407 | 623 |
| 16 | 1 | 63,027 | 247 | 407 |
| 400 | 1 | 106,047 | 3,439 | 5,727 |
| 400 | 4 | 220,838 | 6,655 | 10,751 |
| 400 | 16 | 684,941 | 4,735 | 37,887 |

The limit is in requests, about 100,000 a second here, and not in timestamps. A busier leader gets larger batches, so
overload costs milliseconds and not throughput.

At worst, `full` makes each of its 50,000 changes a second a transaction of its own, and needs about 100,000
timestamps a second. The last row is 6.8 times that. But spread over 400 gateways, that worst case is close to the limit
in requests, and a timestamp would then take milliseconds. If it comes to that, the next step is to give the leader more
threads, and after it to combine requests on the way. Neither has been measured, nor has a real network.
