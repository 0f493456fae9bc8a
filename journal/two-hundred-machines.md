# The day on 200 machines

**The questions.** 32 cores cannot answer these, because they lack the round trips, the slow
machines and the 3,200 workers under load:

1. Do 3,200 workers in shared processes start in 30 s, and load 7.2 billion rows with no failure?
2. Where does the day's time go at that size, and what stops it from being held?

A rehearsal on 16 machines of 16 workers comes first. Each machine there has the rows and the
queries that it has at full size.

## Method

The machines were virtual, with 4 cores and 16 GiB, and the bench's had 8 cores at full size. Their
network was a tunnel that used those cores, with round trips of 2 to 4 ms. Other tenants took 0.4
of a core from the median machine, and up to 2.6 from the worst, for minutes on end. Nodes used
TLS. Each machine's 16 workers shared one process, and clusters had four workers.

[`scripts/machines.py`](../scripts/machines.py) sampled every machine in each second, and timed an
**empty request** from the bench's machine to all the workers' machines. A machine has *finished* a
phase when it has spent 95% of its processor time in it. Each figure is from one run, and waits are
p50; p99. The builds had the profile `timing`. No run gave a wrong answer.

## The first rehearsal, at `e243599f`

There were 16 machines and 4 gateways, with `--districts 32 --changes-per-second 4000`.

| load | dashboard, ms | report | basket | failed | cores of the median machine: busy; stolen |
| --- | --- | --- | --- | --- | --- |
| dashboards and the feed | 27; 694 | | 67; 1,287 | 0 | 0.9; 0.2 |
| everything | 40; 716 | 8,234; over 20 s | 124; 551 | 360 | 2.3; 0.3 |

Alone, each report took 0.1 to 0.3 s, and by their processor times the heavy queries need only 1.2
cores of each machine. We first suspected admission, but the queries were running, not queued. Four
machines had 1.5 to 2 cores stolen, and under half a core idle. Long work gets only what short work
leaves, so it crawled there, and every wide query waited for it.

## The first run at full size, at `e243599f`

There were 200 machines and 16 gateways. The seed was 72.

| phase | took | the limit | finished: half; 90%; the last | cores: computing; kernel and network; disk; stolen; idle | why the last were last |
| --- | --- | --- | --- | --- | --- |
| `up` | 19.6 s | about 2 s | 18.6; 19.2; 19.6 s | | All waited for the members of the council, who took 11 s to find each other. |
| `COPY` of 18 million rows | 33 s | 2 s | 31; 32; 33 s | 0.1; 0.3; 0.0; 0.3; 3.3 | There was no tail. Eight streams each wrote a few rows to all 9,600 slices. |
| making 3.2 billion sale lines | about 31 s | 4 s | 22; 26; 31 s | 1.0; 0.9; 0.0; 0.3; 1.7 | The last had 2 cores stolen. |
| making 4 billion stock rows | about 86 s | 5 s | 69; 74; 79 s | 0.7; 0.8; 0.0; 0.4; 2.1 | Workers of starved machines were evicted, and one machine was quarantined. Most machines then idled for 25 s. |

The cores are the median machine's. The limit of the start is a process's own start and an election.
That of a load is DuckDB's rate on the nightly batch, about a million rows for each core-second, on
the workers' 800 cores or on one core for each stream.

| 15 to 20 s of | request | p50; p99, ms | the limit | cores, as above | failed |
| --- | --- | --- | --- | --- | --- |
| dashboards, and a tenth of the feed | a receipt, by key | 27; 140 | 8, in two rounds | 0.7; 0.6; 0.0; 0.5; 2.1 | 158 |
| | a store's day | 219; 671 | 95; 523 | | |
| | a product's day | 10,346; 17,928 | 95; 523 | | |
| | basket | 137; 579 | 40, in ten rounds | | |
| the whole day | a receipt, by key | 98; 603 | 8 | 1.4; 1.2; 0.1; 0.4; 0.8 | 1,687, and 6,847 unsent |
| | a store's day | 731; 2,710 | 98; 266 | | |
| | a product's day; reports; ad hoc | over 10 s | 98; 266 | | |
| | basket | 3,043; 29,022 | 40 | | |

