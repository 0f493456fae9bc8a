//! Compiled expressions, which the gateway evaluates over a few rows or one batch.
//!
//! The dialect binds an expression and DataFusion computes it, exactly as in a query. Parameters
//! are inputs like columns, so new values need no new compilation. Most expressions in a keyed
//! statement are only a constant, a parameter or a column, and those are evaluated without building
//! an array.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::PhysicalExpr;
use understudy_binder::{Binder, RelationColumn, RowTable, Typed, assign_value};
use understudy_parser::ast;
use understudy_rows::{ColumnType, Row, Value, array_of, value_at};
use understudy_values::{
    Context, Result, ResultColumn, SqlError, SqlType, checkpoint, held_bytes, reserve,
};

use crate::catalog::stored_value;
use crate::scope::Scope;
use crate::syntax::build;

/// The tables whose columns an expression can name. An input row holds all their columns, in this
/// order.
pub type Tables<'t> = [RowTable<'t>];

/// What differs between runs of one statement.
#[derive(Clone, Copy)]
pub struct Arguments<'a> {
    pub values: &'a [ScalarValue],
    /// How many times the statement's `VALUES` list is evaluated, each time with the next part of
    /// `values`. It is above one only for a template, which has no parameter outside that list.
    pub repetitions: usize,
    pub context: Context,
    /// Whether a change must list its rows, even if no constraint needs them.
    pub lists_changes: bool,
}

