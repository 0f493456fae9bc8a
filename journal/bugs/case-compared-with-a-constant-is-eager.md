# CASE did not protect its later conditions when it was compared with a constant

**How it showed.** `CASE WHEN n = 0 THEN 1 WHEN 10 / n > 3 THEN 2 ELSE 3 END = 2` got `22012`. So
did a boolean `coalesce` whose last choice divided.

**Cause.** The simplifier moves the comparison into a `CASE` of constants, and then turns the
boolean `CASE` into `AND` and `OR`. The binder prevented that only where the written `CASE` was
boolean.

**Fix.** A choice among constants, and a boolean `coalesce`, get the form with an operand too, if
they call a function.

**Test.** `tests/sql/guarded_values.slt`.

**Cost.** That form is somewhat slower. It was not measured.