The limit of a wide query is the empty request to every machine. In the first load, half of the
machines answered it in 9 ms and 90% in 15, so nearly all of its 95 ms is the tail. Two machines,
each with 2.5 cores stolen, were last in 28 of 47 tries. A query that may use either copy of a slice
can beat that limit.

**The day was not held.** These were the causes, from the largest:

1. **Estimates went wild.** A worker had about six of the 20,000 stores, and the sample of one
   worker took ten regions for 12,327. Two dashboards and most reports then became shuffles from
   3,200 workers, and one report took over 8 s even alone. [Samples are now pooled](samples.md).
2. **A shuffle had a task for each worker.** One that moved two rows took 2.5 s of processor time.
3. **Messages.** The median machine sent 26,000 TCP segments a second, and a relay's 60,000. The
   kernel and the tunnel took nearly as much time as everything else.
4. **The slowest machines,** as in the rehearsal.
5. **The feed's ten rounds,** each of which waits for the slowest of its machines. It reached 39,700
   changes a second, and the busiest stores fell behind.

## The second rehearsal

This had pooled samples, a task for each process, early hedges, our own hash join, and health
checks by process. The machines were new ones, so the noise differs.

| load | dashboard, ms | report | basket | failed | cores: busy; stolen | the empty request |
| --- | --- | --- | --- | --- | --- | --- |
| dashboards and the feed | 22; 68 | | 77; 179 | 0 | 1.1; 0.5 | 12; 69 |
| everything | 28; 152 | 168; 12,713 | 78; 208 | 15 | 2.4; 0.5 | 13; 47 |
| everything, two minutes later | 52; 287 | 1,054; over 20 s | 130; 311 | 129 | 2.2; 0.9 | 26; 64 |

| alone, in processor seconds | first rehearsal | second |
| --- | --- | --- |
| the join with stock | 12 | 10 |
| distinct counts | 5.6 | 3.1 |
| categories; a category by region | 0.34; 0.35 | 0.22; 0.30 |
| best sellers | 0.24 | 0.08 |
| the scratch table's wait | 2 to 7 s | 0.4 s |

The join with stock was now half of the heavy work, and the first to time out.

## The second run at full size

**The question.** With right estimates, and tasks and health checks for each process, what now stops
the day on 200 machines? The rehearsals cannot say, since the first run's worst faults were not in
them.

This was the second rehearsal's program, `0acef901`, on new machines, with the seed 73.

| phase | took | the limit | finished: half; 90%; the last | cores: computing; kernel and network; disk; stolen; idle | why the last were last |
| --- | --- | --- | --- | --- | --- |
| `up`, from when the last machine began it | 7.2 s | about 2 s | 6.2; 7.0; 7.2 s | | All waited for the council. The machines began within 11 s of each other. |
| `COPY` of 18 million rows | 18 s | 2 s | 17; 18; 18 s | 0.1; 0.2; 0.0; 0.2; 3.5 | There was no tail. |
| making the sale lines | about 26 s | 4 s | 15; 18; 25 s | 1.0; 0.9; 0.0; 0.2; 1.8 | Not looked into. |
| making the stock | about 64 s | 5 s | 56; 58; 62 s | 0.8; 0.9; 0.0; 0.3; 2.0 | Workers of three machines were evicted. Most machines then idled for 18 s, while a few went on sending. |

Dashboards then ran for 15 s beside **the whole feed,** with no reports or ad hoc queries. No
request failed, and the tables matched. But 2,013 of the feed's transactions were never sent, so
this was **not held** either.

| request | p50; p99, ms | the limit | machines | cores, as above | TCP segments a second |
| --- | --- | --- | --- | --- | --- |
| a receipt, by key | 45; 679 | 8 | workers | 0.5; 0.6; 0.2; 0.5; 2.2 | 7,200 |
| a store's day | 136; 1,505 | 59; 200 | gateways | 0.5; 1.0; 0.0; 1.2; 1.4 | 43,000 |
| a product's day | 137; 1,679 | 59; 200 | the council | 0.3; 0.5; 0.1; 1.2; 1.6 | 5,500 |
| basket, at 46,700 changes a second | 213; 22,341 | 36, in nine rounds | the bench | 0.3; 1.3; 0.0; 2.9; 3.4 | 29,000 |

