//! From SQL conditions to the [`Filter`]s that storage understands.
//!
//! A filter may pass more rows than the condition that it came from, and never fewer. When it
//! passes exactly the same rows the query engine need not evaluate the condition again, nor even
//! read its column.

use std::ops::Bound::{self, Excluded, Included, Unbounded};

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, Operator};
use understudy_rows::{Column, ColumnId, ColumnType, Condition, Filter, Float, Test, Value};

use crate::planning::{StoredTable, time_ranges};

const NANOSECONDS_PER_DAY: i128 = 86_400_000_000_000;

/// A filter that passes every row of `table` that meets all the `conditions`.
pub fn filter_of<'e>(
    table: &StoredTable,
    conditions: impl IntoIterator<Item = &'e Expr>,
) -> Filter {
    let mut filter = Filter::default();
    for condition in
        conditions.into_iter().flat_map(|condition| translate(table, condition).conditions)
    {
        add_condition(&mut filter, condition);
    }
    filter
}

/// The condition `column operator value`, if storage can test it.
pub(super) fn comparison(
    column: &Column,
    operator: Operator,
    value: &ScalarValue,
) -> Option<Condition> {
    Operand { column: column.id, column_type: column.column_type }.compare(operator, value)
}

/// Adds a condition, keeping to one for each column.
pub(crate) fn add_condition(filter: &mut Filter, condition: Condition) {
    let Some(known) = filter.conditions.iter_mut().find(|known| known.column == condition.column)
    else {
        return filter.conditions.push(condition);
    };
    known.test = match (&known.test, &condition.test) {
        (Test::OneOf(values), other) | (other, Test::OneOf(values)) => {
            Test::OneOf(values.iter().filter(|value| other.passes(value)).cloned().collect())
        }
        (Test::Between(low, high), Test::Between(other_low, other_high)) => {
            between(tighter(low, other_low, Value::gt), tighter(high, other_high, Value::lt))
        }
    };
}

/// A range of one value becomes an equality, as it does in an optimizer that knows the bounds. A
/// generic plan would otherwise seem the worse, and be rejected for all values. Equal floats or
/// intervals may be stored differently, so those are left alone.
fn between(low: Bound<Value>, high: Bound<Value>) -> Test {
    match low {
        Included(only @ (Value::Integer(_) | Value::Numeric(_) | Value::Text(_)))
            if high.as_ref() == Included(&only) =>
        {
            Test::OneOf(vec![only])
        }
        low => Test::Between(low, high),
    }
}

fn tighter(
    one: &Bound<Value>,
    other: &Bound<Value>,
    inside: fn(&Value, &Value) -> bool,
) -> Bound<Value> {
    match (one, other) {
        (Unbounded, bound) | (bound, Unbounded) => bound.clone(),
        (Excluded(ours), Included(theirs)) if ours == theirs => one.clone(),
        (Included(ours) | Excluded(ours), Included(theirs) | Excluded(theirs)) => {
            if inside(ours, theirs) { one } else { other }.clone()
        }
    }
}

#[derive(Default)]
pub(crate) struct Translation {
    pub conditions: Vec<Condition>,
    pub exact: bool,
}

pub(crate) fn translate(table: &StoredTable, condition: &Expr) -> Translation {
    let compare = |left: &Expr, operator: Operator, right: &Expr| {
        let Some(operand) = Operand::of(table, left) else {
            let range = time_ranges::condition(table, left, operator, literal(right)?)?;
            return Some(Translation { conditions: vec![range], exact: false });
        };
        Some(operand.compare(operator, literal(right)?)?.into())
    };
    let translation = match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            Some(both(translate(table, left), translate(table, right)))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            Some(either(translate(table, left), translate(table, right)))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            compare(left, *op, right).or_else(|| compare(right, op.swap()?, left))
        }
        Expr::Between(Between { expr, negated: false, low, high }) => Some(both(
            compare(expr, Operator::GtEq, low).unwrap_or_default(),
            compare(expr, Operator::LtEq, high).unwrap_or_default(),
        )),
        Expr::InList(InList { expr, list, negated: false }) => {
            Operand::of(table, expr).and_then(|operand| operand.one_of(list)).map(Translation::from)
        }
        Expr::Column(_) => compare(condition, Operator::Eq, &Expr::Literal(true.into(), None)),
        Expr::Not(negated) => compare(negated, Operator::Eq, &Expr::Literal(false.into(), None)),
        _ => None,
    };
    translation.unwrap_or_default()
}

