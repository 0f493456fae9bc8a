# A worker with 375 GB

**The problem.** At the full size of 600 TB, each copy of a slice has about 19,000 segments, and a
worker has six copies. Storage was built for hundreds.

A segment's metadata is as large for 8,192 rows as for 262,144, so that many segments can be tested
on one machine. With `--workers 2 --set worker_memory=32MiB`, 310 million rows of six columns, keyed
by receipt and ordered by day, make two copies of 18,900 segments on each worker. One client then
sent a statement every 20 ms. The machine was shared; these are the second of two runs, as p50 / p99
in milliseconds and a share of one core.

| | before | after |
| --- | --- | --- |
| insert a row | 21 / 65, 34% | 4.8 / 12, 7% |
| update an old row | 26 / 128, 32% | 5.4 / 15, 9% |
| read an old row | 6.9 / 30, 27% | 1.8 / 7.5, 3% |
| sum the newest day | 11 / 36, 18% | 2.6 / 16, 6% |
| a worker's private memory | 71 MiB | 85 MiB (95 and 94 in the first runs) |
| a checkpoint of one copy | 4.5 MB | 4.7 to 5.7 MB |
| from a kill's restart until serving | 0.6 s | 0.7 s |

We had expected the checkpoint and the restart to be the trouble. They were not. The trouble was the
code that walked through all the segments, often and under the slice's lock:

| walk | change |
| --- | --- |
| each search and scan | segments are kept in [segment groups](../crates/storage/src/parts.rs) of about √n, and a group's zone map skips them together |
| the undo budget and the horizon, twice a second | only segments with changes newer than the oldest snapshot are visited |
| choosing a compaction, ten times a second | off the lock, and a table that needed none is left alone for one second for each 1,000 segments |
| deleting unused files, every two seconds | listed off the lock, with a similar pause |

An interval tree would not care in what order rows arrive, but needs one for each column and
rebalancing in a structure that readers share. Segment groups are formed in order of arrival, and
are never rebuilt. **They do nothing where segments all overlap**, as for a key that is unrelated to
the table's order: a search then still read every segment's Bloom filter, which at this size was
far too slow. [The tablet index](tablet-index.md) was added for that case.
