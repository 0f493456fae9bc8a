# `convert` wrote values that nothing could read

**Found by** an independent review of loads, by a model.

**How it showed.** A plain `numeric` and an `interval` came out as bytes, and `COPY` refused the
file.

**Cause.** The stored arrays were written as they were. The test had only integers and texts.

**Fix.** Both get the forms of a full backup. A segment does not say whether a column of bytes is a
`numeric`, and those that exist never will. So a column is taken for one if every value in it is
exactly the stored form of a number.

**Test.** `a_converted_segment_loads_back_into_its_table`.

**Cost.** A segment is decoded whole, in memory. A `bytea` of only such values would come out as
numbers. An infinite date is still the least or the greatest number of days.
