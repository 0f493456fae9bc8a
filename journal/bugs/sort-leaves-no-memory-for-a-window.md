# A window over small partitions got `53200`, above all with a worker down

**How it showed.** `rank()` over pairs of rows of 270 bytes failed on workers of 128 or 256 MiB.

**Cause.** A sort that has spilled merges as many runs as the pool allows, and holds about four
batches of 8,192 rows for each. One task's merge took 35 of 45 MB. The worker's other task, and the
window above, were refused. A worker that stands in for a dead one has more such tasks.

**Fix.** A sort's batches are sized by bytes, from the width of its first rows, and it merges at
most 16 runs at once.

**Test.** `a_window_over_small_partitions_of_wide_rows_spills_with_a_worker_down`.

**Cost.** A sort of more than 16 runs takes another pass over its rows.