impl From<Condition> for Translation {
    fn from(condition: Condition) -> Translation {
        Translation { conditions: vec![condition], exact: true }
    }
}

fn both(mut one: Translation, other: Translation) -> Translation {
    one.conditions.extend(other.conditions);
    Translation { conditions: one.conditions, exact: one.exact && other.exact }
}

/// What survives a disjunction is the columns for which both sides list values.
fn either(one: Translation, other: Translation) -> Translation {
    let united = |ours: &Condition| {
        other.conditions.iter().find_map(|theirs| match (&ours.test, &theirs.test) {
            (Test::OneOf(some), Test::OneOf(more)) if ours.column == theirs.column => {
                Some(Condition {
                    column: ours.column,
                    test: Test::one_of([&some[..], more].concat()),
                })
            }
            _ => None,
        })
    };
    let conditions: Vec<_> = one.conditions.iter().filter_map(united).collect();
    let simple = |side: &Translation| side.exact && side.conditions.len() == 1;
    Translation { exact: simple(&one) && simple(&other) && conditions.len() == 1, conditions }
}

fn literal(expr: &Expr) -> Option<&ScalarValue> {
    match expr {
        Expr::Literal(value, _) => Some(value),
        _ => None,
    }
}

/// A column, perhaps under a cast that loses nothing.
struct Operand {
    column: ColumnId,
    column_type: ColumnType,
}

/// Where a literal falls among the values that a column can hold.
enum Position {
    At(Value),
    JustAbove(Value),
    Nowhere,
}

impl Operand {
    fn of(table: &StoredTable, expr: &Expr) -> Option<Operand> {
        match expr {
            Expr::Column(column) => {
                let column = table.column_named(&column.name)?;
                Some(Operand { column: column.id, column_type: column.column_type })
            }
            Expr::Cast(cast) if matches!(*cast.expr, Expr::Column(_)) => {
                Operand::of(table, &cast.expr).filter(|operand| {
                    loses_nothing(&operand.column_type.arrow(), cast.field.data_type())
                })
            }
            _ => None,
        }
    }

