# Under `nice`, short queries and commits lost their short time slices

**How it showed.** By reading, in a review. A node that was started under `nice -n 5`, without
privileges, had no thread that preempted another when it woke.

**Cause.** One call sets a thread's niceness, policy and slice. If the niceness would be a rise, the
kernel refuses all three.

**Fix.** The call is then repeated with the niceness that the thread has.

**Test.** `a_thread_that_cannot_rise_to_its_niceness_still_gets_its_policy`.
