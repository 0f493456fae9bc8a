//! What stands for an exchange in the plan that its consumers run.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, Inlet, Sources};

use super::edges::at_most;
use crate::environment::provided;
use crate::physical::{Operation, Plan};

/// Those of another stage's rows that are for this task, in no order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receive {
    pub sources: Sources,
    /// Present if the plan suits only so many rows in one task. More end the attempt.
    pub max_rows: Option<usize>,
}

impl Operation for Receive {
    const NAME: &str = "Receive";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let inlet = provided::<Inlet>(&context)?;
        Ok(at_most(self.max_rows, inlet.batches(inlet.pages(&self.sources), schema)))
    }
}

impl fmt::Display for Receive {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Receive from stage {}", self.sources.stage)
    }
}
