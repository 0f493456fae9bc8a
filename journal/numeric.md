# Exact numerics

## The problem

PostgreSQL's `numeric` has a scale for each value, and Arrow's decimal one for each column. For sums
and products that makes no difference, since their scale follows from the operands' types. A
quotient's depends on the values:

```
1 / 3.0        0.33333333333333333333       20 decimals
100000 / 3.0   33333.333333333333           12
1e20 / 3       33333333333333333333          0
```

`avg`, `stddev` and `sqrt` are alike, and analysts divide in most reports.

## Options

1. **A fixed scale for quotients.** Fast and simple, but the digits are not PostgreSQL's. At 20
   decimals, the third line above needs 40 digits and so does the product of any two quotients: more
   than 128 bits hold.
2. **Arbitrary precision everywhere.** Right, but it makes `sum(price * quantity)` allocate for
   every row.
3. **Both, chosen by type.** Taken.

## The decision

`numeric(p, s)` is a 128-bit decimal. So is every result whose scale is known when planning: sums,
differences, products, remainders, `round(x, 2)`, `extract`. When both operands fit 64 bits, as
money does, a product is one machine multiplication and cannot overflow; other batches take a
checked path, and beyond 38 digits get `0A000`. DataFusion's own `sum` wraps, so it is used only
where the type leaves ten digits to spare, and `exact_sum` otherwise.

Everything else is unconstrained `numeric`: a big integer and a scale, held as bytes that sort as
the numbers do, with the scale last. It is stored like that too, so `1.50` comes back as `1.50`.
Division usually follows aggregation, so few rows pay for it. A decimal compared with such a value
is not converted: the value is rounded up or down to the decimal's scale, as the operator requires,
which is exact and keeps the test fit for storage.

## What it costs

- Equal values can have different bytes, so they are compared by a key with the scale zeroed, and
  such a column cannot be part of a primary key or skip segments. Declare a precision on the columns
  of large tables.
- A computed result column is sent as unconstrained. Otherwise `CREATE TABLE .. AS SELECT 1.5` would
  make a `numeric(2,1)`.
- `CASE .. THEN amount ELSE 0 END` has two scales, and so is unconstrained. Inside `sum`, `avg` and
  `WHERE`, where it is common and runs on every row, the zero is padded instead. A total of only
  zeros then showed as `0.00`, until totals were given the scale that their terms really had.

## How close it comes

The 99 TPC-DS queries were run on four workers and on PostgreSQL 15, at scale factor 0.02, where 79
of them return rows. For 97 the names, types and text of every value were the same. Queries 40 and
80 differed in showing such totals as `0.00`. The speed of the two representations has not been
measured.
