# A function made with `RETURN` went by its caller's path, and lost its names in a dump

**Found by.** The project's own pages admitted it, and an independent review of those, by a model,
reproduced it.

**How it showed.** A function that returned `net + rate()` gave 105 for 120 to a caller with another
`rate` in its path. And once loaded from a dump, a function read another column after a rename.

**Cause.** Only the tables and columns of such a body were bound when it was made. A dump gave it as
a string, whose names are all looked up at each call.

**Fix.** Its calls and its literals are settled too, by the code that does so for a view, and what
it calls cannot be dropped. Any other call in it is of a built-in function.
`pg_get_function_sqlbody` gives the body, so a dump has it as `RETURN`.

**Test.** [`function_calls.slt`](../../tests/sql/function_calls.slt) and
`a_dump_keeps_what_the_names_in_functions_mean`. The tests had renamed only tables and columns.

**Cost.** A function's entry has one more field, in format 10. One from an earlier format keeps only
its tables until it is made again.

**Two relatives.** A temporary table was looked up at each call, and is now kept like any other. A
dump makes a function before the primary key that it groups by, so its body did not bind, and was
kept as a string. Its names are now settled by a binder that assumes the key. Both cases are in
`function_dependencies.slt`.

**A change of type** under such a body was allowed, since the result is cast to the declared type.
But `n / 2` then gave 3.5 for 3. It is now refused, as in PostgreSQL. The tests had only dropped and
renamed columns.

**What remains.** When a temporary table ends with its session, the function stays and gets `42P01`.
PostgreSQL drops it, but a sweep that did so could silently take views and policies with it.

**What failed.** At first a function from format 9 was dumped as `RETURN` too. A tester found that
its bare calls were then bound under the dump's empty path, so it is dumped as a string still.
