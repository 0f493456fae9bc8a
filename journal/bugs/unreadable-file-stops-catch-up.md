# A file of which nothing could be read kept a worker from catching up

**Found by.** It was a known issue, which an independent review by a model reproduced.

**How it showed.** A worker with an empty disk did not serve after 60 s, so the slice's other tables
stayed on one disk.

**Cause.** Such a file was taken for the sign of a whole disk that might come back.

**Fix.** If that lasts for 30 s while the same disk reads its log, the file counts as damaged. The
original is left alone.

**Tests.** `a_file_that_stays_unreadable_on_a_working_disk_stops_no_catch_up`. The earlier test
asked only for the wait.

**Cost.** If the file later becomes readable, the other copy has it only after the next scrub or
read.
