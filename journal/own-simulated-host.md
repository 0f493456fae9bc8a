# Why the simulated host is our own, and not turmoil or madsim

*This entry was written after the fact, from the code, the history and the libraries'
documentation. Neither library was tried in the project.*

**The problem.** Deterministic simulation runs the production code of many nodes in one thread, and
draws every delay and fault from a seed. It needs a stand-in for the disk, the network, the clock
and the scheduler. The starting design named `turmoil` 0.7. It was among the dependencies of the
first commit (`67595df`), and was removed unused in `4eb3171`. No reason was recorded, so what
follows is an assessment and not a memory.

| option | how it works | what it would mean here |
| --- | --- | --- |
| turmoil | It simulates sockets for hosts that run on Tokio. Version 0.7.1 added a file system that models syncs, behind the feature `unstable-fs`. | Partitions, crashes and lost writes would come ready-made, and our [RPC layer](own-rpc.md) would run under simulation too. The disk, on which the promise of durability rests, would depend on an unstable feature. |
| madsim | It is a runtime of its own, and replaces Tokio and other crates with simulated versions when built with a special flag. | The Tokio that OpenRaft and our other dependencies use would have to be replaced as well, and the tests would need a second build of them. |
| **Our own** | Nodes get their disk, network, tasks and randomness from a [`Host`](../crates/host/src/lib.rs). The simulated one runs on ordinary Tokio with its clock paused. | It was 989 lines at `c684326`. The runtime and the clock are still a library's. |

**What owning it gave.** The faults that the promises mention are each a few lines: a paused
process, a kill that keeps the page cache, a power cut that tears unsynced writes, a disk swapped
for an older image of itself, and one flipped bit. When real machines showed a new failure, [packet
loss as TCP feels it](failure-detection.md#a-lossy-machine) took one file of 106 lines. A seed costs
about 0.2 s of one core, and [the simulator](simulator.md) lists 21 bugs.

**What it costs.** The network is simulated at the level of calls. The real framing, TLS,
reconnection and proxying never run in the simulator, and are covered only by tests on real
processes. Our model of the network can also be too kind: until packet loss was added, it lost whole
messages evenly on all links, and so missed the wrong evictions that a lossy machine causes.

**Would a library do as well?** For the network and for crashes, turmoil probably would, and it
would test more of the real code. We have not established whether it can express the other faults
above. Changing now would give every seed another meaning, and would require showing again that each
planted bug is caught, to save under a thousand lines. We have not made that change.