The workers mostly waited. Half of the machines answered the empty request in 18 ms, 90% in 26 and
all in 59. The one that was last most often had 2.8 cores stolen. Even reads by key were slow, so
the gateways are suspect: they had the most messages and little idle time. The bench's own machine
lost 2.9 of its 8 cores, which is in all of these waits.

| alone | wait, ms: first run; second | processor seconds: first run; second |
| --- | --- | --- |
| a product's day | 249; 76 | 2.1; 0.01 |
| categories | 275; 123 | 5.1; 2.6 |
| a category by region | over 8,000; 296 | unknown; 4.0 |
| all history | 355; 427 | 34; 38 |
| distinct counts | 2,995; 801 | 109; 37 |
| the join with stock | not run; 1,832 | not run; 153 |
| the scratch table | not run; 1,258 | not run; 16 |

At the day's rates the heavy queries need about 200 of the workers' 800 cores, and the join with
stock is nearly half of that. A gateway's first report on products still waits 1.5 s.

**The whole day never began.** Before it, the bench puts the stock back, by an `UPDATE` from a
grouped subquery of about 400,000 rows. That had not ended after two minutes. A profile showed a
hash join at the gateway, fed from the network, and an idle worker. So the 4 billion rows of stock
seem to have been gathered there. Our guess is that the groups were estimated at one row, proved too
many to broadcast, and were then not deposited, since `with_deposit` in the planner passes over a
side of one row. That has not been tested. In the first run the same statement had a tenth of the
rows, and ended.

**What stands in the way,** from the largest:

1. That plan. A wrong estimate must never bring a large table to the gateway.
2. The feed's rounds, for the busiest stores, and the gateways' messages.
3. The join with stock, and cheap reports that wait behind it on starved machines.
4. Bulk writes, which wait for their slowest machines and evict live workers there.

## The third run at full size

**The question.** The whole mix has never run with right estimates, rollups and receipts. What stops
it, and where do a gateway's and a worker's cores go meanwhile? Do 36 gateways, which still keep the
system under 1,000 cores, take the gateways out of the dashboards' tail?

This was `ba73b2f1`, on new machines, with the seed 74. `up` took 10 s. The `COPY` took 13 s and the
rest of the load 44 s, with no eviction. The stock was put back in a few seconds, since the first
load had changed few rows.

| 25 s of every query, and | a receipt | a wide dashboard | the empty request | report | basket | failed |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 changes a second | 14; 152 | 62; 290 | 54; 323 | 149; 1,782 | 67; 1,665 | 43, with the warm-up |
| the whole feed | 47; 973 | 2,760; 8,310 | 104; 320 | 7,190; over 10 s | 503; 32,566 | 343, and 4,310 unsent |

| with the whole feed | cores: computing; kernel and network; stolen; idle | our own segments a second: all; with data | our own MB a second |
| --- | --- | --- | --- |
| workers | 1.1; 1.1; 0.1; 1.6 | 5,900; 3,900 | 15 |
| gateways | 0.5; 0.8; 0.2; 2.5 | 9,000; 5,200 | 8.9 |
| the council's leader | 0.7; 1.1; 0.8; 1.3 | 9,600; 4,900 | 8.8 |

The earlier runs' counts of segments included the tunnel's own. It sends about three for each of
ours, and one more for each 2 kB, so bytes cost as well as messages.

**The day was not held,** although two fifths of the cores were idle. These were the causes, from
the largest:

1. **Hedges fed themselves.** One machine lost 1.9 cores for 12 s. The four machines that share its
   clusters then each computed for 2.0 cores, where the others did 1.1, and had 0.15 idle. They
   stayed so after the theft had ended, until the load did. A gateway's budget of hedges is a share
   of all its tasks, so it lets every task of four machines be run twice.
