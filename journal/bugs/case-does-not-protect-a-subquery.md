# CASE did not protect a subquery, or a function that reads a table

**How it showed.** `CASE WHEN a > 0 THEN share(a) END` got `22012` from the function's body. `GROUP
BY share(a)` got `42803` for the same call in the select list.

**Cause.** The call becomes a correlated subquery, which is joined to every row before the `CASE` is
computed. Two calls made two subqueries.

**Fix.** Rows that do not reach a subquery give it nulls, and its results are computed for no row of
theirs (`guards.rs`). `AND`, `OR` and `FILTER` protect likewise. A volatile condition, or one on a
window or an outer query, cannot be known beforehand and protects nothing. In a query that groups,
equal calls are one subquery.

The nulls alone made errors that the real values had not: `concat(y, '-01-01')::date` failed on
them, and `100 / count(*)` divided by zero since they match nothing. So a condition's values that
come from outer columns alone are null too, and an aggregate gives no row for such an outer row.

**Test.** `tests/sql/guarded_subqueries.slt`.

**Cost.** A subquery under `CASE` that computes with an outer column is joined on a computed column,
and so may need its rows moved. Not measured.

**In an outer join's `ON`,** a guard was dropped if a test of both sides came before it. A plain
comparison now guards the subquery wherever it stands, also in one `AND` or `OR` with such a test.
An operand that computes could fail on a row without a match, so in the guard each of its calls
gives null for the values that it refuses. A row with a match still fails in the condition itself. A
batch with such a value is computed again row by row. The cases are in `lateral_guards.slt`.

**Still open.** A test of both sides, or of the other side, protects nothing. The subquery is
answered on its own side before the join, when it is not known which rows will have a match. Nor is
a subquery guarded if it shares rows that refer to the outer query, unless it is volatile and so is
[run for each row](../effects.md).

**A flaw in the fix.** Equal calls in a query that groups kept only the guard that they had in
common, so two sums over `CASE`s with different conditions got `22012`. A row now reaches the one
subquery if it takes any of the paths to it, up to 64 of them. The cases are in
`repeated_subqueries.slt`.

A condition with one subquery within another's test, as `(SELECT ..) IN (SELECT ..)` has, was taken
for unanswered, so neither it nor any later one protected anything. Its answers are now looked up
from the inside out.

**A test of an outer query's column** still protects nothing. [An
attempt](../trials/fences-and-far-guards.patch) made the inner subquery's far references columns of
its own outer rows, and masked them like those. An independent review, by a model, showed that this
crosses the two outer tables: a query of 5,000 by 200,000 rows went from 0.05 s to a timeout. It was
undone. Doing so only where the guard itself has an outer column is yet to be tried.
