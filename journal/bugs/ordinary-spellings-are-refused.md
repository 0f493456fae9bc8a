# Extra parentheses, and columns named `interval`, were refused

**How it showed.** Statements as analysts and their tools write them were compared with PostgreSQL.
None gave wrong rows, but these got errors:

- `FETCH FIRST (n) ROWS ONLY`;
- `SET (a, b) = (WITH ..)`, `SET (a, b) = ((..))` and `SET a = (DEFAULT)`;
- an `IN` list whose first item is a subquery that does not simply begin with `(SELECT`;
- a recursive query in two pairs of parentheses;
- a column named `interval`, `trim` or `exists`, as in `ORDER BY interval DESC`, and `exclude`,
  `explain`, `prewhere` or `qualify` as an alias without `AS`.

Also, a subquery that began with a parenthesis or with `VALUES` gave its result no name.

**Cause.** Each place chose a reading by the next token or two, or did not look within parentheses.
And `sqlparser` reserves words that PostgreSQL does not.

**Fix.** Such a `FETCH` is read as `LIMIT`. The source of an assignment is read as an expression and
then taken apart. The other places look within parentheses. The three words are columns unless a
parenthesis, a period, or an interval's string follows.

**Test.** `tests/sql/parentheses.slt`.

**Cost.** `INTERVAL 1 DAY`, which PostgreSQL does not have, is now a syntax error as it is there.

**Later.** `TABLE t` now takes `ORDER BY`, `LIMIT` and the like, `GROUPING SETS` may be nested, and
`EXPLAIN` takes any query in parentheses. The results `N'a'` and `(t.*)::text` have PostgreSQL's
names. The cases are at the end of the same file. About 100 statements with `table` as an alias, a
name or a query, or with nested sets, were then compared with PostgreSQL and with the earlier
program. None gave wrong rows, and none that had been answered was refused.

**Still open.** Rarer spellings, each of which needs a change of its own to the grammar, are in
`tests/open_bugs/test_rare_spellings.py`. So are some invalid statements that we answer.
Refusing those would make any stored view that has one unreadable.

**Relatives.** `exists`, `trim` and `partition` are now names unless their usual sequel follows. A
constant may stand in parentheses after `ESCAPE`, and as the count of `FETCH .. WITH TIES`. The case
is the last in `tests/sql/spellings.slt`.
