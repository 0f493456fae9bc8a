# PostgreSQL could not restore a dump of a table with a layout

**Found by** moving a team's schema in and out again.

**How it showed.** Even with `--no-table-access-method`, `pg_dump` wrote `WITH (layout=..)`, which
PostgreSQL refuses.

**Cause.** The catalog showed a layout as a storage parameter, and no option leaves those out.

**Fix.** It shows each layout as an access method. So a plain dump keeps the layouts, and one with
that option has none. Earlier dumps still load.

**Test.** `a_dump_keeps_layouts_unless_it_is_for_postgresql`.

**Cost.** `pg_am` has a row for each layout in use. A program that read a layout from `reloptions`
must use `SHOW CREATE TABLE`, or the `amname` of the table's `relam`.

**Showing it in both places was considered, and cannot be done cleanly.** `pg_dump` copies every
element of `reloptions` but a view's `check_option` into `WITH (..)`, and PostgreSQL refuses any
that it does not know. So the catalog would have to recognise `pg_dump`, by its name or by its
query, and answer it differently. The documents of `f17cbbe9` did not mention the option. They did
promise that `--no-table-access-method` gives a dump for PostgreSQL, which the option broke.
