//! A table's `NOT NULL` and `CHECK` constraints, for rows that pass through the gateway.

use std::sync::Arc;

use arrow::array::{Array, AsArray};
use understudy_catalog::Table;
use understudy_functions::pack_column;
use understudy_rows::{Row, value_at};
use understudy_values::{Result, SqlError};

use crate::expression::{Arguments, CompiledExpression, Compiler, Inputs};

#[derive(Debug)]
pub struct RowConstraints {
    pub table: Arc<Table>,
    /// One for each of the table's checks.
    pub checks: Vec<CompiledExpression>,
}

impl RowConstraints {
    pub fn compile(compiler: &mut Compiler, table: Arc<Table>) -> Result<RowConstraints> {
        let checks = table.definition.checks.iter().map(|check| {
            let (condition, columns) = table.condition_of(check)?;
            compiler.condition(&condition, &[table.known_as(&columns)])
        });
        Ok(RowConstraints { checks: checks.collect::<Result<_>>()?, table })
    }

    pub fn enforce(&self, rows: &[Row], arguments: Arguments) -> Result<()> {
        self.violation(Inputs::Rows(rows), arguments)?.map_or(Ok(()), |(_, error)| Err(error))
    }

    /// The index of a row that violates a constraint, and the error for it.
    pub fn violation(
        &self,
        inputs: Inputs,
        arguments: Arguments,
    ) -> Result<Option<(usize, SqlError)>> {
        let columns = self.table.definition.columns.iter().enumerate();
        let null = columns.filter(|(_, column)| column.not_null).find_map(|(position, _)| {
            first_null(inputs, position).map(|index| (index, self.table.null_violation(position)))
        });
        let mut found = null;
        for (compiled, check) in self.checks.iter().zip(&self.table.definition.checks) {
            if found.is_none() {
                let index = compiled
                    .array(inputs, arguments)?
                    .as_boolean()
                    .iter()
                    .position(|holds| holds == Some(false));
                found = index.map(|index| (index, self.table.check_violation(check)));
            }
        }
        let Some((index, error)) = found else { return Ok(None) };
        let row = match inputs {
            Inputs::Rows(rows) => rows[index].clone(),
            Inputs::Arrays(arrays, _) => {
                let packed = arrays
                    .iter()
                    .zip(&self.table.columns)
                    .map(|(array, column)| pack_column(array, column.sql_type));
                packed.map(|array| Ok(value_at(&array?, index)?)).collect::<Result<_>>()?
            }
        };
        let shown = self.table.display(row.iter().enumerate(), arguments.context.time_zone);
        Ok(Some((index, error.with_detail(format!("Failing row contains ({shown}).")))))
    }
}

fn first_null(inputs: Inputs, position: usize) -> Option<usize> {
    match inputs {
        Inputs::Rows(rows) => rows.iter().position(|row| row[position].is_null()),
        Inputs::Arrays(arrays, _) if arrays[position].null_count() == 0 => None,
        Inputs::Arrays(arrays, length) => {
            (0..length).find(|&index| arrays[position].is_null(index))
        }
    }
}
