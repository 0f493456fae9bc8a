# A lookup joined to a cached table queued behind wide queries

**How it showed.** In an overload of 128 workers, a dashboard of one slice took 11 ms. Joined to a
small table, it took 2,961 ms, although it still visited one worker.

**Cause.** Admission charged each fragment for the slices that its scans cover. The gateway serves a
small table from its cache, and decided that only after admission. No test had such a query beside a
full queue.

**Fix.** A fragment whose columns are all in the table cache is charged as one of a single slice. If
the table proves to have changed, that one query visits the workers without a slot.

**Test.** `a_lookup_joined_to_a_cached_table_needs_no_slot`.
