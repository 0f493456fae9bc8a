# A gateway that had been cut off refused the rows of live workers

**Found by** a model, in [a measurement of thousands of
connections](../thousands-of-connections.md).

**How it showed.** A trial build refused 1,982 slices after a cut of the gateway had ended. In the
simulator, the unchanged program refuses a slice as soon as it hears some other machine.

**Cause.** A gateway counts its workers' silence while it is itself cut off, so that it can refuse
in time. It went on holding that silence against them once it had been reconnected. In the tests,
all its connections came back at the same moment.

**Fix.** A worker's absence counts towards a refusal only from the end of the gateway's own
isolation.

**Test.** `a_gateway_that_was_cut_off_gives_each_worker_time_to_answer`.

**Cost.** If two workers really are down as well, their rows are refused up to 7 s later, once.
