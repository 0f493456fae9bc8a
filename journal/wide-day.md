# Where does the wide day's processor time go?

**The problem.** The day on 128 workers is not held, and had never been profiled.

**The method.** An optimised build of `74868e0f` ran on six cores of a machine whose load was about
500, with 20 million lines and 4 million rows of stock. Reports and ad hoc queries of lines covered
five times their usual days, so as to read the usual rows. One client sent each kind for 2 s.
A visit cost about three times what it has on a quiet machine, so only the proportions carry over.

| query | ms for each worker | ms at the gateway | cores at the full rate |
| --- | --- | --- | --- |
| a store's or a product's dashboard | 0.35 | 17 | 7.6 |
| the chain today | 1.4 | 36 | 1.9 |
| categories | 8.0 | 90 | 5.0 |
| a category by region | 5.3 | 114 | 5.4 |
| best sellers | 6.8 | 34 | 3.2 |
| the other reports | 0.8 to 2.5 | 34 to 70 | 1.6 |
| ad hoc queries that only read | 2.7 to 24 | 60 to 1,064 | 5.4 |
| a scratch table, of the usual days | 55 | 347 | 4.4 |

The feed alone took about four cores for 3,700 changes a second, and its profile was flat. So the
day cannot be scaled down to six cores by its rates.

## What was changed

**The day has not been run again.** The lookup and the grouping were [measured alone](#a-review).

| found | changed |
| --- | --- |
| Joins and their scans were about half of the first two reports. The products' hash table was too large to keep, so every worker built it for each query. | Such a join is a [lookup in a kept array](../crates/operators/src/label_index.rs), on stored blocks. |
| A sixth of the best sellers' time went on measuring the products' names. | The lookup does not read the broadcast as a stream. |
| That report was shuffled, since it was estimated at 570,000 groups. | Rejected: [the gateway takes up to 800,000](trials/grouping-at-the-gateway.patch). |
| A worker that had not answered in 21 ms was probed, which took 9% of the gateway's time in a report. | No probe is sent while answers pour in, or if the worker has answered another call. |
| Over a third of the chain's dashboard ran in the quick pool, for 500 rows a worker. By the code, preemption made glances give up. | Their limits are on processor time. |

## A cold gateway

An example in [a rejected patch](trials/paced-connections.patch) has one gateway call 3,200 idle
nodes at once, over TLS. In a development build it needed 20 s once, and was unfinished after 40 s
in four more runs. It opened 10,600 to 14,500 connections, where 9,600 would do. No node seemed
down, so it does not reproduce the prototype's `58000`.

Each connection that was 250 ms late sorted all the nodes and began up to six more handshakes. That
patch paces new connections and searches for a proxy, and with it a node is not silent until its
first ping has had its turn. [A later measurement](thousands-of-connections.md) found no such storm.

One machine of 17 was also cut off, among 136 workers. That system was overloaded before the fault,
so the run says nothing of the stall of 20 s. No answer was wrong.

## A review

Development builds of `9c741f77` and of these changes each ran 48 workers on the same twelve cores,
at a load average of about 210. Each query was sent to both in turn, with a new constant each time.
The figures are medians of five, in ms. The later build also has our own hash table for groupings
(`9880049e`), so not all of a difference is due to these changes.

| query | processor time before | after | elapsed before | after |
| --- | --- | --- | --- | --- |
| 2 million rows joined to 200,000, in 16 groups | 358 | 228 | 92 | 60 |
| the same, joined to 2,000 | 263 | 213 | 82 | 56 |
| the top ten of 500,000 groups of 550,000 rows | 408 | 268 | 146 | 128 |
| `rank()` over those rows, in 1,000 partitions | 408 | 229 | 158 | 182 |

Two rounds under more load saved 35 to 46% of the joins' processor time, and 34 to 52% of the
others'.

**Gathering more rows saves processor time in all, but gives the work to the gateway's one thread.**
So it was taken out again. It applied to windows too. Another round measured the gateway alone:

| query | gateway's time before | after | elapsed before | after |
| --- | --- | --- | --- | --- |
| the top ten groups | 20 | 76 | 141 | 109 |
| the same with a text key and three aggregates | 35 | 278 | 304 | 385 |
| `rank()` | 24 | 155 | 153 | 199 |

While the machine was quieter, the shuffled `rank()` took only 51 ms from start to end.

**Lookups gave PostgreSQL's rows** in all of 478 comparisons, on 2 workers and on 48. The keys were
null, repeated, extreme, of mixed widths or dates, and some changed under a prepared statement. Many
of these must be left to the hash join, and how many were lookups was not counted.

**Pacing may delay recovery among hundreds of nodes, so it was taken out too.** This was found by
reading, and not reproduced. The limits of 3 s for a connection and 200 ms for the check of a
refusal both count the wait for a search's turn, and heartbeats share that queue. Searches for
silent nodes leave it at 160 a second. So behind about 32 of them a firewall's refusal is believed,
with no proxy asked. Every 64 connections to silent nodes also delay a new one to a healthy node by
100 ms.

**No duplicate key was missed** in 180 batches of 12,000 rows that each had one, in tables of up to
26 million rows. But none of those tables got a tablet index, so this did not test doing without it.

## Cold gateways and a cut-off machine, with real workers

Eight machines of 50 workers, one of 8, the council and a pair of gateways had a network namespace
each, and used TLS. They shared 20 cores with compilers, at a load average of 170 to 350. Each
second, 20 writes changed 20 rows each, and two queries read every worker. Each request had a new
session. The figures are the longest waits, in seconds.

| | write | query |
| --- | --- | --- |
| both gateways just restarted, in a release build of `5ecab4d9` | 6.4 | 5.9 |
| the small machine cut off | 3.2 | 1.2 |
| just after it was reconnected | 8.6 | 6.6 |
| the first load, in a development build of `6b959ff0` | 12.2 | 12.7 |
| the small machine cut off | 2.2 | 0.7 |
| just after it was reconnected | 1.6 | 1.0 |

No request failed, so neither the prototype's `58000` nor its stall of 20 s after a cut was
reproduced. In the second run, the cut caused just its own 48 failovers. But seven slices failed
over from healthy workers during the start and the first insert. In the first, two `UPDATE .. FROM`
a grouped subquery changed 200,000 and 100,000 rows. The query of such a statement has since been
planned, though not run, for 3,200 workers and 4 billion rows. With any of 10 to a billion groups
its join stays on the workers (`a_large_table_is_not_gathered_to_meet_the_groups_of_another`).

With 200 workers on each large machine, `up` had not ended after 120 s, and the load average rose to
about 2,000. Why was not examined. So nothing was learned about thousands of workers, and nothing
was changed for them.
