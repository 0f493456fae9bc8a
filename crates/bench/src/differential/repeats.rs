//! Statements that are sent again with other values, so that their plans are reused.
//!
//! A generic plan is made when a shape is seen for the second time, and its distributed plan is
//! kept on its second run. So each statement here is sent several times, from both sessions.
//! Between two of those, the rows or the definitions that it depends on may change.

use super::statement::{Effect, Generator, Session, Statement};
use super::tables::Kind;

const REPEATS: usize = 5;

/// A constant is drawn again only after one of these, so that most repeats keep their shape.
const BEFORE_CONSTANTS: [&str; 6] = ["= ", "< ", "> ", "BETWEEN ", " AND ", " IN ("];

/// Queries like those of dashboards, over the tables `{1}` and `{2}`. Each `{?}` is a test from
/// [`TESTS`], of the table named just before it.
const DASHBOARDS: &[&str] = &[
    "SELECT a.n, b.name FROM {1} a JOIN {2} b USING (store, id) WHERE a{?} AND b{?}",
    "SELECT a.n, b.name FROM {1} a JOIN {2} b ON b.id = a.id WHERE a.store = {k} AND b.store = {k}",
    "SELECT a.id, b.id FROM {1} a JOIN {2} b ON b.n = a.n WHERE a{?} AND a{?} AND b{?}",
    "SELECT b.tag, count(*), sum(a.price) FROM {1} a JOIN {2} b ON b.id = a.small WHERE a{?} \
     GROUP BY 1",
    "SELECT a.id, count(b.id) FROM {1} a LEFT JOIN {2} b ON b.store = a.store AND b{?} WHERE a{?} \
     GROUP BY 1",
    "SELECT a.id, b.n FROM {1} a FULL JOIN {2} b USING (store, id) WHERE a{?} OR b{?}",
    "SELECT n FROM {1} a WHERE store IN (0, {k}) AND id IN (0, {k}, {k}, {k}) AND a{?}",
    "SELECT * FROM (SELECT * FROM {1} a WHERE a{?}) b WHERE b{?}",
    "SELECT * FROM (SELECT * FROM {1} WHERE id IN ({k}, {k}, {k}, {k})) a \
     WHERE id IN ({k}, {k}, {k}, {k})",
    "SELECT current_date - sold_on > 900, current_date > sold_on, count(*) FROM {1} a \
     WHERE a{?} GROUP BY 1, 2",
    "SELECT sold_on, count(*), max(n) FROM {1} a WHERE a{?} AND a{?} GROUP BY 1",
    "SELECT store, sum(CASE WHEN a{?} THEN price END), count(*) FILTER (WHERE a{?}) FROM {1} a \
     WHERE a{?} GROUP BY 1 HAVING count(*) > {k}",
    "SELECT id, rank() OVER (PARTITION BY id ORDER BY store) FROM {1} a WHERE a{?}",
    "SELECT store, id FROM {1} a WHERE a{?} ORDER BY 1 DESC, 2 LIMIT 3",
    "SELECT id FROM {1} a WHERE a{?} AND store IN (SELECT store FROM {2} b WHERE b{?})",
    "SELECT id FROM {1} a WHERE a{?} AND NOT EXISTS \
     (SELECT FROM {2} b WHERE b.store = a.store AND b{?})",
    "SELECT id FROM {1} a WHERE a{?} AND id >= (SELECT max(n) FROM {2} b WHERE b{?})",
    "SELECT id FROM {1} a WHERE store = (SELECT min(store) FROM {2} b WHERE b{?})",
    "SELECT id FROM {1} a WHERE a{?} UNION ALL SELECT n FROM {2} b WHERE b{?}",
    "SELECT m.label, count(*) FROM {m} m JOIN {1} a ON a.id = m.grp WHERE a{?} AND m.id < {k} * 40 \
     AND m.at >= '2023-12-31 0{k}:00' GROUP BY 1",
];

/// `{k}` is a small integer, and the other holes are constants of each [`Kind`].
const TESTS: &[&str] = &[
    ".store = {k}",
    ".store = {k}",
    ".id = {k}",
    ".store IN ({k}, {k})",
    ".id NOT IN ({k}, {i}, {k}, {k})",
    ".id = ANY (ARRAY[{k}, {k}])",
    ".id BETWEEN {k} AND {k} + 4",
    ".n <> {i}",
    ".n <= {n}",
    ".n = {n}",
    ".small < {k} * 9000",
    ".price >= {n}",
    ".price IN ({n}, {n})",
    ".ratio = {n}",
    ".weight IN ({f}, -{f})",
    ".name = {t}",
    ".name = ANY (ARRAY[{t}, {t}])",
    ".code IN ({t}, {t})",
    ".code = ANY (ARRAY[{t}, {t}]::char(3)[])",
    ".tag > {t}",
    ".sold_on = {d}",
    ".sold_on >= {d} - {k}",
    ".sold_on > (SELECT {d} - {k})",
    ".n + 1 IN ({k}, {k}, {i})",
    ".sold_on < {s}",
    ".sold_on = {s}",
    ".sold_on < current_date - {k} * 300",
    ".seen_at BETWEEN {d} AND {s} + interval '{k} days'",
];

/// What may happen between two runs, and what undoes it.
const INTERRUPTIONS: &[[&str; 2]] = &[
    ["ALTER TABLE {1} ADD extra int DEFAULT 7", "ALTER TABLE {1} DROP extra"],
    ["CREATE TEMP TABLE {1} AS SELECT * FROM {1} WHERE id % 2 = 0", "DROP TABLE pg_temp.{1}"],
    ["SET TimeZone = 'Asia/Tokyo'", "SET TimeZone = 'UTC'"],
    ["UPDATE {2} SET n = n + 1, small = small - 1", "UPDATE {2} SET n = n - 1, small = small + 1"],
];

