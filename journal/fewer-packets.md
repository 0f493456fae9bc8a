# What do a gateway and a process send, and which packets can go?

**Problem.** [On 200 machines](two-hundred-machines.md), the kernel and the network's tunnel took as
much processor time as all our code. A gateway seemed to send 43,000 segments a second. That count
included the tunnel's own, about three for each of ours and one for each 2 kB.

**Method.** 48 loopback machines had four workers each in one process, and two more had a gateway.
The day's dashboards and feed were scaled so that each pair of a gateway and a process had the rates
that it has among 16 gateways and 200 processes. A script read every packet in the system's own
network namespace for 10 s, and decoded its frames. There was no TLS, and no delay.

## Where the packets went

| a second, for each pair | before | with pauses | after |
| --- | --- | --- | --- |
| the gateway's queries and reads by key | 8.8 | 10.8 | 9.4 |
| its operations, prepares and requests for receipts | 6.5 | 6.7 | 7.5 |
| its settlements | 4.5 | 4.7 | 4.5 |
| its closes, probes, pings and answers about orphans | 0.1 | 2.1 | 0.1 |
| its bare acknowledgements | 14.3 | 20.1 | 8.8 |
| the process's replies to operations and settlements | 14.0 | 14.4 | 10.6 |
| all that the process sent it | 25.6 | 34.1 | 24.1 |

The pauses stopped each process for 15 to 60% of the time. Each column is one run. The last had
three times as many receipts, since the machine was busier.

**A call costs three packets.** A pair is too sparse for the next request to carry the
acknowledgement of the last reply, which Linux delays for at most 40 ms. We had expected health
checks and cancellations to be much of the traffic. They are a twentieth, even with pauses.

## What was changed

| change | its own gain |
| --- | --- |
| The replies to calls that were gathered wait up to 8 ms for each other. Their caller needs them all. | A quarter fewer replies to the feed, with four workers in a process |
| A socket [asks for delayed acknowledgements again](../crates/host/src/real/riding_acks.rs) after a pause. Linux gives them up the first time that one finds no ride. | With the first, 38% fewer bare acknowledgements from a gateway. Of those for queries, which the first does not touch, 85% of replies had one before and 55% after. |
| The answering end wrote each TLS record of 16 KiB with a call of its own, because its wrapper had no vectored write. And a large frame's header went by itself. | A shuffle of 53 MB among 8 processes, with TLS and packets of up to 60,000 bytes: 5,900 to 6,300 packets before, 3,400 to 4,000 after |
| An *unhurried* call, and then its reply, waits for any other frame. | It is for the feed's settlements, and was not measured alone. |

## What was worked out, and not built

| option | why not |
| --- | --- |
| One connection for a gateway's commits and its short queries | At these rates the next frame would carry 59% of the acknowledgements, against 26% and 45%. That is 7% of all packets, and less with more gateways. A page could then hold up a commit, and a query would get a commit's short timeout. |
| One connection for both directions between two processes | Only peers call each other often, and among 200 machines they are dense enough already. |
| Calls without replies, for closing a task | The kernel's acknowledgement would take the reply's place. |
| Holding frames on a busy connection | On the wide day a connection has 2,000 to 5,000 frames a second. A timer of a millisecond would wake as often as it saved a write, and would add four of them to each round. |
| Datagrams | Two packets for a call, against 2.4 now. They would need their own retries, congestion control, encryption and proxies. |
