# A gateway's silence was held against a transaction that it had begun meanwhile

**How it showed.** In the simulator, a transaction got `40001` although it began after its gateway's
machine had stopped losing packets.

**Cause.** A worker that gets no answer from a gateway for 2 s ends those of its transactions that
others wait for. The question was stalled on an old connection. The worker then ended even
transactions that had arrived after the question, and so showed that the gateway was not silent.

**Fix.** A silence counts only against the transactions that were open half a second after the
question was sent. Later ones get a question of their own.

**Test.** `a_gateways_silence_is_not_held_against_a_transaction_that_it_began_meanwhile`.

**Cost.** If a gateway cannot be called, goes on beginning transactions and then stops, those who
wait for its last ones may wait up to 1.5 s longer.
