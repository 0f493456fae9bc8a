//! A lateral join by nested loops: a [subplan](understudy_rewrite::subplan) is run for each row of
//! the input, when the rows of the one before have all been read.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, UInt32Array, new_null_array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::ScalarFunctionExpr;
use futures::{StreamExt, TryStreamExt, stream};
use understudy_dispatch::Batches;

use super::row_by_row::{scalar, single_rows};
use crate::environment::provided;
use crate::physical::{Expression, FragmentRunner, Operation, Plan};

#[derive(Debug)]
pub(crate) struct Apply {
    pub call: Expression,
    /// Whether a row for which the subplan gives none is kept, beside nulls.
    pub is_outer: bool,
}

impl Apply {
    fn beside(
        &self,
        row: RecordBatch,
        schema: SchemaRef,
        context: &Arc<TaskContext>,
    ) -> Result<Batches> {
        let Some(call) = self.call.downcast_ref::<ScalarFunctionExpr>() else {
            return internal_err!("{} is no subplan", self.call);
        };
        let arguments = call.args().iter().map(|argument| scalar(&argument.evaluate(&row)?));
        let runner = provided::<FragmentRunner>(context)?.0.clone();
        let function = Arc::new(call.fun().clone());
        let rows = runner.run_subplan(&function, arguments.collect::<Result<_>>()?, context)?;
        let mut needs_nulls = self.is_outer;
        let mut join = move |inner: Option<RecordBatch>| {
            let (added, count) = match inner {
                Some(inner) => (inner.columns().to_vec(), inner.num_rows()),
                None => {
                    let (added, count) =
                        (&schema.fields()[row.num_columns()..], needs_nulls.into());
                    (added.iter().map(|it| new_null_array(it.data_type(), count)).collect(), count)
                }
            };
            needs_nulls &= count == 0;
            let outer = take_arrays(row.columns(), &UInt32Array::from(vec![0; count]), None)?;
            let count = RecordBatchOptions::new().with_row_count(Some(count));
            Ok(RecordBatch::try_new_with_options(schema.clone(), [outer, added].concat(), &count)?)
        };
        let joined = rows.map_ok(Some).chain(stream::iter([Ok(None)])).map(move |it| join(it?));
        Ok(joined.try_filter(|it: &RecordBatch| std::future::ready(it.num_rows() > 0)).boxed())
    }
}

impl Operation for Apply {
    const NAME: &str = "Apply";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let rows = single_rows(&inputs[0], context.clone())?;
        Ok(rows.map(move |row| self.beside(row?, schema.clone(), &context)).try_flatten().boxed())
    }
}

impl fmt::Display for Apply {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Run a subquery for each row")
    }
}