#[derive(Clone, Copy)]
pub enum Inputs<'i> {
    Rows(&'i [Row]),
    /// An array for each column, and their length.
    Arrays(&'i [ArrayRef], usize),
}

#[derive(Debug)]
pub struct CompiledExpression {
    pub sql_type: SqlType,
    form: Form,
}

#[derive(Debug)]
enum Form {
    Constant(Value),
    /// A parameter's index, and the type in which the client sends it.
    Parameter(usize, SqlType),
    Column(usize),
    Computed(Box<Computed>),
}

#[derive(Debug)]
struct Computed {
    expression: Arc<dyn PhysicalExpr>,
    /// What fills each field of `schema`.
    operands: Vec<Operand>,
    schema: SchemaRef,
    is_volatile: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operand {
    Parameter(usize),
    /// The time at which the transaction began.
    Now,
    Column(usize, SqlType),
}

/// Binds the expressions of one statement, which share its parameters.
pub struct Compiler<'s> {
    pub scope: &'s Scope,
    pub binder: Binder<'s>,
}

impl<'s> Compiler<'s> {
    pub fn new(scope: &'s Scope, declared: &[Option<SqlType>]) -> Compiler<'s> {
        let literal_context = scope.environment.prepared_in.unwrap_or(scope.context);
        Compiler {
            scope,
            binder: Binder::new(scope, scope.context, declared)
                .reading_literals_in(literal_context),
        }
    }

    /// Gives the compiler back, beside what `bind` has made with it.
    pub fn with<T>(mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<(Self, T)> {
        bind(&mut self).map(|bound| (self, bound))
    }

    /// Compiles an expression. With a `target`, the value is converted as by an assignment to that
    /// column.
    pub fn compile(
        &mut self,
        expr: &ast::Expr,
        tables: &Tables,
        target: Option<&ResultColumn>,
    ) -> Result<CompiledExpression> {
        let state = self.scope.services.engine().state();
        CompiledExpression::new(&mut self.binder, state, expr, tables, target)
    }

    pub fn condition(&mut self, expr: &ast::Expr, tables: &Tables) -> Result<CompiledExpression> {
        self.compile(
            expr,
            tables,
            Some(&ResultColumn { name: "condition".to_owned(), sql_type: SqlType::Bool }),
        )
    }
}

impl CompiledExpression {
    /// As [`Compiler::compile`], for a node that has no scope.
    pub fn new(
        binder: &mut Binder,
        state: &SessionState,
        expr: &ast::Expr,
        tables: &Tables,
        target: Option<&ResultColumn>,
    ) -> Result<CompiledExpression> {
        let Typed { expr: bound, sql_type } = binder.expression(expr, tables, target)?;
        let is_storable = sql_type.column_type().is_ok();
        let form = match (&bound, parameter_index(expr)) {
            (Expr::Literal(value, _), _) if is_storable => Form::Constant(stored_value(value)?),
            (Expr::Column(column), _) => Form::Column(locate(tables, column)?.0),
            (Expr::Placeholder(bare), None)
                if is_storable && let Some(index) = index_of(&bare.id) =>
            {
                Form::Parameter(index, sql_type)
            }
            (_, Some(index)) if is_storable => {
                Form::Parameter(index, binder.expression(expr, &[], None)?.sql_type)
            }
            _ => Form::Computed(Box::new(Self::computed(state, bound, tables)?)),
        };
        Ok(CompiledExpression { sql_type, form })
    }

    fn computed(state: &SessionState, bound: Expr, tables: &Tables) -> Result<Computed> {
        let is_volatile = bound.is_volatile();
        let (mut operands, mut fields) = (Vec::new(), Vec::new());
        let mut field_for = |operand, data_type: DataType| {
            let index = operands.iter().position(|known| *known == operand).unwrap_or_else(|| {
                fields.push(Field::new(operands.len().to_string(), data_type, true));
                operands.push(operand);
                operands.len() - 1
            });
            Transformed::yes(Expr::Column(Column::new_unqualified(index.to_string())))
        };
        let rewritten = bound.transform_up(|expr| match &expr {
            Expr::Column(column) => {
                let (position, sql_type) = locate(tables, column)?;
                Ok(field_for(Operand::Column(position, sql_type), sql_type.arrow()))
            }
            Expr::Placeholder(placeholder) if placeholder.id == Binder::NOW => {
                Ok(field_for(Operand::Now, SqlType::TimestampTz.arrow()))
            }
            Expr::Placeholder(placeholder) => match (index_of(&placeholder.id), &placeholder.field)
            {
                (Some(index), Some(field)) => {
                    Ok(field_for(Operand::Parameter(index), field.data_type().clone()))
                }
                _ => {
                    Err(SqlError::internal(format!("parameter {} has no type", placeholder.id))
                        .into())
                }
            },
            _ => Ok(Transformed::no(expr)),
        })?;
        let schema = Arc::new(Schema::new(fields));
        let rewritten = understudy_rewrite::with_lazy_logic(rewritten.data)?;
        let expression =
            state.create_physical_expr(rewritten.data, &DFSchema::try_from(schema.clone())?)?;
        Ok(Computed { expression, operands, schema, is_volatile })
    }

    /// The positions of the columns that it reads.
    pub fn columns(&self) -> Vec<usize> {
        match &self.form {
            Form::Column(position) => vec![*position],
            Form::Computed(computed) => (computed.operands.iter())
                .filter_map(|operand| {
                    if let Operand::Column(position, _) = operand { Some(*position) } else { None }
                })
                .collect(),
            Form::Constant(_) | Form::Parameter(..) => Vec::new(),
        }
    }

    pub fn as_column(&self) -> Option<usize> {
        if let Form::Column(position) = self.form { Some(position) } else { None }
    }

    pub fn is_volatile(&self) -> bool {
        matches!(&self.form, Form::Computed(computed) if computed.is_volatile)
    }

    /// The value of an expression that reads no column.
    pub fn value(&self, arguments: Arguments) -> Result<Value> {
        checkpoint()?;
        match &self.form {
            Form::Constant(value) => Ok(value.clone()),
            Form::Parameter(index, from) => match stored_value(arguments.get(*index)?)? {
                value if *from == self.sql_type => Ok(value),
                value => assign_value(value, *from, self.sql_type, arguments.context),
            },
            _ => Ok(value_at(&self.array(Inputs::Arrays(&[], 1), arguments)?, 0)?),
        }
    }

    pub fn values(&self, rows: &[Row], arguments: Arguments) -> Result<Vec<Value>> {
        match &self.form {
            _ if rows.is_empty() => Ok(Vec::new()),
            Form::Constant(_) | Form::Parameter(..) => {
                let value = self.value(arguments)?;
                reserve(value.heap_bytes() * rows.len())?;
                Ok(vec![value; rows.len()])
            }
            Form::Column(position) => rows.iter().map(|row| copy(&row[*position])).collect(),
            Form::Computed(_) => values_of(&self.array(Inputs::Rows(rows), arguments)?),
        }
    }

    pub fn array(&self, inputs: Inputs, arguments: Arguments) -> Result<ArrayRef> {
        let computed = match &self.form {
            _ if inputs.len() == 0 => {
                return Ok(arrow::array::new_empty_array(&self.sql_type.arrow()));
            }
            Form::Column(position) => return inputs.column(*position, self.sql_type),
            Form::Computed(computed) => computed,
            Form::Constant(_) | Form::Parameter(..) => {
                let value = self.value(arguments)?;
                reserve(value.heap_bytes() * inputs.len())?;
                return Ok(array_of(
                    self.sql_type.column_type()?,
                    std::iter::repeat_n(&value, inputs.len()),
                )?);
            }
        };
        let operand = |operand: &Operand| match *operand {
            Operand::Parameter(index) => {
                Ok(arguments.get(index)?.to_array_of_size(inputs.len())?)
            }
            Operand::Now => {
                let now = Value::Integer(arguments.context.now);
                Ok(array_of(ColumnType::TimestampTz, std::iter::repeat_n(&now, inputs.len()))?)
            }
            Operand::Column(position, sql_type) => inputs.column(position, sql_type),
        };
        let operands = computed.operands.iter().map(operand).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(inputs.len()));
        let batch = RecordBatch::try_new_with_options(computed.schema.clone(), operands, &options)?;
        let results = computed.expression.evaluate(&batch)?.into_array(inputs.len())?;
        // Every caller copies the results, and string views that share a buffer take far more
        // memory once copied.
        reserve(held_bytes(&results)).map(|()| results)
    }

    /// Keeps the rows for which this condition is true.
    pub fn retain(&self, rows: &mut Vec<Row>, arguments: Arguments) -> Result<()> {
        let mut outcomes = self.values(rows, arguments)?.into_iter();
        rows.retain(|_| outcomes.next() == Some(Value::Boolean(true)));
        Ok(())
    }
}

impl<'a> Arguments<'a> {
    pub fn none(context: Context) -> Arguments<'a> {
        Arguments::new(&[], context)
    }

    pub fn new(values: &'a [ScalarValue], context: Context) -> Arguments<'a> {
        Arguments { values, repetitions: 1, context, lists_changes: false }
    }

    /// The arguments of each repetition.
    pub fn repeated(self) -> impl Iterator<Item = Arguments<'a>> {
        let width = self.values.len() / self.repetitions;
        (0..self.repetitions)
            .map(move |nth| Arguments::new(&self.values[nth * width..][..width], self.context))
    }

    fn get(self, index: usize) -> Result<&'a ScalarValue> {
        self.values.get(index).ok_or_else(|| crate::error::no_parameter(index + 1))
    }
}

