# A new table could be found missing by somebody who saw a later state of its source

**How it showed.** While `CREATE TABLE copy AS ..` was open, another transaction ran `DROP TABLE IF
EXISTS copy` and updated the source. Both committed, and a stale copy was left.

**Cause.** A transaction that only created objects read at its snapshot, but they appeared at its
commit. The simulator's replay excused that.

**Fix.** Such a transaction is a [fill](../backdating.md). It takes no locks to read, reserves its
new entries and the listing, and is backdated. If somebody has looked, it commits only if its reads
still hold. The council leaves it undecided when it refuses to backdate it, so that a look at the
last moment does not fail the copy of a table that is still. A fill also reserves the prefixes of
its keys, which it had not, and a backup counts as a listing.

**Test.** `a_new_table_is_missing_for_nobody_who_sees_a_later_state_of_its_source`, the three tests
named `a_copy_of_a_..`, and the simulator.

**Cost.** `CREATE TABLE AS` makes three more calls to the council. From a table that changes, it
gets `40001` if anybody looks for the name, lists the catalog (as `\dt` does) or starts a backup
meanwhile. It then first waits for the source's prepared writers.

**Running it again.** That made a long copy of a fed table fail whenever anybody used `\d` or
`pg_dump`. So if the copy is its transaction's first statement, it ends by asking whether it can
still commit. If not, it is run once more, and locks its source if its user may. That costs a fourth
call to the council, and in that case twice the work and a wait for the source's writers. A listing
between the end of an unlocked copy and its commit still fails it. The test is
`a_copy_that_was_found_missing_is_made_again_from_its_new_source`.
