# With two workers down, a bulk insert under a foreign key was refused wherever its rows were

**How it showed.** An insert of 50,000 rows for one store got `58000`, although those rows and the
store were on workers that were up. Without the foreign key it succeeded, unless it had
`RETURNING`.

**Cause.** The statement locked its whole table, and its check read all of that table and of the
parent. A staging table was spread over all slices.

**Fix.** While the map suggests that some slice has no copy, a bulk insert or load takes no such
lock. Its writers report the distribution values that they wrote. The checks of foreign keys, and of
unique indexes that have those columns, read only the rows with those values and the parents that
they name. A staging table is narrowed to slices that are up.

The first fix left out updates, upserts, merges, the parts of `WITH`, the actions of foreign keys,
and the search for rows that refer to deleted ones. Writers now report replaced and deleted rows
too. An `UPDATE` that lists its distribution values, and whose checks keep to them, locks just those
values whether or not anything seems down. So it need not wait for an eviction.

**Test.** `with_two_workers_down_a_bulk_insert_is_checked_where_its_rows_are`, and
`with_two_workers_down_any_bulk_change_is_checked_where_its_rows_are`.

**Cost.** During such an outage two bulk changes for the same values can deadlock, and one then gets
`40P01`, and a staging table lies on fewer workers. A check that is limited takes one more query for
each column of a foreign key. Not measured.

## Before the evictions, and beside rows whose parents are down

**How it showed.** A change that began before both workers had been evicted was still refused. In a
cluster of two, where nobody is left to evict them, that never ended. So was a change whose
distribution values it shared with other rows that referred to parents that were down. And if the
two workers were paused, valid statements took 250 ms longer for each table that they had just
written, which was enough to meet a short `statement_timeout`.

**Cause.** Only the map told of an outage. The check could not tell the changed rows from their
neighbours. The sample of a table's size waited for slices that were known to be down.

**Fix.** A gateway also avoids the slices both of whose workers it has found silent for a second. If
it finds one in the first 10 s of a bulk change that began without that knowledge, and the client
has seen nothing of the transaction, the statement is run again. During an outage a change under a
foreign key is staged, and the check is limited to the references in the staged rows. A sample
leaves out the slices that seem down.

**Test.** `a_checked_bulk_insert_finds_out_for_itself_that_two_workers_are_down`,
`with_two_workers_down_a_bulk_change_needs_only_the_parents_that_it_names`, and
`slices_that_seem_down_are_counted_only_for_want_of_others`.

**Cost.** The statement that finds the outage takes 1.2 to 1.6 s longer. During an outage such a
change writes its rows twice. With all workers up, a bulk change looks at the map ten times a second
for its first 10 s, which was not measured.

## Upserts that sort their rows, or leave references alone

An upsert with `ORDER BY` locked its whole table, because its keys were not followed down through
the sort. They now are, unless the sort has a limit. With all workers up, that costs the passes over
the source that an unsorted upsert makes too. An upsert or a `MERGE` also needed the parents of all
the rows that it met. Only the staged rows with a changed reference now count. Both are tested by
`with_two_workers_down_a_bulk_change_needs_only_the_parents_that_it_names`.

That at first left out the rows of a foreign key's action too. `ON UPDATE CASCADE` can round a new
key back to the old one, from `timestamp` to `timestamp(0)` or from `numeric` to an integer. The row
then looked unchanged, and was committed without a parent. All the rows of an action count again,
which `with_two_workers_down_a_cascade_that_changes_nothing_is_checked` tests.

## Upserts with two unique keys, or a deferred reference

An upsert with two keys to try scans its table twice, and so locked all of it. Each scan is now
restricted by its own join. In a table with a deferred key, an upsert needed the parents of all the
rows that it met. That is now so only if a check of that table is still waiting for the commit,
since the upsert could move a row out of its reach. The test is
`with_two_workers_down_an_upsert_may_have_two_unique_keys_or_a_deferred_reference`.

A change that scans its table twice now makes the passes over its source for each scan, unless it
has locked the whole table. One that sets a deferred reference also reads its old value.

A review of that fix, by a model, found that it broke a change whose `WITH RECURSIVE` walks its own
table. The scan in the recursive term took the last round's rows as its source of keys, and reading
those outside the recursion gave `XX000`. They no longer count as a source. The test is at the end
of `tests/sql/subqueries_in_recursion.slt`.

## Thousands of values

A writer listed at most 256 distribution values, and a check at most 2,000 parents. Among 3,200
workers, two that are down hold about one value in 5,000, so larger changes often miss them. During
an outage both lists now go as far as a filter can still pick slices, which is 10,000 combinations.
The gateway holds every writer's list, so the writers on workers share a million values between
them. The test is `with_two_workers_down_a_bulk_change_may_name_thousands_of_values_and_parents`.
Its cost is a check with an `IN` list of that length, during an outage only.

This moves the limit, and does not remove it. That would take a filter that names slices, in plans,
locks and read sets alike. It was not built.

## A new key under a deferred reference

An independent review, by a model, found that an update of one row's primary key got `58000` at its
commit, if the table had a deferred foreign key. Such a change counts as a new row, since it takes
the row out of the bounds of an earlier check. But its own check had no bounds. It now has those of
an insert of the row, at no cost. The test is
`with_two_workers_down_a_row_with_a_deferred_reference_may_get_another_key`.

## What is left

A change is still refused in these ways. Each has a case in `tests/open_bugs`.

- Its distribution values, or the parents that it names, have over 10,000 combinations. Beyond 100
  workers a writer lists fewer, and at 3,200 only 327.
- It is a `COPY`, and other rows with its distribution values refer to parents that are down.
- It creates a table with a foreign key. That locks the whole parent, so that no deletion in
  progress overlooks the new key.
- It is the first to meet the outage and cannot be run again, because it is a `COPY` or a later
  statement of its transaction. A transaction that has asked a slice for a lock cannot commit
  without that slice.
