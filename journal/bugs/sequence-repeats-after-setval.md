# A sequence gave a number twice after `setval` or `RESTART`

**How it showed.** After `setval` through one gateway, a transaction that was open on another went
on with numbers that the first also gave.

**Cause.** A gateway compared its lease with the caller's snapshot, which was older than the change.

**Fix.** Each draw compares the lease with the newest catalog that the gateway has, and follows a
`RESTART` to its new counter. It first takes a timestamp, unless the gateway has asked for one since
the client's last message.

**Test.** `an_open_transaction_gives_up_its_lease_after_setval_and_restart`.

**Cost.** A statement that draws numbers waits for one timestamp, unless it or another has just
taken one. Not measured.

**A second cause.** An insert draws its numbers before it waits for its table. So `LOCK TABLE t;
SELECT setval(.., max(id)) FROM t`, which is safe in PostgreSQL, still gave a waiting insert's
number again. A write now ends by checking that no `setval` has gone back behind what it drew, and
is otherwise run again or gets `40001`. A bulk write that draws numbers takes one more timestamp for
this. The test is `an_insert_that_waits_for_its_table_keeps_no_number_from_before_setval`.

**Later.** That still left [a query that was running](running-query-draws-a-number-twice.md), and [a
`setval` that went forward](waiting-insert-keeps-a-used-number.md).
