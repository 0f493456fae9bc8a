# A join without an equality lost rows when memory was short

**How it showed.** 900,000 groups, joined to five bands by a range, gave 151,692 rows and no error.
On a busy gateway, a left join by a range lost all its unmatched rows.

**Cause.** When its left side does not fit, DataFusion's nested-loop join runs that side again
without resetting it, and then joins it in chunks. An outer hash join beneath does not give its
unmatched rows a second time. And if the last batch fills a chunk, the join ends before its own
unmatched rows. Memory need not even be short, since each slice of an aggregate's output is charged
for the whole buffer.

**Fix.** The join runs with a runtime that has no disk, which switches that fallback off, while its
inputs keep the real one. Slices on its left side are copied, so that they are charged only for
themselves.

**Test.** `a_join_without_an_equality_keeps_all_the_groups_of_an_outer_join` and
`an_outer_join_without_an_equality_keeps_its_unmatched_rows`, in `crates/query`.

**Cost.** A join without an equality whose left side does not fit now always gets `53200`, as
`docs/sql.md` says. Some of those used to be answered rightly.
