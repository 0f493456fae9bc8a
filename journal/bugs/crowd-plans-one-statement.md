# A read by key waited over a minute while a crowd planned one statement

**How it showed.** 1,500 analysts began to send one dashboard to a gateway that 1,500 tills kept
busy. They got no answers, and a read by key of a new shape took 77 and 93 s, in a debug build.

**Cause.** Each session missed the plan cache, and queued for a planning thread to make the same
plan. A busy gateway is slow to pass those permits on. The shape of a keyed statement joined that
queue too. No test had many sessions send a new statement at once.

**Fix.** One session makes a plan, and the others that want it wait for that one. A short keyed
shape is planned on its session's thread, as its text already was.

**Test.** `a_crowd_that_sends_one_new_statement_has_it_planned_once`.

**Cost.** If the plan cannot be shared, a session may wait for one other before it makes its own.
