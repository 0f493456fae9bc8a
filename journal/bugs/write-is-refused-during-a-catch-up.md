# A write was refused while the copy that would give it a second disk was catching up

**How it showed.** In seed 50008400203 of `0821a21b`, one worker of three was lost just as another
came back. The survivor of a slice then had no third worker, and its writes got `58000` after 7 s.
The returning copy had been catching up all that time, and finished 0.2 s later.

**Cause.** A write waited beyond 7 s for an evicted copy that was taking over, but not for one that
was catching up.

**Fix.** A survivor with no third worker notes each new thing that its peer asks for: a part of the
record or of a snapshot, or a chunk of a file. For 7 s after each, while the peer answers
heartbeats, it has the write sent again and does not refuse it. A catch-up that keeps failing asks
for nothing new, so it keeps nobody waiting.

**Test.** `a_write_with_no_second_disk_outwaits_a_slow_catch_up`, and
`a_write_with_no_second_disk_is_refused_once_the_catch_up_stops`.

**Cost.** Such a write now waits for up to two minutes, and its transaction keeps its locks. If the
catch-up takes longer still, the write gets `58000`.
