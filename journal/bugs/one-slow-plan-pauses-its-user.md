# On a full gateway, one slow plan paused its user's dashboards and inserts

**How it showed.** By reading, in a review. All analysts may share one user. While a gateway was
three quarters full, one plan of half a second stopped all of that user's planning for 2 s.

**Cause.** The [pause](slow-statements-take-every-thread.md#plans-that-pile-up) began with the first
slow plan, although it takes dozens to make a pile. It was also applied to all work that asks for a
thread, so a keyed insert that waits for a sequence could both cause it and suffer it.

**Fix.** Only planning counts or waits, and the first 8 s are waived. A flood is held to the same
rate as before.

**Test.** `while_memory_is_short_a_run_of_slow_plans_delays_only_its_own_users_next_plans`. It
replaces a test that required the pause after one plan, and also pins the longest pause and the
rate.

**Limits.** During a flood the user's quick plans still wait, even in a transaction that holds
locks. A plan is slow by the clock, so an overloaded machine makes more of them so.
