# A restore of wide rows outgrew its worker, and a load did not wait for memory

**How it showed.** An older backup of 2 MB rows took workers of 512 MiB to 660. A load whose tasks
each fitted alone got `53200` when two met on one worker.

**Cause.** Older backups have pages of hundreds of megabytes, which the library decompresses whole.
A restore that was refused for any reason [went on without a budget](loads-have-no-budget.md), and
buffered 64 MiB for each file on a worker of any size. A load took every error for final.

**Fix.** A restore decompresses a large page or dictionary as a stream, and gives the library a
megabyte of values at a time. Its buffers follow the free memory. Loads and restores wait for
running statements as queries do, and a load's next round has fewer tasks.

**What failed.** Holding a restore strictly to its budget refused a row of 80 MB that a worker of
the same size had accepted. So a file for which waiting does not help is still read without a
budget, one at a time. That now takes a few copies of one row, and not a page of them.
That was still [too much for very large rows](large-rows-outgrow-a-restore.md).

**Test.** `a_backup_with_very_large_pages_is_read_in_small_ones` and
`a_load_waits_for_the_memory_that_its_other_tasks_have`. Earlier tests restored only the current
program's backups.

**Cost.** Smaller workers restore in smaller batches. A long value that recurs out of order has its
dictionary decompressed again. A load that runs on the gateway, because its table needs a session's
functions, is not retried.
