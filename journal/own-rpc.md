# Why nodes use our own RPC layer, and not tonic or tarpc

*This entry was written after the fact, from the code, the history and the libraries'
documentation. Neither library was built into the system or measured against our layer.*

**The problem.** Nodes send each other log entries, lock requests, plans, rows and heartbeats. The
starting design expected gRPC, since `datafusion-distributed` uses it. `tonic` was among the
dependencies of the first commit (`67595df`), and was removed unused in `4eb3171`.

**The only figures** are from a trial made before the project began: a trivial aggregate over all
workers, on loopback, mostly in single runs.

| workers | transport | median ms | coordinator's processor ms |
| --- | --- | --- | --- |
| 256 | `datafusion-distributed`, over gRPC | 35 | 120 |
| 256 | one plan over bare TCP | 8 | 7.5 |
| 1,024 | `datafusion-distributed`, over gRPC | 155 | 483 |
| 1,024 | one plan over bare TCP | 37 | 34 |

This compares a whole library with a best case. It does not show how much of the difference is
gRPC's. On our own transport, the library's stages [also take longer](distributing-plans.md) than
one message to each worker.

**What was built.** [`Network`](../crates/host/src/network.rs) is a small trait: a call is a request
of bytes and a reply. Over TCP and TLS it took 872 lines at `c684326`. The protocols rely on these
properties of it.

| property | tonic | tarpc |
| --- | --- | --- |
| Calls from one node to one service reach the handler in order, so log entries can be pipelined. | Separate calls are separate HTTP/2 streams, with no order between them. We would put our own frames inside one streaming call. | It delivers requests in the order of its transport, and leaves running them to the server. |
| A request is sent, and its handler runs to the end, even if the caller goes away. | A handler would have to spawn its work. | Dropping a call cancels it on the server, so the same. |
| A call has no deadline. [A slow node is not a dead one](failure-detection.md#slow-is-not-down). | The same, by default. | Each request has a deadline, 10 s by default. |
| The simulator replaces the network at this trait, and drops or delays whole messages. | It could lie behind the same trait. | So could it. |
| Each service has its own connections, and a refused connection is told from a broken one. A connection can be proxied through a third machine. | These need our own connector. | These need our own transport. |

**What it costs.** We maintain the framing and must [fuzz it](fuzzing.md). Messages are encoded with
`postcard`, which has no field tags, so a message cannot gain a field and stay compatible. No
standard tool can decode the traffic.

**Would a library do as well?** Probably yes. tarpc could carry these calls behind the same trait,
with its deadlines and cancellation worked around. It would replace the framing and the matching of
replies to calls, which are in two files of 385 lines, and we would keep the rest. We have not made
that change, because it would save little and alter the format on the wire. tonic fits less well,
since ordered calls would need our own framing inside it.
