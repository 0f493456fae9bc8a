# A semi-join and an early aggregate took `-0` for `0`

**How it showed.** `EXISTS (SELECT FROM signed s WHERE s.kind = p.kind AND atan2(s.f, -p.id) > 0)`
was false although rows with `0` pass, if a row with `-0` came first. `GROUP BY f::text` over a join
gave one group for `0` and `-0`.

**Cause.** A semi-join drops the repeated rows of its subquery, and an early aggregate groups by the
columns that the final keys use. Both use DataFusion's groups, in which the two zeros are one key.

**Fix.** The semi-join takes floats by their bits. No early aggregate is made if a final key uses a
float of the aggregated side.

**Test.** `tests/sql/negative_zero.slt`.

**Cost.** Such groupings join all their rows first.
