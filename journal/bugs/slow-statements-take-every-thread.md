# Hundreds of slow statements froze a gateway

**How it showed.** One user sent 600 statements at once. If they were slow to plan, nobody else's
statement was planned until they had ended. If they read a row by key and computed slowly, the
gateway answered nobody and took no login.

**Cause.** A long turn keeps a thread to itself, and a gateway's runtime has 512. When they were all
taken, further planning waited. A worker of the runtime that was then detached had no successor, so
all the tasks that it had carried stood still.

**Fix.** Each user has [a share of the threads](../../crates/budget/src/thread_shares.rs). At most
100 of a user's statements are planned at once, and the others wait, where they can be cancelled.
At most 384 may have a long turn. A further one stays on the thread where it began, and gets `53000`
if it computes there for over 20 ms.

**Test.** `hundreds_of_slow_statements_leave_the_gateway_to_another_user`.

**Cost.** A user with 100 statements that are slow to plan now waits for the plan of a quick one,
which used to take 512. A statement that gets `53000` would once have run, while the gateway stood
still for everybody.

**Rejected.** More threads would take memory that no budget counts. Pausing a user's sessions would
pause the places that they hold in queues that others share.

**What remains.** Two users together can still take every thread. And 600 queries of 30 windows each
took a gateway of 512 MiB to 790 MiB, where they had taken it to 890. Threads are in no budget.

A related check found that a timeout, while a foreign key was being added, could be reported as
`42804`. It is now `57014`.
