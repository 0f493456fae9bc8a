//! Joins on every kind of condition, and distinct counts, over enough rows for indexes to have
//! several levels and for samples to find null and popular keys.

use super::statement::{Generator, Statement};

/// Each list has values of a row `@` that can be compared with each other.
const VALUES: &[&[&str]] = &[
    &["@.id", "@.grp", "@.tie", "nullif(@.grp, 3)", "@.id / 7", "@.id + @.grp", "@.grp::bigint"],
    &["@.id", "@.tie", "@.grp", "nullif(@.id % 40, @.grp)"],
    &["@.amount", "@.grp", "@.amount::numeric * 2", "nullif(@.amount, 2)"],
    &["@.wild", "-@.wild", "@.finite", "@.wild * 0", "-@.tie::float8", "@.share"],
    &["@.label", "nullif(@.label, 'c')", "@.label || repeat('x', @.grp * 2)", "@.label::char(3)"],
    &["@.day", "@.day + @.grp", "@.at", "nullif(@.day, '2024-02-01')"],
    &["@.span", "@.span * @.tie", "@.grp * interval '6 days'"],
];

/// The values `{a}` and `{c}` are of one side, and `{b}` and `{d}` of the other.
const CONDITIONS: &[&str] = &[
    "{a} = {b}",
    "{a} = {b}",
    "{a} < {b}",
    "{b} IN ({a}, {c})",
    "{b} BETWEEN {a} AND {c}",
    "{a} <= {b} AND {c} > {d}",
    "{b} = ANY (ARRAY[{a}, {c}, NULL])",
    "{a} = {b} OR ({b} IS NULL AND {a} IS NULL)",
    "{a} = {b} OR {c} IS NULL",
    "(({a}, {c}) = ({b}, {d})) IS NULL",
    "a.tie <> 0 AND b.id >= a.id / a.tie AND b.id < a.id + 3",
];

/// PostgreSQL can answer these from the primary key, however large the table is.
const CONDITIONS_ON_KEY: &[&str] = &[
    "b.id = a.id + 1 OR b.id = a.grp",
    "b.id BETWEEN a.id * 2 AND a.id * 2 + a.tie - 1",
    "b.id = ANY (ARRAY[a.id * 3, nullif(a.grp, 3), a.tie])",
    "b.id = a.tie",
    "b.id = CASE WHEN a.tie = 0 THEN a.id END",
];

const PAIRS: &str =
    "count(*), count(a.id), sum(b.id), sum(a.id % 7 * b.id), max(a.label || b.label)";

impl Generator {
    pub fn join_or_count(&mut self) -> Statement {
        let mut on = self.condition();
        if self.random.chance(0.4) {
            on = format!("({on}) {} ({})", self.pick(&["AND", "OR"]), self.condition());
        }
        if self.random.chance(0.25) {
            on = format!("a.tie = b.tie AND ({on})");
        }
        let [a, b] = ["a", "b"].map(|name| {
            format!("(SELECT * FROM {{m}} WHERE id <= {}) {name}", self.pick(&[2, 30, 300, 600]))
        });
        let (kind, not) = (self.pick(&["INNER", "LEFT", "RIGHT", "FULL"]), self.pick(&["", "NOT"]));
        let test = match self.random.below(17) {
            13.. => return self.of_whole_tables(),
            0 | 1 => return self.distinct_counts(&a),
            8 | 9 => return self.nearest_matches(&a, &b),
            10 => return self.walk(),
            11 | 12 => {
                let keys = Vec::from_iter((0..self.pick(&[1, 2, 2, 3])).map(|_| {
                    let (list, is) =
                        (self.pick(VALUES), self.pick(&["=", "=", "=", "IS NOT DISTINCT FROM"]));
                    format!("{} {is} {}", self.value(list, "a"), self.value(list, "b"))
                }));
                let rest = self.pick(&["", "", " AND (a.id + b.id) % 7 = 0"]);
                let on = keys.join(" AND ") + rest;
                if self.random.chance(0.6) {
                    return self
                        .over_m(&format!("SELECT {PAIRS} FROM {a} {kind} JOIN {b} ON {on}"));
                }
                format!("{not} EXISTS (SELECT FROM {b} WHERE {on})")
            }
            2 | 3 => {
                return self.over_m(&format!("SELECT {PAIRS} FROM {a} {kind} JOIN {b} ON {on}"));
            }
            4 => {
                let key = self.pick(&["tie", "span", "wild", "finite"]);
                let side = self.pick(&["a", "b"]);
                return self.over_m(&format!(
                    "SELECT a.{key}, {PAIRS}, count(c.id) FROM {a} {kind} JOIN {b} ON a.{key} = \
                     b.{key} LEFT JOIN {{m}} c ON c.{key} = {side}.{key} AND c.id < 4 GROUP BY 1"
                ));
            }
            5 => format!("{not} EXISTS (SELECT FROM {b} WHERE {on})"),
            _ => {
                let lists =
                    Vec::from_iter((0..self.pick(&[2, 2, 3, 6])).map(|_| self.pick(VALUES)));
                let [ours, theirs] = ["a", "b"].map(|side| {
                    Vec::from_iter(lists.iter().map(|list| self.value(list, side))).join(", ")
                });
                format!("({ours}) {not} IN (SELECT {theirs} FROM {b})")
            }
        };
        let query = match self.random.chance(0.5) {
            true => format!("SELECT count(*), sum(id) FROM {a} WHERE {test}"),
            false => format!("SELECT id, {test} FROM {a}"),
        };
        self.over_m(&query)
    }

