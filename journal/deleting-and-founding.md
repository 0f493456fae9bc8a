# Deleting directories, founding systems and fencing members

A review of healing, `resize`, `replace` and `up`, by a model, found eighteen bugs. Most had one of
three causes, and each cause now has one rule. The options below were weighed by reasoning. Only the
chosen ones were built, and their costs were not measured at scale.

## When a directory may go

A supervisor deleted a former directory once its worker served. That lost [the only intact
file](bugs/healing-deletes-the-only-intact-file.md), [another worker's
disk](bugs/old-link-empties-another-workers-disk.md), [a third worker's
record](bugs/move-deletes-a-third-workers-record.md) and [what was set
aside](bugs/move-deletes-files-set-aside.md).

| option | why, or why not |
| --- | --- |
| The council holds the release back. | It knows neither files nor the records of former third workers. A machine may also return long after the release. |
| Workers report the files that they know to be damaged. | It costs nothing, but a restart forgets them, and damage that nobody has met is not counted. |
| Move the worker back to repair a file. | It takes a second catch-up, and leaves a slice with one copy meanwhile. |
| **The supervisor reads the directory, and has both copies read back their files.** | It rests on nothing that was remembered. It reads each moved slice once more on two disks. |

Nodes cannot call a supervisor, so it pushes a file that a worker lacks. The rule is in the crate
`fallback`, and the simulator's supervisors run it too.

## When a system may be founded

Silence was taken for a new system, so [new machines](bugs/new-machines-found-a-second-system.md)
and [one whose disk was not mounted](bugs/council-founded-again-is-heeded.md) served an empty
catalog.

| option | why, or why not |
| --- | --- |
| A command or a flag founds a system. | It is the only sure way, but breaks every script and the packaged service. A flag that is left in a service's file guards nothing. |
| Ask every machine, and go on if none has a system. | A stopped machine looks like a new one. |
| **Every machine must answer that it is new.** | A first start is as before if the machines start side by side. A broken machine takes `vouch`. |

Only a member of the council founds, and a member learns the layout only from another member. If it
took the layout from a worker's machine, it would go on to start an empty council. A file that lists
no machine of the old system still makes a new one, since nothing connects the two.

## Fencing a replaced member

A replaced member [could vote again](bugs/replaced-member-votes-again.md), because only addresses
kept it out.

| option | why, or why not |
| --- | --- |
| `up` refuses an old file. | It does nothing for a member that was cut off and runs on. |
| **`replace` is an entry in the log, which raises generations.** | Everybody learns of it in the end, and the fence is that of healing. It needs a majority. |
| **Members compare their lists of members in every message.** | It needs no log, so it covers edits of the file and `replace` without a majority. It shuts a member with an old list out, and does not correct it. |

Both are built. Under the second, a new member recovers only from a majority of the others that have
its list. None of those can go back to the old list without a restart, and so without recovering
from a majority that has gone back too.

## What a replacement logs

At first it logged a roster, which [ended several procedures](bugs/replaced-member-votes-again.md)
that rest on the topology.

| option | why, or why not |
| --- | --- |
| Log nothing, and rely on the comparison of lists. | It is safe, but a member that was cut off or has an old file stays shut out, and nothing corrects it. |
| Keep the roster, and let `replace` write one without a majority. | Seats may be learned from anybody only because every list was committed. Edits of gateways would still be ignored. |
| Log pairs of old and new hosts. | A machine would need no memory of its own. But it changes what the council stores, and a repaired host could not be used again without a majority. |
| **Log a notice, by which each machine edits its topology once.** | Everybody hears of it, and later edits prevail. The topology remembers the replaced hosts, by which `up` knows an old file. |

A notice does not say which edits came after it. A new machine that it does not list takes its own
file to be the later. But a machine that missed both the notice and a later edit of addresses, and
then starts before all the others, goes back to the notice's addresses when it hears of them. The
comparison of lists keeps that safe, and `down` and `up` there end it.
