//! Compiled expressions, which the gateway evaluates over a few rows or one batch.
//!
//! The dialect binds an expression and DataFusion computes it, exactly as in a query. Parameters
//! are inputs like columns, so new values need no new compilation. Most expressions in a keyed
//! statement are only a constant, a parameter or a column, and those are evaluated without building
//! an array.

mod computed;

use arrow::array::ArrayRef;
use datafusion::common::{Column, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use understudy_binder::{Binder, RelationColumn, RowTable, Typed, assign_value};
use understudy_catalog::stored_value;
use understudy_parser::ast;
use understudy_rows::{Row, Value, array_of, value_at};
use understudy_syntax::build;
use understudy_values::{Context, Result, ResultColumn, SqlError, SqlType, checkpoint, reserve};

use self::computed::Computed;
use crate::scope::Scope;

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
            (_, Some(index))
                if is_storable
                    && let sent = binder.expression(expr, &[], None)?.sql_type
                    && sent.column_type().is_ok() =>
            {
                Form::Parameter(index, sent)
            }
            _ => Form::Computed(Box::new(Computed::new(state, bound, tables)?)),
        };
        Ok(CompiledExpression { sql_type, form })
    }

    /// The positions of the columns that it reads.
    pub fn columns(&self) -> Vec<usize> {
        match &self.form {
            Form::Column(position) => vec![*position],
            Form::Computed(computed) => computed.columns(),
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
        match &self.form {
            _ if inputs.len() == 0 => Ok(arrow::array::new_empty_array(&self.sql_type.arrow())),
            Form::Column(position) => inputs.column(*position, self.sql_type),
            Form::Computed(computed) => computed.array(inputs, arguments),
            Form::Constant(_) | Form::Parameter(..) => {
                let value = self.value(arguments)?;
                reserve(value.heap_bytes() * inputs.len())?;
                let values = std::iter::repeat_n(&value, inputs.len());
                Ok(array_of(self.sql_type.column_type()?, values)?)
            }
        }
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
        self.values.get(index).ok_or_else(|| understudy_catalog::error::no_parameter(index + 1))
    }
}

impl Inputs<'_> {
    pub(crate) fn len(self) -> usize {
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
