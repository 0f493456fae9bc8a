//! Reports by the labels of two small tables, while those and the rows that they label change.
//!
//! Some are served by a declared rollup, and some by automatic ones. Others use a labelled column
//! for more than its labels, and so must not be served by either.

use super::statement::{Effect, Generator, Statement};

const MINIATURE_ROWS: u64 = 24_000;
const ROWS: u64 = 200_000;
const REPEATS: usize = 8;

/// Some products and stores are null, and some are not in their lists.
const VALUES: &str = "i, date '2024-01-01' + i * 6 / {rows}, nullif(i * 7 % 13, 12), \
    nullif(i * 31 % 67, 66), i % 5 - 1, i * 7919::bigint % 100003 * 0.01, \
    CASE WHEN i % 997 = 0 THEN 100 END";

const TOTALS: &[&str] = &[
    "count(*), sum(quantity), sum(amount)",
    "count(*), sum(quantity), sum(amount)",
    "sum(refund), count(refund), max(amount)",
    "avg(quantity), sum(quantity * amount), min(id)",
];

const PERIODS: &[&str] = &["true", "day >= date '2024-01-01' + {k} / 10", "day < '2024-01-06'"];

/// `{p}` and `{s}` are the joins with the products and the stores, and `{t}` the totals.
const REPORTS: &[&str] = &[
    "SELECT category, {t} FROM {} l {p} WHERE {period} GROUP BY 1",
    "SELECT region, {t} FROM {} l {s} WHERE {period} GROUP BY 1",
    "SELECT day, region, category, {t} FROM {} l {p} {s} WHERE {period} GROUP BY 1, 2, 3",
    "SELECT region, {t} FROM {} l {p} {s} WHERE category = 'c' || {k} % 3 AND {period} GROUP BY 1",
    "SELECT {t} FROM {} l {p} WHERE category <> 'c1' AND {period}",
    "SELECT upper(category), count(DISTINCT region), {t} FROM {} l {p} {s} GROUP BY ROLLUP (1)",
    "SELECT day, {t} FROM {} l WHERE product IN (SELECT product FROM {}_product \
     WHERE category = 'c' || {k} % 3) GROUP BY 1",
    "SELECT day, {t} FROM {} l WHERE {period} GROUP BY 1",
    "SELECT p.category, q.category, {t} FROM {} l {p} \
     JOIN {}_product q ON q.product = l.product AND q.category < 'c2' GROUP BY 1, 2",
];

/// Each tells apart two products of one category, or two stores of one region.
const NEAR_MISSES: &[&str] = &[
    "SELECT category, p.product % 2, {t} FROM {} l {p} GROUP BY 1, 2",
    "SELECT category, max(l.product), {t} FROM {} l {p} GROUP BY 1",
    "SELECT category, {t} FROM {} l {p} WHERE l.product > {k} GROUP BY 1",
    "SELECT category, {t} FROM {} l {p} WHERE p.product % 7 <> 1 GROUP BY 1",
    "SELECT category, {t} FROM {} l {p} WHERE price > {k} GROUP BY 1",
    "SELECT category, {t} FROM {} l LEFT {p} GROUP BY 1",
    "SELECT category, region, {t} FROM {} l {p} {s} WHERE l.store <> p.product GROUP BY 1, 2",
    "SELECT category, {t} FROM {} l JOIN (SELECT * FROM {}_product WHERE product % 5 < 4) p \
     USING (product) GROUP BY 1",
];

