//! The tables of a round, and the constants that fill them. Values come from small domains, mostly
//! from their start, so that joins match, groups repeat and some keys are hot.

use super::pipelines::{CREATE_FUNCTIONS, DROP_FUNCTIONS};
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

/// Every table has these. The first two are the key of those that have one.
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
    pub key: Key,
}

/// What makes a table's first two columns unique.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Key {
    Primary,
    Unique,
    None,
}

/// The tables that templates name in braces: many rows with ties and awkward floats, three rows, an
/// empty table, a name that is free for a definition, and the random table that has no key.
const NAMED_IN_TEMPLATES: [&str; 5] = ["m", "o", "spare", "new", "keyless"];

const FIXED_TABLES: &str = "
    CREATE TABLE {o} AS SELECT id, ''::text blank FROM generate_series(1, 3) id;
    CREATE TABLE {spare} (id int);
    CREATE TABLE {m} (
        id int PRIMARY KEY, grp int, tie int, label text, amount numeric(8,2), day date, at \
        timestamptz,
        span interval, share real, finite float8, wild float8);
    INSERT INTO {m} SELECT i, r % 11, r % 3, chr(97 + r % 26), r % 97 / 4.0, date '2024-01-20' + \
    r % 50,
        timestamptz '2023-12-31 00:00+00' + r % 48 * interval '1 hour',
        (ARRAY['1 year', '1 month', '29 days', '36 hours', '-1 hour', NULL])[r % 6 + 1]::interval,
        (ARRAY[0.1, 0.2, 0.5, 0.7])[r % 4 + 1],
        (ARRAY[1999.99, 0.1, 3.49, 3.49, 3.49, 0.7, 123456.789])[r % 7 + 1],
        (ARRAY['NaN', 'Infinity', '-Infinity', '1e18', NULL, '0.1', '0.1', '3.49', '3.49', '1', \
        '2', '2', '7'])
            [r % 13 + 1]::float8
    FROM (SELECT i, (i::bigint * i % 1009 * {stride} % 1013)::int r FROM generate_series(1, \
    {rows}) i) numbers";

/// More rows than a gateway will cache of one table, even in a system of many workers.
const TOO_MANY_TO_CACHE: u32 = 60_000;
/// Enough for sorts and groupings to spill on nodes that have little memory.
const ENOUGH_TO_SPILL: u32 = 300_000;

impl Generator {
    pub fn drop_tables(&self) -> String {
        let names: Vec<&str> = self.tables.iter().map(|table| table.name.as_str()).collect();
        self.with_table_names(&format!(
            "DROP TABLE IF EXISTS {}, {{m}}, {{o}}, {{spare}} CASCADE; {DROP_FUNCTIONS}",
            names.join(", ")
        ))
    }

    pub fn with_table_names(&self, template: &str) -> String {
        NAMED_IN_TEMPLATES.iter().fold(template.to_owned(), |text, name| {
            text.replace(&format!("{{{name}}}"), &format!("{}_{name}", self.prefix))
        })
    }

    /// The statements that make the tables: for Understudy, and for PostgreSQL.
    pub fn set_up(&mut self, is_large: bool) -> Vec<[String; 2]> {
        let rows =
            if self.random.chance(0.03) { TOO_MANY_TO_CACHE } else { self.pick(&[40, 300, 2000]) };
        let rows = if is_large { ENOUGH_TO_SPILL } else { rows };
        let fixed = (self.with_table_names(&format!("{FIXED_TABLES}; {CREATE_FUNCTIONS}")))
            .replace("{rows}", &rows.to_string())
            .replace("{stride}", &self.random.within(1..=1000).to_string());
        let mut statements = vec![[fixed.clone(), fixed]];
        for index in 0..self.tables.len() {
            let name = self.tables[index].name.clone();
            let key = match self.tables[index].key {
                Key::Primary => ", PRIMARY KEY (store, id)",
                Key::Unique => ", UNIQUE (store, id)",
                Key::None => "",
            };
            let columns =
                COLUMNS.map(|(name, type_name, _)| format!("{name} {type_name}")).join(", ");
            let create = format!("CREATE TABLE {name} ({columns}{key})");
            let distribution = self.pick(&[
                "",
                " DISTRIBUTED BY (store)",
                " DISTRIBUTED BY (id)",
                " DISTRIBUTED BY (store, id)",
                // These have the same columns as the last, and must not be taken for co-located.
                " DISTRIBUTED BY (store, id) OVER 2 WORKERS PER (store)",
                " DISTRIBUTED BY (store, id) OVER 5 WORKERS PER (store)",
                " DISTRIBUTED BY (store, id) OVER 2 WORKERS",
                " DISTRIBUTED OVER 2 WORKERS PER (store)",
                " DISTRIBUTED OVER 1 WORKER",
            ]);
            let order = self.pick(&["", "", " ORDER BY (sold_on)", " ORDER BY (n, price)"]);
            statements.push([format!("{create}{distribution}{order}"), create]);
            let rows: Vec<String> =
                (0..self.pick(&[0, 1, 4, 9, 9, 16, 16, 30])).map(|id| self.row(id)).collect();
            if !rows.is_empty() {
                statements.push(
                    [(); 2].map(|()| format!("INSERT INTO {name} VALUES {}", rows.join(", "))),
                );
            }
            // Only a primary key keeps nulls out of the columns that place a row.
            if self.tables[index].key != Key::Primary {
                let nulls = format!(
                    "INSERT INTO {name} (store, id, n) \
                     VALUES (NULL, 1, 0), (NULL, 1, 2), (0, NULL, 1), (NULL, NULL, NULL)"
                );
                statements.extend(self.random.chance(0.5).then(|| [nulls.clone(), nulls]));
            }
        }
        statements
    }

    pub fn row(&mut self, id: u64) -> String {
        let mut values = vec![self.skewed(6).to_string(), id.to_string()];
        for (_, _, kind) in &COLUMNS[2..] {
            values.push(if self.random.chance(0.2) {
                "NULL".to_owned()
            } else {
                self.constant(*kind)
            });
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
                    "0.00", "1.00", "1.0", "2.50", "(-1.25)", "0.10", "3.333", "0.005", "19.99",
                    "1234.56",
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
