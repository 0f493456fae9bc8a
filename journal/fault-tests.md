# Real clients under real faults

`understudy bench faults` records what SQL clients send and get back, and judges that record against
[the promises](../docs/promises.md). There were four audits, each made independently. In the
first's 3.0 million transactions no acknowledged commit was lost and no answer was wrong, and [two
bugs of availability](#what-was-found) were fixed. [The second audit](#the-second-audit) followed
[early lock release](early-lock-release.md), in which a *borrower* uses a *lender's* uncommitted
row. Its 2.8 million transactions had no loss or wrong answer either, but cases written by hand gave
two wrong answers, since fixed. So is the one breach of the third promise that it left open. [The
third](#the-third-audit) followed the move of commits to the council, and found no loss or wrong
answer in 3.8 million.
[The fourth](#the-fourth-audit) followed the third copy. It found none in 0.6 million, and one
takeover that was too slow.

## On separate machines

Killing a process does not test `fsync`, so five virtual machines of 6 cores had their power cut,
which drops unsynced writes. The clients ran on a sixth. Each fault struck two systems at once, both
with TLS: 8 workers in clusters of 4 with a council of 5, and 4 workers in clusters of 2 with a
council of 3. The faults were listed for the checker, so that it excused only what each allows, and
`understudy check` found the copies equal after every round.

| round | code | faults | transactions | verdict |
| --- | --- | --- | --- | --- |
| power | `4eb3171` | 5 cuts of one machine (one silent, one back empty); 8 of all (2 served without one machine, 3 had one back empty, 2 of those on slow disks, 1 came during recovery); two down; A down, B down, A back | 492,994 | kept |
| network | `4eb3171` | 3 full, 4 one-way and 5 partial partitions; two machines cut off; no majority anywhere; 3 pauses; lost, repeated and reordered packets | 559,093 | kept, but for a false alarm (6); one long stall (2) |
| disks | `4eb3171` | 4 clock jumps and back, of 30 s to 15 months; 1 slow and 2 stalled disks; all disks slow; 1 nearly full and 2 full disks; a machine destroyed and replaced | 635,594 | kept; long stalls (3) |
| overlapping | `1dd6849` | 5 cuts of all during a partition or a stalled disk, with that machine back empty; 1 served without a machine; 2 cuts again just after starting; 2 back empty; 3 partitions; a pause; two down | 424,661 | kept |

**Would it notice?** With `fsync` replaced by a function that does nothing, one power cut gave 183
and 1,283 breaches of the first promise in the two systems.

The longest wait of a one-row read or write, through a gateway that was not itself struck. A machine
holds a council member too, at times the leader. The machines' network is slower than a real one.

| fault | longest wait | |
| --- | --- | --- |
| a machine loses power | 1.1 s | 3.0 s if it had fallen silent first |
| full, one-way or partial partition | 2.8 s | |
| a machine is paused | 1.8 s | once 4.2 s (2) |
| a clock jumps | 0.6 s | as with no fault |
| a disk does 100 operations a second | 0.7 s | |
| a disk does 10 | 6.6 s | reads 3.7 s (3) |
| two down in a cluster | 8.1 s | then `58000`; the limit is 10 s |

After a power cut of all, every node that had been started served again within 5 s.

## On one machine

Each run injects all 22 kinds of fault once. The machine was badly overloaded by other work, with up
to 20 threads waiting for each core.

| seeds | code | system | transactions | verdict |
| --- | --- | --- | --- | --- |
| 1, 2, 5 | `4eb3171` | 8 workers in clusters of 4; seed 5 with twice the clients | 277,184 | kept |
| 3, 6 | `4eb3171` | 6 in clusters of 3; 4 in one cluster | 130,388 | kept |
| 7 | `4eb3171` | `missed_change_budget=1MiB`, `worker_memory=256MiB` | 48,761 | kept |
| 8 | `4eb3171` | batches of 500,000 rows | 74,476 | kept; a paused worker held up a write for 4.0 s |
| 9, 10 | `1dd6849` | 8 in clusters of 4; 6 in clusters of 3 | 172,109 | kept |
| 4 | `4eb3171` | 4 in clusters of 2 | 15,017 | **failed** at `kill-everything` (1) |
| 4 | `1dd6849` | the same, with the other 21 kinds | 50,039 | kept |
| 11 | `1dd6849` | `pause-gateway` alone, 31 times | 48,722 | kept |
| 4, 12 | `9193903` | 4 in clusters of 2, with all 22 kinds; 8 in clusters of 4 | 95,209 | kept |

## What was found

| | what | state |
| --- | --- | --- |
| 1 | In clusters of two, when everything stops and each cluster loses a disk, every row is refused. Each survivor's witness was one of the lost disks. After `understudy vouch` all 3,003 acknowledged appends and transfers were there. | Fixed in `9193903`: the council witnesses pairs. The same seed passes. The second audit's power cuts took one disk of the system, not one in each cluster. |
| 2 | A gateway that was paused as it committed `CREATE`, `DROP` and `RENAME` held up the other gateways' clients for 4.2 s. New snapshots wait for a prepared catalog change, which the council aborted after 4 s. | Fixed in `9193903`. Pausing a gateway that does nothing but DDL cost 4.3 s before and 1.9 s after. The bench's 31 pauses had missed it. |
| 3 | A disk that all but stops costs more than a dead one: 3.7 to 6.6 s in four trials. | Now a stated limit. |
| 4 | So does a full one. Writes to its slices got `53100` until it had room, though no read failed. A council member on it halts, and is started again. | A stated limit. |
| 5 | The checker did not record failures to connect, so a gateway that let nobody in would have passed. It also called the fourth promise kept on other machines, where it cannot see the nodes. | Fixed. |
| 6 | The checker wanted a refusal to name two workers when the client's gateway was cut off with them, and rightly named the council. | Fixed: it must still be `58000`, within 10 s. |

Fixed earlier, while the checker was being built. No record of those runs was kept, so this is from
the commits.

| commit | bug |
| --- | --- |
| `fa2a172` | A partial partition, a lost reply or a slow disk could fail or hold up requests, and a client whose machine vanished kept its locks. |
| `ca0ce0b` | Disks that were slow but alive were taken for an outage. |

`ceacdc1` and `dc33888` are bugs 12 and 13 of [the simulator](simulator.md).

## What the checker does and does not check

| promise | checked | not checked |
| --- | --- | --- |
| 1. Durable | Every acknowledged append, transfer and increment is there once, no refused one is, and one in doubt is whole or absent. | On one machine, `fsync`. Torn writes and a failing `fsync` are left to the simulator. |
| 2. Serializable | Cycles, real time included; totals; phantoms; write skew; whole batches; tables replaced with rows; the reads of transactions that failed. | Prepared statements: all SQL is sent as text. A full undo budget. |
| 3. One down | Any error that the fault does not excuse. With two down, that one-row requests are refused exactly where they should be, soon and by name. | Stalls, which are only reported. With two down, any refusal of a larger transaction is excused. So is a writer that always conflicts. |
| 4. Catch-up | Every node serves again, the copies agree, and no read is stale. | Clients cannot choose a copy, so a stale one shows only if a gateway asks it. The simulator asks them all the time. |

Its data is small, so it says nothing of how long catch-up takes. Backups, roles and planned work
are not run under these faults.

## Changes to fault tests, checked by someone who did not make them

| change | verdict |
| --- | --- |
| Simulator, seed 94 (`11a3e73`) | **Weaker**, in one case: a bulk insert that is rolled back to a savepoint no longer counts as a read. The same history commits on PostgreSQL at `SERIALIZABLE`, and it is a stated limit. |
| Seed 971 (`672cfb3`) | **Weaker** about recovering unaided, and as strict about answers. It vouches only for a last copy whose witness it destroyed, but does not check that the copy had restarted, so it could hide another reason for such a copy to be stuck. |
| Seed 1140 (`ebe4e9e`) | As strict. A round starts once the last one's slow syncs have ended, and no limit changed. |
| Seeds 7, 14, 17 | Made before the first commit, so there is nothing to compare. A conflict is excused only if the table existed, which is right. |
| The planted early acknowledgement (`c2610c9`) | **Weaker**: the new bug is grosser. With the old one put back, 5 of the test's 2,000 seeds gave a wrong answer or a cycle, so the simulator does catch it. |
| The query tests' harness (`d9de4e6`, `0fb29de`) | As strict. Tables are now entered in the catalog and a test was added; no assertion, size or time changed. |
| `check_reports_a_planted_difference` (`c50fd27`) | As strict. Only the forged checksum changed. |
| The test of three machines (`1dd6849`) | Stricter, except that it no longer updates a whole table while a machine is down. |
| The simulator's power cut of all, and the test of replacing a witness (`9193903`) | The first is stricter: more disks are lost, and it strikes again in recovery. The second is as strict, on a cluster of four since pairs now have no worker as witness. |

The simulator's replay has always let a transaction that writes only a table of its own making read
at its snapshot. A reader can therefore see a later change to the source, and not yet the table.
PostgreSQL allows the same history; it is now a stated limit.

## The second audit

It began on `e1a3978`. `2b6136b` has the fixes for what it found, and `0682c48` adds one check of
the catalog (12). Only the runs marked so were made on that last version. The round of disks and
clocks, and the control without `fsync`, were not repeated.

The machines, systems and rounds were as above. The bench does not aim at [early lock
release](early-lock-release.md), so four more clients a gateway ran beside it, updating a few rows
by key, with savepoints, lock timeouts and a `CHECK` that often failed. Their totals had to match
the acknowledged commits, and every value that they were shown, in a row or in an error's text, had
to come from a committed transaction.

| round | code | transactions | and on hot rows | verdict |
| --- | --- | --- | --- | --- |
| overlapping | `e1a3978` | 375,653 | 54,632 | kept |
| leader: the council's leader paused 6 times, for 0.7 to 8 s; 3 full and 2 one-way partitions | `e1a3978` | 220,046 | none, by a slip in the script | kept |
| power | `2b6136b` | 450,876 | 61,024 | kept |
| network | `2b6136b` | 492,620 | 90,910 | kept; one stall of 3.7 s |
| leader | `0682c48` | 231,521 | 43,388 | kept |

The copies agreed after every round. The longest waits were 1.2 s for a power cut (2.8 s if the
machine had fallen silent first), 1.3 s for a paused leader, 2.0 s for a paused machine, and 8.2 s
to be refused with two down. Partitions cost up to 3.0 s, and once 3.7 s, when a machine that held
two workers and the council's leader could send but not hear.

On one machine, again badly overloaded:

| seeds | code | system and faults | transactions | verdict |
| --- | --- | --- | --- | --- |
| 4, 22 | `e1a3978` | clusters of 2; of 3; all 22 kinds | 118,352 | kept |
| 21 | `e1a3978` | clusters of 4; all kinds | 56,183 | **failed** once (9) |
| 23 | `e1a3978` | `rolling-replace` for 70 s, batches of 500,000 rows | 38,075 | **failed** 3 times (9) |
| 21, 23 | `2b6136b` | the same two | 134,141 | kept |
| 4 | `2b6136b` | clusters of 2; all kinds | 78,519 | kept |
| 24 | `2b6136b` | `two-down`, `two-paused` and `stale-return`, 3 times each | 20,490 | kept; refused within 8.2 s |
| 26 | `2b6136b` | `rolling-replace` for 150 s, 4 workers, 500,000 rows | 161,281 | kept |
| 25 | `2b6136b` | the same, 8 workers, 2 million rows | 111,290 | **failed** once (10) |
| 21, 22 | `0682c48` | clusters of 4; of 3; all kinds | 275,030 | kept |

The fix for 9 makes queries wait longer, and the bench times only one-row refusals. So a scan, a
join, an `INSERT … SELECT` and an `UPDATE` of every row were timed by hand with two workers killed,
and with two paused. All were refused within 8.7 s.

Faults seldom catch a lender failing, so 21 cases were written that hold one in its prepare, let a
borrower try to learn or keep its value, and abort it. Two succeeded on `e1a3978`, and none on
either later version.

| | what | state |
| --- | --- | --- |
| 7 | **An aborted write became durable.** A lender changed a float from `0` to `-0` and aborted. The borrowed row still compared equal, so the borrower committed the `-0`. | Fixed in `2b6136b`: `an_aborted_value_that_equals_the_committed_one_is_not_kept`. |
| 8 | **An uncommitted value was shown**, by `set_config` in a borrowing `UPDATE`. | Fixed in `2b6136b`: `a_function_with_effects_sees_no_borrowed_row`. |
| 9 | Long statements got `58000` with one worker down in each cluster. Failures of different workers, one after another, counted as one outage. | Fixed in `2b6136b`. Both seeds pass, though a seed does not fix the timing. |
| 10 | A streamed `SELECT` of 2 million rows had not ended after the checker's 2 minutes, while a worker in each cluster was killed about every 1.5 s. The next took 39 s; with no worker failing it takes 6 s. The likely cause is that each failure starts it again from its first row. | [Fixed](rows-exactly-once.md) in `5de2e2f`, for plans whose workers exchange no rows. The same command passes. |
| 11 | A driver reported a `COPY` done whose commit had failed. Found [at scale](fifty-machines.md#what-fails), not by this audit, whose clients use neither `COPY` nor the extended protocol. | Fixed in `2b6136b`. The fix was read, but not run under these faults. |
| 12 | A transaction whose gateway had been paused saw a dropped table as empty, and then failed. Found by the simulator's seed 54520, not by this audit. | Fixed in `0682c48`. The seed was seen to fail before and pass after. |

### Changes to fault tests

Those made between `5642441` and `e1a3978` are no weaker. One made afterwards is.

**The simulator now excuses a borrower's `40001`, which is weaker.** Under tolerated faults it used
to accept that error from nobody, until in seed 4490 a lender lost a deadlock in its prepare. The
test was changed and the system was not. Answers, durability and stalls are judged as before, and
the new rule is within the promises, since a writer of contended rows could always get `40001`. But
it could hide a borrower that fails needlessly.

To see how much, seeds 4,000 to 4,999 were asked which of their 2,822 possible borrowers would have
been excused had they failed. One did fail so.

| a contended transaction is excused if | would be excused |
| --- | --- |
| never (before) | 0 |
| it overlapped a commit on its gateway that failed for a fair reason (`2b6136b`) | 833 |
| and it borrowed a key that the other had read by key (`0682c48`, after this count) | 123 |

The last rule is narrow enough to accept. It is still looser than it need be: a plain read counts as
a lock, and a commit whose client never heard its end counts as under way for ever, which accounts
for 29 of the 123.

## After commits moved to the council

These runs were made by the code's authors, on one machine with a load of 100 to 220 on its 32
cores.

| seed | code | system and faults | transactions | verdict |
| --- | --- | --- | --- | --- |
| 25 | `4dcedeb`, just before the move | as in the run that failed (10) | 150,860 | kept |
| 31 | about `ea1242c` | clusters of 4; all kinds | 98,130 | kept |
| 4 | the same | clusters of 2; all kinds | 131,850 | kept |

In the last two, a one-row write waited at most 0.3 s for a killed worker and 1.8 s for a paused
one. With seed 31 a killed leader cost 1.2 s, and two down were refused within 4.4 s. One write
there took 2.9 s while another gateway was being killed, which was not explained. With seed 25 one
took 1.02 s.

## The third audit

It ran on `fe84dc5`, with the same rounds on machines of 8 cores. Beside the bench and the clients
of hot rows, new clients drew from sequences, raced on `UNIQUE` and foreign keys, and read small
tables that another gateway was changing. They also had a third system to themselves, of 36 workers,
which is wide enough for gateways to validate their cached tables with the council.

| round | transactions | on hot rows | of the new clients | verdict |
| --- | --- | --- | --- | --- |
| power | 552,243 | 80,016 | 162,942 | kept |
| leader | 260,489 | 50,455 | 111,720 | kept |
| network | 519,681 | 100,870 | 223,234 | kept; one stall of 3.1 s |
| overlapping | 460,750 | 71,276 | 157,412 | kept |
| disks | 649,462 | 146,787 | 264,956 | kept; a stalled disk and a full one cost what the limits say |

Each round was run once, and the copies agreed after it. With `fsync` doing nothing, one power cut
gave 60 and 1,093 breaches of the first promise. In the one system that could then be read back, the
other two kinds of client reported losses too.

| fault | longest wait of a one-row read | of a write |
| --- | --- | --- |
| a machine loses power | 1.1 s | **1.2 s**, or 2.7 s if it had fallen silent first |
| the council's leader is paused | 1.2 s | 1.2 s |
| a machine is paused | 2.0 s | 2.7 s |
| full, one-way or partial partition | 2.0 s | **3.1 s**, once, when a machine could send but not hear |
| a disk does 10 operations a second | 0.5 s | 4.5 s |
| two down in a cluster, until `58000` | 4.3 s | 4.3 s; both took 8.0 s when the gateway was cut off too |

The two in bold are over the 1 s and 3 s that are promised for a worker, though a whole machine was
struck each time. So readers can wait for a failover. On one starved machine, all 22 kinds of fault
were kept through 13,088 transactions (seed 41), with waits of up to 10.4 s, and of 6 s with no
fault. None of 28 borrowers, 7 of them new, learned or kept an aborted value. Reading the new commit
protocol found no wrong answer.

### Changes to fault tests since the second audit

| change | verdict |
| --- | --- |
| No commit may be left on record: asked of every council member, instead of every worker; the council's tests of decisions | As strict. |
| The simulator excuses a borrower only if its own lender failed (`decf993`) | Stricter. |
| New faults, workloads and checks in the simulator | Stricter. But they change what a seed does, so the seeds that once failed need no longer meet their bugs. |
| The model (`657d037`) | The same bounds, and 23 rules for 21. **Narrower** in that the second participant is gone, which leaves commits across slices to the simulator. |
| A test of the table cache and a dead worker ran without hedging (`e405dce`); a comparison could skip a slice; no orphan had to be aborted | Each was **weaker**, and is as strict again since `f5b84f8`. |

## A lossy machine that then dies

These runs were made by the author of [the change that they
test](failure-detection.md#a-lossy-machine).

Eight virtual machines of 2 cores each had two workers and a gateway, and the first five a council
member, all with TLS and clusters of 4. The bench ran on a ninth, through all eight gateways, and
kept the machines' processors about 90% busy. In each trial one machine lost a share of the packets
that it sent. Then it was cut off and lost power for 12 s, or was destroyed and about 45 s later
replaced by an empty one. One history covers each round of trials.

    understudy bench faults --url … --clients 8 --batch-rows 20000 --duration 390s --history
    run.jsonl

**The control**, on `c883f58`, was four trials with a power cut after 15 s.

| machine | loss | healthy copies evicted | `58000` |
| --- | --- | --- | --- |
| 4, the leader | 40% | 0 | 0 |
| 6 | 40% | 0 | 0 |
| 1 | 50% | 2 | **190**, at every gateway |
| 7 | 45% | 2 | 0 |

**The trials.** None of the 21 lost a row, gave a wrong answer or gave `58000`, at any gateway. The
only errors besides ordinary conflicts were broken connections to the gateway of the struck machine.

| trial | round | machine | loss | for | then |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 0, the leader | 50% | 15 s | power cut |
| 2 | 1 | 6 | 50% | 4 s | power cut |
| 3 | 1 | 1 | 40% | 8 s | power cut |
| 4 | 1 | 7 | 45% | 20 s | destroyed |
| 5 | 2 | 2, the leader | 35% | 10 s | destroyed |
| 6 | 2 | 5 | 45% | 2 s | power cut |
| 7 | 2 | 3 | 50% | 3 s | destroyed |
| 8 | 2 | 4 | 50% | 40 s | power cut |
| 9 | 3 | 0, the leader | 50% | 5 s | destroyed |
| 10 | 3 | 7 | 30% | 15 s | power cut |
| 11 | 3 | 6 | 30% | 15 s | destroyed |
| 12 | 3 | 3 | 45% | 3 s | power cut |
| 13 | 3 | 5 | 40% | 2 s | destroyed |
| 14 | 3 | 2 | 35% | 10 s | power cut |
| 15 | 3 | 1, the leader | 50% | 20 s | power cut |
| 16 | 4 | 2, the leader | 45% | 2 s | power cut |
| 17 | 4 | 4 | 50% | 15 s | destroyed |
| 18 | 4 | 1, the leader | 45% | 8 s | destroyed |
| 19 | 4 | 5 | 50% | 15 s | power cut |
| 20 | 4 | 3 | 35% | 25 s | destroyed |
| 21 | 4 | 0 | 40% | 5 s | power cut |

| round | code | transactions | afterwards |
| --- | --- | --- | --- |
| 1 | `f7a4977`, before it was rebased | 78,125 | every node served; the copies were compared after round 2 |
| 2 | the same | 155,145 | the copies agreed |
| 3 | `898743c` | 168,400 | the copies agreed |
| 4 | the same | 144,040 | the copies agreed |

One more trial, of machine 6 at 30% and then destroyed, began just after the clients of round 2 had
stopped. It is not counted. The machine was quarantined and rebuilt like the others.

In the first five trials the machine was quarantined 2 to 5 s after its loss began. A one-row
request through a healthy gateway waited about 3 s at most, against 7.3 s in the control. Through
the lossy machine's own gateway, one that succeeded took up to 14.3 s.

No healthy worker was evicted or quarantined in any log that was read, but a machine's logs were
destroyed with it. So these trials show that wrong evictions have become rare. They did not exercise
the takeover that makes one harmless, which is left to the simulator. Packets were lost in one
direction only; the simulator loses them in both.

**A full disk.** On the same system and under the same clients, the disk of one machine, which held
a council member, was filled to its last bytes for 23 s. None of 28,496 transactions got an error
other than a conflict, and the longest one-row write took 0.40 s. Its two workers were evicted and
its council member halted. Within 20 s of the space being freed all served again, and the copies
agreed.

### Changes to fault tests

[The fourth audit](#changes-to-fault-tests-since-the-third-audit) checked these independently.

| change | why |
| --- | --- |
| `a_full_disk_refuses_new_writes_by_name_until_it_has_room` and `a_nearly_full_disk_refuses_writes_and_still_serves_reads` each became two tests | They demanded `53100` from one full disk. Now one full disk must fail nothing, and the old assertions are made with both copies' disks full. |
| The simulator's query waits beyond its timeout, for up to 60 s, while a current copy is not known to be down | The real engine does. With the fixed timeout a lossy gateway's queries failed in the stand-in alone. |
| The simulator's tolerated faults include a full disk, and in odd seeds each worker has its own machine | Stricter, but they change what a seed does. |
| With a lossy machine, `40001` is excused at that machine's own gateway for the rest of the run, and stalls are not limited | A gateway that is silent for 2 s may lose its transactions, which is a stated limit. |

## The fourth audit

This audit was made independently, on a development build of `892c18b` with assertions on. The build
also had a change to the differential fuzzer, which no node runs. **No acknowledged row was lost and
no answer was wrong.** With no more than one machine down, a healthy gateway refused two requests.
Both were in one takeover, which needed just over the 7 s that are allowed.

The system was as in the section above, with one more gateway on the clients' machine, which was
never struck. The servers' processors were nearly 90% busy. Every trial was run once, and all are
listed. To *erase* a machine is to cut its power and later start it with an empty disk.

The bench recorded 523,526 transactions in four rounds. In the first three, clients written for the
audit made about 124,000 more. The bench was given no list of faults, so the third promise was
judged by comparing the time and gateway of each error with the faults.

| what is promised | how it was checked | verdict |
| --- | --- | --- |
| An acknowledged commit survives, even a wrong eviction and the loss of the survivor | The bench; a ledger of 63,141 rows, counted 1,861 times, also while machines were down | kept |
| Transactions are serializable, and a bulk change is all or nothing | The bench; transfers with a constant total; updates of 100,000 rows | kept |
| Rows and the catalog are one snapshot, and readers never conflict | A table was replaced together with a row 3,274 times, by `TRUNCATE` or a rename | kept |
| A user who may only read a live table can fill another from it, in order | 1,420 fills with no other user of the target, none of which conflicted; 1,753 that raced 2,365 readers, each of which had to see the fill if it saw a later source | kept |
| One machine's failure refuses nothing, however it fails | Every error of every client | kept, except at that machine's own gateway |
| The evicted copy takes over within 7 s | The same | **missed once** |
| Two down refuse only their rows, by name and within 10 s | The same | kept |
| A full disk fails over; a flapping machine is kept out; commits on one disk are shown | The same, and `status` about twice a second | kept |
| A node catches up before it serves, and an old disk is not trusted | No stale read; `understudy check` after each round | kept |

### Forced wrong evictions

A healthy machine was cut off until its copies were evicted, while commits and bulk updates went on.
It was then let back in, and a machine that held survivors was struck, usually for about 12 s.
Machines 0 to 3 share two clusters, and so do machines 4 to 7.

| trial | evicted machine | survivors' machine | when it was struck |
| --- | --- | --- | --- |
| 1 | 5, for 9 s | 6, cut off and erased | at once |
| 2 | 0, for 9 s | 2, power cut | at once |
| 3 | 1, the leader, for 9 s | 3, cut off and erased | at once |
| 4 | 7, for 9 s | 4, erased | after 1 s, in catch-up |
| 5 | 4, which could hear but not send | 7, cut off and erased | at once |
| 6 | 2, the leader, which clients could still reach | 0, the new leader, erased | after 0.5 s |
| 7 | 6, paused for 9 s | 5, cut off and erased | just before it resumed |
| 8 | 3, the leader, which also lost power and restarted | 1, cut off and erased | at once |
| 9 | 5, which came back on a link of 50 Mbit/s | 4, cut off and erased | after 1 s, in catch-up |
| 10 | 0, then 1, then 0, for 6 s each | 1, cut off and erased | at once |
| 11 | 7, for 9 s | 6, back at once on an old disk | at once |
| 12 | 3, for 40 s | 0, cut off and erased | at once |
| 13 | 5, for 50 s, while 28 million rows were loaded | 6, cut off and erased | at once |

In the first twelve, no healthy gateway gave an error other than an ordinary conflict. A one-row
insert through the clients' own gateway waited 2.6 s at most.

**In trial 13, two requests through that gateway got `58000`.** The evicted copy had its share of
the load to fetch. They were refused 7.0 s after the survivor was lost, when each had waited 5.5 s,
and the copy began to serve at almost the same moment. The timeout is fixed, and takes no account of
a takeover that is making progress. The promises stated this limit only for an evicted copy that had
been down, and now state it for one that was cut off too. The load's last statement, which was
running meanwhile, succeeded. All 30 million rows were right while the survivor was still away.

Since the audit, requests wait for as long as the takeover makes progress. That is tested in
simulated time, and the trial has not been repeated on real machines.

The gateway of a machine that was cut off gave its own clients `58000` 30 times and `40003` twice,
often naming healthy workers. That was not a stated limit either, and now is.

### Lossy machines

Twenty more trials lost 30 to 50% of the packets that one machine sent, for 2 to 25 s. Six struck
the council's leader. None gave `58000` at any gateway, and none lost a row.

| then | machine, loss and duration |
| --- | --- |
| power cut | 6, 45%, 3 s; 0, 40%, 8 s; 1, 45%, 5 s; 6, 30%, 25 s; 3, 50%, 10 s; 7, 35%, 18 s; 2, 35%, 10 s |
| erased | 2, 50%, 15 s; 5, 50%, 20 s; 3, 30%, 12 s; 7, 50%, 2 s; 4, 35%, 15 s; 2, 40%, 4 s; 0, 50%, 6 s; 5, 40%, 3 s; 1, 50%, 15 s; 4, 45%, 7 s; 6, 50%, 12 s; 0, 45%, 20 s |
| destroyed and replaced | 7, 45%, 9 s |

Each machine was quarantined within about 6 s, except the one that died after 2 s. `status` never
showed another machine newly quarantined. A one-row insert through a healthy gateway waited 4.0 s at
most.

### Other faults

| fault | what clients saw, apart from connections to a struck gateway |
| --- | --- |
| A machine was cut off five times for 2.5 s. It was quarantined at the third, and a peer was then erased. | no error |
| One machine lost half its packets for 2.5 s. A peer then did so at once, and was erased. | no error |
| One machine lost half its packets for 8 s. A peer was erased while it was still quarantined. | no error |
| The gateway that ran the DDL was paused for 1, 3, 5 and 4 s. | one `40001`, at that gateway |
| A disk was full for 20 s. Another was full for 10 s, and a peer was erased as it got room. | no error |
| The leader's machine came back on an old disk. | no error |
| Two machines of the same clusters lost power for 15 s. | `58000` within 5.9 s, only for the rows on both, naming their workers |
| A machine was down. Two of its peers then lost power, and one came back empty. | `58000` until `understudy vouch` for the restarted survivors, as the limits say; nothing was lost |

In the last, `status` warned of commits on one disk while a cluster had a single worker up. It was
not seen to do so at any other time.

**Not tried:** a full missed-change budget, clusters of two, two full disks, carrying out a salvage,
and a node that cannot start. Apart from trial 13, a worker held only a few megabytes. The audit's
own clients were not shown to catch a planted bug.

### Changes to fault tests since the third audit

These were read, from `c883f58` to `892c18b`, and not run. `2c1d76d` answered three of the findings,
and was read too.

| change | was the old test wrong? | verdict |
| --- | --- | --- |
| The bench's `stale-return` | Only in clusters of three or more | It was **weaker**: it demanded neither a refusal nor an answer once the stale worker had started. Since `2c1d76d` it demands a refusal in a pair and a takeover otherwise. It does not time the takeover. |
| The simulator's query waits up to 60 s | Only under packet loss | It was **weaker** in every regime, since scans are not timed. Since `2c1d76d` it applies only to lossy machines. |
| `40001` is excused at a lossy machine's gateway | It is a new regime | The excuse lasted for the rest of the run. Since `2c1d76d` it lasts until the next round. It is still wider than the stated limit, which covers only transactions that others wait for. Neither new regime limits waits. |
| A lossy round waits 4 s for the one before | Not by the promises as they stood | **Weaker.** A seed gave `58000` although every node had been serving when the second machine failed, and the test's timing was changed instead of the system. The reason is plausible, and is now a stated limit. Two such trials on real machines gave no error. |
| `a_last_copy_whose_witness_is_wiped_waits_for_the_operator` has a budget of 0 | Only its last assertion | **Narrower.** Its first assertion should hold with a third copy too, and is no longer made with one. It held on real machines. |
| `a_copy_that_missed_writes_does_not_serve_when_the_survivor_dies` and `a_last_copy_that_comes_back_empty_is_refused` have a budget of 0 | Yes: the evicted copy must now take over | As strict. No assertion changed, and new scenarios demand the takeover within 3 s. |
| `a_worker_that_missed_writes_waits_for_the_peer_that_has_them` uses clusters of two | Yes | As strict. Two new tests on real processes cover the takeover and the full budget. |
| `a_removed_copy_cannot_return_by_itself_or_in_a_dead_incarnation` | Yes | As strict as the new rule allows. The council now admits a removed copy that reaches what the council has witnessed, so the name says too much. |
| The council's tests of a waiting reader and of a paused gateway | Yes: a catalog change is no longer prepared | Stricter. A reader may wait 1 s instead of 3 s, and the late commit is still refused. |
| Two tests of a full disk each became two | Yes | Stricter. One of them now fills every disk, and not only the slice's two. |
| `is_fair` allows `TargetUsed` and `Overtaken` | The errors are new | Within the promises, since only contended writers may get them. It is looser than it need be: they are excused in runs that have no fill. |
| The simulator's clients accept a refreshed catalog | The case is new | Answers are judged as before. It is **looser than SQL**, which repeats a statement three times at most, and only if it is a query or nothing was written. So the simulator cannot see a `40001` from there. |
| `rare_paths.txt` | Yes: the one path that was removed no longer exists | Stricter, with ten new paths. |
| The model admits a request from an evicted copy, and replaces a witness on an old disk before it checks availability | Yes | Stricter, since an evicted copy must now be able to carry on. |
| The simulator draws more gateways, workloads and faults | No | Stricter, but every seed is a new run, so `the_seeds_that_once_failed_pass` no longer replays those failures. |

## Five failures at a load of 600

The suite of `0c143543` ran beside the fuzzer and the recorded check, at a load average of 140 to
700 on 32 cores. It was stopped after 1,590 tests, of which five had failed. None showed a wrong
answer.

| test | what it said | cause | change |
| --- | --- | --- | --- |
| two of the bench's own | no free port | The other programs held all 22 blocks of ports, we infer. | none |
| `a_deleted_key_goes_from_the_rollups_that_look_it_up_and_others_stay` | a worker lacked a rollup | The test asked once, and took it that both workers would be asked. A slow worker's task goes to its peer, we infer. | It asks until both have them. Its searches of the files are as they were. |
| `the_record_of_clients_under_faults_keeps_every_promise` | no batch reached its rollback | The fault waits for a batch that rolls back, and none did within its patience. The other six faults ran, and kept every promise. | none |
| `the_night_outlives_a_worker_in_each_cluster_and_two_crashes_of_everything` | `understudy.cleanup` gave only nulls | That table shows null for a worker that does not answer in time, and none had. | none |

So those last two depend on the machine's speed. We did not reproduce either.

In the test of rollups it was the wait after `CREATE` that failed. A review found the new test
weaker: it no longer shows that `CREATE` alone gives every worker its groups. That is not so beside
a slow worker, which costs a later query time and no answer. The manual now says so.

## A salvage that was rightly refused

On a quiet machine, `rows_come_back_if_the_rewriting_transaction_updated_or_inserted_others` failed
because `salvage --yes` said that both slices had changed since they were assessed. It did so again
in 1 of 144 runs, and at `8c5037bc` in 4 of 144.

In three more failures we printed the assessments. Each time the council's recorded position had
moved on by two entries, from the survivor's last epoch, between the description and the salvage. So
more would have been lost than was agreed to, and the refusal is what the manual promises. The test
was wrong to take the first description for final.

These tests now confirm once more after that refusal of both slices, and only then. They demand that
the second description names a larger loss for each. A refusal of just one would still fail them.
