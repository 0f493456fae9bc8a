//! Batches that are already on their way, as the input of a plan that is made while a query runs.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use parking_lot::Mutex;
use understudy_dispatch::Batches;

use crate::physical::{Operation, Plan};

pub(crate) struct Given(Mutex<Option<Batches>>);

impl Given {
    pub fn once(batches: Batches) -> Given {
        Given(Mutex::new(Some(batches)))
    }
}

impl Operation for Given {
    const NAME: &str = "Given";

    fn run(self: Arc<Self>, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<Batches> {
        self.0
            .lock()
            .take()
            .ok_or_else(|| internal_datafusion_err!("given batches were read twice"))
    }
}

impl fmt::Display for Given {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Debug for Given {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