impl Generator {
    /// The statement, and then the same with other constants.
    pub fn with_other_values(&mut self, first: Statement) -> Vec<Statement> {
        let again = |_| Statement {
            text: self.redraw(&first.text),
            session: self.pick(&[Session::First, Session::Second]),
            ..first.clone()
        };
        let repeats = Vec::from_iter((1..REPEATS).map(again));
        [vec![first], repeats].concat()
    }

    /// A dashboard that is sent several times, as text or as a prepared statement.
    pub fn dashboard(&mut self) -> Vec<Statement> {
        let tables = [(); 2].map(|()| self.random.pick(&self.tables).name.clone());
        let named = |text: &str| text.replace("{1}", &tables[0]).replace("{2}", &tables[1]);
        let template = self.pick(DASHBOARDS);
        let mut template = self.with_table_names(&named(template));
        while template.contains("{?}") {
            template = template.replacen("{?}", self.pick(TESTS), 1);
        }
        let defines = |text| Statement { effect: Effect::Defines, ..Statement::query(text) };
        let mut steps = Vec::new();
        let is_prepared = !template.contains("{k}:") && !template.contains("'{k}");
        let is_prepared = is_prepared && self.random.chance(0.3);
        if is_prepared {
            let (types, body, arguments) = prepared(&template);
            steps.push(defines(format!("PREPARE dashboard {types} AS {body}")));
            template = format!("EXECUTE dashboard {arguments}");
        }
        // PostgreSQL does not let the columns of a prepared statement change, and does not always
        // notice that a temporary table has taken one of its names.
        let [change, undo] = self.pick(&INTERRUPTIONS[2 * usize::from(is_prepared)..]).map(named);
        for repeat in 0..REPEATS + 2 {
            steps.extend((repeat == REPEATS).then(|| defines(change.clone())));
            let session = self.pick(&[Session::First, Session::Second][..2 - is_prepared as usize]);
            steps.push(Statement { session, ..Statement::query(self.with_constants(&template)) });
        }
        steps.push(defines(undo));
        steps.push(Statement::query(self.with_constants(&template)));
        steps.extend(is_prepared.then(|| defines("DEALLOCATE dashboard".to_owned())));
        steps
    }

    fn with_constants(&mut self, template: &str) -> String {
        fill(template, |hole| match kind_of(hole) {
            Some((kind, _)) => self.constant(kind),
            None => self.skewed(6).to_string(),
        })
    }

    /// Puts another constant of the same kind in place of most of those that are compared.
    fn redraw(&mut self, mut text: &str) -> String {
        let mut redrawn = String::new();
        while let Some(next) = text.chars().next() {
            let is_operand = BEFORE_CONSTANTS.iter().any(|before| redrawn.ends_with(before));
            match is_operand.then(|| constant_at(text)).flatten() {
                Some((kind, length)) if self.random.chance(0.8) => {
                    redrawn += &self.constant(kind);
                    text = &text[length..];
                }
                _ => {
                    redrawn.push(next);
                    text = &text[next.len_utf8()..];
                }
            }
        }
        redrawn
    }
}

/// The kind and the length of the constant that `text` starts with, if [`Generator::constant`]
/// could have written it.
fn constant_at(text: &str) -> Option<(Kind, usize)> {
    let is_digit = |character: char| character.is_ascii_digit() || "-.".contains(character);
    let quoted = |start: &str| Some(start.len() + text.strip_prefix(start)?.find('\'')? + 1);
    let number = text.trim_start_matches(is_digit);
    if let Some(inner) = text.strip_prefix('(') {
        let rest = inner.trim_start_matches(is_digit).strip_prefix(')')?;
        let length = text.len() - rest.len();
        return Some(match rest.starts_with("::float8") {
            true => (Kind::Float, length + "::float8".len()),
            false if text[..length].contains('.') => (Kind::Numeric, length),
            false => (Kind::Integer, length),
        });
    }
    let digits = &text[..text.len() - number.len()];
    (digits.contains('.').then_some((Kind::Numeric, digits.len())))
        .or_else(|| Some((Kind::Date, quoted("date '")?)))
        .or_else(|| Some((Kind::Timestamp, quoted("timestamp '")?)))
        .or_else(|| Some((Kind::Text, quoted("'")?)))
}

fn kind_of(hole: &str) -> Option<(Kind, &'static str)> {
    Some(match hole {
        "i" => (Kind::Integer, "int"),
        "n" => (Kind::Numeric, "numeric"),
        "f" => (Kind::Float, "float8"),
        "t" => (Kind::Text, "text"),
        "d" => (Kind::Date, "date"),
        "s" => (Kind::Timestamp, "timestamp"),
        _ => return None,
    })
}

fn fill(template: &str, mut value: impl FnMut(&str) -> String) -> String {
    let mut parts = template.split('{');
    let start = parts.next().unwrap_or_default().to_owned();
    let holes = parts.filter_map(|part| part.split_once('}'));
    holes.fold(start, |text, (hole, after)| text + &value(hole) + after)
}

/// The types of a template's holes, the template with parameters in them, and a template of the
/// arguments.
fn prepared(template: &str) -> (String, String, String) {
    let (mut types, mut arguments) = (Vec::new(), Vec::new());
    let body = fill(template, |hole| {
        types.push(kind_of(hole).map_or("int", |(_, name)| name));
        arguments.push(format!("{{{hole}}}"));
        format!("${}", types.len())
    });
    (format!("({})", types.join(", ")), body, format!("({})", arguments.join(", ")))
}
