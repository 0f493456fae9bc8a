# The join with stock, and what exchanges send

**The problem.** At full size the join with stock cost 153 processor seconds, and was the first
query to time out. It also sent about 6 GB, and on those machines the network took as much time as
all our code. [Our own hash join](own-hash-join.md) was not enough. Each task had one table of
650,000 rows, far larger than a core's cache. The stock passed two runtime filters that each dropped
about half of it, and was then copied for the join. And 200 producers fed 400 consumers, so a period
of under 45 days went through relays, which send each row three times.

**How it was measured.** 64 workers in four processes had the rows of four machines at full size: 80
million of stock, and 5.3 million lines in a query. Old and new ran alternately three times, on 16
reserved cores while others built on the rest. A figure is the mean processor time of five queries,
in ms. **This flatters the old program,** whose 32 tasks had tables a quarter of their real size.
The network here costs nothing, so the bytes that are saved do not show either.

| query | before | after | ns for each line, now | goal |
| --- | --- | --- | --- | --- |
| the join with stock | 1,596; 1,490; 1,548 | 1,290; 1,258; 1,554 | 260, or 16 for each row of both sides | 40 |
| the two distinct counts | 464; 420; 406 | 404; 392; 434 | 78 | 25 |
| one distinct count | 646; 680; 832 | 232; 220; 248 | 44 | 25 |

So the first two gained little here, and the second is within the noise. Most of what was done for
them shows only among many machines. The join's profile is now flat: no step has over 7%.

## The join

| change | its own gain |
| --- | --- |
| An index for each slice, searched on stored blocks, with no runtime filter | **None** at this size: 1,597 before and 1,762 after, in single runs. The table was small already, and all 80 million rows now met a filter that was scalar. |
| The filter tested by vector instructions | For one slice alone, 417,000 rows took 1,666 µs and then 613. |
| The filter on 32-bit hashes of the keys, with codes only for the rows that pass | With AVX2, which the real machines have, 1,154 µs and then 726. With AVX-512, nothing. |
| The filter set as rows are inserted, bounds by vectors, and short lists copied without a branch | Building 27,000 rows took about 500 µs and then 300. Listing their pairs took 110 and then 75. |
| A probing stage has tasks by the rows that it receives | Not measured. At full size it halves the lanes, and relays are needed only below 23 days. |

Two loops that were meant to be vectorized were not. One wrote bytes, which might have changed the
filter that it read, and the other read its constants through a reference. Only the disassembly
showed either.

| option | verdict |
| --- | --- |
| Merging sorted codes with the stock | Reasoned. It might take a further tenth off the query. But it needs the table's order, a check of each block, and the hash table besides for recent rows. Dividing by slice needs only the distribution key, and lets threads share the building. |
| Aggregating the lines first | Reasoned. A machine has about 65 lines of each store, so few pairs repeat. |
| Sending only keys, and getting aisles back | Reasoned. It saves a quarter of the bytes, for a second round. |

## Bytes and lanes

These are by arithmetic, and have not been measured between machines.

- Integers are packed into bits above their batch's least value. A sale line takes 6.6 bytes where
  it took 9.3. Packing and unpacking are 7% of the join's time here, and narrowing was about 2%, so
  one machine alone loses by it.
- A task's threads merge their dense bitmaps before they are sent, where each sent its own copy of
  nearly every word. Words leave in batches of one group, whose text is then sent once in a parcel.
- A stage without slices has a task for each 1.25 million rows among 200 machines, and merging
  states counts as a quarter of the work. The distinct counts and the scratch table should then have
  a quarter of their lanes.

The first form let an array's equal elements take no bits, so a small page could have stood for
gigabytes. They now take a byte each.

## Other queries

45 new queries were timed beside DuckDB 1.5 and ClickHouse, with 6 million lines on four cores. The
geometric mean of processor time over the faster peer's was 0.87, and the worst was 4.6. For the 84
of `analysts.sql` those were 1.07 and 9.2. The worst that would also move whole tables between
machines were mended. Each cell has two alternating runs, in processor ms, and each row is reached
by one change.

| change | query | before | after | the faster peer |
| --- | --- | --- | --- | --- |
| Aggregating beneath an outer join that keeps its labels | sales of each day of a calendar | 149; 146 | 15; 15 | 35 |
| The same | sales of each region, with empty stores | 231; 290 | 36; 31 | 280 |
| A window of totals as a grouping and a join | rows above their store's mean | 905; 917 | 332; 351 | 200 |
| The same | rows above the mean of all | 509; 624 | 281; 310 | 140 |
| A filter's one-sided part computed once for each row | rows above twice their product's mean | 1,555; 1,511 | 254; 296 | 500 |
| Bitmaps for a lone distinct count | customers | 78; 77 | 38; 33 | 60 |
| The same, which **lost** | receipts of each of 120 categories | 828; 680 | 1,289; 1,233 | 830 |

The last had about one value in a word. Such a count is now left as a grouping. At first any
one-sided part was computed ahead, and a `factorial` of rows without a pair then took 7.7 s where
the join took 0.1. Only arithmetic is now.

**What is still worst.** A sum of `bigint` is never moved beneath a join, since the planner does not
know that its conversion cannot fail. Plain `numeric` takes 4 to 9 times as long as the peers'
floats, half of it in dividing and in encoding results. Replacing by a regular expression takes 7
times ClickHouse's time, and a time zone's offsets 4. The nightly batch was profiled and not
changed: a fifth of it finds again by key the rows that it has just scanned, a sixth is its join,
and the rest is flat.
