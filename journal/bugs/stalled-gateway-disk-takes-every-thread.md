# A stalled disk at a gateway hung the queries that needed no disk

**Found by** an independent review of the system under stress, by a model.

**How it showed.** After twelve large results had timed out on a gateway whose writes hung, so did a
grouping of 0.03 s.

**Cause.** A query wrote its temporary files on a thread of its pool. A blocked write reaches no
checkpoint, so the thread was never replaced, and the query never let go of its slot or its memory.

**Fix.** Four threads make all of a gateway's calls for temporary files. A query waits for its call
with a checkpoint every 20 ms, and after the first of those gives its pool another thread.

**What was rejected.** Tokio's `block_in_place` around each call would free the pool, but each
stopped query would keep a thread and its memory for as long as the stall lasts. Workers still call
their disks themselves, since one that stalls is evicted.

**Test.** `a_query_that_waits_for_its_gateways_disk_can_be_stopped_and_holds_up_no_other`. Earlier
tests stalled only the disks of workers and of the council.

**Cost.** Four threads on each gateway, and two changes of thread for each read or write of up to
128 KiB there. The time was not measured.
