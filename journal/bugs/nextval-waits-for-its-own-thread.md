# `nextval` hung for ever beside a read of its sequence

**Seen.** In one of four runs of all the tests, a query that drew numbers and a `SELECT last_value`
of the same sequence both hung, with the gateway idle. The first was blocked in `wait_for`, on a
thread of the quick pool.

**Cause.** This is inferred from that stack. `nextval` blocks its thread while it waits for the
counter's lock. When it had released the lock, the reader got it, and was scheduled to run next on
that same thread, where no other can take it. The next call then waited for the reader. The tests
missed it because a query that has run for some milliseconds has handed its thread's tasks over
already.

**Fix.** A call that must wait hands them over first. The test is
`a_thread_that_waits_for_a_counter_lets_its_holder_run`.
