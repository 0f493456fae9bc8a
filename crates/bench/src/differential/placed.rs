//! Joins on a table's distribution key, and totals beside its rows. In a miniature the table is
//! large enough for them to take their shortcuts, and small enough for a task to read several
//! slices.

use super::statement::{Effect, Generator, Statement};

const LAYOUTS: &[&str] = &[
    "BY (store, sku)",
    "BY (sku, store)",
    "BY (sku)",
    "BY (store, sku) OVER 2 WORKERS PER (store)",
    "BY (store, sku) OVER 3 WORKERS",
];

/// The rows of `l` that are joined to each of `k`.
const KEYS: &[&str] = &[
    "k.store = l.store AND k.sku = l.sku",
    "k.store = l.sku AND k.sku = l.store",
    "k.sku = l.sku / 2 AND k.store = l.store % 5",
    "k.store IS NOT DISTINCT FROM l.store AND k.sku IS NOT DISTINCT FROM l.sku",
];

impl Generator {
    pub fn joins_of_placed_rows(&mut self) -> Vec<Statement> {
        // The second has long runs of a store, and keys too sparse for an array. So it is merged.
        [(43, 1), (8, 600)].into_iter().flat_map(|it| self.joins_of_one_table(it)).collect()
    }

    fn joins_of_one_table(&mut self, (stores, spacing): (i32, i32)) -> Vec<Statement> {
        let table = format!("{}_placed", self.prefix);
        let defines = |text| Statement { effect: Effect::Defines, ..Statement::query(text) };
        let (layout, step) = (self.pick(LAYOUTS), self.random.within(1..=1000));
        let mut statements = vec![
            defines(format!("DROP TABLE IF EXISTS {table}")),
            defines(format!(
                "CREATE TABLE {table} (id int, store int, sku int, amount numeric(8,2)) \
                 /* layout */ DISTRIBUTED {layout}"
            )),
            defines(format!(
                "INSERT INTO {table} SELECT i, nullif(i % {stores}, 7), \
                 nullif(i * {step} % 1013 % 47, 9) * {spacing}, i * i % 97 / 4.0 \
                 FROM generate_series(1, 1800) i"
            )),
        ];
        if spacing > 1 {
            let gap = self.pick(&[3, 50, 2000]);
            statements.extend([
                defines(format!("DELETE FROM {table} WHERE id % {gap} = 0")),
                defines(format!("UPDATE {table} SET amount = amount + 1 WHERE id % 61 = 0")),
            ]);
        }
        let (k, l) = (format!("{table} k"), format!("(SELECT * FROM {table} WHERE id < 1100) l"));
        let totals = "count(*), sum(k.id), sum(l.id % 7 * k.amount)";
        let mut queries = Vec::from_iter(KEYS.iter().map(|on| {
            let rest = self.pick(&["", "", "AND k.amount > l.amount / 3"]);
            match self.pick(&["JOIN", "JOIN", "RIGHT JOIN", "EXISTS", "NOT EXISTS"]) {
                test if test.ends_with("EXISTS") => format!(
                    "SELECT count(*), sum(id) FROM {k} \
                     WHERE {test} (SELECT FROM {l} WHERE {on} {rest})"
                ),
                join => format!("SELECT {totals} FROM {l} {join} {k} ON {on} {rest}"),
            }
        }));
        let bound = self.pick(&["l.amount / 3", "l.id * 2 - l.sku", "l.amount * l.store / 40"]);
        let partition = self.pick(&["", "PARTITION BY store % 3", "PARTITION BY sku > 20"]);
        queries.extend([
            format!(
                "SELECT {totals} FROM (SELECT * FROM {table} WHERE id < 6) l \
                 JOIN {k} ON k.id % 3 = l.id % 3 AND k.amount > {bound}"
            ),
            format!(
                "SELECT sum(id % 7 * total), sum(n), count(*) FILTER (WHERE sku < top) \
                 FROM (SELECT *, sum(amount) OVER w total, count(sku) OVER w n, \
                 max(store) OVER w top FROM {table} WINDOW w AS ({partition})) totals"
            ),
        ]);
        statements.extend(queries.into_iter().map(Statement::query));
        statements.push(defines(format!("DROP TABLE {table}")));
        statements
    }
}
