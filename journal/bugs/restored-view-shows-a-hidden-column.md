# A restored view showed a column that it had hidden

**How it showed.** Under `e762e96` a view of `to_json(t)` gave `{"id":1}`, although `t` had since
gained a salary. Restored by `c70c74a5`, it gave the salary to all its readers. A view, a default
and a check with `date + '30'` were restored and then failed at each use, and a `UNIQUE` array with
`{0}` and `{-0}` was restored in breach of its key. The restore said nothing of any of this.

**Cause.** Stored SQL is text, and takes the rules of the release that reads it. Those
[had changed](whole-row-in-a-view-keeps-old-columns.md), and a restore copied the catalog unread.
The stored backups in the tests held nothing whose rules had changed.

**Fix.** A backup from before format 8 is known by its tables' entries. In its transaction, the
restore asks the binder which views have a whole row with a newer column, and puts each such table
in `(SELECT * FROM t AS "former rows")`. A view's star has only the columns that it was made with,
so the text means what it did, also in a dump. A flag on the view would have been lost by a dump.

After the commit, every definition is bound and every unique key is tested, and what fails is a
warning. That is not done before the commit, where a query on a snapshot that is days old could
fail the whole restore. The rules that changed an answer without an error are a short list in
`database/review.rs`: `ILIKE`, a column written with its schema, and a foreign key with `char(n)`.

**Tests.** `an_old_backup_shows_nothing_that_it_hid_and_says_what_no_longer_works` and
`a_sound_backup_is_restored_as_it_was_and_with_no_warning`. The first one's backup is an edited one
of `c70c74a5`, since no program of `e762e96` was at hand.

**Cost.** One grouping of each table for each unique index. The rows can be used meanwhile.

**What remains.** Rows are not tested against checks, or against other foreign keys. An old backup
with no table at all is taken for a new one.

**An independent review** restored 17 forms of whole row, and none gained a column that it had
hidden. But a plain subquery has no key, so a rewritten view stopped working if it grouped by the
table's key, sampled it, or had it on the far side of an outer join. The alias `"former rows"` now
has the subquery bound as the table itself. A view whose whole row was only in a function was said
to be rewritten, and was not; one whose row had column aliases lost those names. The first test
covers all of these.

It also found that the dumped text of any view of a join's whole row, as in `to_json(j)` from `(a
JOIN b ON ..) j`, showed the newer columns. A table in such a join is now written with its former
ones (`the_text_of_a_view_of_a_joins_whole_row_shows_no_newer_column`).
