# A write got `53100` from one disk that ran out in the middle of its file

**How it showed.** In seed 8100204 of `edc466de`, a bulk write got `53100` although the other copy
had ample room. Its file was larger than the free space, which was a little more than
`disk_reserve`.

**Cause.** After the failure the worker measured its disk again. The unfinished file was gone by
then, and a small trial file fitted, so the disk counted as neither full nor short. No failover was
due, and the client got the error. That takes a very small reserve, or another program that fills
the disk for an instant.

**Fix.** A write that runs out of room makes the disk short, as a refused large write does, until it
has more room or 5 s have passed. A peer with more room takes over, and the write is sent again.

**Test.** `a_disk_that_runs_out_in_the_middle_of_a_file_is_left_behind`.

**Cost.** A disk that is full for an instant can now cause a failover.

**A flaw in the first attempt.** It also blamed a lack of inodes on the free bytes, so such a disk
refused writes for 5 s after it had been mended. About one seed in 1,000 showed that. The bytes are
now blamed only if the trial file could be written. The test is
`a_last_copy_that_lacked_only_inodes_has_room_as_soon_as_it_is_mended`.
