# Sequences: a lease is an addition, and not a commit

**Problem.** A gateway leased a sequence's values by changing a catalog entry in a transaction of
its own. All gateways changed the same entry, so their leases conflicted, and every lease was sent
to every gateway as a change to the catalog. A review of `c883f58` simulated 400 gateways with round
trips of 2 ms, and 214 of 715 leases ran out of retries. Each `INSERT` with an identity column was
also planned afresh and moved to a blocking thread, because `nextval` was a function that belonged
to one session and might wait.

**Options.** Only the last was built.

- Longer leases, or more retries, would make the failure rarer and leave its cause.
- Giving each gateway every 400th value needs no messages. But values would jump by 400 with one
  client, and the number of gateways can change.
- Keeping the whole sequence in the council would teach it about bounds, cycles and `setval`, and
  would need its own rules for rollback and backup.
- **The council keeps only a count.** The catalog entry stays as the *origin*, which creation,
  restart and `setval` write as before. A lease adds to the number of values taken since that entry
  last changed, and gets the origin back with the old count. The gateway works out the values,
  cycles included. The council's part is one command and a map.

A lease that is sent twice leaves a gap, which sequences allow. A backup asks for each count, and
saves an origin beyond it. So the council keeps a count for as long as any snapshot can see its
entry.

**Result.** `four_hundred_gateways_share_a_counter_without_a_failure_or_a_catalog_commit` runs the
council and 400 of its clients in the simulated host, with round trips of 2 ms. Each leases 32
values at the same moment, and again when 2,500 inserts a second would have used them up, just as
the leader is killed. All 800 leases succeed and are disjoint, the first 400 within 100 ms each, and
the catalog's version does not move. The test stops at the council's client, since the SQL layer
does not run in the simulator.

A cell whose default is just `nextval` is now filled in apart from the statement's expressions
(`keyed/serials.rs`), so the plan is shared and the statement stays on its thread.
