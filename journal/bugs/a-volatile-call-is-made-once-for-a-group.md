# `random()` in an aggregate was called once for each group of a view

**Found by** an independent review of reuse, by a model.

**How it showed.** With an incremental view on the table, `count(DISTINCT gen_random_uuid())` gave 4
for 200,000, and `count(*) FILTER (WHERE random() < 0.1)` took or left whole groups.

**Cause.** The planner refused volatile nodes between the scan and the aggregate, and did not look
at the aggregate itself. A call that uses no column passed for one that uses only keys.

**Fix.** The same test now covers the aggregate's own keys and calls.

**Test.** Two more queries in `queries_use_a_view_only_where_it_covers_them_and_pays`, which had
`random()` only in `WHERE`.

**Cost.** Such a query reads the table's rows.
