# Early lock release for hot rows

This was deleted in `c764229`, and [additions that share a row](additions.md) took its place.

**Problem.** At `box`, the baseline (`c50fd27`) did not keep up with the feed. Baskets had a p50 of
80 to 424 ms and a p99 of 52 to 66 s, and only 43,000 to 47,000 changes a second got through. With a
fifth of the history, the median fell to 21 ms but the p99 was still 27 s, so the queries were not
the cause. The cause was one store. The busiest gets 13% of all baskets, or 170 a second, and three
in five of its baskets share a row with the one before. A row stayed locked from the grant of its
lock, through the client's `COMMIT`, a durable prepare, a timestamp and a durable decision, until
the outcome reached the slice. That took 5 to 9 ms on a loaded machine.

**Options.** Only the last was built. The others were judged by counting the steps during which the
lock would still be held.

| way | steps under the lock | why not |
| --- | --- | --- |
| run the `UPDATE`'s arithmetic on the worker, at commit | all but the client's round trip | a third less at best |
| commit a queue of transactions as one group | everything, once a group | a store has only four tills (connections), so a group would be about two |
| commuting increments under a shared lock | nothing | only for `x = x + c`; two that then read the row deadlock; one stuck prepare keeps readers from every later increment |
| no separate decision: prepared everywhere means committed | prepare, timestamp | the timestamp would not be durable, and a reader could see a commit that recovery then gives another timestamp |
| **release the row at the prepare** | timestamp, decision | |

**How it works.** A prepared transaction that has no reads left to validate lets the next
transaction in the queue use its uncommitted rows. The code calls this *lending*: the first is the
*lender*, and the second is the *borrower*, which has a commit dependency on it. The borrower
computes from those rows and prepares behind the lender, so the two wait for their clients and disks
at the same time. The borrower's prepare is answered only when the lender has committed. The
coordinator's part of the commit is therefore unchanged, and the borrower gets the later timestamp.
([A later change](deciding-commits.md) removed that wait too.)

Three choices kept it small.

- **A dependency is checked by value.** The first design had the slice mark every transaction that
  depended on an aborted lender. But the dependency is not logged, and after a failover the new
  primary may never have heard of the lender's prepare. Now the borrower's prepare carries the rows
  that it was given, and is refused unless they are still the newest.
- **Only a statement that returns no values may borrow:** an `UPDATE` by key with no `RETURNING`, of
  rows that exist with or without the lenders. Reading the row back, or an error that might quote
  it, first waits for the lenders. No client sees an uncommitted value.
- **Storage hardly changed.** A transaction's undo journal already said which row versions it had
  created and replaced. A chain of uncommitted versions is simply several such journals, provided
  that they commit in order.

**What failed.** At first any transaction could borrow from any other. An existing fault test then
failed: a paused gateway's transaction was aborted, and took with it a borrower on a healthy
gateway. One gateway's trouble must not reach another's clients, so rows are lent only within a
gateway. Writers of one hot row should therefore share a gateway. A borrower still gets `40001` if
its lender fails in the prepare, by `lock_timeout` or as a deadlock's victim.

An independent review then found two wrong answers that 1,500 simulated seeds had not. Borrowed rows
were compared with `==`, so an aborted lender's `-0` passed for the committed `0` and was written
back; they are now compared bit for bit. And `SET note = set_config('x', amount::text, false)`
carried a borrowed value out to the client; a statement with a volatile function no longer borrows.
The simulator has no floats and no SQL.

**An aborted value was still acted on.** The rule had been that an *error* must wait for the
lenders. But success is an answer too: with a balance of 0 and `CHECK (balance >= 0)`, a lender set
1000 and aborted, and its borrower's `balance - 900` had answered `UPDATE 1`. The simulator's
statements could not fail on a value, so it never saw this. Three rules were considered.

| rule | verdict |
| --- | --- |
| Never borrow on a table with constraints, or with arithmetic that can overflow | The feed's subtraction can overflow, so the feed could no longer borrow. |
| Try the statement on the committed row too | Wrong with two lenders: the first may commit and the second abort, and leave a third value. |
| **Try it on every version that the row may turn out to have** | Built (`a7587f1`). There are nine at most, and they are evaluated as one batch. |

If the statement fails on any of those versions, it waits for the lenders and runs on the committed
row, so it no longer gets `40001` for an error that an aborted value caused. A statement that sets a
`UNIQUE` or foreign-key column does not borrow, since whether its constraint is searched at all
depends on the old value. Eight clients of one row in the simulated host made 291 to 301 commits a
second before, and 288 to 306 after, over eight seeds each. The simulator now has an `UPDATE` under
a `CHECK`, and catches the old rule when it is planted (`TrustLenders`, in 21 of 200 seeds).

**Measured.** `bench day --profile box`, 20 s, on a shared 32-core machine, a few minutes apart:

| | changes/s | basket p50 | basket p99 |
| --- | --- | --- | --- |
| `c50fd27` | 48,388 | 21 ms | 12 s |
| early lock release, four runs | 49,069 to 49,853 | 20 to 27 ms | 0.6, 0.8, 1.1 and 5.1 s |
| and cheaper edits of small sets, when the machine was at its quickest | 50,000 held | 13 ms | 96 ms |

**The wrong guess** was that this would be enough. It only moved the bottleneck from the row to the
store's four tills. They can send 170 baskets a second only if each basket takes under 24 ms,
however little it waits for locks. When the machine was slow a basket took 30 ms, and the busiest
store's queue grew again. That is a matter of [processor time](threads.md).
