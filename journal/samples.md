# Samples among thousands of workers

**Problem.** [The first run on 3,200 workers](two-hundred-machines.md) planned two dashboards as
shuffles. `EXPLAIN ANALYZE` showed two estimates that were far off. The test of plans at that size
had passed, because it is given its statistics.

| | estimate | truth | cause |
| --- | --- | --- | --- |
| the regions of 20,000 stores | 12,327 | 10 | Only the fullest worker's sample was used. It had 13 rows with 8 values, which was scaled up. |
| the busiest store's share of the sales | 9% | 0.06% | Each segment gave as many rows, whatever its size. The first small load had only 50 stores. This is from reading. |

The profile showed a third fault. Every gateway sampled every table each 2 s, always on the first
16 workers, and those were one machine.

**What changed.**

- Up to 16 workers are sampled, until they have 1,000 rows between them, and their samples are
  pooled. Each sends the 256 least hashes of a column's values with their counts, which can be
  added, and bound a reply to about 2 KB for each column.
- Values that were seen once or twice tell how many were not seen (Chao's estimator). In a test, 96
  rows find 1, 10 or 100 values within a factor of 1.6.
- Segments are drawn in proportion to their rows.
- The workers that are counted lie far apart, and differ between tables. Columns are sampled again
  only when the count has changed, or after 30 s. Allowing a change of 2% would have left the range
  of a column of times 30 s behind the feed.

**Not chosen.** These were reasoned, and not built.

- *Asking every worker* is exact for a small table, but costs a wide query for each table and
  gateway, every few seconds.
- *The estimator of Haas and Stokes,* which PostgreSQL uses, takes a column that is mostly one value
  and otherwise unique for a few thousand values. Too few groups is the costlier mistake here, since
  they would all be sent to the gateway.

**Left.** A sample still takes the first block of a segment. So where one day fills many blocks, it
exaggerates the commonest value of a table's second sort column.
