# A new reference failed for a change to any column of its parent

**Who found it.** The documents admitted it.

**How it showed.** A transaction inserted a sale, and another renamed its store. The first got
`40001`. PostgreSQL commits both.

**Cause.** The check of a foreign key was a read like any other, and validation compares whole rows.

**Fix.** A transaction notes when it has only tested a table's primary keys. If validation finds
such a table changed, the keys are looked up at both timestamps, and it passes if the same ones are
present.

**Test.** `a_new_reference_conflicts_only_over_what_its_transaction_has_learned_of_the_parent`.

**Cost.** Two more round trips, for a validation that would have failed.

**Later.** Most other references were spared by [running the check
again](check-conflicts-with-unrelated-rows.md).
