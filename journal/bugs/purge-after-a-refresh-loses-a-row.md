# A purge after a refresh deleted a row that the view lacked

**Who found it.** An independent review of the fixes to transactions, by a model.

**How it showed.** A job ran `BEGIN; REFRESH MATERIALIZED VIEW v; DELETE FROM source; COMMIT`. A row
that was committed between its two statements was then in neither the view nor the table.

**Cause.** The `DELETE` moved the snapshot past that row, and the refresh's reads were not
validated, since the job never read the view. The tests only wrote what they had learned from a
view.

**Fix.** A transaction that has begun a copy notes the rows that it locks for a change. At its
commit it asks whether any that it overwrote had changed since the sources were read. If so it comes
after that change, and the sources must be unchanged up to the snapshot of its last lock. The rows
may be in any table, so this also covers a job that clears a flag which the feed sets with each
sale.

**Test.** `a_refresh_lacks_no_commit_whose_rows_its_transaction_overwrites`.

**Cost.** One more round of checks at the commit of such a job, which gets `40001` if they fail. A
`LOCK TABLE` before the refresh avoids that.

**What was not chosen.** To validate the sources up to the commit would fail every job that
refreshes and purges old rows beside a feed. The first draft validated up to the last snapshot,
which a later refresh moves for no lock.
