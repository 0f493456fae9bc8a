# A slow council left gaps in a sequence

**Found by** `understudy_leases.slt`, once, under a load average near 400.

**How it showed.** A million numbers from a sequence that cycles through ten had the wrong sum. With
the council's members paused for 400 ms at a time, that happened in two runs of four.

**Cause.** A client that has no answer after 300 ms asks another member too. Both passed the lease
on, the leader logged it twice, and one run of numbers was never used. No number was given twice,
and sequences may have gaps. But any test that expects consecutive numbers depended on the machine's
speed.

**Fix.** A lease carries a random number, and the leader gives a repeat the first one's answer. It
remembers the last 1,024.

**Test.** `a_lease_that_is_asked_of_a_second_member_leaves_no_gap`. The SQL file is unchanged.

**Cost.** One new message. A lease that is under way when the leader changes can still leave a gap.
To close that too would put the numbers into the council's stored state, for something that is not
promised.
