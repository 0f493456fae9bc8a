# A quoted default was read again as its column's new type

**How it showed.** After `ALTER n TYPE text`, `DEFAULT '007'` gave `007` where the old rows had `7`.
A `numeric DEFAULT '1.5'` made `TYPE int` fail.

**Cause.** A default is stored as text, and that text was compiled for the new type.

**Fix.** When the type changes, a quoted default is first cast to the old type.

**Test.** `tests/sql/alterations_together.slt`.

**Cost.** None.
