# `salvage` gave up the rows of a worker that was running

**How it showed.** One worker had an empty disk. Its peer had every commit, and was still reading
its log, or was paused for 6 s and woke while the command ran. `salvage --yes` said that the peer
did not answer, and made the empty copy current. The peer then overwrote its own, and every row was
lost.

**Cause.** Any reply but an offer was taken for silence. A worker that is starting makes no offer,
and nor does one whose copy turns out to be current.

**Fix.** If a worker answers without an offer, the command looks at the slices again, for up to 10
s. After that it leaves that worker's slices alone, and says why. Once the operator has confirmed,
it also asks the silent workers again, and spares the slices of any that has come back.

**Test.** `salvage_does_not_give_up_the_copy_of_a_worker_that_is_still_reading_its_log`. The pause
was tried by hand: four of four runs lost every row before, and none after.

**Cost.** A worker that hangs while it starts must be stopped before its copy can be given up. A
salvage takes 1.5 s longer if a worker is paused or cut off.
