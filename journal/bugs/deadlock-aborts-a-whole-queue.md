# One deadlock aborted everybody who waited for a row

**Who found it.** An independent review of transactions, by a model.

**How it showed.** Two transactions deadlocked, one of which had added to a row. Ten statements that
waited for that row got `40P01`, one every 2 s, before one of the two did.

**Cause.** An adder is not in its key's queue, so the first waiter was named as the holder. It was
the youngest of that cycle, and the next took its place. The tests of queues had no adders.

**Fix.** A waiter names the row's adders, if it has any. An adder also locks its own rows before it
locks a range over them, or it would deadlock with each waiter in the same way.

**Test.** `a_deadlock_behind_an_addition_costs_its_queue_nothing`.

**Cost.** None.
