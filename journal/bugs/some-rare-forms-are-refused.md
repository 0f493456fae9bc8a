# Five valid forms were refused

**Found by** an earlier review, by a model. They were among the known issues.

**How it showed.** `(t).*`, `GROUP BY ALL a`, `CREATE VIEW v AS TABLE t`, `GROUPING SETS ((), ())`
and `ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING` got `0A000`.

**Cause.** `sqlparser` reads the first three otherwise, and DataFusion has no plan for the others.

**Fix.** The three are respelled. Empty sets repeat the one total, and an empty frame of `ROWS` or
`GROUPS` becomes the current row, excluded.

**Test.** `tests/sql/rare_forms.slt`.

**Cost.** None is known.
