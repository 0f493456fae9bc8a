# The witness gets the entries, at the same time as the standby

The witness has since been deleted: [the council records positions](recorded-positions.md) instead.

**Problem.** After a power cut that one machine does not survive, a copy of a slice has no peer to
be compared with. It must serve if its disk is current, and be refused if its disk is old. It cannot
tell which by itself, because a log with a torn tail looks just like one that is out of date. So
before a commit is acknowledged, a third node, the *witness*, must durably know how far the slice's
log has reached. The cost matters, since a hot row stayed locked for two such rounds of replication.

**Options.**

1. Tell the witness the position after both copies have synced. Simple, but a second round trip and
   a second sync.
2. Tell it the position at the same time. Then a current disk can be behind the witness, and is
   wrongly refused.
3. Send it the entries at the same time, and let it keep those that are not yet known to be on both
   copies. A disk that is behind by only that tail completes its log from it.
4. Let the witness answer from memory. But a whole-system power cut is exactly the case in which it
   is needed.

**Measured.** Options 1 and 3 were both built. Commit `c686037` has both, and `SERIAL=1` selects
option 1 in the `commit_latency` example. The test ran one cluster of four on loopback and one ext4
disk, with entries of 400 bytes, and each writer waited for its log entry to be committed. It was a
development build, on a 32-core machine that was busy with other work. Each figure is the median of
three alternating runs.

| writers | 1: entries/s | p50 µs | p99 µs | 3: entries/s | p50 µs | p99 µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,148 | 820 | 1,467 | 2,011 | 475 | 879 |
| 12 | 9,060 | 1,233 | 2,970 | 15,120 | 772 | 1,467 |
| 192 | 89,485 | 1,817 | 8,676 | 123,353 | 1,225 | 4,727 |

The third was faster at the median in every run, so it is kept. Its price is that small entries are
written three times instead of twice. Bulk data travels in files, which the witness never sees. When
the council acts as the witness, it still uses option 1.

**What failed**, all found by the seeded fault tests:

- The last surviving copy could not complete its log when the witness's tail named a file. The file
  was on its disk, but its recovered state did not name it yet. The file was therefore not taken as
  complete, and a current disk was refused as old.
- One flipped bit anywhere on a witness's disk disqualified it for every slice, and did so again at
  each restart. It now vouches for any slice for which it has logged a message after the damage, and
  a bad checkpoint does not affect its role as a witness.
- The council forgot the position that it had witnessed when the slice's epoch changed, although an
  eviction relies on the witness remembering it. In a system of two workers, an empty disk was
  believed.
- A worker evicted its cut-off peer and lost its disk at the same moment. The peer held every
  committed log entry, but an evicted copy was never allowed to become current by itself, so the
  slice was refused for ever. It is now allowed to, if the witness shows that it lacks nothing.
- If the last copy restarts just after its witness was wiped, nobody can confirm it. No change to
  the protocol can fix that, so an operator can vouch for the disk.

## After a power cut

Two more failures came from tests that crash everything and then take disks away.

**A second crash, just as the slice came back.** After a power cut, one copy's log is usually a few
entries ahead of the other's, and that copy became current alone. If it was then lost before the
other had caught up, the other held every acknowledged row and still could not serve. We considered
letting it take over when the witness has seen only no-op entries since. But orphaned transactions
are aborted within half a second, and those entries cannot be dropped. Instead the two logs are
*equalized*: the copy that is behind takes the missing entries first, and both are then named
current at once. A peer that is still reading its disk is waited for, for up to 10 s. One that has
not started after 2 s, or whose log has diverged, is still left out.

**Clusters of two, with a disk lost in each.** A pair's witness was a worker of the next cluster,
and so could be among the lost. Pairs are now witnessed by the council, which uses option 1, and
puts an entry in its log for each batch of commits. Attempts to measure that cost were lost in the
noise of a busy machine. Larger clusters, the default included, are not affected.
