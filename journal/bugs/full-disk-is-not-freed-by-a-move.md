# A move did not free a disk that was quite full

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** The worker became whole elsewhere, but its old directory stayed, and `resize`
went on waiting for the worker beside it.

**Cause.** The supervisor acted on no seats that it could not save.

**Fix.** It deletes under seats that the council has just confirmed, saved or not.

**Tests.** `a_directory_is_deleted_although_the_seats_cannot_be_saved`. The tests of full disks had
left some bytes free.

**Cost.** None.

**It is open again.** The review's case failed in four runs of four at `45f012af`, and its control
passed. The cause has not been found.
