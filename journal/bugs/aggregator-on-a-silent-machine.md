# Above 128 workers, a silent machine stalled queries until it was evicted

**How it showed.** With one machine's eight workers stopped, the worst wait was 59 ms among 128
workers, and over 1.5 s among 256.

**Cause.** The hedge for a silent intermediate aggregator went straight to the rest of its group,
which shares its machine, and a hedge was never hedged. The tests missed it because they lost only
one worker of each group.

**Fix.** A late hedge is hedged in its turn, though never back to a worker that was late already.
The hedge for a silent aggregator avoids its whole machine and probes the other workers there, so
that later queries avoid them too.

**Test.** `the_hedge_for_a_silent_aggregator_is_hedged_in_its_turn`, in `crates/query`.

**Cost.** If the aggregator alone is silent, that one query reads its neighbours' slices from their
other copies, whose caches are cold.
