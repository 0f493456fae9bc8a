# The journal of design decisions

Each entry says what the problem was, which options were tried, what was measured and what failed.
An entry describes the code as it was when the entry was written. [The design notes](../docs/design)
describe it as it is now, and the tables below say whether each decision still stands.

Each bug that has been fixed since `e762e96` has a page in [`bugs/`](bugs/README.md). Every run of
the check of the promises is [recorded](checks-of-the-promises.md).

The reviews, attacks and independent checks that the entries mention were all made by models.

Many figures come from a shared, busy machine, and each entry says which. "Reasoned" means that only
the chosen option was built, so that no measurement decided it.

[The glossary](../docs/glossary.md) defines the system's terms. The entries also use the words of
[the benchmark](../docs/benchmarks.md#the-work), which plays a grocery chain:

- The **feed** is the stores' stream of 50,000 row changes a second. A **basket** is one of its
  transactions, of about 20 changes, and an **upload** is one of about 400. A **till** is one of a
  store's four connections.
- A **dashboard** is a short prepared query, and a **report** is a longer one with joins.
- The **batch** is the nightly transaction that changes every stock row.
- `bench day` runs the feed beside the queries, `stampede` does so with no pause between queries,
  and `night` runs the batch. The profile **`box`** is 16 workers and 100 million rows on 32 cores.
- The **baseline** is commit `c50fd27`.

## Transactions and the commit path

| question | choice | deciding figure | does it stand? |
| --- | --- | --- | --- |
| [Where is a commit decided?](deciding-commits.md) | In the council's log, in the entry that gives it its timestamp | Dashboard p99 with a worker paused: 638 ms before, 24 after | Yes |
| [How are timestamps issued?](timestamps.md) | By the council's leader, confirmed by a majority for each batch | 123,872 a second from 400 gateways, where 1,600 are needed | Yes |
| [How are rows on many slices locked?](locks.md) | All at once, with every queue in one order | Reasoned: no round trip while a hot row is held | Yes |
| [How can a hot row commit faster?](early-lock-release.md) | Early lock release: the next writer uses the row once it is prepared | Basket p99: 12 s before, 0.6 to 5.1 s after | No: additions share the row instead |
| [How can a hot row have no queue?](additions.md) | Send inserts and additions whole, and keep the amounts in escrow | One row through 16 gateways: 128 commits a second before, 5,340 after | Yes; the busiest store is now limited by its tills |
| [What does a reader do at a prepared row, and who resolves orphans?](resolving-transactions.md) | Ask the transaction's gateway; no leases | A read of 48 slices under the feed: 7.1 ms at p99 | For orphans; readers no longer ask |
| [How does a reader learn of commits that a slice has not heard of?](outcomes-in-snapshots.md) | The council lists them, and the read carries the list | A reader beside a paused gateway: 2.1 s before, 9 ms after | Yes |
| [How do rows and the catalog stay consistent?](one-snapshot.md) | One function moves both to a newer snapshot | 68 of about 750 transactions saw two states; then none of about 700 | Yes |
| [Who may change which of a transaction's fields?](transaction-parts.md) | Five parts, each private to the file that states its invariants | 41 fields before, 16 after | Yes |
| [How does DDL commit?](committing-ddl.md) | In the council's deciding entry, with forward validation of its reads | The old way made a snapshot wait in 216 of 400 seeds | Yes; it replaced prepared catalog changes |
| [How can `INSERT .. SELECT` read a table that the feed is changing?](backdating.md) | Commit it at its snapshot, and reserve its target | An insert into the source: 2,560 ms before, 3.7 after | Yes |
| [Which reads of sources must hold?](binding-reads.md) | Note every read, and decide once, at the commit | Reasoned; four of six bugs came from two features meeting | Yes |
| [How is a summary rebuilt while it is read?](sources.md) | Read its sources as of the snapshot, with no validation, for `REFRESH` or by a setting | dbt beside a feed and dashboards: 15 to 19 of 21 models not built before, none in ten runs after | Yes |
| [How is a summary never stale?](incremental-views.md) | Keep its groups with each segment, and let a scan give one row for a group | Long reports gain up to 50 times on deep workers, and little on wide ones | Yes |
| [What does the batch lock, and redo after a failure?](batch-beside-the-feed.md) | Only the rows that its source can match; only the lost task | Reasoned | Yes |
| [How few rounds can a basket take?](whole-transactions.md) | Statements that arrive together go together, calls to the council overlap, and horizons ride with writes | A basket that is sent whole: 7.8 rounds before, 5.0 after | Yes |
| [Can a basket that is sent statement by statement take fewer rounds?](receipts.md) | Yes: the gateway also asks each standby, where rounds are long | 10.1 rounds before, 9.1 after | Yes |
| [Can settlements cost nothing among thousands of workers?](leisure.md) | Nearly: each message and sync waits up to 100 ms for one that is needed anyway | A fifth fewer syncs, and two fifths of the messages may ride | Yes |
| [Why was the council's leader full on 200 machines?](busy-leader.md) | One thread by mistake, and workers' questions about late peers | 19,500 such calls a second before, 500 after | Yes |
| [What stops every statement for 0.4 s on 200 machines?](pauses-of-the-leader.md) | The council's snapshot, which encoded its log under the lock that timestamps take | Among 384 workers, waits of 149 ms before and 10 after | Yes |
| [What does a changed row cost on 128 workers?](cost-of-a-row.md) | Cold caches more than hand-offs: a home core for each process, and longer batches of settlements | Commit threads: 2.74 cores before, 1.90 after | Yes |

## Replication and failures

| question | choice | deciding figure | does it stand? |
| --- | --- | --- | --- |
| [How does a lone copy know that its disk is current?](witness.md) | A witness gets each log entry at the same time as the standby | A commit takes 475 µs, against 820 if the witness is told afterwards | No: see the next row |
| [Can the witness go?](recorded-positions.md) | Yes: commits record their log positions in the council | A basket on 400 workers: 121 messages and 47 syncs before, 89 and 32 after | Yes |
| [What if the only current copy is lost?](third-copy.md) | A third worker stores the missed-change record | No cost to a degraded commit: 1,425 µs before, 1,269 after | Yes |
| [How does a returning copy catch up?](catch-up.md) | It applies the log first, and fetches files afterwards | Serving 2.6 s after being down for 60 s under the feed | Yes, but a checkpoint now waits for its entries to be committed |
| [How is a dead worker noticed?](failure-detection.md) | Long-polled heartbeats, on a thread of their own | Failover 5 to 6 ms after a kill | In part: the council's single ping was replaced by the next row |
| [Why do faults that come together take so long?](faults-together.md) | The detectors ran one after another, and now run side by side | The leader's machine is cut off: 5.3 s before, 2.7 after | Yes |
| [Who is evicted when a machine loses packets?](failure-detection.md#a-lossy-machine) | The leader measures the links, and quarantines the machine | Rounds that evicted a healthy copy: 362 of 749, then 0 of 825 | Yes |
| [How do timeouts allow for a slow network?](slow-networks.md) | An allowance from the node's best link | No write was answered with 0.3 s between members, and now all are | Yes |
| [What can no recovery give back?](limits-of-recovery.md) | Five compound faults, and why each stays | Reasoned | Yes |
| [What happens when one disk is full?](failure-detection.md#a-full-disk) | Its slices fail over | No error but conflicts in 28,496 transactions | Yes |
| [Can a council member trust its own disk?](council-recovery.md) | No: it recovers from a majority of the others before it votes | Without that, seed 8 makes a timestamp go back | Yes |
| [How large is a cluster?](cluster-size.md) | Four workers, with the same machines as peers | 33% extra load, and a 16% yearly chance of refused rows against 74% if scattered | Yes |
| [When does work give up, and where do long jobs live?](retries-and-jobs.md) | One policy with no I/O, and one crate | Four rules for giving up became one; 52 more lines | Yes |
| [How are copies kept in different racks?](racks.md) | Line the workers up by rack and deal them to the clusters; store the result | Rows with both copies in one of 20 racks: all before, none after, with the same 3 peer machines | Yes |
| [How does a dead machine get its second copies back?](healing.md) | The council moves its nodes, and keeps their old directories until they are whole | Rows lost in 9 of 20 seeds without those, and in none of 160 with them | Yes |
| [When may a directory go, or a system be founded?](deleting-and-founding.md) | Once two other disks have read back its files; once every machine says that it has no system | Reasoned | Yes |
| [How are machines added and removed in service?](resizing.md) | Whole workers move, and their files are copied while they serve | One copy for seconds, where a worker of 375 GB would take 19 minutes to rebuild | Yes |
| [How much may nodes send to learn whether another works?](health-traffic.md) | One question outstanding, a share of the receiver's budget, and backoff | A gateway paused behind a thin link: 3 new connections, where there were 1,916 | Yes |
| [How is no half of a transaction left after a salvage?](rewind.md) | Put every table back to the latest time at which all copies are exact | Of 2,000,000 rows, only the 977 that differed were written | Yes |

## Storage

| question | choice | deciding figure | does it stand? |
| --- | --- | --- | --- |
| [How does an old snapshot undo later commits?](old-snapshots.md) | By spans, each summed once by its first reader | A dashboard 25,000 commits behind: 81 times a fresh one before, 1.4 after | Yes |
| [What does the undo journal hold?](before-images-by-reference.md) | The addresses of old versions, never copies | Rollback of 416,000 rows: 0.05 ms, against 77 by value | Yes |
| [What is in a segment?](segment-format-and-key-index.md) | Parquet columns in blocks of 8,192 rows, our own directory, and a sorted key index | A cold point read: 0.36 ms, against 2.2 with blocks of 65,536 | But for Parquet |
| [How are its columns encoded?](segment-encodings.md) | End to end, with `fastlanes` and FSST, and cached as they are stored | A sale line: 5.8 bytes, against 13.4 in Parquet | Yes |
| [How does a slice cope with 19,000 segments?](many-segments.md) | Segment groups with zone maps | An insert: 21 ms before, 4.8 after | Yes |
| [How is a key found when all those segments overlap?](tablet-index.md) | A replicated hash index from keys to segments, built in the background | An insert: 278 ms before, 0.24 after | Yes |
| [How does a load in order stay in order?](loads-in-order.md) | Merge only segments that overlap or are neighbours | 60 million rows: 295 processor seconds before, 70 after | Yes |
| [What does `CREATE INDEX` build?](secondary-indexes.md) | An index for each segment, built at first use and kept on disk | A lookup beyond the cache: 1,269 ms before, 16 after | Yes |
| [How is the oldest month deleted?](expiring-history.md) | By the segment, from zone maps, and outside the undo budget | 6 million rows: 1,525 ms before, 66 after | Yes |
| [Where did the batch's time go?](batch-speed.md) | Six changes, such as joining one sorted range at a time | 15 processor seconds before, 6.0 after | Yes |
| [How is a deleted row erased from every disk?](erasing.md) | Hurry the rewrites, trims and sweeps that there are, and wait for them | Reasoned | Yes |
| [How are earlier rows kept for `AS OF`?](as-of.md) | A second horizon, and an archive that current reads never open | Workers use 1.5% more processor time, and 20 bytes of disk for each change | Yes; measured for 11 minutes at most |
| [How does one time always give the same rows?](time-in-timestamps.md) | Timestamps carry the council's clock, and grants and conversions are dated by their commits | A busy hour is exact to the microsecond, in under 1 KiB | Yes |
| [What is history charged, and what do idle tables cost?](limits-of-history.md) | The blocks and the memory that it takes; only tablets with something to trim are visited | An idle worker with 4,000 tables: 6.9% of a core before, 0.4% after | Yes |

## Queries

| question | choice | deciding figure | does it stand? |
| --- | --- | --- | --- |
| [Who splits a plan among workers?](distributing-plans.md) | We do, and fragments without exchanges bypass the library | A count on 16 workers: 1.17 ms, against 2.03 as stages | Yes |
| [How does one store's query avoid most workers?](two-level-hashing.md) | The store picks a few slices of one cluster, and the whole key picks among them | A store's week on 512 workers: 140 processor ms before, 2.9 after | Yes, at a high price in skew |
| [How do 3,200 workers shuffle?](wide-systems.md) | In three hops round a ring, with cached broadcasts | 144,000 streams instead of 10,240,000 | The broadcasts do; the next row replaces the ring |
| [Can one exchange serve every size?](one-exchange.md) | The library's stages, with relays, and spooled after two failures | At most 1,024 streams between the sides of a small shuffle, instead of 144,000 | Relays and spooling do; the next row replaces the library |
| [Can a shuffle cost the same among many workers?](exchanges-between-machines.md) | Our own stages, whose relays pass parcels between machines undecoded | 10 million rows among 128 workers: 3.3 s of processor, against 11.9 | Yes |
| [Where does the wide day's processor time go?](wide-day.md) | Lookups on stored blocks, and fewer probes | Three reports that join products took two fifths of the queries' time | Only the lookups' gain is measured |
| [Why did the wide day collapse?](suspect-processes.md) | Suspects share a task, and shared processes may be 150 ms late | After a stall at half its rates, a dashboard p99 of 0.2 to 0.5 s, against 2.8 to 6.0 | Yes |
| [What does a gateway do with thousands of connections to open?](thousands-of-connections.md) | It opens them all at once, unpaced | 12 s for 3,200 nodes on one core, with pacing or without | Yes |
| [How do joins avoid moving rows that they will drop?](runtime-filters.md) | Runtime filters, with other rewrites | TPC-H's geometric mean: 1.37 processor seconds before, 0.89 after | Yes |
| [How do joins on `OR` or ranges, skewed joins and distinct counts scale?](joins-and-distinct-counts.md) | Indexes from the condition; spread keys; a grouping for each count | Quadratic or `53200` before | Yes |
| [How are sums by day or store made cheap?](dense-aggregates.md) | Arrays instead of a hash table | The slower pools: 7.4 cores before, 5.5 after, roughly | Yes |
| [How does a scan read and decode less?](computing-on-blocks.md) | Thresholds and zone maps; filters and aggregates on stored blocks | The latest ten of 24 million rows: 1,864 ms before, 7 to 11 after | Yes |
| [What does a worker cost a short query?](pushback.md) | With few rows it sends them and runs no plan | 17 wake-ups on 16 workers, against 66 | Yes, but 0.15 ms for each misses 0.1 |
| [What if a subplan is needed twice?](computing-once.md) | Materialize it, unless it is provably repeatable | No cost to TPC-H: 7.38 s before, 7.33 after | Yes |
| [How is a subquery with effects run?](effects.md) | For each row, at the gateway; the others are joins | Six known issues closed; a volatile function that queries is 11 to 22 times slower | Yes |
| [What do the tools ask of the catalogs?](tools.md) | Replay their logged queries; inline functions written in SQL | 47 of `pg_dump`'s queries failed before, and none after | Yes |
| [How is a median computed?](percentiles.md) | From histograms, in two passes for large groups | 3 million rows: `53200` before, 31 ms after | Yes |
| [What if a worker dies after rows were sent?](rows-exactly-once.md) | Run again, and skip the rows already sent by their hashes | Reasoned | Yes |
| [Which side of a join is looked up?](dimension-tables.md) | A dimension table, whatever the estimates | A report of 49 days sends 49 kB, and not 4,145 | Yes |
| [How are tables sampled among thousands of workers?](samples.md) | Several workers' samples are pooled | Ten regions were taken for 12,327 | Yes |
| [How does a report cost only what is new?](rollups.md) | Stored groups in levels, whose keys may be labels; workers choose them | Reports by label cost 4 to 8 times less than with warm caches, and outlive a restart | Yes |
| [Can a rollup pay where a slice has few rows?](bands.md) | The slices of a process share their groups | Reports by label cost 2 to 3 times less on a machine of the full size | Yes |
| [How many tasks does a process get?](tasks-of-processes.md) | One or a few, for long work and stages too | At full size, a shuffle of two rows had cost 2.5 s of processor time | Yes |
| [How is the slowest machine kept from setting the pace?](slowest-machine.md) | Machines tell their speed; hedge only to peers that have time | With a slowed machine and four times the heavy queries, dashboard p99 fell from 171 ms to 45 | Yes |
| [How are large joins and distinct counts computed?](own-hash-join.md) | Packed keys behind a Bloom filter, and bitmaps that are shuffled as words | The join with stock: 123 ns a row before, 81 after | Yes; both miss their goals |
| [How does a large join stay in the cache, and send less?](joins-by-slice.md) | An index for each slice, packed integers, and fewer lanes | The join with stock took a tenth less time on one machine | Yes; not measured between machines |
| [How does a join use the order in which a table is stored?](merging-with-blocks.md) | A sorted index for each slice, merged with blocks whose order is checked | The join with stock took a fifth less time on one machine | Yes; not measured between machines |
| [What happens when an estimate is wrong?](wrong-estimates.md) | Count what proves large, and plan again past a limit | 32 rows reach the gateway, where 80 million did | Yes |
| [How are the latest earlier row, and a recursion by key, found?](nearest-matches.md) | An index that is read from one end, and one that is kept between rounds | 90 s before, 0.07 after; 86 s before, 0.29 after | Yes |
| [Can a function of a time skip segments?](ranges-of-times.md) | It also becomes a range of its column | A month reads 0.4 million rows, and not 10 million | Yes |
| [Where do a scratch table's rows go?](row-ids-in-windows.md) | Still to every slice; a window of slices was tried | Half the processor time, but an uneven table | Not taken |

## Sharing processors and memory

| question | choice | deciding figure | does it stand? |
| --- | --- | --- | --- |
| [How do short queries go first?](priority-pools.md) | Tasks move to threads of lower priority as they use processor time | Reasoned; starting reports lower took the quick pool from 3.8 cores to 2.5 | Yes, with other allowances |
| [How are threads scheduled?](threads.md) | One thread for commits and one for queries, no pinning, and reports in the idle class | Dashboard p50: about 10 ms before, 8 after; later the idle class took p99 from 32 to 14 | Yes, but for the idle class, which [starved batches](bugs/starved-batch.md) |
| [What does a dashboard's visit cost?](windows.md) | A flat copy of a period's few rows in each slice | For each worker, 0.14 ms before and 0.105 after; the goal is 0.04 | Yes |
| [Which packets can go?](fewer-packets.md) | Gathered calls get one reply packet, and acknowledgements ride on frames | A gateway's bare acknowledgements to each process: 14 a second before, 9 after | Yes |
| [What do messages and syncs cost?](cost-of-messages.md) | Fewer hand-offs: the commit thread syncs the log, and callers write their own frames | A sync: 85 processor µs through another thread, 37 in place | Yes |
| [How few syncs does a commit need?](fewer-syncs.md) | One on each worker that it visits, and those of a majority of the council | A basket on 4 workers: 11.5 syncs before and 5 after, but only 11% less processor time | Yes |
| [How is the batch kept from slowing dashboards?](pacing-the-batch.md) | It is confined to half of the cores | Dashboard p99 beside it: 26 ms before, 11 after | Yes |
| [How do users share a node?](fair-shares.md) | The busiest user is not counted against the others | A join beside another user's 30: 10,149 ms before, 47 to 81 after | Yes |
| [What happens in an overload?](overload.md) | Short queries queue at the gateway too, by the workers' cores, and large ones behind them | The feed beside 1,500 analysts: 16% of it before, and in most runs all of it after | Yes. A query is now counted before it waits among the large ones |
| [Who decides the threads, the memory and the turns?](resources.md) | One table of threads, with short queries at niceness 3 and long ones at 14; one plan for memory | Dashboard p99 at `box`: 107 to 157 ms before, 39 to 72 after | Yes |
| [How do dashboards find a core beside long queries?](core-leases.md) | A machine's long threads share expiring leases in a page of memory | Dashboard p99 at `box`: 60 ms before, 16 to 20 after; ad hoc p99 two fifths longer | Yes |
| [What does the late day cost?](late-day.md) | Covering copies for adaptive indexes; aggregates cached for stretches, and shared between ranges | One product among 90 million lines: 127 processor ms before, 15 after | Yes, on two workers; the whole day is [not held](five-days.md) |
| [What does a query try after `53200`?](attempts-that-save-memory.md) | A round of attempts, of which the first trusts no estimate | Reasoned | Yes |
| [Can a worker live in 64 MiB?](little-memory.md) | With admission for scans, and the C library's allocator | A batch's peak: 78 MiB before, 49 after | Yes; it holds for the batch, and not for `bench day` |
| [What memory escaped the pool?](memory-of-queries.md) | Count or bound each case that was found | A worker at 20 GB before, 550 MB after | In part: the next row counts all memory |
| [How is any statement stopped, and its memory counted?](statement-budgets.md) | Checkpoints, and an allocator that tags each block with its owner | An allocation: about 5 ns uncounted, 12 to 14 counted | Yes |
| [Which large query runs next, and which is refused?](admission-by-cost.md) | The cheapest first, with a quarter of the work for the oldest, and `53000` for what could not finish in time | In a deep overload, dashboard p99 from 465 ms to between 17 and 183, with settings near those that were built | Yes |
| [Should a machine's workers share a process?](shared-processes.md) | Yes, by a setting: one connection and one short task for each process | At 128 workers, dashboards took half the processor time, and the gateway a quarter of the sockets | Yes; `plan` turns it on |
| [What still grew with the workers of a process?](counting-by-process.md) | Connections, pings and routine packets, which are now counted by process | Eight late workers get 1 ping, and got 8 | Yes |

## SQL

| question | choice | deciding figure | does it stand? |
| --- | --- | --- | --- |
| [How does a query of the catalog stay quick among many tables?](large-catalogs.md) | It looks up only the relations that it names | With 3,000 tables, every such query had taken a tenth of a second | Yes |
| [How do procedures run?](procedures.md) | At the gateway, statement by statement | Reasoned | Yes |
| [How is other warehouses' SQL added without changing PostgreSQL's?](warehouse-sql.md) | Only in forms that PostgreSQL refuses | Reasoned | Yes |
| [How are writes planned?](two-write-paths.md) | A fast path for statements by key, and our own writer for the rest | An `UPDATE`: 3.84 ms, against 9.98 by the general path | Yes |
| [What do loaders' small writes cost?](small-writes.md) | Literal lists run through one template, and a small `COPY` goes by key | A `COPY` of 200 rows: 61 processor ms before, 19 after | Yes |
| [How do many gateways share a sequence?](sequences.md) | A lease is one addition at the council | 400 gateways: 214 of 715 leases failed before, and none of 800 after | Yes |
| [Who parses statements, and when is a cached plan valid?](statement-grammar-and-plans.md) | Our own grammar; while the catalog entries that it read are unchanged | Reasoned | Yes, but stored SQL is now rewritten, as in the next row |
| [How is a reused plan run?](compiled-plans.md) | Its operators are compiled once, and expand again if the rows prove many | The chain's day: 2.3 ms of processor, against 3.5 | Yes, but it misses 0.8 ms |
| [How is a statement with new values planned?](reusing-plans.md) | It is not: constants are lifted out, and the shape's distributed plan is reused | A stock level at the gateway: 0.6 ms, against 2.6 | Yes |
| [Did reshaping the upper layers make the product smaller?](reshaping.md) | No, though most ideas now have one home | About 1,300 more lines, where 2,600 fewer were expected | A record |
| [Where does a reader find a statement's path?](statement-spine.md) | In one file: candidates, one confirmation, one rule for retries | Six places reparsed a statement, and three do | Yes |
| [How are views, checks and defaults stored?](stored-sql.md) | As text that depends on no setting, and is never pasted into a statement | Reasoned; the old way let any user read any table | Yes |
| [How is `numeric` held?](numeric.md) | In 128 bits if its scale is known, and otherwise as a big integer | 97 of 99 TPC-DS results have PostgreSQL's exact text | Yes |
| [What does a function cost for each row?](short-numerics.md) | Plain `numeric` in 128 bits; costly functions once for each distinct value | Division 7 times quicker, `to_char` 10 to 16 times | Yes |
| [How are windows, sorts and exact arithmetic computed?](batch-kernels.md) | Our own window operator; sorts on packed keys; numerics a batch at a time | A running sum takes a ninth of the processor time, a deep page a seventh | Yes |
| [How are large groupings and grouping sets computed?](own-grouping.md) | Our own hash aggregate, in levels, which spills by hash | A cube takes a seventh of the processor time; plain groupings gain little | Yes |
| [How are ordered and distinct aggregates gathered?](ordered-aggregates.md) | In columns, for all groups at once | 5 to 39 times quicker with many groups; `DISTINCT` in few groups up to 4 times slower | Yes |
| [How are `UNIQUE` and foreign keys enforced?](constraints.md) | By a query after the write, with no global index | Reasoned; 4,700 searches under load found no violation | Yes; actions now use transition tables |
| [How are tools' catalog queries answered?](system-catalogs.md) | By real tables and the real planner | `\dt` on 1,000 tables: 74 ms, against 53 for `select 1` | Yes, but `CREATE INDEX` now builds an index |
| [How are regular expressions matched?](regular-expressions.md) | By PostgreSQL's rules, on the automata of `regex-automata` | 1,500 random patterns agreed with PostgreSQL | Yes |
| [How are dates and zones read?](dates-as-text.md) | Field by field, as in PostgreSQL, with zones from `tz-rs` | 9 of 898 statements differ, against 117 with `jiff` | Yes |
| [How are floats summed over a moving frame?](folding-aggregates.md) | By folding, and never by subtracting | 3 of 2,802 queries differed, and 1 still does | Yes |
| [How is unsupported SQL told from a mistake?](valid-but-unsupported.md) | By PostgreSQL's grammar, and lists of its names | 134 of 374 valid statements got a misleading error; then none | Yes |

## Security and operations

| question | choice | deciding figure | does it stand? |
| --- | --- | --- | --- |
| [Where are privileges checked?](privileges.md) | When a name is resolved, with the grants among the plan's dependencies | No cost above the noise: 1.40 ms checked, 1.43 unchecked | Yes |
| [How are policies and privileges on columns enforced?](policies.md) | In the plan, by the barrier of views and by marks in the binder | Not timed | Yes |
| [How does a view hide rows?](views-that-hide-rows.md) | By a barrier in the plan that no optimizer rule knows | 56 of 98 probing queries had met a hidden row | Yes |
| [What can a stranger do before login?](before-login.md) | Pending connections displace each other, and guesses are slowed | Reasoned: 16 guesses a second | Yes |
| [Can a user without grants read or harm others?](break-in-review.md) | An independent attack, and a fix for each of ten kinds of harm | No row leaked in some 150 attempts | Yes; it lists the holes that remain |
| [Does the day hold beside a hostile user?](hostile-user.md) | A record, and not a decision | Nothing failed, but dashboard p99 was 2.1 to 3.0 times as long in four of five pairs | The aim of twice is missed |
| [What bounds the catalog?](bounded-catalog.md) | A quota for each user, checked by the council at commit | One default of 200 MB had taken the council to 3.9 GB | Yes |
| [How are past queries kept?](query-history.md) | In four bounded lists on each gateway, with plans that are written out once | 0.4% of the gateway's time for a read by key | Yes |
| [How are files loaded and exported?](files.md) | A job of byte ranges for a load, and an operator for an export | 10 million rows with a key: 3 s, against DuckDB's 9 to 12; without one, 3.5 against 1 | Yes; the aim of twice is missed without a key |
| [How is a backup made?](backup.md) | Workers write one file for each table and slice, at one snapshot | Reasoned; 20 million rows took 0.4 s | Yes |
| [Where does a restored time get its catalog?](catalog-history.md) | From the catalog's before-images, which each backup stores | Reasoned | Yes |
| [How is what has changed found?](changes.md) | Two reads `AS OF`, each of which leaves out what the other sees | One change in 100 million rows in about 50 ms | Yes |
| [How does a second site follow the first?](second-site.md) | It applies each incremental backup in one transaction | A lag of at most 12 s beside 31,000 changes a second | Yes |
| [What does an incremental backup store?](incremental-backup.md) | The versions of rows since the last backup, and not segments | 1.7% of the bytes after 1% more rows | Yes |
| [How are workers drained, restarted and replaced?](planned-maintenance.md) | A worker stops only when no slice needs it | A rolling restart took 4 s, and failed no request | Yes |
| [How does a new release open what an old one stored?](upgrades.md) | Bytes keep their format, and nothing is rewritten | One byte more for each entry of a log | Yes |
| [How are a machine's users told apart on loopback?](local-users.md) | Ask the kernel who owns the other end | Reasoned | Yes |

## Our own code, or a library

These four entries were written after the fact.

| question | choice | deciding figure | does it stand? |
| --- | --- | --- | --- |
| [DataFusion's SQL planner?](own-binder.md) | Our own binder | Reasoned: Arrow's types cannot express PostgreSQL's | Yes |
| [tonic or tarpc?](own-rpc.md) | Our own RPC layer | In a trial with 1,024 workers: 37 ms over bare TCP, 155 with the library over gRPC | Yes, though tarpc would probably do as well |
| [turmoil or madsim?](own-simulated-host.md) | Our own simulated host | None on record; it is 989 lines | Yes, though turmoil would probably do for the network |
| [chrono or jiff?](own-calendar.md) | Our own calendar, with a library's zones | PostgreSQL's dates reach the year 5,874,897, and chrono's 262,142 | Yes |

## Testing, and records of runs

| question | choice | deciding figure | does it stand? |
| --- | --- | --- | --- |
| [Is the protocol right?](model.md) | Exhaustive models of commit with failover, and of isolation | Removing any one of 28 rules breaks a promise | Yes; the wider bounds predate takeovers |
| [Does the code keep the promises?](simulator.md) | Deterministic simulation, with one checker that replays every commit | 21 bugs found at first, and more with each mechanism; 10 of the last 175,560 seeds failed, with no wrong answer | Yes |
| [Can the fault tests fail?](weak-fault-tests.md) | Excuses are tied to what was really out, and each narrow race has a scenario with a planted bug | 22 weak tests were reviewed; the stricter ones found one bug | Yes; the page says what is still weak |
| [Does it keep them on real machines?](fault-tests.md) | Independent audits of what clients saw under faults | No loss or wrong answer in 3.0, 2.8 and 3.8 million transactions; cases written by hand found two | Yes; each audit covers only the commit that it names |
| [Does the new commit path keep them?](audit-of-the-new-commit-path.md) | An independent audit on ten machines, with 21 lossy ones that then died | No loss or wrong answer in 1.1 million transactions; a full disk ends all history, and one seed in 103,000 failed | Only for the commits that it names |
| [How does the benchmark check live answers?](bench-answer-checks.md) | It finds a snapshot that explains each one | 18,000 answers checked in 4.5 s | Yes |
| [What do the optimizer's rules assume?](optimizer-rules.md) | Run only those that have been read, and guard their false premises | 16 of 25 run; reading them found four more bugs | Yes |
| [How does the fuzzer reach the caches?](fuzzing-in-miniature.md) | Repeated reports, and thresholds divided by 256 | It finds three bugs of `1edc6bb1` that it had passed | Yes |
| [Are the answers PostgreSQL's?](differential-fuzzer.md) | Random statements on both, with distributed plans forced | 4 differences in 100,000 unforced, and 98 in 150,000 forced; now none in 441,340 | Yes, with more kinds of SQL and 40 workers |
| [What is the reference for TPC-DS and TPC-H?](standard-queries.md) | DuckDB | All 99 and all 22 agreed | Yes |
| [Can any input crash a node?](fuzzing.md) | libFuzzer on our own crates, around a whole system | Eight findings, by this and other means | Yes |
| [Can the first build be quicker?](build-time.md) | Fewer features and codegen units, and no optimisation of crates that never run | 62 processor-minutes before, and 52 after | In part: our own crates have 16 units again. The aims of two thirds, and later of half, are missed |
| [Can a newcomer follow the code?](reading-review.md) | An independent review of one query, one commit and two changes to fault tests | Five corrections to the architecture; one fault check is still looser than it was | Yes; it lists what remains |
| [What does the standard day hide?](five-days.md) | Late, deep, wide and crowded days beside it | The late, deep and wide days are not held, though the standard one is | Yes |
| [What did the benchmarks measure before `c70c74a5`?](benchmarks-before-c70c74a5.md) | A record, and not a decision | Dashboard p99 of 13 to 46 ms | Replaced by [the benchmarks](../docs/benchmarks.md) |
| [What happened on fifty machines?](fifty-machines.md) | A record, and not a decision | The batch of 4 billion rows in 35 s on 3,200 workers | [In short](../docs/scale.md) |
| [Where does the time go on 200 machines?](two-hundred-machines.md) | A record, and not a decision | 3,200 workers hold the whole day with more tills, on calm machines | [In short](../docs/scale.md) |
| [Why had the standard day become slower?](standard-day-regained.md) | A reused report missed the lookup of labels | Reports' p99: 266 to 417 ms before, 95 to 126 after | Yes |
| [What did `bench day` measure before the council decided commits?](earlier-benchmarks.md) | A record, and not a decision | Dashboard p99 of 40 to 66 ms | Replaced by [the benchmarks](../docs/benchmarks.md) |
| [How is the query engine divided?](query-crates.md) | Into `dispatch`, `operators`, `planner` and `query` | Reasoned | Yes |
| [What did reviews find in the latest work?](reviews-after-f17cbbe9.md) | A reader and a tester for each fix and redesign | About twenty bugs, most of them made by the changes | A record |

[Work that is kept as patches](unmerged-trials.md) lists what was built and is not in the product.
