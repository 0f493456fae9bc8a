//! Comparing the tables, once nothing is changing them, with the data loaded plus the commit log.
//!
//! The server reduces each day or store to a count, a total and a sum of row digests, so a hundred
//! million rows are compared by one scan, and a difference says where to look.

use std::collections::BTreeSet;

use foldhash::HashMap;

use crate::connection::Connection;
use crate::error::{BenchError, Failure};
use crate::feed::Change;
use crate::grocery::calendar::{DAYS, FIRST_KEPT, MERGED, TODAY};
use crate::grocery::schema::Table;
use crate::grocery::sums::DataSet;
use crate::grocery::{digest, region};
use crate::query::answer::Cell::{Category, Date, Money, Number, Region, Text};
use crate::query::answer::Shape;
use crate::record::{Commit, Work};
use crate::totals::{Rows, Totals, grouped};

/// One sentence for each group of rows that is not as it should be.
pub async fn differences(
    connection: &mut Connection,
    data: &DataSet,
    commit_log: &[Commit],
    table: Table,
) -> Result<Vec<String>, BenchError> {
    let (sql, shape) = reduction(table);
    let reply = connection
        .query_text(&sql)
        .await
        .map_err(BenchError::sql(format!("read back {}", table.name())))?;
    Ok(compare(table, &expected(data, commit_log, table), shape.read(&reply)))
}

fn reduction(table: Table) -> (String, Shape) {
    let by = |key: &str, total: &str, digest: String| {
        format!(
            "SELECT {key}, count(*), sum({total}), {digest} FROM {} GROUP BY {key} ORDER BY {key}",
            table.name()
        )
    };
    let (sql, cells): (_, &[_]) = match table {
        Table::Store => (
            "SELECT store_id, name, region FROM store ORDER BY store_id".into(),
            &[Number, Text, Region],
        ),
        Table::Product => (
            "SELECT sku, name, category, price FROM product ORDER BY sku".into(),
            &[Number, Text, Category, Money],
        ),
        Table::SaleLine => {
            (by("sold_on", "amount", digest::sale_line_sql()), &[Date, Number, Money, Number])
        }
        Table::DailySummary => {
            (by("sold_on", "amount", digest::summary_sql()), &[Date, Number, Money, Number])
        }
        Table::Stock => (by("store_id", "on_hand", digest::stock_sql()), &[Number; 4]),
        Table::Delivery => {
            (by("store_id", "quantity", "sum(CAST(sku AS bigint) * quantity)".into()), &[Number; 4])
        }
    };
    (sql, Shape::Grouped(cells))
}

pub(super) fn compare(table: Table, expected: &Rows, stored: Result<Rows, Failure>) -> Vec<String> {
    let stored = match stored {
        Ok(stored) => stored,
        Err(failure) => return vec![format!("table {}: {failure}", table.name())],
    };
    let keys: BTreeSet<&i64> = expected.keys().chain(stored.keys()).collect();
    let difference = |key| {
        let [stored, expected] =
            [&stored, expected].map(|rows| rows.get(key).copied().unwrap_or_default().0);
        (stored != expected).then(|| {
            format!(
                "table {}, group {key}: found {stored:?}, but {expected:?} was acknowledged",
                table.name()
            )
        })
    };
    keys.into_iter().filter_map(difference).collect()
}

pub(super) fn expected(data: &DataSet, commit_log: &[Commit], table: Table) -> Rows {
    let grocery = &data.grocery;
    let batch_committed = commit_log.iter().any(|commit| matches!(commit.work, Work::Batch));
    let changes = commit_log.iter().filter_map(|commit| {
        if let Work::Feed(change) = &commit.work { Some(change) } else { None }
    });
    let by_store = |row: &dyn Fn(i32, i32) -> Totals| {
        let originals = 1..=grocery.size.district_stores();
        let originals: Vec<Totals> = originals
            .map(|store| grocery.skus_of(store).into_iter().map(|sku| row(store, sku)).sum())
            .collect();
        grouped(grocery.stores().zip(originals.into_iter().cycle()))
    };
    match table {
        Table::Store => {
            grouped(grocery.stores().map(|id| {
                (id, Totals([digest::text(&format!("Store {id}")), region(id).into(), 0]))
            }))
        }
        Table::Product => grouped(grocery.skus().map(|sku| {
            let (name, product) = (digest::text(&grocery.product_name(sku)), grocery.product(sku));
            (sku, Totals([name, product.category.into(), product.price_cents.into()]))
        })),
        Table::SaleLine => {
            let history = (if batch_committed { FIRST_KEPT } else { 0 }..DAYS).map(|day| {
                let sums = data.day(day);
                (day, Totals([sums.chain().lines(), sums.chain().cents(), sums.digest]))
            });
            let fed = |change: &Change| -> Totals {
                let row =
                    |(sign, line)| Totals([1, 0, digest::sale_line(change.store, line)]) * sign;
                let cents =
                    change.signed_lines().map(|(sign, line)| sign * i64::from(line.cents)).sum();
                change.signed_lines().map(row).sum::<Totals>() + Totals([0, cents, 0])
            };
            grouped(history.chain([(TODAY, changes.map(fed).sum())]))
        }
        Table::Stock => {
            let mut sold: HashMap<(i32, i32), i64> = HashMap::default();
            for change in changes.filter(|change| change.adjusts_stock) {
                for (sign, line) in change.signed_lines() {
                    *sold.entry((change.store, line.sku)).or_default() +=
                        sign * i64::from(line.quantity);
                }
            }
            let row = |store, sku, sold: i64| {
                let stock = grocery.stock(store, sku);
                let delivered = if batch_committed { stock.delivery } else { 0 };
                let on_hand = i64::from(stock.on_hand + delivered) - sold;
                Totals([1, on_hand, digest::stock(sku, stock.aisle, on_hand)])
            };
            let sales = sold.into_iter().map(|((store, sku), sold)| {
                (store.into(), row(store, sku, sold) - row(store, sku, 0))
            });
            grouped(by_store(&|store, sku| row(store, sku, 0)).into_iter().chain(sales))
        }
        Table::Delivery => by_store(&|store, sku| {
            let quantity = i64::from(grocery.stock(store, sku).delivery);
            Totals([1, quantity, i64::from(sku) * quantity])
        }),
        Table::DailySummary => grouped((0..DAYS).flat_map(|day| {
            grocery.stores().filter_map(move |store| {
                let is_merged = batch_committed && MERGED.contains(&day);
                let sold = if is_merged {
                    data.day(day).store(store)
                } else {
                    data.loaded_summary(day, store)
                };
                (sold.lines() > 0)
                    .then(|| (day, Totals([1, sold.cents(), digest::summary(store, sold)])))
            })
        })),
    }
}
