//! A long `generate_series` with constant arguments, which streams and so may be of any length.
//!
//! It is a stream of positions, from each of which its value is computed. Any other series is an
//! array.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::ScalarValue;
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::functions_table::generate_series::{GenSeriesArgs, GenerateSeriesTable};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, lit};
use understudy_functions::{call, evaluate};
use understudy_rewrite::nodes;
use understudy_values::{Result, SqlType};

use super::{Binder, Relation, RelationColumn};

/// A shorter series is cheaper as an array, whose length the optimiser need not guess.
const STREAM_FROM: i64 = 1000;

/// The name of the function that makes this array, and its arguments, if it is a series.
fn as_series(array: &Expr) -> Option<(&str, &[Expr])> {
    let Expr::ScalarFunction(series) = array else { return None };
    series.name().ends_with("_series").then_some((series.name(), &series.args))
}

impl Binder<'_> {
    /// If `arrays` are a series that can stream and perhaps its ordinals: its rows, and the element
    /// of each.
    pub(super) fn streamed(
        &mut self,
        arrays: &[&Expr],
    ) -> Result<Option<(LogicalPlan, Vec<Expr>)>> {
        let Some((series, (name, arguments))) =
            arrays.iter().find_map(|&array| Some((array, as_series(array)?)))
        else {
            return Ok(None);
        };
        let ordinals = understudy_functions::named("array_ordinals").unfolded(vec![series.clone()]);
        if arrays.iter().any(|&array| array != series && *array != ordinals) {
            return Ok(None);
        }
        let length = evaluate(&call(&format!("{name}_length"), arguments)).transpose()?;
        let Some(ScalarValue::Int64(Some(length @ STREAM_FROM..))) = length else {
            return Ok(None);
        };
        let (start, step) = (arguments[0].clone(), arguments[2].clone());
        // Integers alone need no arithmetic, and bulk loads are made of them.
        if let (
            [_],
            [
                Expr::Literal(ScalarValue::Int64(Some(start)), _),
                Expr::Literal(ScalarValue::Int64(Some(end)), _),
                Expr::Literal(ScalarValue::Int64(Some(step)), _),
            ],
        ) = (arrays, arguments)
        {
            return self
                .integers(*start, *end, *step)
                .map(|(plan, value)| Some((plan, vec![value])));
        }
        let (plan, position) = self.integers(0, length - 1, 1)?;
        let element = |&array: &&Expr| match array == series {
            true => call(&format!("{name}_at"), [start.clone(), step.clone(), position.clone()]),
            false => position.clone() + lit(1i64),
        };
        Ok(Some((plan, arrays.iter().map(element).collect())))
    }

    fn integers(&mut self, start: i64, end: i64, step: i64) -> Result<(LogicalPlan, Expr)> {
        let schema = Arc::new(Schema::new(vec![Field::new("value", DataType::Int64, false)]));
        let arguments = GenSeriesArgs::Int64Args {
            start,
            end,
            step,
            include_end: true,
            name: "generate_series",
        };
        let source = provider_as_source(Arc::new(GenerateSeriesTable::new(schema, arguments)));
        let columns = vec![RelationColumn {
            name: "value".to_owned(),
            sql_type: SqlType::Int8,
            hidden: false,
            precision: None,
        }];
        let (plan, scope) = self.relation(
            Relation::Table { source, columns, primary_key: Vec::new() },
            "generate_series",
        )?;
        Ok((plan, scope.columns[0].value().expr))
    }
}

pub fn is_streamed(scan: &TableScan) -> bool {
    source_as_provider(&scan.source).is_ok_and(|table| table.is::<GenerateSeriesTable>())
}

pub fn is_one_row(plan: &LogicalPlan) -> bool {
    *plan == nodes::one_row()
}
