//! Random tables, rows and filters, drawn from ranges small enough to collide.

use std::ops::Bound;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use understudy_rows::{
    Column, ColumnId, ColumnType, Condition, Filter, Float, Interval, Row, TableId, TableShape,
    Test, Value,
};

use crate::support;

const TYPES: [ColumnType; 14] = [
    ColumnType::Int16,
    ColumnType::Int32,
    ColumnType::Int64,
    ColumnType::Date,
    ColumnType::Time,
    ColumnType::Timestamp,
    ColumnType::TimestampTz,
    ColumnType::Text,
    ColumnType::Bytes,
    ColumnType::Float32,
    ColumnType::Float64,
    ColumnType::Numeric { precision: 9, scale: 2 },
    ColumnType::Numeric { precision: 15, scale: 2 },
    ColumnType::Numeric { precision: 38, scale: 0 },
];

/// The columns that may be in the key or the order. They are never dropped.
pub const FIXED_COLUMNS: usize = 3;

pub fn shape(random: &mut ChaCha8Rng) -> TableShape {
    let types: Vec<_> = (0..=FIXED_COLUMNS).map(|_| *TYPES.choose(random).unwrap()).collect();
    let mut pick = |lists: &[&[usize]]| lists.choose(random).unwrap().to_vec();
    TableShape {
        id: TableId(1),
        columns: support::columns(&types),
        key: pick(&[&[0, 1], &[1, 0]]),
        distribution: pick(&[&[0], &[1], &[0, 1]]),
        spread: None,
        as_of: None,
        order: pick(&[&[], &[0, 1], &[2], &[2, 1]]),
    }
}

pub fn column(random: &mut ChaCha8Rng, id: u32) -> Column {
    let column_type = *[*TYPES.choose(random).unwrap(), ColumnType::Boolean, ColumnType::Interval]
        .choose(random)
        .unwrap();
    Column { id: ColumnId(id), column_type, missing: value(random, column_type, 0.5) }
}

pub fn row(random: &mut ChaCha8Rng, shape: &TableShape) -> Row {
    let null_share = |position| if shape.key.contains(&position) { 0.01 } else { 0.05 };
    (0..)
        .zip(&shape.columns)
        .map(|(position, column)| value(random, column.column_type, null_share(position)))
        .collect()
}

pub fn filter(random: &mut ChaCha8Rng, shape: &TableShape) -> Filter {
    let mut conditions = Vec::new();
    for column in shape.columns.iter().filter(|column| column.column_type != ColumnType::Interval) {
        let mut values: Vec<_> = (0..12).map(|_| value(random, column.column_type, 0.0)).collect();
        let mut bound = |kind: u32| match kind {
            0 => Bound::Included(values.pop().unwrap()),
            1 => Bound::Excluded(values.pop().unwrap()),
            _ => Bound::Unbounded,
        };
        let test = match random.random_range(0..8) {
            0 => Test::Between(bound(random.random_range(0..3)), bound(random.random_range(0..3))),
            1 => Test::one_of(values[..1].to_vec()),
            2 => Test::one_of(values[..random.random_range(0..=12)].to_vec()),
            _ => continue,
        };
        conditions.push(Condition { column: column.id, test });
    }
    Filter { conditions }
}

fn value(random: &mut ChaCha8Rng, column_type: ColumnType, null_share: f64) -> Value {
    let number: i32 = random.random_range(-8..12);
    let text = || {
        format!("{}{number}", "a long prefix\0".repeat([0, 2, 10][number.rem_euclid(3) as usize]))
    };
    match column_type {
        _ if random.random_bool(null_share) => Value::Null,
        ColumnType::Boolean => Value::Boolean(number > 0),
        ColumnType::Float32 | ColumnType::Float64 if number == 11 => Value::Float(Float(f64::NAN)),
        ColumnType::Float32 | ColumnType::Float64 => Value::Float(Float(f64::from(number) / 2.0)),
        ColumnType::Numeric { precision, .. } => {
            Value::Numeric(i128::from(number) * 10_i128.pow(u32::from(precision) - 2))
        }
        ColumnType::Text => Value::Text(text()),
        ColumnType::Bytes => Value::Bytes(text().into()),
        ColumnType::Interval => {
            Value::Interval(Interval { months: number, days: -number, nanoseconds: number.into() })
        }
        ColumnType::Int64 if number.abs() == 8 => {
            Value::Integer(if number < 0 { i64::MIN } else { i64::MAX })
        }
        _ => Value::Integer(i64::from(number) * 100),
    }
}
