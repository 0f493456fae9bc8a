# Did reshaping the upper layers make the product smaller?

**The problem.** Above `worker`, fixes had piled special case on special case, and a review guessed
that five reshapings would remove about 2,600 lines. Each was built. The aim of fewer lines **was
missed**.

| reshaping | what is now in one place | guess | lines |
| --- | --- | --- | --- |
| [splitting `dialect`](build-time.md) | five crates, each with one job | 0 | +209 |
| [effects](effects.md) | whether an expression is volatile, draws or can fail | -1,600 | +620, with the refusals of wrong answers |
| [a statement's path](statement-spine.md) | candidates, confirmation and retry | -400 | -53 |
| [a transaction's parts](transaction-parts.md) | each part's fields and invariants | with the above | +145 |
| [threads and memory](resources.md) | every thread, and every fraction of memory | -300 | +326, with tests |
| [retries and jobs](retries-and-jobs.md) | when to give up, and how a long job runs | -300 | +52 |

Each figure is from its own entry, but the first. With the fixes, upgrades, racks and `REFRESH` of
the same period, the product's Rust went from 145,442 lines to 153,462, leaving out tests and tools.

**What is left.** Fairness is still written four times, for the reasons in its entry. The binder
still turns subqueries into joins as it binds, and its files still form one circle. The ceilings of
a worker's journals, locks and summaries add up to more than its memory.

## The known cases, afterwards

The 188 cases of bugs that were fixed before `c70c74a5` all passed unchanged at `aedc8324`, with the
profile `timing`, beside the test suite. An upgrade from `c70c74a5` showed no difference in 117
comparisons.

An earlier run of 91 of them, at `9195e601` on an overloaded machine, had three failures.

- One case could not read a log file's new name, which now has a dash where it had a dot.
- Two cases of overload, each meant to have a core to itself, were wrongly run on the same core at
  once. Both saw healthy workers evicted. One of them then proved to fail [for a real
  reason](bugs/levels-evict-crowded-workers.md) too. It has passed only once since on an optimized
  build, which does not show that it is cured.
