# `LIKE ANY` of a subquery, and two other spellings, were refused

**Found by** a model, which compared valid statements with PostgreSQL.

**How it showed.** `LIKE ANY (SELECT ..)`, `FETCH FIRST (1 + 1) ROWS WITH TIES` and `INSERT INTO t
TABLE u LIMIT 1` got `0A000`.

**Cause.** Only comparisons could be made with a subquery's rows. `sqlparser` takes only a constant
for the count of `FETCH`, and no clause after `TABLE u`.

**Fix.** A pattern is matched where a comparison would be made. The count is read as a `LIMIT`, and
moved back in the tree. `TABLE` is respelled after the target of an `INSERT` too.

**Test.** `tests/sql/patterns_of_a_subquery.slt` and `parentheses.slt`.

**Cost.** None.
