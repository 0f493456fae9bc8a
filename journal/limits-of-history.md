# What history is charged, and what idle tables cost

A test of a long day found that [reloads threw history away](bugs/reloads-throw-history-away.md),
and that [idle tables slowed a restart](bugs/idle-tables-slow-a-restart.md). The two belong
together. A former table is an idle table, so keeping more of them is safe only if they cost no
time.

## Every limit that could cut history

| limit | it was | it is |
| --- | --- | --- |
| pieces on a worker | 16,384, whatever the budget | gone |
| bytes on a worker | each file's length | whole blocks of 4 KiB |
| memory on a worker | the summaries of segments | also each former table's tablet and columns |
| former tables in the council | 4 MiB of whole definitions, or 32 under a backup | 1/512 of `undo_budget`, with definitions shared |
| the catalog's past, for backups | 32 MiB of whole definitions, or 4 before the first | the same 1/512 or an eighth of it, shared |
| backdated writes | 100,000 | one for each 64 KiB of `undo_budget` |
| changes of a column's type | the last 32, in the manual | the same; it refuses a column and discards no row |

The council's old limits are the floors of the new ones, so a small budget loses nothing by this.

The count of pieces stood in for their memory, which has since had a limit of its own. But that left
out the tablet, so to delete the count alone would have let former tables fill a worker. A counting
allocator gave 3,686 bytes for a former table of one unflushed row, and 3,651 for one of a small
segment. They were at first charged 3,168 and 4,044.

A former table's unflushed rows are not charged as memory. They share the limit on recent rows, and
are flushed when that is reached. To charge them would have cut the history of a table of 12,000
rows after some 450 reloads, by arithmetic, which is sooner than before.

### A share of their own for the tablets

A review found that this made a worker of under 600 MiB keep fewer former tables than the count had
let it: about 1,100 at 256 MiB, against 2,730. The tablets had been put in the twelfth that keeps
summaries from refusing writes, although they take nothing from that memory. The old count had let
them take 59 MB, uncharged.

A former table is a whole tablet in each of a worker's six copies, and a tablet is some twenty
allocations, most of them nodes that are made for many entries and hold one.

| option | result |
| --- | --- |
| Free the emptied collections of a tablet that comes to rest, and box it. | Done. One of an unflushed row takes 3,120 bytes, where it took 3,686, and one of a small file 2,700, where it took 3,651. That alone is far too little. |
| Give tablets a sixth of the worker, beside the twelfth for summaries. | Done. A worker of 256 MiB keeps 2,912, in less memory than the count allowed. A smaller one keeps fewer than it did, since it has no room for them. |
| Write a former table's tablet to a file, and keep only its name. | Not tried. It would lift the limit, but needs a new log entry, and a read `AS OF`, a backup and a checkpoint would each have to fetch it. |

The storage's `tests/former_tables.rs` holds the charge to what the allocator counts.

## One definition for many former tables

| option | result |
| --- | --- |
| Take the rows' id out of the value, and share equal values. | The council would have to know the SQL layer's encoding, or every stored entry would change. |
| Keep each value as its difference from the next. | The oldest is the one that is dropped, which suits. But a read would undo up to a day of differences. |
| Keep each as its difference from a shared base. | Chosen. A read takes one step. The test's 1,440 entries of 100 KB take under 40 bytes each in a snapshot. |

Members replay old entries from different snapshots, so a new rule for the old commands would have
made them disagree on what was cut. The new rules begin at a new command, which a leader logs.

A backup still saves each definition whole, and so does the gateway's memory while it runs. So the
catalog's past is charged at least a quarter of that size, which lets a backup's reach 128 MiB by
default. Sharing them in the manifest would lift that, and was not done.

A setting of its own for the council was rejected: nobody could know to raise it until history had
been lost. Every snapshot of the council holds all of this, which is why the fraction is small.

## Visiting only what has something to trim

A list of the tablets that have been written would be simplest. But a copy that restores a
checkpoint has no such list, and if it visited other tablets than its peer, their states could
differ. So being *at rest* is a test of the tablet alone. A tablet at rest is also indexed by when
its oldest history expires, and learns of the history horizon only when it is next changed.

The worker matches its tables against the council's dropped and former ones as bitmaps. It keeps a
total of their weights, and lists the pieces only when that passes a limit. `status` still visits
every table, on another thread, when it is asked.

A checkpoint is due after a million steps, which are changes applied and tablets or parts visited.
That is meant to be more than a full log of small writes has, so that a busy worker writes no more
checkpoints than it did. Timing the replay instead would have made the simulator's runs differ.
Catch-up and a takeover replay the missed-change record, which no checkpoint shortens. They gain
only from the cheaper entries, and are bounded by `missed_change_budget` as before.

## Figures

Four workers with 4,000 tables of 100 rows, in the debug profile, on a busy machine. Each figure is
one worker's processor time, from one run. The two programs ran side by side.

| | before | after |
| --- | --- | --- |
| idle | 6.9% of a core | 0.4% |
| while one row after another is updated | 15.7%, for 14 updates a second | 2.9%, for 20 |
| a restart, before and after a minute of that | 2.31 s and 3.59 s | 1.63 s and 1.72 s |

All of that gain is from visiting fewer tablets, since the run is too short for a checkpoint to come
due by work. That rule is shown only by a test with a lower limit, and its million was not tuned.