    fn compare(&self, operator: Operator, literal: &ScalarValue) -> Option<Condition> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq};
        let test = match (operator, self.position(literal)?) {
            (Eq, Position::At(value)) => Test::OneOf(vec![value]),
            (Eq, Position::JustAbove(_)) | (Eq | Lt | LtEq | Gt | GtEq, Position::Nowhere) => {
                Test::OneOf(vec![])
            }
            (Lt, Position::At(value)) => Test::Between(Unbounded, Excluded(value)),
            (LtEq, Position::At(value)) | (Lt | LtEq, Position::JustAbove(value)) => {
                Test::Between(Unbounded, Included(value))
            }
            (GtEq, Position::At(value)) => Test::Between(Included(value), Unbounded),
            (Gt, Position::At(value)) | (Gt | GtEq, Position::JustAbove(value)) => {
                Test::Between(Excluded(value), Unbounded)
            }
            _ => return None,
        };
        Some(Condition { column: self.column, test })
    }

    fn one_of(&self, list: &[Expr]) -> Option<Condition> {
        let mut values = Vec::with_capacity(list.len());
        for item in list {
            if let Position::At(value) = self.position(literal(item)?)? {
                values.push(value);
            }
        }
        Some(Condition { column: self.column, test: Test::one_of(values) })
    }

    fn position(&self, literal: &ScalarValue) -> Option<Position> {
        use ColumnType as Stored;
        use ScalarValue as Given;
        Some(Position::At(match (self.column_type, literal) {
            _ if literal.is_null() => return Some(Position::Nowhere),
            (Stored::Boolean, Given::Boolean(boolean)) => Value::Boolean((*boolean)?),
            (Stored::Float32, Given::Float32(float)) => Value::Float(Float((*float)?.into())),
            (Stored::Float64, Given::Float64(float)) => Value::Float(Float((*float)?)),
            (Stored::Text, text) => Value::Text(text.try_as_str()??.to_owned()),
            (Stored::Bytes, Given::Binary(bytes) | Given::BinaryView(bytes)) => {
                Value::Bytes(bytes.clone()?)
            }
            (Stored::Time, Given::Time64Microsecond(time)) => Value::Integer((*time)?),
            _ => return self.position_on_scale(literal),
        }))
    }

    /// For exact numbers and instants, where the literal may be finer than the column.
    fn position_on_scale(&self, literal: &ScalarValue) -> Option<Position> {
        let (scale, column_unit) = unit_of(&self.column_type.arrow())?;
        let (literal_scale, literal_unit) = unit_of(&literal.data_type())?;
        if scale != literal_scale {
            return None;
        }
        let count = match *literal {
            ScalarValue::Int16(count) => count?.into(),
            ScalarValue::Int32(count) | ScalarValue::Date32(count) => count?.into(),
            ScalarValue::Int64(count)
            | ScalarValue::TimestampMicrosecond(count, _)
            | ScalarValue::TimestampNanosecond(count, _) => count?.into(),
            ScalarValue::Decimal128(count, ..) => count?,
            _ => return None,
        };
        let (whole, rest) = if literal_unit >= column_unit {
            (count.checked_mul(literal_unit / column_unit)?, 0)
        } else {
            (
                count.div_euclid(column_unit / literal_unit),
                count.rem_euclid(column_unit / literal_unit),
            )
        };
        // Storage may build arrays of the column's type from these values, so they must fit it.
        let value = match self.column_type {
            ColumnType::Numeric { .. } => Value::Numeric(whole),
            ColumnType::Int16 => Value::Integer(i16::try_from(whole).ok()?.into()),
            ColumnType::Int32 | ColumnType::Date => {
                Value::Integer(i32::try_from(whole).ok()?.into())
            }
            _ => Value::Integer(whole.try_into().ok()?),
        };
        Some(if rest == 0 { Position::At(value) } else { Position::JustAbove(value) })
    }
}

#[derive(PartialEq)]
enum Scale {
    Number,
    LocalTime,
    Instant,
}

/// What a type measures, and the size of its step. Of two steps on one scale, one divides the
/// other.
fn unit_of(data_type: &DataType) -> Option<(Scale, i128)> {
    const FINEST_SCALE: i8 = 38;
    let number =
        |scale: i8| 10_i128.checked_pow(u32::try_from(FINEST_SCALE.checked_sub(scale)?).ok()?);
    let time = |zoned: bool| if zoned { Scale::Instant } else { Scale::LocalTime };
    Some(match data_type {
        DataType::Int16 | DataType::Int32 | DataType::Int64 => (Scale::Number, number(0)?),
        DataType::Decimal128(_, scale) => (Scale::Number, number(*scale)?),
        DataType::Date32 => (Scale::LocalTime, NANOSECONDS_PER_DAY),
        DataType::Timestamp(TimeUnit::Microsecond, zone) => (time(zone.is_some()), 1_000),
        DataType::Timestamp(TimeUnit::Nanosecond, zone) => (time(zone.is_some()), 1),
        _ => return None,
    })
}

fn loses_nothing(from: &DataType, to: &DataType) -> bool {
    let whole_digits = |data_type: &DataType| match *data_type {
        DataType::Int16 => 5,
        DataType::Int32 => 10,
        DataType::Int64 => 19,
        DataType::Decimal128(precision, scale) => i16::from(precision) - i16::from(scale),
        _ => 0,
    };
    match (unit_of(from), unit_of(to)) {
        (Some((from_scale, from_unit)), Some((to_scale, to_unit))) => {
            let room = whole_digits(to) - whole_digits(from);
            // An integer type holds only some of the numbers with as many digits as its greatest.
            from_scale == to_scale && to_unit <= from_unit && room >= i16::from(to.is_integer())
        }
        _ => from == &DataType::Utf8View && to == &DataType::Utf8,
    }
}
