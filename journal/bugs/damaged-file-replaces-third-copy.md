# A damaged file was copied to the returning worker, and the good third copy was deleted

**How it showed.** With one worker away, a bit flipped in a new segment of the survivor. The
returning worker took the damaged file, the third worker dropped its good one, and the rows gave
`XX001` for good.

**Cause.** Catch-up and repair asked only the peer. A third worker also took a file that the
survivor could not open for one that had been compacted away, and deleted it.

**Fix.** Both ask every worker that can have been the third worker, and catch-up accepts a damaged
file only once all have answered. The survivor tells the third worker which files it needs and
cannot open. A copy also gives out files that its own state does not name, since whoever takes a
file checks it.

**Test.** `a_returning_copy_takes_from_the_third_worker_what_the_survivor_cannot_give`,
`a_damaged_file_is_not_given_up_while_the_third_worker_is_down` and
`a_survivor_repairs_a_file_from_the_third_worker`.

**Cost.** New messages between workers. If the survivor has a bad file that no running worker has
intact, catch-up waits for any possible third worker that is down.
