# A join of rows with an array ran out of memory

**How it showed.** `UPDATE f SET .. FROM m WHERE m.k = f.k` of 47,000 rows got `53200` on workers of
512 MiB, if `f` had both an array and long texts. So did `LEFT JOIN LATERAL unnest(..)` of 470,000
short arrays. No test joined many rows with arrays and kept the result.

**Cause.** A join with an array on either side gives 32 rows at a time. Arrow gives the texts of
each batch a new buffer of up to a megabyte, and its arrays one as large as that of the whole batch
that the rows were sliced from. The writer or the next join kept thousands of those.

**Fix.** A column whose buffer is mostly unused is copied as it leaves its operator.

**Test.** `a_few_joined_rows_keep_no_unused_space`, in `crates/dispatch/src/batches.rs`.

**Cost.** One more copy of such small batches. Not measured.
