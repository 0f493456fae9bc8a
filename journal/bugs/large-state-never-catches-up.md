# A worker never caught up on a slice whose state was over 1 GiB

**How it showed.** One slice held 1.1 GB of recent rows. Its fallback came back empty and stayed
`catching_up` for good, while the primary encoded the snapshot again and again.

**Cause.** The snapshot was one reply, and no frame carries more than 1 GiB.

**Fix.** Any reply between copies that is longer than 4 MiB is fetched in pieces. Recent rows are
now [bounded](small-tables-stay-in-memory.md) too, but locks and journals can still make a large
state on a large worker.

**Test.** `a_large_state_reaches_a_returning_copy_in_pieces`. The simulated network carries messages
of any size, so the test watches their sizes.

**Cost.** Each such reply has an envelope, and is copied once more. A snapshot is still encoded
whole, in memory.
