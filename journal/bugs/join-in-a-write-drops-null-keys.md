# A join in a bulk write dropped the rows whose distribution column was null

**How it showed.** Over a table with no primary key, `CREATE TABLE AS` of a left join stored two
rows where the bare query gave three. `DELETE .. WHERE NOT EXISTS` spared such a row, and `MERGE`
did not insert it. It needed no fault.

**Cause.** A write joins two tables one range of keys at a time, if both are stored in the order of
a key column. Null is in no range, and the columns of a hidden key may be null.

**Fix.** A join is divided only by a column for which `TableShape::is_never_null` holds.

**Test.** `tests/sql/understudy_null_keys.slt`.

**Cost.** A write that joins such tables on a distribution column uses one hash table for each task,
and spills if that does not fit. Not measured.
