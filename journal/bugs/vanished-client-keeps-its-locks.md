# A client that vanished during a reply kept its locks

**Found by** a model's review of the limits that the documents admit.

**How it showed.** By reading: the session lasted for as long as TCP repeated the reply, which is a
quarter of an hour by default.

**Cause.** Keepalives are sent only on a connection that has nothing unacknowledged.

**Fix.** The gateway asks the kernel every 3 s, and ends a session whose data has been sent again
for 30 s with no acknowledgement. `TCP_USER_TIMEOUT` was rejected, since it also ends a client that
only reads slowly.

**Tests.** `a_client_that_acknowledges_no_reply_has_vanished` and
`a_client_that_only_reads_nothing_has_not`.

**Cost.** One system call for each session every 3 s. The half minute stays, since less would end
sessions over a brief cut. A client that had stopped reading before it vanished is still left to
TCP.
