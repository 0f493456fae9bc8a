//! Reports over a table that is large enough for every shortcut of a scan.
//!
//! Each is repeated with other constants until it has earned its adaptive indexes, cached
//! aggregates and rollups, and rows change in between. Every division is guarded, so none may fail.

use super::statement::{Effect, Generator, Statement};

const ROWS: u64 = 200_000;
/// A miniature gets about one row in so many, and all those of the small stores.
const THINNING: u64 = 13;
const FORMS: u64 = 10;
const REPEATS: usize = 12;

/// A few large stores and many small ones, and a column that is nearly always null.
const VALUES: &str = "i, date '2024-01-01' + i / 100000,
    CASE WHEN i % 5000 < 30 THEN 5 + i % 5000 ELSE i % 5 END, i * 7 % 23, i / 5000 % 2,
    i * 7919::bigint % 100003 * 0.01, CASE WHEN i % 60000 BETWEEN 5000 AND 5039 THEN 100 END,
    'note ' || nullif(i % 311, 5)";

const KEYS: &[&str] =
    &["quantity", "quantity >= 10", "quantity / 2", "product % 2", "note IS NULL"];

const EXTREMES: &[&str] =
    &["min(amount)", "max(amount)", "max(id)", "min(note)", "max(product)", "min(refund)"];

const TOTALS: &[&str] = &[
    "count(*)",
    "count(note)",
    "sum(amount)",
    "sum(refund)",
    "avg(refund)",
    "min(refund)",
    "max(amount)",
    "sum(amount * quantity)",
    "count(*) FILTER (WHERE refund > 1)",
    "sum(CASE WHEN quantity > 0 THEN product / quantity END)",
];

const GUARDED_TOTALS: &[&str] = &[
    "sum(product / quantity) FILTER (WHERE quantity > 0)",
    "sum(CASE WHEN quantity = 0 THEN 0 ELSE CASE WHEN store / quantity > 2 THEN id END END)",
    "sum(CASE WHEN quantity <> 0 THEN CASE WHEN product / quantity > 5 THEN 1 ELSE 0 END END)",
];

/// Each `{k}` is drawn again for each run.
const TESTS: &[&str] = &[
    "product = {k}",
    "product = {k}",
    "product IN ({k}, {k})",
    "store = {k}",
    "note = 'note {k}'",
    "product = {k} AND quantity > 0",
    "day >= date '2024-01-01' + {k} / 12",
    "amount < {k} * 50",
    "true",
];

/// It changes groups of a row or two, whose totals are mostly null.
const REFUND: &str = "UPDATE {} SET refund = {k} WHERE id % 60000 = 5000 + {k}";

/// Each has a shortcut of its own.
const SEARCHES: [&str; 3] = [
    "SELECT quantity, count(DISTINCT id), count(DISTINCT product * 9) FROM {} GROUP BY 1",
    "WITH RECURSIVE r AS (SELECT id FROM {} WHERE id % 5000 = {k} AND id < 50000 UNION ALL \
     SELECT t.id FROM r JOIN {} t ON t.id = r.id + 15000) SELECT count(*), sum(id) FROM r",
    "SELECT id, (SELECT max(b.id) FROM {} b WHERE b.id < a.id - {k} AND b.amount < 50) FROM {} a \
     WHERE id % 101 = {k}",
];

const CHANGES: &[&str] = &[
    "UPDATE {} a SET note = b.note FROM {} b \
     WHERE a.day = b.day AND a.id = b.id AND a.id % 499 = b.product + {k}",
    "UPDATE {} SET refund = {k} WHERE id = 5000 + {k}",
    "UPDATE {} SET quantity = {k} % 3, amount = {k} WHERE id % 997 = {k}",
    "DELETE FROM {} WHERE store = 5 + {k}",
    "DELETE FROM {} WHERE product = {k} AND amount > 990",
    "UPDATE {}_store SET region = {k} % 3 WHERE store = {k} % 6",
    "INSERT INTO {} SELECT -id, day + 1, store, product, 2, amount + 1, refund, note FROM {} \
     WHERE id % 499 = {k} ON CONFLICT DO NOTHING",
    "UPDATE {} a SET note = b.note FROM {} b WHERE a.day = b.day AND a.id = b.id + 13 \
     AND b.id % 499 = {k}",
];