2. **The join with stock** moved about 6 GB for each query, which was nearly all of the workers'
   traffic. Most such queries took over 10 s even beside the light feed.
3. **Only one rollup had been made** after a minute, and it saved little. In 40 s the join with
   stock took 2,219 processor seconds, a category by region 1,088, distinct counts 670, the scratch
   table 432 and categories 355.
4. **The list of unsettled commits** was about 10 kB in each of a wide query's 200 requests.
5. **The busiest stores' four tills** cannot keep up at these round trips. Each must commit 30
   baskets a second, and did 10 once the queries had stopped.

Once, beside the light feed, no change committed for 1.5 s while reads went on.

## The fourth run at full size

**The question.** Hedges are now bounded for each receiver, reads follow the machines' speeds, the
council's leader has less to do, and the heavy queries move less. Is the whole day held, with more
tills if need be? If so, what do a silent machine and the nightly batch cost?

The first attempt to get machines failed. The second had `c8abf4cf`, 36 gateways and the seed 75.
`up` took 5 s, the `COPY` 5 s and the rest of the load 68 s. In that, 22 copies of one machine were
evicted although they were alive, and 16 others [as `up` ended](slowest-machine.md#bulk-writes). The
feed was whole in each of the days below, with 1,024 connections for each shape. No answer was
wrong, and nothing went unsent.

| day | heavy queries | tills | dashboard | the empty request | report | basket | failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40 s, just after the load | all | 32 | 91; 1,503 | 55; 345 | 627; 6,046 | 96; 2,112 | 38 |
| 75 s, with a machine lost | half | 32 | 59; 613 | 69; 409 | 348; 1,757 | 80; 4,805 | 15 |
| 32 s | half | 64 | 35; 220 | 39; 201 | 139; 618 | 69; 348 | 0 |

Every failure was the join with stock, with no reply in 30 s. In the first two days the busiest
store's tills fell up to 10 s behind. The last had no growing queue.

| in the first day | cores: computing; kernel and network; stolen; idle | our own segments a second: all; with data | our own MB a second |
| --- | --- | --- | --- |
| workers | 1.1; 0.9; 0.1; 1.9 | 3,100; 2,200 | 11 |
| gateways | 0.4; 0.8; 0.1; 2.8 | 5,700; 3,500 | 2.4 |
| the council's leader | 0.9; 1.3; 0.0; 1.8 | 7,800; 6,200 | 10 |

| a worker's machine, in that day | share of its busy time | what the work needs |
| --- | --- | --- |
| the heavy pool, nearly all of it the join with stock | 22% | about a fifth of that, if it merged |
| the quick pool: dashboards and reports | 19% | a tenth of that, at the floor of a visit |
| commit threads | 17% | |
| the tunnel's process | 11% | none, on a real network |
| the steady pool; exchanges' threads | 7%; 6% | |

| processor seconds for each query, under load | third run | fourth |
| --- | --- | --- |
| the join with stock | 153, alone in the second run | 90 for 60 days, alone or not |
| distinct counts | 27 | 30 |
| the scratch table | 14 | 14 |
| the store ranking | 7.9 | 8.1 |
| all history | 9.0 | 2.2 |
| a category by region | 3.6 | 1.9 |
| categories | 1.9 | 0.8 |

**The storm of hedges was gone,** and machines with 2.5 cores stolen were left with almost no reads.
Putting back the stock after the whole feed took under 15 s, with the rest of `--reuse`.

**The lost machine** was cut off for about 15 s, lost its power meanwhile, and was started again.
The slowest dashboard of each of those seconds took up to 1.3 s, against 1.1 s before and 1.4 s long
after. No request got an error for it, and all 3,200 workers were serving at the end.

**The nightly batch** of 4.03 billion rows committed in 24.6 s, with no fault. Dashboards beside it
took 36; 847. This program let bulk writes have all of a starved machine's cores, which was [taken
back](slowest-machine.md).

**What stands in the way,** from the largest:

