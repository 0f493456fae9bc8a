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

**What is left.** A statement that was already running when `setval` was called goes on with its
lease until the council's update reaches its gateway. That is one message's delay, or longer if the
gateway is cut off.
