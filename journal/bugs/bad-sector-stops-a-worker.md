# One bad sector in a log or a checkpoint kept a worker from starting

**How it showed.** By reading. The operator would have had to empty the directory, and so give up
every good file in it.

**Cause.** Recovery passed on any error in reading, where a bad checksum is made good from the peer.

**Fix.** After `EIO` the file is read again in blocks, and those that fail again count as damage.
Any other error still stops the start, since it says nothing of the contents.

**Test.** `a_bad_sector_in_the_log_does_not_keep_a_worker_from_starting`.

**Cost.** None.
