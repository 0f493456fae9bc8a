# Health traffic: a late node must not get more for being late

**Problem.** On 200 real machines of 16 workers, `up` took 183 s, and two loads then got `58000` for
live workers. A `COPY` opens a transaction on every worker, and each asks the gateway about it. Once
an answer was 100 ms late, each worker pinged the gateway four times a second with a full packet,
asked through six other nodes, and checked its own network with up to 200 pings a second.
Connections timed out, and each new one tried six proxies. Every sender had a limit, and no receiver
had one. So the gateway stayed late.

**Making it happen on one machine.** `tests/storms/capped_link.py` has 64 workers on 8 machines,
with TLS, and a gateway behind a capped link. With a `COPY` left open, the gateway is paused or cut
off for 6 s. All figures here are counts from development builds, on a machine with a load of 50 to
110. Nothing here has been run on real machines.

## Options

| | verdict |
| --- | --- |
| Longer timeouts | Not built. They add to every real failure, and only move the size at which the storm begins. |
| A receiver that sheds questions | Not built. A paused or congested receiver sheds nothing, and has paid for the handshake already. |
| The council tells workers that a gateway is silent | Not built. The leader often fails with the gateway, and its successor needs longer than the 3 s promised. |
| One question outstanding, a share of the receiver's budget, and backoff | Built. [The design note](../docs/design/health-traffic.md) has the rules. |

One question outstanding also deleted the watch's list of overdue pings. The intervals and the
retry gaps of the other checks now come from one share.

## Results

"Others' segments" are all that the members and workers send during the 6 s of silence. They send
about 32,000 in the 6 s before it. The next two columns are for the 20 s after it. Each row is one
run, or two where it has two figures.

| fault, MTU, cap | build | others' segments | connections at the gateway | MB on the link | afterwards |
| --- | --- | --- | --- | --- | --- |
| pause, 9,000, 5 Mbit/s | before | 83,621 | 190 | 6.9 | calm; commits |
| | now | 15,705; 17,613 | 3; 0 | 0.34; 0.27 | calm; commits |
| pause, 1,500, 1 Mbit/s | before | 91,582 | 1,916 | 5.0, which is full | **rolled back** |
| | now | 17,148 | 3 | 0.22 | calm; commits |
| cut, 9,000, 5 Mbit/s | before | 108,747 | 1,875 | 23.4, which is full | **rolled back** |
| | now | 19,038; 21,725 | 181; 191 | 2.8; 3.1 | calm; commits |
| cut, 1,500, 1 Mbit/s | before | 111,074 | 2,518 | 5.0, which is full | still 108 connections a second; commits |
| | the budget alone | 25,247 | 863 | 2.6 | calm; commits |
| | and sparing searches | 20,141; 18,284 | 342; 421 | 1.8; 1.8 | calm; commits |

**The last case still failed the test's bound** of 384 connections, which counts those tried during
the cut too. It had 455 and 547. Each worker opened two, since the test of the path used one up, and
on so thin a link some then timed out. The full packet now goes on the connection itself, and is
sent back by the thread that shook hands. That case then had 360 and 347.

In the simulator, among 2,048 workers with a transaction on nearly all, a gateway that is paused for
6 s gets 3,721 questions in that time and the next 2 s. No question is passed on, and the whole
system sends 103 pings. When the council is paused instead, the member that is asked most gets
14,378 questions and the others 4,100. Their pings number 2,100 to 4,200 each. The budget for each
of those is 16,000.

Of the simulator's seeds, 1,600 pass as they are, and 1,000 more with the shares of 3,200 workers.
The check of the promises passes `partial`, `one-way` and `large-packets` with TLS, and its longest
wait is 2.3 s.

### What each change gains

Not every change was built alone, so this says what the runs can tell apart.

