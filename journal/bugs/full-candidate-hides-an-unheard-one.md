# A write got `53100` although a possible third worker was up and had room

**How it showed.** In seed 8106565 of `edc466de`, a survivor had two candidates for its third
worker. One had lately been full, and the survivor alone had not heard from the other. A commit got
`53100` at once. The slice had a third worker 50 ms later.

**Cause.** The survivor took its own view for proof that no candidate with room was left. A refusal
with `58000` needs the council to confirm that, but one with `53100` did not.

**Fix.** A slice that has no third worker refuses a write for lack of room only once the council's
members cannot reach the unheard candidates either.

**Test.** `a_write_waits_for_a_third_worker_that_only_the_survivor_cannot_hear`, and
`a_write_is_refused_once_the_only_third_worker_with_room_is_down_for_all`. Both take their lock
before the faults. A request for a lock [did not ask for room](lock-does-not-ask-for-room.md), so
scenarios that locked later passed without the fix.

**Cost.** If that link stays cut, the write waits for two minutes and gets `58000`, as it would if
no disk were full.
