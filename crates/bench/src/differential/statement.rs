//! Random queries and changes.

use super::tables::{COLUMNS, KINDS, Key, Kind, Table};
use crate::random::Random;

#[derive(Clone)]
pub struct Statement {
    pub text: String,
    pub session: Session,
    /// Whether its rows have only one right order.
    pub ordered: bool,
    /// Whether its floats are rounded as they are computed, so that their last digits may differ.
    pub rounds_floats: bool,
    pub effect: Effect,
}

/// Each server is asked through two sessions, so that one can use what the other has defined.
#[derive(Clone, Copy, Debug)]
pub enum Session {
    First,
    Second,
}

/// What a statement leaves behind, which decides how it is checked and whether it is committed.
#[derive(Clone)]
pub enum Effect {
    None,
    /// It changes the catalog or a setting, or adds rows that a later statement will compare.
    Defines,
    /// It changes the rows of this table, which must then be the same on both servers.
    Changes(String),
    /// It may change different rows on each server, so it is judged by `check` and rolled back.
    ChoosesRows {
        check: String,
    },
}

impl Statement {
    pub fn query(text: String) -> Statement {
        Statement {
            text,
            session: Session::First,
            ordered: false,
            rounds_floats: false,
            effect: Effect::None,
        }
    }
}

/// Something that an expression may name.
#[derive(Clone)]
pub struct Column {
    pub text: String,
    pub kind: Kind,
}

pub struct Generator {
    pub random: Random,
    /// Begins the name of every table of the round.
    pub prefix: String,
    pub tables: Vec<Table>,
    /// The names and result kinds of the statement's `WITH` queries so far.
    with_queries: Vec<(String, Vec<Kind>)>,
    /// Bounds a statement's size, and so the number of rows that it can multiply out to.
    pub subqueries_left: u32,
    aliases: u32,
}

fn columns_of(alias: &str) -> Vec<Column> {
    COLUMNS
        .iter()
        .map(|(name, _, kind)| Column { text: format!("{alias}.{name}"), kind: *kind })
        .collect()
}

/// The columns of a query from [`Generator::query`].
pub fn results_of(alias: &str, kinds: &[Kind]) -> Vec<Column> {
    let column = |(position, &kind)| Column { text: format!("{alias}.c{position}"), kind };
    kinds.iter().enumerate().map(column).collect()
}

