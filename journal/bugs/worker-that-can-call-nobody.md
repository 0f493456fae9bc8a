# A worker that could be called but could call nobody was never evicted

**How it showed.** Writes to its slices waited for as long as the fault lasted, from every gateway.

**Cause.** It answered every heartbeat. Only it knew that its log was not getting through, and it
could tell nobody.

**Fix.** Its answer to a heartbeat says so, if its own heartbeats reach neither the asker nor any
other worker on another machine. The asker then reports it to the council, as for silence. A worker
that can still call some peer can ask the council through that one, as before.

A gateway on such a machine kept its locks in the same way, by answering the workers' questions. It
now says so too, once it can call neither the asker nor most of the council, and counts as silent.

A load that ran on such a worker ended in `58000`, because the worker reported the council as down.
A bulk writer now reports an outage only if it can reach its gateway, and otherwise counts as lost,
so that its task runs elsewhere.

**Test.** `a_machine_can_be_called_but_can_call_nobody` and
`a_bulk_writer_that_can_call_nobody_blames_neither_the_council_nor_a_slice`.

**Cost.** One more byte in each answer to a heartbeat.

**What is left.** A load of files whose task is running on such a worker can still get `58000`,
because the worker reports that it cannot reach the council and the gateway believes it.
