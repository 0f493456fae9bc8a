//! Random expressions of a wanted kind, written from templates. In a template `{i}`, `{n}`, `{f}`,
//! `{t}`, `{d}`, `{s}` and `{b}` stand for an expression of each [`Kind`], `{*}` for one of the
//! kind being made, `{a}` for one of a kind chosen once for the template, `{c}` for a constant of
//! that kind, and `{=}` for a comparison operator.

use super::statement::{Column, Generator};
use super::tables::{KINDS, Kind};

const ANY_KIND: &[&str] = &[
    "coalesce({*}, {*})",
    "nullif({*}, {*})",
    "CASE WHEN {b} THEN {*} ELSE {*} END",
    "CASE WHEN {b} THEN {*} WHEN {b} THEN {*} END",
    "CASE {i} WHEN {i} THEN {*} ELSE {*} END",
    "greatest({*}, {*})",
    "least({*}, {*})",
];

fn templates(kind: Kind) -> &'static [&'static str] {
    match kind {
        Kind::Integer => &[
            "({i} + {i})",
            "({i} - {i})",
            "({i} * {i})",
            "({i} / nullif({i}, 0))",
            "({i} % 3)",
            "(-{i})",
            "abs({i})",
            "({n})::int",
            "({f})::bigint",
            "length({t})",
            "({d} - {d})",
            "({b})::int",
            "strpos({t}, {t})",
            "extract(month FROM {d})::int",
        ],
        Kind::Numeric => &[
            "({n} + {n})",
            "({n} - {i})",
            "({n} * {n})",
            "({i} * {n})",
            "({n} / nullif({n}, 0))",
            "({n} / 7)",
            "({n} % 0.7)",
            "round({n}, 1)",
            "trunc({n})",
            "ceil({n})",
            "(-{n})",
            "abs({n})",
            "({n})::numeric(20,3)",
            "({i})::numeric",
            "({f})::numeric",
            "extract(dow FROM {d})",
            "extract(second FROM {s})",
            "sqrt(abs({n}))",
            "coalesce({n}, 0)",
        ],
        Kind::Float => &[
            "({f} + {f})",
            "({f} * {i})",
            "({f} - {i})",
            "({f} / 2)",
            "round({f})",
            "floor({f})",
            "({i})::float8",
            "date_part('day', {s})",
        ],
        Kind::Text => &[
            "({t} || {t})",
            "({t} || {i})",
            "upper({t})",
            "lower({t})",
            "substr({t}, ({i})::int, 2)",
            "left({t}, ({i})::int)",
            "btrim({t})",
            "replace({t}, {t}, 'x')",
            "concat({t}, {i})",
            "({i})::text",
            "({d})::text",
            "to_char({s}, 'YYYY-MM Dy')",
            "lpad({t}, 3, 'xy')",
            "({t})::varchar(2)",
            "repeat({t}, 9)",
        ],
        Kind::Date => {
            &["({d} + ({i})::int)", "({d} - 31)", "({s})::date", "date_trunc('month', {s})::date"]
        }
        Kind::Timestamp => &[
            "({d} + interval '1 month')",
            "({s} - interval '1 year 12 hours')",
            "({s} + {i} * interval '90 minutes')",
            "date_trunc('week', {s})",
            "({d})::timestamp",
            "({s} + ({s} - {s}) / 7)",
            "({s} + age({s}, {s}))",
        ],
        Kind::Boolean => &[
            "({a} {=} {a})",
            "({a} {=} {a})",
            "({a} {=} {c})",
            "({a} {=} {c})",
            "({a} = {c})",
            "({i} {=} {n})",
            "({n} {=} {f})",
            "({d} {=} {s})",
            "(date_trunc('month', {s}) {=} timestamp '2024-03-01')",
            "(date_trunc('week', {d}) {=} date '2024-01-01')",
            "(({s})::date {=} date '2024-02-29')",
            "(extract(year FROM {d}) {=} 2024)",
            "({b} AND {b})",
            "({b} AND {b})",
            "({b} OR {b})",
            "({b} OR {b})",
            "(NOT {b})",
            "({a} IS NULL)",
            "({a} IS NOT NULL)",
            "({b} IS NOT TRUE)",
            "({b} IS FALSE)",
            "({a} IS DISTINCT FROM {a})",
            "({a} IS NOT DISTINCT FROM {a} AND {b})",
            "({a} BETWEEN {a} AND {c})",
            "({a} NOT BETWEEN {c} AND {c})",
            "({a} IN ({c}, {c}))",
            "({a} NOT IN ({c}, {c}, {c}, {c}))",
            "({a} IN ({a}, NULL, {c}))",
            "({a} NOT IN ({c}, NULL))",
            "(({a}, {i}) {=} ({a}, {i}))",
            "({i} = ANY (ARRAY[{i}, 2]))",
            "({t} LIKE {t})",
            "({t} LIKE 'a%')",
            "({t} NOT LIKE '%')",
            "({t} NOT ILIKE '_b%')",
            "({t} ~ '^a.?$')",
        ],
    }
}

