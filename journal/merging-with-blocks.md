# Merging a join's index with stored blocks

**The problem.** On 200 machines the join with stock took 90 processor seconds, or 22 ns for each
row of stock. We put 80 of those down to probing a hash table, although stock is stored in the order
of the join's keys.

**That guess was wrong.** Four processes of 16 workers, with those machines' proportions, took 19 ns
for each row of stock. But only 5.6 were for probing, and most of the rest follows the sale lines.

**How it was measured.** There were 80 million rows of stock, a few of them changed by the feed, and
5.3 million lines in the query. Old and new ran alternately three times on 16 reserved cores, while
others built on the rest. Each figure is the workers' processor time for one query, in ms. The
processor has AVX-512, which the 200 machines lack. **Nothing here was measured between machines.**

| query | before | after |
| --- | --- | --- |
| the join with stock | 1,467; 1,567; 1,578 | 1,210; 1,221; 1,224 |
| the same, for one aisle | 732; 797; 885 | 660; 668; 739 |
| stock that was not sold | 1,420; 1,440; 1,634 | 1,266; 1,373; 1,387 |
| a quarter of the stock, joined to all of it | 2,798; 3,246; 3,349 | 1,985; 1,987; 2,172 |
| a fifth of the stock, joined to itself | 1,388; 1,660; 1,761 | 1,080; 1,146; 1,192 |

One profile of each program divides the first query as follows. Profiling adds about a tenth.

| step | before | after |
| --- | --- | --- |
| decoding the stock's keys, and finding their matches | 450, or 5.6 ns a row | 323, or 4.0 |
| building the indexes | 174 | 104 |
| listing the pairs | 102 | 36 |
| copying the pairs' columns | 221 | 162 |
| packing, unpacking and dividing the lines | 401 | 343 |
| scanning, grouping, the kernel and all else | 368 | 344 |

## The design

Each slice's codes are sorted by radix, which also lists their duplicates. A block's leading keys
stay as runs. One vector pass checks that its last key ascends within each run. The codes that the
block spans are then swept beside the runs, and each is sought in its run by binary search. A block
that fails the check has its rows sought among the codes, so the table's order is only a hint.

Only the indexes of [single slices](joins-by-slice.md) are sorted. Every slice would sweep the whole
of a shared one.

| change | its own gain |
| --- | --- |
| Merging, with a binary search for each run's codes | With a switch in one program, 1,392; 1,484; 1,497 and then 1,253; 1,341; 1,374. |
| A sweep in place of that search, and eight searches at once in registers | 1,304; 1,367; 1,382 and then 1,210; 1,221; 1,224. Alone, among 400 values, a search took 10.1 ns in rounds through memory, 15.6 singly, 7.3 in fours, 6.2 in eights, and 5.2 by the sweep. |
| Vector instructions for a shuffle's hashes, and for the bounds of its integers | In the profile, 41 and then 8; and 32 and then 10. It will be less with AVX2. |
| Keeping a few rows of a block that has deletions, without listing all its others | In the profile, 26 and then too little to be listed. |
| Reading a slice's lines ahead, before they are taken at random | **None** beyond the noise: 1,287; 1,311; 1,405 without it. It was removed. |

| option | verdict |
| --- | --- |
| A code for every row of a block, and a plain merge | Reasoned. Making the codes costs about what the filter did. |
| A table from each leading key to its run | Reasoned. It might save 20 ms, but needs the last digit's range to be a power of two. |

## What is left

We expected 1 ns for each row of stock, from one run of 21 rows for each store in a slice. But the
load seems to leave about four segments in a slice, which each span all the stores. So runs would
have about five rows, and each code be sought four times. We infer that from the files' sizes and
the cost of the sweep. Compacting those segments into one order should then save about 200 ms.

The rest is flat. Each line is hashed and sorted twice, once for its task and once for its slice.
Producers that addressed slices would save 86 ms, but among 9,600 slices a parcel would hold one
row.
