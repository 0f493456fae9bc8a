# `AS OF now()` lacked a commit after the clock had gone back a little

**How it showed.** By reading. A step back of up to 100 ms delays commits, but not `now()`. So a
transaction that began just before or after the step could be dated before a commit that had already
been acknowledged.

**Fix.** The leader remembers the last entry before such a step, by both its clocks. A gateway says
how long ago its transaction began, and is told the least time that follows the commits made by
then. Making the question wait out the step, as commits do, would not help: `now()` is when the
transaction began, which may be long before it asks.

**Test.** `the_present_lacks_no_commit_when_the_clock_has_gone_back_a_little`.

**Later.** Only the last step is remembered, which was [not enough for
two](present-lacks-a-commit-after-two-steps.md).
