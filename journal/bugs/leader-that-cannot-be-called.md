# A leader that could call out but not be called stopped the whole system

**How it showed.** A firewall dropped or refused the calls to the leader's machine. Every read and
write waited until that ended.

**Cause.** Raft needs only the leader's own calls and their replies. The leader judged its network
by its own pings too.

**Fix.** The leader has the members on other machines ping it. If at least two fail twice in a row,
and more fail than succeed, it hands over to one that has a steady link.

A member now measures twice before it volunteers, since on a network that was bad everywhere one
link in many passed for steady by chance.

**Test.** `the_leaders_machine_can_call_but_not_be_called`. Until now the simulator could cut a
direction, but not the calls in one direction.

**Cost.** On three machines or more, each follower gets about four more messages a second, and sends
as many pings.

**What is left.** It takes two members on other machines than the leader's, which every council that
can lose a machine has.
