//! The tables of a round, and the constants that fill them. Values come from small domains, mostly from their
//! start, so that joins match, groups repeat and some keys are hot.

use super::statement::Generator;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Integer,
    Numeric,
    Float,
    Text,
    Date,
    Timestamp,
    Boolean,
}

pub const KINDS: [Kind; 10] = [
    Kind::Integer,
    Kind::Integer,
    Kind::Integer,
    Kind::Numeric,
    Kind::Numeric,
    Kind::Float,
    Kind::Text,
    Kind::Date,
    Kind::Timestamp,
    Kind::Boolean,
];

/// Every table has these. The first two are the primary key of those that have one.
pub const COLUMNS: [(&str, &str, Kind); 13] = [
    ("store", "int", Kind::Integer),
    ("id", "bigint", Kind::Integer),
    ("n", "int", Kind::Integer),
    ("small", "smallint", Kind::Integer),
    ("price", "numeric(8,2)", Kind::Numeric),
    ("ratio", "numeric", Kind::Numeric),
    ("weight", "float8", Kind::Float),
    ("name", "text", Kind::Text),
    ("code", "char(3)", Kind::Text),
    ("tag", "varchar(4)", Kind::Text),
    ("sold_on", "date", Kind::Date),
    ("seen_at", "timestamp", Kind::Timestamp),
    ("flag", "boolean", Kind::Boolean),
];

pub struct Table {
    pub name: String,
    pub has_key: bool,
}

impl Generator {
    pub fn table_names(&self) -> Vec<String> {
        self.tables.iter().map(|table| table.name.clone()).collect()
    }

    /// The statements that make the tables: for Understudy, and for PostgreSQL.
    pub fn set_up(&mut self) -> Vec<[String; 2]> {
        let mut statements = Vec::new();
        for index in 0..self.tables.len() {
            let (name, has_key) = (self.tables[index].name.clone(), self.tables[index].has_key);
            let columns = COLUMNS.map(|(name, type_name, _)| format!("{name} {type_name}")).join(", ");
            let create = format!(
                "CREATE TABLE {name} ({columns}{})",
                if has_key { ", PRIMARY KEY (store, id)" } else { "" }
            );
            let distribution = self.pick(&[
                "",
                " DISTRIBUTED BY (store)",
                " DISTRIBUTED BY (id)",
                " DISTRIBUTED BY (store, id)",
            ]);
            let order = self.pick(&["", "", " ORDER BY (sold_on)", " ORDER BY (n, price)"]);
            statements.push([format!("{create}{distribution}{order}"), create]);
            let rows: Vec<String> =
                (0..self.pick(&[0, 1, 4, 9, 9, 16, 16, 30])).map(|id| self.row(id)).collect();
            if !rows.is_empty() {
                statements.push([(); 2].map(|()| format!("INSERT INTO {name} VALUES {}", rows.join(", "))));
            }
        }
        statements
    }

    pub fn row(&mut self, id: u64) -> String {
        let mut values = vec![self.skewed(6).to_string(), id.to_string()];
        for (_, _, kind) in &COLUMNS[2..] {
            values.push(if self.random.chance(0.2) { "NULL".to_owned() } else { self.constant(*kind) });
        }
        format!("({})", values.join(", "))
    }

    pub fn skewed(&mut self, limit: u64) -> u64 {
        (self.random.fraction().powi(2) * limit as f64) as u64
    }

    pub fn constant(&mut self, kind: Kind) -> String {
        let step = self.skewed(12) as i64;
        match kind {
            Kind::Integer => format!("({})", step - self.pick(&[0, 0, 0, 3])),
            Kind::Numeric => self
                .pick(&[
                    "0.00", "1.00", "1.0", "2.50", "(-1.25)", "0.10", "3.333", "0.005", "19.99", "1234.56",
                ])
                .to_owned(),
            Kind::Float => format!("({})::float8", (step - 2) as f64 / 4.0),
            Kind::Text => self
                .pick(&["'a'", "'ab'", "'abc'", "'b'", "''", "'a '", "'B'", "'a%'", "'_b'", "'1'"])
                .to_owned(),
            Kind::Date => format!("date '{}'", self.day()),
            Kind::Timestamp => format!(
                "timestamp '{} {}'",
                self.day(),
                self.pick(&["00:00", "00:00", "12:30", "23:59:59.5"])
            ),
            Kind::Boolean => self.pick(&["true", "false"]).to_owned(),
        }
    }

    fn day(&mut self) -> &'static str {
        self.pick(&[
            "2024-01-31",
            "2024-02-01",
            "2024-02-29",
            "2023-12-31",
            "2024-03-31",
            "1969-12-31",
            "2021-01-03",
        ])
    }
}
