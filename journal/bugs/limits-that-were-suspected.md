# A restore did not notice a file that changed, and other suspects

Earlier reviews left a list of suspected ways to exhaust or stop a node. These are the verdicts on
those that have no page of their own.

- **A file that changes while it is read.** A load [notices](replaced-file-is-mixed.md). A restore
  took the checksum first and then decoded whatever was there. It now fails if the file has changed
  meanwhile, at the cost of one `fstat`:
  `a_file_that_changes_after_its_checksum_was_taken_is_not_restored`.
- **Calls that cannot be stopped.** Costly regular expressions over 19 MB, `strpos`, `translate`,
  `btrim`, overlapping arrays, sliding frames and joins on keys of 1 MB all stopped at once or soon
  ended. [Windows over one partition](window-answers-are-not-counted.md) did not, and now do.
- **Running out of threads that plan.** It takes planning that cannot be stopped. [Two more such
  statements](search-for-a-name-never-ends.md) were found and fixed. [Hundreds at
  once](slow-statements-take-every-thread.md) also did it, and no longer do.
- **Decoders that are not fuzzed.** Of these, only Parquet's reads a client's bytes. It now gets
  20,000 damaged files in `a_damaged_file_gives_rows_or_an_error_that_blames_it`, which found
  nothing. Arrow's batches and plans come only from other nodes, and the topology and a manifest
  only from the operator. They are still not fuzzed.
- **A well-formed but false message.** It can still halt a node, as
  [intended](../fuzzing.md#where-this-ends). Only a holder of the nodes' key can send one, and that
  holder could as well tell a worker to drop a table. Halting is safer than acting on it. This was
  not tried.
- **Memory that no budget counts.** [Reads by key](reads-by-key-pile-up.md), [range
  locks](range-lock-fetches-all-locked-rows.md), [key locks](locks-are-charged-to-nobody.md),
  [written rows](small-tables-stay-in-memory.md), [summaries](summaries-fill-memory.md) and [idle
  sessions' last statements](large-messages-crowd-each-other-out.md) are bounded. Threads are not,
  which matters below 128 MiB. [Large rows](large-rows-fill-workers.md) are limited. Growth over
  hours was not measured again.
