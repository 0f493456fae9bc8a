# Loading a dump left some views out

**How it showed.** Loading the output of `pg_dump` got `42P01` or `42883` for a view whose SQL
function names a table or a function without its schema. It got `55000` for any view that reads a
materialized view. Those views, and all that read them, were then missing. And our own dump could
refresh a materialized view before one that it reads.

**Cause.** `CREATE VIEW` bound its query as if to run it, with the bodies of its functions. But a
dump empties the search path, may make a table after the view whose function reads it, and fills
its materialized views last. The test of dumps had no such views.

**Fix.** A view, a function, or a table `WITH NO DATA` may be defined over a materialized view that
has no rows yet. And if `check_function_bodies` is off, as in a dump, a view whose functions have
unknown names is bound with their signatures alone. A plan that fills a table never is. `pg_depend`
has a row for each materialized view's schema, without which `pg_dump` does not order the refreshes.

**Tests.** `a_dump_restores_the_views_whose_functions_have_bare_names` and
[`views_in_a_dump.slt`](../../tests/sql/views_in_a_dump.slt).

**Cost.** Such a view is bound twice when it is made. It does not know where the bare names in its
functions were found, since the dump does not say. As after a function has been replaced, they are
sought in the schemas of the view's functions and then in `public`, and
[never by the reader's path](reader-redirects-names-in-a-view.md). If they are elsewhere, replace
the view under the right path.

**A flaw in the first version.** With a table of one name in both `app` and `public`, a view that
had read the first silently read the second once loaded. Such a view now has a mark among its
bindings, and gives an error if the reader's path would find another table or function than its own
search does. The cases are in `views_in_a_dump.slt`.

**What was tried against it.** Dumps with and without `--clean`, result types, circles, and users
who turn the setting off without the right to read held up. Two things did not. The dump's own
refresh, whose path finds nothing, filled a materialized view from `public.t` instead of `app.t`.
And a user who may create in `public` could put a table or a function there, and so choose the rows
that a loaded view hides. Now, if several schemas have the name, the session's path must confirm the
guess, and the owner of what was found must be a superuser or own one of the view's functions. So
anybody's namesake can make such a view fail until it is replaced. The tests are in the same file
and in `a_stranger_cannot_redirect_the_names_of_a_view_that_came_from_a_dump`.

Those rules were then tried on a dump whose functions name tables and overloaded functions in two
schemas, under several paths. Each view gave its own rows or the error, and never another's rows.

**What is left.** Our own dumps [say where the names are](dumped-view-reads-a-namesake.md). In any
other, a namesake in `public` that passes both tests is read, as it would be in PostgreSQL,
although the original view read another. And a signature gives no constant, so a view that has both
bare names in a function and a call such as `ntile(f())` is still left out.
