# How are machines added and removed in service?

## The problem

Adding a machine took a second fleet and a restore, with writes stopped throughout. Healing had
already given the council the means to move a node, but only a dead one, and onto a listed machine.

## The choices

[The design note](../docs/design/resizing.md) describes the result. These were reasoned.

| question | options | choice, and why |
| --- | --- | --- |
| What moves? | ranges of hashes; slices; whole workers | Workers. Segments are not sorted by hash, and a slice's rows would change under its locks and history. The price is that the number of workers is fixed. |
| When are the files copied? | after the move, as in healing; before it | Before. At 320 MiB/s a worker of 375 GB would otherwise leave its slices on one copy for 19 minutes. |
| Who checks them? | catch-up, as for an old disk; the copier | The copier. Catch-up would read every file on both workers while there is one copy. |
| Who numbers the nodes afterwards? | a topology that lists each one; the council | The council. Otherwise healing would outdate every operator's file. |
| Who drives? | the leader; the command | The command, so that Ctrl-C stops the load on the network. It keeps no state, and the log tests each move. |
| How does a new machine find the system? | by trying many ports; at each machine's first | The first, where the supervisor answers if no node does. Other ports may be other programs'. |
| Must every machine agree that a system is new? | yes; only those that run something | The latter, since a new system's machines may be started one by one. So a stopped system cannot be told from none, and new machines with a whole council would found another. The two then refuse each other. |

## What was wrong at first

- **A new machine tried as many ports as the new file gave an old one nodes.** After one resize
  those may all be vacant, so a running system looked like none.
- **The first roster came from the command's own directory.** An operator who had edited the file
  there would have frozen wrong homes for good.
- **A machine that had once had the worker deleted the copier's new directory,** which looked like
  one that had been given up. The recorded check found that in two of two runs. It lost nothing, but
  the resize stopped.
- **A copier's failure outlived its command,** so a second run could report a disk that had been
  freed. Rooms now name the command that they were measured for.
- **No copier ever died in the simulator.** It ran outside any process, where an ambush does not
  see it. The test now demands that this path is reached.

## Figures

| check | result |
| --- | --- |
| 320 seeds that move workers, and 320 that do so amid other faults | none fails |
| a copier names a file before it is complete | caught in 7 of 20 seeds |
| the model, with a copier and a third worker that may move | 822,342 states; both new rules are needed |
| the recorded check's five scenarios, with seed 1, a fifth of the pace, and waits ignored | no anomaly in 24,681 transactions |
| a system made by `c70c74a5` and upgraded, with TLS, 16 workers and 2 million rows; 4 machines to 8, and back | 9.5 s and 11.0 s; no request fails, and a transaction that was open throughout commits |
| a small sum meanwhile, at the median and at worst | 15 and 218 ms before; 26 and 517 ms while growing; 34 and 282 ms while shrinking |
| five random topologies in a row, with 30 moves of workers and members | no request fails |

Each time is of one run of a development build, with all nodes on two cores of a very busy machine.
The limit on a large resize is `rebuild_rate` for each cluster, or else the machines' networks.
Neither that, nor the dashboards' p99, nor the speed of scans on more cores has been measured.
