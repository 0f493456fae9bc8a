# A bulk insert that was undone was validated on every slice

**Who found it.** An independent check of requests under faults, by a model.

**How it showed.** With two workers down, a transaction inserted 5,000 rows for a store that was up,
and rolled back to a savepoint. Its commit got `58000`.

**Cause.** The keys that it had found vacant became a read of their range, and only a list of values
rules out slices. No test of an outage had a savepoint.

**Fix.** A writer that tracks its keys also lists its distribution values.

**Test.** `with_two_workers_down_a_bulk_insert_that_is_undone_needs_only_the_slices_of_its_rows`.

**Cost.** One more pass over the distribution columns, until they have had 256 values. A writer with
more still reads every slice, as [a checked
insert](checked-insert-needs-every-slice.md#what-is-left) does.
