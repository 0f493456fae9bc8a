# A panic beneath a broadcast was taken for the end of its rows

**How it showed.** It was found by reading. With a panic forced, a join gave no rows and no error.
`DELETE .. WHERE NOT EXISTS` would have deleted too much.

**Cause.** The broadcast of `datafusion-distributed` reads its input in a task that nobody joins. If
that panics its queue is dropped, and every reader sees a clean end.

**Fix.** The task of every stage turns a panic into an error for all its readers.

**Test.** `a_panic_beneath_a_broadcast_is_not_taken_for_the_end_of_its_rows`, in `crates/query`.

**Cost.** None.
