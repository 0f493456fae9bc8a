# An independent review tries to break in

After the holes of `c883f58` had been closed, a model that wrote none of the code attacked the
system again, as a user with no grants or only `SELECT`. The system had two workers and one gateway
on loopback, each set to 512 MiB, in a development build. A watchdog killed any node that passed 3
GB. Each attack was judged by the nodes' processor time and resident memory.

## What held

- **The original cases.** They were repeated, and each was refused, stopped or harmless. Not
  repeated were the salts of two gateways, and the slowing of guesses.
- **Reading another's rows.** Nothing leaked in some 150 attempts: subqueries in every kind of
  stored expression, `COPY`, cursors, `LIKE`, foreign keys, sequences, other sessions' temporary
  tables, plans cached for the administrator, `EXPLAIN`, `pg_stat_activity`, and failing casts over
  eight kinds of view.
- **Delaying a writer.** None of 27 open transactions of a reader delayed a keyed or a bulk update.
- **Queues.** Another user's join and updates were answered beside 600 sleeping sessions, 60 that
  never read their results, and 40 open cursors. Beside 40 sessions that kept leasing sequences the
  join once took 3 s, and once no time.
- **Before login.** The administrator and the console answered beside 10,010 silent sockets, 5,000
  stalled logins and 3,000 stalled requests. Malformed greetings caused no panic. TLS was not tried.
- **Stacks.** No statement overflowed one.

## What broke, and is fixed

| attack | effect | fix |
| --- | --- | --- |
| A keyed read, update or insert of many wide rows, or of one row under a repeated key | both workers past 3 GB, and rows refused | A request by key fetches at most 8 MiB. Past that the statement runs in bulk. |
| A long key part, or a long row of `VALUES`, with a list of keys | gateway past 3 GB | The same bound on the keys, and one on a filter's combinations. |
| `current_setting` or `obj_description` of a long value, for each row | gateway past 3 GB | A checkpoint for each cell. It also stops a loop of `setval`. |
| `array_to_string` with a long text for nulls; `to_json` of a row of long padded values | worker past 3 GB | They ask for the memory first. |
| `char(10000000)` written out | 7 s past the timeout | The padding is reserved for each row. |
| `ADD COLUMN` with a default of 400 KB | a merge took a worker to 1.1 GB, outside any budget | Past 4 KiB the table is copied, under the budget and the quota. |
| An index of 40,000 keys on a temporary table | two of ten listings of the catalog failed for everybody | 32 keys, 1,600 columns of a view, 32,767 checks. |
| 40 temporary tables with long checks | `pg_class` cost everybody 7 s | Other sessions' temporary definitions are not parsed: 0.05 s. |
| A disconnect behind 256 KiB of pipelined requests | the statement ran on | The gateway polls the socket. |
| A large regular expression on a long text; a password of combining marks; casts to huge numbers; `log` | 2 s to over 15 s past the timeout | A scan with checkpoints; 1,024 bytes; checkpoints. |
| `LIKE` with 6,000 characters and `_`, on a text of 3 MB | over 4 s past the timeout; `XX000` for a much longer pattern | Arrow gets only constant patterns that are plain or at most 128 bytes, by which the optimizer prunes. The rest go to a matcher with checkpoints. |
| `setval` in a loop under a held snapshot | 13,599 calls took a council member from 13 to 21 MiB | It is [charged to its user](bounded-catalog.md). |
| One user takes all of `max_connections` | only superusers could log in | The last tenth is kept for users who hold less than a hundredth. |

The first row is the one that matters most. Requests by key share the path that carries commits,
which has no checkpoints by design, and only the number of their keys was bounded. The earlier tests
missed it because their wide values were all computed, and none was stored.

## Many large fetches by key at once

200 sessions that each kept fetching just under 8 MiB took a worker to 2,094 MiB, against the
promised 640. Lowering the bound to 128 KiB once the heap was full gave 857 to 947 MiB. That acts
too late, probably because the answers that fill the heap have yet to be encoded. The bound is now a
share of the memory that is free, and never less than 128 KiB. Each share was tried with 200
sessions for 8 s at each of several sizes, since the worst size is one that the bound still allows.

| share of free memory | the highest peak of a worker | at a fetch of |
| --- | --- | --- |
| 1/32 | 752 MiB | 3.5 MB |
| 1/64 | 570 MiB | 3.5 MB |
| **1/128** | 391 MiB | 1.5 MB |

## What remains

Seen:

- **A transaction that has listed the catalog** gets `40001` if anybody creates a table, even a
  temporary one, and it then updates a row that has changed since it began.
- **Idle sessions.** 10,000 of them took the gateway to 599 MiB.

From reading, and not tried:

