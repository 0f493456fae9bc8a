# Rewinding after a salvage

A salvage [cannot both keep the other slices' commits and leave no half of a
transaction](limits-of-recovery.md#a-salvage-leaves-half-of-a-transaction). It always kept the
commits, and then tried to [refill rewritten tables](bugs/salvage-empties-a-rewritten-table.md). The
refill must guess whether an absent row was deleted or lost, and had grown to ten repairs and seven
exceptions. After a rewrite with a `DELETE` it left 501 of 1,000 rows, while a rewind by hand, with
`AS OF`, gave all 1,000. So the operator now has that choice, and the refill gets no more cases.

In six runs with three writers of transfers, a cluster's disks were imaged in mid-flight and
salvaged later. Each rewind left whole transactions, and every commit that had been acknowledged
before its time. Of 2,000,000 rows it rewrote the 977 that differed, in 1.6 s on a debug build.

## Which time

A copy is *exact* up to a timestamp if it shows every commit up to then. The time matters three
times over: a rewind undoes all after it, `AS OF` refuses all after it, and a table that was written
after it is suspected.

| source | what is wrong with it |
| --- | --- |
| The copy's horizon, which the refill used | It lags by a second or so, and for as long as any snapshot is held. A table that was filled just before the disk stopped would be rewound to nothing. An idle slice logs no horizon at all, so it can be days old, and behind the history. It can also pass a commit whose outcome the copy lacks. |
| The copy's latest commit | Sound if no outcome is lost, since every earlier commit was prepared before it. But it is as old as the slice is idle, and the least over all salvaged slices is what counts. |
| A mark that each slice logs every second | An idle worker would no longer leave its disk alone. |
| The council's whole log of recorded positions | Exact, and unbounded. |
| **Thinned readings of the recorded position** | Up to 32 for each slice, at most four a second. A busy slice's are sparse when old. |

The answer is the later of the last two that are sound: the readings, and the copy's latest commit
or horizon. They fail in opposite cases. A reading is taken as a position is passed, so a pause
always ends in one, and thinning keeps those that end long pauses or epochs. An evicted copy stops
at the end of an epoch.

If the copy has an open transaction whose outcome the council has forgotten, that may have committed
at any time. Only a reading's second timestamp then counts, which is before every commit that was
unsettled on the slice. A busy slice's old image is usually in that state, and may be rewound by up
to twice its age. The commits that were under way at an eviction stay unsettled until the slice has
two copies again, so such an image from within an outage is rewound to the outage's start.

Three details were wrong in the first design, and were found by reading:

- **The state machine cannot use the readings.** Members replay old commands from different
  snapshots after an upgrade, so their readings differ. The leader answers a question instead, and
  the answer comes back in the salvage's claim.
- **A timestamp may lie within a log entry,** whose commits share one time. `AS OF` the printed time
  would then have been refused. A commit that the copy has is rounded up to its entry's end, and a
  reading is rounded down.
- **An entry that issues no stamp gives back the timestamps that it skipped.** After a jump of the
  clock, a commit could thus come below a reading. Readings are cut back when a period begins.

At first each reading went through all unsettled commits. With 9,600 busy slices that is 38,400
passes a second over some 3,000 commits, on the thread that decides them: a third of a core, by
estimate. An index by slice would cost every commit something. Instead one pass serves all slices
for 30 ms, which makes a reading's second timestamp earlier by that much at most.

## What goes back

| choice | for | against |
| --- | --- | --- |
| Rows and definitions | The state is one that existed. | A dropped table's rows are gone unless a backup holds them. Revoked privileges would return, or else policies and views would name columns that do not exist. |
| **Rows, under today's definitions** | It is what `AS OF` shows, which is tested and documented. Applications keep working. | A migration is kept and its data undone. A newer constraint can refuse the rows. |

So the command lists what was made and dropped since, from the catalog's history, before it asks.
To refuse instead would let one dropped scratch table rule out a rewind for good.

A column that was added with a volatile default had no value at that time. To keep the surviving
rows' values would keep parts of later transactions, so all are drawn anew, as the owner. Where the
owner may not, the refill gives up. The rewind leaves nulls and says so: running the default as the
administrator would lend that user's rights to whoever wrote it.

Differences are found by two anti-joins of the table with its past. Values are compared as text
where equal ones can differ, as `0` and `-0` or `1.0` and `1.00` do. A table without a key has its
hidden one, so duplicates need no counting. If the key has changed, two past rows could match one
present row and one be dropped unseen, so such a table is filled anew, and a duplicate is an error.
The cost is two reads of each changed table, now and then. Reading only the versions since the time
would be cheaper, and was not built.

## Copies of what was dropped

Tools such as dbt rebuild a table by filling a new one, dropping the old and renaming. Migrations do
the same with a column. The rewind then emptied the only place where the older rows were left.

| choice | why not |
| --- | --- |
| Bring the dropped table back | Its rows are reclaimed within seconds. |
| Leave the copy as it is | It keeps half of a transaction, after a rewind that cannot be run twice. |
| Refuse after any drop | One scratch table would rule a rewind out, with no remedy. |
| **Refuse if a new one has the dropped one's name** | A copy under another name is not recognised, so any drop brings a warning. |

## Once only

The rewind locks every table and only then asks which have changed. To lock only those would let a
writer copy half a transaction into another table meanwhile. It leaves a dated entry in the catalog,
in its own commit, so a second run does nothing. That entry also tells a later salvage that the
times between the first and its rewind are not whole, though its copies may be exact then.

## The status

Every salvage that loses commits may leave data incomplete, but the operator has just agreed to
that, and scripts that pass `--yes` expect 0. Status 3 is for what could not be announced: a table
that may lack more, or a rewind that failed.

## A newer disk

Its state is set aside where any stale copy's is replaced, so no path can miss it. Moving its files
would make it fetch them all again, and leave it with no readable state meanwhile. They are linked
instead. The log is shared by all the worker's slices, so a checkpoint is written in its place.

If healing has moved the worker, the disk comes back as a former directory, which a supervisor would
delete. That asks the council the same question, and keeps it for the operator.

A third worker's record is only the end of a log, so it has no state to write. Its entries are kept
as they are, and `convert` takes the versions from them without applying them. That also reads the
log of a former directory, but shows no deletion and no addition.
