# A runtime filter made false rows, which leaked through a security barrier

**How it showed.** A view hid rows by `NOT EXISTS`. A reader who joined it to itself got a cast's
error that quoted a hidden row. An honest `total / count(..)` over a left join got `22012`.

**Cause.** A local filter was copied to both sides of a lower anti, outer or mark join, and each
copy is switched off by itself. Rows whose matches had been dropped came out as unmatched. Likewise,
a filter that was switched off beneath an aggregate left groups with only some of their rows. The
upper join dropped those rows, but expressions in between met them.

**Fix.** A local filter goes to a join's other side only if the join drops unmatched rows on both.
Beneath an aggregate it is never switched off.

**Test.** `a_runtime_filter_makes_no_row_that_a_view_hides` and
`a_runtime_filter_drops_all_of_a_group_or_none` in `break_in.rs`. Earlier tests were too small for a
filter to be switched off, or compared only answers.

**Cost.** The far side of such a join is no longer filtered, and a useless filter beneath an
aggregate goes on being tested. Not measured. The encoding of a plan's local filter has changed.