- Leases of sequences are not charged, so `nextval` in a loop on a tiny `CYCLE` sequence still grows
  the catalog under a held snapshot.
- Answers in flight are not counted as such, so thousands of sessions that all fetch a few hundred
  kilobytes by key may still take a worker past its promise.
- A gateway gathers a fetch from every slice at once, each with its own bound. A range lock reads,
  without any bound, the rows that others have locked.
- A user who may create permanent tables has no quota on them, and can still slow everybody's
  listing of the catalog with long definitions.
- A client that leaves more unsent than the sockets' buffers hold is noticed only when TCP gives up.

## The second review

Another model attacked what had been added since `09d2f33`, for about a quarter of an hour. The
system had four workers and a gateway of 512 MiB each, in a release build.

### What held

- **Reading another's rows,** in some 100 attempts: functions, sequences read as tables, `AS OF`
  over dropped columns and reused names, the history of queries, `EXPLAIN` in each format, `MERGE`,
  additions, and `COPY` without the roles for files. `SHOW CREATE` and the suggestions show only
  what the catalogs do.
- **Reused plans** followed a revoked membership, a demoted superuser, `current_user`, and each
  session's temporary tables and settings.
- **Caches.** Some 4,000 statements of 40 shapes went to two sessions and to PostgreSQL 15, with
  awkward values, changing zones and date styles, writes and rollbacks. No query's rows differed. An
  `UPDATE` that finds no row does not complain of a constant that is too long, and a `MERGE` with
  two faults reported the other one.
- **Delaying a writer.** None of 14 open transactions of a reader did.
- **Size.** Functions that multiply at each level, huge frames with `EXCLUDE`, and thousands of
  percentiles were answered, refused or stopped in time.

### What broke, and is fixed

| attack | effect | fix |
| --- | --- | --- |
| A view that hides rows, read `AS OF` a time before its list of hidden rows existed | the hidden rows | It takes `SELECT` on everything under the view. |
| A temporary table or a function named like one in the body of a view's function | the hidden rows | Within a view, a body does not use the reader's search path. It now also follows the view's `AS OF`. |
| 60 `WITH` queries or 22 views, each applying 150 `IS TRUE` to the last | the gateway overflowed its stack and died | A plan is refused if merging its projections could give a depth over 1,000. |
| The same by 45 nested calls of a function | the same | An argument may be at most 200 deep. |
| A view that calls a function that reads the view | recursion until the statement's memory ran out | The limit on nested views counts through functions. |
| 40 sessions calling `factorial(30000)` in a lifted constant or a keyed read | another user's update took 0.38 s | Checkpoints, there and in `exp` and `ln`: 0.003 s. |
| 40 sessions sending 1 MB with an unknown name | another user's update took 0.28 s | A position is sought only in 32 KiB or less: 0.02 s, as without the error. |

The tests of depth had made either one deep expression or a long chain of shallow ones, and never
both. The last two rows were measured by hand, and have no test. For `AS OF`, we considered refusing
only views that filter or join. But a view can also mask a column by a mark that was set later.

Not tried: S3, and hostile files from a user who may load files. The checks of paths were only read.

### The fault tests that were changed

Every change to an existing fault test since `09d2f33` was read. No time limit was raised, and no
seed was changed. Three tests had become weaker, and are strict again:

- The model no longer counted an abort in a slice's log against atomicity. The old check fails now,
  because an abort that the council has not recorded can be lost with a disk, together with all that
  follows it. It is counted again wherever the log must last.
- The storage model had given a quarter of its reads to `AS OF`, checked the identities of pieces
  but not of whole parts, and had twice as long to empty its journal of before-images.
- The loss of an intermediate aggregator was tested only without pushback.

Four differences follow from changes of design, and remain:

- In the model, a copy must hold only what the council has recorded once a disk has been lost or a
  third worker replaced. An open transaction may then fail, but no commit is lost.
- Acknowledging before the third worker syncs is now caught as a refusal, not as a wrong answer.
- A small `COPY` that loses the council gets `40003`. A large one must still get `58000`.
- Clients that stall in large messages keep coming until one is thrown out, where there were ten.

The simulator also has one more workload and one more race, so each of the others is drawn about a
tenth less often.

A second reader then checked those three restorations and two later changes, and found three places
that are still weaker than they were:

- Once a disk or a third worker is lost, the model ignores an abort beyond the council's recorded
  position, even if the abort survives. A read that misses the transaction is still counted.
- The storage model sorts rows before it compares them, so equal identities need not give one order.
- `ServeBeforeCatchUp` was split in two. Its other half, `SkipBacklog`, is caught only in the tests
  of `fallback`, where any panic counts. It should have to give a client a wrong answer.
