# A gateway that has been cut off can refuse the rows of live workers

This bug is open. It costs a retry, and the error says that the gateway may itself be cut off.

**Found by** a model, in [a measurement of thousands of
connections](../thousands-of-connections.md).

**How it showed.** A trial build refused 1,982 slices after a cut of the gateway had ended. In the
simulator, the unchanged program refuses a slice as soon as it hears some other machine.

**Cause.** A gateway counts its workers' silence while it is itself cut off, so that it can refuse
in time. It goes on holding that silence against them once it has been reconnected, until each has
answered. In the tests, all its connections came back at the same moment.

**Test.** `a_gateway_that_was_cut_off_gives_each_worker_time_to_answer` is expected to fail.

**What failed.** [This patch](../trials/absence-since-reconnection.patch) counts a worker's absence
only from the end of the gateway's own isolation. It passed that test, and the trial build refused
nothing with it. But an independent test, by a model, killed two workers and cut the gateway off for
5 s in every 7. Their rows were then refused after up to 20 s, where 10 s is promised. So it was
taken out.

In two of those runs the live rows got `58000` after a cut too, once for the lack of a council. The
patch left the members' silence alone, so that may be this bug. It was not traced.

**What to try.** Forgive nothing of a worker that was silent before the cut, and nothing for a
request that has already waited most of its 10 s.
