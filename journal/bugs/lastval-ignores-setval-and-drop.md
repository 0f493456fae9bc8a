# lastval ignored setval, and gave a number of a sequence that was gone

**How it showed.** After `nextval('s')`, `SELECT setval('s', 42), lastval()` gave the number that
was drawn, and not 42. After `DROP SEQUENCE s` it gave that number too, and not `55000`.

**Cause.** The session kept the last number apart from the sequence that it came from.

**Fix.** The session keeps the sequence, and `lastval` is `currval` of that. Each call looks for the
sequence in the catalog. That also covers a drop by another session, a dropped table's `serial`, and
a `CREATE` or `DROP` that is rolled back.

**Test.** `tests/sql/lastval.slt`. Earlier tests called `lastval` only after `nextval`.

**Cost.** One lookup in the gateway's catalog for each call. Not measured.
