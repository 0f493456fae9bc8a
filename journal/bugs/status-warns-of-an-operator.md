# `status` printed a false warning after healing

**Found by.** The check of the promises, whose four healing scenarios it stopped.

**How it showed.** The warning ended in "this is operator".

**Cause.** A supervisor listens on its machine's first port once no node has it. It turned away
those who called the node that had been there, with a reason that they printed.

**Fix.** It closes such a connection without a word, as if nothing listened.

**Tests.** `a_machine_that_was_healed_away_causes_no_warning_and_its_successor_keeps_its_port`. The
other tests run `status` where the seats are saved.

**Cost.** None.
