# A basket in five rounds

**Problem.** On real machines the feed was never held. With round trips of 2.2 ms the busiest store
fell behind for good, while most cores were idle. It sends 167 baskets a second through four tills,
which allows each 24 ms, and a basket took 10 to 12 network rounds in a row. Even in one text it
took 7 or 8, because the statements ran in turn. So did the rows of an `executemany`. And one write
to a quiet slice caused 16 to 20 later messages.

Rounds below are from `scripts/count_rounds.py`: real processes behind a proxy that delays them,
with the client's own rounds included. Waits in simulated time are from `sim/examples/commits.rs`.
Processor times are of the development build, on a machine that others were using, so compare only
within a table.

| rounds of a basket | whole, alone | whole, beside others | in turn, alone | in turn, beside others |
| --- | --- | --- | --- | --- |
| before | 7.0 | 7.8 | 10.1 | 11.9 |
| statements go together | 5.1 | 5.2 | 10.1 | 11.2 |
| and calls to the council overlap | 5.1 | 5.0 | 10.2 | 10.2 |
| the floor of this protocol | 5 | 5 | 10 | 10 |
| the floor of any | 2 | 2 | 7 | 7 |

The first change does nothing to a basket that is sent in turn, so 11.9 against 11.2 is the noise of
these fits. The five are the client's round, two to the primary and its standby, and two to the
leader and its follower. `crates/worker/tests/transactions/rounds.rs` asserts the counts.

## Statements go together

| option | verdict |
| --- | --- |
| Look ahead: when one statement runs, decode those behind it and send their operations too. | It needs a second decoder of `Parse` and `Bind`, and evaluates each statement twice. |
| Answer each statement with the count that it should have, and check at the commit. | A missing row gives another count. That would have to become an error, which PostgreSQL does not give. |
| Hold the statements, and if the call fails, finish each from its stored rows. | A second path for every error. A change of the catalog still needs the first. |
| **Hold them, and if the call fails, go back and handle the same bytes again.** | Chosen. Errors and their order come from the ordinary path alone. Only the unnamed statement, the unnamed portal and drawn serials have to be put back. |

On a slice, one request now has the operations of several tables and makes one entry. Sending one
request for each statement in one message would have changed nothing stored. But a slice remembers
only its latest answer, and a request that must read a segment is overtaken by the next.

Totals alone cannot give each statement its count, so the slice lists the operations that changed
nothing. The list is nearly always empty, and is logged, since a request may be sent again to the
other copy. The models know no tables, so to them the call is one statement of more rows, and they
did not change. The simulator has a client that sends statements together, and catches both planted
bugs: `CheckLocksOfFirstTable` and `ForgetSkippedOperations`.

| 10,000 rows of psycopg 3, seconds, three runs each | `to_sql` | `executemany`, with a serial key |
| --- | --- | --- |
| before | 5.0 to 9.2 | 9.8 to 15.2 |
| now | 0.75 to 1.9 | 0.37 to 0.51 |
| PostgreSQL, with no standby and no syncs | 0.21 to 0.52 | 0.12 to 0.23 |

At 50,000 rows they take 3.8 to 4.3 s against 1.0 to 1.8, and 1.9 to 2.4 s against 0.6 to 1.1. So
the goal of PostgreSQL's speed is missed by two or three times. Of `to_sql`'s time, 0.3 s is there
for ten rows too, in its DDL and its queries of the catalog. The rest has not been profiled.

- **`to_sql` would have gained nothing from operations alone.** It creates its table in the same
  transaction, which rules them out. So do a savepoint and an earlier read. Hence the shared lock
  call.
- **A serial key first left `executemany` at 2.4 to 4.0 s.** Each statement asked the council
  whether its sequence had been set since the statement arrived. The release asks once for all.
- **Serials are given back** when statements are run again. Otherwise one refused update in a text
  would change the numbers that the inserts beside it got.
- **A driver may write each message apart,** so an empty socket is no reason to release. The
  connection waits for 1 ms. It cannot wait for ever, since PostgreSQL runs an `Execute` at once.

**Inserts that need checks** came later. Each had its own queries for `UNIQUE` and foreign keys.
They now share a lock call and one check, and are undone and run in turn if that fails. A table that
refers to itself is left out, since a row could then pass by its reference to a later one.

