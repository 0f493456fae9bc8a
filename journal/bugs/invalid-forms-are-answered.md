# Some invalid statements were answered

**Found by** changing single tokens of valid queries, and comparing with PostgreSQL.

**How it showed.** `a = 1 = true`, `ROLLUP ((), a)` and a second `ORDER BY` or `LIMIT` after a query
in parentheses were answered. Each could be meant in two ways.

**Cause.** `sqlparser` reads more than PostgreSQL's grammar does.

**Fix.** A pass over the tree refuses them with `42601`. It skips the texts that the catalog keeps,
or a dump would lose a table whose check an earlier release had accepted.

**Test.** `tests/sql/invalid_forms.slt`.

**Cost.** One more walk over each statement's tree. Not measured.

**Definitions and aliases.** New views, checks and the like were let off too at first. Now the
parser notes the form, and the statement is refused unless `check_function_bodies` is off, as it is
in every dump. An alias such as `year` or `day` without `AS` is refused in the same way. A program
that has one must add the `AS`, which the error's hint says.

**Orders and limits.** Reviews by models found four more forms. The same pass now refuses `LIMIT`
beside `FETCH`, a null count `WITH TIES`, and such a `FETCH` whose offset or order lies outside its
parentheses. `(SELECT n + 1 AS x ..) ORDER BY -x` was answered for the sake of stored views. In any
other text the parser now moves the order within, where it gets PostgreSQL's error.

**What is left.** A change of type for a column that the same statement adds is still made. It has
only one meaning, PostgreSQL refuses it only because of the order in which it works, and migrations
that rely on it have run since `1edc6bb1`. The same goes for a foreign key from a `numeric` or a
float to an integer: fractions, `NaN` and the actions were tried on both releases, and it is
enforced by `=`. A new view may still sort by an expression of its results, since only the binder
can tell, and it cannot tell a new view from an old one. So may a set operation. An `avg` near
`1e308` was listed here too, but three such cases now end as they do in PostgreSQL.
