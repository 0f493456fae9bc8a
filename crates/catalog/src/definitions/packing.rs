//! The two kinds of column whose stored values are not quite those that a query computes.
//!
//! Storage has no arrays, so one is *packed* as its text, and the planner unpacks it as it is
//! scanned. Only the bulk path does this, and so a table with an array never takes the keyed one. A
//! time with a precision is rounded.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use understudy_functions::unpacked;
use understudy_rows::{Value, value_at};
use understudy_values::{Result, round_microseconds};

use super::table::Table;

impl Table {
    pub fn has_arrays(&self) -> bool {
        self.columns.iter().any(|column| column.sql_type != column.sql_type.packed())
    }

    /// Every column, unpacked.
    pub fn scan(&self, qualifier: &str) -> Result<LogicalPlan> {
        self.unpack(LogicalPlanBuilder::scan(qualifier, self.source(), None)?.build()?)
    }

    /// Unpacks the arrays in a plan whose first columns are the table's.
    pub fn unpack(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        self.convert(rows, unpacked)
    }

    pub fn pack(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        self.convert(rows, understudy_functions::packed)
    }

    fn convert(
        &self,
        rows: LogicalPlan,
        convert: fn(Expr, understudy_values::SqlType) -> Expr,
    ) -> Result<LogicalPlan> {
        if !self.has_arrays() {
            return Ok(rows);
        }
        let columns = rows.schema().columns().into_iter().enumerate().map(|(position, column)| {
            match self.columns.get(position) {
                Some(own) => convert(Expr::Column(column.clone()), own.sql_type)
                    .alias_qualified(column.relation, column.name),
                None => Expr::Column(column),
            }
        });
        Ok(LogicalPlanBuilder::new(rows.clone()).project(columns)?.build()?)
    }

    pub fn round(&self, row: &mut [Value]) {
        for (column, value) in self.definition.columns.iter().zip(row) {
            if let (Some(precision), Value::Integer(microseconds)) = (column.precision, value) {
                *microseconds = round_microseconds(*microseconds, column.sql_type, precision);
            }
        }
    }
}

pub fn stored_value(scalar: &ScalarValue) -> Result<Value> {
    Ok(match scalar {
        ScalarValue::Int32(Some(integer)) | ScalarValue::Date32(Some(integer)) => {
            Value::Integer((*integer).into())
        }
        ScalarValue::Int64(Some(integer)) => Value::Integer(*integer),
        ScalarValue::Utf8View(Some(text)) => Value::Text(text.clone()),
        ScalarValue::BinaryView(Some(bytes)) => Value::Bytes(bytes.clone()),
        null if null.is_null() => Value::Null,
        other => value_at(&other.to_array()?, 0)?,
    })
}
