# The history of queries showed values that a view hides

**How it showed.** After `CREATE TABLE mine AS SELECT * FROM` a `security_barrier` view, its reader
found hidden keys in the scan conditions of `understudy.query_history.plan`.

**Cause.** Whether to withhold a plan was read from the statement's `Plan`, and DDL has none. The
searches that check constraints also noted their plans, whatever their user could read.

**Fix.** Every scope of a session shares one mark, `HiddenRows`. Binding a view that hides rows sets
it, for whatever statement. So does a write or a search for violations over a table that the user
may not read. The history shows no plan that ran under the mark.

**Test.** `the_history_shows_no_plan_that_met_hidden_rows` in `break_in.rs`. No earlier test read
the history as a restricted user.

**Cost.** Such statements have no plan in the history. A bulk write and a search each check one or
two more privileges. Not measured.
