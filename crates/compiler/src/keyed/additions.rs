//! Recognizing assignments that only add known amounts, such as `SET n = n - $1`.
//!
//! Such a statement is sent to its slices as amounts, and shares its rows with others like it. The
//! slices must then be able to tell that it cannot fail, so every `CHECK` on a column that is added
//! to has to be a comparison with a constant. So has any condition of the statement that needs more
//! than the key, as in `WHERE k = $1 AND n >= $2`. Whatever is not recognized here, or has a value
//! that would be rounded, takes locks instead and gives the same answer.

use std::sync::Arc;

use understudy_binder::assign_value;
use understudy_catalog::Table;
use understudy_catalog::error::failed;
use understudy_parser::ast::{BinaryOperator, Expr};
use understudy_rows::{Row, Value};
use understudy_syntax::{Assignment, build};
use understudy_transaction::{AddedColumn, Applied, Operations, StatementHistory, Transaction};
use understudy_values::{Result, SqlType};

use crate::expression::{Arguments, CompiledExpression, Compiler, Tables};
use crate::targets;

/// The columns that a statement adds to, in the table's order. An insert has none.
#[derive(Debug, Default)]
pub struct Additions {
    columns: Vec<Added>,
    pub history: StatementHistory,
}

#[derive(Debug)]
struct Added {
    position: usize,
    /// The column's digits after the point.
    scale: i8,
    amount: CompiledExpression,
    subtracts: bool,
    bounds: Vec<Bound>,
}

/// One side of the range that a `CHECK` or the statement's condition allows.
#[derive(Debug)]
struct Bound {
    limit: CompiledExpression,
    is_lower: bool,
    is_strict: bool,
    /// It applies to the value before the addition, as a condition does.
    is_beforehand: bool,
}

impl Additions {
    /// The target is the last of `tables`, and the amounts may use only the others.
    pub fn compile(
        compiler: &mut Compiler,
        table: &Table,
        written: &[Assignment],
        conditions: &[Expr],
        tables: &Tables,
    ) -> Option<Additions> {
        let assigned = targets::assigned(table, written).ok()?.into_iter();
        let added = assigned.map(|(at, value)| Added::compile(compiler, table, at, &value, tables));
        let mut columns: Vec<Added> = added.collect::<Option<_>>()?;
        columns.sort_by_key(|added| added.position);
        for check in &table.definition.checks {
            let (condition, known_as) = table.condition_of(check).ok()?;
            let tables = [table.known_as(&known_as)];
            for part in build::conjuncts(Some(&condition)) {
                let whole =
                    compiler.condition(part, &tables).ok().filter(|it| !it.is_volatile())?;
                if columns.iter().any(|added| whole.columns().contains(&added.position)) {
                    note_bounds(compiler, &tables, part, false, &mut columns)?;
                }
            }
        }
        for condition in conditions {
            note_bounds(compiler, tables, condition, true, &mut columns)?;
        }
        Some(Additions { columns, history: StatementHistory::default() })
    }

    /// The columns with their bounds, and the amounts for each row of the other tables. `None` if a
    /// value is null, would be rounded or cannot be computed, which matters only if it meets a row.
    pub fn evaluate(
        &self,
        rows: &[Row],
        arguments: Arguments,
    ) -> Option<(Vec<AddedColumn>, Vec<Vec<i128>>)> {
        let (mut columns, mut by_row) = (Vec::new(), vec![Vec::new(); rows.len()]);
        for added in &self.columns {
            let amounts = added.amounts(rows, arguments)?;
            columns.push(added.with_bounds(rows, &amounts, arguments)?);
            by_row.iter_mut().zip(amounts).for_each(|(of_row, amount)| of_row.push(amount));
        }
        Some((columns, by_row))
    }

    /// `None` if nothing has been done, and the statement must lock its rows.
    pub async fn send(
        &self,
        transaction: &mut Transaction,
        operations: Operations,
    ) -> Result<Option<Applied>> {
        transaction.try_operations(&Arc::new(operations), &self.history).await.map_err(failed)
    }
}

impl Added {
    fn compile(
        compiler: &mut Compiler,
        table: &Table,
        position: usize,
        value: &Expr,
        tables: &Tables,
    ) -> Option<Added> {
        let scale = match table.columns[position].sql_type {
            SqlType::Decimal { scale, .. } => scale,
            other => other.is_integer().then_some(0)?,
        };
        let Expr::BinaryOp { left, op, right } = build::unnested(value) else { return None };
        let offset = start_of_target(tables);
        let mut is_the_column = |operand| {
            build::column_reference(operand).is_some()
                && compiler.compile(operand, tables, None).ok().and_then(|it| it.as_column())
                    == Some(offset + position)
        };
        let (amount, subtracts) = match op {
            BinaryOperator::Plus if is_the_column(left) => (right, false),
            BinaryOperator::Plus if is_the_column(right) => (left, false),
            BinaryOperator::Minus if is_the_column(left) => (right, true),
            _ => return None,
        };
        let amount = compiler.compile(amount, tables, None).ok()?;
        (is_known(&amount, offset) && !identifies_rows(table, position)).then_some(Added {
            position,
            scale,
            amount,
            subtracts,
            bounds: Vec::new(),
        })
    }

