# A write got `53100` after a pause, from a disk that had room again

**How it showed.** In seed 17001023 of `e1bd2daf`, one worker's disk filled, and 44 ms later every
process stood still for 18 s. The disk had room when they woke, yet two writes got `53100`.

**Cause.** A write is refused on the last measurement or heartbeat. It is sent again if the disk has
room now and *was lately full*, which meant that it had been measured as full in the last 2 s. After
a pause the measurement that refused the write was older than that. The disk then seemed never to
have been full, so there was no reason to send the write again, nor any to fail over.

**Fix.** A disk counts as full until the measurement that finds room. Its peer may have slept
through the next 2 s too, so a write is also sent again if the peer has room and its last heartbeat
said that it had none. [An earlier fix](woken-survivor-believes-old-reports.md) did the like for
third workers.

**Tests.** `a_write_is_sent_again_if_the_disk_that_refused_it_was_given_room_during_a_pause` and
`a_write_that_was_refused_on_a_heartbeat_from_before_a_pause_is_sent_again`. With this fix on
`e1bd2daf` the seed is the same run up to the refusal, and both writes commit.

**Cost.** Such a write is sent again and again until the next heartbeat, for about half a second.

**Second reader.** No way to hang a write was found, by reading only. The new retry needs a peer
that answers that it has room, and that peer's next heartbeat ends it. A disk that still refuses
writes is judged as before, and a recovered one counts as lately full for one more measurement.
