# The witness gets the entries, at the same time as the standby

**Problem.** After a power cut that one machine does not survive, a copy has no peer to be compared with. It must serve
if its disk is current and be refused if it is old, and a torn log looks just like a shortened one. So somebody else has
to know how far each slice had got, durably, before a commit is acknowledged. Hot rows stay locked for two such rounds.

**Options.**

1. Tell the witness the position after both copies have synced. Simple, but a second round trip and a second sync.
2. Tell it the position at the same time. Then a current disk can be behind the witness, and is wrongly refused.
3. Send it the entries at the same time, and let it keep those not yet known to be on both copies. A disk that is behind
   by only that tail completes its log from it.
4. Let the witness answer from memory. A whole-system power cut is exactly the case in which it is needed.

**Measured.** 1 and 3 were both built; commit `c686037` has both, and `SERIAL=1` selects 1 in the `commit_latency`
example. One cluster of four on loopback and one ext4 disk, entries of 400 bytes, each writer waiting for its entry to
count. Development profile, on a 32-core machine that was busy with other work; three alternating runs, the median of each
figure.

| writers | 1: entries/s | p50 µs | p99 µs | 3: entries/s | p50 µs | p99 µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,148 | 820 | 1,467 | 2,011 | 475 | 879 |
| 12 | 9,060 | 1,233 | 2,970 | 15,120 | 772 | 1,467 |
| 192 | 89,485 | 1,817 | 8,676 | 123,353 | 1,225 | 4,727 |

The third was faster at the median in every run, so it is kept. Its price is that small entries are written three times
instead of twice. Bulk data travels in files, which the witness never sees. The council, when it stands in, still works
the first way.

**What failed**, all found by the seeded fault tests:

- A last copy could not complete its log when the tail named a file. The file was on its disk, but its recovered state
  did not name it yet, so it did not count as whole, and a current disk was refused as old.
- One flipped bit anywhere on a witness's disk voided its word for every slice, again at each restart. It now vouches for
  any slice for which it has a note after the damage, and a bad checkpoint does not affect its word as a witness.
- The council forgot what it had witnessed when the epoch changed, while an eviction relies on the witness remembering.
  In a system of two workers, an empty disk was believed.
- A worker evicted its cut-off peer and lost its disk in the same moment. The peer held all that had counted, but an
  evicted copy could never claim, so the slice was refused for ever. It now may, if the witness shows that it lacks nothing.
- A last copy that restarts just after its witness was wiped cannot be confirmed by anybody. That is not a bug that can be
  fixed, so an operator can vouch for the disk.

## After a power cut

Two more failures came from tests that crash everything and then take disks away.

**A second crash, just as the slice came back.** One log is usually a few entries ahead, and that copy claimed the slice alone. If it
was then lost before the other had caught up, the other held every acknowledged row and could not serve. Letting it take over when
the witness has seen only blank entries was considered, but orphans are aborted within half a second, and those decisions cannot be
dropped. Instead the copy that is behind takes the missing entries before anybody claims, and both are named at once. A peer that is
still reading its disk is waited for, up to 10 s. One that has not started after 2 s, or whose log went another way, is still left out.

**Clusters of two, with a disk lost in each.** A pair's witness was a worker of the next cluster, and so could be among the lost.
Pairs are now witnessed by the council, which works the first way above, and puts an entry in its log for each batch of commits.
Attempts to measure that cost were lost in the noise of a busy machine. Larger clusters, the default included, are not affected.
