# Pauses that every statement shares

**Problem.** In the [fifth run on 200 machines](two-hundred-machines.md#the-fifth-run-at-full-size)
a basket took 43 ms at the median and 368 at p99, and the busiest store needs a mean under 33. Even
a read by key had a p99 of 110 to 190 ms, although it is sent to the other copy after 20. So the
cause lay with something that every statement needs, and that is the council's leader.

## The serial waits of a basket

These are from the code, and from that run's logs. A read by key took 9 to 10 ms there, so a round
took 3.2. A basket that was rolled back took 31 ms.

| step | rounds | other waits |
| --- | --- | --- |
| `BEGIN` | 1 | none |
| `INSERT` | 2.5 | The timestamp, beside it, needs the leader and one chosen follower. |
| `UPDATE` | 2.5 | The slowest of ten primaries and ten standbys. |
| `COMMIT` | 3 | The slowest of 22 syncs, less half a round. An eighth of an entry's time at the leader, on average. One follower's sync, and up to 10 ms if that one is slow while the other rests. |
| a connection's first use of a text | 1 or 2 more | The feed has 22 texts. |

**A hot row causes no wait.** Additions share it, and a basket waits neither for the last one's
commit nor for its settlement. No leisure is on the path either. With four stores, 128 workers in
eight processes, TLS and round trips of 20 ms, a basket took 9.5 rounds in turn and 5.4 pipelined.

**In turn, four tills are too few for those machines.** Once the queries had stopped, the busiest
store still sent only 120 baskets a second, which is 33 ms for each.

## The snapshot

The four slowest seconds of the first day, with dashboards of 414 to 465 ms, were those in which
members wrote 27 MB. That came every 30 s. A new file held the snapshot and also the 20,000 entries
that it covered, which were encoded while the image was locked. Each timestamp reads the vote in
that image. They were then freed under the same lock. In a profile of the leader the snapshot itself
was 0.5%, encoding the entries 5.5%, and freeing them 1.9%.

| way | verdict |
| --- | --- |
| **Leave the covered entries out of the new file** | Built. Raft purges them a moment later in any case. |
| **Encode and free on another thread** | Built. The state is copied under its lock, and shares its largest part. |
| **Give each member its own limits** | Built. One that is replacing its file is then seldom needed for a majority. |
| Go on appending to the old file while the new one is written | Not built. It would matter only with a member down. |

With 384 workers on one machine and 700 baskets a second, one client took a timestamp every 3 ms.
Each figure is from one run of a minute, which had one snapshot on each member.

| ms | before | after |
| --- | --- | --- |
| the longest waits for a timestamp at the snapshots | 149, 146, 41, 32 | 10 or less |
| the longest time without a commit | 152 | 40 |
| basket: p50; p99; worst | 5.6; 55; 206 | 6.9; 56; 194 |

The second run had a slow spell at another moment, with timestamps of up to 18 ms. Its cause was
not looked for. Tests were running on the other cores.

## Dropped tables

In about half of the seconds the leader's machine sent 10,000 to 25,000 more segments than its usual
25,000. Two scratch tables were dropped in three seconds, and by the code each drop answers the
watches of all 3,200 workers within 64 ms. That it is the cause is inferred. From 100 workers up, a
worker now hears of a table that has ended when its watch runs out, which is within 3.2 s. Changes
to the catalog no longer wake the workers' watches at all. In the simulator, the workers that were
answered within 100 ms of a drop went from all 200 to under 50.

## Waiting for one chosen follower

A timestamp asked one follower, and only one was sent each entry at once. On those machines that
saved little: the leader sent its followers 50,000 and 43,000 segments, since the quicker one kept
changing. Where a round to another machine is long, both are now asked, and the first will do.

In the simulator, a follower that pauses now adds nothing to a commit or a timestamp. Real processes
were given round trips of 2.6 ms, and each machine's packets were held for 3% of the time, in spells
of 10 ms. In two pairs of runs a basket's p50 went from 36.6 and 35.3 ms to 35.0 and 33.9. Its p99,
of 56 to 59 ms, and the dashboards did not change. The later program had this page's other changes
too, but that system had 16 workers and a small state, and dropped no table.

## A pipeline that prepares its statements

A named `Parse` ended a run of held statements, so a connection's first baskets went to their slices
in turn. It now passes them, and the name is taken back if they are run again. With round trips of
40 ms, an insert and an update that were prepared in their own pipeline took 250 ms, against 331.
That is six rounds against eight.

## Wrong guesses

- **BBR.** One connection in a hundred had its window cut to four segments, as BBR does for 200 ms
  in every 10 s. Bursts of small calls over a round trip of 2.6 ms took 3.07 and 3.08 ms on average
  with it, and 3.05 and 3.06 with CUBIC.
- **A cheap gain in processor time.** Half of the wide day on 16 cores, with a real disk, spent 6.6
  cores on the threads for commits. Syncs were 17% of that, sockets 11%, waking another thread 11%,
  and applying entries 7%. Baskets took 12 ms there, with two fifths of the cores idle.
