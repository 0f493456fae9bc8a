# A backup was lost to a few seconds of a store's faults, or of its gateway's pause

**How it showed.** A backup failed, and removed all that it had written, after 10 s of `503`, after
one listing that broke off, after a pause of its gateway for 6 s, and when its lock had been stored
but the answer was a `500`. Loads and exports had the same troubles with a store.

**Cause.** The library retries for about 3 s, and not at all once an answer has begun. The command
gave up on a gateway that was silent for 5 s, and a gateway that woke after 15 s took the command
for gone. The lock's second request met the first one's object. No test had a store that failed.

**Fix.** Each HTTP request is sent again by [the one policy](../retries-and-jobs.md), under the
library, and its answer is read whole first. A claim that finds its own contents has succeeded. The
command waits two minutes for a silent gateway, which counts only the seconds in which it runs. A
manifest that does not read back is written again.

**Tests.** `only_a_fault_that_may_pass_is_waited_out`,
`a_claim_that_is_sent_again_succeeds_and_a_rival_does_not` and
`a_backup_outlasts_a_pause_of_its_gateway`.

**Cost.** A store that goes away for good, or a gateway's machine that loses power, is reported
after up to two minutes.

**What remains.** A job cannot be resumed once its gateway has died, or its command's connection has
broken. If the answer to the last request of an upload in parts is lost, a store that does not allow
that request twice fails the job.