impl Inputs<'_> {
    pub fn len(self) -> usize {
        match self {
            Inputs::Rows(rows) => rows.len(),
            Inputs::Arrays(_, length) => length,
        }
    }

    fn column(self, position: usize, sql_type: SqlType) -> Result<ArrayRef> {
        match self {
            Inputs::Rows(rows) => {
                reserve(rows.iter().map(|row| row[position].heap_bytes()).sum())?;
                Ok(array_of(sql_type.column_type()?, rows.iter().map(|row| &row[position]))?)
            }
            Inputs::Arrays(arrays, _) => Ok(arrays[position].clone()),
        }
    }
}

fn copy(value: &Value) -> Result<Value> {
    reserve(value.heap_bytes()).map(|()| value.clone())
}

/// Many elements may share one long text, of which each value is a copy.
pub fn values_of(array: &ArrayRef) -> Result<Vec<Value>> {
    (0..array.len()).map(|index| checkpoint().and_then(|()| Ok(value_at(array, index)?))).collect()
}

/// Which parameter `expr` is, from zero, if it is nothing more.
pub fn parameter_index(expr: &ast::Expr) -> Option<usize> {
    match build::unnested(expr) {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(id), .. }) => {
            index_of(id)
        }
        _ => None,
    }
}

fn index_of(placeholder: &str) -> Option<usize> {
    placeholder.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
}

/// The position of a column among those of `tables`, and its type.
pub fn locate(tables: &Tables, wanted: &Column) -> Result<(usize, SqlType)> {
    let columns =
        tables.iter().flat_map(|table| table.columns.iter().map(|column| (table.name, column)));
    let is_wanted = |table: &str, column: &RelationColumn| {
        column.name == wanted.name
            && wanted.relation.as_ref().is_some_and(|relation| relation.table() == table)
    };
    (columns.enumerate().find(|(_, (table, column))| is_wanted(table, column)))
        .map(|(position, (_, column))| (position, column.sql_type))
        .ok_or_else(|| SqlError::internal(format!("column {wanted} is in no table")))
}
