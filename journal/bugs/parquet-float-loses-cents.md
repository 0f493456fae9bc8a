# A Parquet `FLOAT` lost its cents in a `numeric` column

**Found by** an independent review of loads, by a model.

**How it showed.** A 32-bit 12345.67 was loaded as 12345.70, and 1234567 as 1234570. The same table
saved as CSV kept them.

**Cause.** A file's value was converted as by an assignment, and PostgreSQL's from `real` to
`numeric` keeps six digits.

**Fix.** Such a column is read from its shortest text.

**Test.** `a_real_keeps_all_its_digits_as_a_numeric`. The earlier tests' only float was 1.5.

**Cost.** Each such value is printed and parsed once more. Not measured.

**Rejected.** A plain widening gives 12345.669921875. A `DOUBLE` was left at 15 digits, since the
further ones are mostly the noise of arithmetic. [That was wrong](whole-double-is-rounded.md).

**Not a bug here.** The same review saw fastparquet's timestamps in seconds arrive as 1970. That
library stores them wrongly: pyarrow reads the same, and fastparquet fails on its own file.
