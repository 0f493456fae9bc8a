# A view from a dump read a namesake of its function's table

**Found by.** The project's own pages admitted it, and an independent review of those, by a model,
reproduced it.

**How it showed.** A view called a function in `public` whose body read `rate`, which was
`app.rate`. Loaded from a dump, it read `public.rate`, and gave 5 for 20. Without the namesake it
got `42P01`.

**Cause.** A dump did not say where the bare names in a view's functions had been found, so they
[were guessed](dump-loses-views.md).

**Fix.** The text of a view or a policy says so in a comment, such as `/* its functions use app.rate
*/`, if the session's path lacks the schema. `CREATE VIEW` and `CREATE POLICY` heed it when they
cannot bind the bodies. PostgreSQL ignores it.

**Test.** `a_dump_keeps_what_the_names_in_functions_mean`. The earlier tests compared a loaded view
with PostgreSQL, and not with the original.

**Cost.** None. A dump by an earlier release or by PostgreSQL has no such comment, and its names are
still guessed.