    fn amounts(&self, rows: &[Row], arguments: Arguments) -> Option<Vec<i128>> {
        let in_whole_units = |value| {
            // The sum is rounded, and that adds the same to every row unless it is a tie.
            let tenths = in_units(value, self.amount.sql_type, self.scale + 1, arguments)?;
            (tenths % 10 == 0).then_some(if self.subtracts { -tenths / 10 } else { tenths / 10 })
        };
        self.amount.values(rows, arguments).ok()?.into_iter().map(in_whole_units).collect()
    }

    /// The tightest bounds that any of the rows needs.
    fn with_bounds(
        &self,
        rows: &[Row],
        amounts: &[i128],
        arguments: Arguments,
    ) -> Option<AddedColumn> {
        let (mut least, mut greatest) = (i128::MIN, i128::MAX);
        for &Bound { ref limit, is_lower, is_strict, is_beforehand } in &self.bounds {
            // A limit that may have been rounded is kept away from, which is safe either way.
            let is_whole = limit.sql_type.is_integer() && self.scale >= 0;
            let margin = i128::from(is_strict || !is_whole);
            for (value, &amount) in limit.values(rows, arguments).ok()?.into_iter().zip(amounts) {
                let rounded = in_units(value, limit.sql_type, self.scale, arguments)?;
                // A slice keeps the row within the bounds both with the amount and without it.
                let amount = if is_beforehand { amount } else { 0 };
                match is_lower {
                    true => least = least.max(rounded.checked_add(margin + amount.min(0))?),
                    false => greatest = greatest.min(rounded.checked_add(amount.max(0) - margin)?),
                }
            }
        }
        Some(AddedColumn { position: self.position, bounds: least..=greatest })
    }
}

/// Gives a column the bounds that a comparison sets. `None` if the condition is anything else.
fn note_bounds(
    compiler: &mut Compiler,
    tables: &Tables,
    condition: &Expr,
    is_beforehand: bool,
    columns: &mut [Added],
) -> Option<()> {
    // Each is a lesser operand, a greater one, and whether they must differ.
    let comparisons = match build::unnested(condition) {
        Expr::Between { expr, negated: false, low, high } => {
            vec![(low, expr, false), (expr, high, false)]
        }
        Expr::BinaryOp { left, op, right } => vec![match op {
            BinaryOperator::Lt => (left, right, true),
            BinaryOperator::LtEq => (left, right, false),
            BinaryOperator::Gt => (right, left, true),
            BinaryOperator::GtEq => (right, left, false),
            _ => return None,
        }],
        _ => return None,
    };
    let offset = start_of_target(tables);
    for (lesser, greater, is_strict) in comparisons {
        let [lesser, greater] = [lesser, greater].map(|it| compiler.compile(it, tables, None).ok());
        let (lesser, greater) = (lesser?, greater?);
        let is_lower = is_known(&lesser, offset);
        let (column, limit) = if is_lower { (greater, lesser) } else { (lesser, greater) };
        let added =
            columns.iter_mut().find(|it| column.as_column() == Some(offset + it.position))?;
        let limit = Some(limit).filter(|limit| is_known(limit, offset))?;
        added.bounds.push(Bound { limit, is_lower, is_strict, is_beforehand });
    }
    Some(())
}

/// Where the columns of the last table begin.
fn start_of_target(tables: &Tables) -> usize {
    tables.iter().rev().skip(1).map(|table| table.columns.len()).sum()
}

/// Whether it gives one exact number, which does not depend on the columns from `offset` on.
fn is_known(expression: &CompiledExpression, offset: usize) -> bool {
    let sql_type = expression.sql_type;
    sql_type.is_number()
        && !sql_type.is_float()
        && !expression.is_volatile()
        && expression.columns().iter().all(|&read| read < offset)
}

/// Whether the column is in the primary key, a unique index or a foreign key. A column that other
/// tables refer to is in one of the first two.
fn identifies_rows(table: &Table, position: usize) -> bool {
    let definition = &table.definition;
    let unique = definition.indexes.iter().filter(|it| it.is_unique()).map(|it| &it.columns);
    let mut linked = unique.chain(definition.foreign_keys.iter().map(|key| &key.columns));
    table.shape.key.contains(&position)
        || linked.any(|columns| columns.contains(&definition.columns[position].id))
}

/// A number, rounded to `scale` digits after the point and counted in units of the last.
fn in_units(value: Value, from: SqlType, scale: i8, arguments: Arguments) -> Option<i128> {
    if let (Value::Integer(integer), Ok(digits)) = (&value, u32::try_from(scale)) {
        return i128::from(*integer).checked_mul(10_i128.checked_pow(digits)?);
    }
    let to = (0..=38).contains(&scale).then_some(SqlType::Decimal { precision: 38, scale })?;
    match assign_value(value, from, to, arguments.context) {
        Ok(Value::Numeric(units)) => Some(units),
        _ => None,
    }
}
