# A second `replace` said that the new machine had the old addresses

**How it showed.** `replace` was run twice before `up` on the new machine. The second run said that
some nodes "still have the old addresses", and those were the new machine's.

**Cause.** The first run saves the new topology. After that a machine that has never been started
looks like any other that does not answer.

**Fix.** The error says only what is known, which is that those nodes did not confirm, and advises
`up` with the new topology. That is right for both kinds of machine.

**Test.** `a_dead_machine_is_replaced_by_one_at_another_address`.

**Cost.** None.
