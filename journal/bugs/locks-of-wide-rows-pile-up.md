# Locks of wide rows killed both copies

**How it showed.** 1,000 sessions each selected another row of 2 MB `FOR UPDATE`, and both workers
passed three times their setting. So they did after one `UPDATE .. FROM (VALUES ..)` that named one
row of 1,500 null columns 40,000 times.

**Cause.** A lock's answer carries its rows, and only snapshot reads
[took turns](reads-by-key-pile-up.md). And the limit on one request's rows counted text and binary
data alone, though every value takes room.

**Fix.** A lock call whose rows pass 32 KiB gets its locks without them. It then waits for one of
the gateway's turns, and locks the same keys again, so a turn is not spent in a queue for a lock. A
request lets go of the rows that it has read before it waits. Each value past a row's 32nd counts
toward the limits.

600 sessions that each added to another such row killed both workers too, since escrow logs and
keeps a row whole. An addition to a row of over 32 KiB now locks and writes it instead.

**Test.** `an_addition_to_a_wide_row_locks_it`, `many_locks_of_wide_rows_by_key_take_turns` and
`a_row_of_many_columns_is_not_copied_for_each_mention_of_its_key` in `memory/keyed_rows.rs`.

**Cost.** Such a call takes a second round trip, and reads its rows twice. `KeyLock` has a new
field, and there is a new answer. Statements over tables of many columns run in bulk sooner. Speed
was not measured. Additions to one wide row wait for each other.
