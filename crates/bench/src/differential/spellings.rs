//! Small statements for what the templates of `expression.rs` avoid: operators without parentheses,
//! regular expressions, `real`, and clauses whose order of evaluation shows in the answer.

use super::statement::{Generator, Statement};

const CLAUSES: &[&str] = &[
    "SELECT count(*) FROM {m} WHERE share IN (0.1, 0.2)",
    "SELECT count(*) FROM {m} WHERE share NOT IN (0.1, 1, 0.7::float8)",
    "SELECT count(*) FROM {m} WHERE share = 0.1 OR share BETWEEN 0.2 AND 0.7",
    "SELECT count(*) FROM {m} WHERE share = ANY (ARRAY[0.1, 0.5]) OR share IN (0.7)",
    "SELECT DISTINCT ON (grp) grp, unnest(ARRAY[id, tie]) FROM {m} ORDER BY grp, id",
    "SELECT DISTINCT tie, generate_series(1, tie) FROM {m}",
    "SELECT id, generate_series(1, 2) FROM {m} ORDER BY id LIMIT 4",
    "SELECT tie a, tie b, count(*) FROM {m} GROUP BY a, ROLLUP (b)",
    "SELECT tie, tie + 1, grouping(tie), count(*) FROM {m} GROUP BY GROUPING SETS ((tie), (tie + \
     1), ())",
    "SELECT (SELECT count(*) FILTER (WHERE m.tie > 1)) FROM {m} m",
    "SELECT tie FROM {m} m GROUP BY tie HAVING EXISTS (SELECT 1 FROM {o} o WHERE o.id > \
     min(m.grp))",
    "SELECT id FROM {m} WHERE id < 40 ORDER BY tie FETCH FIRST 2 ROWS WITH TIES",
    "SELECT tie, var_pop(wild) = 'NaN', max(wild), min(span) FROM {m} WHERE id < 40 GROUP BY tie",
];

impl Generator {
    pub fn spelling(&mut self) -> Statement {
        let text = match self.random.below(4) {
            0 => self.pick(CLAUSES).to_owned(),
            1 => format!("SELECT {}", self.bare_operators()),
            _ => self.pattern_match(),
        };
        Statement::query(self.with_table_names(&text))
    }

    fn bare_operators(&mut self) -> String {
        let operand = |generator: &mut Generator| {
            let prefix = generator.pick(&["", "", "", "", "- ", "~ ", "@ "]);
            format!("{prefix}{}", generator.random.within(1..=4))
        };
        let mut text = operand(self);
        for _ in 0..self.random.within(1..=3) {
            let operator = self.pick(&["+", "-", "*", "/", "%", "^", "&", "|", "#", "<<", ">>"]);
            text += &format!(" {operator} {}", operand(self));
        }
        text + self.pick(&[
            "",
            "",
            "",
            " = 2 IS TRUE",
            " BETWEEN 1 AND 2 + 1",
            " || 'x'",
            " IS NULL = false",
        ])
    }

    fn pattern_match(&mut self) -> String {
        let subject: String =
            (0..self.random.below(8)).map(|_| self.pick(&['a', 'a', 'b', 'c', '1', ' '])).collect();
        let pattern = self.pattern(2);
        self.pick(&[
            "SELECT regexp_match('{s}', '{p}')",
            "SELECT regexp_matches('{s}', '{p}', 'g')",
            "SELECT regexp_replace('{s}', '{p}', '<\\&>', 'g')",
            "SELECT regexp_count('{s}', '{p}'), '{s}' ~ '{p}'",
            "SELECT regexp_split_to_array('{s}', '{p}')",
            "SELECT substring('{s}' FROM '{p}')",
        ])
        .replace("{s}", &subject)
        .replace("{p}", &pattern)
    }

    fn pattern(&mut self, depth: u32) -> String {
        let branch = |generator: &mut Generator| -> String {
            (0..generator.random.within(1..=3)).map(|_| generator.quantified_atom(depth)).collect()
        };
        match self.random.chance(0.25) {
            true => format!("{}|{}", branch(self), branch(self)),
            false => branch(self),
        }
    }

    fn quantified_atom(&mut self, depth: u32) -> String {
        let atom = match self.random.below(10) {
            0 => return self.pick(&["^", "$", r"\y"]).to_owned(),
            1..4 if depth > 0 => {
                format!("({}{})", self.pick(&["", "", "?:"]), self.pattern(depth - 1))
            }
            _ => self
                .pick(&["a", "a", "b", ".", "[ab]", "[^a]", r"\d", r"\w", "[[:alpha:]]"])
                .to_owned(),
        };
        atom + self.pick(&["", "", "", "*", "+", "?", "*?", "+?", "{1,2}"])
    }
}
