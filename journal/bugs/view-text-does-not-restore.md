# The text shown for a view did not always define it again

**How it showed.** After a table or its column was renamed, `pg_get_viewdef` gave text that did not
parse if the view read it `AS OF`, and text that got `42803` if the view grouped by its primary key.
A dump then did not restore.

**Cause.** An alias, or a subquery with the old columns, was put where the table's name had been,
before `FOR SYSTEM_TIME`. And a subquery has no primary key.

**Fix.** The alias and the end of the subquery come after the time. A view that groups gets column
aliases in place of a subquery. Aliases cannot hide an added column, so the stars that stand for
that table alone are written out. At first any `*`, even that of a product, brought the subquery
back. An added column's alias is unlike any other table's, so `NATURAL` passes over it. Where
aliases will not do, as for a bare `*` over a join, the subquery calls its table `"former columns"`.
The binder takes a subquery of just that form for the table itself, with its key, its whole row and
any `TABLESAMPLE`. `ONLY` and `TABLE t` are spelled so that a subquery can follow. Letting every
subquery keep its key was rejected, since PostgreSQL refuses that.

**A flaw in the fix.** An added column's alias held its table's place in the text. So two copies of
a subquery came to differ, and a view that groups by one got `42803` when it was restored. The place
is now left out unless the query has `NATURAL`. About 100 views that repeat a subquery were then
made again from their texts, after renames and a new column. Only those that group by one and have
`NATURAL` failed, which is still open.

**Test.** `the_text_of_a_view_that_reads_history_or_groups_by_a_key_outlives_renames`, and
`the_text_of_a_view_that_groups_by_a_key_and_has_a_star_outlives_a_new_column`.

**Cost.** PostgreSQL still refuses the text of a view that needs such a subquery and groups by its
key, or samples it.
