# A worker that was too busy to read lost its connections

**How it showed.** At a load average near 250, `calls_for_long_keys_wait_without_them` twice stalled
for minutes and got `58000` for live workers. It does the same on one core beside eight busy loops.
The kernel then counted 37 connections that had timed out.

**Cause.** A socket has a limit of 1.5 or 2 s on unacknowledged data, so that a partition is
noticed. Linux applies it also while the receiver acknowledges everything but has no room for more.
The gateway had 200 MB of calls waiting, and a starved worker did not read for that long. Each break
ended the other connections to that worker too, and every call was sent again. A request that had
once been lost was given up after two minutes, even while its next attempt was only waiting.

**Fix.** While a write is held up, the socket is looked at four times a second. If nothing is in
flight and the receiver answers TCP's probes, the limit is 30 s. That holds between machines too.

That alone was not enough. The same run then had 8 timeouts, and still got `58000` after five
minutes. So a request is now taken to hang only if a worker has refused it, or it has lost 20
messages, or its worker has been silent for 2 s or has a stalled disk. Before, one lost message or
half a second of silence was enough.

**Tests.** `a_backlog_of_large_calls_outlasts_a_node_that_is_too_busy_to_read` and
`a_request_behind_a_long_backlog_is_given_up_only_if_its_messages_keep_being_lost`. No earlier test
had a reader that stopped under more calls than the sockets hold.

**Limits.** The starved run has not been repeated with the second change, so the stall is not shown
to be cured. We did not trace the 8 timeouts. A backlog that fits in the sender's buffer holds up no
write, and can still break its connection.

A review found two more, by reading. At round trips of 120 ms or more, the socket's other review
keeps putting the usual limit back. And behind a closed window a partition shows only after two
unanswered probes, which may take 11 to 30 s.

**Cost.** Up to two more system calls for a write that has to wait.
