# The SQL of other warehouses

**The problem.** One of twenty everyday forms of Teradata's SQL ran. A translator mends the
spellings, but dropped an `IGNORE NULLS` and turned `TRYCAST` into a cast that fails. So the forms
that add a meaning are built in, and the rest are [left to translators](../docs/from-teradata.md).

None may change what a statement of PostgreSQL means, so each is tried only where that would fail:

- **`QUALIFY`** is an ordinary name to PostgreSQL, and stored views may use it. Reserving it was
  ruled out. A text is read with it as a keyword only after a syntax error.
- **An alias** is the last thing that a name can mean. Its expression is bound again at each use, so
  that an aggregate in `WHERE` gets its usual error. That would compute a volatile result twice,
  which is refused.
- **The functions** are tried after all of the user's.

**`IGNORE NULLS`** could have been DataFusion's flag, but its encoding of plans drops that for these
functions, which would be a silent wrong answer on a worker. Two functions of our own count the
values before each row, so a frame costs the same however many nulls it has.

**`TRY_CAST`** could have been Arrow's safe cast, but that reads numbers and dates otherwise than
`CAST` does. It wraps the steps of the ordinary cast instead, which then give null for a row that
they refuse.

**`median`** has DuckDB's types, and uses the histograms of the [percentiles](percentiles.md).

**Measured** on 4 million rows and two workers, in a build for tests, on an overloaded machine. Each
is the median of three runs, in ms. On 1,000 rows all took 8 to 17.

| the form | | its nearest plain one | |
| --- | --- | --- | --- |
| `QUALIFY row_number() .. = 1` | 247 | a subquery | 187 |
| `last_value(.. IGNORE NULLS)` | 2,518 | `last_value` | 890 |
| `lag(.. IGNORE NULLS)` | 691 | | |
| `TRY_CAST`, all valid; half invalid | 180; 278 | `CAST` | 176 |
| `median` of a decimal | 237 | `percentile_cont` | 211 |

`last_value` is slow because DataFusion asks for each row's answer apart. Our own window operator
does not have these functions yet.
