# A summary could not be rebuilt while its source was fed and somebody read it

**How it showed.** Beside one till and one dashboard, `REFRESH MATERIALIZED VIEW` got `40001` 39
times in 40, and dbt failed 24 of 36 models. A shared audit table was enough without the dashboard.
Two of dbt's threads also failed each other by dropping old tables that one view joined.

**Cause.** The reads had been overwritten, so the job had to be backdated, and any use of a target
revoked that. Both drops removed the view's entries, and a conflict at commit was never retried. The
tests had required these failures, as the price of serializability.

**Fix.** See [the design](../sources.md).

**Test.** `sources.rs`, `jobs_that_only_insert_into_one_table_all_commit_and_lose_no_history`,
`dbt_beside_a_feed`, and five planted bugs in the simulator.

**Cost.** A materialized view may lack commits that were acknowledged before its refresh's commit.