1. **Saturated machines that do not seem slow.** Three or four machines computed for 1.8 cores where
   the median did 1.1, and had 0.3 idle, with little stolen. Two of them had slow processors, since
   the load took them 1.7 and 2.1 times the usual time. For two others we found no cause. A speed
   counts only stolen time, so they all kept their work. The join with stock takes 1.0 s alone and
   needs 0.45 s of a usual machine, and the day sends one in 1.7 s. It queued behind them, we infer.
2. **That join's cost.** It probes with all 4 billion rows of stock, at 20 ns each, although stock
   is in the order of the join's keys. It is 80 of the 90 s.
3. **Two starved machines among four peers** leave slices with no good copy, and each commit there
   waits for them.
4. **Evictions in the load,** which need a window for each receiver.

## The fifth run at full size

**The questions.**

1. Is the standard layout's whole day held with 64 tills, on other machines?
2. Would it be, if a machine's speed counted its processor's too? A script times a fixed loop on
   each machine, and adds the excess to the stolen time that the nodes read. That tries the idea on
   the same machines, without building it.
3. With each store kept on four workers, as the manual recommends, a basket touches few machines and
   a store's dashboard visits four. Is the whole day held in that layout, with the standard tills?

This was `d4653c99` with one small fix of admission, and the seeds 76 and 77. These machines were
calmer: in the first day only one had over 1.2 cores stolen, where the fourth run had eight. So the
gain over that run is mostly theirs, since the programs differ little. `up` took 6 s, the `COPY` 4 s
and the rest of the load 38 s, with no eviction. Six live copies were evicted as `up` ended.

Each day had every query and the whole feed. No request failed, no answer was wrong, and the tables
matched.

| day | tills | dashboard | the empty request | report | ad hoc | basket | held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 s | 64 | 27; 219 | 22; 230 | 72; 446 | 503; 6,460 | 43; 368 | yes |
| 30 s | 4 | 26; 241 | 28; 109 | 81; 331 | 698; 4,784 | 46; 9,734 | no: 20 baskets went unsent |
| 65 s, with a machine lost | 64 | 28; 257 | | 99; 511 | 1,188; 19,641 | 47; 356 | yes |
| 60 s, each store on four workers | 4 | 10; 89 | 19; 101 | 42; 235 | 236; 3,134 | 29; 2,472 | not shown: the slowest baskets' wait rose to 5 s |

| in the first day | cores: computing; kernel and network; stolen; idle | MB a second |
| --- | --- | --- |
| workers | 0.9; 0.6; 0.1; 2.3 | 7.1 |
| gateways | 0.3; 0.5; 0.1; 3.2 | 2.2 |
| the council's leader | 0.7; 1.1; 0.3; 1.8 | 7.9 |

The join with stock was still the largest cost, at 96 processor seconds each. In 70 s it took 3,210,
a category by region 710, and distinct counts 492. The seed gave it 29 turns in the measured minute,
where 36 are usual.

**The lost machine** was cut off for about 16 s, killed meanwhile, and started again. The
dashboards' p99 in the worst 10 s was 432 ms, against 316 in the first day. Commits waited up to 2.5
s.

**The nightly batch** of 4.03 billion rows committed in 16.2 s, at its first attempt, although one
machine's processes were killed about 4 s into it. Dashboards beside it took 26; 475, and 607 in the
worst 10 s.

**The second question was not tried,** since no machine was saturated. The loop took 34 to 68 µs,
and 50 on the median machine. The nodes read their times through the script, which added nothing.

**What is left:**

1. The fourth run's saturated machines and the join's cost, which these machines only hid.
2. The busiest store's four tills need a mean basket under 33 ms. It was over 40, and about 29 with
   each store on four workers.
3. The dashboards' p99 is twice the goal of 100 ms. Even a read by key has one of 110 to 190 ms, and
   the empty request's is as long, so we suspect pauses of single machines.

## A rehearsal for the basket's wait

**The question.** A basket's nine rounds explain about half of its 43 ms. Where does the rest go on
real machines, and what would a basket that is sent whole take? 32 machines give a basket as many
peers as 200 do.

