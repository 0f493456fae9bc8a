# How does a dead machine get its second copies back?

## The problem

Among 400 machines one is nearly always broken. A worker could already be rebuilt on an empty
directory, but only a person could say where: each machine's topology gave the addresses, and
`replace` told the nodes one by one. Until then the rows had one copy, and `restart` refused to run.

## The choices

[The design note](../docs/design/seats.md) describes the result. These were reasoned.

| question | options | choice, and why |
| --- | --- | --- |
| What does the council store? | every node's seat; only those that have moved | The latter. An old system needs no conversion, edits of the topology work as before, and an update does not carry 3,200 seats. |
| Where in its snapshot? | a field; a value that follows the state | The latter, since snapshots of format 9 without seats already exist. |
| How is a member replaced? | a change of Raft's membership; the same name on an empty disk | The latter. Recovery handles an empty disk already, and no changes of membership. It takes a fence against the predecessor. |
| When is a machine silent? | its supervisor is; all its nodes are | The nodes. They outlive their supervisor, and a supervisor outlives its disk. |
| Does a worker go back when its machine returns? | always, to save copying; only if rows need it | Only then. A supervisor that attends beside dead nodes would otherwise take them back for ever. |
| May a worker join a peer's machine, for want of another? | yes; no | No. If its own was only cut off, the loss of that one machine would then cost rows that waiting would have kept. |
| How are queries spared? | a pause after each chunk; a rate | A rate. With dozens of downloads at once, their pauses leave the bottleneck no idle time. |

## What was wrong at first

- **Keeping the old directory is not enough.** A worker shares two slices with each peer. If it is
  current for one in its new directory when that peer dies, the other needs the old directory, and
  it can leave neither. So promotions were made in pairs. The simulator then reached the same state
  by a takeover, which now waits for its pair too.
- **The first policy would not move a worker that the map names.** The model showed in five steps
  that the copy which is named may be the one in the former directory, to which it must go back.
- **Fencing Raft's messages left a gap.** A gateway confirms the leader by asking the members
  itself, so a member's predecessor could have confirmed a deposed one.
- **`restart` just after a machine's death** gave up before the council had noticed the silence.

## Figures

| check | result |
| --- | --- |
| 40 seeds that heal a machine, and 160 that interrupt the healing | none fails |
| the former directory is deleted early | caught in 9 of 20 seeds |
| half of a pair becomes current | caught in 5 of 20 |
| a system made by `c70c74a5` and upgraded; a machine with a member and two workers of 16 MiB is stopped | all three are whole 0.5 s after they were moved |
| six machines with TLS; one with a member and two workers of 71 MiB is destroyed | whole after 1.4 s; none of 14 scans fails |
| the model, with two moves and two commits | 1,125,720 states; each of its six rules is needed |

Each time is of one run on two cores of a busy machine, with loopback addresses and files in memory.
The default `rebuild_rate` is arithmetic. Neither a rebuild's share of real disks and networks, nor
its cost to the dashboards, has been measured.

## Review

An independent review read the deletion of directories, the members' fence and the promotion in
pairs. On real processes it healed a stopped machine with skewed rows under writes, replaced both
the emptied machine and the one that took its nodes, and started a stopped system one machine at a
time. It lost no row, and led to [four fixes](bugs/machines-that-come-back.md).
