//! Incremental views: a random one, queries that it may or may not cover, and changes in between.
//!
//! The table has few slices and enough rows to fill a segment in each. PostgreSQL gets a plain
//! view.

use super::statement::{Effect, Generator, Statement};
use super::tables::COLUMNS;

/// Every query here names it, or the view whose name begins with it.
pub const TABLE: &str = "_grouped";

const KEYS: &[&str] = &[
    "store",
    "sold_on",
    "n",
    "name",
    "code",
    "flag",
    "price",
    "ratio",
    "id % 3",
    "n + small",
    "seen_at::date",
    "date_trunc('month', seen_at)",
    "extract(year FROM sold_on)",
    "coalesce(tag, 'a')",
    "price > 1",
];

const TOTALS: &[&str] = &[
    "count(*)",
    "count(name)",
    "count(*) FILTER (WHERE n > 1)",
    "sum(n)",
    "sum(id)",
    "sum(price)",
    "sum(ratio)",
    "sum(weight)",
    "sum(n * price)",
    "sum(coalesce(small, 5))",
    "sum(12 / coalesce(nullif(n, 0), id + 1))",
    "sum(price) FILTER (WHERE flag)",
    "avg(small)",
    "avg(price * small)",
    "min(id)",
    "max(id)",
    "min(name)",
    "max(weight)",
    "max(seen_at)",
    "max(seen_at - sold_on)",
];

const TESTS: &[&str] = &[
    "true",
    "true",
    "true",
    "store = 0",
    "store IN (0, 1, 2)",
    "n > 0",
    "n >= 0",
    "n <> 1",
    "n < small",
    "id < 5000",
    "weight > 0",
    "flag",
    "name LIKE 'a%'",
    "price IS NOT NULL",
    "sold_on >= '2024-02-01'",
    "seen_at < '2024-02-01 12:00'",
];

pub fn for_postgres(text: &str) -> String {
    match text.contains(" WITH (incremental)") {
        true => ["MATERIALIZED ", " WITH (incremental)", " WITH NO DATA"]
            .iter()
            .fold(text.to_owned(), |text, words| text.replace(words, "")),
        false => text.split_once(" /* layout */").map_or(text, |(plain, _)| plain).to_owned(),
    }
}

impl Generator {
    pub fn incremental_view(&mut self) -> Vec<Statement> {
        let table = format!("{}{TABLE}", self.prefix);
        let defines = |text| Statement { effect: Effect::Defines, ..Statement::query(text) };
        let columns = COLUMNS.map(|(name, type_name, _)| format!("{name} {type_name}")).join(", ");
        let layout = self.pick(&["OVER 1 WORKER", "BY (store) OVER 1 WORKER ORDER BY (sold_on)"]);
        let rows = Vec::from_iter((0..40).map(|id| self.row(id))).join(", ");
        let others = Vec::from_iter(COLUMNS[2..].iter().map(|column| column.0)).join(", ");
        let (keys, totals, test) =
            (self.some_of(KEYS, 3), self.some_of(TOTALS, 5), self.pick(TESTS));
        let mut steps = vec![
            defines(format!("CREATE TABLE {table} ({columns}) /* layout */ DISTRIBUTED {layout}")),
            defines(format!("INSERT INTO {table} VALUES {rows}")),
            defines(format!(
                "INSERT INTO {table} SELECT store, id + 40 * i, {others} \
                 FROM {table}, generate_series(1, 250) i"
            )),
            defines(format!(
                "CREATE MATERIALIZED VIEW {table}_view WITH (incremental) AS {} WITH NO DATA",
                grouped(&keys, &totals, &format!("{table} WHERE {test}"), "")
            )),
        ];
        for _ in 0..3 {
            steps.push(Statement::query(format!("SELECT * FROM {table}_view")));
            for _ in 0..3 {
                steps.push(Statement::query(self.roll_up(&table, &keys, &totals, test)));
            }
            let change = self.pick(&["DELETE FROM {}", "UPDATE {} SET n = small, price = NULL"]);
            let rows =
                self.pick(&["id % 97 = 5", "id % 40 = 7", "id % 40 < 3", "id > 9990", "n = 1"]);
            steps.push(defines(format!("{} WHERE {rows}", change.replace("{}", &table))));
        }
        steps.push(defines(format!("DROP TABLE {table} CASCADE")));
        steps
    }

    fn some_of(&mut self, choices: &[&'static str], most: u64) -> Vec<&'static str> {
        (0..self.random.below(most + 1)).map(|_| self.pick(choices)).collect()
    }

    /// Some of the view's `own`, and now and then one of `all`.
    fn mostly(&mut self, own: &[&'static str], all: &[&'static str]) -> Vec<&'static str> {
        let mut chosen = Vec::from_iter(own.iter().copied().filter(|_| self.random.chance(0.6)));
        chosen.extend(self.random.chance(0.1).then(|| self.pick(all)));
        chosen
    }

    fn roll_up(
        &mut self,
        table: &str,
        view_keys: &[&'static str],
        totals: &[&'static str],
        test: &str,
    ) -> String {
        let (mut keys, mut totals) = (self.mostly(view_keys, KEYS), self.mostly(totals, TOTALS));
        let key = self.pick(if view_keys.is_empty() { KEYS } else { view_keys });
        let of_key = self.pick(&["count(DISTINCT {})", "count(*) FILTER (WHERE ({}) IS NULL)"]);
        let of_key = of_key.replace("{}", key);
        totals.extend(self.random.chance(0.2).then_some(&*of_key));
        let labels = format!("(SELECT {key} k, id % 2 AS label FROM {table} WHERE id < 9) labels");
        let join = match self.pick(&["", "", "", "", "INNER", "INNER", "LEFT", "RIGHT", "FULL"]) {
            "" => String::new(),
            kind => format!(" {kind} JOIN {labels} ON k = ({key})"),
        };
        keys.extend((!join.is_empty()).then_some("label"));
        let test = if self.random.chance(0.9) { test } else { self.pick(TESTS) };
        let further = match self.random.below(8) {
            0 => format!("({key}) IS NOT NULL"),
            1 => format!("({key}) {}IN (SELECT k FROM {labels})", self.pick(&["", "NOT "])),
            2..4 => self.pick(TESTS).to_owned(),
            _ => "true".to_owned(),
        };
        let from = format!("{table}{join} WHERE {test} AND {further}");
        grouped(&keys, &totals, &from, self.pick(&["", "", "", "ROLLUP"]))
    }
}

fn grouped(keys: &[&str], totals: &[&str], from: &str, sets: &str) -> String {
    let results = keys.iter().chain(totals).chain(&["count(*)"]).enumerate();
    let results = Vec::from_iter(results.map(|(nth, value)| format!("{value} AS c{nth}")));
    let groups = match keys {
        [] => String::new(),
        _ => format!(" GROUP BY {sets} ({})", keys.join(", ")),
    };
    format!("SELECT {} FROM {from}{groups}", results.join(", "))
}
