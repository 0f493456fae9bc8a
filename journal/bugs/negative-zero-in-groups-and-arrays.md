# Negative zero lost its sign in a group, and differed from zero in an array

**How it showed.** `DISTINCT`, `GROUP BY`, `UNION` and a correlated subquery showed a lone `-0` as
`0`. `= ANY`, `@>`, `array_position` and the comparison of arrays told the zeros apart, so `DELETE
.. WHERE f <> ALL ($1)` removed a row with `-0` when given `{0}`.

**Cause.** DataFusion shows a group's normalized key. The array functions compared floats by their
bits.

**Fix.** A group of zeros shows one of its own values. A subquery's domain holds floats as integers.
The elements of arrays are made canonical before they are compared.

**Test.** `tests/sql/negative_zero.slt`.

**Cost.** Grouping by a float keeps one more aggregate, and groups by a computed key, so it no
longer gains from a table that is distributed by that float. Not measured.

**Missed at first.** `array_agg(DISTINCT x)` and `jsonb_agg(DISTINCT x)` kept both zeros. The second
is now dropped from the finished array.
