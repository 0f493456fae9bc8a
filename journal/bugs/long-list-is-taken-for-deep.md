# `= ANY` of a long array, and a long `IN` list, got `54001`

**How it showed.** `v = ANY ($1)` got "stack depth limit exceeded" with 200,000 elements, as did `<>
ALL` and `IN`. `v > ANY ($1)` got it with 50,000.

**Cause.** Each element became one or more nodes of the expression. Those are limited to 200,000,
since forms that repeat an operand can double the tree at each level.

**Fix.** The constants of `IN` lists are counted apart from other nodes, so several lists can be in
one condition. More than 200,000 constants, or 1,000 for another operator than equality, become one
sorted array, which is searched by halves for each row
([`long_lists.rs`](../../crates/binder/src/bind/long_lists.rs)). Each item is still converted as a
single comparison would convert it, so the length of a list does not change its meaning.

**Test.** `a_value_is_compared_with_a_quarter_of_a_million_constants`, and `tests/sql/in_lists.slt`.

**Cost.** A sorted array chooses no slices and skips no segments, and its statement gets no generic
plan. With a million integers, a statement took 2 s in a debug build. Patterns, as in `LIKE ANY`,
and lists of rows still count towards the limit.

**Several lists.** Two or three lists of just 200,000 constants got `53200` on a gateway of 1 GiB,
where longer ones fitted. A list now becomes an array from one item for every 10 KiB of
`gateway_memory`, so gateways of under 2 GiB pay that cost sooner. The test is
`a_statement_has_room_for_several_very_long_lists`.