impl Generator {
    /// All the statements of a round. A miniature's table is `spread` over so many workers.
    pub fn reports(&mut self, count: usize, is_miniature: bool, spread: u32) -> Vec<Statement> {
        let table = format!("{}{}", self.prefix, super::incremental::TABLE);
        let defines = |text| Statement { effect: Effect::Defines, ..Statement::query(text) };
        let (key, totals) =
            (self.pick(KEYS), ["sum(refund)", self.pick(TOTALS), self.pick(TOTALS)]);
        let [first, second, third] = totals;
        let over = format!("DISTRIBUTED OVER {spread} WORKERS ");
        let (thinning, layout) = if is_miniature { (THINNING, &*over) } else { (1, "") };
        let mut steps = Vec::from(
            [
                format!(
                    "CREATE TABLE {table} (id bigint PRIMARY KEY, day date NOT NULL, store int, \
                     product int, quantity int, amount numeric(8,2), refund numeric(8,2), \
                     note text) /* layout */ {layout}ORDER BY (day)"
                ),
                format!(
                    "INSERT INTO {table} SELECT {VALUES} FROM generate_series(1, {ROWS}) i \
                     WHERE i % {thinning} = 0 OR i % 5000 < 40"
                ),
                format!(
                    "CREATE TABLE {table}_store AS \
                     SELECT store, store % 3 AS region FROM generate_series(0, 40) store"
                ),
                format!(
                    "CREATE MATERIALIZED VIEW {table}_view WITH (incremental) AS \
                     SELECT day, store, {key} AS k, {first} AS a, {second} AS b, {third} AS c \
                     FROM {table} GROUP BY 1, 2, 3 WITH NO DATA"
                ),
            ]
            .map(defines),
        );
        let mut form = self.random.below(FORMS);
        while steps.len() < count {
            form = (form + 1) % FORMS;
            let report = self.report(form, &table, key, &totals);
            for _ in 0..REPEATS {
                steps.push(Statement::query(self.with_numbers(&report)));
                if self.random.chance(0.5) {
                    let any = self.pick(CHANGES);
                    let change = self.pick(&[REFUND, any]).replace("{}", &table);
                    steps.push(defines(self.with_numbers(&change)));
                }
            }
        }
        let searches = SEARCHES.map(|it| self.with_numbers(&it.replace("{}", &table)));
        steps.extend(searches.map(Statement::query));
        // A change joins two tables range by range if both are stored in the order of the key.
        let notes = format!("{table}_note");
        steps.push(defines(format!("CREATE TABLE {notes} (id bigint PRIMARY KEY, note text)")));
        for change in [
            format!("INSERT INTO {notes} SELECT id, note FROM {table} WHERE id % 7 = 0"),
            format!("UPDATE {notes} a SET note = b.note || '!' FROM {notes} b WHERE a.id = b.id"),
        ] {
            steps.push(Statement { effect: Effect::Changes(notes.clone()), ..defines(change) });
        }
        steps.push(defines(format!("DELETE FROM {table} WHERE day < '2024-01-02'")));
        for form in 0..FORMS {
            let report = self.report(form, &table, key, &totals);
            steps.push(Statement::query(self.with_numbers(&report)));
        }
        steps.push(defines(format!("DROP TABLE {table}, {table}_store, {notes} CASCADE")));
        steps
    }

    /// The view has `key` and `totals`.
    fn report(&mut self, form: u64, table: &str, key: &str, totals: &[&'static str]) -> String {
        let (test, total, extreme) = (self.pick(TESTS), self.pick(totals), self.pick(EXTREMES));
        match form {
            0 => format!("SELECT {extreme}, {} FROM {table} WHERE {test}", self.pick(EXTREMES)),
            1 => format!("SELECT {}, {extreme} FROM {table} WHERE {test}", self.pick(TOTALS)),
            2 => format!("SELECT {key}, {total} FROM {table} WHERE {test} GROUP BY 1"),
            3 => {
                let (column, direction) = (self.pick(&["amount", "note", "day"]), self.direction());
                format!(
                    "SELECT * FROM {table} WHERE {test} ORDER BY {column}{direction}, id LIMIT 5"
                )
            }
            4 => format!("SELECT store, {total} FROM {table} GROUP BY 1"),
            5 => format!(
                "SELECT product % 3, count(*), {} FROM {table} GROUP BY 1",
                self.pick(GUARDED_TOTALS)
            ),
            6 => format!(
                "SELECT * FROM (SELECT store, id, rank() OVER (PARTITION BY store ORDER BY amount) \
                 FROM {table} WHERE {test}) ranked WHERE rank <= 2"
            ),
            7 => format!(
                "SELECT region, count(*), count(DISTINCT amount), {extreme} FROM {table} \
                 JOIN {table}_store s ON product = s.store {} GROUP BY 1",
                self.pick(&["", "/ 2"])
            ),
            _ => format!(
                "SELECT {}, region, {key}, {total} FROM {table} \
                 JOIN {table}_store USING (store) GROUP BY 1, 2, 3",
                self.pick(&["day", "day", "store"])
            ),
        }
    }

    pub(super) fn with_numbers(&mut self, template: &str) -> String {
        let mut text = template.to_owned();
        while text.contains("{k}") {
            text = text.replacen("{k}", &self.random.below(30).to_string(), 1);
        }
        text
    }
}
