# The simulator, and what it found

How it works is in [the design note](../docs/design/simulator.md). This is the record of its choices
and its results.

## One checker for every workload

A search for dependency cycles needs data that spells out its own history, as lists do. Predicates,
deletes, bulk statements and savepoints do not. Instead of an invariant for each workload, the
commits are replayed on a plain map in the order of their timestamps, and every read must be
explained. The timestamps are only a hint, since any order that explains the reads and agrees with
real time proves strict serializability. A workload of random statements could therefore be added
with no new checker. The search for cycles stays, because it relies on nothing that the system
reports about itself.

## Cheap seeds

In simulation, waiting costs almost nothing but work costs real time, so clients run flat out only
around each fault. A seed is then about 22 simulated seconds and 0.2 s of one core (80 seeds in 14.9
s, release build, on a busy machine). The profile is flat: no function has 5%.

## Bugs

Seeds name runs of the code as it was then. Most of these are also set up by hand, in
`crates/worker/tests/transactions/regressions.rs` or beside the fix; the tests of bugs 1, 2 and 6 to
11 were seen to fail without their fixes. The seeds of 14 and 18 passed with only their fix added.
Bugs 16 to 19 got their scenarios [later](weak-fault-tests.md).

| | seeds | symptom | cause | fix |
| --- | --- | --- | --- | --- |
| 1 | 2804 | **Both copies of a segment damaged by one flipped bit.** | The bit flipped between writing and shipping, and the standby took the file unchecked. | A file is checked before it gets its name. |
| 2 | by reading | **A dropped table read as empty**, by a snapshot that had outlived its gateway's lease. | A slice with no before-images dropped the table without moving its horizon. | The horizon moves first, so the read gets `72000`. |
| 3 | 27288 | **The council stopped for good**, with all its members up. | A fence deposed a leader with a vote forged in the fencer's name. When the fencer led and was shown that vote, Raft neither stepped down nor committed, and its heartbeats blocked every election. | Such a vote names nobody. |
| 4 | 319, 467 | After a power cut that one worker did not survive, a slice never served again. | The witness's tail named files that were on the disk, but not yet in the recovered state. | They are taken as complete. The `fallback` crate's own fault tests found this at the same time. |
| 5 | 3053 | The same, once in 12,000 seeds. | The standby had been promoted after the file was shipped, and really lacked it. | The witness gets such an entry only after the standby has taken it. |
| 6 | 1437, 2375 | A transaction saw half of another before failing. | It had been taken for an orphan and lost its locks on one slice, and then locked newer rows on another. | On meeting newer rows it confirms its locks: see below. |
| 7 | 159 | `40001` for a healthy transaction when one worker could not reach its gateway. | The worker took the gateway for dead. | It asks through its peers too. |
| 8 | 903, 1465 | Writes stood still for as long as one worker could not reach the council. | It needed the council as its witness, or to replace one. | It asks through a peer. |
| 9 | 600, 507 | The faulty worker won the only copy of a slice. | The leader believed the suspicions of a worker that could send but not receive; and an earlier eviction outweighed the number of disputes. | The reporter must answer a ping; an earlier eviction only breaks ties. |
| 10 | 931 | With two down, `58000` took 12.5 s. | A catalog change held up every snapshot for 4.5 s while it checked its reads on the dead slice, and then the request waited its own 8 s. | Requests share what is known of an outage, and a catalog change first sees that its slices answer. |
| 11 | 204, 1961 | `check` reported a damaged file for ever. | Only a query's read started a repair. | A comparison reads and repairs every file. |
| 12 | 42737 | As 10, through another gateway. | That gateway had seen nothing of the outage. | The wait for the snapshot counts too. |
| 13 | 34853 | Recovery replayed a batch that had been trimmed long before, and reported damage. | In a reused log file, a write tore just after the marker, which the checksum did not cover. | It does. |
| 14 | 66265 | A worker that was cut off from its peers won a slice without the council's usual wait, and then died. | Its suspicion from an outage that had just ended was taken to have lasted since then. | A suspicion names its outage. |
| 15 | 201042, 205122, 205491 | `40001` for a healthy transaction while one worker could hear nobody. | The worker mistook its own failure to receive for the gateway's silence. | A peer, or most of the council, must say that they cannot hear the gateway either. |
| 16 | 207077 | Recovery reported damage after failed syncs and a power cut. | It had deleted old log files on the strength of a batch that was only in the page cache. | It syncs that batch first. |
| 17 | 318604 | Replacing a paused leader took 3.03 s. | A member had been fenced at start-up. Its term was asked for only when it next spoke, as the new leader, so the fence deposed it. | The term is asked for as soon as it answers. |
| 18 | 419771 | After two power cuts and a lost disk, a slice waited for the lost worker. | [Equalizing the logs](witness.md#after-a-power-cut) asked the peer for a file that a compaction had dropped, and gave up. | It uses the one on its own disk. |
| 19 | 54520 | **A dropped table read as empty** under a lock, by a gateway that had been paused for 35 s. The transaction then failed. | Locks give the newest rows whatever the snapshot, so the fix of 2 did not cover them. | A lock on newer rows checks the catalog. |
| 20 | 86001 | With two down, `58000` took 10.1 s. | As in 10 and 12, a wait for a catalog change came before the request's own 8 s. | A request is refused after [4 s without heartbeats](failure-detection.md#slow-is-not-down). |
| 21 | 1000184, 1002498 | `40001` blamed a silent gateway for what was a conflict. | The council's decision was lost with its leader, and the repeated proposal found only an abort. | The reason is worked out again. |

The very first seed also hung, on a lock that a worker took twice, which had been fixed by the time
it was traced.

## Lost locks, without a clock

A transaction can lose its locks without knowing it, if a slice takes it for an orphan and aborts
it. The first fix of bug 6 confirmed a transaction's locks with its slices, unless less than 500 ms
had passed with no update from the council. That left a hole: within that time, both copies can
restart and a rival can commit before the update arrives. Always confirming would close the hole,
but would add a round trip to nearly every basket while it holds a hot row. Instead, such an abort
now raises the version of the council's map before the locks pass on, as a change of roles always
did, and every timestamp comes with that version. Suppose that a gateway has seen a timestamp as
late as the rows that it is about to show, and that the version is unchanged. It then knows that
none of its locks went to the writers of those rows. That is nearly always true of a busy gateway,
so the common case sends nothing.

## Where the simulator was changed instead

- **Seed 94.** A bulk insert succeeded and was rolled back to a savepoint; another transaction
  inserted one of its keys and committed first. Strictly, the insert had read that the key was
  vacant. Keeping that would mean a lock for every row, or a conflict with any write to the table.
  It became a documented limit, until it was [fixed as a bug](bugs/bulk-insert-keys-not-read.md).
- **Seed 971.** A last copy restarted after its witness had lost its disk. Nothing can tell that
  from an old disk, so the simulator now vouches, as an operator would, after 30 s, and only for a
  last copy witnessed by the disk that it destroyed.
- **Seed 1140.** A 3 s sync from one round was still under way in the next, which expected healthy
  disks. Rounds now wait for slow syncs and messages to end.
- **Seeds 7, 14, 17.** Replacing a table that others can read may conflict. The client had wrongly
  expected it never to.
- **Seed 4490.** A transaction got `40001` because the one from which it had [borrowed a
  row](early-lock-release.md) lost a deadlock in its commit. It cannot commit a row computed from
  one that never was, so the test was wrong to allow no such failure. The first excuses, by overlap
  in time and keys, were [too loose](fault-tests.md#changes-to-fault-tests). Now a slice must have
  lent to this very transaction, from one whose commit did fail, for a reason that is itself
  allowed. That happened to 21 transactions in 20,000 seeds.

## Does it notice?

The planted early acknowledgement was first caught in 2 seeds of 300. It still waited until the
standby had received the entry, and that reply nearly always comes after the sync. When it waits for
nobody, it is caught in 9 of 100. The other planted bugs gave wrong answers or cycles this often:
serving before catch-up, 22 of 300 (most seeds trip an assertion first); skipping the read check,
159 of 200; skipping an undo, 184 of 200; accepting an old epoch, 5 of 300.

Serving before catch-up later fell to 1 seed in 600, because 468 of them ended in an assertion of
storage first. That bug did two things: a stale copy answered, and a returning copy skipped its
backlog. The second is what sets off assertions, so it is now a bug of its own, which the tests of
`fallback` must catch. Clients see the first in 38 seeds of 100.

Seventeen more rules were then switched off, one at a time, for up to 400 seeds each. Ten were
caught. A scenario was added for a deposed leader that issues timestamps, which made eleven. These
six were not, so 400 seeds say nothing about them:

- confirming that a copy is still the primary before it resolves an orphan as aborted;
- refreshing the map before a transaction reads its own writes;
- noticing that a slice has lost a transaction's earlier requests;
- fencing an epoch when a witness reports how far the log reaches;
- discarding an acknowledgement when the epoch changed during its sync;
- refusing late requests of a finished transaction.

Each has since been planted, and is caught by [a scenario of its own](weak-fault-tests.md).

## Totals

| code, by the numbers of the bugs fixed | seeds | failed |
| --- | --- | --- |
| the first version | 3,000 | 20 |
| after 4, 6 and 10 | 2,500 | 5 |
| after 7, 8 and half of 9 | 3,000 | 0 |
| with late tasks and random statements | 2,500 | 4 |
| after 9 and 11 | 8,000 | 1 |
| after 1 and 2, with more races | 12,000 | 1 |
| after 5 | 15,000 | 2 |
| after 3 | 10,000 | 1 |
| after 12 and 13 | 12,000 | 1 |
| the same with slight changes, from seed 200,000 | 12,000 | 4 |
| after 14 to 16, from 300,000 | 40,000 | 1 |
| after 17, with second crashes after a power cut of every node, from 400,000 | 24,000 | 1 |
| after 18, with early lock release (`d1b40b9`), from 0 | 30,000 | 1 |
| with seed 4490 excused (`2b6136b`) | 43,500 | 1 |
| after 19 (`0682c48`), seeds 0 to 99,999 | 100,000 | 1 |
| after 20, with commits decided by the council, from 1,000,000 | 10,000 | 3 |
| after 21, with `unchanged`, from 1,010,000 | 20,000 | 0 |
| `f4fda95`, from 2,000,000 | 12,000 | 0 |
| with the third copy, after the rearrangement, from 100,000 | 10,000 | 1 |
| after seed 104421 was fixed, from 201,000 | 11,800 | 1 |
| after seed 217256, from 303,000 | 18,000 | 1 |
| after seed 305147, from 403,000 | 18,000 | 1 |
| after seed 404775 (`98881fb`), from 503,000 and 600,000 | 38,000 | 0 |

The first six rows start at seed 0, and the next three at 20,000, 40,000 and 60,000. The 100,000
took 12 minutes on 32 cores, for 616 simulated hours. They had no wrong answer and no lost write;
their one failure was bug 20. The three failures after them all looked like bug 21. **The present
commit protocol has had only the last eight rows.** One more sweep on it was stopped uncounted, with
no failure, when it had grown to 20 GB: the simulator keeps some memory from every run, so sweep in
batches of a few thousand. The experiment of switching rules off has been repeated only in [the
model](model.md).

The four failures in the last five rows gave no wrong answer and lost no write. Three were races
around the third copy, and are in [its entry](third-copy.md#what-failed). In seed 305147 a disk was
full for 106 ms, between two measurements, so a bulk write that it refused was not sent again. A
refusal now counts as a measurement. The 5,000 seeds that the third copy had passed before were too
few: each of these showed about once in 15,000. The sweeps from 303,000, 403,000 and 503,000 each
had 400 seeds with a lossy machine and 400 with wrong evictions beside them, and those all passed.

## An earlier sweep

It ran new seeds of every kind, for 59 simulated hours, while [takeovers were being
mended](bugs/takeover-waits-for-a-deleted-file.md). No seed failed. It did not find those bugs,
which came from reading, and it is too small to find races as rare as the four above.

| code | from, in each range | ordinary | lossy | wrong eviction | small budget | damage | weak third copy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1b381ed1` | 7,100,000 | 1,080 | 108 | 270 | 270 | 270 | 240 |
| `d4161473`, before a rebase | 7,200,000 | 360 | 36 | 90 | 90 | 90 | 90 |
| `a70011ac` | 7,300,000 | 1,440 | 144 | 330 | 330 | 330 | 330 |

The ordinary seeds are consecutive. The other kinds are the first 30 of every 120, or for lossy
machines the first 12.

## A sweep beside the fixes

It ran 25,500 new seeds of every kind, for 245 simulated hours, and the code was mended as seeds
failed. None gave a wrong answer or lost a commit. Twelve had a refusal that was needless or late.

| code | from, in each range | ordinary | lossy | wrong eviction | small budget | damage | weak third copy | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `edc466de` | 8,100,000 | 7,560 | 840 | 840 | 840 | 720 | 720 | 3 |
| `0821a21b` | 8,400,000 | 4,320 | 480 | 480 | 480 | 360 | 360 | 6 |
| `1c2422f7` | 8,700,000 | 1,080 | 240 | 240 | 120 | 120 | 120 | 1 |
| `56c7bfb3`, before a rebase | 8,800,000 | 540 | 120 | 120 | 120 | 120 | 120 | 1 |
| `15373d51`, before a rebase | 8,900,000 | 2,160 | 480 | 480 | 480 | 480 | 360 | 1 |

The seeds of each kind are consecutive. All of these failures have been fixed.

| seeds | what happened |
| --- | --- |
| 8100204 | [`53100` from a disk that ran out within a file](bugs/disk-runs-out-within-a-file.md) |
| 10008100324 | [`40001` for a fill, beside a lossy gateway](bugs/fill-gives-up-on-a-live-gateway.md) |
| 8106565 | [`53100` although a third worker with room was up](bugs/full-candidate-hides-an-unheard-one.md) |
| 8401623, 8402495, 8403771 | `53100` from a mended disk, by a flaw in the first fix for 8100204 |
| 10008400128 | [`40001` for a silence that had ended](bugs/silence-is-held-against-a-later-transaction.md) |
| 50008400203 | [`58000` just before a catch-up ended](bugs/write-is-refused-during-a-catch-up.md) |
| 8401956, 8701068, 8800269 | [a refusal after just over the promised 10 s](bugs/refusal-waits-twice.md) |
| 10008900099 | [a lossy gateway took the council for down](bugs/stalled-gateway-blames-the-council.md) |

## The last sweep before `c70c74a5`

It ran 175,560 new seeds of every kind, for 1,610 simulated hours. None gave a wrong answer or lost
a commit. The protocols were still being mended, so **only the last row, of 32,000 seeds, ran on the
final code**. The row before it differs by three small fixes: a commit's last report names all its
positions, a write waits for a slow repair, and a bound query keeps its view. The lost commits that
were fixed meanwhile came from reading and from random transcripts of salvage, which these seeds
never run.

| code | from, in each range | ordinary | lossy | wrong eviction | small budget | damage | weak third copy | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `964e7cd6` | 9,000,000 | 16,200 | 1,800 | 1,680 | 1,680 | 1,680 | 1,680 | 3 |
| `85ab0cb0` | 10 and 11 million | 15,120 | 1,560 | 1,560 | 1,560 | 1,440 | 1,440 | 0 |
| `8fa27d18` | 12, 13 and 14 million | 31,320 | 3,240 | 3,240 | 3,240 | 3,240 | 3,240 | 3 |
| `a55b2c3f` | 15 and 16 million | 6,480 | 480 | 480 | 480 | 480 | 480 | 0 |
| `e1bd2daf` | 17 million | 7,000 | 600 | 600 | 600 | 600 | 600 | 2 |
| `85e9ff56` | 18 million | 5,600 | 480 | 480 | 480 | 480 | 480 | 1 |
| `9a0a9501` | 19 million | 15,400 | 1,200 | 1,320 | 1,320 | 1,320 | 1,200 | 0 |
| `8c7e36f5` | 20 million | 22,400 | 1,920 | 1,920 | 1,920 | 1,920 | 1,920 | 1 |

| seed | what happened | fixed |
| --- | --- | --- |
| 9002649 | [the checker missed an outage of 33 ms](weak-fault-tests.md) | yes |
| 9006727 | [`53100` from old reports of full disks](bugs/woken-survivor-believes-old-reports.md) | yes |
| 10009001111 | [a lossy gateway took the council for down](bugs/stalled-gateway-blames-the-council.md) | yes |
| 13006169 | [`58000` on a slow network](bugs/slow-network-hides-a-third-worker.md) | yes |
| 10013000782 | [`40001` for a fill, beside a lossy gateway](bugs/lossy-gateway-fails-a-fill.md) | no |
| 12010475 | a file arrived damaged, although no damage had been injected | yes |
| 17001023 | [`53100` after a pause, from a disk with room](bugs/pause-hides-that-a-disk-was-full.md) | yes |
| 10017000191 | [`58000` for a slice that served through a peer](bugs/serving-copy-is-taken-for-down.md) | yes |
| 18003693 | as 17001023, whose fix makes it pass | yes |
| 20013243 | [`40001` where `72000` was due](bugs/given-up-snapshot-looks-like-a-conflict.md) | later |

Seed 12010475 was a false alarm. A primary offers a new file to its standby while it is still
syncing it. Here a power cut at 13.026 s tore `slice-15/5-1-000022.parquet`, and the primary
restarted. At 13.838 s the other copy fetched that very file, found it damaged and discarded it, as
it should. No log entry ever named it. A worker gives out files that its state does not name on
purpose, since one may be the last good copy, and whoever takes a file checks it.

The checker took any damage that it had not injected for a failure. It now excuses a file that
arrives damaged if the simulated disk has reported tearing it, and no entry names it in the whole
run. The second condition keeps the rule as strict as it was for a file that is named without having
been synced. The test is `a_damaged_file_is_excused_only_if_it_was_torn_and_no_entry_ever_names_it`,
and the seed passes with the same run as before.

Somebody who had not written the change checked it, and found the old rule wrong and the new one as
strict. With the sync of new files or of fetched files left out, or a bit flipped in transit, 59 of
108 runs reported damage, and the new rule excused none of them. In 25 a torn file arrived, and each
time an entry had named such a file.

## A sweep of every kind

It ran 100,000 new seeds at `a2acb8a7`, for 813 simulated hours: 71,200 ordinary ones, and 2,400 of
each of the twelve other kinds, from 41,000,000 in each range. The protocols have not changed since.
Twelve failed. None lost a commit, and one answered wrongly.

| seed | what happened | state |
| --- | --- | --- |
| 41067811 | [`AS OF` lacked earlier commits](bugs/ended-tenure-dates-an-entry.md) | fixed |
| 41010543, 67041000639 | [`53100` beside a second fault](bugs/full-disk-refuses-beside-a-second-fault.md) | open |
| 41031667 | [`40001` for a fill](bugs/late-request-fails-a-fill.md), 0.3 s after a partition had healed | open |
| 41029677 | [no majority](bugs/worker-passes-on-its-own-outage.md), for a gateway on the council's side of a partition | fixed |
| 41008841 | the checker missed an outage of 40 ms | mended |
| 65041000169, and five more of its kind | no member ever led again | mended in the simulator |

**The missed outage.** One copy of a slice had been evicted, and the other's syncs began to fail.
The first took over before the next sample. A sample is now also taken when syncs begin to fail.

**The council that never led.** A member was moved, and every process died before a supervisor had
heard of it. The simulator's supervisors asked only the leader, so nobody started the new member. A
real one also asks each member for its seats, and now they do too. 2,600 seeds of the six kinds that
move nodes then passed, and so did all six of those. A second reader, a model, noted that they read
the members' memory whatever the network does. So they could hide a hang in which no member that has
the new seats can be reached.

**Supervisors that are cut off.** One now hears nothing from a member that is paused, is on a
machine that is away, or is cut off from any node of its own machine. Without a majority it also
starts only a move to its own machine. 200 seeds of interrupted healing then passed. The supervisors
still share one line to the leader, and one record of the seats.

**The two pinned seeds had stopped reaching their cases.** At `8c5037bc`, 41008841 and 65041000997
each passed with its fix taken out. Scenarios that force the two cases have taken their places.

## New seeds at `0c143543`

3,570 seeds passed, and none failed. They began 91 and 92 million past the first seed of each
regime. The 100,000 that were planned did not fit in the time.
