# A view that hid rows by `EXCEPT ALL` or `unnest` got no security barrier

**How it showed.** A reader's `code::int > 0` failed with an error that quoted a hidden row, and
`EXPLAIN ANALYZE` was not withheld.

**Cause.** A plain view got a barrier only if its plan had a filter or a join. These forms drop rows
in an `Unnest`.

**Fix.** `may_drop_rows` lists the nodes that are known to keep every row. A view with any other
gets a barrier, also one with `LIMIT`.

**Test.** `a_view_hides_rows_by_whatever_means_it_drops_them` in `break_in.rs`. The earlier test had
only views with filters and joins.

**Cost.** More views get a barrier when their reader may not read their tables. Not measured.