impl Generator {
    /// An expression over `columns`, nested at most `depth` deep.
    pub fn expression(&mut self, kind: Kind, columns: &[Column], depth: u32) -> String {
        if depth == 0 || (kind != Kind::Boolean && self.random.chance(0.45)) {
            return self.leaf(kind, columns);
        }
        if self.subqueries_left > 0
            && self.random.chance(if kind == Kind::Boolean { 0.2 } else { 0.08 })
        {
            self.subqueries_left -= 1;
            return self.subquery(kind, columns);
        }
        let choices = if self.random.chance(0.15) { ANY_KIND } else { templates(kind) };
        let template = self.pick(choices);
        self.fill(template, kind, columns, depth - 1)
    }

    pub fn fill(&mut self, template: &str, own: Kind, columns: &[Column], depth: u32) -> String {
        let chosen = self.pick(&KINDS);
        let mut parts = template.split('{');
        let mut text = parts.next().unwrap_or_default().to_owned();
        for (hole, after) in parts.filter_map(|part| part.split_once('}')) {
            let kind = match hole {
                "i" => Kind::Integer,
                "n" => Kind::Numeric,
                "f" => Kind::Float,
                "t" => Kind::Text,
                "d" => Kind::Date,
                "s" => Kind::Timestamp,
                "b" => Kind::Boolean,
                "*" => own,
                _ => chosen,
            };
            text += &match hole {
                "=" => self.pick(&["=", "=", "<>", "<", "<=", ">", ">="]).to_owned(),
                "c" => self.constant(kind),
                _ => self.expression(kind, columns, depth),
            };
            text += after;
        }
        text
    }

    pub fn leaf(&mut self, kind: Kind, columns: &[Column]) -> String {
        let fitting: Vec<&Column> = columns.iter().filter(|column| column.kind == kind).collect();
        match self.constant(kind) {
            _ if !fitting.is_empty() && self.random.chance(0.85) => {
                self.pick(&fitting).text.clone()
            }
            constant if kind == Kind::Text => format!("{constant}::text"),
            constant if self.random.chance(0.1) => format!("nullif({constant}, {constant})"),
            constant => constant,
        }
    }

    /// An aggregate with a value of that kind. The arguments are columns of the query's own level.
    pub fn aggregate(&mut self, kind: Kind, columns: &[Column], as_window: bool) -> String {
        let choices: &[&str] = match kind {
            Kind::Integer => &[
                "count(*)",
                "count({a})",
                "count(DISTINCT {a})",
                "sum(({i})::int)",
                "min({i})",
                "max({i})",
                "percentile_disc(0.3) WITHIN GROUP (ORDER BY {i} DESC)",
                "mode() WITHIN GROUP (ORDER BY {i} DESC)",
            ],
            Kind::Numeric => &[
                "sum({n})",
                "sum({n})",
                "avg({n})",
                "avg({i})",
                "sum(({i})::bigint)",
                "sum(DISTINCT {n})",
                "max({n})",
                "stddev({n})",
                "var_pop({i})",
            ],
            Kind::Float => &[
                "sum({f})",
                "avg({f})",
                "min({f})",
                "max({f})",
                "percentile_cont(0.25) WITHIN GROUP (ORDER BY {i})",
                "percentile_cont(0.5) WITHIN GROUP (ORDER BY {i} DESC)",
            ],
            Kind::Text => &[
                "min({t})",
                "max({t})",
                "string_agg(DISTINCT ({t})::text, ',')",
                "string_agg(({t})::text, ',' ORDER BY {all})",
                "(array_agg({i} ORDER BY {all}))::text",
                "mode() WITHIN GROUP (ORDER BY ({t})::text)",
            ],
            Kind::Boolean => &["bool_and({b})", "bool_or({b})"],
            Kind::Date | Kind::Timestamp => &["min({*})", "max({*})"],
        };
        let allowed: Vec<&str> = choices
            .iter()
            .copied()
            .filter(|text| !as_window || !text.contains("DISTINCT") && !text.contains("ORDER BY"))
            .collect();
        let template = format!(
            "{}{}",
            self.pick(&allowed),
            self.pick(&["", "", "", "", " FILTER (WHERE {b})"])
        );
        let all: Vec<&str> = columns.iter().map(|column| column.text.as_str()).collect();
        self.fill(&template.replace("{all}", &all.join(", ")), kind, columns, 1)
    }

