//! Queries that are chains of steps, each of which sorts, groups, pads or repeats the last one's
//! rows. An optimizer infers orders, keys and constants from such steps, and the next step shows
//! whether they were true.
//!
//! Every step takes and gives three integer columns `a`, `b` and `c`, with ties and nulls. It has
//! one right set of rows whatever the order of its input, and at most a few times as many.

use super::statement::{Generator, Statement};

/// In all templates, `{x}`, `{y}` and `{z}` are the three columns in some order, `{<}` is a
/// direction and `{k}` a small integer.
const SOURCES: &[&str] = &[
    "SELECT grp a, tie b, id c FROM {m}",
    "SELECT id a, nullif(grp, {k}) b, nullif(tie, 1) c FROM {m}",
    "SELECT id / 7 a, id % 5 b, grp c FROM {m}",
    "SELECT store a, id::int b, n c FROM {keyless}",
    "SELECT store a, n b, 1 c FROM {keyless}",
    "SELECT (g / 100)::int a, nullif(g % 7, 3)::int b, g::int c \
     FROM generate_series(1::int8, 1200) g",
];

/// `{in}` is the last step, named `i`. `{other}` is another chain.
const STEPS: &[&str] = &[
    "SELECT a, b, c FROM {in} ORDER BY {x}{<}",
    "SELECT a, b, c FROM {in} ORDER BY {x}{<}, {y}{<}",
    "SELECT a, b, c FROM {in} ORDER BY {x}{<}, {y}{<}, {z}{<} LIMIT 2{k} OFFSET {k}",
    "SELECT {x} a, {y} b, {z} c FROM {in} WHERE {x} = {k}",
    "SELECT {x} a, {y} b, {z} c FROM {in} WHERE {x} = {y} OR {z} IS NULL",
    "SELECT a, b, c FROM {in} WHERE {x} = coalesce({y}, {k})",
    "SELECT a, b, c FROM {in} WHERE {x} <> 0 AND 100 / {x} > {k}",
    "SELECT {x} a, {k} b, {y} c FROM {in}",
    "SELECT ({x} > {k} OR {y} > 9)::int a, ({x} < {y})::int b, -{z} c FROM {in}",
    "SELECT DISTINCT {x} a, {y} b, {z} % 2 c FROM {in}",
    "SELECT DISTINCT ON ({x}) a, b, c FROM {in} ORDER BY {x}{<}, {y}{<}, {z}{<}",
    "SELECT {x} a, {y} b, n::int c FROM (SELECT *, rank() OVER (PARTITION BY {x} % 4 \
     ORDER BY {y} / 3{<}, {z} % 2{<}) n FROM {in}) r WHERE n <= {k}",
    "SELECT count(*)::int a, {x} b, min({y}) c FROM {in} GROUP BY i.{x}",
    "SELECT {x} a, {y} b, count(DISTINCT {z})::int c FROM {in} GROUP BY 1, 2",
    "SELECT min({x}) a, max({y}) b, count({z})::int c FROM {in}",
    "SELECT {x} a, {y} b, max({z}) c FROM {in} GROUP BY ROLLUP (i.{x}, i.{y})",
    "SELECT {x} a, count(*)::int b, {y} c FROM {in} GROUP BY GROUPING SETS (i.{x}, i.{y}, i.{x})",
    "SELECT {x} a, max(9 / {y}) FILTER (WHERE {y} <> 0) b, \
     (array_agg({z} ORDER BY {y}{<}, {z}{<}))[2] c FROM {in} GROUP BY i.{x}",
    "SELECT {x} a, {y} b, rank() OVER (ORDER BY {x}{<})::int c FROM {in}",
    "SELECT row_number() OVER (ORDER BY {x}{<}, {y}{<})::int a, {x} b, {y} c FROM {in}",
    "SELECT {x} a, count(*) OVER (PARTITION BY {x}, {y})::int b, {z} c FROM {in}",
    "SELECT {x} a, {y} b, max({z}) OVER (PARTITION BY {x} ORDER BY {y}{<}) c FROM {in}",
    "SELECT min({x}) OVER (ORDER BY {y}{<}) a, \
     dense_rank() OVER (PARTITION BY {z} % 3 ORDER BY {x}{<})::int b, {y} c FROM {in}",
    "SELECT {x} a, generate_series(1, {y} % 3) b, {z} c FROM {in}",
    "SELECT {x} a, e b, n::int c FROM {in}, unnest(ARRAY[{y}, {z}]) WITH ORDINALITY u (e, n)",
    "SELECT {x} a, e b, {z} c FROM {in} LEFT JOIN {new}_upto({y} % 3) e ON true",
    "SELECT {x} a, {new}_first(ARRAY[{y}, {z}, {x}]) b, {z} c FROM {in}",
    "SELECT {x} a, {y} b, (SELECT v FROM (VALUES ({z}), ({y}), ({k})) l (v) WHERE v > 1 LIMIT 1) c \
     FROM {in}",
    "WITH f AS /* once */ ({few}) SELECT {x} a, {y} b, (SELECT (array_agg(b))[2] FROM \
     (SELECT b FROM f WHERE f.a <= i.{z} % 9 ORDER BY c{<}, b{<}) s) c FROM {in}",
    "SELECT i.{x} a, o.b, i.{y} c FROM {in} {join} ({unique}) o ON o.a = i.{z}",
    "SELECT o.c a, i.{x} b, o.a c FROM ({unique}) o {join} {in} ON o.a = i.{y} AND o.b > {k}",
    "SELECT i.{x} a, o.b, o.c FROM {in} {join} ({few}) o ON o.a = i.{y}",
    "SELECT a, b, c FROM {in} WHERE {x} IN (SELECT {y} FROM ({other}) o)",
    "SELECT a, b, c FROM {in} WHERE NOT EXISTS (SELECT FROM ({other}) o WHERE o.{x} = i.{y})",
    "SELECT a, b, c FROM {in} {set} SELECT {x}, {y}, {z} FROM ({other}) o",
];

