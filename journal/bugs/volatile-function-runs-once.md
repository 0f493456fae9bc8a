# A volatile SQL function that called another, or read a table, ran once for all rows

**How it showed.** With `next_label()` as `SELECT 'INV-' || next_number()`, an `INSERT .. SELECT` of
five rows stored `INV-1` five times.

**Cause.** Any body but a bare expression of built-in functions became a subquery. A subquery that
mentions no outer column has one value for the statement. That is right for one that the user wrote,
but not for a call.

**Fix.** A body that calls other functions of one expression is now an expression too. Any other
volatile body is correlated with a unique tag of the calling row, at each of its nodes that calls a
volatile function. A call in `FROM` is correlated in the same way with the rows that its arguments
refer to.

**Test.** `tests/sql/volatile_functions.slt`. The earlier tests had volatile bodies only of one
expression.

**Cost.** Such a body runs for each row, as it must.

**Flaws in the fix.** The call was made where subqueries are joined, and nothing else knew it to be
volatile. So `SELECT generate_series(1, 30), random_word()` gave one word thirty times, `LIMIT f()`
drew a new limit for each row, and rows drew their numbers in the order of their random tags. A
volatile `VALUES` in a body was still computed once, as was a call in `FROM` whose body ignored its
arguments. A volatile view in a body got `0A000`.

The call is now joined after the sets are expanded, and after the sort unless a key needs it. Rows
that have an order are numbered, and the body's draws are sorted by that number. That costs a sort
before and after the call. It is still made for the rows that `LIMIT` then drops, which leaves a gap
in a sequence. The cases are in `tests/sql/calls_of_volatile_bodies.slt`.

Each call also doubled the plan, since it reads its outer rows twice, and the ninth in a select list
got `0A000`. More than four are now each joined to the original rows, and put together by a tag.

Joining the call later had two flaws of its own. A subquery in a `CASE` that the call decides was
joined first, and so lost its guard. It is now joined together with the call. And `WITH TIES` took
the keys that put a set's elements back in order for the query's own, and so dropped rows that tie.
It now looks beneath for the sort that was written. Both cases are at the end of the same file.

**Since then** a volatile body is [run for each row](../effects.md), and none of this is needed.
Calls may be nested deeply, and a grouping key may be repeated. The test is
`tests/sql/subplans.slt`.
