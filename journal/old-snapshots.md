# A read at an old snapshot should cost what a fresh one does

**Problem.** Beside a feed, 1,500 analysts got 71 answers a second where 30 got 2,094, and a
returning worker did not catch up until they stopped. A query takes its snapshot before it waits for
a slot, and a read undid every later commit, one small bitmap at a time. So a longer queue made each
query dearer. A profile had 60% of a worker's samples there, on the thread that also carries reads
by key and catch-up.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Take the snapshot once the query has its slot | It hides the cost for single statements only. A transaction, a cursor and `AS OF` would still pay, and planning already reads at the snapshot. |
| Keep a copy of the hidden set every so many commits | Commits would copy up to 32 KiB, and one that arrives late would spoil the copies after it. |
| Keep two timestamps for each position | Every commit pays for a second index, and a bulk change would take 16 bytes a row where it takes one bit. |
| Remember the last sum that a reader made | Each query in a queue has another snapshot, and tasks reach a worker out of order. |
| **Gather commits into spans, by arrival, and sum a span when it is first needed** | A commit appends to a list, where it used to insert in a tree. Spans never change, so nothing is invalidated. |

[The structure](../crates/storage/src/timeline/mod.rs) also holds retired commits and late
additions. Its encoding is that of the maps and lists that it replaced.

## Results

Four workers, 200,000 rows, and 25,000 transactions of two updates since the old snapshot. The
figures are the workers' processor time for a query, in ms, from one run on a busy machine. Compare
along each row, since the builds differ.

| | dashboard, fresh | old | read by key, fresh | old |
| --- | --- | --- | --- | --- |
| `c70c74a5`, release build | 0.96 | 78.2 | 0.16 | 1.85 |
| spans, debug build | 2.36 | 3.36 | 0.20 | 0.26 |

On four cores, in a debug build and beside the feed, 30 analysts now got 332 answers a second and
1,500 got 466. `bench stampede` with four workers, 1,500 analysts and a killed worker checked 39,081
answers. None was wrong, no request failed, and the worker served 1.7 s after its return.

## What was a surprise

With the spans alone, a worker caught up in about 3 s, but one read by key still took 77 and 93 s in
two runs. We first suspected the thread of queries, and then the hand-back of slices. It was the
gateway: [a crowd was planning one statement](bugs/crowd-plans-one-statement.md).

## What is left

- Catch-up still shares a thread with queries. A bounded read that has over 256 commits to undo in
  a part moves to the quick pool. A read by key stays, since it tests only its own positions.
- The sums are not counted against the undo budget. Each height takes at most two bytes for a
  position, and a part with 16,384 commits has four heights.
- A segment's stamps are still tested row by row, though now only in the blocks or at the keys that
  the read can reach. A sorted list of them would make the first read after each compaction dearer.
- Validation still tests each late addition since its snapshot against its filter.

## Cached aggregates, and deleted rows

A chunk's identity is a hash of its hidden positions. With 2,048 of them that took 27 µs on each
query. Taking them out in bulk takes 1.1 µs, and the result is now remembered until the run changes.

One deleted row still makes a segment's cached aggregate useless, and we found no small cure.
Caching each block would not do: 399 scattered deletions touch a third of the blocks of 8 million
rows, and every query would merge 32 times as many states. The deleted rows must be subtracted,
which needs a count for each group and each sum, and cannot work for `min` or `max`.
