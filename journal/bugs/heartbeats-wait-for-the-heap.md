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

**A flaw in that fix.** [Ten minutes of
overload](../wide-systems.md#trying-again-what-had-never-worked) still evicted three of 128 workers.
A trace of the heartbeats' threads showed two locks. They took the shared heap's whenever they freed
a block that another thread had allocated, and slept there 49 times in 25 s, for up to 0.4 s. They
now put such blocks on a list without a lock, for the next thread that frees anything, and the same
test covers that. They also waited for the table of connections, whose holder woke a thread of
higher priority, and that now lets go first. The next trace showed a third lock, the kernel's on the
address space, for 0.5 s as their own heap grew. That heap is now mapped once. These two have no
test but the trace. The first such mapping was not aligned as mimalloc needs, so the thread silently
had no heap of its own, which the test caught. The same overload then evicted nobody.

**Cost.** A little memory for each small node.
