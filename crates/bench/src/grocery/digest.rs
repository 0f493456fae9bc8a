//! Row digests: numbers that stand for whole rows, so that their sum changes if any one row does.
//!
//! The tables' digests use only arithmetic that any server can do. Each multiplies a function of
//! the key by a function of the values, so values that swap rows change the sum too.

use crate::grocery::history::Line;
use crate::random::hash;
use crate::totals::Totals;

const PRIME: i64 = 1_000_000_007;

fn product(key: i64, values: i64) -> i64 {
    (key % PRIME + 1) * (values % PRIME + 1) % PRIME
}

fn product_sql(key: &str, values: &str) -> String {
    format!("sum((({key}) % {PRIME} + 1) * (({values}) % {PRIME} + 1) % {PRIME})")
}

pub fn sale_line(store: i32, line: &Line) -> i64 {
    product(
        line.receipt * 1009 + i64::from(store) * 7919 + i64::from(line.line_no),
        i64::from(line.sku) * 1_000_003 + i64::from(line.quantity) * 20_011 + i64::from(line.cents),
    )
}

pub fn sale_line_sql() -> String {
    product_sql(
        "receipt_id * 1009 + CAST(store_id AS bigint) * 7919 + line_no",
        "CAST(sku AS bigint) * 1000003 + quantity * 20011 + CAST(amount * 100 AS bigint)",
    )
}

pub fn stock(sku: i32, aisle: i32, on_hand: i64) -> i64 {
    product(i64::from(sku) * 1_000_003, on_hand * 101 + i64::from(aisle))
}

pub fn stock_sql() -> String {
    product_sql("CAST(sku AS bigint) * 1000003", "CAST(on_hand AS bigint) * 101 + aisle")
}

pub fn summary(store: i32, sold: Totals) -> i64 {
    product(
        i64::from(store) * 1_000_003,
        sold.lines() * 1_000_003 + sold.quantity() * 20_011 + sold.cents(),
    )
}

pub fn summary_sql() -> String {
    product_sql(
        "CAST(store_id AS bigint) * 1000003",
        "line_count * 1000003 + quantity * 20011 + CAST(amount * 100 AS bigint)",
    )
}

/// A line's part in the one row that stands for its receipt. The hash is short so that sums of it
/// are exact.
pub fn receipt_line(line_no: i64, sku: i64, quantity: i64, cents: i64) -> Totals {
    Totals([
        1,
        quantity,
        (hash([line_no, sku, quantity, cents].map(|number| number as u64)) >> 16) as i64,
    ])
}

pub fn of_receipt_line(line: &Line) -> Totals {
    receipt_line(line.line_no.into(), line.sku.into(), line.quantity.into(), line.cents.into())
}

pub fn text(text: &str) -> i64 {
    (text.bytes().fold(0, |state, byte| hash([state, byte.into()])) >> 16) as i64
}
