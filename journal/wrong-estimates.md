# What happens when an estimate is wrong?

**The problem.** At full size, an `UPDATE` of the stock from a grouped subquery had not ended after
two minutes. The subquery's receipts were newer than any that had been sampled, so it was estimated
at one row. It had 400,000, which proved too many to broadcast. The planner then went on with the
estimate that it had just seen to be false, found one row not worth depositing, and gathered 4
billion rows of stock instead.

On 64 workers with 80 million rows of stock, a query of that shape moved all 80 million to the
gateway and took 3.0 s. It now moves 32 rows there, and takes 0.8 s. Those are single runs on a busy
machine.

**Why the tests missed it.** The tests of wide plans only explained them, so no fetch could
contradict an estimate. They now have an executor that does, on 4 to 3,200 workers.

## The whole kind

| where an estimate was trusted | what is done now |
| --- | --- |
| A side's broadcast had been abandoned, and the next strategy went by the old estimate. That could broadcast billions of rows between workers. | The side is counted. The strategies are costed again, and the sides may be swapped. |
| A large table was gathered because the side at the gateway was thought to be larger still. | Past 64 MB it is not. The other side is deposited, which counts it. |
| One branch of a `UNION ALL`, or the subquery of a `NOT IN`, was too large to broadcast. | It is deposited too. |
| Groups, a window's rows or a join's side were gathered because they seemed few. | The gather has a limit, past which the query is planned again without trust. |
| A side was broadcast between workers, or shuffled to a few, because it seemed small. | Each task that receives it has such a limit. |

## Options

| option | verdict |
| --- | --- |
| Better estimates of ranges beyond the sample | Not done. It mends one cause, and conditions that the planner cannot read would remain. |
| Taking an oversized side for as large as its tables | Reasoned. It would shuffle 4 billion rows to meet 400,000. It is used only where counting would repeat a side effect. |
| Materializing an oversized side in place of counting it | Reasoned. It writes every row, and forgets the key by which they lie. |
| Switching to a shuffle in mid-run | Not done. Tasks would have to keep what they had sent. Starting again reuses the path that failures take. |
| Remembering that a shape was underestimated | Not done. One rare value would then make a dashboard shuffle for good. |

A limit is eight times the estimate, and no less than 1.6 million rows at the gateway or 8 million
in a task. The gateway may take a worker's share of the scan beyond that, since starting again loses
what the workers have done.

## What went wrong on the way

- A deposit of no rows was placed on workers, and its fragment then had no task. The fuzzer found
  that within 6,000 statements.
- Starting again drew a sequence's numbers twice, with no fault to excuse it. So a statement with
  such effects has no limits, and a wrong estimate can still make it slow.
