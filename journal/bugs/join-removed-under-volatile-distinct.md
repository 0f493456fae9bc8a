# A join was removed beneath DISTINCT of a volatile value

**How it showed.** `SELECT DISTINCT gen_random_uuid() FROM t JOIN t u USING (a)` gave 60 rows for
516.

**Cause.** DataFusion's `eliminate_join` takes repeated rows to be of no account beneath a
`DISTINCT`, even through a volatile projection.

**Fix.** The rule is skipped for a plan that makes a volatile call.

**Test.** `tests/sql/inferred_properties.slt`.

**Cost.** Such plans keep joins that they may not need. Not measured.
