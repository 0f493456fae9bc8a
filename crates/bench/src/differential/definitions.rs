//! Views, defaults, checks and partial indexes that one session defines and another uses.
//!
//! The two sessions differ in their time zones, and names change between the definition and the
//! use. A definition must keep the meaning that it had when it was made.

use super::statement::{Effect, Generator, Session, Statement};

const ZONES: [&str; 5] =
    ["UTC", "America/New_York", "Asia/Tokyo", "Australia/Lord_Howe", "Europe/London"];

/// Expressions of type `timestamptz`. The literals are fixed when they are defined; the casts from
/// other types are computed in the zone of whoever uses them.
const MOMENTS: &[&str] = &[
    "'2024-01-01'",
    "'2023-12-31 20:00'",
    "'2024-01-01 03:00+02'",
    "timestamptz '2024-01-01 06:00'",
    "'2024-01-01'::timestamptz",
    "CAST('2023-12-31 23:00' AS timestamp with time zone)",
    "date '2024-01-01'",
    "timestamp '2024-01-01 01:00'",
    "'2024-01-01'::text::timestamptz",
    "timestamptz '2023-12-31' + interval '1 day'",
    "date_trunc('day', timestamptz '2024-01-01 02:00')",
    "coalesce(NULL::timestamptz, '2024-01-01')",
    "('{2024-01-01,2024-01-02}'::timestamptz[])[1]",
];

/// Text that changes its meaning if it is printed with the wrong quoting and read again.
const STRINGS: &[&str] = &[
    "'plain'",
    "'it''s'",
    "'it''''s'",
    r"'back\'",
    r"'\'''",
    r"E'tab\t\''",
    "$$a'b$$",
    "'\"'",
    "' -- '",
];

impl Generator {
    /// A few statements that define something, use it from the other session, and drop it.
    pub fn definition_and_use(&mut self) -> Vec<Statement> {
        let mut steps: Vec<Statement> = [Session::First, Session::Second]
            .map(|session| defines(session, format!("SET TimeZone = '{}'", self.pick(&ZONES))))
            .into();
        steps.extend(match self.random.below(4) {
            0 => self.view_of_random_query(),
            1 => self.view_of_moments(),
            _ => self.table_with_rules(),
        });
        steps.push(defines(Session::First, "SET TimeZone = 'UTC'".to_owned()));
        for step in &mut steps {
            step.text = self.with_table_names(&step.text);
        }
        steps
    }

    fn view_of_random_query(&mut self) -> Vec<Statement> {
        let kinds = self.kinds(3);
        let query = self.top_query(&kinds);
        let test = self.expression(
            super::tables::Kind::Boolean,
            &super::statement::results_of("v", &kinds),
            1,
        );
        vec![
            defines(Session::First, format!("CREATE VIEW {{new}} AS {query}")),
            asks(format!("SELECT * FROM {{new}} v WHERE {}", self.pick(&["true", &test]))),
            defines(Session::First, "DROP VIEW IF EXISTS {new}".to_owned()),
        ]
    }

    fn view_of_moments(&mut self) -> Vec<Statement> {
        let (moment, other, string) = (self.pick(MOMENTS), self.pick(MOMENTS), self.pick(STRINGS));
        let test =
            self.pick(&["at >= {0}", "at BETWEEN {0} AND {1}", "at NOT IN ({0}, {1})", "{0} > at"]);
        let test = test.replace("{0}", moment).replace("{1}", other);
        let kind = self.pick(&["VIEW", "VIEW", "MATERIALIZED VIEW"]);
        let query =
            format!("SELECT id, {string} s, at::date d FROM {{m}} WHERE id < 40 AND {test}");
        let mut steps = vec![defines(Session::First, format!("CREATE {kind} {{new}} AS {query}"))];
        if kind != "VIEW" {
            steps.push(defines(Session::Second, "REFRESH MATERIALIZED VIEW {new}".to_owned()));
        }
        steps.push(asks("SELECT * FROM {new}".to_owned()));
        steps.push(defines(Session::First, format!("DROP {kind} IF EXISTS {{new}}")));
        steps
    }

    fn table_with_rules(&mut self) -> Vec<Statement> {
        let columns = format!(
            "id int, at timestamptz CHECK (at >= {}), due timestamptz DEFAULT {}, \
             note text DEFAULT {} CHECK (note <> {} OR id < 3)",
            self.pick(MOMENTS),
            self.pick(MOMENTS),
            self.pick(STRINGS),
            self.pick(STRINGS),
        );
        let predicate = match self.random.chance(0.5) {
            true => format!("note <> {}", self.pick(STRINGS)),
            false => format!("at < {}", self.pick(&MOMENTS[..6])),
        };
        let mut steps = vec![
            defines(Session::First, format!("CREATE TABLE {{new}} ({columns})")),
            defines(
                Session::First,
                format!("CREATE UNIQUE INDEX ON {{new}} (id) WHERE {predicate}"),
            ),
        ];
        let mut at = "at";
        if self.random.chance(0.4) {
            at = "\"was at\"";
            steps.push(defines(Session::Second, format!("ALTER TABLE {{new}} RENAME at TO {at}")));
            steps.push(defines(Session::Second, "ALTER TABLE {new} ADD at timestamptz".to_owned()));
        }
        for _ in 0..3 {
            let note = if self.random.chance(0.5) { "DEFAULT" } else { self.pick(STRINGS) };
            let row = format!("{}, {}, {note}", self.pick(&[1, 3]), self.pick(MOMENTS));
            steps.push(defines(
                Session::Second,
                format!("INSERT INTO {{new}} (id, {at}, note) VALUES ({row})"),
            ));
        }
        steps.push(asks("SELECT * FROM {new}".to_owned()));
        steps.push(defines(Session::First, "DROP TABLE IF EXISTS {new}".to_owned()));
        steps
    }
}

fn defines(session: Session, text: String) -> Statement {
    Statement { session, effect: Effect::Defines, ..Statement::query(text) }
}

fn asks(text: String) -> Statement {
    Statement { session: Session::Second, ..Statement::query(text) }
}
