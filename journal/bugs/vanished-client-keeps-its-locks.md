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
sessions over a brief cut.

## A cut of under half a minute, and a client that was behind

**Found by** a model that tested the fix.

**How it showed.** A live client that was cut off for 27 to 29 s during a reply lost its session,
which it had kept at `1edc6bb1`. One that vanished with a full receive buffer kept its locks for
minutes.

**Cause.** TCP repeats a reply after about 13, 27 and 54 s. A client that is back in between has no
reason to say anything, so its silence proved nothing. With a full buffer TCP repeats no data at
all. It only asks whether there is room, and those tries were not counted.

**Fix.** Both kinds of try count, and a session ends only once a try that was made after the half
minute has gone unanswered. `TCP_RTO_MAX_MS` keeps the tries at most 3 s apart.

**Tests.** `a_client_that_is_back_before_the_next_try_has_not_vanished` and
`a_client_that_was_behind_with_its_reading_can_vanish_too`. No earlier test let the client return.

**Cost.** One system call for each session every second. The locks went after 33 to 35 s. Linux
before 6.15 lacks the option, so there it takes about a minute, or up to four for a client that was
behind.
