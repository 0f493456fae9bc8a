# A move did not free a disk that was quite full

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** The worker became whole elsewhere, but its old directory stayed, and `resize`
went on waiting for the worker beside it.

**Cause.** The supervisor acted on no seats that it could not save.

**Fix.** It deletes under seats that the council has just confirmed, saved or not.

**Tests.** `a_directory_is_deleted_although_the_seats_cannot_be_saved`. The tests of full disks had
left some bytes free.

**Cost.** None.

**It came back.** The review's case failed in four runs of four at `45f012af`, and in two of four at
`5ecab4d9`. A failing run's log showed the moved worker still running in its old directory, which is
then not deleted. The other nodes refuse its address as soon as it has moved, so it hears of the
move only if it wins that race. Its supervisor would otherwise end it, but did so only under seats
that it had saved.

The supervisor now ends a node under any later seats that it has heard, and starts one only under
those that it has saved. The test is
`a_worker_that_has_not_heard_of_its_move_is_ended_although_the_seats_cannot_be_saved`, which pauses
the worker so that it loses the race.
