# `replace` and `drain` took away a third worker that a slice needed

**Found by.** An independent review of the admitted bugs, by a model.

**How it showed.** In clusters of two, one worker was down and its peer had lost its disk. `replace`
took the machine of their third worker, and `drain` stopped that worker. The rows got `58000`, and
`salvage` offered to give them up without naming it.

**Cause.** Both commands looked only at the slices of which the worker has a copy.

**Fix.** `drain` asks the survivor of each slice for which the worker has a record, and refuses
unless that serves. `replace` refuses a running machine with workers while any rows are refused, and
counts its drained workers too. `salvage` names the workers that are down, and the former
directories that are kept.

**Tests.** `a_third_worker_whose_survivor_is_lost_is_not_drained` and
`a_third_worker_that_has_the_only_record_of_some_commits_is_not_replaced`. The commands had been
tested only where the third worker is in the same cluster.

**Cost.** `replace` may refuse a machine that has no such record. Stopping that machine lets it go
on.
