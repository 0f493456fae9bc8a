# Committing DDL without making readers wait

**Problem.** A change to the catalog was first *prepared* at the council. Its transaction then took
a timestamp, validated its reads, and was decided. In between, the catalog at any newer timestamp
was unknown, so every new snapshot waited. That had two consequences.

- A gateway that fell silent in such a commit held up every client for 2 s.
- Take `SELECT .. FROM a; TRUNCATE b` and `SELECT .. FROM b; UPDATE a`, committed together. The
  first waited at a slice for the second's outcome, and the second waited at its gateway for the
  first's catalog change. The deadlock detector saw neither wait. The council aborted the change
  after 4 s, and until then no client got a snapshot. On real machines this happened in 8 rounds
  of 20.

**Why the tests missed it.** The model had no catalog. The simulator's DDL never read rows that a
user of the same table was writing, and a wait below its limit on stalls was not an error.

## The design

Commits without plain reads (reads without locks) already got their timestamp from [the council's
log entry that decides them](deciding-commits.md), above every snapshot issued so far. Catalog
changes now travel in that entry, which validates and installs them (`3d6c39f`). This removed the
prepared state, a log entry for each DDL commit, two timeouts in the leader, and every `await` on
the catalog.

The difficulty is DDL that has made plain reads. Those reads must still be valid at the commit
timestamp, which is not known until the entry is applied. Only the last of these options was built.
The others were rejected on paper.

| option | why not, or why |
| --- | --- |
| Keep the prepare, but wait only for the entries that a reader uses | Readers of that table still wait, for 2 s if the gateway is silent. |
| Turn the reads into shared locks at commit | The DDL must wait for open writers, and its waiting range locks would block the feed. Any user with a scratch table could do that. |
| Have the council check that the tables read are unchanged | It knows only whole tables, so reading yesterday's sales would always fail beside the feed. It also cannot see commits that took a timestamp from the leader's memory. |
| **Forward validation**: log the read set with the prepare, and let later writers abort the DDL | Nobody waits for the DDL. A writer pays one trip to the council, and only on a real conflict. |

The DDL itself waits for writers that had prepared before it. That is an ordinary reported wait, so
the detector sees it. The price is that every slice which the DDL read becomes a participant and
syncs its log. That is why transactions that change only rows still validate at a timestamp of their
own.

## Evidence

The simulator got up to five gateways, a workload that mixes DDL with locking reads and writes, and
an exact check that no snapshot waits: a snapshot must be ready no later than a plain timestamp that
was requested after it. These clients and checkers were then built against the old protocol
(`c883f58`), for 400 seeds each time.

| clients and checks | seeds that failed |
| --- | --- |
| the mixed workload, with the check on snapshots | 216 with a waiting snapshot, and 73 with a wrong answer |
| without that check, listings or `CHECK`s | 13 with a wrong answer, and none with a stall |
| the same, and two crossed commits sent at one moment | 15 with a wrong answer, and 14 with a stall of some seconds |

**The wrong guess** is in the second row. Random transactions did not find the deadlock, because
both commits must fall within a few milliseconds, in a run whose faults do not excuse a stall. The
[model](model.md#a-second-model-of-isolation) needs no such help, and finds it in 15 steps.

Removing the prepare also left the simulator with no run in which the council defers a commit until
one that it depends on is decided. That showed how seldom it reached [early lock
release](early-lock-release.md) at all: in 400 seeds, only 105 transactions prepared on top of
another's uncommitted row. A workload that replaces a table under three updaters of one row raised
that to 465, with 142 deferrals.

With the new protocol, 4,000 seeds passed. Two further sweeps of 4,000, on `f950a89` and `898743c`,
each had two failures, none in the commit path. In each, one run lost rows when an evicted copy took
over from the record of a third worker that had restarted on an old disk, and one was refused a
write during a failover from a full disk.
