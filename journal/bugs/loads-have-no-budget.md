# A load had no budget, and went on after its statement had ended

**How it showed.** A valid file of 260 bytes, with one value of 500 KB in 8,192 rows, made both
copies of a slice outgrow their memory. So did short lines into a table with a long default. Loads
with a slow `CHECK` went on after their timeouts, and kept all other loads waiting.

**Cause.** The threads that read files ran outside any budget, where every checkpoint passes. A
batch's length came from its encoded size. A task learned of its statement's end only when it next
sent rows.

**Fix.** Loads and restores read under a budget, and cut batches by what their rows take when
written out. A row group for which there is no room is read again in shorter batches. Exports and
backups keep their pages to a few megabytes, so that they can be read back. A task asks the gateway
four times a second whether its statement still runs, and is dropped if not.

**What failed.** Holding a restore strictly to its budget refused a backup with pages of 400 MB,
which earlier versions write for rows of 2 MB. So a restore that has no room even for one row logs a
warning, and reads the rest of that file without a budget, still a few rows at a time.

The budget also refused a load whose `CHECK` needed 20 KB for each row, which had worked before. A
check that has no room is now given half of the rows at a time.
`a_check_that_has_no_room_for_a_batch_is_given_fewer_rows` shows that.

**Test.** `a_load_that_repeats_a_long_value_goes_a_few_rows_at_a_time` in `memory/files.rs`, and
`a_load_that_has_been_cancelled_gives_up_its_turn` in `files.rs`. Earlier tests loaded only narrow
rows, with cheap checks.

**Cost.** Those messages. A line or a page that is too large for a statement's share of
`worker_memory` gets `53200`.
