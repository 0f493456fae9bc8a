# Keeping copies in different racks

**Problem.** A cluster was four consecutive machines of the topology, and people list machines rack
by rack. With twelve such machines, [one rack took a third of the
rows](bugs/one-rack-holds-both-copies.md) with it. `plan` put the council on the first five
machines, and a third worker was merely on a third machine.

## Forming clusters

| option | verdict |
| --- | --- |
| Keep the greedy rule, and take one worker from each of the fullest racks | Reasoned. It needs a second heap for the machines within a rack, and a separate rule for a file with no racks. |
| Refuse a topology with too few racks | No. Two racks with clusters of four are still better than no racks, and the operator may have no more. They get a warning. |
| **Line the workers up by rack and machine, and deal them to the clusters** | Chosen. |

With C clusters, any run of w neighbours in the line gives a cluster at most ⌈w / C⌉ of them, which
is the least possible. Racks and machines are both such runs, so one rule is the best for both, with
uneven racks and with too few. A unit test checks that on 500 random fleets. With no racks the line
is the file, and a cluster's workers are a quarter of it apart.

Scattering starts from that layout and exchanges random pairs of workers, where neither ends up
beside more of its own machine or rack. Without racks, peers also stay half as far apart as they
were, or scattering would undo the guess.

`understudy plan --workers W --machines M --data 600TB`, for clusters of four, gives these peer
machines, worst extra loads and yearly chances of refused rows:

| machines, workers | spread | the greedy rule | dealing |
| --- | --- | --- | --- |
| 400, 3,200 | shared | 3, 33%, 16.1% | 3, 33%, 16.1% |
| 400, 3,200 | scattered | 24, 12%, 74.4% | 24, 12%, 74.4% |
| 401, 3,208 | shared | 6, 25%, 29.6% | 6, 25%, 29.6% |
| 403, 3,200 | shared | 9, 29%, 29.8% | 6, 33%, 17.6% |
| 458, 3,200 | shared | 5, 33%, 28.4% | 6, 33%, 33.0% |

So [the choice of a cluster's size](cluster-size.md) stands, and with `--racks 20` no row has both
copies in a rack. Where the machines do not divide evenly, either rule may be the better, and both
are far from the best: a machine straddles two groups of peers. Whole groups, with one odd group for
the remainder, would keep nearly all machines at three peers. That was not built.

With `--racks 3`, clusters of four leave 5.7% of the rows in one rack. Even clusters of three leave
0.16%, since one rack has 134 machines. `plan` puts surviving a rack before all else, and there
recommends clusters of two, scattered. Its chances still count only machines that fail one by one,
and it says so. They also ignore the third copy, so the chance of a loss is too high.

**Cost.** Every commit crosses between racks. That was not measured, since all runs were on one
machine.

## Keeping a system's layout

The layout used to be computed from the topology at every start. It cannot be now: naming racks, or
putting a replacement in another rack, would change it.

| option | verdict |
| --- | --- |
| A key in the topology that names the rule | No. Every old file would need an edit, and a changed rack would still change the layout. |
| Fetch it from the council's state | No. A member with an empty disk needs the layout to replay the log. |
| Store it on each machine, and let an empty one ask briefly and then compute it | No. A replacement that starts first, after a power cut, would compute another. |
| **Store it, and let an empty machine wait for the council's machines** | Chosen. |

A system is new only when as many of the council's machines are empty as it takes to start a
council, which adds no wait that was not there. `vouch` lowers that to a majority, as it does for
the council. A directory of format 8 has no stored layout, and gets the greedy rule's.

## Third workers

A third worker exists so that a commit is on two disks, so the rack that matters is the survivor's.
One in that rack now ranks below any other that is fit, even outside the cluster. This is what
naming racks gains for an existing system. It is a preference and not a condition, since waiting for
another rack would refuse writes that are on two machines.

Taking the next workers in another rack, as is done for machines, would send all of a rack's records
to the first machine of the next. So each slice starts from its own place among them.

## For moving workers

`Site::crowding` ranks the places for one worker beside its peers, by machine and then by rack.
`slices_in_one_rack` and `rack_with_majority` say what a move should repair. None of them knows of
the topology file.

## Review

An independent review started a fleet one machine at a time and in reverse. It upgraded one of
`c70c74a5` while moving its directories, replaced a machine that had died before the upgrade, and
changed the credentials. All of that worked. But [the layout was in no node's
directory](bugs/moved-nodes-get-other-clusters.md), so a fleet that kept only those got another.

By reading, a machine can still get another layout than the council's. It must have saved its choice
for a new system in the second before the members do, and all must then be stopped and given other
racks. The council refuses its nodes, which have no rows yet, and its directory must be emptied.
