//! The SQL of each query, the same for every server.
//!
//! Dashboards are prepared, as an application's would be. Reports and ad hoc queries arrive as text
//! with their values written in, as they do from analysts' tools.

use super::Query;
use super::answer::Cell::{Category, Date, Money, Number, Region, Text};
use super::answer::Shape;
use crate::grocery::CATEGORIES;
use crate::grocery::calendar::{FIRST_KEPT, MERGED, Period, TODAY, date};
use crate::sql::Parameter::{self, BigInt, Int};
use crate::sql::Prepared;

const TOTALS: &str = "count(*), sum(l.quantity), sum(l.amount)";
const WITH_STORE: &str = "JOIN store s ON s.store_id = l.store_id";
const WITH_PRODUCT: &str = "JOIN product p ON p.sku = l.sku";

pub enum Sql {
    Prepared(Prepared),
    Text(String),
    /// Fills a table called [`SCRATCH`] and then reads it. The sender gives the table a name of its
    /// own.
    Scratch {
        fill: String,
        read: String,
    },
}

pub const SCRATCH: &str = "{scratch}";

/// One query for each statement that dashboards use, for a new connection to prepare.
pub fn dashboard_statements() -> Vec<Prepared> {
    let examples = [
        Query::Receipt { store: 1, receipt: 1 },
        Query::StockLevel { store: 1, sku: 1 },
        Query::StoreDays { store: 1, period: Period::ending(TODAY, 1) },
        Query::ProductToday { sku: 1 },
        Query::ChainToday,
    ];
    let prepared = |query: Query| {
        if let Sql::Prepared(prepared) = query.sql() { Some(prepared) } else { None }
    };
    examples.into_iter().filter_map(prepared).collect()
}

