# What does a gateway do with thousands of connections to open?

**The problem.** A prototype gave `58000` for live workers among 3,200. [An earlier
measurement](wide-day.md#a-cold-gateway) suggested a storm: a cold gateway opened up to 14,500
connections where 9,600 would do, and was unfinished after 40 s.

**The method.** The example `cold_start` in `crates/host` has one gateway call up to 3,200 nodes
over TLS, on two channels, while it asks whether their slices are down. The nodes only answer, and
400 share a process. It ran as a development build in a network namespace, with the gateway alone on
one core and without privileges. The machine's load average was about 100. For a cut, a firewall
dropped every call for the first 8 s.

## The storm was the measurement's

At first it seemed to repeat: 12,700 to 15,400 connections, and 18 to 39 s. But the surplus was
counted after the end, when the nodes' processes had begun to exit and were called again. And on
loopback the full packet that goes with a ping has 64 KB. With an MTU of 1,500, and the count taken
at the last answer, there were exactly 9,600. Tokio finishes the tasks that it has begun before it
takes many new ones, so the handshakes do not time out together.

What remains is about a millisecond for each handshake, and the pings. A gateway that waits for
3,200 workers sends 5,000 a second, which took over half of the time of its heartbeats' thread.

## Pacing, for the second time

[This patch](trials/connections-paced-by-the-scheduler.patch) begins eight connections in each round
of the scheduler. Unlike the first attempt it has no timer, so dead nodes hold up nobody. A node is
not silent while its ping waits for a turn. And the search for a proxy no longer sorts all nodes.

| seconds to the last answer | without | with the patch |
| --- | --- | --- |
| 3,200 nodes | 11.7, 13.8 | 12.3, 10.9 |
| 1,600, beside four busy loops on the gateway's core | 16.8, 15.7 | 13.2, 14.9 |
| 3,200, cut off for 3 s | 15.2 | 17.9 |
| 3,200, cut off for 8 s | 24.0, 24.7 | 20.5, 22.6 |
| 800, cut off for 8 s | 12.5, 12.5 | 13.7, 13.4 |

**It was not taken.** It gains nothing that is clear. During a cut it opened 60,000 sockets in place
of 20,000, because its searches were cheap enough to keep up. And it made the next fault much worse.

## Silence that was the gateway's own

With the patch, 1,982 slices were refused after the cut had ended. The gateway had counted every
worker's silence while it was itself cut off. Once it heard one machine it trusted its network
again, and held that silence against all the workers that it had yet to reach. Without the patch,
its heartbeats' thread is so swamped at that width that the silence is hardly counted, and nothing
was refused. That is luck, which a faster gateway may not have. [A
fix](bugs/reconnected-gateway-refuses-live-workers.md) cured that run, but made other refusals late,
and was taken out.

## What is left

- A gateway that is cut off tries six proxies for each connection, every 3 s. Among 3,200 workers
  that takes its whole core. One search for each machine should do, and was not built.
- With 400 and 800 nodes, a cut of 8 s is noticed, and requests are refused during it. That went on
  for up to 2.4 s after the first answer, until the gateway had heard one of the four machines with
  which it compares itself. Those errors say that it may be cut off.
- No slice was refused without a cut, so the prototype's `58000` is still unexplained. This measures
  one gateway's connections, and neither a load's evictions nor why 1,608 processes did not start on
  20 busy cores. The timers of a worker that is written to take 0.3% of a core, which for so many is
  five cores.
