//! Dashboards as BI tools send them: as text, with the values written in.
//!
//! Each dashboard has several spellings, in the manner of Superset, Tableau, Power BI, Metabase and
//! Looker. They wrap the query in subqueries, join small tables for labels or filters, quote names
//! and add a `LIMIT`. All spellings of one dashboard have the same answer, so one checker serves.

use super::Query;
use crate::grocery::calendar::{TODAY, date};

const RECEIPT: &[&str] = &[
    "SELECT line_no, sku, quantity, amount FROM sale_line \
     WHERE store_id = {store} AND receipt_id = {receipt} ORDER BY line_no",
    "SELECT line_no AS line_no, sku AS sku, quantity AS quantity, amount AS amount \
     FROM (SELECT * FROM sale_line) AS virtual_table \
     WHERE store_id IN ({store}) AND receipt_id IN ({receipt}) ORDER BY line_no ASC LIMIT 1000",
    "SELECT l.line_no, p.sku, l.quantity, l.amount FROM sale_line l JOIN product p \
     ON p.sku = l.sku WHERE l.store_id = {store} AND l.receipt_id = {receipt} ORDER BY 1",
    r#"select "_"."line_no", "_"."sku", "_"."quantity", "_"."amount" from "public"."sale_line" "_"
       where "_"."store_id" = {store} and "_"."receipt_id" = {receipt}
       order by "_"."line_no" limit 1000001"#,
    "WITH receipt AS (SELECT l.* FROM sale_line l LEFT JOIN store s ON s.store_id = l.store_id \
     WHERE l.store_id = {store} AND l.receipt_id = {receipt} AND s.name IS NOT NULL) \
     SELECT line_no, sku, quantity, amount FROM receipt ORDER BY line_no",
];

const STOCK_LEVEL: &[&str] = &[
    "SELECT aisle, on_hand FROM stock WHERE store_id = {store} AND sku = {sku}",
    "SELECT k.aisle, k.on_hand FROM stock k JOIN product p USING (sku) \
     WHERE k.store_id = {store} AND sku = {sku}",
    r#"SELECT "stock"."aisle" AS "aisle", SUM("stock"."on_hand") AS "sum:on_hand:ok"
       FROM "public"."stock" "stock" WHERE (("stock"."store_id" = {store})
       AND ("stock"."sku" = {sku}))
       GROUP BY 1"#,
    "SELECT aisle AS aisle, max(on_hand) AS \"MAX(on_hand)\" FROM \
     (SELECT k.*, s.region, p.category FROM stock k JOIN store s ON s.store_id = k.store_id \
     JOIN product p ON p.sku = k.sku) AS virtual_table \
     WHERE store_id = {store} AND sku = {sku} GROUP BY aisle ORDER BY 2 DESC LIMIT 100",
    "/* question {store}-{sku} */ SELECT source.aisle, source.on_hand FROM (SELECT * \
     FROM public.stock) source WHERE source.store_id = {store} AND source.sku = {sku} \
     LIMIT 2000",
];

const STORE_DAYS: &[&str] = &[
    "SELECT sold_on, count(*), sum(quantity), sum(amount) FROM sale_line \
     WHERE store_id = {store} AND sold_on BETWEEN DATE '{first}' AND DATE '{last}' \
     GROUP BY 1 ORDER BY 1",
    "SELECT sold_on AS sold_on, COUNT(*) AS count, sum(quantity) AS \"SUM(quantity)\", \
     sum(amount) AS takings FROM (SELECT l.*, s.name FROM sale_line l \
     JOIN store s ON s.store_id = l.store_id) AS virtual_table \
     WHERE sold_on >= TO_DATE('{first}', 'YYYY-MM-DD') AND sold_on < TO_DATE('{after}', \
     'YYYY-MM-DD') AND store_id IN ({store}) GROUP BY sold_on ORDER BY sold_on LIMIT 10000",
    r#"SELECT CAST(DATE_TRUNC('DAY', CAST("l"."sold_on" AS TIMESTAMP)) AS DATE) AS "tdy:sold_on:ok",
       SUM(1) AS "cnt", SUM("l"."quantity") AS "sum:quantity:ok",
       SUM("l"."amount") AS "sum:amount:ok"
       FROM "public"."sale_line" "l" WHERE (("l"."store_id" = {store})
       AND ("l"."sold_on" >= (DATE '{first}')) AND ("l"."sold_on" <= (DATE '{last}')))
       GROUP BY 1 ORDER BY 1"#,
    r#"select "_"."sold_on", "_"."a0", "_"."a1", "_"."a2" from (
       select "rows"."sold_on", count(1) as "a0", sum("rows"."quantity") as "a1",
       sum("rows"."amount") as "a2"
       from (select "_".* from "public"."sale_line" "_" where "_"."store_id" = {store}
       and "_"."sold_on" >= '{first}' and "_"."sold_on" < '{after}') "rows" group by "sold_on") "_"
       where not "_"."a0" is null order by "_"."sold_on" limit 1000001"#,
    "SELECT l.sold_on, count(*), COALESCE(SUM(l.quantity), 0), COALESCE(SUM(l.amount), 0) \
     FROM sale_line AS l LEFT JOIN product AS p ON l.sku = p.sku WHERE l.store_id = {store} \
     AND l.sold_on >= DATE '{after}' - {days} AND l.sold_on < DATE '{after}' \
     AND p.price IS NOT NULL GROUP BY 1 ORDER BY 1 FETCH NEXT 500 ROWS ONLY",
];

