# With `sources_as_of_start`, a foreign key's parent showed later rows

**Who found it.** An independent review of transactions, by a model.

**How it showed.** A job inserted rows in bulk into a table that refers to `store`. It then saw one
half of a transfer, in `store`, and not the other, in `bank`.

**Cause.** The check locked the parent, and every lock made its table a target, which is read at the
moved snapshot. The test of constraints inserted one row, which takes no such lock.

**Fix.** A constraint's lock leaves its table a source. That includes the lock which a new foreign
key takes on its parent.

**Test.** `the_parent_of_a_foreign_key_stays_a_source`.

**Cost.** None.
