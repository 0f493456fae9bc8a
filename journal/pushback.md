# Pushback: what a worker costs a short query

**The problem.** A dashboard cost 0.3 to 0.5 ms of processor time for each worker that it visited,
even where the worker had two rows for it. Every figure here is from a machine that other work kept
at a load of 15 to 900. Processor times there vary by half from one minute to the next, so only
adjacent runs are compared. Counts of wake-ups held still.

**How we knew.** At `c883f58`, "a product's day by region" read 50 rows on 16 workers, which used
4.5 ms and woke 60 times for it. A worker's profile was flat:

| share | what |
| --- | --- |
| 33% | system calls, mostly to hand the task to the quick pool and its page back |
| 13% | the scan |
| 8% | filling in the plan's template, and rewriting it |
| 6% | registering the task, its budget and its channel |
| the rest | starting two aggregates, opening views of the cached table, Arrow's stream format |

A worker's process wakes with cold processor caches, so it pays for each line of code that it
touches. No one step was worth tuning.

## Options

1. *Send only a hash of the plan, and its values.* We expected to build this. But workers already
   kept decoded templates, and the 8% above is nearly all the copying of operators, which a hash
   does not avoid. Not built.
2. *Compile short fragments to operators of our own.* It would be a second engine, and the hand-offs
   would remain. Not built.
3. *Run no plan on the worker.* A task may cover any set of slices, so the gateway can be the task
   for all the slices that have few rows. DataFusion's operators then start once and not sixteen
   times. Chosen.

The worker's part is a bounded read of the cache, so it can run on the thread that received the
request. It gathers each column from all blocks in one step, and sends bare values, which the
gateway appends to one array. The plan is not even encoded unless some worker declines.

Release builds of `09d2f33` and of pushback alone, in adjacent runs at 16 workers:

| all workers, for each query | before | after | wake-ups before | after |
| --- | --- | --- | --- | --- |
| a store's week by category | 3.4 and 8.0 ms | 2.4 and 2.7 | 66 and 80 | 17 and 19 |
| a product's day by region | 4.1 and 5.5 ms | 2.2 and 2.3 | 66 and 73 | 17 and 18 |

That is 0.14 to 0.17 ms for each worker, which misses the 0.1 that we wanted. With 16 clients in
place of 4, so that requests shared wake-ups, the second took 0.09. Half of what is left is the read
itself, nearly all of it misses of the processor's cache, and a fifth is system calls.

The limit of 2,048 rows is reasoned and not tuned: it is about where copying rows twice costs what
starting a plan does. Estimates cannot choose, because the planner takes every value to be the most
common one. So pushback is tried up to 32 times beyond the limit, and scans that were declined are
remembered with their values. The values that fail are the popular ones, which are the ones that
recur.

**What went wrong.** The first version moved any fragment to the gateway. A test that runs a slow
function over one row, and waits for a worker to be busy, then never ended. It was right: few rows
are not always little work, and such work should stay spread out. Functions of texts and arrays, and
joins that test pairs, now rule pushback out. The first version of that rule looked up an
aggregate's arguments in the wrong schema, and so also ruled out `sum(price * quantity)`.

## Small tables

Each task used to open a view of every cached table, to show that it had not changed, and a query of
a few slices needed a round to all workers for that. Results were held back until then. Now each
request for timestamps lists the cached tables, and the reply says when they last changed, so the
cache is validated before use and at no message. Backdated commits were the trap: one can land
beneath a snapshot after the reply was made. A report is therefore trusted only if no reservation
has changed since, and the simulator checks each claim against the history.

Results were cached by filter, so `WHERE sku = 8` was a round trip for each new value. Whole columns
are now cached too, and the fragment runs over them as it does in pushback. That replaced a special
case in the planner for systems of many workers. On a small system, a query of nothing but small
tables still asks the workers. It is cheap, and whoever runs one in an outage expects to be told.

A cached table's hash table is kept as well, by sharing a DataFusion join that has been run over no
rows. Its gain was not measured alone.

## The whole chain today

These dashboards read too many rows for pushback, and set the p99. Beside a feed, one cost each
worker 1.1 ms, and 2.7 ms as the tool that joins two tables first spells it.

- That spelling was never cached, because only an aggregate straight over a scan was. It now is,
  under a hash that covers the broadcast rows, and it is admitted by what it read last time. By its
  estimate it had to queue with the reports.
- The rest was mostly recent rows, of which a slice has 8,000 on average, and then the states of
  every segment. Large chunks of a run now have identities of their own, and the merged states of a
  task's segments are cached once more.
- A quarter of what then remained was hand-offs, so such a task starts on the receiving thread. The
  workers then woke 7 to 41 times for a query, where they had woken 76 to 94 times.

None of these was measured alone, nor beside a feed on a quiet machine. `bench cost` has no feed,
so it shows mostly the last. There, debug builds at 16 workers went from 15.8 to 13.9 ms for the
prepared dashboard, and from 21.3 to 16.0 as text. Those runs were side by side, and include the
reuse of plans. A store's day went from 17.6 to 5.7 ms in them, and a product's from 19.1 to 4.3.

Two designs were considered and not built. *Sharing one run between concurrent queries* needs them
to overlap, which at 45 a second and 2 ms each they seldom do, and makes the earlier wait for the
later one's snapshot. *Caching a task's whole reply* would make a benchmark of still tables look
excellent, and would never hit beside a feed.

## What is left

- A task that runs a plan still costs about 0.4 ms in a release build, and has no one large part.
- A test of a column that the table is not sorted by reads all of today's values, unless that column
  has an index. That grows through the day for a product that nobody has asked about before.
- With 50 million lines on 4 workers of 128 MiB, about four times their memory when decoded, a
  quarter of the day's queries and a tenth of its feed were held for 30 s, with no failure and at
  most 96 MiB of private memory. The page cache was not limited.
