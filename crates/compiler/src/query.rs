//! A query that is ready for the workers.

use std::sync::Arc;

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use understudy_rows::{Filter, TableShape};
use understudy_values::Result;

/// An optimized plan, and the rows that its result depends on.
#[derive(Clone, Debug)]
pub struct Query {
    pub plan: LogicalPlan,
    pub reads: Vec<(Arc<TableShape>, Filter)>,
}

impl Query {
    pub fn optimize(state: &SessionState, plan: &LogicalPlan) -> Result<Query> {
        let plan = optimize(state, plan)?;
        Ok(Query { reads: understudy_query::reads(&plan), plan })
    }
}

/// Optimizes a bound plan, and refuses one that would not keep an order that it relies on.
pub fn optimize(state: &SessionState, plan: &LogicalPlan) -> Result<LogicalPlan> {
    let plan = understudy_rewrite::optimize(state, plan)?;
    understudy_rewrite::check_orderings(&plan)?;
    Ok(understudy_introspection::narrow_system_scans(plan)?)
}
