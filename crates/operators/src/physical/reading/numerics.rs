//! Expressions over plain `numeric`, computed [a batch at a time](NumericBatch) with nothing
//! encoded between their steps.
//!
//! The premise is that the expression is not volatile, so that it can be computed again. That is
//! done, by the functions themselves, for a batch in which any step fails or any value is long.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::expressions::{BinaryExpr, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use understudy_values::numeric::Rounding;
use understudy_values::{Numeric, NumericBatch, checkpoint};

use crate::physical::Expression;

enum Step<'e> {
    Unary(&'e Expression, fn(&NumericBatch) -> Option<NumericBatch>),
    Binary([&'e Expression; 2], fn(&NumericBatch, &NumericBatch) -> Option<NumericBatch>),
    Rescale(&'e Expression, u32, Rounding),
    Convert(&'e Expression),
}

fn step_of(expression: &Expression) -> Option<Step<'_>> {
    let call = expression.downcast_ref::<ScalarFunctionExpr>()?;
    let (name, types) = call.name().split_once('_')?;
    let rounding = || match name {
        "round" => Some(Rounding::HalfAwayFromZero),
        "trunc" => Some(Rounding::TowardZero),
        "floor" => Some(Rounding::Floor),
        "ceil" => Some(Rounding::Ceiling),
        _ => None,
    };
    Some(match (name, types, call.args()) {
        (_, "numeric_numeric", [left, right]) => {
            let operation = match name {
                "add" => NumericBatch::plus,
                "subtract" => NumericBatch::minus,
                "multiply" => NumericBatch::times,
                "divide" => NumericBatch::divide,
                _ => return None,
            };
            Step::Binary([left, right], operation)
        }
        ("cast", "numeric_numeric", [value]) => Step::Convert(value),
        ("negate", "numeric", [value]) => Step::Unary(value, NumericBatch::negate),
        ("abs", "numeric", [value]) => Step::Unary(value, NumericBatch::abs),
        (_, "numeric", [value]) => Step::Rescale(value, 0, rounding()?),
        (_, "numeric_int4", [value, scale]) => match *scale.downcast_ref::<Literal>()?.value() {
            ScalarValue::Int32(scale) => Step::Rescale(value, scale?.try_into().ok()?, rounding()?),
            _ => return None,
        },
        _ => return None,
    })
}

/// Any error is left for the second computation to raise.
#[recursive::recursive]
fn numbers_of(expression: &Expression, batch: &RecordBatch) -> Option<NumericBatch> {
    checkpoint().ok()?;
    let of = |operand| numbers_of(operand, batch);
    match step_of(expression) {
        Some(Step::Unary(value, operation)) => operation(&of(value)?),
        Some(Step::Binary([left, right], operation)) => operation(&of(left)?, &of(right)?),
        Some(Step::Rescale(value, scale, rounding)) => of(value)?.rescale(scale, rounding),
        Some(Step::Convert(value)) => of(value),
        None => NumericBatch::of(&match expression.evaluate(batch).ok()? {
            ColumnarValue::Array(values) => values,
            ColumnarValue::Scalar(constant) if constant.is_null() => return None,
            // It may be a key, which this gives a scale.
            ColumnarValue::Scalar(ScalarValue::BinaryView(Some(bytes))) => {
                let short @ Numeric::Short(_) = Numeric::from_bytes(&bytes) else { return None };
                ScalarValue::BinaryView(Some(short.to_bytes())).to_array().ok()?
            }
            ColumnarValue::Scalar(constant) => constant.to_array().ok()?,
        }),
    }
}

/// Of two numerics, one of which is computed. The binder compares their keys.
struct Comparison<'e>([&'e Expression; 2], fn(Ordering) -> bool);

fn comparison_of(expression: &Expression) -> Option<Comparison<'_>> {
    fn beneath(key: &Expression) -> Option<&Expression> {
        match key.downcast_ref::<ScalarFunctionExpr>() {
            Some(call) => call.args().first().filter(|_| call.name() == "key_numeric"),
            None => key.is::<Literal>().then_some(key),
        }
    }
    let comparison = expression.downcast_ref::<BinaryExpr>()?;
    let holds = match comparison.op() {
        Operator::Eq => Ordering::is_eq,
        Operator::NotEq => Ordering::is_ne,
        Operator::Lt => Ordering::is_lt,
        Operator::LtEq => Ordering::is_le,
        Operator::Gt => Ordering::is_gt,
        Operator::GtEq => Ordering::is_ge,
        _ => return None,
    };
    let sides = [beneath(comparison.left())?, beneath(comparison.right())?];
    sides.iter().any(|side| step_of(side).is_some()).then_some(Comparison(sides, holds))
}

/// The same expression, with each largest part of this kind computed as a whole.
pub(super) fn fused(expression: &Expression) -> Result<Expression> {
    let fuse = |part: Expression| {
        Ok(if part.is::<Fused>() {
            Transformed::new(part, false, TreeNodeRecursion::Jump)
        } else if step_of(&part).is_some() || comparison_of(&part).is_some() {
            let fused: Expression = Arc::new(Fused { whole: part, may_pack: false });
            Transformed::new(fused, true, TreeNodeRecursion::Jump)
        } else {
            Transformed::no(part)
        })
    };
    Ok(expression.clone().transform_down(fuse)?.data)
}

/// The argument of a sum, which takes [packed](NumericBatch::into_packed) values too.
pub(crate) fn as_summand(expression: &Expression) -> Expression {
    match step_of(expression) {
        Some(_) => Arc::new(Fused { whole: expression.clone(), may_pack: true }),
        None => expression.clone(),
    }
}

#[derive(Debug, Eq)]
struct Fused {
    whole: Expression,
    may_pack: bool,
}

impl Fused {
    fn at_once(&self, batch: &RecordBatch) -> Option<ArrayRef> {
        let of = |expression| numbers_of(expression, batch);
        match comparison_of(&self.whole) {
            _ if batch.num_rows() == 0 => None,
            Some(Comparison([left, right], holds)) => of(left)?.compare(&of(right)?, holds),
            None if self.may_pack => Some(of(&self.whole)?.into_packed()),
            None => Some(of(&self.whole)?.into_held()),
        }
    }
}

impl PhysicalExpr for Fused {
    fn data_type(&self, schema: &Schema) -> Result<DataType> {
        self.whole.data_type(schema)
    }

    fn nullable(&self, schema: &Schema) -> Result<bool> {
        self.whole.nullable(schema)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        // One of nothing but constants has a single value.
        match self.at_once(batch).filter(|values| values.len() == batch.num_rows()) {
            Some(values) => Ok(ColumnarValue::Array(values)),
            None => self.whole.evaluate(batch),
        }
    }

    fn children(&self) -> Vec<&Expression> {
        vec![&self.whole]
    }

    /// A `CASE` around it renumbers its columns.
    fn with_new_children(self: Arc<Self>, mut children: Vec<Expression>) -> Result<Expression> {
        Ok(Arc::new(Fused { whole: children.remove(0), may_pack: self.may_pack }))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.whole.fmt_sql(formatter)
    }
}

impl PartialEq for Fused {
    fn eq(&self, other: &Fused) -> bool {
        self.whole.eq(&other.whole) && self.may_pack == other.may_pack
    }
}

impl Hash for Fused {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.whole.hash(state);
    }
}

impl fmt::Display for Fused {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.whole.fmt(formatter)
    }
}
