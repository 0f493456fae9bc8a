# Requests were refused in the middle of a takeover, when the third worker had just restarted

**How it showed.** `a_takeover_goes_on_through_a_restart_of_the_third_worker` gave `58000`, once a
change to the council had turned its seeds into other runs.

**Cause.** The evicted copy asked the third worker to fence the survivor before that worker's first
heartbeat had failed. It refused, and the copy took that to mean that the survivor lived. So it
stopped saying that it was taking over, and the requests that had waited for it were refused.

**Fix.** A third worker that has neither heard nor lost the survivor says that it does not know, and
is asked again.

**Test.** The same, unchanged.

**Cost.** None.
