# Fault tests that could not fail

A reading of `e762e96` and its history found 22 fault tests that had been loosened, or that could
not fail for their purpose. This page says what became of each. A seed names a run of one version
only, so a race that matters gets a scenario that forces it, and not a place in a list of seeds.

## The simulator's excuses

| test | what was done |
| --- | --- |
| The replay forgave a rolled-back bulk insert its reads, and let a creator read at its snapshot | Both were bugs ([one](bugs/bulk-insert-keys-not-read.md), [two](bugs/new-table-found-missing.md)). They are fixed, and the excuses are gone. |
| Lossy rounds waited 4 s for each other | The pause is gone. That showed [a bug](bugs/lossy-leader-believes-its-neighbour.md). |
| Any `40001` was excused at a lossy machine's gateway | Only an orphan's abort is, while the loss lasts. A test of the checker covers it. |
| A healthy copy could be evicted in one lossy round of ten | One round in all 40 seeds is allowed. None cannot be demanded, since it happened in 3 of 3,051. |
| Any refusal was excused in a wild run | See below. |
| Clients took a refreshed catalog any number of times | They have SQL's limit. |

**Refusals.** [`outages`](../crates/sim/src/outages.rs) samples the simulated world, and not the
system's opinion of it. Each error is matched with the outage that could cause it: of that slice as
seen from that gateway, of the council, of the gateway itself, or of a second disk. The outage must
fall within the transaction or the second before it. A creator may get `TargetUsed` only if another
transaction asked for its name meanwhile, or a gateway was out. At first that also excused it in a
tolerated run whenever two other nodes were cut off, which the old checker had not. Outside wild
runs the gateway must now be dead or paused. Small scans are now timed, and waits between rounds are
limited in every kind of run. Within a wild round they still are not.

The first 2,000 seeds gave eight failures, and each was the checker's own:

- In three, the stand-in for queries took a jump of the clock for time that it had waited.
- In three, a disk filled up or a survivor died between two samples. One is now also taken whenever
  a transaction fails.
- In one, the last third worker had syncs of up to 3 s. A stalled disk now counts as down.
- In one, messages took up to 900 ms, so a gateway was silent for 2 s. That now counts as silence.

The next 4,000 gave six. Three had lost messages on every link, which counts as an outage if it is
30% of them, or 5% on a network that is slow too. The others were [a bug in the
system](bugs/late-answers-count-as-silence.md).

## Planted bugs and old seeds