This was `8c5037bc` with six gateways, `--districts 64 --changes-per-second 8000` and the seed 81.
The days lasted 8 to 20 s, in this order. None had a failure or a wrong answer.

| queries | feed | connections for it | basket | dashboard | an empty request: the median machine's p50 |
| --- | --- | --- | --- | --- | --- |
| almost none | in turn | 128 | 32; 111 | | 2.2 |
| dashboards | in turn | 128 | 28; 77 | 13; 65 | 2.2 |
| all | in turn | 128 | 34; 108 | 14; 83 | 2.2 |
| all | whole | 128 | 34; 96 | 20; 134 | 2.7 |
| dashboards | in turn | 32 | 68; 224 | 28; 104 | 3.6 |
| dashboards | whole | 32 | 33; 92 | 21; 79 | 7.5 |
| dashboards | in turn | 32 | 38; 114 | 16; 52 | 2.6 |
| dashboards | whole | 32 | 23; 58 | 15; 67 | 2.9 |

**The queries add little to a basket, and the machines' other tenants add much.** The same load took
28, 68 and 38 ms within five minutes. A sync of 300 bytes had a median of 0.2 to 1.4 ms on six
machines, and a p99 of 0.8 to 20. On the two workers' machines that we sampled, the commit threads
waited for a core two thirds as long as they ran. So a basket that is sent in turn cannot stay under
33 ms here, even on idle machines. One that is sent whole may.

## The sixth run at full size

**The questions.** The join with stock now merges, the council no longer pauses every statement for
a snapshot, and a saturated machine sheds reads.

1. Is the standard layout's whole day held with the standard four tills, if each transaction is sent
   whole? Is it if each is sent in turn?
2. Is the dashboards' p99 under 100 ms?
3. Are the answers right through a partition and a real loss of power, under that load?

This was `c83256be`, with the seed 82. **These were the noisiest machines so far.** About 40 of the
workers' machines lost over a core to other tenants, and nine lost 2 or more. Half of the gateways
lost 0.7 or more, and the bench's machine 1.5. Half of the machines answered the empty request in 15
ms, and the last in 59. `up` took under 12 s, the `COPY` 6 s and the rest of the load 51 s.

Each day had every query and the whole feed. No answer was wrong. **None was held.**

| day | feed | tills | dashboard | the empty request | report | basket | failed; unsent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 s | whole | 4 | 55; 406 | 59; 313 | 297; 894 | 89; 52,321 | 25; 6,197 |
| 30 s | in turn | 4 | 58; 436 | 65; 297 | 344; 1,181 | 139; 34,051 | 12; 3,849 |
| 60 s, with a machine lost | in turn | 64 | 72; 531 | 58; 273 | 323; 2,449 | 117; 514 | 41; 0 |

Every failure was a wait of over 30 s, and all those that were listed were the join with stock.

**The lost machine** was cut off for 13 s. Meanwhile it lost its power, and with that whatever it
had not synced. The dashboards' p99 in the worst 10 s was 717 ms, and commits waited up to 3.2 s. No
request got an error, the tables matched, and every node was serving at the end.

**The merge did not make the join with stock cheaper here.** Alone it took 0.8 s, and 95 processor
seconds for 62 days, as before. Under load 34 days took 69 and 60 took 113, so most of the cost
follows the sale lines that are moved and indexed. We had blamed the 4 billion rows of stock. The
profile of two machines is flat: searching is 16% of their busy time, building 9%, packing the rows
to send 7%, and the tunnel about 26%.

**Those that timed out had done nearly all their work,** by their processor times, except for two
that we saw just after the fault. So they waited for a few machines. About 65 machines shed reads at
some time, but a slice has only two copies, and with a fifth of the machines starved some have no
good one.

## The seventh run at full size

**The questions** are the sixth run's first two, which its machines left open, now for the finished
program. If the day is held, what do a lost machine and the nightly batch cost it?

This was `0c143543`, with the seed 83. **The machines were nearly as noisy as the sixth run's.**
About 30 of the workers' machines lost over a core, and nine lost 2 or more. Each member of the
council lost 0.7 to 0.9. `up` took 14 s, the `COPY` 6 s and the rest of the load 116 s, with no
failure.