const JOINS: &[&str] = &["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"];
const SET_OPERATIONS: &[&str] = &["UNION", "UNION ALL", "INTERSECT ALL", "EXCEPT ALL", "EXCEPT"];

/// Neither multiplies the rows that it is joined to by much.
const UNIQUE: &str = "SELECT a, min(b) b, {k} c FROM ({other}) u GROUP BY a ORDER BY 2{<}";
const FEW: &str = "SELECT * FROM ({other}) u ORDER BY {x}{<}, {y}{<}, {z}{<} LIMIT 4";

pub const CREATE_FUNCTIONS: &str = "
    CREATE FUNCTION {new}_upto(n int) RETURNS SETOF int LANGUAGE sql
        AS 'SELECT g FROM generate_series(1, n) g';
    CREATE FUNCTION {new}_first(list int[]) RETURNS int LANGUAGE sql
        AS 'SELECT e FROM unnest(list) e WHERE e IS NOT NULL'";
pub const DROP_FUNCTIONS: &str =
    "DROP FUNCTION IF EXISTS {new}_upto(int); DROP FUNCTION IF EXISTS {new}_first(int[])";

/// PostgreSQL would compute a `WITH` query that is marked `/* once */` again for each outer row,
/// which takes too long. Understudy gets no such hint, since it would stop the very rewriting of
/// the correlated subquery that is to be tested.
pub fn for_postgres(text: &str) -> String {
    text.replace("/* once */", "MATERIALIZED")
}

impl Generator {
    pub fn pipeline(&mut self) -> Statement {
        let steps = self.pick(&[2, 3, 3, 4, 5]);
        let rows = self.chain(steps);
        let limit = self.pick(&["", " LIMIT 7"]);
        let order = self.fill_step("ORDER BY {x}{<}, {y}{<}, {z}{<}");
        let text = self.with_table_names(&format!("SELECT * FROM ({rows}) i {order}{limit}"));
        Statement { ordered: true, ..Statement::query(text) }
    }

    fn chain(&mut self, steps: u64) -> String {
        if steps == 0 {
            let source = self.pick(SOURCES);
            return self.fill_step(source);
        }
        let step = self.pick(STEPS).replace("{unique}", UNIQUE).replace("{few}", FEW);
        let mut step = self.fill_step(&step);
        if step.contains("{other}") {
            let shorter = self.random.below(steps.min(3));
            step = step.replace("{other}", &self.chain(shorter));
        }
        step.replace("{in}", &format!("({}) i", self.chain(steps - 1)))
    }

    fn fill_step(&mut self, template: &str) -> String {
        let columns = self.pick(&["abc", "abc", "abc", "acb", "bac", "bca", "cab", "cba"]);
        let mut text = (template.replace("{x}", &columns[..1]))
            .replace("{y}", &columns[1..2])
            .replace("{z}", &columns[2..])
            .replace("{join}", self.pick(JOINS))
            .replace("{set}", self.pick(SET_OPERATIONS));
        while text.contains("{<}") || text.contains("{k}") {
            text = text.replacen("{<}", self.direction(), 1);
            text = text.replacen("{k}", &self.skewed(6).to_string(), 1);
        }
        text
    }
}
