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

The fuzzer reaches bands with `--shared-processes`. In 4,800 statements they were used over 8,000
times and corrected over 700, with no difference. No bug was planted in them.
