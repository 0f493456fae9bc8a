# Reports that fit alone got `53200` when several ran together

**How it showed.** Of twelve large groupings at once on workers of 128 MiB, six were refused.

**Cause.** A query was run again only if it needed under a quarter of the node, although alone it
may have over half.

**Fix.** No threshold can tell, so a query that runs out of memory is always tried alone before it
is refused.

That was not enough, for two reasons.

- *One try alone is a matter of chance.* On an idle system the same grouping ran out in 7 of 60
  runs. Each worker had three tasks, each filling a batch for twelve readers. Those buffers are not
  in the pool, so the query held 60 MiB while the pool showed 20. It now first runs frugally: one
  task on each worker, smaller batches, and operators that spill at an eighth of the pool. Spilling
  early was tried by itself, and left the peak where it was.
- *A gateway holds back only its own queries.* Through three gateways, 10 of 16 were refused. A
  worker now knows what its other statements hold, and says whether the query would have had room
  without them. If so the query pauses and tries again, and keeps its slot twice as long.

**Test.** `reports_that_fit_one_at_a_time_wait_for_each_other` and
`reports_wait_for_those_of_other_gateways`.

**Cost.** A query that can never fit runs twice more, and first waits for its user's other large
queries. On busy workers it may run 14 times more, with about 25 s of pauses, and up to 20 s of
waiting for other users before each. One that is crowded out every time still gets `53200`.

**Afterwards.** The retries did not ask whether those who hold the memory are running, which was [a
bug of its own](idle-cursors-are-waited-for.md).

**Queries that were taken for short.** A query that runs alone held back only those of its user's
that had been estimated to be large. Two clients that repeated a misjudged join so had it refused
after 27 s. Now any other query takes a slot once it holds a 64th of the gateway. A query that has
been crowded out twice waits for those, and the next ones wait for it, while they are still small.
That is their cost: at most its pause and its run, or until its slot expires. Holders of locks never
wait there. The test is `a_query_that_fits_alone_has_its_turn_among_ever_newer_ones`.

**What is left.** An unbroken stream of statements that each run for under 5 s can crowd a query out
at every attempt, if they are another user's, or come through another gateway, or were misjudged and
fill only the workers. Three ways to end that were considered, and each is worse.

- *Retrying without limit.* A query is refused when it is just over its share, so on a busy node one
  that can never fit looks just like one that would. Every such query would then run for ever.
- *Refusing the others in its place.* Those that have sent rows cannot always be run again, so the
  error would pass to smaller queries, at the bidding of any user.
- *Holding the others back.* That has to last until the query ends, or it is again the largest and
  is refused first. One user's query could then stop every other user's large ones, which the [fair
  queues](../../crates/budget/src/fair_queue.rs) exist to prevent.
