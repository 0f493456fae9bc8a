# `check` failed on a healthy slice just after a partition had healed

**How it showed.** In the [check of the promises](../checks-of-the-promises.md#ae2ddff), `understudy
check` said of one slice that "the connection to worker-0 broke", 4.5 s after a partial partition
had healed. Both copies were current. That broke P57.

**Cause.** The acting primary asked the standby for its digest once, and reported a failed call as
an unreadable copy. Why the call failed is inferred from the code and the times: a `Bulk` connection
through a proxy ends as soon as the direct way works again, whatever calls it carries.

**Fix.** If the call itself fails, the comparison starts afresh after 250 ms, at a new position of
the log, since the standby gives up its snapshot when it is asked. There are three attempts at most,
and no further one if the standby seems dead. A difference, or damage that either copy reports, is
never tried again: the damage has been repaired by then, so another attempt would hide it.

**Tests.** `a_comparison_outlives_a_broken_connection` and
`a_comparison_that_loses_a_call_still_reports_differences_and_damage` fail without the fix, with the
same message. `a_comparison_soon_gives_up_on_a_standby_that_gives_no_digest` bounds the attempts.

**Cost.** A slice's files may be read three times. A standby that gives no digest is reported half a
second and two readings later, or a quarter of a second later if it is dead.

**Limit.** If the standby repairs a file and that very reply is lost, the next attempt finds that
the copies agree. The repair is then told only by the warning in the standby's log.

**Other commands.** The operator's own calls go by the `Queries` channel, whose detour waits for its
calls, so this cause does not reach them. By the code, a connection that breaks for another reason
does: `drain`, `restart`, `backup` and `restore` then fail, `status` shows the node as not
answering, and `salvage` says that a slice may not have been salvaged. Each can be run again.

The first four have since been tried, by resetting the command's sockets. Each exits with an error,
while the node finishes what it was asked for: the backup and the restore were whole, and no
client's request failed. [The operations guide](../../docs/operations.md#planned-work) says so.

**Review.** In 150 random transcripts, up to three comparisons ran at once beside a writer, while up
to 70% of the calls for digests and files broke, and a peer was killed, paused, restarted or cut
off. None reported a difference or took more than 15 s.
