# An aggregate whose result nobody read drew no numbers

**How it showed.** `SELECT count(*) FROM (SELECT sum(nextval('s')) FROM t) v` left the sequence
where it was. PostgreSQL draws a number for each row. So it was with a window, a subquery in the
select list, a branch of `UNION ALL`, a `WITH` query, and `EXISTS` of an aggregate, with
or without `GROUP BY`.

**Cause.** The optimizer drops the columns that nobody reads. A derived table kept those whose calls
were in its last projection, and the tests had no others. These are made by a step beneath it.

**Fix.** Each result is traced to the steps that compute it. If one has an effect, a test that is
always true reads its column.

**Test.** `tests/sql/unread_draws.slt`.

**Cost.** Such columns are computed. PostgreSQL may drop the whole of an unread outer join, and then
draws nothing where this draws.

**Grouping sets** were suspected too, and are right. Each row draws once for all the sets, in an
aggregate or in a key. PostgreSQL does the same, unless its plan sorts the rows several times. It
then draws again for each sort.
