# A pool with an old password locked out the new one

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** After a role's password was changed, 300 clients behind one address kept trying
the old one. A client there with the new one was cut off after 15 s, every time.

**Cause.** Sixteen such attempts get their verdict each second, in their order. The wait counted
against `login_timeout`, so in a queue of over 230 nobody reached the front.

**Fix.** The deadline stops while a login waits for its verdict. A client that hangs up leaves the
queue at once, since the deadline no longer removes it.

**Test.** `a_pool_with_an_old_password_keeps_nobody_out`. The throttle's own tests have no deadline.

**Cost.** The right password still waits its turn: a second for every 16 who are ahead.

**Rejected.** A bound on the wait would let it in sooner. But at 10 s, a guesser with 2,048
connections would get 186 verdicts a second in place of 16.
