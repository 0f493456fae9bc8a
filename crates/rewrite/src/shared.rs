//! The node that marks a subplan whose copies must be [one computation](crate::materialization).

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use datafusion::common::{DFSchemaRef, Result as EngineResult};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};

/// Passes on its input's rows, which are the same for every node with this id.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Shared {
    /// Unique in the process, since one statement may combine the plans of several planners.
    pub id: u64,
    pub input: LogicalPlan,
}

impl Shared {
    pub fn over(input: LogicalPlan) -> LogicalPlan {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Shared { id: NEXT_ID.fetch_add(1, Relaxed), input }.into_plan()
    }

    pub fn into_plan(self) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(self) })
    }

    pub fn of(plan: &LogicalPlan) -> Option<&Shared> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }
}

impl PartialOrd for Shared {
    fn partial_cmp(&self, other: &Shared) -> Option<Ordering> {
        (self.id, &self.input).partial_cmp(&(other.id, &other.input))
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
        Ok(Shared { id: self.id, input: inputs.remove(0) })
    }
}
