# Ordered aggregates of text took kilobytes for each group

**How it showed.** `string_agg(s, ',' ORDER BY id)` over 8 MB of text in groups of two got `53200`,
after its workers had grown well past their setting.

**Cause.** DataFusion builds each group's result in a new buffer of several kilobytes, and makes
those of all the groups in one step, with no checkpoint.

**Fix.** Each group's state and result is compacted as it is made, after a checkpoint.

**Test.** `ordered_aggregates_of_text_take_little_for_a_small_group` in `memory/values.rs`. Earlier
tests had few groups, or texts short enough to lie within their views.

**Cost.** One more copy of each result. Other aggregates of text had
[causes of their own](texts-in-small-groups-are-refused.md).
