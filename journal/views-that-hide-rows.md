# Views that hide rows

**The problem.** A view was inlined, and the optimizer then merged the reader's conditions with the
view's. `WHERE code::int > 0` failed on a row that the view left out, and the error quoted it. Of 98
pairs of seven kinds of view and fourteen kinds of query (`tests/system/break_in.rs`), 56 met the
hidden row.

**Options.**

1. *Order the conditions,* as PostgreSQL does for row-level security. Every rule that moves an
   expression would have to know of it, DataFusion's and ours, now and later.
2. *Compute the view first.* That is safe, but a dashboard's `WHERE day = ..` would scan the table.
3. *A node that no rule knows.* Chosen. A rule leaves alone what it does not recognize, so a new
   rule is safe unless somebody teaches it otherwise. What may cross is a short whitelist:
   comparisons of columns and constants, runtime filters on plain columns, `LIMIT`, and the pruning
   of columns.

The node has to survive into the physical plan, because that is where joins are reordered. A
harmless condition must also be checked against what its columns stand for inside the view. Pushed
into `SELECT code::int AS n ..`, the condition `n = 1` becomes the view's own cast, ahead of the
view's join.

**What a plain view does.** In PostgreSQL it leaks, and few of those who grant a view know that.
Plans here are made for each user, so the planner can ask whether this reader could read the view's
tables directly. If not, and the view filters or joins, it gets a barrier too. The owners of
enclosing views count as readers. Otherwise one could put a cast over the view and wait for an
administrator to run it.

**`EXPLAIN`.** The first version hid the plan only for a `security_barrier` view, on the guess that
a plan tells no more than counts of rows, as in PostgreSQL. Trying it showed otherwise: for a plain
view of `big JOIN vip USING (ssn)`, `EXPLAIN ANALYZE` printed the runtime filter `ssn in (777,
778)`. So no view with a barrier shows a restricted reader how it ran. A plain view still shows its
plan, since most analysts may have nothing but views. A `security_barrier` view shows neither.

**Not closed.** The time that a query takes still depends on the hidden rows. The cost of the
barrier to a reader's joins was not measured.
