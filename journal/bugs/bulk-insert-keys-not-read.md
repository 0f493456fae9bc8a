# What a bulk insert learned of its keys was not a read

**How it showed.** A loader found a key taken, rolled back to a savepoint and logged the reject.
Another transaction deleted the key and found no reject, and both committed. A transaction that had
just read a row could also insert its key again, once somebody had deleted it.

**Cause.** A bulk insert takes no lock and was compared only with the newest rows. The simulator's
replay had been taught to forget such inserts.

**Fix.** A slice reports whether a batch's keys have changed since the snapshot, which then moves
before the client is answered. A key that was taken becomes a plain read. So does the range of the
keys of an insert that the client rolls back to a savepoint, unless they are hidden row ids. The
replay treats all of these as reads.

**Test.** `what_a_bulk_insert_learns_of_its_keys_is_a_read`, and the simulator.

**Cost.** After such a rollback, a change to any row between the least and the greatest key fails
the commit, unless it can be backdated. A bulk write now counts as a use of its table from its
start, and so fails another's fill of that table even if it is then rolled back. The log entry of a
batch has one more field.

**Rejected.** Counting the whole table as read would fail every such loader beside a feed. Locking
the range would make `ROLLBACK TO` wait.
