# A `numeric` near 1, raised to NaN, gave 1

**Found by** an independent review of the query engine, by a model.

**How it showed.** `0.99999999999999999999 ^ 'NaN'::numeric` gave 1.

**Cause.** If one operand was not finite, both became floats. That also turned a tiny value into
zero, a huge one into infinity, and a long odd exponent into an even one. `log` did the same.

**Fix.** A power takes a stand-in with the finite operand's sign, and its parity or its side of 1.
`log` lists its cases.

**Test.** `tests/sql/extreme_values.slt`.

**Cost.** None.
