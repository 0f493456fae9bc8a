# A query was ended for crashes that another query had caused

**How it showed.** One client's queries made workers abort for lack of memory. After the third
crash, another client's long report got `58000`. And a query whose workers were killed for their
size by a program, such as `earlyoom`, was tried again for ever.

**Cause.** The supervisor noted only when a worker had crashed, so every statement that had lost the
worker counted the crash as its own. It knew of kills for memory only by the kernel's count.

**Fix.** A worker names the culprit in a small file: from its handler of `SIGABRT`, which runs on
the thread that aborts, and from its allocator, while a statement that holds over half of
`worker_memory` has the heap above all of it. The supervisor notes the name with the crash, and only
that statement counts it. Any kill while a culprit is named counts as a crash.

**Test.** `a_query_is_not_blamed_for_the_crashes_that_another_causes`, and
`a_budget_that_takes_the_heap_past_its_limit_is_reported_until_it_lets_go`. No test has a real
killer of large processes, since no query is known that would call for one.

**Cost.** None while workers live. A worker's answer about its crashes is now a list.

**A flaw in that fix.** A worker that halted because its disk failed was noted as a crash with no
culprit, so one bad disk under several workers could end a statement. Such a halt now has an exit
status of its own, 74, and does not count (`a_halt_for_a_failing_disk_is_not_noted_as_a_crash`).

**What is inherent.** A crash with no culprit counts against every statement that loses the worker:
a fault, a panic on a thread that serves no statement, or a kill by the kernel of a worker that is
within its setting. A statement can cause each of those, by what it has written or allocated. One
that does, and one that only runs during three such crashes, see exactly the same. So either the
second is ended, or the first goes on killing both copies of its slices for everybody. Loads,
backups and restores share one name.

**What was rejected.** Trying suspects one at a time blames the wrong one whenever a client sends
its deadly query again, or another gateway runs it. It also makes statements wait for each other
while they hold locks.

**A later fix narrows that.** An independent review, by a model, ended a join by aborting four
workers once each. But a statement that kills a worker does so again when it returns there, and
other crashes have no reason to follow it. So three crashes now end a query only if one names it, or
one worker has crashed twice. Otherwise it takes eight. The test is
`crashes_are_blamed_on_work_that_they_name_or_follow`. The cost is that a deadly query which leaves
no name may crash up to seven workers once more. One worker that keeps crashing by itself is still
held against the query, and the rule for a load's tasks is unchanged.
