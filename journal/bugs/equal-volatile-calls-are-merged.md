# Equal volatile calls were merged

**How it showed.** `nextval('q') BETWEEN 1 AND 1` made one call and was true. `sum(random()) -
sum(random())` was always 0.

**Cause.** The calls are equal expressions. The simplifier folds `x >= 1 AND x <= 1`, and equal
aggregates are computed once. Only whole results were kept apart.

**Fix.** While the simplifier runs, each volatile call has an alias of its own. The binder numbers
the calls in an aggregate or a window that equals one in another operand, or in `HAVING` one in the
select list. Numbering every call was rejected, since an expression of `GROUP BY` must still equal
its copy in the select list.

**Test.** `tests/sql/sequence_order.slt`.

**Cost.** Binding walks each operand once more.

**Aggregates that differ.** `avg(random()) FILTER (WHERE ..)` and `avg(random())` still saw the same
numbers, and so did two calls of `string_agg` with different orders. Such an aggregate repeats its
argument, which therefore becomes a column, and that column was told from others only by the
function's name. It is now told by the whole call. The test is at the end of `volatile.slt`.

**What is left.** Two calls of `string_agg` that each draw from a sequence are slow: 40,000 rows
took over 4 s, where one call takes 0.1 s. Some such pairs always were. Those that shared their
numbers were quick, and now are not. The cause has not been found.

At `51a9c72c`, in a development build, 40,000 rows took 0.8 s, 160,000 took 4 s and 640,000 over 15
s, where one call took 0.8 s. So the case in `tests/open_bugs` passed, and now has the largest size.
