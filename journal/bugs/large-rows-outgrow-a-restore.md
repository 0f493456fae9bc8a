# Very large rows took workers past their memory in a restore, and in a backup

**How it showed.** Four rows of 50 MB, saved from workers of 1 GiB, took workers of 128 MiB to 380
and more. The restore succeeded, but a scan of those rows then got `53200`. A backup of rows of
8 MB, which such workers accept, took them to 200 MiB. A table of 1,000 columns took them to 220 in
a backup, and to 350 in a restore.

**Cause.** A restore [accepted a row of any size](restore-outgrows-its-budget.md), and a worker
holds about ten copies of a row while it stores it. Every worker read two files at once, each with
several rows in flight, and all of those could go to one slice. A backup buffered 64 MiB for each of
two files on a worker of any size. And the library kept Zstandard's state for each column, outside
the heap that is counted.

**Fix.** A task that meets a large row, or runs out of memory, stores what it has read and returns.
The gateway sends it again when no other such file is being read, and it then stores each large row
before it decodes the next. A row of over an eighth of `worker_memory`, which is twice what can be
written, is refused with advice to raise that. So is a value for which a worker has no room, before
it is decoded. A backup's buffers follow the free memory, and a worker encodes one large row at a
time. A table with too many columns for the free memory is saved with LZ4, which keeps no state, and
a reader keeps a decoder for one page only.

No order of work lets a worker store a row that is most of its memory. So a backup restores on any
workers that are half as large as those that wrote its rows, and on smaller ones if its rows allow.

**Test.** `the_rows_of_larger_workers_are_restored_in_turns_or_refused`,
`a_backup_of_the_largest_rows_fits_small_workers` and
`a_thousand_columns_are_saved_and_restored_on_small_workers`. Earlier tests restored narrow tables,
with rows of 2 MB at most.

**Cost.** Files with a row of over a sixty-fourth of `worker_memory` are restored one at a time in
the whole system, and their checksums are taken twice. Workers of under 512 MiB write smaller row
groups, and the files that they write with LZ4 can be twice as large. Earlier versions can read
those. A restore's task has one more field, and its reply one more kind.
