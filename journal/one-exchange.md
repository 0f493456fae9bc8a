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
[A check of the plan](../crates/query/src/planner/repeatability.rs) leaves such statements to start
again as before. An insert into a table without a key would be one, since its rows are placed by
random ids. So its tasks draw ids until they find ones in their own slices, and shuffle nothing.

[The tests](../crates/query/src/tests/long_queries.rs) measure time in work. They count the rows
that a healthy run passes between stages, and then let a fifth of that pass between one death and
the next.
