# What a Parquet file said of its values was ignored

**Found by** an independent review of loads and exports, by a model.

**How it showed.** DuckDB's partition of nulls was loaded as the text `NULL`. Spark's `0001-01-01`
became `0001-12-30 BC`. A month of pandas became 648, and an interval of Spark a count of
microseconds. Nanoseconds before 1970 were rounded up.

**Cause.** Only a column's type was read, and not the writer's name or notes. Arrow's cast divides
towards zero.

**Fix.** `columnar/habits.rs` reads them. Julian days keep their names. An old timestamp that was
written in another zone than UTC is a bad row, since Java's old offsets are not known here. A period
is refused. DuckDB 1.0.0, 1.3.2, 1.4.0 and 1.4.5 were seen to write `NULL`, and 1.5.0, 1.5.6 and
2.0.0 Hive's name, so the version decides.

**Test.** `what_a_parquet_footer_says_of_its_values_is_heeded` and
`every_julian_day_keeps_its_name`. Spark's files there are imitated with pyarrow.

**Cost.** A column of periods can no longer be loaded as numbers.
