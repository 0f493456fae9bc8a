# Slow networks and slow disks under the council

**Problem.** With 0.3 s between members, or syncs of over 3 s, [nothing
committed](bugs/slow-council-commits-nothing.md). Every timeout was fixed, and chosen for a failover
within 3 s. That promise had to stay.

## Options

| option | verdict |
| --- | --- |
| Longer fixed timeouts | Not built. Every failover would be as slow as the slowest network that is allowed for. |
| [Late heartbeats](unmerged-trials.md#eviction-on-a-slow-network) | Built earlier. It still had 13 terms in two minutes, and evicted healthy workers. One late answer, as after a pause, also stretched the lease. |
| Restarting Raft with other timeouts | Not built. The library takes them only at its start, and a restart costs an election. |
| A timeout for each link, as in an accrual detector | Not built. It would learn to put up with one lossy or slow machine, which ought to be left behind. |
| **An allowance from the node's best link** | Chosen. |

## The design

- A link's round trip is the median of its last five, which are made one at a time. So a pause is
  one sample, and changes nothing.
- The allowance is three such round trips of the node's best link, and has since become [that of
  half its links](bugs/near-minority-hides-a-slow-council.md). For the council it is the least that
  any member reports, and is zero below 120 ms.
- While it lasts, a heartbeat counts as answered if its member has lately been heard. Only the
  library's client for heartbeats does that, so no entry is ever acknowledged by it. The lease that
  it renews decides whether the leader takes proposals and whether it resists an election. Reads
  have a confirmation of their own.
- Entries, votes and clients' questions are waited for while their node answers pings. A timeout
  only sent the same work to the back of the same queue.
- Raft stops while it saves a vote. It no longer waits for the record that says only that the
  candidate has won, since the term and the candidate are durable already.

## What went wrong on the way

A candidate first waited for a voter only as long as its own sync had taken, up to 3 s. With syncs
of 3.5 s the first write after a leader's death then took 49 s. A candidate now sends no pre-vote to
a member whose vote it still awaits. In 16 simulated runs with syncs of 1 to 7 s, the leader was
then replaced in one term, and within 12 syncs and 3 s.

The test of a steady leader at first allowed two elections in all. After a merge shifted its timing,
a run with delays of 0 to 0.9 s had more. The guess was that members bore too short a silence, so
they now bear 1.5 s more, which is how long a leader stays quiet once its lease has lapsed. That did
not cure the run. A trace of 16 runs then showed every election within 11 s of the delays' start.
Ignoring late pre-votes did not help either, and was dropped: 6 runs of 80 still had three. The test
now allows no change of leader after the first 20 s, and three elections before.

## Limits

- Delays that begin suddenly have cost up to three elections before they have been measured. With
  real round trips of 1.6 s between all three machines, which also break every connection once, the
  first writes took 29 s and the next 11 s. None failed.
- Real round trips [must stay below 3 s](bugs/long-round-trips-break-connections.md).
- A request still gives up after two minutes. A change of leader takes about ten syncs in a row, so
  with syncs of over 10 s it can fail requests.
- If only the workers' links are slow, the leader's ping of a suspect has no allowance. Workers have
  their own, and so seldom suspect each other.
