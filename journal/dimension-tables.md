# Looking up dimension tables

**The problem.** With 20,000 stores and 200,000 products, the day's plans got worse as their rows
got fewer. The join order hashed whichever side was estimated to be smaller, so one day's sales were
fetched and sent to every worker, which then read all the products. Over more days both sides were
shuffled, because on 16 workers nothing over 4 MB could be broadcast. Yet a broadcast of the
products that workers keep costs nothing after its first use.

**How it was measured.** 16 workers of 1 GiB, 10 million sale lines, no feed, and builds for
debugging on a machine that was overloaded by other work. Each figure is for one query, with new
values each time. Processor time is that of all nodes: the median of three runs of five queries, and
the worst run. Old and new were not run alternately, and queries whose plans did not change differed
by up to 1.7 times. So trust the counts, and only larger ratios of time. Nothing was run on more
workers. `tests/wide_plans.rs` in `crates/query` checks the plans' shapes on 4, 16, 128 and 3,200.

## 1. The dimension table is the side that is looked up

These queries' tables were under the old limit, so the gain is this rule's alone.

| query | rounds | messages | kB | processor ms (worst) |
| --- | --- | --- | --- | --- |
| a product's day by region, with `LEFT JOIN` | a shuffle, now 1 | 559, now 36 | 37, now 2 | 70 (74), now 10 (11) |
| the same with an inner join | 1 | 30, now 29 | 2 | 10 (11), now 10 (15) |
| a category's day by region | 1 | 32, now 40 | 126 | 26 (37), now 24 (24) |
| the chain's day, with nothing written meanwhile | 0, now 1 | 0, now 31 | 0, now 77 | 6 (6), now 18 (18) |

The inner joins were already cheap at this size, since the gateway had the stores and the sales were
few. They were shuffles with 275,000 lines in the day. The last row is a loss. The old plan happened
to keep that day's sales in the table cache, which any write to the sales ends.

## 2. Its size is limited by memory

A dimension table may take half of a worker's cache of broadcasts, and half of the gateway's table
cache, up to 16 MB. Its size comes from the sampled lengths of its texts. The usual estimate of 32
bytes a text would refuse the categories on small workers, and accept long descriptions.

| query | rounds | messages | kB | processor ms (worst) |
| --- | --- | --- | --- | --- |
| categories, 49 days | two shuffles, now 1 | 1,135, now 66 | 4,145, now 49 | 509 (548), now 63 (63) |
| categories, 364 days | two shuffles, now 1 | 1,793, now 100 | 30,381, now 147 | 1,733 (1,770), now 197 (200) |
| categories, 700 days, no cached aggregate | a broadcast, now 1 | 1,471, now 102 | 32,723, now 84 | 1,135 (1,190), now 443 (479) |
| categories, one day (needs both rules) | 2, now 1 | 349, now 29 | 5,442, now 98 | 99 (146), now 20 (20) |
| a small store's best sellers (both) | 2, now 1 | 34, now 33 | 4, now 2 | 23 (27), now 17 (20) |

The price is paid once, and again after each change of the products: the first report took 180 ms
at the gateway, and the first to reach the workers 290 ms. Each worker still gets its own copy.

## 3. No aggregate beneath a lookup of few labels

Categories of 100,000 products, which were under the old limit, over 9.6 million lines. Grouping by
product first took 1,046 ms (1,203). Looking up each line's category takes 369 ms (405). The bytes
sent are the same. Up to 10,000 keys are still grouped first, since that aggregate is cached for
every query of those keys, whatever their labels.

## 4. Null is not the commonest value

A column that was a quarter null, in a million rows, was expected to have 250,000 rows of any value.
It is now 5. Nulls no longer count as repeats either, when a column's values are estimated.

## TPC-H

At scale 1 on 16 workers, the 22 plans are the same as before when caches are forbidden. With
caches, three differ. Q14 looks up the parts, where it had broadcast a month of line items. Q18
looks up the customers and loses two shuffles. Q5 joins its suppliers last, which may be due to
other samples. None took longer.

## What was rejected

All of these were reasoned, and not built.

- **Any cacheable side.** A large table that has not been written lately is cacheable too, and that
  is how a day's sales came to be broadcast. So the table must be the smaller one, and its filter
  one of few.
- **Any table that fits.** One with a composite key would be hashed again by every task, unless its
  hash table fits too. So a large one needs a key that an array can index.
- **Fetching the few sales and joining at the gateway.** Pushback does that already, and by the rows
  that it finds rather than by an estimate.
- **Sending repeated texts as codes.** It would cut the categories' first broadcast from 4 MB to 1.
  It is still worth doing for thousands of workers.
