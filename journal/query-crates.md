# Four crates in place of one for queries

**Problem.** `query` had 38,000 lines, and was rebuilt whole for any change to it or to the binder.
Routing, hedging and retries lay in the same crate as DataFusion's plans, so the simulator could not
reach them.

**Decision.** `dispatch`, `operators`, `planner` and `query`, each using only those before it. They
were already layers, but for three things.

- `Node` held both a node's resources and DataFusion's session. The session and the hash tables are
  now the operators' `Environment`.
- Three switches for tests were under `cfg(test)`, which does not reach another crate. A feature
  would have rebuilt everything between `cargo build` and `cargo test`. Two are now plain switches,
  and the third lies in the worker's server.
- Dispatch used the functions' crate for one copy of a column, which moved to `values`.

**What did not come apart.**

- Dispatch knows no plan, operator or expression, but it is not free of DataFusion. A `Failure`
  holds a `SqlError`, whose crate needs `datafusion-common`, and shelves and spools reserve from
  DataFusion's memory pool. Freeing it starts with moving `SqlError` beneath `values`.
- The operators and the planner need the umbrella crate, for its physical planner and through
  `rewrite`. So naming DataFusion's parts there would start neither any sooner.
- The operators' modules import each other in a circle, through the codec and compiled plans, and so
  do the planner's. Each circle stays one top-level module, `physical` and `planning`.

The gain in build time was not measured.
