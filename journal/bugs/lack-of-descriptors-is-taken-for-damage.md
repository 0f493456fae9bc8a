# A worker without file descriptors failed writes as corrupt

**Found by** an independent review of the record of requests under faults, by a model.

**How it showed.** One worker had no free descriptor. A bulk `UPDATE` got `XX001` after 8 s, for an
intact file.

**Cause.** Storage took any failed read for damage. The lack of descriptors counted as overload, so
the worker neither halted nor was left behind.

**Fix.** A lack of descriptors or of the kernel's memory is an error of its own, and the request is
tried again. The worker tries to open a file at each tick. While it cannot, its disk counts as
short, so its peers carry on without it. If they lack descriptors too, nobody is evicted.

**Tests.** `a_worker_that_is_out_of_file_descriptors_is_left_behind_until_it_has_some` and
`a_worker_that_lacks_the_means_to_open_a_file_is_left_behind_and_keeps_running`. Earlier tests
refused single files only.

**Cost.** One system call for each tick, and a catch-up after each shortage.

**A regression.** A second review by a model found that with the peer dead, a write was tried again
for two minutes. A worker whose shortage lasts now answers no plain ping, like a stuck one, so the
rows of a last copy get `58000`. The test is
`the_rows_of_a_last_copy_without_file_descriptors_are_refused_until_it_has_some`.
