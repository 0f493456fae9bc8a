# A machine that started first went back to an old replacement's addresses

**Found by** an independent review of the fix to [replacement](replaced-member-votes-again.md), by a
model. That fix had caused it.

**How it showed.** A machine was replaced, and its successor later got another address by an edit of
the file. A third machine started before all others, with that file and an empty disk. It went back
to the replacement's address, and its member of the council then made no majority with the rest. So
did a machine that had kept its disk and been down throughout.

**Cause.** A machine edits its topology by any notice that it has not yet heeded. If nobody answers
`up`, nothing tells it that its file is the later of the two.

**Fix.** Before it heeds a notice, a process asks the members, and a supervisor also some other
nodes, which entries they have edited since that notice. It keeps those that it has too.

**Rejected.** Letting a new machine ignore notices would leave it with a stale file for good, and
would not help the one that had kept its disk. Logging each edit is impossible while the council is
stopped.

**Test.**
`a_machine_that_starts_first_keeps_an_edit_that_is_later_than_a_replacement_it_has_missed`. In the
earlier test the machine that started first was the edited one, which the notice did not list.

**Cost.** At a replacement, one small call from each node to each member. If a member is silent, the
new addresses take effect half a second later.
