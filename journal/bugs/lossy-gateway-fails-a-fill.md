# A fill gets `40001` while another gateway loses half its packets

This bug is open. It costs a retry, and no row. It is what an [earlier
fix](fill-gives-up-on-a-live-gateway.md) has left.

**How it showed.** In seed 10013000782, a `CREATE TABLE AS` on a healthy gateway got `40001` after
11 s. The other gateway's machine was losing half its packets in each direction. The checker is
right to complain, since a lossy machine is promised to cost no request.

**Cause.** The fill asked the other gateway who had read its target. For 10 s no answer got through,
and for the last nine the council gave that gateway no timestamp, so `until_silent` took it for
gone. The fill could then not be backdated, and its source had changed. The gateway was heard again
under two seconds later, when the loss ended.

**Test.** `a_fill_succeeds_although_another_gateway_loses_half_its_packets` is expected to fail.

**What failed.** The fill was made to wait its whole minute for a gateway that had taken any
timestamp in the first 10 s. The test still failed, at its fifth seed.

**What to try.** Without the answer the fill cannot safely commit, so it can only wait longer, say
while the gateway's machine is in quarantine. It would hold its locks meanwhile. A gateway of which
nothing is heard cannot be told from one that is paused, for which
`a_fill_does_not_wait_for_a_gateway_for_ever` allows only 11 s.

**Why no fix is known.** In the failing runs nothing of the lossy gateway arrives for 10 s, and its
loss begins only with the commit, so there is no earlier sign either. The fill sees exactly what it
sees of a paused or powerless gateway. Any rule that waits for the one therefore keeps its locks for
as long beside the other.