/// `{product}` is a test of `l.sku`, or nothing for the whole chain.
const TODAY_BY_REGION: &[&str] = &[
    "SELECT region, count(*), sum(quantity), sum(amount) FROM sale_line l \
     JOIN store USING (store_id) WHERE sold_on = DATE '{last}'{product} GROUP BY 1 \
     ORDER BY 1",
    "SELECT region AS region, COUNT(*) AS count, sum(quantity) AS units, \
     sum(amount) AS takings FROM (SELECT l.sold_on, l.sku, l.quantity, l.amount, \
     s.region, p.category FROM sale_line l JOIN store s ON s.store_id = l.store_id \
     JOIN product p ON p.sku = l.sku) AS l WHERE sold_on >= TO_DATE('{last}', 'YYYY-MM-DD') \
     AND sold_on < TO_DATE('{after}', 'YYYY-MM-DD'){product} GROUP BY region ORDER BY region \
     LIMIT 100",
    r#"SELECT "store"."region" AS "region", COUNT(1) AS "cnt",
       SUM("l"."quantity") AS "sum:quantity:ok",
       SUM("l"."amount") AS "sum:amount:ok" FROM "public"."sale_line" "l"
       INNER JOIN "public"."store" "store" ON ("l"."store_id" = "store"."store_id")
       WHERE (("l"."sold_on" = (DATE '{last}')){product}) GROUP BY 1 ORDER BY 1 ASC NULLS FIRST"#,
    "WITH by_store AS (SELECT store_id, count(*) AS lines, sum(quantity) AS units, \
     sum(amount) AS takings FROM sale_line l WHERE sold_on = '{last}'{product} \
     GROUP BY store_id) SELECT s.region, sum(lines), sum(units), sum(takings) \
     FROM by_store b LEFT JOIN store s ON s.store_id = b.store_id GROUP BY s.region \
     ORDER BY s.region",
];

impl Query {
    /// One spelling of a dashboard, chosen by any number. `None` for other queries.
    pub fn as_a_tool_writes_it(&self, choice: u64) -> Option<String> {
        let days = |first, last| {
            let dates = [("{first}", first), ("{last}", last), ("{after}", last + 1)];
            let dates = dates.map(|(hole, day)| (hole, date(day).to_string()));
            dates.into_iter().chain([("{days}", (last - first + 1).to_string())])
        };
        let (spellings, values): (_, Vec<(&str, String)>) = match *self {
            Self::Receipt { store, receipt } => {
                (RECEIPT, vec![("{store}", store.to_string()), ("{receipt}", receipt.to_string())])
            }
            Self::StockLevel { store, sku } => {
                (STOCK_LEVEL, vec![("{store}", store.to_string()), ("{sku}", sku.to_string())])
            }
            Self::StoreDays { store, period } => (
                STORE_DAYS,
                days(period.first, period.last).chain([("{store}", store.to_string())]).collect(),
            ),
            Self::ProductToday { sku } => (
                TODAY_BY_REGION,
                days(TODAY, TODAY).chain([("{product}", format!(" AND l.sku = {sku}"))]).collect(),
            ),
            Self::ChainToday => (
                TODAY_BY_REGION,
                days(TODAY, TODAY).chain([("{product}", String::new())]).collect(),
            ),
            _ => return None,
        };
        let spelling = spellings[(choice % spellings.len() as u64) as usize];
        Some(
            values
                .iter()
                .fold(spelling.to_owned(), |text, (hole, value)| text.replace(hole, value)),
        )
    }
}
