//! An expression that DataFusion evaluates, over a batch of its operands.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use understudy_binder::Binder;
use understudy_rows::{ColumnType, Value, array_of};
use understudy_values::{Result, SqlError, SqlType, checkpoint, held_bytes, reserve};

use super::{Arguments, Inputs, Tables, index_of, locate};

/// A parameter is copied for each row, unless all those copies would take more than this.
const MAX_COPIED_BYTES: usize = 256 << 10;
/// DataFusion passes no checkpoint, so it is given only as many rows at once as take these steps.
const MAX_STEPS_AT_ONCE: usize = 16 << 20;

#[derive(Debug)]
pub struct Computed {
    /// It names each operand as a column of `schema`.
    source: Expr,
    properties: ExecutionProps,
    expression: Arc<dyn PhysicalExpr>,
    /// What fills each field of `schema`.
    operands: Vec<Operand>,
    schema: SchemaRef,
    /// The number of nodes in `source`.
    steps: usize,
    pub is_volatile: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operand {
    Parameter(usize),
    /// The time at which the transaction began.
    Now,
    Column(usize, SqlType),
}

impl Computed {
    pub fn new(state: &SessionState, bound: Expr, tables: &Tables) -> Result<Computed> {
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
        let source = understudy_rewrite::with_lazy_logic(rewritten.data)?.data;
        Computed::compile(source, operands, fields, state.execution_props().clone(), is_volatile)
    }

    fn compile(
        source: Expr,
        operands: Vec<Operand>,
        fields: Vec<Field>,
        properties: ExecutionProps,
        is_volatile: bool,
    ) -> Result<Computed> {
        let schema = Arc::new(Schema::new(fields));
        let columns = DFSchema::try_from(schema.clone())?;
        let source = ExprSimplifier::new(SimplifyContext::default()).coerce(source, &columns)?;
        let expression = create_physical_expr(&source, &columns, &properties, &Default::default())?;
        let mut steps = 0;
        source.apply(|_| {
            steps += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(Computed { source, properties, expression, operands, schema, steps, is_volatile })
    }

    /// The positions of the columns that it reads.
    pub fn columns(&self) -> Vec<usize> {
        let position = |operand: &Operand| match *operand {
            Operand::Column(position, _) => Some(position),
            Operand::Parameter(_) | Operand::Now => None,
        };
        self.operands.iter().filter_map(position).collect()
    }

    /// Its values for `inputs`, of which there is at least one.
    pub fn array(&self, inputs: Inputs, arguments: Arguments) -> Result<ArrayRef> {
        let rows = inputs.len();
        if rows > 1 && rows * self.parameter_bytes(arguments)? > MAX_COPIED_BYTES {
            return self.with_literals(arguments)?.array(inputs, arguments);
        }
        let operand = |operand: &Operand| match *operand {
            Operand::Parameter(index) => Ok(arguments.get(index)?.to_array_of_size(rows)?),
            Operand::Now => {
                let now = Value::Integer(arguments.context.now);
                Ok(array_of(ColumnType::TimestampTz, std::iter::repeat_n(&now, rows))?)
            }
            Operand::Column(position, sql_type) => inputs.column(position, sql_type),
        };
        let operands = self.operands.iter().map(operand).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), operands, &options)?;
        let results = self.evaluate(&batch)?;
        // Every caller copies the results, and string views that share a buffer take far more
        // memory once copied.
        reserve(held_bytes(&results)).map(|()| results)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let evaluate = |part: &RecordBatch| -> Result<ArrayRef> {
            Ok(self.expression.evaluate(part)?.into_array(part.num_rows())?)
        };
        let (rows, rows_at_once) = (batch.num_rows(), MAX_STEPS_AT_ONCE.div_ceil(self.steps));
        if rows <= rows_at_once {
            return evaluate(batch);
        }
        let parts = (0..rows).step_by(rows_at_once).map(|start| {
            checkpoint()?;
            evaluate(&batch.slice(start, rows_at_once.min(rows - start)))
        });
        let parts = parts.collect::<Result<Vec<_>>>()?;
        Ok(concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?)
    }

    fn parameter_bytes(&self, arguments: Arguments) -> Result<usize> {
        let bytes = |operand: &Operand| match *operand {
            Operand::Parameter(index) => Ok(arguments.get(index)?.size()),
            Operand::Now | Operand::Column(..) => Ok(0),
        };
        self.operands.iter().map(bytes).sum()
    }

    /// The same expression, with the values of its parameters written in.
    fn with_literals(&self, arguments: Arguments) -> Result<Computed> {
        let (mut operands, mut fields, mut parameters) = (Vec::new(), Vec::new(), HashMap::new());
        for (&operand, field) in self.operands.iter().zip(self.schema.fields()) {
            if let Operand::Parameter(index) = operand {
                parameters.insert(field.name(), index);
            } else {
                operands.push(operand);
                fields.push(Field::clone(field));
            }
        }
        let written = self.source.clone().transform_up(|expr| match &expr {
            Expr::Column(column) if let Some(&index) = parameters.get(&column.name) => {
                Ok(Transformed::yes(Expr::Literal(arguments.get(index)?.clone(), None)))
            }
            _ => Ok(Transformed::no(expr)),
        })?;
        Computed::compile(written.data, operands, fields, self.properties.clone(), self.is_volatile)
    }
}
