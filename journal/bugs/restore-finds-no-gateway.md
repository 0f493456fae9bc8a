# A restore said that no gateway was serving, although one was only slow

**Found by** a run on an overloaded machine, which the known issues recorded.

**How it showed.** A `restore` straight after `up --detach` failed once with "no gateway is
serving".

**Cause.** The command asked each gateway once, and passed over one that was still starting, or took
over 5 s. A pause of the gateway gives the same message. That this happened in the first run is
inferred. No test had a gateway that was slow before the job began.

**Fix.** A backup or a restore waits up to a minute while any gateway is starting or silent.

**Test.** `a_command_waits_for_a_gateway_that_is_slow_to_give_its_first_answer`.

**Cost.** If every gateway's machine is silent, the refusal takes a minute.
