# One user's idle cursors filled a node, and others got `53200`

**Found by** an independent review of the system under stress, by a model.

**How it showed.** About a hundred cursors for `SELECT * FROM a`, with ten rows fetched from each,
took a gateway of 1 GiB to 1,500 MiB. Another user's grouping was then refused at once.

**Cause.** Only a plan with a join or a sort could be suspended. A scan keeps some 13 MiB of pages
at its gateway, and more on the workers. The pages that arrive ahead belong to no session, so its
quota did not stop this either.

**Fix.** Every result that can be resumed can be suspended. A stalled one also gives way once its
gateway or one of its workers is three quarters full, before anybody is refused. A plain scan is
streamed again after its first three suspensions, so that a large export needs no disk for having
paused once. After that its rest goes into the spool, or is streamed again if the disk refuses it.

**What was rejected.** Charging the pages to the session would refuse its tenth cursor on an
otherwise empty gateway, and would free nothing on the workers.

**Test.** `idle_cursors_of_plain_scans_give_way_and_then_read_on`. Earlier tests had one idle
cursor, over a join.

**Cost.** A client that pauses for over a second while memory is short has its scan run again.
