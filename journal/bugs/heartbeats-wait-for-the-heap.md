# An overloaded system refused requests with no worker down

**How it showed.** With 280 workers of 64 MiB on one core, `58000` came within a minute, after
hundreds of failovers.

**Cause.** A worker of under 1 GiB has two heaps for all its threads. A query's thread was preempted
inside `malloc`, and the heartbeats' thread slept on that heap's lock, once for 139 s. Three places
also woke a thread of higher priority while they held a lock that it needed.

**Fix.** The heartbeats' thread has a heap of its own, and those three places release their lock
first. [No thread is in the idle class](starved-thread-evicts-worker.md) any longer, so one that
holds a lock soon runs again.

**Test.** `the_heartbeats_have_a_heap_to_themselves_whose_blocks_any_thread_may_take_over`. The
overload itself takes minutes and 4 GiB, and is not in the suite.
Run once by hand after the fix, it refused nothing.

**Cost.** A little memory for each small node.