impl Generator {
    pub fn new(random: Random, prefix: String) -> Generator {
        let tables = [
            ("a", Key::Primary),
            ("b", Key::Primary),
            ("unique", Key::Unique),
            ("keyless", Key::None),
        ]
        .map(|(name, key)| Table { name: format!("{prefix}_{name}"), key });
        let (tables, with_queries) = (tables.into(), Vec::new());
        Generator { random, prefix, tables, with_queries, subqueries_left: 0, aliases: 0 }
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.below(choices.len() as u64) as usize]
    }

    pub fn direction(&mut self) -> &'static str {
        self.pick(&["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
    }

    fn table(&mut self) -> &Table {
        let index = self.random.below(self.tables.len() as u64) as usize;
        &self.tables[index]
    }

    pub fn kinds(&mut self, most: u64) -> Vec<Kind> {
        (0..=self.random.below(most)).map(|_| self.pick(&KINDS)).collect()
    }

    /// One statement, or a few that belong together.
    pub fn statements(&mut self) -> Vec<Statement> {
        (self.subqueries_left, self.aliases) = (self.pick(&[0, 1, 2, 3]), 0);
        let statement = match self.random.below(100) {
            0..2 => return self.definition_and_use(),
            99 if self.random.chance(0.3) => return self.incremental_view(),
            2..15 => self.change(),
            15..27 => return vec![self.invariant()],
            27..35 => return vec![self.framed_window()],
            35..43 => return vec![self.spelling()],
            43..48 => return self.dashboard(),
            48..58 => return vec![self.pipeline()],
            92..100 => return vec![self.join_or_count()],
            _ => {
                let (kinds, ordered) = (self.kinds(4), self.random.chance(0.3));
                let text = self.top_query(&kinds);
                let text = if ordered { self.in_order(&text, kinds.len()) } else { text };
                Statement { ordered, ..Statement::query(text) }
            }
        };
        if self.random.chance(0.2) { self.with_other_values(statement) } else { vec![statement] }
    }

    /// A query that may begin with `WITH`.
    pub fn top_query(&mut self, kinds: &[Kind]) -> String {
        let mut definitions = Vec::new();
        for number in 0..self.pick(&[0, 0, 0, 0, 0, 0, 1, 2]) {
            let kinds = [vec![Kind::Integer], self.kinds(3)].concat();
            // Joins here would multiply with those of the queries that use this one.
            self.aliases += 3;
            let how = self.pick(&["", "", "MATERIALIZED ", "NOT MATERIALIZED "]);
            definitions.push(format!("w{number} AS {how}({})", self.query(&kinds, &[])));
            self.with_queries.push((format!("w{number}"), kinds));
        }
        // A `WITH` query is a scope of its own, so its aliases are free again.
        self.aliases = 0;
        let query = self.query(kinds, &[]);
        self.with_queries.clear();
        if definitions.is_empty() {
            query
        } else {
            format!("WITH {} {query}", definitions.join(", "))
        }
    }

    fn in_order(&mut self, query: &str, width: usize) -> String {
        let keys: Vec<String> =
            (1..=width).map(|position| format!("{position}{}", self.direction())).collect();
        format!(
            "{query} ORDER BY {}{}",
            keys.join(", "),
            self.pick(&["", " LIMIT 3", " LIMIT 5 OFFSET 2", " LIMIT 1"])
        )
    }

    /// A query whose results are named `c0`, `c1` and so on. Its conditions may name the `outer`
    /// columns.
    fn query(&mut self, kinds: &[Kind], outer: &[Column]) -> String {
        let first = self.select(kinds, outer);
        if self.random.chance(0.88) {
            return first;
        }
        let operator = self.pick(&[
            "UNION",
            "UNION ALL",
            "UNION ALL",
            "INTERSECT",
            "INTERSECT ALL",
            "EXCEPT",
            "EXCEPT ALL",
        ]);
        format!("{first} {operator} {}", self.select(kinds, outer))
    }

    fn select(&mut self, kinds: &[Kind], outer: &[Column]) -> String {
        let joins = self.pick(&[0, 0, 1, 1, 2]).min(if self.aliases > 2 { 0 } else { 2 });
        let (from, columns) = self.from(joins);
        let mut tests: Vec<String> = (0..self.pick(&[0, 1, 1, 2]))
            .map(|_| self.expression(Kind::Boolean, &columns, 2))
            .collect();
        tests.extend((!outer.is_empty()).then(|| self.link(&columns, outer)));
        let mut rest = format!(
            "FROM {from}{}{}",
            if tests.is_empty() { "" } else { " WHERE " },
            tests.join(" AND ")
        );
        let shape = self.random.below(10);
        let keys = if shape < 3 { self.group_by(&columns, &mut rest) } else { Vec::new() };
        let total: Vec<&str> = columns.iter().map(|column| column.text.as_str()).collect();
        let mut results = Vec::new();
        for (position, &kind) in kinds.iter().enumerate() {
            let value = match shape {
                0..3 if position > 0 && self.random.chance(0.4) => self.expression(kind, &keys, 1),
                0..3 => self.aggregate(kind, &columns, false),
                // Rows that tie in a window's order may swap results, which is harmless only if
                // there is one window.
                3 if position == 0 => self.window(kind, &columns, &total.join(", ")),
                _ => self.expression(kind, &columns, 2),
            };
            results.push(format!("{value} AS c{position}"));
        }
        format!(
            "SELECT {}{} {rest}",
            self.pick(&["", "", "", "", "", "DISTINCT "]),
            results.join(", ")
        )
    }

    /// Appends grouping to `rest`, and gives the keys.
    fn group_by(&mut self, columns: &[Column], rest: &mut String) -> Vec<Column> {
        let choices: Vec<&Column> = columns.iter().collect();
        let keys: Vec<Column> =
            (0..self.pick(&[0, 1, 1, 2])).map(|_| self.pick(&choices).clone()).collect();
        let list = keys.iter().map(|key| key.text.as_str()).collect::<Vec<_>>().join(", ");
        match self.pick(&["", "", "", "", "ROLLUP", "CUBE"]) {
            _ if keys.is_empty() => {}
            "" => *rest += &format!(" GROUP BY {list}"),
            sets => *rest += &format!(" GROUP BY {sets} ({list})"),
        }
        if self.random.chance(0.25) {
            let kind = self.pick(&KINDS);
            *rest += &format!(
                " HAVING {} {} {}",
                self.aggregate(kind, columns, false),
                self.pick(&["<>", ">", "<="]),
                self.leaf(kind, &keys)
            );
        }
        keys
    }

    /// A test that relates two sets of columns: usually an equality, often of the keys that place
    /// the rows.
    pub fn link(&mut self, ours: &[Column], theirs: &[Column]) -> String {
        let (kind, reach) = (
            self.pick(&[
                Kind::Integer,
                Kind::Integer,
                Kind::Integer,
                Kind::Numeric,
                Kind::Text,
                Kind::Date,
            ]),
            self.pick(&[2, 99]),
        );
        let (ours, theirs) = (&ours[..ours.len().min(reach)], &theirs[..theirs.len().min(reach)]);
        let kind = if reach == 2 { ours[0].kind } else { kind };
        let operator =
            self.pick(&["=", "=", "=", "=", "=", "=", "<", "<>", "IS NOT DISTINCT FROM"]);
        let depth = self.pick(&[0, 0, 0, 1]);
        format!("({} {operator} {})", self.leaf(kind, ours), self.expression(kind, theirs, depth))
    }

    pub fn from(&mut self, joins: u32) -> (String, Vec<Column>) {
        let (mut text, mut columns) = self.source(&[]);
        for _ in 0..joins {
            let join = self.pick(&[
                "JOIN",
                "JOIN",
                "LEFT JOIN",
                "LEFT JOIN",
                "RIGHT JOIN",
                "FULL JOIN",
                "CROSS JOIN",
            ]);
            let may_be_lateral = !join.starts_with(['R', 'F']) && self.random.chance(0.5);
            let (source, added) = self.source(if may_be_lateral { &columns } else { &[] });
            let link = self.link(&added, &columns);
            columns.extend(added);
            text += &format!(" {join} {source}");
            if join != "CROSS JOIN" {
                text += &format!(" ON {link}");
                if self.random.chance(0.35) {
                    text += &format!(
                        " {} {}",
                        self.pick(&["AND", "AND", "AND", "OR"]),
                        self.expression(Kind::Boolean, &columns, 1)
                    );
                }
            }
        }
        (text, columns)
    }

    fn source(&mut self, lateral: &[Column]) -> (String, Vec<Column>) {
        self.aliases += 1;
        let alias = format!("t{}", self.aliases);
        if !self.with_queries.is_empty() && self.random.chance(0.7) {
            let (name, kinds) = self.random.pick(&self.with_queries);
            return (format!("{name} {alias}"), results_of(&alias, kinds));
        }
        if self.subqueries_left == 0 || self.random.chance(0.75) {
            return (format!("{} {alias}", self.table().name), columns_of(&alias));
        }
        self.subqueries_left -= 1;
        let kinds = [vec![Kind::Integer], self.kinds(3)].concat();
        let mut query = self.query(&kinds, lateral);
        if self.random.chance(0.3) {
            query = self.in_order(&query, kinds.len());
        }
        let columns = results_of(&alias, &kinds);
        (format!("{}({query}) {alias}", if lateral.is_empty() { "" } else { "LATERAL " }), columns)
    }

    fn change(&mut self) -> Statement {
        let Table { name, key } = self.table();
        let (name, has_key, own) = (name.clone(), *key != Key::None, columns_of("t"));
        let (column, _, kind) = self.pick(&COLUMNS[2..]);
        let condition = match self.random.below(3) {
            0 => format!("t.store = {} AND t.id = {}", self.skewed(6), self.skewed(12)),
            _ => self.expression(Kind::Boolean, &own, 2),
        };
        let conflict = match self.random.below(3) {
            0 if has_key => " ON CONFLICT DO NOTHING".to_owned(),
            1 if has_key => {
                let value =
                    self.expression(kind, &[own.clone(), columns_of("excluded")].concat(), 1);
                format!(
                    " ON CONFLICT (store, id) DO UPDATE SET {column} = {value}{}",
                    self.pick(&["", " WHERE t.flag"])
                )
            }
            _ => String::new(),
        };
        let (keyed, other) = (self.tables[0].name.clone(), columns_of("o"));
        let text = match self.random.below(10) {
            0..3 => {
                let first = self.random.below(20);
                let rows: Vec<String> =
                    (first..=first + self.random.below(3)).map(|id| self.row(id)).collect();
                format!("INSERT INTO {name} AS t VALUES {}{conflict}", rows.join(", "))
            }
            3 => {
                let (value, test) =
                    (self.expression(kind, &other, 1), self.expression(Kind::Boolean, &other, 1));
                let rows = format!(
                    "SELECT o.store, o.id + {}, {value} FROM {keyed} o WHERE {test} AND o.id < 6",
                    self.skewed(9)
                );
                format!("INSERT INTO {name} AS t (store, id, {column}) {rows}{conflict}")
            }
            4 | 5 => {
                format!(
                    "UPDATE {name} t SET {column} = {} WHERE {condition}",
                    self.expression(kind, &own, 2)
                )
            }
            6 => {
                let value = self.expression(kind, &[own, other].concat(), 1);
                format!(
                    "UPDATE {name} t SET {column} = {value} FROM {keyed} o WHERE o.store = \
                     t.store AND o.id = t.n AND {condition}"
                )
            }
            // No new key is an old one, so the order in which the rows move cannot matter.
            7 => format!(
                "UPDATE {name} t SET store = store + 6 WHERE t.store < 6 AND t.id % 4 = 0 AND \
                 {condition}"
            ),
            8 => format!(
                "DELETE FROM {name} t WHERE t.id % 3 = {} AND {condition}",
                self.random.below(3)
            ),
            _ => format!(
                "DELETE FROM {name} t USING {keyed} o WHERE {} AND t.id % 3 = 1 AND {condition}",
                self.link(&own, &other)
            ),
        };
        let returning = self.pick(&["", " RETURNING t.*", " RETURNING t.id, t.price * 2"]);
        Statement { effect: Effect::Changes(name), ..Statement::query(text + returning) }
    }
}
