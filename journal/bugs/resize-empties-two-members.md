# A resize left two members of the council empty at once

**Found by.** An independent review of the fixes to resizing, by a model.

**How it showed.** With no fault, 4 of 36 resizes that moved a whole council of three left it
without a majority, until `vouch`. No acknowledged row was lost.

**Cause.** The leader called a moved member whole once it answered a ping. The new address refused
the connection, so the ping went through a proxy, whose address book still led to the old process.
The next member was then moved before the first had recovered.

**Fix.** The leader asks a moved member whether it has recovered, in a message between members. That
names the seat's generation, so the old process ignores it. Having proxies compare addresses was
considered, but the leader's own address book also lags behind its log.

**Tests.** `a_moved_member_is_not_whole_because_its_old_process_answers_pings`. In the earlier tests
of a move, either no former seat was released or the old process heard of the move at once.

**Cost.** One more kind of message between members.