impl Query {
    pub fn sql(&self) -> Sql {
        let prepared =
            |text: String, parameters: &[Parameter]| Sql::Prepared(Prepared::new(text, parameters));
        match *self {
            Self::Receipt { store, receipt } => prepared(
                "SELECT line_no, sku, quantity, amount FROM sale_line \
                 WHERE store_id = $1 AND receipt_id = $2 ORDER BY line_no"
                    .into(),
                &[Int(store), BigInt(receipt)],
            ),
            Self::StockLevel { store, sku } => prepared(
                "SELECT aisle, on_hand FROM stock WHERE store_id = $1 AND sku = $2".into(),
                &[Int(store), Int(sku)],
            ),
            Self::StoreDays { store, period } => prepared(
                format!(
                    "SELECT l.sold_on, {TOTALS} FROM sale_line l WHERE l.store_id = $1 \
                     AND l.sold_on BETWEEN $2 AND $3 GROUP BY l.sold_on ORDER BY l.sold_on"
                ),
                &[Int(store), Parameter::Date(period.first), Parameter::Date(period.last)],
            ),
            Self::ProductToday { sku } => prepared(
                format!(
                    "SELECT s.region, {TOTALS} FROM sale_line l {WITH_STORE} \
                     WHERE l.sold_on = $1 AND l.sku = $2 GROUP BY s.region ORDER BY s.region"
                ),
                &[Parameter::Date(TODAY), Int(sku)],
            ),
            Self::ChainToday => prepared(
                format!(
                    "SELECT s.region, {TOTALS} FROM sale_line l {WITH_STORE} \
                     WHERE l.sold_on = $1 GROUP BY s.region ORDER BY s.region"
                ),
                &[Parameter::Date(TODAY)],
            ),

            Self::Categories { period } => Sql::Text(format!(
                "SELECT p.category, {TOTALS} FROM sale_line l {WITH_PRODUCT} \
                 WHERE {} GROUP BY p.category ORDER BY p.category",
                during(period)
            )),
            Self::CategoryByRegion { category, period } => Sql::Text(format!(
                "SELECT s.region, {TOTALS} FROM sale_line l {WITH_PRODUCT} {WITH_STORE} \
                 WHERE p.category = '{}' AND {} GROUP BY s.region ORDER BY s.region",
                CATEGORIES[category as usize],
                during(period)
            )),
            Self::BestSellers { store, period } => Sql::Text(format!(
                "SELECT p.name, sum(l.quantity) AS units, sum(l.amount) AS takings \
                 FROM sale_line l {WITH_PRODUCT} WHERE l.store_id = {store} AND {} \
                 GROUP BY p.sku, p.name ORDER BY takings DESC, p.sku LIMIT 10",
                during(period)
            )),
            Self::Extremes { sku } => Sql::Text(format!(
                "SELECT coalesce(min(l.amount), -1), coalesce(max(l.amount), -1) \
                 FROM sale_line l WHERE l.sku = {sku} AND {}",
                during(Period::ending(TODAY - 1, 1))
            )),
            Self::Summaries { period } => Sql::Text(format!(
                "SELECT s.region, sum(l.line_count), sum(l.quantity), sum(l.amount) \
                 FROM daily_summary l {WITH_STORE} WHERE {} GROUP BY s.region ORDER BY s.region",
                during(period)
            )),
            Self::Reconciliation { store } => Sql::Text(format!(
                "SELECT sold.line_count, sold.units, held.units \
                 FROM (SELECT count(*) AS line_count, coalesce(sum(quantity), 0) AS units \
                 FROM sale_line WHERE store_id = {store} AND sold_on = DATE '{}') sold \
                 CROSS JOIN (SELECT sum(on_hand) AS units FROM stock \
                 WHERE store_id = {store}) held",
                date(TODAY)
            )),
            Self::BatchProgress { store } => Sql::Text(format!(
                "SELECT expired.line_count, merged.takings, held.units \
                 FROM (SELECT count(*) AS line_count \
                 FROM sale_line WHERE sold_on < DATE '{}') expired \
                 CROSS JOIN (SELECT sum(amount) AS takings FROM daily_summary \
                 WHERE sold_on >= DATE '{}') merged CROSS JOIN \
                 (SELECT sum(on_hand) AS units FROM stock WHERE store_id = {store}) held",
                date(FIRST_KEPT),
                date(*MERGED.start())
            )),
            Self::AllStock => Sql::Text("SELECT count(*), sum(on_hand) FROM stock".into()),

            Self::AllHistory { category } => Sql::Text(format!(
                "SELECT CAST(extract(year FROM l.sold_on) AS int) AS sold_in, {TOTALS} \
                 FROM sale_line l {WITH_PRODUCT} WHERE p.category = '{}' GROUP BY 1 ORDER BY 1",
                CATEGORIES[category as usize]
            )),
            Self::Breadth { period } => Sql::Text(format!(
                "SELECT s.region, count(DISTINCT l.receipt_id), count(DISTINCT l.sku) \
                 FROM sale_line l {WITH_STORE} WHERE {} GROUP BY s.region ORDER BY s.region",
                during(period)
            )),
            Self::StoreRanking { period } => Sql::Text(format!(
                "SELECT store_id, place, takings FROM (SELECT s.region, l.store_id, \
                 sum(l.amount) AS takings, rank() OVER (PARTITION BY s.region \
                 ORDER BY sum(l.amount) DESC, l.store_id) AS place \
                 FROM sale_line l {WITH_STORE} WHERE {} GROUP BY s.region, \
                 l.store_id) ranked WHERE place <= 3 ORDER BY region, place",
                during(period)
            )),
            Self::Aisles { period } => Sql::Text(format!(
                "SELECT k.aisle, {TOTALS} FROM sale_line l \
                 JOIN stock k ON k.store_id = l.store_id AND k.sku = l.sku WHERE {} \
                 GROUP BY k.aisle ORDER BY k.aisle",
                during(period)
            )),
            Self::Scratch { period } => Sql::Scratch {
                fill: format!(
                    "CREATE TABLE {SCRATCH} AS \
                     SELECT l.store_id, l.sold_on, count(*) AS line_count, \
                     sum(l.quantity) AS quantity, sum(l.amount) AS amount FROM sale_line l \
                     WHERE {} GROUP BY l.store_id, l.sold_on",
                    during(period)
                ),
                read: format!(
                    "SELECT s.region, sum(l.line_count), sum(l.quantity), sum(l.amount) \
                     FROM {SCRATCH} l {WITH_STORE} GROUP BY s.region ORDER BY s.region"
                ),
            },
        }
    }

    pub fn shape(&self) -> Shape {
        match self {
            Self::Receipt { .. } => Shape::Receipt,
            Self::StockLevel { .. } | Self::AllStock => Shape::Listed(&[Number, Number]),
            Self::StoreDays { .. } => Shape::Grouped(&[Date, Number, Number, Money]),
            Self::ProductToday { .. }
            | Self::ChainToday
            | Self::CategoryByRegion { .. }
            | Self::Summaries { .. }
            | Self::Scratch { .. } => Shape::Grouped(&[Region, Number, Number, Money]),
            Self::Categories { .. } => Shape::Grouped(&[Category, Number, Number, Money]),
            Self::BestSellers { .. } => Shape::Listed(&[Text, Number, Money]),
            Self::Reconciliation { .. } => Shape::Listed(&[Number, Number, Number]),
            Self::BatchProgress { .. } => Shape::Listed(&[Number, Money, Number]),
            Self::AllHistory { .. } | Self::Aisles { .. } => {
                Shape::Grouped(&[Number, Number, Number, Money])
            }
            Self::Extremes { .. } => Shape::Listed(&[Money, Money]),
            Self::Breadth { .. } => Shape::Grouped(&[Region, Number, Number]),
            Self::StoreRanking { .. } => Shape::Listed(&[Number, Number, Money]),
        }
    }
}

fn during(period: Period) -> String {
    format!("l.sold_on BETWEEN DATE '{}' AND DATE '{}'", date(period.first), date(period.last))
}