| test | what was done |
| --- | --- |
| `the_seeds_that_once_failed_pass` | It is deleted. [Bugs 16 to 19](simulator.md#bugs) and seed 104421 have scenarios, each seen to fail with its fix taken out. Seeds 3262068 and 10001040143 already had one. |
| Six safety rules that no seed missed | All still exist. Each is planted, and caught: see below. |
| The early acknowledgement had been made grosser | The subtle one is planted too. A lock overtakes a write's sync, and the commit is then lost. |
| Acknowledging before the third worker syncs needed only some refusal | A scenario demands that the slice with the lost commit is refused, while the other slice of the same two workers is served. |
| Skipping the backlog was caught by any panic | A scenario demands that a client reads the old balance. |
| Two old disks that agree were no longer tested | They are again. The other tests of the witness went with the witness. |
| The council's fence with five members | A scenario forces the order of messages. Without the fence one id is given out twice. |

| without the rule that | what is seen |
| --- | --- |
| a copy confirms that it is the primary before it takes a forgotten commit for an abort | A reader misses an acknowledged commit. |
| a transaction has its writes recorded before it reads them | It does not see the row that it inserted. |
| a slice notices that it has lost earlier requests | An update is lost. |
| a slice refuses the requests of a finished transaction | An addition counts twice. |
| the third worker fences the survivor | A deposed survivor commits an entry that its successor lacks. |
| a sync is not acknowledged after its epoch has ended | A deposed primary commits an entry. |

The last two are seen at the log, and not by a client, since the council's recorded positions stand
behind them. We found no way in which the last one alone could lose a row: the entry is on both
disks by then.

## The other tests

| test | what was done | what is still weak |
| --- | --- | --- |
| The model of commits | An abort in the log of any current copy now counts, recorded or not. The wider bounds were [run again](model.md#results). | It has one participant, no files and no budget. After a lost disk it demands only recorded entries, which is all that is promised. |
| The model of storage | Parts with equal identities must give their rows in one order. | |
| `bench faults` | With two down, a larger transaction's refusal must name them. Work that always conflicts is a breach. `--check-waits` asserts the waits. A run without its list of faults no longer says that promise 3 was kept. | CI does not assert waits, since its machine is busy. The bench sends only text, and its data is small. [The check of the promises](../tests/promises/README.md) has other kinds of request. |
| `bench day`, `night` and `stampede` | [A refusal fails the run](bugs/benchmark-hides-refusals.md), except from a cut or a crash of everything until all nodes serve again. | While the network is cut, any refusal is excused. |
| The query crate's fault tests | Those of shuffles assert that their plans have them. **Two had none**, since their join was planned as a broadcast. They now shuffle, and the broadcast is a third test. [Long statements](bugs/long-statements-count-failures.md) have a test of their own. | The expected answer comes through the same binder, which the SQL tests compare with PostgreSQL. None has more than 40 workers. |
| Clients that stall with large messages | Nothing. It already bounds the kernel's high-water mark of memory, which covers every moment. | It does not bound the number of clients, which depends on timing. |
| Three machines | Nothing. The update of a whole table with a machine down came back in `a5c8e81`. | |
| The fuzzers | Huge lengths are generated at every place in the seeds, and unit tests build a bad saved row and an overflowing position. | A log entry with a value of the wrong type is left to blind mutation. `corr` and `regr_*` keep their total order, since over ties their digits differ in PostgreSQL too. |
| Sweeps and audits after `5fc33fa` | Seeds are swept with the stricter checker, and [the promises are checked](checks-of-the-promises.md) with real processes. | The audit on separate machines has not been repeated. The simulator has no SQL, threads, TCP or TLS. |

## A second reading of these changes

Four commits that changed fault tests were compared with their parents, line by line, by somebody
who had not written them. No test now passes a history that it failed at `e762e96`.

| commit | verdict |
| --- | --- |
| `108063d` | **Looser than its parent.** It excused `58000` throughout the night's phase of crashes. The parent was wrong to fail a refusal while no worker is up, but this also excused those after service had resumed. `bbbdc1f` narrowed it. |
| `bbbdc1f` | Stricter. A refusal is excused only if its attempt began before all nodes served again, and a cut no longer excuses the whole run. The excuse for the last worker of three now covers every writer, but those writers were excused before by the wider rule for two down. |
| `b5700d2` | Stricter. It only adds inputs and assertions. The fuzzer's huge lengths draw from a copy of its generator, so its old inputs are unchanged. |
| `a76a526` | Stricter. When the new assertion failed, the query was changed and the assertion kept. The old query still runs under both faults and both tunings. |

Three of the new checks could be tighter, and now are:

- `--check-waits` allowed 4 s when a machine is killed. It allows the promised 3 s.
- With two down, a refusal named `worker-1` even if it said only `worker-10`. Whole names count.
- The test of a lost broadcast asserts that its plan has one.

The changes from `2c87bf0` to `61df923` were read in the same way. None lets a lost commit or a
wrong answer pass in a history that a promise covers.

| commit | verdict |
| --- | --- |
| `5ac3178` | Stricter. It takes an excuse away, and the checker's test covers that. |
| `3c69165` | Stricter. It adds a storm and a planted bug. The old storm draws the same numbers in the same order. |
| `6e7caf7`, `d3fa179` | As strict. They change only how many systems run at once, and the names that a stranger uses. |
| `913bd93` | **Looser than its parent**, and stricter than `e762e96`. While every link breaks that often, a wild storm may refuse anything. The promises cover one lossy machine, whose runs use another kind of loss and have no such excuse. Only errors are excused: the replay, the audit and convergence never look at outages. |
| `ec80741` | **Looser in time.** The survivor is destroyed only once every slice has acknowledged a write, so this round no longer shows that a damaged record is made good within 4 s, or without a write to prompt it. Neither is promised, and two bad disks at once are two faults. It still demands every commit. |
| `365519c` | **Narrower.** The comparison is the same, but `MATERIALIZED` changes Understudy's plan too, and no other step puts the few rows inside a correlated subquery. |
| `8729073` | It now demands `72000` of the old snapshot, which is stricter. It **no longer demands** that the before-images then fit the budget. |
| `8397003` | Stricter. The assertion has only moved, and a second race uses it. |
| `440093a`, `06f1a68` | Each deletes an open case, and adds tests that ask for the same and more. The bulk insert has 5,000 rows where the case had 50,000. |
| `434f80d` | It deletes two open cases without a fix. They demanded one machine's zones and Unicode, and `docs/sql.md` lists the difference. |

Five later changes were read in the same way.

| commit | verdict |
| --- | --- |
| `474def4` | **Looser than its parent, and it excuses an open bug.** The quarter of a second applies only to the two workers' rows, and only if `salvage` has said "just before". But it covers every commit in that time, where the command names only those without a logged outcome, and the record cannot tell them apart. That such a commit [cannot be kept](bugs/cache-keeps-salvaged-rows.md) is sound for the old disk of `salvage`. It is not for `two-workers`, where the copy is on its own disk, so that loss now has an open case. `docs/promises.md` said nothing of either, and now does. |
| `5809160` | As strict. The judge is unchanged. The old plant could be a right answer, and the new one must still be caught. |
| `4f9b64c` | As strict as before `365519c`. In a query of that shape, `EXPLAIN` gave the same plan as with the subquery written in place, and another with `MATERIALIZED`. |
| `43767fa` | Stricter. It brings back the bound that `8729073` dropped, and keeps the `72000`. |
| `d478c76` | It deletes an open case after a fix, and the check still allows only 3 s. The six runs prove little, since the case mostly passed before. The 24 partitions would all pass by luck about one time in 25, and a test forces the cause. The case could never have failed CI. |

So were all changes to existing fault tests and checks from `edc466d` to `1c2422f`. None lets a lost
commit or a wrong answer pass that failed before.

| commit | verdict |
| --- | --- |
| `c84a9cf` | Stricter, in all three checks. Whole names narrow an excuse and widen a complaint. |
| `c4c56b4` | Stricter. The check of the promises no longer excuses the quarter of a second in `two-workers`, and excuses it in `salvage` as before. Two tests no longer wait for a settlement before the kill. The deleted open case passes as it was. |
| `e38d199` | As strict, but **narrower**. The test of a deposed primary demands the same two results, so the planted bug is still caught. Its old history, in which the commit is acknowledged before the eviction and the read, was no longer run. That is back as `a_deposed_primary_shows_a_commit_that_is_still_listed_for_it`. The test of a partial commit has three histories for one, and the seeds must reach one more rare path. |
| `15ba723` | As strict. The two tests of a long trial write the same files, and keep their assertions. The deleted open case passes as it was, though its successors are only simulated. |
| `49262a5` | It replaces an open case, which passes as it was, with four of what is left. |
| `fa49eb0`, `1c2422f` | Stricter. They only add tests. The old tests of hung disks still have three workers. |
| `85011c4` | It only adds a test. That accepts `58000`, so it shows nothing on a machine where the salvage comes later than the refusal. |

So were those from `1c2422f` to `70c0e8d`. The simulator's checks, the benchmark and the check of
the promises did not change, and nor did any limit, timing, workload or seed of an existing test.

| commit | verdict |
| --- | --- |
| `4c97a93`, `56c7bfb`, `75075e7` | As strict. Each moves an existing test's steps into a function, in the same order, for a new test to share. |
| `836d9c9` | As strict in what it asserts, but **narrower**. An open case of real processes gives way to a test of the store alone. The case passes as it was. |
| the others | They only add tests or assertions. |

So was one later change, which samples the simulator's outages at each crash.

| question | verdict |
| --- | --- |
| Was the checker wrong? | Yes. In seed 9002649 of `70c0e8d`, worker 0 had restarted and was not yet current when worker 2, which had just taken slice 1 over, was killed at 43.509 s. Worker 0 served from 43.542 s. Both copies had lost their memory, which excuses the `40001` that a transaction got, but no sample fell in those 33 ms. |
| Is it as strict? | Yes. The rules that judge a refusal are unchanged. A sample reads the simulated world, so one more can record only an outage that did happen, and it draws no random number. |

## What was left of the reading of `1edc6bb1`

These were compared with the tests of `8c5037bc`.

| finding | state |
| --- | --- |
| `lost_files.rs` read only after recovery, and ignored a failed deletion | Mended earlier. It reads throughout, limits the refusals to 16 and 20 s, and asserts the deletions. Every node still has 180 s to serve. |
| The test of rows spilled for ended tasks ignored a timeout | Mended earlier. It fails on the timeout, and bounds all the bytes. |
| No thread's share was compared with that of short queries | The assertion is back. [No test of behaviour](bugs/levels-evict-crowded-workers.md) has been found that fails without the fix. |
| A grouping in `beyond-memory` got `53200` | [Not seen again](checks-of-the-promises.md), at the same size and under faults. With no cause and no way to repeat it, it has no case. |
| The waits of the check of the promises are not judged in `scripts/test` | It stands. They need a quiet machine. |
| `stopping.rs` needs its statements to stay slow | Stricter now: see below. |

**`stopping.rs`** counted processor time only from when the client had its error. So a statement
that had become quicker could run to its end, notice the cancel only then, and pass. The nodes may
now use 5 s between the request and the error. A timeout could also strike before the statement had
begun its work, on a slow machine. It is now doubled until the nodes have used 400 ms. All 18 tests
passed at a load average of 140, so neither had hidden a bug.
