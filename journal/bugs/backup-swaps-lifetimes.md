# An incremental backup gave rows each other's lifetimes

**Found by** an independent review of backups, by a model.

**How it showed.** Row 5 of 100,000 was deleted, a time was noted, and the last 10,000 were deleted.
The backup verified. Its restore of that time exited 0, with row 5 back and row 90002 gone. With
updates it failed with `duplicate key`. No fault was needed.

**Cause.** `Versions::batches` paired the rows of a scan with a part's positions, in order. But a
scan lets a block with 2,048 wanted rows overtake smaller ones. The storage model has blocks of 8
rows, and the tests of real processes had tables of 900, so neither ever had such a block.

**Fix.** It reads one block's selection at a time, and takes each row's position from that
selection. No other reader pairs a scan with positions.

Nothing in a file shows whether it is wrong, so every incremental backup of format 9 is *in doubt*.
The next backup begins a new chain, and takes no layer that the old program left. `--verify` and
`restore` name those backups, and they still restore. A time that both kinds cover comes from the
sound one, and `--prune` removes nothing until there is one.

**Test.** `each_version_has_its_own_lifetime_whatever_is_wanted_of_the_other_blocks` and
`it_is_in_doubt_and_is_still_restored_but_not_built_on`. The seeded
`random_times_are_restored_when_only_rows_change` gets `duplicate key` at `1edc6bb1`.

Backups beside `bench day --profile small` at 6,000 changes a second had failed to restore in four
runs of five, so they were run again in case of a second cause. One run had 2 workers and a backup
every 8 s, and one had 4 and 25 s. In all ten restores, each table's count and digest were those of
`AS OF`.

**Cost.** Each series stores everything once more. Small blocks are no longer put together before
they are written, which was not measured.
