//! The SQL of a feed transaction: one statement for the lines, and then one for the stock.
//!
//! Stock comes last and in order of product, so that hot rows are locked briefly and in one order.
//! The first statement can succeed only once, which is how a retry learns the outcome of a commit
//! in doubt.

use std::collections::BTreeMap;
use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;

use super::Change;
use crate::connection::Connection;
use crate::error::Failure;
use crate::feed::FeedStyle;
use crate::grocery::calendar::{TODAY, date};
use crate::grocery::history::Line;
use crate::sql::Parameter::{BigInt, Cents, Date, Int};
use crate::sql::{Money, Prepared};

/// A statement, and how many rows it must report having changed.
pub struct Write {
    statement: Statement,
    pub rows: u64,
}

enum Statement {
    Prepared(Prepared),
    Text(String),
    /// Sale lines, as CSV.
    Copy(Bytes),
}

impl Write {
    fn new(statement: Prepared, style: FeedStyle, rows: usize) -> Write {
        let statement = match style {
            FeedStyle::Prepared | FeedStyle::Pipelined => Statement::Prepared(statement),
            _ => Statement::Text(statement.with_values_written_in()),
        };
        Write { statement, rows: rows as u64 }
    }

    pub fn prepared(&self) -> Option<&Prepared> {
        if let Statement::Prepared(prepared) = &self.statement { Some(prepared) } else { None }
    }

    /// Returns the number of rows changed.
    pub async fn send(&self, connection: &mut Connection) -> Result<u64, Failure> {
        match &self.statement {
            Statement::Prepared(prepared) => connection.execute(prepared).await,
            Statement::Text(text) => connection.command(text).await,
            Statement::Copy(lines) => {
                let copy = "COPY sale_line FROM STDIN (FORMAT csv)";
                let mut sink = pin!(connection.client().await?.copy_in(copy).await?);
                sink.send(lines.clone()).await?;
                Ok(sink.finish().await?)
            }
        }
    }
}

impl Change {
    pub fn write_lines(&self, style: FeedStyle) -> Write {
        let store = Int(self.store);
        let statement = match (&self.removed[..], &self.added[..]) {
            ([], lines) if style == FeedStyle::Copy => {
                let (store, today) = (self.store, date(TODAY));
                let csv =
                    lines.iter().map(|&Line { receipt, line_no, sku, quantity, cents, .. }| {
                        format!(
                            "{store},{receipt},{line_no},{today},{sku},{quantity},{}\n",
                            Money(cents.into())
                        )
                    });
                return Write {
                    statement: Statement::Copy(String::from_iter(csv).into()),
                    rows: lines.len() as u64,
                };
            }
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
                    "INSERT INTO sale_line (store_id, receipt_id, line_no, sold_on, sku, \
                     quantity, amount) VALUES {}{}",
                    placeholders(1, lines.len(), 7),
                    if style == FeedStyle::Upsert { " ON CONFLICT DO NOTHING" } else { "" }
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
        Write::new(statement, style, self.added.len().max(self.removed.len()))
    }

    pub fn write_stock(&self, style: FeedStyle) -> Option<Write> {
        if !self.adjusts_stock {
            return None;
        }
        let mut sold = BTreeMap::<i32, i32>::new();
        for (sign, line) in self.signed_lines() {
            *sold.entry(line.sku).or_default() += sign as i32 * line.quantity;
        }
        if style == FeedStyle::Upsert {
            let text = format!(
                "INSERT INTO stock (store_id, sku, aisle, on_hand) \
                 VALUES {} ON CONFLICT (store_id, sku) DO UPDATE \
                 SET on_hand = stock.on_hand + excluded.on_hand",
                placeholders(1, sold.len(), 4)
            );
            let rows =
                sold.iter().flat_map(|(sku, quantity)| [self.store, *sku, 0, -quantity].map(Int));
            return Some(Write::new(Prepared::new(text, Vec::from_iter(rows)), style, sold.len()));
        }
        let text = format!(
            "UPDATE stock SET on_hand = stock.on_hand - sold.quantity \
             FROM (VALUES {}) AS sold (sku, quantity) \
             WHERE stock.store_id = $1 AND stock.sku = sold.sku",
            placeholders(2, sold.len(), 2)
        );
        let pairs = sold.iter().flat_map(|(sku, quantity)| [Int(*sku), Int(*quantity)]);
        let values: Vec<_> = [Int(self.store)].into_iter().chain(pairs).collect();
        Some(Write::new(Prepared::new(text, values), style, sold.len()))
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
