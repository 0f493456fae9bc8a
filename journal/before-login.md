# Before login

**Problem.** A socket took one of a gateway's 10,000 connection slots as soon as it was accepted,
and could stay silent for a minute. The console stopped accepting at 256 handshakes. So anybody who
could reach the ports could shut the administrator out. Guesses at passwords were not slowed, and
the salt shown for an unknown user differed between gateways, which told who existed.

**Connections.** A shorter timeout only raises the rate of connections that an attacker needs. A cap
that refuses new connections is exactly what the attacker wants, and a cap for each address fails
behind a proxy. So a newcomer is always accepted, and the oldest pending connection of the address
that has the most is closed to make room. Sockets that have sent nothing are a separate pool from
logins in progress. `max_connections` counts only sessions, and 16 more are kept for superusers, who
are known only once they have authenticated.

**Guesses.** Delaying only the refusal slows nobody, since a guesser can hang up when the answer is
late. Locking an account lets anybody lock it. So after a failure, each attempt from that address at
that user waits up to a second for its answer, whether the password is right or wrong, and 16 wait
at a time. That is 16 guesses a second for each address, user and gateway.

**The salt** of an unknown user is an HMAC of the name, keyed by a hash of the nodes' private key.
The administrator's password is also the same everywhere, but a salt derived from it would have let
a stranger test guesses offline.

**Checked** by tests that open 50 more sockets than each pool holds, silent and stalled, at both
ports, and then log in. A flood at the network's full rate was not tried.

## A shared address

One queue for all the attempts of an address would bound guesses at many users to 16 a second. But
behind a proxy, 2,048 waiting guesses would then outlast everybody's login. So an attempt waits at
most 2 s for its turn, and users who have logged in from there before do not wait at all. A guesser
gets one guess a second on each of 16 connections, and a third of that on any more.

An address's logins are counted in three groups: those that have named nobody, the administrator, or
another user. The largest makes way. The administrator's password is random unless it has been
replaced, so if it is that long, it skips the queue of guesses and waits only its second.

What is left is a stranger at that address who does all that the administrator does before the
password, about 700 times during one login. Nothing tells the two apart until then. Sparing a login
once its password is right was rejected, since an eviction would then be an early verdict.