The first day's figures were so like the sixth run's that we suspected the program. So the same
machines then ran `8c5037bc` and the new program in turn, each just after a restart of every node.
Each day had every query and the whole feed. No answer was wrong, and the tables matched.

| day | feed | tills | dashboard | the empty request | report | basket | failed; unsent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 s | whole | 4 | 58; 451 | 59; 364 | 278; 1,150 | 96; 55,225 | 31; 6,570 |
| 30 s, `8c5037bc` | in turn | 64 | 132; 1,014 | 73; 401 | 716; 5,080 | 169; 1,250 | 44; 0 |
| 30 s | in turn | 64 | 59; 541 | 59; 253 | 352; 1,461 | 100; 495 | 16; 0 |
| 60 s, each store on four workers, seed 84 | whole | 4 | 22; 362 | 48; 309 | 144; 725 | 62; 38,139 | 0; 3,262 |

**No day was held.** Every failure was a wait of over 30 s, and those that were listed were heavy
queries. In the third day all 16 were due in the 20 s of warm-up. Its measured 30 s had none,
although one query took 27 s. In the first and the last the busiest stores fell behind.

**The new program was about twice as quick as the old** on these machines. That is one pair, with
the old one first and in a somewhat noisier minute. It does not show which change gained what.

A lost machine and the batch were not tried again.

## The eighth run at full size

**The question.** The finished program has had only noisy machines. On a third set, is the day held
with four tills if each transaction is sent whole, or else with 64?

This was `0c143543` again, with the seeds 85 and 86. Fourteen of the workers' machines lost over a
core, and the bench's 0.8. `up` took about 8 s, the `COPY` 4 s and the rest of the load 43 s. Each
day had every query and the whole feed, and was measured for 60 s. No request failed, no answer was
wrong, and the tables matched.

| day | feed | tills | dashboard | the empty request | report | basket | held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| standard | whole | 4 | 32; 239 | 29; 206 | 94; 463 | 56; 31,657 | no: 2,795 went unsent |
| standard | in turn | 64 | 33; 216 | 30; 104 | 108; 447 | 65; 241 | yes |
| with a machine lost | whole | 64 | 30; 238 | 26; 150 | 86; 555 | 36; 234 | yes |
| standard | whole | 8 | 41; 284 | 42; 193 | 112; 551 | 50; 627 | yes |
| each store on four workers | whole | 4 | 18; 92 | 36; 114 | 54; 334 | 27; 814 | just |

In the fourth day the slowest basket's wait rose to 2.2 s and fell to 0.2, and was 1.1 s at the end.
In the last it went between 0.1 and 1.6 s, and ended at its highest. So the busiest store had no
time to spare, and a longer run might show it falling behind.

**The lost machine** was cut off for 13 s, and lost its power meanwhile. Commits waited up to 2.3 s
as it fell silent. From about 3 s later, for 8 s, dashboards waited up to 2.4 s and commits up to
4.7. That is **over the promised 3 s,** and the dashboards' p99 in the worst 10 s was 949 ms, or 3.6
times the healthy day's. We did not find the cause. The empty request, which left that machine out,
took under 0.2 s throughout. The workers had counted 132 failovers by then, where one machine has 96
copies.

**The nightly batch** of 4.03 billion rows committed in 18.6 s, with no fault. Dashboards beside it
took 35; 629.

## What the runs leave open

1. **The day was held on two of the last five sets of machines.** On the others, 8 to 40 machines
   were starved, and heavy queries timed out. A stage of a shuffle is not hedged, and a slice whose
   two machines are both starved has nowhere to go.
2. **Four tills are not enough in the standard layout,** even if each basket is sent whole.
3. **The dashboards' p99 was never 100 ms in that layout.** It was mostly within about twice that of
   the empty request, which was itself 104 to 401 ms.
4. **A lost machine** costs more than twice the healthy p99, and once cost commits over 3 s.
5. **The join with stock** costs about 350 ns for each sale line, where a plain loop takes 10 to 30.
