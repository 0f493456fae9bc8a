# `AS OF now()` lacked a commit after two small steps back

**Who found it.** The documents admitted it, and an independent review of those, by a model,
reproduced it.

**How it showed.** A transaction began just after a commit. The council's clocks went back by 90 ms
twice, and it then found that commit missing `AS OF now()`.

**Cause.** Its start was dated only when it first asked, by counting back from the clock as it was
then. The leader [remembered just the last step](present-lacks-a-commit-after-a-step-back.md).

**Fix.** A transaction is dated when it begins, by [the council's clock as its gateway knows
it](noted-time-is-of-a-wrong-clock.md). A later reading cannot make that earlier, unless it lies
over 2 s in the future. The time that gateways are told is never before the last commit.

**Test.** `the_present_lacks_no_commit_after_several_small_steps_back`.

**Cost.** Such a read may wait up to 2 s for the clock to come back.
