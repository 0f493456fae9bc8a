# currval gave the last number drawn above a join and in VALUES, and was refused in RETURNING

**How it showed.** `SELECT n, currval('s') FROM (SELECT nextval('s') n ..) a JOIN b ..` gave every
row the last number. So did `VALUES (nextval('s'), currval('s')), (..)`. `INSERT .. RETURNING
currval(..)` of several rows got `0A000`. `g > 1 AND nextval('s') > 0` drew a number for every row.

**Cause.** A join may take in all its rows before it gives one, and `RETURNING` is computed after
the write. DataFusion computes `VALUES` column by column, and both sides of `AND` for a whole batch.

**Fix.** The value is read just after the row has drawn it, and is carried up the plan, or staged
with the row, as one more column (`drawn_numbers`). Each row of such a list is computed as one
value. `AND` and `OR` draw only for the rows that they have not decided. Above a sort or a grouping
`currval` still gives the last number, as in PostgreSQL.

**Test.** `tests/sql/drawn_numbers.slt`. Earlier tests had no join between the two calls.

**Cost.** One more call and column for each row of such a statement. Not measured.

**A flaw in the fix.** No number was carried out of rows that are materialized, as the outer rows of
some correlated subqueries are. Such rows now keep a column for each `currval` of the statement.

That gave each row its own number even after another mention of a `WITH` query had read it to the
end. None is now carried past such a mention on the other side of a join, or in an earlier branch of
a union. Where the call and the other mention stand in one `WHERE`, or both mentions in one join,
the answer depends on a plan that PostgreSQL does not promise, and can differ from its own.

Nor was a number carried out of a series or a list whose rows met `unnest` and then a correlated
subquery. The numbering that keeps their order was taken for a sort of the query's own. It is now
known by its column's name.

**A mention that may not be read.** That choice is made when the query is planned. So a mention that
no row reached, as under `CASE`, also counted as read to the end, and one under `LIMIT 2` as not
read at all. Mentions are now of three kinds (`other_mentions.rs`). One that is certain to be read
to the end gives the last number, and one that is certain not to read ahead leaves each row its own.
For any other, the right number depends on which row first reaches it in PostgreSQL's plan, which
ours does not follow. There the two numbers are compared for each row, and the statement gets
`0A000` only if they differ. So a query of one row, or `currval` of another sequence, is still
answered. Some statements that used to get the right number by chance are now refused. The test of
the refusals is now `tests/sql/numbers_in_turn.slt`.

Nor did `currval` see the number that its row drew within an aggregate's argument, or in the body of
a function that reads a table, whose value is an aggregate too. Such arguments are now computed
beneath the aggregation, and the number is carried out of one that is made for each outer row.

**One rule for the rest.** Each of those fixes left other shapes wrong. A subquery or a body that
reads a table is computed before the expressions beside it, wherever it is written. So
`nextval('s'), f(), currval('s')` gave the number of `nextval`, and `nextval('s'), (SELECT
currval('s'))` gave an earlier statement's, or `55000`. A window computes its arguments a column at
a time, and the inputs of a join or a union are read in any order.

Now each `currval` and `lastval` is compared with each draw in its statement (`disputes.rs`).
Unless the pair is of a kind whose order is known to be kept, the call gets `0A000` when it is
reached and reads that sequence. `ALTER TABLE` fills each new column in a copy of its own, so it is
refused if one column reads a sequence and another draws from it. A single row of `INSERT ..
VALUES` is computed in the table's order with its defaults, as it already was without a subquery. Of
several rows, each now computes what it lists before its other defaults. Both are as in PostgreSQL.

The cost is that some statements which got the right number by chance are refused, such as `SELECT
currval('s') FROM t UNION ALL SELECT nextval('s')`. The refusals are now in
`tests/sql/numbers_in_turn.slt`, and their neighbours that must still be answered are at
the end of `tests/sql/drawn_numbers.slt`.

**A list with a subquery.** That rule also refused `VALUES (nextval('s')), (currval('s') + (SELECT
..))`, since such a list is a union. Its rows now [make their calls in
turn](returning-out-of-order.md), in one select list, and so are answered. So is a read within a
subquery of the first row, such as a `WITH` query that takes `lastval()` for all the rows, if that
row has no table, condition or draw of its own. Any other read within a subquery is still refused if
the statement draws from that sequence, since it would be made before the earlier rows' draws. The
test is `tests/sql/listed_rows.slt`.

**A number drawn in a body's `FROM`.** A function gives its body's first row, which is found by
numbering the rows of each call. No number was carried through that numbering, although the rule
above took it to be. So every call read the last call's number. It is now carried. If the body
sorts, groups or has a window above the draw, PostgreSQL gives the last number of that call. No
column holds that, so the statement gets `0A000` unless it is certain to make one call.

**Columns that use different sequences.** `ALTER TABLE` was at first refused by its text, whichever
sequences it named, and calls within a SQL function went unseen. Now the session records which
sequences each part reads and draws from, and the parts are compared as each ends. So the refusal
comes only after the copies have been made, and never for an empty table.

**After a change in `WITH`.** Each change is staged whole before the next part is bound. So `WITH a
AS (INSERT .. RETURNING id) SELECT currval(..) FROM a` gave every row the last number. A part also
saw the number of a change that it does not read, which PostgreSQL makes afterwards. The last
numbers of each staged part are now noted, and a call gets `0A000` if it would give one that
PostgreSQL may not yet have drawn. The usual case, a parent row and then its children, is answered.
Carrying each row's number would need every later part's calls to be staged with the change, for an
order that PostgreSQL's manual calls unpredictable. That was not built.

**Since then** such a statement is [pulled a row at a time](../effects.md). That has replaced the
probes, but for `RETURNING`, and the checks. Most of what they refused is answered, in
`tests/sql/numbers_in_turn.slt`.
