# Rows skipped by OFFSET drew no numbers from a sequence

**How it showed.** `SELECT nextval('q') FROM t OFFSET 58` gave 1 and 2, where PostgreSQL gives 59
and 60.

**Cause.** The select list is computed above the limit.

**Fix.** With a constant `OFFSET`, the results that have effects are computed beneath it, over no
more rows than the offset and the limit together.

**Test.** `tests/sql/sequence_order.slt`.

**Cost.** None.
