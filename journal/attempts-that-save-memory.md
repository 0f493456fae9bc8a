# What a query tries once it has run out of memory

**The problem.** Estimates were said to decide only speed. But they chose between an aggregate that
can spill and one that cannot, and between a shuffle and a broadcast inside the plan. Every attempt
chose alike, so [a low estimate gave `53200`](bugs/low-estimate-ends-in-a-refusal.md). In one case
20,000 rows were expected and 4 million came.

## Options

Only the last was built. The others were judged by reasoning.

| option | why not |
| --- | --- |
| Better estimates | No estimate of an arbitrary condition is safe, nor one of the largest group. |
| Always the plan that spills | Every small distinct count would pay for a shuffle, and every percentile for a second scan. |
| Plan again from the rows that the failed attempt had counted | It stops early, so its counts are only lower bounds. They also say nothing of widths. |
| The cautious plan for all later attempts | It moves groups from a gateway to the workers, which may be far smaller. A long list that fits only at the gateway would be refused if it had once been crowded out. |
| **A round of attempts, with and without each saving** | Chosen. Whatever fitted before still gets the attempt in which it fitted. |

## The round

The cautious plan is the ordinary planner with its thresholds at or near zero, much as
`force_plan_shape = exchanging` has them. So its shapes are those that the SQL tests and the fuzzer
already compare with PostgreSQL. It comes first, together with frugality, since that is the
likeliest to fit.

Only the last attempt used to decide whether to wait and try again. That attempt saves nothing, so a
query that fits only frugally failed there by itself, and was refused although its frugal attempt
had merely been crowded out. Now the first attempt of a round counts too. The two between do not:
each starts while the workers are still dropping the one before, and would often blame that.

## Cost

A query that can never fit takes up to six attempts, where it took four. At first every round had
all four, and eight such queries at once took 1.7 to 2.5 times as long to be refused (a debug build
against a release). So a round whose first attempt is crowded out now skips to its last. Queries
that fit at once are unchanged.
