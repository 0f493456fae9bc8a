# Workers with little memory

**The problem.** With `worker_memory` at 64 MiB, `bench day` at `box` failed 1,047 requests, and a
batch took a worker to 78 MiB. Everything below was measured on a shared machine, unless it says
otherwise.

| symptom | cause | change |
| --- | --- | --- |
| 743 requests got `58030` | a spilled join kept 64 files open for each side, in each of dozens of tasks, until descriptors ran out | a [spill](../crates/dispatch/src/spill/mod.rs) is open only during a read or a write |
| 279 got `53200` | a modest query was refused because others had filled the pool | it queues and runs again: first with its joins on disk, then with exclusive use of the memory pool |
| 583 MiB under overload | hundreds of scans ran at once, each holding decoded blocks that no pool counts | below 1 GiB, any query of more than one slice [needs an admission slot](../crates/query/src/gateway/admission.rs) |
| a batch timed out after a minute | it queued for one of those slots behind reports, with its locks held | holders of locks have slots of their own; not yet run again at `box` |
| 37% of the time in the kernel, and pages that no budget counts | mimalloc keeps pages for each size in each thread, and had been told to give them back at once | such a worker uses [the C library's allocator](../crates/understudy/src/allocator.rs) |

| most private memory, of 64 MiB | mimalloc | the C library's |
| --- | --- | --- |
| `bench night` on 16 workers, with 10 million lines | 71 MiB | 54 MiB |
| 20 million rows on 2 workers, 280 MB each | 78 MiB | 49 MiB |

By default the C library keeps raising the size above which a buffer gets its own `mmap`, and then
cannot return buffers below that size to the kernel. After an overload a worker kept 124 MiB; with
that size fixed at 256 KiB it kept 68, for about a fifth more time in the kernel. mimalloc stays the
default, for its speed.

**What remains.** The budget holds for a batch, and for dashboards beside it. It does not hold
beside the reports and ad hoc queries of `box`, because not all of a running task's memory is
counted. Workers reached 70 and 89 MiB, and on an overloaded machine, where admission slots expire
after 20 s, up to 340. And at 64 MiB the cache is only 4 MiB, so nearly every read decodes its
blocks again, which is why [the day's load is not
held](benchmarks-before-c70c74a5.md#little-memory).

**Random queries.** `bench differential --little-memory --seed 265413 --statements 5000` found no
wrong answer in a release build of `c6043cb0`. One statement was refused for lack of memory, and was
not examined. The run took over 80 minutes on four busy cores.
