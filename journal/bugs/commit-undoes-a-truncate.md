# A commit undid another's `TRUNCATE`, and lost the rows since

**Found by** an independent review of the [fix for writers beside
reloads](reloads-outgrow-the-undo-budget.md), by a model.

**How it showed.** A transaction renamed an index of a table, and read that table for a materialized
view or under `sources_as_of_start`. Another truncated the table and inserted a row. The first
committed, the old rows were back and the new one was gone. Any DDL that rewrites a table's entry
without locking the table did that, such as a drop with `CASCADE`.

**Cause.** A source may be given new storage, so the gateway checked only its definition, even if
the transaction had changed that entry and so would write the old storage's id back. The council
checks each changed entry, but only from the timestamp that the gateway vouches for. That had moved
past the `TRUNCATE` if the snapshot had moved, or if the transaction had queried the catalog. The
reviewed fix moved it for every commit. `1edc6bb1` did not have this, and `c6043cb0` had the first
two ways.

**Fix.** An entry that the transaction has changed is always checked whole, in the one function by
which commits and moves of the snapshot both go.

**Test.** `a_change_to_a_sources_definition_does_not_undo_its_reload` has all three ways. The
earlier ones changed sources' definitions only by statements that lock them.

**Cost.** None.

**Rejected.** The council could check from the first snapshot. It may have forgotten those commits,
and an entry that was first read after a move would conflict needlessly.
