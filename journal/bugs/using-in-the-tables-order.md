# ALTER TABLE computed its USING expressions in the table's order

**How it showed.** `ALTER b TYPE bigint USING nextval('s'), ALTER a TYPE bigint USING currval('s')`
gave `a` the number of the row before.

**Cause.** One projection made the new row, with each expression in its column's place.

**Fix.** The expressions are computed in the statement's order, and a second projection puts them in
their places. The optimizer may merge the two only if no expression has an effect.

**Test.** `tests/sql/drawn_numbers.slt`. No earlier test had two volatile `USING` expressions.

**Cost.** None that is known.
