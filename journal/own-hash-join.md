# Our own hash join, and bitmaps for distinct counts

**The problem.** The day's join with stock and its distinct counts were 60% of the heavy work on
real machines, and were the queries that timed out. DataFusion's join was 70% of the first. It
hashes two key columns, follows a chain for each duplicate and compares the keys of every pair. The
second read the sales twice, and shuffled a row for each distinct value of each task.

**How it was measured.** 16 workers of 1 GiB on 16 reserved cores, with 10 million rows of stock and
60 million sale lines, of which a query reads 4.9 million. Builds ran on the other 16 cores and
shared the last cache, so every miss was dear. Old and new ran alternately, twice each. A figure is
all nodes' processor time in ms: the median of 3 or 4 queries, in each of the two turns. The new
program also had one task for each process, which changes nothing where each worker is a process.

| query | before | after | ns a row | goal |
| --- | --- | --- | --- | --- |
| the join with stock | 1,757; 1,915 | 1,160; 1,244 | 123, now 81 (both sides' rows) | 40 |
| the distinct counts | 1,055; 1,104 | 907; 939 | 219, now 187 | 25 |
| the scratch table, of 911,000 rows | 4,851; 5,204 | 1,916; 1,561 | | 500 ms |
| its grouping alone, which did not change | 505; 484 | 510; 491 | | |

**All three goals were missed.** On 16 real machines of 16 workers, with 21 million lines and 320
million rows of stock, the join went from 12 s to 10 and the counts from 5.6 to 3.1. Those are
single runs, and had other changes too.

## The join

A row's keys become one code. Integers are packed as digits, from the ranges that the hashed side
really has, so equal codes need no comparison. A slot holds a code and the first row that has it,
and duplicates are listed side by side. A Bloom filter stops most rows that have no match.

| option | verdict |
| --- | --- |
| Chains of duplicates | Reasoned. Each pair is a miss that waits for the last, and a semi-join is quadratic. |
| Tags in the slots, and no filter | Reasoned. Where 19 rows in 20 have no match, each would still read a table ten times the filter's size. |
| Hashing the stock, which is unique | Reasoned. At full size it has 15 times the rows. |
| A node of our own in every plan | Not done. Twenty files match on DataFusion's node, so it stays as the join's description, and is replaced last. |
| Spilling from within the join | Not done. Threads share the table, and each would join every piece. The retry in pieces stays. |
| Building on several threads | Not done. It saves no processor time, and a process already has several tasks for many rows. |

It replaced the kept joins and the index of compiled plans. A semi-join on keys alone no longer
drops duplicates first. The joins in pieces and in ranges now run on it.

**The wrong guess** was that overlapping the misses would hide them, and leave about 15 ns a row. On
an overloaded machine the join's own step fell only from 1,606 ms to 716. Of the whole query, the
search took 9%, inserting 7%, listing pairs 5%, the filter and the lists 4%, and collecting vectors,
as the copies of each pair's columns do, 8%. All of those are random accesses to 5 to 10 MB. Joins
on one integer gained nothing, since DataFusion had an array for those. In single runs a join of
three tables took 1,895 and now 2,105, a join by text 1,296 and now 1,411, and a self-join with a
filter 5,475 and now 4,933. Differences of a tenth are within the noise.

**Merging was not built,** and [an index for each slice](joins-by-slice.md) took its place. On the
real machines the runtime filter on the stock took 2.3 s and the join 4.7. The stock is stored in
the order of the keys. Sorting the lines' codes by radix would list their duplicates for nothing,
and the stock would then pass in one sweep, with no filter and no miss. The codes would need the
first key as their highest digit.

## Distinct counts

Each task turns its values into the words of bitmaps, for all arguments in one scan. An ordinary
grouping merges them with `bit_or`, so it shuffles and spills as any other. The plan moves 1.9
million rows where it moved 2.6, and merges them into 470,000 where it had 1.7 million. With few
tasks of many rows, as on the real machines, a word holds more values.

| option | verdict |
| --- | --- |
| Roaring bitmaps as an aggregate's state | Reasoned. All of a group's states meet on one node, and cannot spill. |
| A cache of words that evicts on a collision | Reasoned. Two popular products in one slot would send a row for nearly every sale. |
| A hash table of words | Built, and measured above. It took 29% of the time, or 45 ns a value, since a task's 40,000 words need 3 MB. |
| An array while the range is small, and then that table | Built after that profile. The same words need 250 kB. **Its gain has not been measured.** |

The rest of the time is the merging of the words by a text key, and their shuffle. A lone distinct
count does not get bitmaps, since DataFusion's optimizer has already made it a grouping.

## Smaller changes

Each is the least of two runs, on 3 million orders and 9 million items. DuckDB had four threads.

| change | query | before | after | DuckDB |
| --- | --- | --- | --- | --- |
| Rows are shuffled in place of histograms of one value each | a median for each of 300,000 customers | 4,322 | 1,270 | 2,717 |
| An hour, a weekday or a remainder is known to have few values, so its groups are gathered | totals by weekday and hour | 474 | 348 | 90 |
| The same, and integers are divided on blocks | deviations by `sku % 100` | 893 | 812 | 338 |

Of 35 such queries, the worst were those two, a quotient of `numeric` values at 5 times DuckDB's
time, and a grouping into 3 million groups at 4. The first spends its time on the calendar for each
row, and the last on misses in the final grouping.

## Two tests that the change reached

Both had counted on the old costs, and were given back their premises. The idle cursor's join has
2.2 million rows in place of one, since its table is now smaller. A query that outlives deaths
counts texts in place of integers. Its allowance of work is measured in rows that are shuffled, and
bitmaps had halved those.
