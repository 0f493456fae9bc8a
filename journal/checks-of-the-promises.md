# Each run of the check of the promises

[The check](../tests/promises/README.md) began with 29 scenarios of faults under load, which judge
52 of [the first 78 promises](../tests/promises/list.md) from what the clients sent and got back.
Every full run of those is listed, the bad ones too. Each was made once, on a release build and a
32-core machine that was idle unless its section says otherwise, by somebody who had written none of
the code that it checked. At `e762e96` it saw eleven promises broken. [Thirteen more
scenarios](#the-later-scenarios) judge six more promises, and [another six](#since-c70c74a5) judge
eight. [Five more](#at-88bcdc52) judge four.

| commit | seed | transactions | broken |
| --- | --- | --- | --- |
| `d585369` | 2701 | 502,163 | P51, in 2 scenarios of 29 |
| `94d62cc` | 5813 | 519,940 | none |
| `f715455` | 7349 | 532,415 | P51, in 1 scenario of 29 |
| `2c87bf0` | 9127 | 438,485 | none, but P51 in further runs |
| `a82520d` | 4177 | 459,779 | none |
| `67d7297` | 8363 | 480,707 | none |
| `1c66560` | 6079 | 494,088 | none |
| `1c2422f` | 3571 | 421,434 | none |
| `964e7cd` | 7841 | 479,337 | none |
| `ae2ddff` | 2953 | 462,640 | P57, in 1 scenario of 29 |
| `a55b2c3` | 7523 | 468,692 | none |
| `e1bd2da`, debug | 3319 | 335,931 | P50 and P51, in 1 scenario of 29 |
| `e1bd2da` | 3319 | 377,761 | P50 and P51, in 1 scenario of 29 |
| `8c7e36f` | 6661 | 400,461 | none |

## `d585369`

No commit was lost, no answer was wrong, nothing hung, and every error was one that its fault
excuses. In `long-partitions` and in `three`, one small write each waited 3.3 s and 3.01 s for a
partial partition, where 3 s is promised. By the logs, each of a gateway's channels to a worker
finds its own way round the broken link, and that of commits took 3 s to do so.

## `94d62cc`

All 52 promises were kept in all 29 scenarios. Under a tolerated fault the longest small write
waited 2.8 s, and the longest read 1.6 s, both in `partial`. Nothing had been done about the slow
way round a broken link, so this run does not show that it is fixed.

The tests that the fixes changed were also read by somebody who had not changed them. Two checks are
looser than they could be. The simulator excuses `TargetUsed` for a fill that creates its table
without proof that a rival looked for the name. The benchmark excuses `58000` throughout the phase
in which it crashes every node, even once service has resumed. It has since been made to excuse only
attempts that began before that.

## `f715455`

No commit was lost, no answer was wrong, nothing hung, and every error was one that its fault
excuses. In `partial`, one small write waited 3.1 s, where 3 s is promised. It was sent just after
its gateway's machine was cut off from two others. By the logs, most heartbeats had found a way
round within 1.5 s, but that gateway's channels for commits took from 2.6 to 3.1 s. This is the bug
of the first run, for which nothing had been done.

## `2c87bf0`

All 52 promises were kept in all 29 scenarios. Under a fault for which 3 s is promised the longest
small write waited 2.4 s, and in the eleven partial partitions 2.2 s.

One clean run says little about the slow way round, so that was tried further, on two cores of a
busy machine. Its case passed six times of six, but `partial` broke P51 in three runs of six. [The
bug's page](bugs/detour-is-found-late.md) has the waits.

## `a82520d`

All 52 promises were kept in all 29 scenarios, although builds ran beside them and the load average
was mostly from 60 to 120. These were the longest small writes:

| fault | seconds | promised |
| --- | --- | --- |
| twelve partial partitions | 1.3 to 2.4 | 3 |
| a machine whose calls to others are dropped | 2.8 | 3 |
| two stalled disks | 2.2 and 2.5 | 3 |
| killed workers | 0.96 once, and otherwise up to 0.4 | 1 |

The run before was clean too, so this one does not prove that the slow way round is fixed. The
further runs of `partial` on two cores were not repeated. Nor were the later scenarios, so it says
nothing of `salvage`, of wrong clocks, or of two peers whose disks hang in turn.

## `67d7297`

All 52 promises were kept in all 29 scenarios. The machine was not reserved for the check, and the
load average, with its own share, was from 38 to 72. These were the longest small writes:

| fault | seconds | promised |
| --- | --- | --- |
| eleven partial partitions | 1.3 to 2.2 | 3 |
| a machine whose calls to others are dropped | 2.8 | 3 |
| three stalled disks | 2.2 to 2.4 | 3 |
| a machine that loses packets and then dies | 1.9 to 3.7 | 10 |
| killed workers | up to 0.4 | 1 |

Dropped calls again came within 0.2 s of the limit. The later scenarios were not part of this run.

## `1c66560`

All 52 promises were kept in all 29 scenarios. The machine was not reserved for the check, and the
load average, with its own share, was from 39 to 126. These were the longest small writes:

| fault | seconds | promised |
| --- | --- | --- |
| eleven partial partitions | 0.8 to 2.0 | 3 |
| a machine whose calls to others are dropped | 2.4 | 3 |
| workers, council members and a gateway paused together | 1.8 and 2.7 | 3 |
| two stalled disks | 2.4 each | 3 |
| a machine that loses packets and then dies | 1.9 to 4.3 | 10 |
| killed workers | up to 0.3 | 1 |

The later scenarios, `hung-disk` among them, were not part of this run.

## `1c2422f`

All 52 promises were kept in all 29 scenarios. Other work ran beside them, and the load average,
with the check's own share, was from 225 to 384. These were the longest small writes:

| fault | seconds | promised |
| --- | --- | --- |
| twelve partial partitions | 1.3 to 2.0 | 3 |
| a machine whose calls to others are dropped | 2.7 | 3 |
| workers, council members and a gateway paused together | 1.9 and 2.1 | 3 |
| two stalled disks | 2.3 each | 3 |
| a machine that loses packets and then dies | 1.4 to 2.7 | 10 |
| killed workers | 0.9 in `wide`, and otherwise up to 0.3 | 1 |

Small writes waited up to 3.5 s in `torment`, where one machine suffers fault after fault, and in
`survivor`, where the second copy is lost too. The check sets no limit of 3 s for either. The later
scenarios were not part of this run.

## `964e7cd`

All 52 promises were kept in all 29 scenarios. Of the transactions, 431,032 committed and 718 were
left in doubt. A test suite ran beside the check, and so did a build for the first minute. The load
average, with the check's own share, was from 25 to 86. These were the longest small writes:

| fault | seconds | promised |
| --- | --- | --- |
| twelve partial partitions | 1.0 to 1.8 | 3 |
| a machine whose calls to others are dropped | 2.3 | 3 |
| a machine cut off in `long-partitions` | 1.4 and 2.6 | 3 |
| workers, council members and a gateway paused together | 2.8 twice | 3 |
| two stalled disks | 2.3 each | 3 |
| a machine that loses packets and then dies | 1.2 to 3.0 | 10 |
| killed workers | up to 0.2 | 1 |

Both joint pauses came within 0.2 s of the limit, where they took 1.9 and 2.1 s in the run before.
One run does not show whether that is chance. A small write waited 3.2 s in `two-down` while two
workers of a cluster were paused, for which the check sets no limit of 3 s. The later scenarios were
not part of this run.

## `ae2ddff`

Of the 52 promises, 51 were kept in all 29 scenarios, and P57 was broken in `long-partitions`. No
commit was lost, no answer was wrong, and nothing hung. Of the transactions, 417,883 committed and
706 were left in doubt. Builds were still running when the check began. The load average, with the
check's own share, was from 16 to 113.

**P57.** `understudy check` failed for slice-3 with "the copy on worker-0 could not be read: the
connection to worker-0 broke". It found no difference, and the other slices agreed, but this slice's
copies were never compared. The scenario's disks are gone, and it was not run again.

The command ended 4.5 s after a partial partition between the slice's two workers had healed. No
worker logged anything in that time. The cause is inferred from the code and the times, since the
end of a connection is not logged:

- worker-2's `Bulk` channel to worker-0 had gone through a proxy since 19:18:03.06. Such a
  connection tries the direct way 5 s after its last try, and a try that fails takes 3 s. The first
  try after the healing was thus due at 19:18:40.06, and the command had failed by 19:18:40.26.
- When the direct way works, the proxied connection ends at once. Only the `Queries` channel waits
  for its calls, and the request for the standby's digest goes by `Bulk`.
- `compare` asked for the digest once. The command's second round covers slices that nobody reported
  on, and not those that gave an error.

So `understudy check` could fail needlessly in the seconds after a partition healed. None of that
code had changed since `964e7cd`. It has [since been fixed](bugs/check-gives-up-after-one-call.md):
a comparison whose call is lost starts afresh. A simulated scenario that loses the call gave the
same message before the fix, and passes with it. `long-partitions` was not run on the fix.

These were the longest small writes:

| fault | seconds | promised |
| --- | --- | --- |
| eleven partial partitions | 1.2 to 2.1 | 3 |
| a machine whose calls to others are dropped | 2.2 | 3 |
| workers, council members and a gateway paused together | 1.9 and 2.0 | 3 |
| three stalled disks | 2.5 to 2.6 | 3 |
| a machine that loses packets and then dies | 1.5 to 4.2 | 10 |
| killed workers | up to 0.4 | 1 |

The later scenarios were not part of this run.

## `a55b2c3`

All 52 promises were kept in all 29 scenarios. Of the transactions, 423,119 committed and 660 were
left in doubt. The machine was reserved for the check, but had been busy until just before. The load
average, with the check's own share, was from 57 to 116. These were the longest small writes:

| fault | seconds | promised |
| --- | --- | --- |
| eleven partial partitions | 1.4 to 2.2 | 3 |
| a machine whose calls to others are dropped | 2.5 | 3 |
| workers, council members and a gateway paused together | 1.9 and 2.8 | 3 |
| two stalled disks | 2.1 and 2.4 | 3 |
| a machine that loses packets and then dies | 1.1 to 2.8 | 10 |
| killed workers | up to 0.3 | 1 |

Small requests waited up to 3.6 s in `survivor`, `mixed` and `two-down`, while a second worker or
the council's majority was lost. The check sets no limit of 3 s for those.

P57 was kept in `long-partitions`. The run before failed there by an accident of timing, so this one
does not prove the fix. The later scenarios were not part of this run.

## `e1bd2da`

The first attempt started no scenario, because the release build was missing. The check was then run
once on a debug build, and once on the release build when that was ready. Neither had the machine to
itself: each scenario had four cores where it needs six, and builds shared them. The load average
reached 654 in the first run, and was from 383 to 862 in the second.

In both, no commit was lost, no answer was wrong, nothing hung, and every error was one that its
fault excuses. Of the 52 promises, 50 were kept. **P50 and P51 were broken in `wide`**, which has 40
workers. These were its longest small writes, in seconds:

| fault | debug | release | release, eight cores | promised |
| --- | --- | --- | --- | --- |
| none yet (and the median) | 0.9 (0.38) | 0.9 (0.26) | 0.3 (0.10) | |
| ten killed workers | **1.3** | **3.2** | 0.5 | 1 |
| a power cut of one machine | **3.7** | **4.2** | 1.7 | 3 |
| a machine that is cut off | **4.4** | under 3 | 2.5 | 3 |

The records point to a lack of processor time. Writes took up to 0.9 s before any fault. In the
release run the ten killed workers' ends were logged over 1.9 s, and the slow writes of the power
cut came as the machine's ten nodes started again, when the council also elected a new leader. To
test that, `wide` was run once more on eight cores, which were still 94% busy. It kept every
promise. That supports the explanation, but does not replace a run on an idle machine. None was
made of this commit, but [one was of `8c7e36f`](#8c7e36f), where `wide` kept both promises.

In the other 28 scenarios of the release run, the longest small write took 0.8 s for killed workers,
2.8 s for a partial partition, and 5.4 s for a machine that loses packets and then dies.

## `8c7e36f`

All 52 promises were kept in all 29 scenarios. Of the transactions, 360,864 committed and 691 were
left in doubt. The machine was reserved for the check, but had been busy until just before. The load
average was 31 at the start and 38 at the end, when that of the last five minutes, with the check's
own share, was 87. These were the longest small writes:

| fault | seconds | promised |
| --- | --- | --- |
| twelve partial partitions | 1.3 to 2.2 | 3 |
| a machine whose calls to others are dropped | 2.7 | 3 |
| workers, council members and a gateway paused together | 1.8 and 2.0 | 3 |
| four stalled disks | 2.2 to 2.6 | 3 |
| a machine that loses packets and then dies | 2.1 to 2.7 | 10 |
| killed workers, outside `wide` | up to 0.4 | 1 |
| `wide`: ten killed workers | 0.5, and a read 0.6 | 1 |
| `wide`: ten paused workers | 2.4 | 3 |
| `wide`: a power cut of one machine | 1.9 | 3 |
| `wide`: a machine that is cut off | 2.9 | 3 |

So `wide` kept P50 and P51, which it broke on a busy machine at `e1bd2da`. That fits a lack of
processor time, but the commit and the seed differ too, so it is no proof. The cut-off machine came
within about 0.1 s of the limit, which leaves little room for other load.

Small writes waited longer where both copies were out of reach: 7.0 s in `pairs`, when a worker
returned alone on an old disk, 4.5 s in `survivor`, and 3.3 s in `two-down`. The check sets no limit
of 3 s for those. The later scenarios were not part of this run.

## The later scenarios

They were first run on `2c87bf0` with seed 1, on a busy machine. No answer was wrong, and nothing
hung. They showed three bugs:

- **P67.** `salvage` lost a commit that had been acknowledged 20 ms before the salvaged copy
  stopped, although it spoke only of later ones.
- **P35.** A gateway whose own clock was behind refused a recent `AS OF` as being in the future.
- **P53.** A hung disk held up a small write for 5.8 s, because the peer's own disk had hung a few
  seconds before, and a worker blames no other for 10 s after that.

Small writes also waited from 3.3 to 4.7 s in `secure`, `clocks`, `one-port` and `requests`. The
machine's load average was over 500, so those runs settle nothing about P51.

`plant.py` caught all of its 29 errors. A system without credentials admitted the stranger in every
way but the two that need TLS.

### At `a82520d`

All thirteen were run once with seed 6421, one at a time on four cores of a busy machine. No answer
was wrong, no commit was lost unsaid, and nothing hung. Eleven showed nothing, among them `clocks`
and `hung-disk`, where the longest small writes took 2.1 and 2.6 s.

`salvage` and `two-workers` showed that the fix for P67 had brought [a needless
`72000`](bugs/salvage-fails-waiting-reads.md), which broke P44. With that fixed, both were run once
more, on a debug build. The error was gone, but each lost one commit, acknowledged 17 and 26 ms
before the salvaged copy stopped. That [cannot be avoided](bugs/cache-keeps-salvaged-rows.md) at a
fair price, and `salvage` now says so, but the check still held it to its former words. The check
was changed to excuse a quarter of a second more, if the warning has the new ones. By that rule the
same two records keep every promise.

`plant.py` then had 28 of its 29 errors caught. The other was none: it delayed a read of a table
that never changed again. It now picks a read whose table did, and that is caught.

### At `964e7cd`

All thirteen were run once with seed 9473, one at a time on four cores that a build shared. The
machine's load average was over 100 when they began. Every promise that they judge was kept. Of
169,661 transactions, 151,143 committed and 159 were left in doubt. The longest small writes took
2.6 s in `hung-disk`, 2.4 s in `secure`, 2.1 s in `clocks` and `requests`, and 2.0 s in `one-port`.

Some faults that no scenario has were then aimed at the latest fixes, once each, under the same
workloads and judge. They are not in the repository. No answer was wrong, no commit was lost, and
nothing hung.

| fault | what happened |
| --- | --- |
| Six times, nobody can call a gateway, which then pauses. | No error that is not excused. |
| Of three workers, one dies while another returns, and that one mostly pauses, dies or stops. | The same. |
| One worker is dead and one is full, and the other two are cut off from each other. | The judge reported 918 errors, having no excuse for two such faults at once. Of the small requests, only writes to the rows of the dead worker and the full one failed, with `53100`, which is right. |
| All threads but the heartbeats' are starved for 15 s, in workers or in the leader. Then every node pauses for 5 s. | No worker was evicted, so none was taken for one whose disk hangs. |

Without load, `salvage --yes` was run nine times while the only worker with the rows came back. It
spared them whenever that worker answered before it acted. Once it finished before a killed worker
had started, and gave the rows up as it had warned.

### At `e1bd2da`

All thirteen were run once with seed 3320, one at a time on eight cores that builds shared. The load
average was from 57 to 454. Every promise that they judge was kept. Of 209,888 transactions, 186,922
committed and 164 were left in doubt. The longest small writes took 2.5 s in `hung-disk`, and 2.1 s
in `clocks` and `secure`. They took up to 4.4 s where both copies were lost, for which the check
sets no limit of 3 s.

## A starved run of `bench faults`

`the_record_of_clients_under_faults_keeps_every_promise` failed once at a load average of 900.
During `old-disk` two `UPDATE`s got no reply in 2 minutes, worker-0 was shown as down, and the
council changed its leader 14 times. The logs were lost.

So its command was run four times, on a debug build and two cores, beside busy loops. Linux shares
the cores among sessions, and each loop had one, as did the whole system of 13 processes.

| busy loops | what happened |
| --- | --- |
| 48, from the start | It had not started after 5 minutes. It did so within seconds of the loops' end, and kept every promise. |
| 48, for 150 s from `old-disk` | 21 requests got no reply or a refusal. `start` took two slow workers for stopped after 10 s, which ended the run. The last check came a second after the loops' end, when one of them had not yet caught up. |
| 16, likewise | **Two `UPDATE`s got no reply in 2 minutes, a worker was not serving by then, and the leader changed 15 times.** |
| 48, in bursts of 1 to 8 s, with only `old-disk`, 8 times | Two transactions got `40001`, at moments when a gateway was taken for silent. Every node recovered each time. |

The third is the failure that was seen, and nothing hung in it. Both `UPDATE`s were of stock rows,
which the batch had locked. The batch was moving, but took 150 s where it takes 2: its three bulk
statements took 39, 22 and 81 s. The worker had caught up, been evicted for slowness, and caught up
again before the loops ended. The copies then agreed. No run lost a commit or gave a wrong answer.

The test thus needs more than the eighth of a core that it had. Nothing was changed for it.
Without the logs, it is not proved that the first failure had the same cause.

## Since `c70c74a5`

Somebody who wrote none of the code added P79 to P92 to the list, and six scenarios: `upgrade`,
`upgrade-away`, `past`, `summaries`, `racks` and `saturated`. Every run is below. They ran two at a
time on six cores, with the profile `timing`, while builds kept the machine's load average between
85 and 550. No limit on a wait was ignored. The old program in the upgrades was `c70c74a5`.

| commit | seed | scenarios | broken |
| --- | --- | --- | --- |
| `c70c74a5` | 9100 | `past`, `saturated` | P81 and P82, in `past` |
| `c70c74a5` | 9100 | `summaries` | It could not begin, since there was no `sources_as_of_start`. |
| `9a310e0f` | 9101 | `torment`, `riot`, `mixed`, `clocks`, `replace`, `backup`, `undo`, `requests` | none |
| `9a310e0f` | 9102 | `upgrade`, `upgrade-away`, `past`, `racks`, `saturated`, `foreign` | none |
| `9a310e0f` | 9103 | `upgrade`, `gateways`, `everything`, `past-budget`, `two-down`, `leader`, `hung-disk`, `wide` | none |
| `9a310e0f` | 9104 | `disks`, `pairs`, `planned`, `full-disk`, by an outside copy of the check | none |
| `9a310e0f` | 9105 | `salvage`, `two-workers`, `secure`, `redo`, `partitions`, `partial`, `lossy`, `machines`, `damage`, `survivor` | none |
| `9195e601` | 9106 | `summaries`, `torment`, `riot`, `backup`, `one-way`, `long-partitions`, `saturated`, `upgrade` | none |
| `9195e601` | 9107 | `summaries` and `past`, with the workloads *probe*, *bank*, *batch*, *small*, *catalog*, *past* and *summaries* | none |
| `9195e601` | 9108 | `workers`, `three`, `together`, `bad-disk` | none |

That is 50 runs of the new code, and 42 of the 48 scenarios. Of 672,629 transactions, 606,142
committed and 1,486 were left in doubt. `plant.py` had all of its 44 errors caught. `calm`,
`large-packets`, `detour`, `budget`, `pairs-past-budget` and `one-port` were not run. `9a310e0f` is
from before the one policy for retries and the new shares of the processor, so only the last three
rows check those. Data beyond memory and more than 40 workers still have no scenario.

**The old program shows that `past` can fail.** It gave 432 answers that contradicted another, and
167 that were inexact. That is [the known bug](bugs/as-of-moves-as-it-ages.md). `9a310e0f` answered
1,253 reads of 327 times without one, and the check allows no margin at all.

**The first `upgrade` was too easy.** In its shape, a new system has the same clusters as an old
one, so a program that formed them anew would have passed. From seed 9103 on it has a shape in which
they differ.

**`saturated`** had 50 analysts on three cores. Their median query took 1 s, and the slowest 10 s.
Small writes waited up to 0.7 s for killed workers and 2.1 s for the other faults. On `c70c74a5` it
was 0.6 and 2.0 s, so at this size the scenario does not tell the two apart.

### At `aedc8324`

Somebody who wrote neither the code nor the check ran each of these once, with the profile `timing`,
four at a time on sixteen cores. The whole test suite ran beside them, and the machine's load
average was from 50 to 803. No limit on a wait was ignored. The old program was `c70c74a5`.

| seed | scenarios | transactions | committed | in doubt | broken |
| --- | --- | --- | --- | --- | --- |
| 9201 | all 48 | 763,273 | 686,425 | 1,092 | none |
| 9202 | `torment`, `riot`, `mixed`, by an outside copy of the check | 66,237 | 58,800 | 203 | none |

Every scenario finished, and all 66 promises that the check judges were kept. Under faults for which
3 s is promised, the longest small writes took 2.8 s, in `racks` and `together`. They took up to
4.2 s under `torment`, and up to 4.8 s where both copies were down. The check sets no limit of 3 s
for those. `plant.py` was stopped after 45 s for lack of time. It had caught the first 29 of its 44
errors, and missed none.

**The changes to the check since `c70c74a5` were read too.** No limit, excuse or verdict of an
existing scenario was loosened, and no workload of one was changed. The one change to the judge's
rules takes a rebuild for a writer, whose `40001` is excused when its own gateway is struck, in an
outage, or with two workers down. Only `summaries` has rebuilds. `plant.py` now goes on without a
missing record, but still fails. These verdicts say less than they may seem to:

- **P47** is judged with 8 workers and 50 analysts. `docs/known-issues.md` has overloads that are
  still refused, so "kept" here does not mean that the promise holds at every size.
- **P13 and P15** have gained an exception in the list, for P86. It is said to be one that a client
  asks for, but only `sources_as_of_start` is a setting: a plain `REFRESH` has it too. *summaries*
  checks that a summary is one snapshot, and does not search for cycles.
- **P79** sets no limit on waits during the upgrade itself, which counts as an outage. The scenario
  also copies `clusters.json` to the operator's directory by hand.
- Without `--old`, the two upgrades are left out and the check still ends with 0. P79 and P80 then
  show as "not run".

### At `88bcdc52`

This commit has the new segments, compiled plans, exchanges by parcel, deferred and grouped syncs,
core leases and healing. Somebody who wrote none of that added P93 to P101 to the list, and five
scenarios: `healed`, `healed-and-back`, `half-healed`, `half-healed-leader` and `beyond-memory`.
Two to four scenarios ran at a time on six cores, with an optimized build, while the machine's load
average was from 63 to 245. No limit on a wait was ignored. The old program was `c70c74a5`.

| seed | scenarios | broken |
| --- | --- | --- |
| 9300 | `everything`, `workers`, `leader`, `damage`, `upgrade`, `upgrade-away`, `riot`, `gateways`, `torment`, `survivor` | none |
| 9300 | `disks` | P50: three small requests took 1.0 to 1.4 s |
| 9300 | `together` | P51: two took 3.0 and 3.2 s |
| 9302 | `beyond-memory`, `healed` | none |
| 9302 | `half-healed`, which then began with the fault of `half-healed-leader` and got no further | **P95: two slices stayed refused.** The last reads failed, which also counts against P1, P19, P20, P26, P27 and P57. |
| 9303 | `half-healed` | none |
| 9303 | `healed-and-back` | **P94**, for the leader's machine alone; P50: seven small requests took 1.0 to 1.4 s |
| 9304 | `disks`, `three`, by an outside copy of the check | none |
| 9305 | `damage`, `saturated` | none |

No answer was wrong, no transaction was seen in part, and no commit was missing from rows that could
be read. P94 and P95 were broken by [one bug](bugs/healed-leader-keeps-its-supervisor.md). Its fault
was then given a scenario of its own, so that the other faults of `half-healed` are reached. The
late requests came while four scenarios shared the six cores. That may explain them, but no run on
an idle machine has shown it. The other 34 older scenarios were not run, and there is still none
with more than 40 workers. `plant.py` had its six new errors caught, and was not given the others.
An outside check of an upgrade found no difference in 117 comparisons.

These runs came before that build was ready, on builds of branches:

| build | seed | scenarios | broken |
| --- | --- | --- | --- |
| healing alone | 9310 | `beyond-memory` | none |
| healing alone | 9310 | `healed-and-back` | P93 and P94, by the same bug. The second machine was never healed and so stayed off, which broke P54 and P57 too. |
| healing alone | 9311 | `half-healed` | none |
| healing alone | 9312 | `half-healed` | as with seed 9302 |
| `e79a38c3` and more work on short queries | 9301 | `everything`, `damage` | none |

**The first `half-healed` was too easy.** No worker went back, since each was rebuilt before its
peer was lost. The moved worker is now paused until then. With seed 9303 it went back all three
times.

**`beyond-memory` is small.** Each worker stores 134 MiB and has 128, and the disks are in memory.
Only five large queries were answered under its faults, one of them after 54 s, which is not far
from the 75 s of a hang. Without faults, such a grouping took 9 and 28 s on the busy machine, and 11
and 29 s at `76d2321a`.

**The faults that damage segments.** `damage` flipped 67 bits in `.segment` files with seed 9300. It
now cannot finish unless it has hit both a slice's segments and a third worker's files. An outside
copy of the check damages files of any name, so it still reaches them. Four outside cases look for
`*.parquet`, and find none. By reading, one would fail, one no longer waits for its merge, and two
delete nothing. With only that ending changed, all four passed. Their successors in
`tests/system/lost_files.rs` were read, and not run. Each requires that it finds segments, but they
differ:

| case | stricter | looser |
| --- | --- | --- |
| a copy that lacks files | | It reads only once every node serves, so it would miss a wrong answer before then. |
| a file that is damaged on the survivor | It kills the survivor, and checks every value. | It never reads while the damaged survivor runs. |
| truncating a table that lacks a file | | It does not wait for merges, and ignores a deletion that fails. |
| the same after a salvage | `salvage` must name the need to truncate. | |

All four allow 180 s, where the cases allow 10 to 40.

### At `00ac1627`

This commit has the fix for P94 and P95. Somebody who wrote neither the code nor the check made
these runs, with an optimized build, four at a time on sixteen cores. The whole test suite shared
the machine for much of the first, and outside cases shared its cores for the first third. The load
average was from 129 to 892. No limit on a wait was ignored. The old program was `c70c74a5`.

| seed | scenarios | transactions | committed | in doubt | broken |
| --- | --- | --- | --- | --- | --- |
| 9400 | all 53 | 791,579 | 712,607 | 1,196 | **P50**, in `saturated` |
| 9400 to 9403 | `saturated`, once with each | 37,910 | 36,386 | 61 | none |
| 9404 | `healed`, `healed-and-back`, `half-healed`, `half-healed-leader` | 47,995 | 43,535 | 73 | none |

Every scenario finished. No commit was lost, no answer was wrong, no transaction was seen in part,
and nothing hung. The full run kept 69 of the 70 promises that the check judges. `plant.py` was not
run.

**P50.** When two workers were killed, two small writes took 1.0 and 1.1 s, where under 1 s is
promised. Both committed. In the four further runs, the longest write under a kill took 0.7 s. The
busy machine may explain the miss, but no run was made on an idle one, and `88bcdc52` missed P50
too, in two other scenarios.

An outside check of an upgrade found no difference in 117 comparisons. Of 188 outside cases of fixed
bugs, **187 passed and one failed**: that of a file which is damaged on the survivor looks for
`*.parquet`, and stops when it finds none. Three that passed look for the same ending, so those
passes say little. With only the ending changed, all four passed within their own limits.

**Five changes to tests were read,** and none of those tests was run. Two are as strict as before:

- **`b360584d`, `stopping.rs`.** No assertion or limit changed. The statement again takes the
  product of two lengths inside one call of `translate`, so only that function's checkpoint can stop
  it. One that ends before it is stopped still fails the test.
- **`8273891b`, `hung_disks.rs`.** The one failed write must now be to the log. The worker must
  still restart with no crash noted. A failed save of the council's mark is retried by design, so
  the old test could fail wrongly. Other files no longer get the failure, as they did by chance.

Three are not, or not wholly:

- **`07094bbc`, `evicted_copies.rs`, is stricter on the product, and proves less of itself.** Both
  old schedules must still keep the commit, and so must two new ones that lose the answer. But only
  the new ones must catch the planted bug, so nothing shows that the old ones can fail. The commit's
  subject says "every time", where `catches` asks for one seed of eight.
- **`9fcc5fd2`, `lost_files.rs`, only tightens, but its tests are still looser than the outside
  cases.** The second now reads while the damaged survivor runs. The other gaps in the table above
  remain. The first two tests read only once every node serves, so they would miss a wrong answer
  during recovery. The third does not wait for merges, and ignores a deletion that fails. All allow
  180 s, where the cases allow 10 to 40.
- **`b188b214`, `takeover.rs`, is looser.** Five writes had 600 s in all, and now have 300 s each,
  or 1,500 s. Only a single write of 300 to 600 s is newly caught. The limit was raised because the
  test failed, and [the slowness](bugs/slow-network-hides-a-third-worker.md) was not fixed. The
  assertion against `NoSecondDisk` is unchanged.

One change to the product followed that check. In one run of the system tests in three, `restart`
gave up just after the worker that it awaited had been healed. It now polls once more after healing
ends. Why that poll missed the worker was not found. The check was not run again.

### At `9c741f77`

This commit has resizing, incremental views and incremental backups, but no policies. Somebody who
wrote none of that added P103 to P109 and P112 to P121 to the list, and the scenario `series`. Two
to five scenarios ran at a time on eight cores, with a development build and `--pace 0.3`, while the
machine's load average was from 200 to 420. **Waits were ignored, so these runs say nothing of P50
to P53.** The old program was `c70c74a5`.

| seed | scenarios | broken |
| --- | --- | --- |
| 9701 | `tallies`, `summaries`, `backup`, `upgrade`, `upgrade-away`, `mixed`, `torment`, `riot`, `resized-peer` | none |
| 9701 | `resized`, `resized-destination`, `resized-everything` | none by the verdict, but their logs show the bug of P102 |
| 9701 | `resized-source` | **P102: five requests got `58000`.** |
| 9701 | `beyond-memory` | **P96: a grouping got `53200`.** |
| 9702 | `series` | none |
| 9703, 9704 | `series`, `tallies` | none |
| 9705, 9706 | `resized`, with only *probe* and *bank* | none |
| 9707 | `resized` | none |
| 9708 | `resized` | **P102: workers that were not to move were restarted.** |

That is 23 runs, and 15 of the 60 scenarios. Of 114,973 transactions, 103,966 committed and 719 were
left in doubt. No commit was lost, no answer was wrong, and nothing hung. An outside check of an
upgrade found no difference in 117 comparisons.

`beyond-memory` with seed 9701 was run once more on a release build of `5ecab4d9`, and kept P96.
That does not show the cause to be gone, since a seed fixes no timing. Nor does a later attempt on
`c6043cb0`, in which two gateways ran the grouping and the join of 1.6 million rows side by side for
five minutes, while one worker after another was killed or paused. All 77 answers were right.

**P102. A system's first resize can kill most of its workers at once.** It did in five runs of nine,
and in at least two it killed all eight. They start again within a few seconds, so requests mostly
just wait, which was not judged. In `resized-source` the source was destroyed before a peer had
confirmed its copy, and that slice was refused. The cause was found by reading:

- `System::with_machines` calls `System::new`, which reads the seats from the disk. If the machine's
  own member has already saved the first roster, that puts the new shares into the topology.
- It then puts back the supervisor's seats, which have no roster, but keeps those shares. So the
  workers are numbered anew, and the supervisor kills those that seem to have lost their seats.

The logs agree: the workers that were killed are those of the source and of every later machine.
From seed 9705 on, `resized` requires that the workers which stay keep their processes.

**P96.** A grouping of 1.6 million texts of 128 bytes ran for 32 s beside a large join, through two
kills and a pause. It then needed 53.6 MiB, and could have 53.4. It was the only grouping that the
run sent. Alone and without faults, one of that size was answered twice of twice. It resembles [an
earlier failure](bugs/grouping-by-wide-keys-does-not-spill.md), in which a shuffle's buffers filled
while one worker was slow. But the attempts are not logged, so neither the cause nor whether it is
new is known.

**`series` can fail.** With the time of any one of a run's four restores moved by 0.2 s, either way,
the check found an anomaly. `plant.py` had its six errors for P110 to P112 caught, and was not given
the others. The backups are small, so some may have ended before their fault began.

### After the fix of the first resize

A development build with `fba20bd0` and the four changes for [the wide day](wide-day.md) ran four
scenarios at a time on twelve cores, with `--pace 0.3`. The load average reached 330, so **waits
were ignored.**

| seed | scenarios | broken |
| --- | --- | --- |
| 9721 | `detour`, `one-port`, `partial`, `resized` | none |
| 9722, 9723 | `resized` | none |

Of 32,204 transactions, 29,672 committed and none was left in doubt. No resize restarted a
bystander. The longest write during a fault took 2.1 s. `9c741f77` also passed the first three
scenarios with seed 9721, on a quieter machine, and its longest took 2.4 s.

### At `b36e493c`

Somebody who wrote none of the code ran a development build with seed 9801 and `--pace 0.3`. Four
scenarios ran at a time on twenty cores, and up to seven during a diagnosis. The load average was
from 85 to 404 when read. **Waits were ignored, so these runs say nothing of P50 to P53.**

- **48 scenarios broke nothing:** `resized`, `resized-source`, `resized-destination`,
  `resized-peer`, `resized-everything`, `series`, `tallies`, `upgrade`, `upgrade-away`,
  `beyond-memory`, `mixed`, `torment`, `riot`, `wide`, `one-port`, `partial`, `everything`,
  `backup`, `secure`, `summaries`, `machines`, `planned`, `partitions`, `replace`, `disks`,
  `detour`, `salvage`, `damage`, `past-budget`, `two-workers`, `foreign`, `racks`, `past`,
  `survivor`, `redo`, `leader`, `clocks`, `hung-disk`, `two-down`, `pairs`, `three`, `workers`,
  `undo`, `requests`, `full-disk`, `together`, `bad-disk`, `lossy`.
- **Four did not finish, and have no verdict:** `healed`, `healed-and-back`, `half-healed`,
  `half-healed-leader`.
- **Eight were not run,** for lack of time: `calm`, `gateways`, `long-partitions`, `one-way`,
  `large-packets`, `budget`, `pairs-past-budget`, `saturated`. Nor was `plant.py`.

**The check as committed fails in all four healing scenarios.** It could not parse `status --json`,
whose standard error it mixes with the output. Each was run once more, with the same seed and a copy
of the check that keeps the two apart and logs them. In 54 calls, spread over all four, `status`
exited 0 with valid JSON, but warned like this: `council-1 refuses this process: operator wanted
council-1, and this is operator`. By reading, the cause is the signpost of `9c741f77`: a supervisor
now answers on the port that a moved member has left. The known issues list that warning only for
`resize`. These four runs broke nothing. Neither the warning nor the check has been fixed.

In the 52 runs that finished, 269,483 of 302,639 transactions committed and 1,357 were left in
doubt. No commit was lost, except as `salvage` allows. No answer was wrong, and nothing hung. An
outside check of an upgrade found no difference in 117 comparisons.

`beyond-memory` answered groupings of 0.8 and 1.3 million texts. The one that broke P96 at
`9c741f77` had 1.6 million, so this pass does not show that failure to be gone.

### At `4547e670`

A release build ran with seed 11201, at full pace, five scenarios at a time on 32 otherwise idle
cores. **Waits were judged.** These 15 broke nothing: `disks`, `saturated`, `together`,
`healed-and-back`, `torment`, `leader`, `upgrade`, `partitions`, `half-healed-leader`, `summaries`,
`half-healed`, `lossy`, `storm`, `beyond-memory`, `everything`. Of 240,939 transactions, 217,962
committed and 541 were left in doubt. The upgrade was from `1edc6bb1`.

**The other 59 were not run in that way,** so P52 and P53 have no verdict. With `--pace 0.3` and
waits ignored, a development build passed `workers`, `healed`, `resized` and `series` with seed 1.
So had `f36f0364` passed `healed`, `series` and `storm-three`, with seed 11001 on a busy machine. An
outside check of an upgrade found no difference in 117 comparisons, from either `c70c74a5` or
`1edc6bb1`.

### At `5ecab4d9`

A release build ran with seed 12001 and `--pace 0.4`, one scenario at a time on six cores of a very
busy machine. **Waits were ignored.** These 40 broke nothing: `replace`, `salvage`, `foreign`,
`damage`, `exhausted`, `rot`, `full-disk`, `bad-disk`, `hung-disk`, `two-down`, `planned`, `secure`,
`clocks`, `past`, `racks`, `resized-source`, `resized-destination`, `resized-peer`,
`resized-everything`, `narrow`, `bad-switch`, `resets`, `stutter`, `lossy-in-turn`, `storm-tight`,
`storm-pairs`, `one-way`, `one-port`, `large-packets`, `detour`, `partial`, `two-workers`,
`past-budget`, `undo`, `backup`, `tallies`, `redo`, `requests`, `gateways`, `long-partitions`. Of
314,002 transactions, 287,135 committed and 608 were left in doubt.

An independent review, by a model, made 18 runs of its own, with 318,293 transactions and no wrong
answer. **One run of `resets` broke P35:** a read `AS OF` a time within a fill got `72000`. That
refusal is [an open bug](bugs/past-shows-a-sale-without-its-fill.md), so the check does not excuse
it.

### At `c6043cb0`

A development build passed `workers`, `healed`, `resized` and `series` with seed 12201 and `--pace
0.3`. An independent review, by a model, ran 19 scenarios on a release build, with 138,957
transactions, and they broke nothing. **Waits were ignored in both.** That review also replayed
about 5,000 random interleavings on PostgreSQL with a checker of its own, and found no anomaly.

Of 685 cases of the bugs found since `1edc6bb1`, 682 passed at a load average of up to 170. One
failure is [the restart beside a dead member](bugs/restart-beside-a-dead-member.md). In another, 280
workers on one core had 82 failovers and gave `58000`. The third flips a bit in a spill file, and
twice in four runs found that no such file had been read. It gave no wrong answer, ten runs at a
lower load passed, and the cause was not found.

### At `51a9c72c`

A release build ran with seed 13001, at full pace, four scenarios at a time on 26 cores that had
nothing else to do. The other six were in use. **Waits were judged.** These 40 broke nothing:
`workers`, `saturated`, `disks`, `together`, `healed-and-back`, `two-down`, `gateways`, `pairs`,
`long-partitions`, `three`, `budget`, `mixed`, `riot`, `machines`, `planned`, `requests`, `redo`,
`series`, `upgrade-away`, `salvage`, `resized-everything`, `wide`, `replace`, `one-way`, `detour`,
`survivor`, `hung-disk`, `storm-three`, `storm-wide`, `past`, `calm`, `healed`, `pairs-past-budget`,
`resized`, `undo`, `full-disk`, `bad-disk`, `clocks`, `racks`, `secure`. Of 618,955 transactions,
560,028 committed and 745 were left in doubt. The upgrade was from `1edc6bb1`. The other 34
then broke nothing with seed 13002, on an idle machine and with waits judged. Of their 509,441
transactions, 469,874 committed and 743 were left in doubt.

Of 685 cases of known bugs, 683 passed. One failure is the restart beside a dead member. The other
had 134 failovers among crowded workers beside other load, and passed alone.

The case of [1,500 writers for one row](bugs/long-queue-never-drains.md) passed once, on six quiet
cores.

### At `a2acb8a7`

A development build passed `planned`, `healed`, `healed-and-back` and `resized` with seed 13003, and
**waits were judged.**

An independent review, by a model, checked its own records of a release build. About 14,500 rounds
of overlapping transactions, 5,500 of them under faults, had a serial order on PostgreSQL, but for
documented exceptions. That checker flagged none of 1,017 rounds on `1edc6bb1` either, so it can
miss narrow bugs. 10,795 dashboards beside rewrites and faults were exact, and none of 125,139
numbers was drawn twice. It found [one refusal](bugs/checked-insert-needs-every-slice.md). It also
saw, once each and without following them up, two transactions whose reads around their own
`REFRESH` were not validated: one read was an error within a savepoint, and the other was of the
view. Both may follow from a view holding its rows as of the refresh's snapshot.

### At `7e86a6f9`

No fix is later. A release build ran all 74 scenarios with seed 14001, at full pace, five at a time
on 26 cores. Those had nothing else to do after the first two minutes, and the other six were in
use. **Waits were judged.** Of 1,000,188 transactions, 912,902 committed and 1,539 were left in
doubt. The upgrade was from `1edc6bb1`.

**Four scenarios broke P35,** each with one request: `storm-of-kills`, `rot`, `exhausted` and
`lossy-in-turn`. A read of two tables `AS OF` a time within a fill got `72000`, which is [an open
bug](bugs/past-shows-a-sale-without-its-fill.md). No other promise was broken, no commit was lost,
except as `salvage` allows, and no answer was wrong.

The outside check of an upgrade found no difference in 117 comparisons, from either `c70c74a5` or
`1edc6bb1`. `bench day --profile box --seed 41 --duration 30s --extremes --fault kill`, on a busy
machine, had no wrong answer among 10,203 and no failed request, and its tables matched.

Of 695 cases of known bugs, 691 passed, 681 of them at a load average of up to 425. The ten of
overload and width had six cores to themselves. Of the other four:

- One is the restart beside a dead member.
- Two look for steps in the changelog, which had been moved. They pass since those were put back.
- The one that flips a bit in a spill file again found that no such file had been read. It passed
  alone, and 19 more such joins on two crowded cores were all struck. The cause is still unknown.

## Since `f17cbbe9`

The list gained P353 to P411. The check gained nine scenarios, for slow machines, pipelined writers,
rollups whose labels change, procedures and a second site. Their author wrote none of the product.

- **A feature must be seen to happen.** A record fails as `untested` unless scans left the slow
  machine, both kinds of rollup were used after a product had moved, a call lost its gateway between
  two commits, and so on. A client cannot see whether pipelined statements were held together, or
  whether a rollup was a band's, so those two are not asserted.
- **Which waits can be judged on a busy machine?** No limit in seconds can. P46 has none, but needs
  a fault of over 7 s, which the scenarios of `scripts/test` seldom have. So `outlasted` keeps each
  fault until a row of every slice has been read and written, and only a hang fails it. It takes
  about 40 s, and starts when the first of the other five has ended.
- **A wrong first try.** A product's "move" drew its new category at random, and so one in four
  changed nothing. The test that plants old labels found that. A move now always shifts it.

### At `8c5037bc`

An optimised build ran beside compilers, at load averages of 20 to 550. **Waits were ignored.**
These 33 runs broke nothing:

| seed | scenarios |
| --- | --- |
| 1 | `pipelines`, `procedures`, `labels`, `following`, `slow`, `outlasted` |
| 1, with `--pace 0.3` | `workers`, `shared`, `healed`, `resized`, `series`, `outlasted` |
| 2 | `shared-labels`, `shared-slow`, `shared-pipelines`, `outlasted`, `procedures` |
| 15001 | `shared-storm`, `shared-riot`, `shared-disks`, `torment`, `riot`, `tallies`, `requests`, `storm-wide`, `gateways`, `summaries`, `salvage`, `beyond-memory`, `two-down`, `hung-disk`, `resets`, `past` |

Of 714 cases of known bugs, 691 passed. Twenty need the program of `c70c74a5`, which was not at
hand, and did not run. Three failed:

- One is [the restart beside a dead member](bugs/restart-beside-a-dead-member.md), which is open.
- One expects `restore` to exit 0 for rows that break a key. It now exits 3, as the changelog says.
- A read by key beside 1,500 tills and 30 analysts took 1.04 s, where 1 s is allowed. The load
  average was then between 110 and 540.

### At `0c143543`

An optimised build ran all 87 scenarios with seed 16001, at full pace, four and then six at a time
on eight cores each. **Waits were judged, but the machine was not quiet:** the test suite and other
programs ran beside them, at load averages of 50 to 750. Of 1,013,754 transactions, 925,251
committed and 1,837 were left in doubt. No commit was lost, except as `salvage` allows, no answer
was wrong, and nothing hung. The upgrades were from `8c5037bc`, and so crossed no change of format.

**Two scenarios broke a promise.** Each was run once more with the same seed, on 16 quiet cores that
the two shared.

| scenario | at a load average of about 700 | on quiet cores |
| --- | --- | --- |
| `past-budget` | P30, and so P44 and P58: three reads `AS OF` got a needless `72000` | nothing broken |
| `redo` | P50: four writes took 1.1 to 1.4 s when two workers were killed | nothing broken; 0.1 s at most |

The first is [a real bug](bugs/long-fill-shortens-history.md), which is open. It needs a fill that
lasts about as long as the history, and only the overload made one so slow. The second was not
traced, and the load is the likely cause.

`plant.py` planted 62 errors in these records, and all were caught.

Of the cases of known bugs, only the three that had failed at `8c5037bc` were run. The restart
beside a dead member and the status of `restore` fail as before. The read by key passed on quiet
cores, in 0.2 s.
