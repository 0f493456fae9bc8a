# A cached report over a view's computed key missed updates

**Found by** an independent review of reuse, by a model.

**How it showed.** An incremental view grouped by `quantity >= 10`, and a repeated report joined its
table to the stores. After some updates the report's total was 2,803 for 2,703, and stayed so. A
store whose rows were all deleted could stay in it.

**Cause.** A group's row has the least value of the column that a computed key comes from. The early
aggregate beneath the join groups by that bare column, and is what the worker caches. Deleted rows
are read as they are stored, so they were retracted under their own values, from a state that never
had them.

**Fix.** A cached aggregate retracts nothing if its scan gives such a column. It is made again from
the view's groups, which have a correction of their own. A retraction also gives up if it meets a
null state or would make a count negative.

**What was rejected.** Forbidding the early aggregate over such a scan would mend this plan, and
leave the trap for the next pass that groups by a bare column.

**Test.** `a_cached_report_over_a_computed_key_follows_updates`. The fuzzer's views had one small
segment, and dense values.

**Cost.** After a change, such a report aggregates the groups of the changed segments again. That
was not measured.
