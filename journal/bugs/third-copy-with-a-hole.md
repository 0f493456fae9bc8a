# A third worker that restarted on a damaged log kept a record with a hole

**How it showed.** In a simulated scenario, a bit flipped in one of a record's entries while the
third worker was down. It restarted and went on acknowledging commits. The survivor was lost half a
minute later, and the evicted copy could not replay past the hole.

**Cause.** Recovery forgets the records at a gap in the log, but a later summary brought this one
back whole. The scrub looks only for batches that were lost since the start.

**Fix.** Each process of a third worker replaces the entries that it has found by a new snapshot
from the survivor, about 12 s after its start.

**Test.** `a_third_worker_that_restarts_on_a_damaged_log_renews_its_record`.

**Cost.** One snapshot of each record for each restart of a third worker. The hole remains for those
12 s.
