# A view's stored groups would have outlived the fix of a function

**Found by** an independent review, by a model, from reading the code.

**How it showed.** It had not yet. A release that fixed a function would have gone on serving the
groups that the faulty one had computed.

**Cause.** The files were named for the crate's version, which never changes.

**Fix.** A file is named for the hash that the linker wrote into the worker's program. The worker
reads no other build's files, and its sweep deletes them. A program without that hash draws a number
at each start.

**What was rejected.** A number to be raised with each fix would be forgotten, and misses the fixes
in libraries and in the time zones. The gateway's build is the wrong one, since it is the worker
that computes.

**Test.** `groups_that_another_build_computed_are_not_read_and_are_deleted`.

**Cost.** After each upgrade, the first query that a view serves reads the table once.
