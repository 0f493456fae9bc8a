# Rebuilding a summary while it is read

**Problem.** A job reads a table that the feed changes, and replaces a summary that dashboards read.
A dashboard that sees a later sale beside the old summary must come both after the job and before
it, so no serial order exists. [Backdating](backdating.md) therefore failed such a job nearly
always, and a job that could lock its source stopped the tills instead.

**Choice.** Some reads are declared not to be the transaction's. A materialized view is a copy of
the past by its nature, so its query's reads are such, unless the transaction acts on the result.
Any other job must ask, with `sources_as_of_start`, since it gives up serializability.

| how a source is kept at the start | why not, or why |
| --- | --- |
| Put `AS OF` on every scan when planning. | The planner cannot know what later statements will write, and no plan could be reused. |
| Never move the snapshot. | A job that updates a row which others update too, such as a status, would get `40001`. |
| Keep the snapshot where that is possible, and otherwise name in the read view the tables to read at the start. | **Chosen.** Plans are unchanged, and a worker picks the timestamp by table. |

A table that is read and later written would lose updates, so its reads are kept, and validated when
it is first locked. Constraints read through the same paths, and would have been broken silently.
They say what they are reading for.

**Inserts.** Under the default, an insert counted as a use of its whole table, so two backdated jobs
could not share an audit table. An insert now uses a resource of its own, which a transaction
reserves only if it does more to the table than insert. Two things had relied on the old rule.

- An insert that is rolled back has still told its client that a key was vacant. So the rollback
  revokes the table's reservations before it frees the key.
- `AS OF` hid a backdated commit by reading its table at an earlier timestamp, which would now also
  hide the other job's acknowledged row. So [its own rows are left
  out](bugs/past-shows-a-later-commit.md) instead. The lookup also went on from one hidden commit to
  the one that overlapped it, and so could leave out one that had been acknowledged. It no longer
  does.

**dbt's threads** drop their old tables with `CASCADE`, each in a statement of its own, and two of
them remove the same view. Locking the view would only have moved the conflict, so DDL that is a
whole transaction is run again.

**Measured** with `tests/clients/with_dbt_beside_a_feed.py` and variants of it: 21 models, eight
threads, an audit hook, four workers, a debug build on four cores of a busy machine. The figures are
the models that failed or were skipped in each run.

| beside dbt | before | after, by default | after, with the setting |
| --- | --- | --- | --- |
| a feed and dashboards | 15, 16, 19 | not run | 0 in each of ten |
| a feed | 16, 16, 16, 15, 13 | 6, 2, 2, 2, 4 | not run |
| dashboards | 0, 0, 0, 2, 0 | 0 in each of five | not run |

In the ten runs the longest sale took 0.03 s, and the longest dashboard 0.05 s.

**What went wrong on the way.** `REFRESH` stored the view's whole definition again while it checked
its unique indexes, so every job that had read the view by name still failed.

**Backdating** lost only the early reservation that `REFRESH` made. The default needs all the rest.

## What remains

- By default, beside a feed, a model still failed now and then. None did in six runs with four
  threads, or in six without the incremental and materialized models, which query the catalog. [That
  has been fixed.](bugs/listing-spares-only-four-fills.md)
- A transaction that locks a view, to fill another table from it, waits for a refresh.

## An independent review

It ran about 80 interleavings on real processes: acting on a refreshed view through a key, a cursor,
a function, a temporary table or a savepoint; DDL and `TRUNCATE` of a source; the setting switched
within a transaction; and foreign and unique keys under it. None gave write skew, a lost update or a
broken key. A backup keeps `rows_as_of`. It found three bugs, which are fixed:

- [`AS OF` showed a job before it had committed.](bugs/past-shows-a-later-commit.md)
- [With the setting, a refresh could take a view back in time.](bugs/refresh-goes-back-in-time.md)
- [A dump lost a materialized view's unique index.](bugs/dump-loses-index-of-view.md)

An insert that is lost with its gateway revokes no reservation. That breaks no promise: it never
commits, and the key that it found vacant was vacant in all that had been committed by then.

**Replaced tests.** A plain insert no longer fails a fill, by design. The upsert, the savepoint and
the insert beside a delete that took its place cover each way in which it still must. The new test
of history did not ask that later commits be absent, and now does. The scenario that replaced a seed
failed for the seed's reason, and that bug has since been fixed.
