# The batch keeps to half of the cores

**The problem.** While the night's batch ran, the dashboards' p99 was 2 to 6 times what it was
otherwise. The batch already ran on threads of low priority. But it filled every core, so a short
request never found an idle one, and competed with it for caches and memory bandwidth wherever it
ran.

| way | the batch took | dashboards' p99, with and without the batch | the same for baskets that leave stock alone |
| --- | --- | --- | --- |
| low priority alone | 0.7 to 1.3 s | 26 and 15 ms | 132 and 23 ms |
| a quarter of the cores, two runs | 3.2 to 5.2 s | 35 and 13; 15 and 13 | 20 and 26; 22 and 17 |
| **half of the cores** | 1.5 to 1.8 s | 11 and 10 | 17 and 17 |

These are `bench night` at `box` on a shared machine, with five batches a run. [Quiet
runs](benchmarks-before-c70c74a5.md#the-night-at-box) followed.

Sleeping between steps was not built. A worker cannot see what the other workers on its machine are
doing, so their bursts of work would coincide. Instead every worker [confines its bulk
threads](../crates/host/src/real/bulk_cpus.rs) to the same cores, and the kernel does the pacing. It
does so only while short requests are arriving, so a load on an idle system has the whole machine.
While confined, a worker's bulk steps also run one at a time, since otherwise their files would all
reach the disk at once.

**The price** here was that the batch took about twice as long, and baskets that need its rows
waited that much longer. On the quiet machine it took no longer than it had before, though other
things had changed too. Confining it to a quarter of the cores gave no further benefit.
