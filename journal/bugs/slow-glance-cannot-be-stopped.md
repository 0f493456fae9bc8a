# A slow `LIKE` in a glance could not be stopped, and held up other statements

**How it showed.** A query with long `ILIKE` patterns ran often over short texts, and then met a
text of 200 kB. Its client got the timeout, but the workers computed for seconds more. On a
saturated machine, an `UPDATE` that came next took 176 s.

**Cause.** A glance was given up only between the steps of its program. `LIKE` counts as light, yet
takes up to the product of the two lengths within one step. A glance has no handle to cancel, and
runs on a thread that carries messages.

**Fix.** A glance's budget stops it at the first checkpoint after 5 ms. The task then starts in a
pool, as any other does.

**Test.** `a_slow_function_stops_in_a_plan_that_has_often_been_quick`.
