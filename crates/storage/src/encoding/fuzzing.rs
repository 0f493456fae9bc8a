//! Columns that call for every encoding, and an entry point through which the fuzzer reaches their
//! decoders.

use arrow::array::ArrayRef;
use bytes::Bytes;
use understudy_rows::{ColumnType, Float, Interval, Value, array_of};
use xxhash_rust::xxh3::xxh3_64;

use super::{ColumnWriter, Input, Shape, StoredColumn};
use crate::key::put_number;
use crate::store::DecodeResult;

pub(super) const TYPES: [ColumnType; 12] = [
    ColumnType::Boolean,
    ColumnType::Int16,
    ColumnType::Int32,
    ColumnType::Int64,
    ColumnType::Date,
    ColumnType::TimestampTz,
    ColumnType::Numeric { precision: 38, scale: 2 },
    ColumnType::Float32,
    ColumnType::Float64,
    ColumnType::Interval,
    ColumnType::Text,
    ColumnType::Bytes,
];

pub(super) fn noise(row: i64) -> i64 {
    xxh3_64(&row.to_le_bytes()) as i64
}

/// Gives the integer from which a row's value is made.
type Pattern = fn(i64) -> i64;

pub(super) const PATTERNS: [(&str, Pattern); 13] = [
    ("constant", |_| -7),
    ("narrow", |row| 1000 + noise(row).rem_euclid(6)),
    ("medium", |row| noise(row) % 30_000),
    ("wide", |row| noise(row) >> 40),
    ("full", noise),
    ("extremes", |row| [i64::MIN, i64::MAX, 0][noise(row).rem_euclid(3) as usize]),
    ("multiples", |row| noise(row) % 100 * 1_000_000),
    ("counting", |row| row),
    ("ascending", |row| row * 20 + noise(row).rem_euclid(20)),
    ("sawtooth", |row| row % 700 * 999 + noise(row).rem_euclid(5)),
    ("runs", |row| noise((row + noise(row / 40).rem_euclid(9)) / 9) >> 30),
    ("outliers", |row| if noise(row) % 97 == 0 { (noise(row) >> 2).abs() } else { row % 8 }),
    ("few", |row| noise(noise(row) % 9) >> 20),
];

/// `rows` values, of which about one in `null_period` is null, unless that is zero.
pub(super) fn sample(
    column_type: ColumnType,
    pattern: Pattern,
    rows: usize,
    null_period: i64,
) -> ArrayRef {
    let value = |row: i64| match (pattern(row), column_type) {
        _ if noise(!row).checked_rem(null_period) == Some(0) => Value::Null,
        (it, ColumnType::Boolean) => Value::Boolean(it % 2 == 0),
        (it, ColumnType::Int16) => Value::Integer((it as i16).into()),
        (it, ColumnType::Int32 | ColumnType::Date) => Value::Integer((it as i32).into()),
        (it, ColumnType::Numeric { .. }) => Value::Numeric(i128::from(it) * 3),
        (i64::MIN, ColumnType::Float32 | ColumnType::Float64) => Value::Float(Float(-0.0)),
        (i64::MAX, ColumnType::Float32 | ColumnType::Float64) => Value::Float(Float(f64::NAN)),
        (it, ColumnType::Float32 | ColumnType::Float64) => Value::Float(Float(it as f64 / 100.0)),
        (it, ColumnType::Interval) => {
            Value::Interval(Interval { months: (it >> 9) as _, days: !it as _, nanoseconds: it })
        }
        (0, ColumnType::Text) => Value::Text(String::new()),
        (it, ColumnType::Text) => Value::Text(format!("{it} é€ ").repeat(1 + (it > 2000) as usize)),
        (it, ColumnType::Bytes) => Value::Bytes([[0xff; 8], it.to_le_bytes()].concat()),
        (it, _) => Value::Integer(it),
    };
    array_of(column_type, &Vec::from_iter((0..rows as i64).map(value))).expect("the values fit")
}

/// The input of [`block`] for an array: the number of its type, its length, and its encoding.
pub(super) fn encode(column_type: ColumnType, array: &ArrayRef) -> Vec<u8> {
    let mut bytes =
        Vec::from_iter(TYPES.iter().position(|it| *it == column_type).map(|it| it as _));
    put_number(array.len() as u64, &mut bytes);
    ColumnWriter::new(1000).write(array, &mut bytes);
    bytes
}

pub(super) fn decode(bytes: &[u8]) -> DecodeResult<StoredColumn> {
    let mut input = Input::new(Bytes::copy_from_slice(bytes));
    let (column_type, rows) = (TYPES[input.count(TYPES.len() - 1)?], input.count(4096)?);
    StoredColumn::read(&mut input, column_type, rows.max(1))
}

/// Inputs for [`block`], from which the fuzzer starts.
pub fn blocks() -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    for (column_type, (_, pattern)) in TYPES.iter().flat_map(|&it| PATTERNS.map(|of| (it, of))) {
        for (rows, null_period) in [(70, 5), (1100, 0)] {
            all.push(encode(column_type, &sample(column_type, pattern, rows, null_period)));
        }
    }
    all
}

/// Reads `bytes` as one column of a block, and then uses that in every way. It must never panic.
pub fn block(bytes: &[u8]) {
    let Ok(column) = decode(bytes) else { return };
    let rows = column.len();
    for array in [column.slice(0..rows), column.slice(rows / 3..rows)].into_iter().flatten() {
        if matches!(column.column_type, ColumnType::Text | ColumnType::Bytes) {
            array.to_data().validate_full().expect("a decoder makes only sound arrays");
        }
    }
    for stride in [2, 100] {
        _ = column.take(&Vec::from_iter((0..rows as u32).step_by(stride)));
    }
    _ = column.value(rows - 1);
    if let Shape::Integers(integers) | Shape::Dictionary { codes: integers, .. } = column.shape() {
        integers.between(rows / 2..rows, -3, 1002);
        integers.partition_point(0..rows, |value| value < 1002);
    }
}
