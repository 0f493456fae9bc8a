# The default cluster size

**Problem.** A larger cluster spreads a dead worker's load over more peers, and gives a second
failure more ways to hit rows that are down to one copy. Scattering a machine's clusters over many
machines does the same.

**Method.** `understudy plan` forms the real clusters for each choice and counts the pairs of
machines that share a slice. Its chances are arithmetic, checked against a simulation of many years
(also a unit test). The failure rates are assumptions, not measurements: two 15-minute outages a
year for each machine, and a 3% chance of losing its disks, replaced in 4 hours and rebuilt at up to
300 MB/s a worker.

`understudy plan --machines 400 --workers 3200 --data 600TB --simulate 20000`:

| size | spread | peer machines | worst extra load | rebuild | rows refused in a year (simulated) | rows lost in a year (simulated) |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | shared | 1 | 100% | 63 min | 5.9% (5.9%) | 0.09% (0.11%) |
| 2 | scattered | 8 | 25% | 63 min | 38% (38%) | 0.70% (0.72%) |
| **4** | **shared** | 3 | 33% | 21 min | 16% (16%) | 0.26% (0.28%) |
| 4 | scattered | 24 | 12% | 21 min | 74% (74%) | 2.0% (1.9%) |
| 8 | shared | 7 | 14% | 21 min | 34% (33%) | 0.60% (0.66%) |
| 8 | scattered | 56 | 7% | 21 min | 95% (95%) | 4.5% (4.4%) |
| 16 | shared | 15 | 7% | 21 min | 58% (58%) | 1.3% (1.3%) |
| 16 | scattered | 115 | 4% | 21 min | 99.8% (99.8%) | 8.7% (8.7%) |

**Choice.** The default is clusters of 4, with all of a machine's clusters sharing the same peer
machines. That is the safest layout whose extra load stays under 35%.

**What we guessed wrong.** Scattering was expected to cut the extra load at size 4 to 4%. On average
it does, but scattering at random lets some pairs of machines share two or three clusters, and the
worst pair sets the pace of every all-worker query. Shared clusters of 8 give nearly the same relief
at less than a third of the risk. The risk depends only on the number of peer machines, so for any
such number the best layout is the one that loads them evenly.

**Measured** on 16 machines ([the table](fifty-machines.md#cluster-size)). Under scans a dead
worker's peers spent 98%, 35%, 12% and −3% more at sizes 2, 4, 8 and 16, which is the theory within
the noise. Under the day's mix it was less, since a fallback already does its share of the writing.
Only clusters of two slowed by more than the noise, so 4 stays. With a whole machine down,
scattering cut the worst machine's extra work from 35 or 38% to 19 or 21%, but scans gained only 4%.
That is not worth a risk several times as high.

The first scattered runs stalled for seconds, with every worker up. The planner sampled slices only
until it met one whose primary was not among the first sixteen workers, which in a scattered layout
was at once, and so broadcast today's sales to be joined with the stores, instead of the reverse.
