# `DROP COLUMN` silently changed what a view meant

**How it showed.** With the view `SELECT * FROM pay WHERE k IN (SELECT k FROM allowed)`, dropping
`allowed.k` succeeded, and the view showed every row. `NATURAL JOIN`, `DISTINCT *` and `GROUP BY`
changed likewise. With `t AS z (k, x, y)`, dropping an earlier column made `y` the next one.

**Cause.** A view counted as using a column only if it no longer bound without it. Aliases were
matched to today's columns by position.

**Fix.** `ALTER TABLE` binds each view as it stands, and the binder reports the columns that it
resolved by name, `*`, `USING` or `NATURAL`, also in the view's functions. Nothing is stored, so
this holds for views from any backup. Within a view a dropped column leaves a placeholder, which
keeps its place among aliases and in the text of a dump. A view whose column was dropped before this
fix now fails where it names it.

**Test.** `tests/sql/columns_of_views.slt`, and
`the_text_of_a_view_keeps_the_place_of_a_dropped_column`. Earlier tests dropped only columns whose
names nothing else had.

**Cost.** As in PostgreSQL, `*` uses every column, even in `EXISTS`. No format has changed.
