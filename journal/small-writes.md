# Loaders' small writes

**Problem.** Only prepared `VALUES` lists were cheap. A list with its values in the text was parsed
and bound cell by cell, each time. A `COPY` of ten rows took the bulk path, as did `INSERT ..
SELECT` from `unnest`, `MERGE` and `IN (VALUES ..)`. A statement that called `now()`, even through a
column's default, was planned again at each execution.

**Literal lists.** [Lifting literals](../crates/sql/src/syntax/shape.rs) gives one plan for each
length of list, and for each pattern of nulls and signs in it, so long lists would seldom repeat.
Instead the list is replaced by one row of parameters, and the keyed path evaluates that row once
for each row of literals. One plan then serves every length.

- Rewriting the list as `unnest` of arrays would have needed no change to the keyed path. But a
  literal in an `INSERT` takes its type from its column, which is not known when the text is read.
- A literal is converted only where reading its text as the parameter's type is sure to equal the
  binder's conversion. For anything else, and for any error, the original text is run. So the
  shortcut decides no question of validity, as the keyed path does not.
- The first version had a lexer of its own. It now reads the skeleton that the lexer for shapes has
  already made.

**Small `COPY`.** Nothing is written until the stream ends or fills a block of 1 MiB. Up to 2,000
rows then go through the same code as an `INSERT`, and are checked against `UNIQUE` and foreign keys
by their values, without a lock on the table. The limit is reasoned, and not measured.

**Rows that come with the statement** in a subquery are the same *source* that `UPDATE .. FROM`
already had. `INSERT .. SELECT` evaluates its list over them, and `MERGE` sorts them by one call for
locks. Whatever is unusual, such as two rows of a `MERGE` with one key, is left to the bulk path
before anything is changed. `ON CONFLICT` on a `UNIQUE` constraint other than the primary key still
takes the bulk path, since no index leads to the conflicting row.

**The time** is now an input of a keyed plan, like a parameter.
