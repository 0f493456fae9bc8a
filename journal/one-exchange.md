# One exchange at every size

**Problem.** Up to 32 workers, exchanges ran as stages of `datafusion-distributed`. Above that they
ran on [our own ring](wide-systems.md), which the fuzzer never reached. The ring gave every worker a
task however few the rows, needed every slice to be up, did not spill, and sent each row three
times. It also had an internal error, in a shuffle above a shuffle beside an empty hash table. The
tests missed it because each plan that they ran on the ring had rows for every worker to hash, or
only one level of exchange. That query is now in `tests/sql/exchanges.slt`.

## Bounding the streams

The ring was chosen because 3,200 producers and 3,200 consumers need ten million streams. The
options for getting fewer from the library were these. Only the last was built.

| | streams at 3,200 | |
| --- | --- | --- |
| combine the producers, and bound the consumers by their rows | 3,200 + 400 × 400 | a consumer that scans or writes a table cannot be bounded, and needs 400 × 3,200 |
| combine into 50 tasks, which feed every consumer | 3,200 + 50 × 3,200 | all rows pass through 50 workers |
| **relays on both sides** | 6,400 + from 32 × 32 to 400 × 400 | a row may be copied three times, but twice within a machine |

[The relays](../crates/query/src/gateway/stages/relays.rs) are ordinary stages. The combining side
is the library's `NetworkCoalesceExec`. The library has no boundary at which a consumer reads one
partition of one producer, so the spreading side is the same operator, told that the task is its
whole group.

**What we stopped using.** The library's `Worker` builds a session with every function for each
task, gives up on a plan that is 10 s late, and forgets one that has not been read for ten minutes.
The probe side of a long join can wait longer than that. We also had to poke its cache to make it
free a finished task's memory. A map of installed plans replaced it, and with it went a second
encoding for deep plans. The library still cuts the plan, encodes its boundaries, and connects and
buffers the streams.

## Against the ring

The table has a million rows at 3,200 workers, and four million otherwise. The *join* shuffles all
its rows to the slices of another column, the *group* makes a group of every two rows, and the
*insert* copies it under another key. Each cell is wall time and then the processor time of all
nodes, in seconds, as the median of five runs (two for the insert, and at 3,200). The builds were
release builds, except at 3,200. **Other work kept the machine's load between 150 and 400 on 32
cores,** so trust only the processor times. Those include the idle workers' timers.

| workers | | join | group | insert |
| --- | --- | --- | --- | --- |
| 16 | `09d2f33`, which used stages at this size | 0.20; 0.71 | 0.30; 0.87 | 2.5; 9.2 |
| | now | 0.27; 0.66 | 0.36; 0.89 | 3.0; 9.6 |
| 64 | the ring | 0.61; 1.8 | 0.59; 1.7 | 1.2; 3.9 |
| | relays | 0.89; 2.2 | 1.4; 2.5 | 1.7; 4.1 |
| 400 | the ring | 2.4; 10.1 | 2.2; 9.0 | 2.6; 21.5 |
| | relays | 1.3; 5.5 | 1.3; 4.6 | 4.4; 20.8 |
| 3,200 | the ring | did not finish loading in 200 s | | |
| | relays | 6.6; 71 | 1.5; 13 | did not finish |

Relays cost up to one and a half times the ring's processor time at 64 workers, and half of it at
400. One wall time is over twice the ring's, and was 1.7 times it in an earlier pair of debug runs.

**The figures at 3,200 decide nothing.** The workers got from six to eleven cores, of which their
timers took half or more. In a second run with relays, and in one of two with 1,024 workers, workers
were evicted for silence and the join did not finish either. The ring's 2.2 to 5.7 s for 400,000
rows in [an earlier run](fifty-machines.md#3200-workers-on-one-machine) has yet to be matched on a
quiet machine.

The insert is cheaper on 64 workers than on 16, where it is not shuffled and every task writes to
every slice. Shuffling it at that size too has not been tried.

**What failed.** Twice an operator that wraps others, first the checkpoints and then the meters of
`EXPLAIN ANALYZE`, assumed that every node has one partition. A relay's boundary has several.

## Outliving workers

A statement of five minutes never finished if a worker died every minute, because any death
restarted every task. The options, of which again only the last was built:

1. *Run the statement in short pieces, by ranges of the hash.* Every piece repeats the whole scan,
   so this fails when the scan is what takes the time.
2. *Hold each exchange at the gateway,* which the query cannot outlive anyway. That is the simplest,
   but a five-minute shuffle among thousands of workers does not fit one machine's disk.
3. *Write each exchange to a temporary table.* Replication and catch-up come free, but a transaction
   that only reads would have to write, and every row would be synced twice.
4. *Keep each task's output where it was made, and compute again what is lost,* as MapReduce does.

The fourth needs no scheduler, because rows are pulled. A reader whose stream breaks asks the
gateway where to read instead, and the replacement pulls its own inputs in the same way. It fits
beneath the library, in the channel that we already supplied. It costs two more copies of each row,
so a query uses it only after losing two attempts.

The trap is a task that gives other rows the second time, after some readers have used the first.
[A check of the plan](../crates/planner/src/planning/repeatability.rs) leaves such statements to
start again as before. An insert into a table without a key would be one, since its rows are placed
by random ids. So its tasks draw ids until they find ones in their own slices, and shuffle nothing.

[The tests](../crates/query/src/tests/long_queries.rs) measure time in work. They count the rows
that a healthy run passes between stages, and then let a fifth of that pass between one death and
the next.

We also ran 16 worker processes on four cores, and killed one at random every 5 s. A query with two
shuffles took 22 s when healthy, and 42 s through eight kills. An `INSERT .. SELECT` took 26 s and
42 s, also through eight. Both gave the healthy run's answer. That is a thirteenth of the time scale
that we aim for, and the full five minutes were not run.
