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

**What a review of the fix, by a model, found.** A login went by its role as it was before the wait,
which now had no bound. So it got in after a change of password, or `NOLOGIN`. One that has taken
over 200 ms now reads its role again. The test is `a_slow_login_heeds_a_change_of_its_role`.
