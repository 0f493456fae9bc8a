# A slow network is taken for the lack of a third worker

**How it showed.** In seed 13006169, every message was delayed by up to 0.9 s. A slice's survivor
had no third worker, and a write got `58000` after 7 s. One candidate had been up and reachable all
that time, so the refusal was needless and the checker is right.

**Cause.** A round trip could outlast the second that a heartbeat is given, so the survivor now and
then took the candidate for silent. `confirm_lack_of_third_worker` then has the council's members
ping it, but gives them half a second, so they could not reach it either. Their verdict was slow
too, and was believed although the candidate had by then been answering again for 2.7 s. The council
had just changed its leader, and had appointed no third worker when the gateway's wait ran out.

**Fix.** The survivor looks at its candidates again when the verdict comes, and does not count
itself stranded if one is answering by then.

**Test.** `a_slow_network_is_not_taken_for_the_lack_of_a_third_worker` fails without the fix. It
needs only the delays and one dead worker. The seed now passes too.

**Cost.** A refusal that is due waits for the next verdict if a candidate has just answered.

**Limit.** A candidate whose answers are late for the survivor and for the council at the same time
is still taken for down. Letting a late answer to the members' ping count was not tried, since it
would delay a refusal that is due.

**Review.** In 400 random transcripts the possible third workers were filled, paused, killed and
restarted while one copy was away. About a quarter had every message delayed, by up to 0.9 s. No
write was lost or hung for good. On the slow networks, 41 had a write that waited from 40 s to 3
minutes for its answer or its refusal. So did 40 without the fix, so that is not its cost.

**What was left open.** Those waits need no fault of a third worker. The delays and one dead worker
are enough, because the council is slow to evict it. Writes took up to 6 s with delays of up to 0.3
s, up to 20 s with 0.5 s, and minutes with 0.7 s. With 0.9 s, 19 of 240 got `58000`, as a write does
after two minutes, and 9 got `40003`. No wait outlasted the delays: each of 193 waiting writes was
answered within 4 s of their end.

The council's timeouts are shorter than such a round trip. It went through 22 to 32 terms in two
minutes, and by the code a suspicion lapses unless it is repeated within 1.5 s. Longer timeouts were
not tried, since they would slow every ordinary failover. The test, which is expected to fail, is
`a_write_on_a_slow_network_succeeds_with_one_worker_down`.

**The first test's limit was loosened, because of this bug.** Its five writes had 600 s in all, the
guard against hangs that every transcript has. When fewer syncs shifted the simulator's timings, one
of its eight seeds took 610 s. `76d2321a` exceeds the limit too, at seed 28. Each write now has
300 s. That is weaker, and the 600 s should return when eviction is mended.

Letting a suspicion keep its age across gaps of 6 s, if the leader has never heard the suspect, was
tried. Five writes still took from 309 s to over 600. The elections probably matter more: by the
code, a heartbeat waits for the last one's answer, so a round trip of over a second starts one.

**The later fix.** Elections, suspicions, workers' heartbeats and the members' pings of a third
worker now [allow for a slow network](../slow-networks.md). The second test passes, and the first
has its 600 s again.
