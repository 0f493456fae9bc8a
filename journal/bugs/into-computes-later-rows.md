# `SELECT .. INTO` computed later rows, and a variable hid a table

**How it showed.** In a procedure, `SELECT nextval('s') INTO n FROM t LIMIT 50` drew 50 numbers,
and a later row's division by zero failed the call. So it went with `FOR UPDATE`, through a view,
and in the last statement of a procedure in SQL. A variable `t` in `count(t) FROM t`, or in `FROM t
WHERE id = t`, gave an answer where PostgreSQL gives `42702`.

**Cause.** A limit was added to the statement's text, and only if its tokens had no limit and
seemed to compute something. Whole rows were bound without a look at the variable's mark, and the
path by key compared variables only with columns.

**Fix.** Every such query gets the limit in its syntax tree, and the path by key takes that limit.
A marked name is never a whole row, unless columns are preferred.

**Why the tests missed it.** They had only the forms that the tokens were searched for.
`tests/clients/procedures.sql` now compares the others with PostgreSQL.
