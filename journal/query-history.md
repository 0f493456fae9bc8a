# How are past queries and their costs kept, without slowing the short ones?

**The problem.** A slow or failed query left nothing behind to look at. `EXPLAIN` printed
DataFusion's operators with no estimates, and `ANALYZE` gave no time for any step. Whatever records
a query runs thousands of times a second, beside queries that cost less than a millisecond.

## Where the history is kept

A table would survive restarts, but would turn every query into a replicated write, and would fail
just when the system is in trouble. So each gateway keeps its own history in memory, and the monitor
collects them when somebody looks.

One list would not do, because the feed would push a slow query out of it within a second. There are
four lists of 1,000: queries, changes, statements that took a second or more, and failures.

## The plan

Keeping the plan itself would keep its broadcast rows alive, and writing it out for each query would
cost more than a short query does. The text is therefore written when a plan is made, and statements
that reuse the plan share it. Its constants may then be those of an earlier statement, and the entry
says so.

## The processor time

The priority pools already read a thread's clock around each poll, in order to demote long work.
That time is now also charged to the query. Workers pass it on in the pages of rows that they send
anyway, or when they ask whether the query has ended. No message was added.

It covers only the query engine. The keyed path has no figure, and neither has the reading that a
worker does for pushback.

## What it costs

We profiled a release build's gateway while four clients sent prepared statements. Adding the entry
took 0.4% of its samples for a read by key, and 0.3% for a sum of 100 rows. All the work of ending a
statement, of which that is part, took 0.6% and 0.5%. The workers were not profiled, and there was
no run with the history taken out.

## Who sees what

An entry is shown to those who could have seen the statement while it ran. A statement about roles
is kept only as its tag, since it may hold a password. A plan through a view that hides rows is
concealed, as it is in `EXPLAIN`.

## Times for each step

DataFusion's operators keep metrics, but ours do not, and its times are those of a clock, which on a
busy worker mostly measure waiting for a core. `ANALYZE` instead wraps each step in a node that
reads the thread's processor time, and subtracts that of the step's inputs.

The difficulty is that the plan which runs is not the plan which is shown. Whoever runs a fragment
first rewrites it, for instance to run a scan on several threads, and those rewrites match on its
shape. Wrapping the steps first would therefore measure a different plan. They are wrapped
afterwards, and a rewritten node is traced to its original by the plan properties that it took over.

At first all the tasks of a query on one worker shared their counts, and whichever sent a page took
them along. On a busy machine a filter then showed 21,674 rows for 20,000, above a scan of 36,693
for 40,000. That is what a hedge does which starts beside another task and then loses. A directly
dispatched task now keeps its own counts. Processor time is still shared in that way, so a query
that was hedged has only a rough figure.
