//! The SQL of a feed transaction: one statement for the lines, and then one for the stock.
//!
//! Stock comes last and in order of product, so that hot rows are locked briefly and in one order. The
//! first statement can succeed only once, which is how a retry learns the outcome of a commit in doubt.

use std::collections::BTreeMap;

use super::Change;
use crate::grocery::calendar::TODAY;
use crate::sql::Parameter::{BigInt, Cents, Date, Int};
use crate::sql::Prepared;

/// A statement, and how many rows it must report having changed.
pub struct Write {
    pub statement: Prepared,
    pub rows: u64,
}

impl Change {
    pub fn write_lines(&self) -> Write {
        let store = Int(self.store);
        let statement = match (&self.removed[..], &self.added[..]) {
            ([], lines) => {
                let values = lines.iter().flat_map(|line| {
                    let (sku, quantity) = (Int(line.sku), Int(line.quantity));
                    [
                        store,
                        BigInt(line.receipt),
                        Int(line.line_no),
                        Date(TODAY),
                        sku,
                        quantity,
                        Cents(line.cents),
                    ]
                });
                let text = format!(
                    "INSERT INTO sale_line (store_id, receipt_id, line_no, sold_on, sku, quantity, amount) VALUES {}",
                    placeholders(1, lines.len(), 7)
                );
                Prepared::new(text, values.collect::<Vec<_>>())
            }
            ([old, ..], []) => Prepared::new(
                "DELETE FROM sale_line WHERE store_id = $1 AND receipt_id = $2",
                [store, BigInt(old.receipt)],
            ),
            ([old, ..], [new, ..]) => Prepared::new(
                "UPDATE sale_line SET quantity = $1, amount = $2 \
                 WHERE store_id = $3 AND receipt_id = $4 AND line_no = $5 AND quantity = $6",
                [
                    Int(new.quantity),
                    Cents(new.cents),
                    store,
                    BigInt(old.receipt),
                    Int(old.line_no),
                    Int(old.quantity),
                ],
            ),
        };
        Write { statement, rows: self.added.len().max(self.removed.len()) as u64 }
    }

    pub fn write_stock(&self) -> Option<Write> {
        if !self.adjusts_stock {
            return None;
        }
        let mut sold = BTreeMap::<i32, i32>::new();
        for (sign, line) in self.signed_lines() {
            *sold.entry(line.sku).or_default() += sign as i32 * line.quantity;
        }
        let text = format!(
            "UPDATE stock SET on_hand = stock.on_hand - sold.quantity FROM (VALUES {}) AS sold (sku, quantity) \
             WHERE stock.store_id = $1 AND stock.sku = sold.sku",
            placeholders(2, sold.len(), 2)
        );
        let pairs = sold.iter().flat_map(|(sku, quantity)| [Int(*sku), Int(*quantity)]);
        let values: Vec<_> = [Int(self.store)].into_iter().chain(pairs).collect();
        Some(Write { statement: Prepared::new(text, values), rows: sold.len() as u64 })
    }
}

/// `($1, $2), ($3, $4)` and the like.
fn placeholders(first: usize, rows: usize, columns: usize) -> String {
    use std::fmt::Write;
    let mut text = String::with_capacity(rows * columns * 8);
    for index in 0..rows * columns {
        let before = match index {
            0 => "(",
            _ if index % columns == 0 => "), (",
            _ => ", ",
        };
        write!(text, "{before}${}", first + index).expect("writing to memory cannot fail");
    }
    text + ")"
}