const CHANGES: &[&str] = &[
    "UPDATE {}_product SET category = 'c' || {k} % 3 WHERE product = {k} * 2",
    "UPDATE {}_product SET category = NULL WHERE product = {k}",
    "UPDATE {}_product SET category = 'c' || product % 3",
    "UPDATE {}_product SET price = price + 1 WHERE product > {k}",
    "INSERT INTO {}_product VALUES (40 + {k}, 'c' || {k} % 3, 1) ON CONFLICT DO NOTHING",
    "DELETE FROM {}_product WHERE product = {k}",
    "INSERT INTO {}_product SELECT i, 'c' || i % 3, 1 FROM generate_series(65, 170 + {k} * 9) i \
     ON CONFLICT DO NOTHING",
    "UPDATE {}_store SET region = {k} % 2 WHERE store = {k} % 12",
    "INSERT INTO {}_store VALUES (9 + {k} % 3, {k} % 2)",
    "DELETE FROM {}_store WHERE store > 9",
    "DELETE FROM {}_store WHERE store > 9",
    "DELETE FROM {} WHERE id % 499 = {k}",
    "DELETE FROM {} WHERE id % 4999 = {k}",
    "DELETE FROM {} WHERE store = {k} % 13 AND day = date '2024-01-01' + {k} % 6",
    "UPDATE {} SET product = 55 + {k}, refund = {k} WHERE id % 1499 = {k}",
    "UPDATE {} SET quantity = 9, refund = NULL WHERE id % 2991 = {k} % 2",
    "INSERT INTO {} SELECT -id, day, store, product + 3, quantity, amount, refund FROM {} \
     WHERE id % 199 = {k} ON CONFLICT DO NOTHING",
];

impl Generator {
    /// All the statements of a round, whose large table is `spread` over so many workers.
    pub fn labelled_reports(
        &mut self,
        count: usize,
        is_miniature: bool,
        spread: u32,
    ) -> Vec<Statement> {
        let table = format!("{}{}", self.prefix, super::incremental::TABLE);
        let defines = |text| Statement { effect: Effect::Defines, ..Statement::query(text) };
        let (rows, totals) = (if is_miniature { MINIATURE_ROWS } else { ROWS }, self.pick(TOTALS));
        let written = |template: &str| {
            let whole = template
                .replace("{p}", "JOIN {}_product p ON p.product = l.product")
                .replace("{s}", "JOIN {}_store s ON s.store = l.store");
            whole.replace("{t}", totals).replace("{rows}", &rows.to_string()).replace("{}", &table)
        };
        let names = (0..).zip(totals.split(", ")).map(|(nth, total)| format!("{total} AS t{nth}"));
        let view = format!(
            "CREATE MATERIALIZED VIEW {{}}_view WITH (incremental) AS SELECT day, region, \
             category, {} FROM {{}} l {{p}} {{s}} GROUP BY 1, 2, 3 WITH NO DATA",
            Vec::from_iter(names).join(", ")
        );
        let set_up = [
            &*format!(
                "CREATE TABLE {{}} (id bigint PRIMARY KEY, day date NOT NULL, store int, \
                 product int, quantity int, amount numeric(8,2), refund numeric(8,2)) \
                 /* layout */ DISTRIBUTED OVER {spread} WORKERS ORDER BY (day)"
            ),
            &format!("INSERT INTO {{}} SELECT {VALUES} FROM generate_series(1, {rows}) i"),
            "CREATE TABLE {}_product (product int PRIMARY KEY, category text, price int)",
            "INSERT INTO {}_product SELECT i, 'c' || i % 3, i FROM generate_series(1, 63) i \
             WHERE i <> 44",
            "CREATE TABLE {}_store AS SELECT store, store % 2 AS region \
             FROM generate_series(0, 11) store",
        ];
        let has_view = self.random.chance(0.5);
        let set_up = set_up.into_iter().chain(has_view.then_some(&*view));
        let mut steps = Vec::from_iter(set_up.map(written).map(defines));
        while steps.len() < count {
            let report = self.pick(REPORTS).replace("{period}", self.pick(PERIODS));
            for _ in 0..REPEATS {
                let near_miss = self.pick(NEAR_MISSES);
                let query = written(if self.random.chance(0.15) { near_miss } else { &report });
                let (query, change) = (self.with_numbers(&query), written(self.pick(CHANGES)));
                let change = defines(self.with_numbers(&change));
                steps.push(Statement::query(query.clone()));
                match self.random.below(8) {
                    // The report sees its own transaction's change, which is then rolled back.
                    0..2 => steps
                        .push(Statement { effect: Effect::ChoosesRows { check: query }, ..change }),
                    2..5 => steps.push(change),
                    _ => {}
                }
            }
        }
        steps.push(defines(written("DROP TABLE {}, {}_product, {}_store CASCADE")));
        steps
    }
}
