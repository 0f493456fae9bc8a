# A gateway's silence was held against a transaction that it had begun meanwhile

**How it showed.** In the simulator, a transaction got `40001` although it began after its gateway's
machine had stopped losing packets.

**Cause.** A worker that gets no answer from a gateway for 2 s ends those of its transactions that
others wait for. The question was stalled on an old connection. The worker then ended even
transactions that had arrived after the question, and so showed that the gateway was not silent.

**Fix.** A silence counts only against the transactions that were open half a second after the
question was sent. Later ones are ended only if a second question goes unanswered for a second.

**Test.** `a_gateways_silence_is_not_held_against_a_transaction_that_it_began_meanwhile`.

**A flaw in that fix.** The second question first got the full 2 s. If the gateway had stopped
meanwhile, a small write then waited 3.2 s. The test is
`a_gateway_that_cannot_be_called_and_then_stops_holds_nobody_up_for_three_seconds`.

**Cost.** Such a write waits up to a second longer than it did.
