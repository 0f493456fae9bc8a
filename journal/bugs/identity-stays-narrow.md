# Widening an identity column left its sequence narrow

**How it showed.** After `ALTER k TYPE bigint`, inserts still got `2200H` at 2147483647. `TYPE text`
and `DROP NOT NULL` were accepted for an identity.

**Cause.** A change of type ignored the column's sequence.

**Fix.** The sequence takes the new type, and a bound that was the old type's becomes the new
type's. The other two changes are refused, as in PostgreSQL.

**Test.** `tests/sql/alterations_together.slt`.

**Cost.** None.
