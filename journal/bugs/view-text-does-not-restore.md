# The text shown for a view did not always define it again

**How it showed.** After a table or its column was renamed, `pg_get_viewdef` gave text that did not
parse if the view read it `AS OF`, and text that got `42803` if the view grouped by its primary key.
A dump then did not restore.

**Cause.** An alias, or a subquery with the old columns, was put where the table's name had been,
before `FOR SYSTEM_TIME`. And a subquery has no primary key.

**Fix.** The alias and the end of the subquery come after the time. A view that groups gets column
aliases in place of a subquery. Aliases cannot hide an added column, so the stars that stand for
that table alone are written out. At first any `*`, even that of a product, brought the subquery
back. It is still used, and the text still fails, if a view groups by a key and takes the grown
table's columns by a bare `*` over a join, by `NATURAL`, or as a whole row.

**Test.** `the_text_of_a_view_that_reads_history_or_groups_by_a_key_outlives_renames`, and
`the_text_of_a_view_that_groups_by_a_key_and_has_a_star_outlives_a_new_column`.

**Cost.** None.
