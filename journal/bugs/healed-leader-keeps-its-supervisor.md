# A cut-off leader's machine does not learn that it has been healed

**How it showed.** In [the check of the promises](../checks-of-the-promises.md#at-88bcdc52), the
machine of the council's leader was cut off until its nodes had been moved. Its network was then
restored. The others refused its old processes, so no answer was wrong. But:

- Those processes ran on, and their directories stayed.
- The next silent machine was not healed, since only this one could have taken its workers.
- When a peer lost its disk during the rebuild, the worker did not go back to its former directory.
  Their rows were refused for the three minutes that the run lasted. `status` told the operator to
  start a machine that was running, and pointed to `salvage`.

**Cause,** by reading. The old member still takes itself for the leader, because the other members
no longer speak to it. Its own machine's supervisor goes on attending it. An answer to `Attend`
waits for the leadership to be confirmed only if it has new seats, so the supervisor is told for
ever that nothing has changed. It asks other nodes only when it gets no answer.

**Fix.** Every answer about the seats is confirmed.

**Tests.** `a_leader_that_is_cut_off_says_nothing_of_the_seats`, and the scenarios `healed-and-back`
and `half-healed-leader`.

**Cost.** The leader makes up to one more confirmation a second for each machine.
