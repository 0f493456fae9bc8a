# Rollups for small slices

**The problem.** On [200 machines](two-hundred-machines.md) a slice has 333,000 sale lines, or 456
for each day. A rollup by day, region and category has 160 groups a day, so it was never suggested,
and that report cost 3.6 processor seconds seven times a second. The rollup by day and category
existed, but only periods of 36 days or more suggested it, and it saved a quarter. Each of a
machine's 16 workers also worked out the classes of 200,000 products for itself.

## Options

Only the last was built. The reasons are reasoned, not measured.

| groups are shared by | rows for each group | why not |
| --- | --- | --- |
| a worker's three slices | 8 | That is what a group costs. |
| all of a task's slices | 137 | Every change in the choice of copies gives another set. |
| a process, in files that passes keep | 137 | Passes and files are a worker's own, and its neighbours come and go. |
| **the slices that have the same place in their clusters** | 45 | |

The last are a *band*. Their other copies are in one process too, and routing chooses between two
machines, so a band moves whole. It is one more stretch, and so needed no new reason to be right.
It is kept only in memory, since it has at most 16 million rows.

## Figures

Four processes of 16 workers of 500 MiB had 64 million lines, 20,000 stores and 200,000 products, so
each was like one of the 200 machines. They ran on 16 cores beside other programs' builds. Each
report was sent 60 times from a start, with new periods. A cell is the mean processor ms of one
process over the last 20, in three alternate runs. Answers were equal. The later program has other
changes too, though none to these plans.

| report | before | after |
| --- | --- | --- |
| categories | 8.6; 8.4; 9.9 | 2.7; 2.9; 2.7 |
| a category by region | 16; 17; 14 | 6.5; 6.9; 8.4 |
| all history | 15; 16; 14 | 4.1; 4.5; 5.1 |
| all 60 of categories, with the making of groups | 2,472; 2,706; 7,256 | 809; 940; 978 |
| all 60 of a category by region, likewise | 1,184; 1,274; 1,336 | 1,555; 1,841; 1,524 |

A visit that reads next to nothing costs about 2 ms. So the first is near its floor, and the second
repays its groups after about a hundred queries. It still read an eighth of its rows here. Each
slice had one small segment that seems to span all the days, and their band has too few rows for
each group.

On the 200 machines themselves, in one run of each program, the median of categories fell from 1.9
processor seconds to 0.8, and that of a category by region from 3.6 to 1.9. A store's day, which
only visits them, cost 0.3 in both.

## What failed

- **Leaving small segments out,** since a merge would spoil their band, left categories at 9 ms.
  They now have a second band.
- **A band was allowed twice a file's groups.** On the wide day every worker was still asked for its
  own rollup, probably because that was too few, and refining their classes took an eighth of the
  quick pool. The limit is now four times, and classes are refined with hash tables. Neither change
  was timed.

## What is left

- **The store ranking has no rollup at this size.** A machine has about 250 lines of a store in its
  period, and a group for each store and month would stand for 11 rows of a band. It cost 90 ms of a
  process here, in a flat profile of grouping and shuffling. Where both of a query's suggestions
  pay, the one that leaves less work is now taken. On the deep day rankings then used a rollup by
  store alone, but that gain was not timed.
- Each gateway fetched each category's products from every worker, so nearly every early report by
  region had a second wide round. A gateway among many workers now searches its own copy of such a
  list. That was not timed either.

## Where a report's time goes now

The same system ran at `8c5037bc`, beside builds. In the day's mix of reports, all bands had been
made after about 50 queries. A category by region then cost a process 3 to 5 ms, and categories 2 to
4. Of the former, taking the period out of the bands was 14%, the two lookups 9%, listing the
segments twice 10%, opening the slices 6% and the totals 6%. The store ranking cost 95 ms. In one of
them 32 tasks each sent nearly all 20,000 stores, and merging, shuffling and finishing those took
longer than the scan and its grouping.

**[Sorting a band's groups](trials/sorted-bands.patch),** so that a period is a slice of them and is
not copied, could save 8% at most. It showed no gain, and was not merged. These are medians in ms of
a process, from alternate runs of the tests' build on a busy machine. Answers were equal.

| report | before | sorted |
| --- | --- | --- |
| a category by region | 6.3; 5.4; 5.9 | 5.2; 6.4; 5.8 |
| categories | 3.3; 3.1; 3.0 | 3.1; 3.5; 3.2 |

## Does the fuzzer find bugs in them?

It reaches bands with `--shared-processes`. In 4,800 statements they were used over 8,000 times and
corrected over 700, with no difference. The suite's own run of it was repeated with each of [three
planted bugs](trials/planted-band-bugs.patch). Without one it had no difference.

| bug | wrong answers of 1,063 |
| --- | --- |
| a band is not corrected for the rows that its reader sees | 125 |
| a segment that the band has gained is taken to be in its groups | 21 |
| a band serves although the query tests a column that is no key | **none** |

Nor did 2,598 statements with `--reports` find the third. The views of its labelled reports all have
the day as a key, and its random views lie on one worker. So that bug has a test of its own,
`a_band_serves_no_period_that_cuts_its_groups`, whose query counts 200,000 rows for 196,001 with it.