| `executemany`, ms for each row; one run on a busy machine | a foreign key | `UNIQUE` | neither |
| --- | --- | --- | --- |
| before, optimised build | 12 | 13 | 0.022 |
| now, development build | 0.06 | 0.06 | 0.026 |

A `Sync` within a transaction block no longer ends a run of held statements. A review found two
faults in that, both when the run is rewound: a parameter's new value was never reported, and one
`Sync` could be answered twice.

## Calls to the council

A proposal waited for the one in flight three times: at the gateway, at the leader, and in Raft's
appends to the follower.

| 2,500 whole baskets a second; 2 ms round trips, 1 ms syncs, simulated | p50 | p99 | messages | syncs |
| --- | --- | --- | --- | --- |
| one call in flight | 17 ms | 117 ms | 37.5 | 6.4 |
| **up to four** | 14 ms | 57 ms | 40.1 | 6.9 |
| the floor: one basket alone | 12 ms | 12 ms | | |

Sent in turn, the same baskets go from a p50 of 27 ms to 24, and the busiest store still falls
behind. The price is 7% more messages. At 500 a second and 8 ms it was 14%, for 53 ms against 50.
Eight in flight did no better there, at 52 ms.

- **The calls must be spread.** With only a least gap, four would leave together and the next caller
  would wait as long as before. The gap is a quarter of the last call's time.
- **Overlap on slow disks made things worse.** With syncs of 1.5 s, a failover took 24 s where the
  test allows 21. Ending the overlap of slow proposals left 22 s. Now nothing overlaps, appends
  included, until a call has taken under 100 ms, and the worst of 64 seeds takes 12 s, as it does
  with one call at a time.
- **`AS OF` needed two rules.** A snapshot's time must be before the oldest entry that is under way,
  and not just the latest (`ForgetEarlierEntries`). And the applied state cannot say whether the
  clock has gone back since an entry that it lacks, so then the next entry waits.
- **Timestamps no longer arrive in order,** on which the report of a gateway's oldest snapshot
  relied. Asking again for one that was overtaken could set off the same for every later call. The
  report now stays below every call in flight.
- Confirmations on the leader's slow path still go one at a time. Every worker's watch uses them.

## What nobody waits for

Each move of the horizon was sent, then synced, and then announced: six messages, twice a second,
until a slice's undo had gone. Horizons and announcements now ride with the slice's next write, or
go after three seconds. An announcement is still prompt after new files, and so is a horizon that
frees 64 KiB or more.

| one basket on 8 quiet workers | replication messages | all messages |
| --- | --- | --- |
| before | 98 | 138 |
| now | 35 | 69 |

A slice that is written every two seconds now has no message but the write's four and its
settlement's four, which is the floor without a change to settlement. Settlements were left alone.
Their entries share any sync within 30 ms already, and waiting for a quiet slice's next write would
lengthen the list of unsettled commits that every query carries. The standby's checkpoint may now
wait four seconds, and not one.

## Processor time

| 8 workers, 12,500 changes a second | ms for each row, three runs |
| --- | --- |
| before, in turn | 0.24, 0.27, 0.27 |
| all three changes, in turn | 0.23, 0.23, 0.26 |
| pipelined, with statements together | 0.18, 0.22, 0.24 |
| and calls that overlap | 0.18, 0.21, 0.24 |
| and horizons that ride | 0.18, 0.21, 0.23 |

On 32 workers at 1,000 changes a second, riding alone saved 3, 4 and 8% in three pairs of runs. So
these changes remove rounds, and little work: the goal was a third of the time. A basket still makes
four messages for each of its slices, and that is where the time goes. The next step is one frame
for each machine.

## Inserts that return their rows

Loaders ask for the keys that their rows were given. A plain insert knows its rows before it is
sent, so a pipeline now holds it too, and its rows wait in the output with its tag. If the call
fails, they are taken back with the rest. Only bare columns may be returned, since an expression
could have an effect. With psycopg's `executemany(returning=True)`, 5,000 rows took 0.31 to 0.35 s,
against 5.8 to 6.7. That is three runs each, of a development build on a busy machine.

## Not done

- **A read by key beside its timestamp,** which would take 2 rounds and not 3. [A later
  entry](receipts.md#a-read-by-key-beside-its-timestamp) has what stands in its way.
- **Statements that each commit at a `Sync` of their own,** and batches of updates that do more than
  add, or of deletes. They still take a call each.