    /// The like, over all of a large table.
    pub fn large_join_or_count(&mut self) -> Statement {
        let (kind, on) = (self.pick(&["INNER", "LEFT"]), self.pick(CONDITIONS_ON_KEY));
        match self.random.below(8) {
            5.. => self.of_whole_tables(),
            0 | 1 => self.distinct_counts("{m} a"),
            2 => self.walk(),
            _ => self.over_m(&format!("SELECT {PAIRS} FROM {{m}} a {kind} JOIN {{m}} b ON {on}")),
        }
    }

    /// Shapes that are planned or run in another way once their rows are many. Some have conditions
    /// that pass every row, and are thought to pass hardly any.
    fn of_whole_tables(&mut self) -> Statement {
        let misleading = Vec::from_iter((3..12).map(|it| format!("id + {it} > tie"))).join(" AND ");
        let a = match self.random.below(4) {
            0 => format!("(SELECT * FROM {{m}} WHERE {misleading}) a"),
            _ => "{m} a".to_owned(),
        };
        let (kind, list) = (self.pick(&["INNER", "LEFT", "RIGHT", "FULL"]), self.pick(VALUES));
        let (key, other) = (self.value(list, "a"), self.value(list, "b"));
        let id = self.pick(&["a.id", "a.id * a.tie", "nullif(a.grp * 97, 0)", "a.id / 3 - 5"]);
        let rest = self.pick(&["", "", "AND b.tie = a.tie", "AND b.amount > a.amount / 3"]);
        let query = match self.random.below(7) {
            0 => format!("SELECT {PAIRS} FROM {a} {kind} JOIN {{m}} b ON b.id = {id} {rest}"),
            1 => format!(
                "SELECT count(*), sum(n), max(b.label) FROM (SELECT {id} AS id, count(*) n \
                 FROM {a} GROUP BY 1) g {kind} JOIN {{m}} b ON b.id = g.id"
            ),
            2 => format!(
                "SELECT count(*), sum(id) FROM {{m}} b WHERE {} EXISTS \
                 (SELECT FROM {a} WHERE b.id = {id} {rest})",
                self.pick(&["", "NOT"])
            ),
            3 => format!(
                "SELECT {}, count(*), count({key}), sum(a.amount), min(a.wild), max(a.label) \
                 FROM (SELECT * FROM {{m}} WHERE id < 15) b LEFT JOIN {a} ON {} GROUP BY 1",
                self.pick(&["b.id", "b.label", "a.tie"]),
                self.pick(&["a.grp = b.id", "a.wild = b.wild", "nullif(a.tie, 1) = b.grp"]),
            ),
            4 => format!(
                "SELECT sum(id % 7 * n), sum(total), count(*) FILTER (WHERE wild < top), max(mean) \
                 FROM (SELECT id, wild, count({key}) OVER w n, sum(amount) OVER w total, \
                 max(wild) OVER w top, avg(grp) OVER w mean FROM {a} WINDOW w AS ({})) totals",
                self.pick(&[
                    "",
                    "PARTITION BY tie",
                    "PARTITION BY wild",
                    "PARTITION BY nullif(grp, 3)"
                ])
            ),
            5 => format!(
                "SELECT {PAIRS} FROM (SELECT * FROM {{m}} WHERE id < 9) b {kind} JOIN {a} \
                 ON a.tie = b.tie AND ({key} < {other} OR a.amount > {})",
                self.pick(&[
                    "b.amount / 3",
                    "2 * b.grp + b.id",
                    "b.wild * 0",
                    "b.id / (b.grp + 1.0)"
                ])
            ),
            _ => format!(
                "SELECT count(DISTINCT {key}) FROM {a} GROUP BY {}",
                self.pick(&["()", "tie", "nullif(grp, 3)", "wild, tie"])
            ),
        };
        self.over_m(&query)
    }

