# Hundreds of slow statements froze a gateway

**How it showed.** One user sent 600 statements at once. If they were slow to plan, nobody else's
statement was planned until they had ended. If they read a row by key and computed slowly, the
gateway answered nobody and took no login.

**Cause.** A long turn keeps a thread to itself, and a gateway's runtime had 512. When they were all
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

A related check found that a timeout, while a foreign key was being added, could be reported as
`42804`. It is now `57014`.

## Several users

**How it showed.** Two users together still took every thread. And 600 queries of 30 windows each
took a gateway of 512 MiB to 790 MiB, and some got `53200`.

**Cause.** The shares had no total, and no test had two users flood a gateway. A hundred plans grew
side by side, at a quarter of the cores between them. A throttled thread paused for at most 250 ms,
so hundreds of them could take every core of a small machine.

**Fix.**

- Long turns have a total that follows `gateway_memory`, and the runtime may start more threads than
  all the totals. A user may have at most eight times what is still free, which leaves some to those
  who have few.
- A turn that finds the total used up stays where it is, so that others wait. It gets `53000` after
  100 ms, and for the next 5 s others get it after 20 ms. Planning is never refused a thread.
- Few plans are begun at a time. One that has lasted 500 ms makes room for the next, if a third of
  the memory would still be free should each such plan take 8 MiB more. Going by the free memory
  alone let plans pile up on a busy machine. Each user also has a claim to one thread of a second
  pool.
- The pauses go on, a user at a time, until the threads use at most half of the cores. They also go
  on, for up to 16 times as long, while many throttled threads are awake.
- A gateway lists its own sessions directly. It used to call itself, and give up when it was busy,
  so that `pg_stat_activity` was empty, and nobody could be found to terminate.

**Test.** `the_slow_statements_of_many_users_leave_the_gateway_to_another` and
`few_plans_are_begun_at_once_and_one_user_cannot_keep_another_from_beginning`, and
`a_gateway_lists_its_own_sessions_without_a_call`. The peak of memory depends on timing, so it was
measured by hand, on four cores. The 600 queries all succeeded within 240 MiB. So did 1,500
statements of 40 ms from 50 users, within 913 MiB of 1 GiB.

**Review.** Floods of ordinary statements were compared with the old program on gateways of 64 MiB
to 1 GiB, and slow ones were cancelled or cut off, beside logins and commits. No place was leaked,
and nothing deadlocked. Three things in the first fix were mended:

- The pauses went by processor time alone. With five systems on two cores, about 80 throttled
  threads of each were waiting for a core, the runtime's two workers hardly ran, and the test had
  not ended after 200 s. Counting the threads that are awake brought that to 20 to 45 s.
- A gateway of 256 MiB had 192 long turns, and refused a third of 300 statements that the old
  program had run well within its memory. It now has 256. With 384, a flood of slow plans that
  followed one of slow statements took it to 350 MiB.
- The gateway still called itself for its sessions, and listed none if the call failed.

The test of many users has `login_timeout=3min`. A further review, by reading, found it as strict
about the freeze. A frozen gateway goes on only when a slow statement has succeeded, and the test
fails if any does, or if the first to end does not get `53000`. It does now let a login take over
15 s, so it says nothing of how soon another user is served.

**Cost.** Slow statements beyond the total get `53000`, where they used to stop the gateway. One
user may have 228 long turns on a gateway of 256 MiB and 304 on one of 1 GiB, where it was 384. Of
450 statements of 75 ms sent at once to the latter, a quarter are refused, where all succeeded at
1.3 times its memory. Counting those awake made 300 such statements take about 42 s on two busy
cores, and not 30. The old program took 20 to 29. On a gateway of 512 MiB, about 40 slow plans of
one user keep that user's next waiting.

## A burst, and endless plans

**How it showed.** On four cores a burst of 900 slow statements kept other users waiting for up to
15 s. And 128 users with a plan of minutes each stopped all planning on a small gateway.

**Cause.** A statement shows that it is slow only by computing on one of the runtime's workers, for
20 ms if it is then refused. Every step of another user's statement queued behind all of those.
Nothing ever took a thread back from a plan.

**Fix.** Once a user has 64 long turns, or 8 while the total is nearly used up, that user's sessions
[wait in a line](../../crates/budget/src/floods.rs) before each turn. The line has half of the
runtime's workers. This is not the pause that was rejected above, since the line moves as fast as
those workers compute. If the second pool is full and a further user waits for it, one plan there
that has lasted 10 s gets `53000`.

**Test.** `a_user_with_many_long_turns_leaves_a_worker_to_the_others` and
`an_endless_plan_gives_up_the_last_thread_to_another_user`. Earlier tests asked only that another
user be served in the end.

**Cost.** A flooding user's own quick statements wait up to twice as long as before.

## Plans that pile up

**How it showed.** With five busy systems on four cores, 260 queries of 60 windows each still took a
gateway of 512 MiB to 650 MiB. Before the fix they took it to 694 with the cores to themselves.

**Cause.** Only the plans that were being made were limited. Finished ones piled up in the queue for
admission until the heap was full, and the threads' stacks came on top. Up to 108 then got `53200`.

**Fix.** While the heap is three quarters full, each slow plan delays its user's next by 2 s, and
all of them by at most 20 s at a time. The [first four are free](one-slow-plan-pauses-its-user.md).
The peak is now [548 MiB](../resources.md#memory), and no query had failed after a minute.

**Test.** `while_memory_is_short_a_run_of_slow_plans_delays_only_its_own_users_next_plans`, and
`hundreds_of_large_plans_keep_to_the_memory`, which shows the bug only on a busy machine.

**Cost.** That user's quick plans wait too. It slows the pile and does not bound it, so plans that
never run would still end in `53200`.
