# A `UNIQUE` array of `numeric`, `interval` or `jsonb` could not be written

**How it showed.** The table was created, and then each write got `0A000`. So did a foreign key,
comparison, join, sort or grouping on such arrays.

**Cause.** Equal values of these types can be stored differently, so they are compared by a key that
is computed from each. Nothing computed the keys of an array's elements.

**Fix.** `of_each_element` applies a function to each element, and gives such an array its key. A
group shows one of its own values. `= ANY` of a `jsonb[]` compares the keys too.

**Relatives.** An `oid[]` was converted to `integer[]` through its text, and so got `22003` where
PostgreSQL gives a negative element. A `bigint[]` became an `oid[]` without any check. Both now
convert each element. No array can be part of a primary key, which `CREATE TABLE` says.

**Test.** `tests/sql/array_equality.slt` and `tests/sql/array_casts.slt`.

**Cost.** None for what worked before.
