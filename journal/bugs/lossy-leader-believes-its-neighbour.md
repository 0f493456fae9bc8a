# A leader on a lossy machine evicted a healthy copy for a worker of that machine

**How it showed.** The leader's machine lost 44% of its outgoing packets, and the handover took 7 s.
Meanwhile one of its workers had a healthy peer evicted, and so held the only current copy of two
slices. When the machine died, their rows got `58000`. The simulator found it once it no longer
paused for 4 s between two lossy machines.

**Cause.** A leader that doubts its own network believed any suspicion after 4 s, even from a worker
that shares that network.

**Fix.** It waits 20 s if the reporter is on its machine, and the suspect is on another and has
answered the leader since the suspicion began. By then it has usually handed over.

**Test.** `nor_does_it_believe_a_worker_of_its_own_machine_against_one_that_it_has_heard`. With no
such pause, 600 lossy seeds then passed. One of their 1,219 rounds still evicted a healthy copy, at
no cost to a client. Why was not found out.

**Cost.** If the leader has no steady link and nobody to hand over to, such a suspect, if it really
is failing and accuses nobody, holds up its slices for 20 s and not 4.

**What is left.** A further seed failed in another way. A machine came back and its worker caught
up, while a peer's heartbeats to it were still stalled. So that peer had it evicted, 2.6 s after its
start. The peer's machine then lost packets, changed its third worker five times, and was destroyed.
The evicted copy did not take over, and two slices stayed refused. Two repairs are untried: to
promote no copy before it has answered a heartbeat, and to make sure that the record on a replaced
third worker stays usable until the next has all of it.
