# Faults that come together

**Problem.** A small write is promised a wait of under 3 s when a worker is cut off or the council's
leader dies. A machine holds both, and a gateway as well, and on real machines waits of 3.2 to 3.7 s
had been seen. The simulator had not objected, because it allows the *sum* of the limits when a
worker and the council are struck at once, and never strikes a gateway with them.

`crates/worker/tests/transactions/stalls.rs` now has four machines, and clients of two gateways that
lock the same 24 rows. It times the clients of a machine that stays up.

## What the time went on

Each detector was quick enough alone, but they ran one after another.

1. **The request to evict waited for the old leader.** A client asks a second member after 300 ms,
   but allowed 750 ms more for the leader to ping the suspect. It no longer does. If the leader is
   well, that costs it one more ping.
2. **Only the primary asked about orphans.** When the gateway and the primary failed together, the
   gateway's 2 s of silence began to be measured only after the failover. The standby now asks too,
   about any transaction that has lasted for two sweeps.
3. **The silence was measured again** for each transaction that somebody came to wait for later. A
   gateway that has been found silent now stays so until it answers.
4. **A last copy behind a partition could not be reached.** The gateway went through the copy's
   peer, which had just been evicted for being unable to reach it. The client got `58000`. It now
   tries the third worker too, and sooner. Real connections are also passed through a third machine,
   which the simulated host does not do, so this may never have been met outside it.

## Measured

The longest wait, in simulated time, of eight seeds before and forty after:

| fault | before | after |
| --- | --- | --- |
| a worker is killed | 0.09 s | 0.10 s |
| the leader and a gateway are cut off | 2.8 s | 2.8 s |
| the leader's machine is cut off | 5.3 s | 2.7 s |
| the leader's machine can send but not hear | 5.6 s | 2.7 s |
| two machines lose touch | `58000` | 2.96 s |

The slack is small. Of the second row, 2 s are the silence that a gateway is allowed, 0.4 s are two
sweeps, and 0.3 s go on finding the new leader.

The same was tried on real processes, with four network namespaces for machines, and `pgbench`
updating five rows 300 times a second through a gateway that was not struck. These are single runs
on a machine that was overloaded by other work, before (`09d2f33`) and after.

| fault | before | after |
| --- | --- | --- |
| the leader's machine is cut off | 3.1 s | 1.9 to 2.7 s in seven runs; 3.4 s; 4.5 s |
| it can send but not hear | 3.9 s | 2.3 to 2.6 s in three runs |
| two machines lose touch, in three ways | 1.7 to 2.0 s | 1.7 to 2.4 s |
| a machine's link carries 1 Mbit/s, in two ways | 1.8 to 2.3 s | 1.4 to 1.9 s |

The run of 3.4 s had a second election. The run of 4.5 s ended 2.3 s after its failover, as if the
gateway's silence had again been measured late. A standby then asked about each transaction only
once, so one that was slow before the fault would have been missed. It now asks each time that the
transaction's age doubles. That this was the cause is a guess. The stall of 3.7 s on a slow link did
not recur, before or after, so nothing was done about it.

At the full feed, in the example `commits` with `--fault`, the longest basket took 0.05 s when a
worker was killed, 1.7 s when one was paused or cut off, 1.0 s when the leader was, and 2.0 to 2.3 s
when the leader's whole machine was cut off or deaf. Counted from when it was due, with the queue at
the busiest store's tills, those were 0.8, 2.2, 1.8 and 2.9 s. Each is one seed. Behind a lasting
partition between two machines no basket took more than 2.0 s, but that store fell 33 s behind,
since each request to a last copy first waits 20 ms for a direct answer.

## A gateway that heard nobody

One seed of 16,800 (10001040143, at `6ce1ab9`) refused a request with no worker down. The gateway's
own machine was losing packets, and in its one check of its network none of six other nodes answered
within 3 s. It concluded that it was cut off altogether, and counted the workers' silence. It now
refuses nothing until it has checked a second time, nor while it doubts its network. With that
change alone the seed passes, since an answer comes 4.9 s into the fault. A gateway that really is
cut off refuses after 7 s and not 4. The same bad luck twice running would still be refused.

Two other repairs were tried. Stopping the count of silence for 2.5 s passed the seed, but broke the
rule that a node which is cut off finds the others silent within 5 s. Counting the council's replies
as answers did not help, because the gateway had heard nothing at all.

## What did not help

**More than one batch of commits in flight.** A gateway sends its next batch of proposals when the
last is answered, and so does the leader with its log. Allowing two or four took a basket's median
in the example `commits` from 20 ms to 20 ms through one gateway, and from 21 to 19 ms through four.
It was not kept.
