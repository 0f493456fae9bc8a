# A restored sequence gave values that the restored rows already had

**How it showed.** A table with a `serial` was made, used and dropped in a new system. After a
restore into that system, the next insert got an id that existed.

**Cause.** Restored counters kept their numbers, and a gateway still held the dropped sequence's
lease under the same number.

**Fix.** Every restored sequence gets a new counter, as every table gets a new id.

**Test.** `a_restored_sequence_takes_over_no_lease_of_a_dropped_one`.

**Cost.** One call to the council for each restored sequence.