    /// A window function. `total` orders the rows so that no two differ and tie.
    pub fn window(&mut self, kind: Kind, columns: &[Column], total: &str) -> String {
        let partition = self.pick(&[
            "",
            "PARTITION BY ({a})::text IS NULL",
            "PARTITION BY {i} + 0",
            "PARTITION BY {t} || '', {d}",
        ]);
        let key = format!("{{i}} + 0{}", self.direction());
        let (function, order) = match self.random.below(5) {
            0 if kind == Kind::Integer => {
                (self.pick(&["rank()", "dense_rank()"]).to_owned(), format!("ORDER BY {key}"))
            }
            1 => {
                let template = self.pick(&[
                    "lag({*})",
                    "lead({*}, 2)",
                    "lag({*}, 1, {*})",
                    "first_value({*})",
                    "last_value({*})",
                    "nth_value({*}, 2)",
                ]);
                (self.fill(template, kind, columns, 1), format!("ORDER BY {total}"))
            }
            2 => {
                let frame = self.frame("ROWS", &["0", "1", "2"]);
                (self.aggregate(kind, columns, true), format!("ORDER BY {total} {frame}"))
            }
            _ => {
                let frame = match self.pick(&["", "RANGE", "GROUPS"]) {
                    "" => String::new(),
                    unit => self.frame(unit, &["0", "1", "2"]),
                };
                let order = if self.random.chance(0.3) {
                    String::new()
                } else {
                    format!("ORDER BY {key} {frame}")
                };
                (self.aggregate(kind, columns, true), order)
            }
        };
        format!(
            "{function} OVER ({})",
            self.fill(&format!("{partition} {order}"), kind, columns, 0)
        )
    }

    fn subquery(&mut self, kind: Kind, outer: &[Column]) -> String {
        let (from, own) = self.from(u32::from(self.subqueries_left > 0));
        let both = [own.as_slice(), outer].concat();
        let mut tests = Vec::new();
        if self.random.chance(0.7) {
            tests.push(self.link(&own, outer));
        }
        if self.random.chance(0.6) {
            let columns = if self.random.chance(0.4) { &both } else { &own };
            tests.push(self.expression(Kind::Boolean, columns, 2));
        }
        let rest = format!(
            "FROM {from} WHERE {}",
            if tests.is_empty() { "true".to_owned() } else { tests.join(" AND ") }
        );
        let (compared, not) = (self.pick(&KINDS), self.pick(&["", "NOT "]));
        let (left, right) =
            (self.expression(compared, outer, 1), self.expression(compared, &own, 1));
        match (kind, self.random.below(6)) {
            (Kind::Boolean, 0 | 1) => format!("({not}EXISTS (SELECT 1 {rest}))"),
            (Kind::Boolean, 2 | 3) => format!("({left} {not}IN (SELECT {right} {rest}))"),
            (Kind::Boolean, 4) => format!(
                "({left} {} {} (SELECT {right} {rest}))",
                self.pick(&["=", "<>", "<", ">="]),
                self.pick(&["ANY", "ALL"])
            ),
            (Kind::Boolean, _) => {
                let (outer_number, number) =
                    (self.leaf(Kind::Integer, outer), self.leaf(Kind::Integer, &own));
                format!("(({left}, {outer_number}) {not}IN (SELECT {right}, {number} {rest}))")
            }
            (_, 0 | 1) => format!(
                "(SELECT {} {rest} ORDER BY 1{} LIMIT 1)",
                self.expression(kind, &both, 1),
                self.direction()
            ),
            _ => format!("(SELECT {} {rest})", self.aggregate(kind, &own, false)),
        }
    }
}
