# A long queue of queries beside a feed made each of them dearer

**How it showed.** 1,500 analysts got 71 answers a second where 30 got 2,094, and a returning worker
did not catch up until they stopped.

**Cause.** A query's snapshot is as old as its wait, and a read undid every later commit one by one.
No test held a snapshot across thousands of commits and then counted the work of a read.

**Fix.** Commits are [summed in spans](../old-snapshots.md). A bounded read with much to undo leaves
the thread that received it.

**Test.** `no_read_at_an_old_snapshot_visits_every_later_commit` counts the steps, and
`it_does_so_with_long_histories` checks the answers.

**Cost.** A few bytes for each changed row, once an old snapshot has been read.
