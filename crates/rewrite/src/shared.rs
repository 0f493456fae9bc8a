//! The node that marks a subplan whose copies must be [one computation](crate::materialization).

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result as EngineResult};
use datafusion::logical_expr::{
    Expr, Extension, LogicalPlan, TableType, UserDefinedLogicalNodeCore,
};

/// Passes on its input's rows, which are the same for every node with this id.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Shared {
    /// Unique in the process, since one statement may combine the plans of several planners.
    pub id: u64,
    pub input: LogicalPlan,
    /// Whether PostgreSQL too keeps the rows, as it does those of a `WITH` query, even if the
    /// subquery around them is run again.
    pub is_kept: bool,
}

/// A number that is unique in the process.
pub fn new_id() -> u64 {
    static NEXT_ID: AtomicU64 = AtomicU64::new(0);
    NEXT_ID.fetch_add(1, Relaxed)
}

impl Shared {
    pub fn over(input: LogicalPlan) -> LogicalPlan {
        Shared { id: new_id(), input, is_kept: false }.into_plan()
    }

    /// Marks the outermost shared parts of `plan` as kept, unless they refer to an outer query.
    pub fn keep_all(plan: LogicalPlan) -> EngineResult<LogicalPlan> {
        let keep = |node: LogicalPlan| {
            let Some(shared) = Shared::of(&node) else { return Ok(Transformed::no(node)) };
            let is_kept = crate::nodes::outer_references(&shared.input).is_empty();
            let kept = Shared { is_kept, ..shared.with_input(shared.input.clone()) }.into_plan();
            Ok(Transformed::new(kept, true, TreeNodeRecursion::Jump))
        };
        Ok(plan.transform_down(keep)?.data)
    }

    pub fn with_input(&self, input: LogicalPlan) -> Shared {
        Shared { id: self.id, input, is_kept: self.is_kept }
    }

    pub fn into_plan(self) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(self) })
    }

    pub fn of(plan: &LogicalPlan) -> Option<&Shared> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }
}

/// Whether a plan reads the last round of a recursive query that encloses it.
pub fn reads_last_round(plan: &LogicalPlan) -> bool {
    let (mut own, mut found) = (Vec::new(), false);
    let visited = plan.apply(|node| {
        match node {
            LogicalPlan::RecursiveQuery(recursion) => own.push(recursion.name.as_str()),
            LogicalPlan::TableScan(scan) if scan.source.table_type() == TableType::Temporary => {
                found |= !own.contains(&scan.table_name.table());
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
    visited.expect("the visitor does not fail");
    found
}

impl PartialOrd for Shared {
    fn partial_cmp(&self, other: &Shared) -> Option<Ordering> {
        (self.id, &self.input, self.is_kept).partial_cmp(&(other.id, &other.input, other.is_kept))
    }
}

impl UserDefinedLogicalNodeCore for Shared {
    fn name(&self) -> &str {
        "Shared"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Shared {}", self.id)
    }

    fn with_exprs_and_inputs(
        &self,
        _: Vec<Expr>,
        mut inputs: Vec<LogicalPlan>,
    ) -> EngineResult<Shared> {
        Ok(self.with_input(inputs.remove(0)))
    }
}