| change | its own gain |
| --- | --- |
| Only a pressing orphan has its gateway's silence measured | The rows for a pause. Nothing else has a part in them, since no ping is sent and no connection breaks. |
| A watch has one ping outstanding, and backs off | In 10 s, a paused worker gets 1 ping where the old timers sent 10, and a dead one at most 15 where they sent 100. |
| One full packet in flight | A paused node gets one, where the old timer sent 4 a second on each connection that was in use. |
| One search for a machine | 54 unreachable nodes cost a proxy at most 2 connections, where each had its own search. |
| A worker tries 2 proxies and not 6, waits longer for its test, and a proxy stops when its caller leaves | Together, 863 connections became 342 and 421. |
| X25519 | [None at first](counting-by-process.md#handshakes). P-384 had 37 of the 83 samples in handshakes, in a profile of a real machine. |
| Self-checks, grants, incoming connections | Not measured alone. By its constants, a check on a sound network is 25 pings, and was up to 200. |

## The slow start

Until the system was founded, every node asked every member for the layout each second, and each
answer built and encoded it. The members then could not answer each other within founding's 2 s.
Now one node asks for each machine, by a long poll, and gets a digest. Each `up` and each supervisor
also polled the council every few milliseconds while it had yet to start, and now keeps to a share.

With 30 machines of 16 workers, and one machine held back so that all the others wait:

| | connections to the members | their processor time in 10 s | `up`, once the last machine starts |
| --- | --- | --- | --- |
| before | 1,817 | 8.8 s | 4.6 s |
| one asker for each machine, and X25519 | 511 | 5.9 s | 3.5 s |
| the same, with 4 workers on each machine | 511 | 6.3 s | 2.8 s |
| 16 workers, and commands keep to a share | 515 | 5.0 s | 2.9 s |

So the members' load no longer depends on the number of workers. In a profile, a fifth of what is
left is the handshakes of the members' own search of the other machines, which stops at the first
batch that has an obstacle. Whether 200 real machines now start in 30 s is not known.

## What failed

- **Measuring only for a waiter broke the limit of 3 s.** With the shares of 3,200 workers, a write
  took 3.16 s when the leader and a gateway were cut off together. It waited a second for the
  election, and only then began the 2 s. Now up to 0.9 s for which a question has already gone
  unanswered counts towards them. The gateway must still be silent to pings and to others for 1.1 s.
- **So did asking strictly by turns.** A gateway that can call nobody took 4.17 s to be found out.
  A new transaction or a new waiter now skips the turn, unless the gateway's last answer was late.
  The tests of stalls run with both sizes of share.
- **That was not enough, and the test's eight seeds hid it.** With the large shares, 7 of 79 seeds
  took over 3 s, and up to 3.4 s, when the leader's machine could call nobody. The gateway began to
  test the members at the first question after it was overdue, which could be 1.6 s away. It then
  tested each worker for 0.9 s from that worker's first question, which came only with a waiter.
  - Letting the first worker's result stand for the others, after one ping, cut each further wait
    from 1.2 s to 0.3 s. A seed still took 3.13 s, so the gateway now also begins the test itself.
  - Withdrawing the result when any worker answered its ping left 2 seeds at 3.4 and 3.6 s. The
    gateway could still reach one worker.
  - A held-back answer to a watch counted as reaching the council, up to 1.5 s after the fault. Not
    counting it cut the first wait for an idle gateway from 2.9 s to 1.9 s.
  - With all three, the longest of 400 runs, 100 seeds of each fault, took 2.68 s.
  - That fix was then taken out for a while. A gateway that is wholly cut off tried about 60 more
    connections, and the capped link's `jumbo-cut` passed its bound of 384 in two runs of six. It is
    back, but only a gateway of over 200 workers begins the test itself.
- **The council gives a gateway up after 10 s,** which made every worker's orphan urgent at once:
  382 questions were passed on among 64 workers. The workers now take turns.
- **A gateway watched every caller** when the council was overdue, as after any pause of its own.
  Watching one only once the members are silent put the two watches in step, and on a slow network
  the gateway then said that it could call nobody. It now also needs 1.8 s without an answer.
- **A pause before each retry of a worker's first question** spread 3,200 simulated registrations
  over 355 entries of the log, where the test allows 50. The pause now counts from the question's
  sending.
- **Turns to seek a proxy were spread over six shares,** which is 9.6 s among 3,200 workers, but an
  attempt to connect lasts 3 s. So 7 in 10 ended before their turn, and an exchange needs all its
  connections. The simulator has no proxies, so it took 8 real workers with the shares of 3,200 to
  show it. In partial partitions of 25 s, nine statements took 20 to 30 s. The longest took 3.7 s
  with the true shares, and 6.1 s with the large ones and no wait for a turn. Now the turns take 1 s
  at most, and where that is too short the direct way must first fail an attempt. That should add up
  to 4 s to the last figure, and has not been timed.
- **Counting every reply as full proof of life** was rejected on paper. Small replies pass where
  large packets do not, and a worker whose tasks hang still answers some calls. A reply keeps a node
  from being lost, but leaves it doubtful.
