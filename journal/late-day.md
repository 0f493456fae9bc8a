# Why is the late day not held?

**The problem.** On [the late day](five-days.md) even cheap dashboards time out. A quarter of it ran
on eight cores of a shared machine: four workers, 205 million lines, and the whole rate of queries.
These are processor times at `efdfa3b9`, from one short run of each query by itself.

| query | ms each | cores at the day's rate |
| --- | --- | --- |
| product today | 268 | 10.4 |
| category by region, up to today | 1,229 | 5.5 |
| a store's day | 9 | 0.3 |
| the chain today | 4 | 0.04 |

So the day needs twice the cores that it has. "Product today" searches all of today's lines and
finds few, so it is admitted as a short query, and can fill their slots.

## Sharing cached aggregates between ranges

The report has 16 categories and 85 ranges, so it seldom repeats, although each range takes all of
today. An entry's name now leaves out the ranges that its segment lies wholly within.

After about 30 runs, the next 60 took 184 ms each. The first few took 1,284 ms, as before. The old
program had only the short run. In the longer one few of its 1,360 variants would have recurred, but
that is reasoned and not measured.

Only runs with the same plan share entries, and the plan may change with the range's size. A segment
that a range cuts is still cached only when the very same query recurs.

## A line for each shape

Short queries that search the same tables by the same columns wait in one line, which has three
quarters of the slots. The others then pass its backlog. This is reasoned, and has not been timed.
Two slow shapes can still fill the slots, and large queries still wait behind the backlog.

## What is left

- "Product today" is unchanged, and alone needs more than all the cores.
- Today's 180 million lines are estimated at 282,626, since days are taken to be equal.