    /// The first few rows of `b` on one side of each row of `a`.
    fn nearest_matches(&mut self, a: &str, b: &str) -> Statement {
        let list = self.pick(VALUES);
        let (ours, theirs) = (self.value(list, "a"), list[0].replace('@', "b"));
        let (sign, way) = (self.pick(&["<", "<=", ">", ">="]), self.pick(&["", " DESC"]));
        let further = self.pick(&[
            "",
            "",
            "AND b.tie = a.tie",
            "AND b.grp = a.id % 5",
            "AND (a.id + b.id) % 9 = 0",
            "AND b.id <> a.id AND b.wild > 1",
        ]);
        let on = format!("{theirs} {sign} {ours} {further}");
        let (count, extreme) = (self.pick(&[1, 1, 2, 7]), self.pick(&["min", "max"]));
        let first = format!("FROM {b} WHERE {on} ORDER BY {theirs}{way}, b.id LIMIT");
        let (kind, group) = (self.pick(&["", "LEFT"]), self.pick(&["a.id", "a.tie", "b.tie"]));
        let query = match self.random.below(5) {
            0 => format!("SELECT id, (SELECT b.id {first} 1) FROM {a}"),
            1 => format!(
                "SELECT a.id, n.id FROM {a} {kind} JOIN LATERAL \
                 (SELECT b.id {first} {count}) n ON true"
            ),
            2 => format!(
                "SELECT id, (SELECT {extreme}({theirs}) FROM {b} WHERE {on}) > {ours} FROM {a}"
            ),
            3 => format!(
                "SELECT {group}, {extreme}(b.id) FROM {a} {kind} JOIN {b} \
                 ON b.id {sign} a.id * 2 {further} GROUP BY 1"
            ),
            _ => format!(
                "SELECT one, other FROM (SELECT a.id one, b.id other, rank() OVER (PARTITION BY \
                 {group} ORDER BY {theirs}{way}) r FROM {a} {kind} JOIN {b} ON {on}) z \
                 WHERE r <= {count}"
            ),
        };
        self.over_m(&query)
    }

    /// A recursion that joins each round to the table.
    fn walk(&mut self) -> Statement {
        let on = self.pick(&[
            "b.id = a.id * 2 + a.tie",
            "b.id = a.grp",
            "b.id = a.id + 1 AND b.tie <> a.tie",
            "b.id = a.id + 7 AND b.tie = a.tie",
            "b.grp = a.id AND b.id < 90",
        ]);
        let step = self.pick(&[
            "b.id, b.grp, b.tie, n + 1 FROM a JOIN {m} b ON {on} WHERE",
            "b.id, a.grp, a.tie, n + 1 FROM a LEFT JOIN {m} b ON {on} WHERE",
            "id + 1, grp, tie, n + 1 FROM a WHERE EXISTS (SELECT FROM {m} b WHERE {on}) AND",
            "id * 3, grp, tie, n + 1 FROM a WHERE NOT EXISTS (SELECT FROM {m} b WHERE {on}) AND",
        ]);
        let first = self.pick(&[1, 5, 60]);
        self.over_m(&format!(
            "WITH RECURSIVE a AS (SELECT id, grp, tie, 0 n FROM {{m}} WHERE id <= {first} \
             UNION SELECT {} n < 6) SELECT n, count(*), sum(id) FROM a GROUP BY 1",
            step.replace("{on}", on)
        ))
    }

    fn distinct_counts(&mut self, rows: &str) -> Statement {
        let [first, second, key] = [(); 3].map(|()| {
            let list = self.pick(VALUES);
            self.value(list, "a")
        });
        let calls = [
            format!("count(DISTINCT {second})"),
            format!("count(DISTINCT {second}) FILTER (WHERE a.wild > 1)"),
            "count(DISTINCT a.id * -37), count(DISTINCT a.day)".to_owned(),
            "avg(DISTINCT a.amount), sum(DISTINCT a.grp)".to_owned(),
            "count(*), max(a.label), sum(a.amount)".to_owned(),
        ];
        let mut chosen = vec![format!("count(DISTINCT {first})")];
        chosen.extend(calls.into_iter().filter(|_| self.random.chance(0.5)));
        let rest = self.pick(&["", "", "WHERE a.id % 9 = a.grp", "WHERE a.tie + 1 < 0", ", {o}"]);
        let groups =
            self.pick(&["()", "@", "@, a.tie", "ROLLUP (@, a.tie)", "GROUPING SETS ((), @, ())"]);
        let (calls, groups) = (chosen.join(", "), groups.replace('@', &key));
        self.over_m(&format!("SELECT {calls} FROM {rows} {rest} GROUP BY {groups}"))
    }

    fn condition(&mut self) -> String {
        let (list, [one, other]) = (self.pick(VALUES), self.pick(&[["a", "b"], ["b", "a"]]));
        let holes = [("{a}", one), ("{c}", one), ("{b}", other), ("{d}", other)];
        let template = self.pick(CONDITIONS).to_owned();
        holes
            .iter()
            .fold(template, |text, (hole, side)| text.replace(hole, &self.value(list, side)))
    }

    fn value(&mut self, list: &[&str], side: &str) -> String {
        format!("({})", self.pick(list).replace('@', side))
    }

    fn over_m(&self, template: &str) -> Statement {
        Statement::query(self.with_table_names(template))
    }
}
