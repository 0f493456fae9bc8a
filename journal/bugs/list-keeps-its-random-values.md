# A list gave the same random values each time

**How it showed.** From its second run on, `VALUES (gen_random_uuid())` always gave the same value.

**Cause.** DataFusion computes a list when it is planned, and the distributed plan was reused.

**Fix.** A plan with a volatile list is not reused.

**Test.** `a_list_calls_its_volatile_functions_each_time_that_it_is_run`. The tests that reuse plans
look only at the last run's answer.

**Cost.** Such a query is distributed anew each time.
