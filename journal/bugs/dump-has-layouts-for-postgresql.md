# PostgreSQL could not restore a dump of a table with a layout

**Found by** moving a team's schema in and out again.

**How it showed.** Even with `--no-table-access-method`, `pg_dump` wrote `WITH (layout=..)`, which
PostgreSQL refuses.

**Cause.** The catalog showed a layout as a storage parameter, and no option leaves those out.

**Fix.** It shows each layout as an access method. So a plain dump keeps the layouts, and one with
that option has none. Earlier dumps still load.

**Test.** `a_dump_keeps_layouts_unless_it_is_for_postgresql`.

**Cost.** `pg_am` has a row for each layout in use.
