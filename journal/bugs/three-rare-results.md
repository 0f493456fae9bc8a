# Three rare results differed from PostgreSQL's

**How it showed, and why.**

- `date_trunc('year', t, 'MSK')` was half an hour out in 1847, and a day of summer 1990 an hour out.
  PostgreSQL's `date_trunc` takes an abbreviation whose offset has changed for its place, although
  its `AT TIME ZONE` does not.
- `' 1'::json #>> '{}'` lost the space. PostgreSQL keeps it before a scalar that is the whole text.
- Under `GROUP BY ROLLUP (1 + 1, x)`, every `2` in the select list became null with that key, even
  the one in `x + 2`. Keys were matched by value, after constants had been computed.

**Fix.** The first two do as PostgreSQL does. A constant that grouping sets name is now marked, and
only the result that they name has the same mark.

**Test.** `tests/sql/rare_corners.slt`. No earlier case had such an abbreviation in `date_trunc`,
space around a scalar with an empty path, or a constant both in a grouping set and outside it.

**Cost.** None.
