# Stopping a statement, and counting its memory

**The problem.** A statement was stopped by dropping its future, which works only where it waits,
and its memory was what operators chose to report to the pool. A join whose filter passed nothing
kept every core busy long after its timeout. One keyed `SELECT` of a slow `translate` held a thread
that carries commits. `SELECT 1` followed by 50 MB of spaces exhausted a gateway, because a space
is a token of nearly a hundred bytes. The tests had missed all this because they looked only at the
client's answer, which was right.

[The design note](../docs/design/limits.md) says what was built. All figures here are from a
development build, on a machine whose load was about three times its cores.

## Counting

| option | outcome |
| --- | --- |
| Report each kind of thing to the pool | It is what we had. [Every search](memory-of-queries.md) found more that was unreported, mostly inside libraries. |
| Add up, for each thread, what is allocated and freed while a statement runs | Not built. Pages, cached blocks and plans are freed by other threads or much later, so the sum would drift without bound in a long query. |
| **Tag each block with its owner** | Exact. It also gives the size of a plan, and what a session keeps, with no more code. |
| Let the allocator refuse, and unwind | Not built. It would make every allocation a checkpoint, but an allocator may not unwind, and the hook that may is not in stable Rust. |

A tag is 8 bytes. `cargo run -p understudy-budget --example costs` gave, in three runs:

| | ns |
| --- | --- |
| to allocate and free a small block with mimalloc | 5.1, 6.2, 4.8 |
| the same, counted | 12.5, 14.1, 12.3 |
| a checkpoint | 9.6, 7.1, 7.7 |
| entering a budget, once for each poll | 16.1, 14.2, 15.0 |

For 8,000 keyed `UPDATE`s from 16 clients, the gateway used 480 and 456 µs a statement before, and
471 and 533 after. That is within this machine's noise, and the later binary has other changes too.
It has not been measured in a release build, nor has the memory that tags add to a worker.

**Shares.** A fixed limit for each statement is either too small for one report or too large for a
hundred. So the limit is a multiple of what is free. At first that let one statement have four
fifths of a node. But a buffer doubles between two checkpoints, so it is now a little over half.

**The heap is not what is resident.** With the heap held to 256 MiB, sixteen large `repeat`s took a
gateway to 545 MiB, because mimalloc keeps what is freed. A checkpoint now has it give that back
when the process nears its setting. That was not enough for many threads. Peak private memory of a
gateway of 512 MiB, in MiB:

| | mimalloc | without huge pages | the C library's |
| --- | --- | --- | --- |
| `string_agg` in four groups | 695 | 598 | 394 |
| the same, ordered | 548 | 519 | 395 |
| `array_agg(DISTINCT ..)` in four groups | 695 | 648 | 616 |

A gateway with less than 1 GiB therefore uses the C library's, as such a worker does. The last row
fell to 334 once operators were made to spill while there was still room for the copy that spilling
makes.

## Stopping, and keeping out of the way

A checkpoint stops a statement, but one that nobody stops would still keep its thread.

- *Move every keyed statement to another thread.* That is two wake-ups for each of the feed's
  statements, and [wake-ups are most of what it costs](threads.md).
- *Guess which are slow.* The cost depends on the values as much as on the functions.
- *Run statements as coroutines,* so that a checkpoint can yield. They would have to move between
  threads, which thread-local state makes unsound.
- **Move the other tasks instead.** Tokio can hand a worker's queue to a new thread. Short work pays
  nothing. The quick [priority pool](priority-pools.md)'s runtimes had to become multi-threaded ones
  of one thread.

Only the last was built. Lowering the old thread's priority would be simpler than throttling it,
but it could never be raised again, and Tokio reuses threads.

## What went wrong

- The pool was given a checkpoint, as the one call that a sort makes to our code. A sink halved its
  request until the pool agreed, and relied on a request for nothing always succeeding. Once
  stopped it spun for ever, and hung wide systems.
- We expected checkpoints between batches to be enough. Some 150 hostile statements, run while
  watching each process, showed otherwise. These took a process past 2 GB, or were still computing
  five seconds after their timeout:

| statement | cause | now |
| --- | --- | --- |
| a filter over forty nested `x + x` | an optimizer rule inlines it in one step | the filter stays where it is, and the query runs |
| a long array through a join, `unnest`, a window or as a constant | a copy for each row of a batch | a few rows at a time, or `53200` |
| 24 sort keys, each also selected as a cast | DataFusion lists every derived order | `54001` |
| thirty nested `SELECT *, *`; 3,000 sort keys | steps that are quadratic or worse in the width | `54011` |
| `@>` of long arrays or `jsonb`; `GRANT` of long lists | quadratic loops of our own | checkpoints |
| 4,900 `JOIN`s without `ON` | recursion that the parser does not count overflowed the stack | `54001` |

The method finds only what somebody thinks of. Any other call into a library that is worse than
linear in something that the user writes is a hole of the same kind. Running statements in
processes of their own would close them all, at the price of copying every batch.
