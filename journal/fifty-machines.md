# The runs on fifty machines

Understudy is meant for 3,200 workers on 400 machines. **400 machines were not available.** The
largest runs put all the rows of the [bench's](../docs/benchmarks.md#the-work) `full` profile on 50
machines of 8 cores, first with 400 workers and then with 3,200. No answer was wrong in any run that
finished. *The day* is the bench's mix of queries and small transactions, and *the batch* is its one
large nightly transaction.

| | aim | 400 workers | 3,200 workers |
| --- | --- | --- | --- |
| the batch of 4.03 billion rows, committed | 2 min | 7.6 s; 10.7 s | 35 s, as a machine lost power |
| rolled back, until its rows can be written | 5 s | 0.1 s | 0.6 s |
| dashboard p99 in the day | 1 s | 273 ms, as a machine lost power, with **a fifth of the heavy queries** | **seconds, even at a third of the load** |
| the whole day's load | no failures | **more than 400 cores can do** | not tried |

Every figure is from one run. The machines were virtual, with 32 GiB and TLS between nodes, and
their processors differed in speed by up to a factor of two. Their network was a tunnel that used
their cores, with round trips of 1 to 2 ms. Six more machines ran a gateway each, and three ran the
council. A loss of power killed a machine's workers without closing their connections, and dropped
the unsynced writes of half of them.

```
understudy bench night --profile full --url ... --url ...    # 400 districts: 3.2 billion sale lines, 4 billion stock rows
understudy bench day --profile full --heavy-share 0.2 --url ...
```

The bench's grocery chain is made of [similar districts](../crates/bench/src/grocery/districts.rs).
One district is loaded by `COPY`, and the workers generate the rest. Every answer is checked, and at
the end the tables are counted and summed. The feed and the analysts choose among all stores by
Zipf's law, but history is skewed only within a district. **The load comes from one machine**,
because the checker needs one clock. Generating it used one core.

## The day, with 400 workers

There were 1,500 analysts. Waits are p50 / p99 in milliseconds.

| queries/s | reports and ad hoc | changes/s | dashboards | baskets | failed | cores used of 8, median machine |
| --- | --- | --- | --- | --- | --- | --- |
| 138 | none | 6,400 | 7 / 72 | 18 / 107 | 0 | |
| 279 | none | 49,200 | 9 / 656 | 23 / **7,835** | 0 | 1.9 |
| 284; a machine lost power for 20 s | a fifth | 47,700 | 17 / 273 | 72 / **52,315** | 0 | 4.3 (3.4 to 6.3) |
| 283 | all | **36,600** | 42 / **5,585** | 3,383 / **38,985** | **336** | 7.0, and 0.4 of steal time |

The slowest dashboard took 1.0 s when the power went, and 1.5 s when the machine came back. Each
machine held 10 GB. A gateway used 2 cores and up to 3 GB, and the council's leader used 0.6 cores.

The baskets' slow tail looks as if it comes from the busiest store. That store needs 120 baskets a
second through four tills, and falls behind for good once a basket takes over 33 ms.

The failures in the last row were `53200` and a shortage of file descriptors. That run was made
before two changes: queries that are crowded out of memory now queue, and spill files no longer hold
descriptors. It has not been repeated.

A machine also lost power four seconds into an `UPDATE` of all 4 billion stock rows. The statement
took 8.1 s, and the sum was exact.

## From 8 machines to 50

Each machine had 8 workers and 8 districts. The aims were to keep 80% of each machine's throughput,
and for latency to be no more than twice as high.

| | 8 machines | 50 machines | |
| --- | --- | --- | --- |
| scans, million rows a second a machine | 976, 992 | 602, 653 | **64%** |
| the batch, committed | 14.7 | 10.7 | **73%** |
| the batch, rolled back | 11.1 | 8.6 | **78%** |
| making rows, which all cross the network | 2.9 | 2.4 | 84% |
| p99 of a receipt, and of a stock level | 17, 16 ms (with 2 districts each) | 11, 8 ms | within twice |

Every such statement waits for its slowest machine. In the scans the busiest machine used 6.8 cores
of 8 among eight machines, and 6.6 among fifty, but the median machine fell from 5.9 to 4.8.

## 3,200 workers on one machine

The machine had 32 cores, which other work was also keeping busy. `worker_memory` was 64 MiB.

| | measured | aim |
| --- | --- | --- |
| time until all are serving | 7 to 21 s | 2 min |
| an idle worker's memory (PSS) | 7.6 MB | 25 MB |
| processor use when all are idle, with the council | 3.8 cores | 4 |
| keyed read; keyed write | 1.0 ms; 4.2 ms, against 0.6 and 4.1 ms with 16 workers | twice |
| a query on a table of 1,000 rows | 2.3 ms, waking no worker; 125 ms the first time | not every worker |
| count on all workers; the gateway's processor time | 124 to 176 ms; 16 to 27 ms (921 and 90 ms the first time) | 1 s; 100 ms |
| a join that shuffles 400,000 rows, on the ring that [relays have replaced](one-exchange.md) | 2.2 to 5.7 s, opening 42 connections from each worker | not workers² |
| `UPDATE` on every worker; `COMMIT`; `ROLLBACK` until writable | 1.9 to 2.4 s; 0.9 s; 0.6 s | works |
| `CREATE TABLE`; `ALTER TABLE`; `DROP TABLE` | 6 to 576 ms; 1.1 s; 1.0 s | 2 s |
| [the council](timestamps.md#the-ceiling), with 400 gateways | 124,000 timestamps or 15,000 commits a second, and more with more callers | 8,100; 6,600 |

Services share connections, so a gateway keeps at most five with each worker: four that it opens,
and one that the worker does. That is 16,000 file descriptors at 3,200 workers, besides its
clients'.

## 3,200 workers on 50 machines

With 64 workers on 8 cores, each worker has an eighth of the processor time that it should. The
workers generated 11.2 billion rows in 223 s, and every `COPY` and every row was counted afterwards.

The night finished with no failed request, but **dashboards took 66 s at p99**, the first batch took
83 s, and one attempt got `58000` naming two workers that were up.

With an eighth of the rows, 20 queries and 5,000 changes a second, **800 workers were killed at
once**, one in each cluster, and started again 12 s later. No request failed. Waits rose to 6 s at
the kill and to 13 s at the return, and all were serving again within 40 s of the kill.

### What fails

- **They cannot carry the day's load.** At 100 dashboards and 25,000 changes a second from a cold
  start, the system all but stopped, with every machine saturated. Since [that was
  fixed](wide-systems.md#a-storm-that-fed-itself) it does about 87 and 21,000, but the
  slowest dashboards still wait 10 s. That run had a fortieth of the rows, and was cut off after 37
  s, before its checks. Every other figure for 3,200 workers predates the fix.
- **A busy machine's workers are evicted.** Loading evicted healthy workers in bursts, a machine at
  a time. There were 6 failovers with 400 workers, and 500 with 3,200. Heartbeats have since been
  given [a higher priority](overload.md), which has not been tried on these machines.
- **One lost worker restarted a whole exchange.** A second load of 4 billion rows began again at
  least once, and was abandoned after five minutes. Only a statement that writes where it reads,
  like the batch, redid a single task. Exchanges have since been
  [rebuilt](one-exchange.md) to outlive their workers, and that load has not been
  repeated.

### What limits the next tenfold step

In the standard schema two queries in five visit every worker, because sales are distributed by
receipt. Their cost on each machine stays the same as machines are added, so more machines hold more
data and answer no more queries. [Two-level hashing](two-level-hashing.md) ends that for
the queries of one store, but not for those of the whole chain. A transaction that touches every
worker is prepared with one message to each, and not through a tree. The gateway installs every task
of an exchange itself, and an exchange has at most 400 relays on each side. Among 32,000 workers a
long query would nearly always lose two attempts before it began to spool.

## Cluster size

Sixteen machines with a worker each were measured when healthy, and then with one worker down. The
extra processor time is the mean over the dead worker's peers. Single machines outside its cluster,
which should not change, moved by up to 40% in scans and 70% in the day.

![Extra processor time on a dead worker's peers](../docs/cluster-size.svg)

| cluster size | in theory | extra, scans | extra, `day` | 400 scans, s | batch, s | dashboard p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 100% | 98% | 45% | 8.3 → 11.2 | 2.6 → 4.0 | 15 → 16 |
| **4** | 33% | 35% | 9% | 6.0 → 6.3 | 1.6 → 1.8 | 14 → 11 |
| 8 | 14% | 12% | 5% | 8.3 → 8.7 | 2.1 → 2.6 | 22 → 13 |
| 16 | 7% | −3% | −12% | 9.4 → 10.0 | 2.6 → 2.4 | 24 → 21 |

Only clusters of two slow down by more than the noise.

In a second experiment the machines had four workers each, in clusters of 4, and a whole machine was
stopped, twice for each layout. In the *shared* layout all of a machine's clusters use the same
other machines, and in the *scattered* one they use different machines. The two layouts ran on
different machines, so compare within a row.

| peer machines | extra in scans, on the three busiest machines | 320 scans, s | an `UPDATE` of all stock, s | dashboard p99, ms |
| --- | --- | --- | --- | --- |
| **shared** | 35, 27, 14%; 38, 22, 18% | 7.8 → 8.6; 7.9 → 9.2 | 0.80 → 0.94; 0.87 → 0.90 | 15 → 18; 15 → 14 |
| scattered | 21, 21, 18%; 19, 16, 15% | 9.5 → 10.3; 9.6 → 10.5 | 1.3 → 1.0; 0.95 → 0.93 | 15 → 705; 15 → 17 |

Scattering halves the worst machine's extra load, and scans slow by 9% instead of 13%. [The
journal](cluster-size.md) has the risks, and the choice.

## 600 TB, on paper

**This is extrapolation, from workers that held 2 GB at most.** A row of the bench's tables took
about 12.5 bytes in each copy.

| | at 375 GB a worker |
| --- | --- |
| rows | 48 trillion in all, and 30 billion on a worker, counting both copies |
| segments of 262,144 rows | 114,000 on a worker, and 19,000 in each copy of a slice |
| copying a machine's 3 TB | 6.4 hours at the 130 MB/s of this network; 45 minutes at 10 Gbit/s |
| memory, apart from caches | under 290 MiB, or 0.8 MiB for each stored gigabyte |
| checkpoints | 35 MB for each 128 MiB of log |
| restart | about 2 s, with the directories in the page cache |

The last three rows are three times what was [measured with two copies of 18,900 small
segments](many-segments.md), where a keyed write took 5 ms. A table of that size whose
key is unrelated to its order also has a [tablet index](tablet-index.md), of about 5
bytes for each row.

On the 50 machines, 11.2 billion rows took 266 GB, or 11.9 bytes in each copy. Workers of 0.67 GB
restarted in under 2 s, and then held 64 MB each.
