//! Naming the row for which a writing query's values could not be computed, as when one sum
//! overflows.
//!
//! Expressions fail for a whole batch at once. So the sink computes the projections at the top of
//! its plan itself, and after a failure computes them again row by row. That costs nothing until
//! something has gone wrong.

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, new_null_array};
use datafusion::arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::{DataFusionError, Result};
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_values::SqlError;

use crate::physical::{Expression, Plan};
use crate::row_functions::required_argument;

/// The projections at the top of a plan, from the lowest up, each with a schema that allows nulls.
pub(crate) struct Computation(Vec<(Vec<Expression>, SchemaRef)>);

impl Computation {
    /// Also gives the plan that is under them.
    pub fn split(mut plan: Plan) -> (Computation, Plan) {
        let mut projections = Vec::new();
        while let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let nullable = |field: &FieldRef| Field::clone(field).with_nullable(true);
            let schema = Schema::new(Vec::from_iter(plan.schema().fields().iter().map(nullable)));
            projections.insert(
                0,
                (projection.expr().iter().map(|it| it.expr.clone()).collect(), schema.into()),
            );
            plan = projection.input().clone();
        }
        (Computation(projections), plan)
    }

    /// `key` is the columns of the result by which a row is known, if there are any.
    pub fn run(&self, batch: &RecordBatch, key: &[usize]) -> Result<RecordBatch> {
        self.project(batch, value_of).map_err(|error| {
            let failure = |row| {
                let row = batch.slice(row, 1);
                Some((self.project(&row, value_of).err()?, row))
            };
            match (0..batch.num_rows()).filter(|_| !key.is_empty()).find_map(failure) {
                Some((error, row)) => self.name(error, &row, key),
                None => error,
            }
        })
    }

    fn name(&self, error: DataFusionError, row: &RecordBatch, key: &[usize]) -> DataFusionError {
        let or_null = |expression: &Expression, row: &RecordBatch| {
            let expression = required_argument(expression).unwrap_or(expression);
            value_of(expression, row)
                .or_else(|_| Ok(new_null_array(&expression.data_type(row.schema_ref())?, 1)))
        };
        let shown = self.project(row, or_null).ok().and_then(|row| {
            let show = |&column: &usize| {
                let known = Some(row.column(column)).filter(|value| value.null_count() == 0)?;
                array_value_to_string(known, 0).ok()
            };
            key.iter().map(show).collect::<Option<Vec<_>>>()
        });
        match (SqlError::from(&error), shown) {
            (error @ SqlError { detail: None, .. }, Some(values)) => {
                error.with_detail(format!("Failing row has key ({}).", values.join(", "))).into()
            }
            _ => error,
        }
    }

    fn project(
        &self,
        batch: &RecordBatch,
        value: impl Fn(&Expression, &RecordBatch) -> Result<ArrayRef>,
    ) -> Result<RecordBatch> {
        self.0.iter().try_fold(batch.clone(), |batch, (expressions, schema)| {
            let columns = expressions
                .iter()
                .map(|expression| value(expression, &batch))
                .collect::<Result<_>>()?;
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
        })
    }
}

fn value_of(expression: &Expression, batch: &RecordBatch) -> Result<ArrayRef> {
    expression.evaluate(batch)?.into_array(batch.num_rows())
}
