# Some long lists froze the gateway, or made it outgrow its memory

**How it showed.** A `search_path` of 300,000 names, `DROP SCHEMA` of 200,000, and `DISTINCT ON` of
4,000 expressions ignored their timeouts. `SET (c1, .., c3000) = (SELECT ..)` and `DISTINCT ON (1,
1, ..)` took gigabytes.

**Cause.** A scope searched a list for each catalog entry that it noted. The others took time or
made copies quadratic in their length, with no checkpoint.

**Fix.** The entries are in a map. A path has each schema once and at most 1,000, `DISTINCT ON` at
most 400 keys, and `grouping` at most 31 arguments, as in PostgreSQL. Each copy of a subquery, a
result, a JSON argument or a percentile has a checkpoint.

**Test.** `lists_that_cost_more_than_their_length_are_bounded` and
`a_short_statement_that_repeats_a_long_part_keeps_to_its_memory` in `break_in.rs`. Earlier tests of
long statements had none of these forms.

**Cost.** Longer lists get `54000`, or `54023` for `grouping`.
