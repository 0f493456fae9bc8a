# One disk that refused segments failed every batch

**How it showed.** If every call to one worker's disk gave `EIO`, bulk writes got `XX001`, or hung
when it was the standby's. If it had no inodes left, or 100 MiB free, they got `53100`, although
with 30 MiB free they succeeded. The worker kept its copies throughout.

**Cause.** Only a failed sync halted a worker, and only a count of free bytes below `disk_reserve`
made its peers leave it behind. Any other failure to write a file failed just the request.

**Fix.** A file that cannot be created or written halts the worker, unless that is for lack of room,
descriptors or memory. A disk is *short* while a trial file cannot be written, and for 5 s after it
has refused a large write. Peers leave it behind as they would a full one, if they have room for
that write and a reserve more, and if a third worker is up. The write is then sent again. A last
copy also measures its disk again before it refuses a write.

**Test.** `a_disk_that_cannot_create_a_segment_is_left_behind`,
`a_disk_with_no_room_for_a_large_write_is_left_behind` and
`a_last_copy_that_has_just_been_given_room_takes_writes`.
`disks_that_fill_together_fail_the_large_write_and_keep_their_copies` checks the other side. The
simulator now takes away a worker's inodes.

**Cost.** A batch that fills one disk before the other now costs that copy until the disk has room.
One bad directory stops its whole worker. The reports on disk space have a new encoding.
