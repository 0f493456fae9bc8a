# A function made with `RETURN` read another column after a rename

**How it showed.** A function was made with `RETURN (SELECT a FROM t)`. After `a` and `b` had
swapped names it gave the other column, and after `t` had been renamed it read a newer table of
that name. PostgreSQL parses such a body once, and goes on reading the same column.

**Cause.** The body was kept as text and looked up at each call, which is right only for a string.

**Fix.** What its tables' and columns' names meant is [kept beside the
function](../../crates/catalog/src/definitions/function_reads.rs), as it is for a view. The text in
`pg_proc` and in a dump has their present names.

**Tests.** [`function_renames.slt`](../../tests/sql/function_renames.slt) and
`the_text_of_a_function_outlives_renames`. The functions that read tables in
`a_views_reader_cannot_redirect_the_names_in_its_functions` are now strings, since only those can
still be redirected. Its assertions are unchanged.

A second reader found that test as strict. With `RETURN`, its assertion that a direct call finds the
caller's table is wrong, as it is in PostgreSQL, and those about the views would pass without the
guard that they test. Run by hand with `RETURN`, the view could not be redirected either, even once
the function's table had been dropped. A direct call then does use the caller's path.

**Cost.** The catalog has one more kind of entry. No encoding has changed.

**Later.** Its calls, its literals and its dump were
[fixed too](function-with-return-is-half-bound.md). Dropping what it reads was
[fixed later](function-loses-what-it-reads.md).
