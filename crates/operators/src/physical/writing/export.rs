//! Writing a query's rows to files, from the node that produced them.
//!
//! Each run of a task makes files of its own under random names, and its result is those names. So
//! a task is retried or hedged like any other: the files of a run whose result is not used are
//! never named to the caller, who discards them. The logical node is unknown to the analysis of
//! repeatability, which keeps the result from the caller until it is complete.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{AsArray, RecordBatch, StringArray, UInt64Array};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt64Type};
use datafusion::catalog::Session;
use datafusion::common::{DFSchema, DFSchemaRef, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    Expr, Extension, LogicalPlan, UserDefinedLogicalNode, UserDefinedLogicalNodeCore,
};
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, Failure};
use understudy_files::{Export, WrittenFile};
use understudy_placement::NodeId;
use understudy_values::SqlState;

use crate::environment::{Environment, provided};
use crate::physical::{Operation, Plan};

const MAX_BUFFERED_BYTES: usize = 64 << 20;
const BUFFER_SHARE: usize = 16;

/// A plan that writes the rows of an optimized plan into a folder. [`exported_files`] reads its
/// result. It is in the order of the rows, if they have one.
pub fn exporting(input: LogicalPlan, export: Export) -> Result<LogicalPlan> {
    assert!(export.is_folder, "several tasks cannot write one file");
    let fields =
        [Field::new("file", DataType::Utf8, false), Field::new("rows", DataType::UInt64, false)];
    let schema = Arc::new(DFSchema::try_from(Schema::new(fields.to_vec()))?);
    let node = ExportNode { input, schema, files: ToFiles(Arc::new(export)) };
    Ok(LogicalPlan::Extension(Extension { node: Arc::new(node) }))
}

/// The files that a batch from [`exporting`] lists.
pub fn exported_files(batch: &RecordBatch) -> Vec<WrittenFile> {
    let names = batch.column(0).as_string::<i32>().iter().flatten();
    let files = names.zip(batch.column(1).as_primitive::<UInt64Type>().values());
    files.map(|(name, &rows)| WrittenFile { name: name.to_owned(), rows }).collect()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ToFiles(Arc<Export>);

impl Operation for ToFiles {
    const NAME: &str = "ToFiles";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let node = provided::<Environment>(&context)?.node.clone();
        let batches = inputs[0].execute(0, context.clone())?;
        let writing = async move {
            // With less memory a file has smaller row groups.
            let reservation = MemoryConsumer::new(Self::NAME).register(context.memory_pool());
            let mut bytes = MAX_BUFFERED_BYTES.min(node.settings.memory_bytes / BUFFER_SHARE);
            while bytes > 0 && reservation.try_grow(bytes).is_err() {
                bytes /= 2;
            }
            let written = self.0.write(&node.host, bytes, batches).await;
            let files = written.map_err(|error| match (Failure::from(error), node.host.node) {
                // It is out of file descriptors, and another worker may have some.
                (Failure::Sql(error), NodeId::Worker(worker))
                    if error.state == SqlState::INSUFFICIENT_RESOURCES =>
                {
                    Failure::CannotSpill(worker, error)
                }
                (failure, _) => failure,
            })?;
            let names = StringArray::from_iter_values(files.iter().map(|file| &file.name));
            let rows = UInt64Array::from_iter_values(files.iter().map(|file| file.rows));
            Ok(RecordBatch::try_new(schema, vec![Arc::new(names), Arc::new(rows)])?)
        };
        Ok(writing.into_stream().boxed())
    }
}

impl fmt::Display for ToFiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Write to files")
    }
}

#[derive(Debug)]
struct ExportNode {
    input: LogicalPlan,
    schema: DFSchemaRef,
    files: ToFiles,
}

impl PartialEq for ExportNode {
    fn eq(&self, other: &ExportNode) -> bool {
        Arc::ptr_eq(&self.files.0, &other.files.0) && self.input == other.input
    }
}

impl Eq for ExportNode {}

impl PartialOrd for ExportNode {
    fn partial_cmp(&self, other: &ExportNode) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl Hash for ExportNode {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.input.hash(hasher);
    }
}

impl UserDefinedLogicalNodeCore for ExportNode {
    fn name(&self) -> &str {
        ToFiles::NAME
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.files, formatter)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        let (schema, files) = (self.schema.clone(), self.files.clone());
        Ok(ExportNode { input: inputs.swap_remove(0), schema, files })
    }
}

pub(crate) struct ExportPlanner;

#[async_trait]
impl ExtensionPlanner for ExportPlanner {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Plan],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Plan>> {
        let node = node.as_any().downcast_ref::<ExportNode>();
        Ok(node.map(|node| node.files.clone().plan(node.schema.inner().clone(), inputs.to_vec())))
    }
}
