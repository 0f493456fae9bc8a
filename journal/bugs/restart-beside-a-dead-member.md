# Two members of three serve nothing once one of them has restarted

**Found by** an independent review of the record of requests under faults, by a model. It was a
known limit. **It is open, and has no safe fix.**

**How it shows.** A is dead, and B restarts. B does not vote until A returns or an operator runs
`vouch`, so requests get `58000`.

**Why it stays.** B cannot know that its disk is current. Take two runs.

- C is cut off. A dies, and B restarts on its own disk.
- C is cut off. B's disk is copied. A and B commit, and a client is told. A dies, and B restarts on
  the copy.

B and C hold the same bytes in both, and hear the same messages. Any rule that lets them serve in
the first run loses the commit in the second.

**What was considered.**

- *Trusting C if it leads and has not restarted.* A and B may have held an election while C was cut
  off.
- *Having B and C log that A is out, while both still run.* A must be let in again some day. If that
  takes C's consent, then C's death leaves A and B without a majority, so one failure stops the
  council. If it does not, the second run is back.
- *Asking the workers and gateways what they have seen.* That catches most old disks, and is [done
  already](../../docs/design/council.md#identity-and-a-council-that-has-gone-back). But the only
  gateway that saw the commit may have died with A.

Five members survive it. **Case:** `tests/open_bugs/test_restart_beside_a_dead_member.py`.
