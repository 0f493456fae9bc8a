# What does the late day cost?

**The problem.** On [the late day](five-days.md) even cheap dashboards timed out. It was an overload
of the processor, and not only a queue. There were three causes.

- "Product today" searched all of today's lines. An adaptive index was refused for any value with
  more than one row in 512, and each refusal put it off for hundreds of searches.
- Reports up to today seldom had the same range twice, so they never met their cached aggregates.
- Today was estimated as one day in 730, at 140,000 lines of 90 million.

## What was built

| change | why |
| --- | --- |
| [Excerpts and covering copies](../crates/storage/src/read/excerpt.rs) | A product has a few rows in every block, so an index of positions still visits them all. |
| [Entries shared between ranges](../crates/operators/src/physical/aggregates/ranges.rs) | Every range takes all of today. |
| [Stretches](../crates/operators/src/physical/aggregates/stretches.rs) | A plan was run, and an entry kept, for each of hundreds of segments. Aggregates of over 10,000 groups were not cached. |
| Estimates from the zone maps of constant segments | Reports were admitted as short queries. |
| [Feedback by shape](../crates/query/src/gateway/feedback.rs) | With true sizes, any dashboard with a new value would be admitted as a report. |
| A line for each shape of short query | One slow shape took every short slot. |

## Measured

Two workers of 4 GiB held 102 million lines of 250 stores, which gives each its share of the late
day. They ran on six cores of a machine whose load average was 100 to 350. Figures are the mean
processor ms of all nodes for a query sent as text, with values drawn as the bench draws them, from
one run of each program. An unchanged read by key took from 1.3 to 2.3 ms, so a factor of two means
nothing. The changes were not timed one by one, and the last column is our reading.

| query | runs timed, from a cold cache | `74868e0f` | after | owed to |
| --- | --- | --- | --- | --- |
| product today | 1 to 20 | 489 | 257 | |
| | 21 to 80 | 347 | 68 | |
| | 81 to 200 | 127 | 15 | covering copies |
| category by region, up to today | 9 to 24 | 496 | 143, with a median of 18 | ranges |
| a store's best sellers today | 21 to 50 | 1,356 | 25 | estimates, stretches |
| the chain's best sellers today | 3 to 5 | 1,879 | 25 | stretches |
| a store's day or week | 41 to 200 | 8.6 | 6.3 | |
| a store's day by category | 31 to 90 | 28 | 18 | |
| the chain today | 11 to 210 | 3.8 | 6.2 | the read by key differed as much |
| all history of one category | 1 to 4 | 761 | 464 | keys tested while unpacking |

**The line for each shape** was timed with 300 clients that repeated one search, and one that sent
another. The latter waited 152, 173 and 153 ms before, and 25, 39 and 32 after, in alternate runs.
With searches of over a second there was no steady gain, probably because their slots expire.

`bench day` on that system, with 100 queries and 6,250 changes a second for 30 s, had 552 timeouts
before and 39 after, warm-up included. The dashboards' p99 fell from over 10 s to 1.4 s, and no
answer was wrong. Other programs outranked its long queries. **On 32 idle cores the late day is
[still not held](five-days.md#fourth-series-new-is-00d18f2c).**

## What failed

**The true estimate alone made three shapes slower,** one of them from 6 ms to 15 s. With so many
rows the planner aggregated before each join, by product and a further key. That costs more than the
join, and has too many groups to cache. It now does so only by the join's own keys if the labels are
few, and caches the aggregate together with its join.

## What is left

- The median product has about 80,000 lines here, which at 2 ns each is a floor of 0.2 ms. Most of
  the 15 ms is the fixed cost of a query, and cache misses in each of about 400 segments.
- Indexes and copies cost about 100 ns for each of today's rows before they all exist, a quarter of
  it in clearing new pages. Each category's first report still reads all of today. So the first
  seconds after a start are overloaded.
- Floats and long texts get no covering copy.
- A task that uses 5 ms drops to the lowest priority, so a popular value's first runs make the tail.
