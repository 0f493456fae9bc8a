# A `COPY` from a file failed a job that only inserted other rows

**Who found it.** An independent review of transactions, by a model.

**How it showed.** A fill that had to be backdated got `40001` after another session had loaded one
row into its target.

**Cause.** A load took a savepoint, from which to retry. After any savepoint an insert counts as a
read of its table.

**Fix.** A point to retry from is no longer a savepoint, since the same keys are inserted again.

**Test.** `a_load_from_a_file_does_not_fail_a_fill_that_only_inserts`.

**Cost.** None.
