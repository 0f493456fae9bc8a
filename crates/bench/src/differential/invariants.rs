//! Statements over inputs that have more than one right answer.
//!
//! A `LIMIT` without a total order, a rank among ties, a sum of floats, an unordered `array_agg`
//! and `random()` may each give other rows on another run, so their rows cannot be compared with
//! PostgreSQL's. Instead each is wrapped in a query that counts the violations of an invariant,
//! such as "a `WITH` query equals itself". That count has one right answer whichever rows were
//! chosen, and it comes out wrong if a plan computes the input twice and assumes that the two runs
//! agree.

use super::statement::{Effect, Generator, Statement};

/// Queries of the table `{m}` with an integer column `k` and a column `v` that is never null. Each
/// gives a fixed number of rows, no two of them equal.
const INPUTS: &[&str] = &[
    "SELECT id k, label v FROM {m} LIMIT {count}",
    "SELECT id k, amount v FROM {m} ORDER BY tie LIMIT {count}",
    "SELECT id k, day v FROM {m} ORDER BY tie DESC LIMIT {count} OFFSET 3",
    "SELECT id k, label v FROM {m} ORDER BY random() LIMIT {count}",
    "SELECT id k, grp v FROM {m} WHERE id IN (SELECT id FROM {m} LIMIT {count})",
    "SELECT a.id k, b.id v FROM {m} a JOIN {m} b ON a.grp = b.grp AND b.id < 20 LIMIT {count}",
    "SELECT grp k, count(*) v FROM {m} GROUP BY grp LIMIT 3",
    "SELECT id k, 0 v FROM {m} UNION ALL SELECT id, 1 FROM {m} LIMIT {count}",
    "SELECT DISTINCT ON (grp) grp k, id v FROM {m} ORDER BY grp, tie",
    "SELECT id k, row_number() OVER (ORDER BY tie) v FROM {m}",
    "SELECT id k, row_number() OVER (PARTITION BY grp) v FROM {m}",
    "SELECT id k, ntile(7) OVER (PARTITION BY tie ORDER BY grp) v FROM {m}",
    "SELECT id k, lag(id, 1, 0) OVER (ORDER BY tie) v FROM {m}",
    "SELECT id k, first_value(id) OVER (PARTITION BY grp ORDER BY tie) v FROM {m}",
    "SELECT id k, sum(id) OVER (ORDER BY tie ROWS 2 PRECEDING) v FROM {m}",
    "SELECT id k, sum(finite) OVER (PARTITION BY grp) v FROM {m}",
    "SELECT grp k, sum(finite) v FROM {m} GROUP BY grp",
    "SELECT tie k, avg(finite) v FROM {m} GROUP BY tie",
    "SELECT tie k, var_pop(finite) v FROM {m} GROUP BY tie",
    "SELECT grp k, array_agg(id) v FROM {m} WHERE id < 500 GROUP BY grp",
    "SELECT grp k, array_agg(id ORDER BY tie) v FROM {m} WHERE id < 500 GROUP BY grp",
    "SELECT grp k, string_agg(id::text, ',') v FROM {m} WHERE id < 500 GROUP BY grp",
    "SELECT tie k, json_agg(id)::text v FROM {m} WHERE id < 500 GROUP BY tie",
    "SELECT id k, random() v FROM {m}",
    "SELECT id k, gen_random_uuid() v FROM {m} WHERE id < 500",
    "SELECT id k, (SELECT b.id FROM {m} b WHERE b.grp = a.grp LIMIT 1) v FROM {m} a WHERE id < 50",
];

/// Queries with one right answer, whichever rows `{input}` gives. `{o}` is a table of three rows.
const INVARIANTS: &[&str] = &[
    // A `WITH` query is computed once.
    "WITH t AS {how} ({input}) SELECT count(*) FROM (SELECT * FROM t EXCEPT ALL SELECT * FROM t) z",
    "WITH t AS {how} ({input}) SELECT count(*) FROM t a JOIN t b ON a.k = b.k AND a.v = b.v",
    "WITH t AS {how} ({input}) SELECT count(*) FROM t a FULL JOIN t b USING (k, v)",
    "WITH t AS {how} ({input}) SELECT count(*) FROM (SELECT * FROM t UNION SELECT * FROM t) z",
    "WITH t AS {how} ({input}) SELECT count(*) FROM t a \
     WHERE NOT EXISTS (SELECT 1 FROM t b WHERE b.k = a.k AND b.v = a.v)",
    "WITH t AS {how} ({input}), u AS (SELECT k, v FROM t) \
     SELECT count(*) FROM u WHERE k NOT IN (SELECT k FROM t)",
    "WITH t AS {how} ({input}) \
     SELECT (SELECT max(k || v::text) FROM t) = (SELECT max(k || v::text) FROM t WHERE k >= 0)",
    "WITH t AS MATERIALIZED ({input}) SELECT count(DISTINCT s) FROM {o} o, \
     LATERAL (SELECT max(k || v::text) s FROM t WHERE k > -o.id) z",
    "WITH RECURSIVE t AS MATERIALIZED ({input}), r (n, s) AS (SELECT 0, NULL::text UNION ALL \
     SELECT n + 1, z.s FROM r, (SELECT max(k || v::text) s FROM t) z WHERE n < 3) \
     SELECT count(DISTINCT s) FROM r",
    // A correlated subquery is answered for the very rows that the outer query gives.
    "SELECT count(*) FROM ({input}) t \
     WHERE (SELECT t.v FROM {o} o WHERE o.id <> t.k ORDER BY o.id LIMIT 1) IS DISTINCT FROM t.v",
    "SELECT count(*), sum(n) FROM \
     (SELECT (SELECT count(*) FROM {o} o WHERE o.id < 3 OR t.v IS NULL OR t.k < -o.id) n FROM \
     ({input}) t) z",
    "SELECT count(*) FROM ({input}) t WHERE EXISTS (SELECT 1 FROM unnest(ARRAY[t.v::text]) x \
     WHERE x <> '?')",
    "SELECT count(*), count(z.v) FROM ({input}) t \
     LEFT JOIN LATERAL (SELECT t.v, o.id FROM {o} o WHERE o.id > -t.k - 1 ORDER BY o.id LIMIT 2) \
     z ON true",
    "SELECT count(*) FROM ({input}) t \
     WHERE t.v::text = ALL (SELECT max(t.v::text || o.blank) FROM {o} o GROUP BY o.id)",
    "SELECT count(*) FROM ({input}) t \
     WHERE t.k IN (SELECT t.k + o.id - 1 FROM {o} o WHERE t.v IS NOT NULL LIMIT 3) OR t.k < 0",
    // Both sides of a join are read once, although the planner may look at one of them beforehand.
    "SELECT count(*) FROM ({input}) t JOIN {m} m ON m.id = greatest(t.k, 1)",
    "SELECT count(*), count(m.id) FROM ({input}) t LEFT JOIN {m} m ON m.id = greatest(t.k, 1)",
    "SELECT count(*) > 0 FROM {m} m WHERE m.id IN (SELECT greatest(k, 1) FROM ({input}) t)",
    // `NOT IN` asks its subquery both for its values and for its nulls.
    "SELECT count(DISTINCT coalesce((-m.id NOT IN \
     (SELECT nullif(k % 2, 0) FROM (SELECT k FROM ({input}) t LIMIT 1) u))::text, 'null')) FROM \
     {m} m",
    "SELECT count(*) IN (0, 1) FROM {o} o WHERE o.id - 1 NOT IN \
     (SELECT CASE WHEN k % 2 = 0 THEN x END FROM (SELECT k FROM ({input}) t LIMIT 1) u, \
     (VALUES (0), (1)) w(x))",
    // Each grouping set and each window sees the same rows.
    "SELECT count(DISTINCT s) FROM (SELECT max(k || v::text) s FROM ({input}) t, (VALUES (1)) \
     one(c) \
     GROUP BY ROLLUP (c)) z",
    "SELECT count(*) FROM (SELECT sum(k) OVER () - sum(k) OVER (PARTITION BY k IS NULL) d FROM \
     ({input}) t) z \
     WHERE d <> 0",
];

/// Queries that give a wrong answer if a volatile expression is computed twice for one row, or once
/// for several.
const VOLATILE: &[&str] = &[
    "SELECT count(*) FROM {m} WHERE nullif(floor(random() * 3), 0) = 0",
    "SELECT count(*) FROM {m} WHERE coalesce(CASE WHEN random() < 0.5 THEN 1 END, 2) IS NULL",
    "SELECT count(CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END) FROM {m}",
    "SELECT count(*) FROM {m} WHERE floor(random() * 2)::int IN (0, 1)",
    "SELECT count(*) FROM {m} WHERE floor(random() * 2)::int = ANY (ARRAY[0, 1])",
    "SELECT count(*) FROM {m} WHERE greatest(random(), 0.5) < 0.5 OR least(random(), 0.5) > 0.5",
    "SELECT count(*) FROM {m} WHERE (random() < 0.5) IS NOT DISTINCT FROM NULL",
    "SELECT count(*) FROM {m} WHERE abs(random() - 0.5) < 0 OR sign(floor(random() * 3) + 1) <> 1",
    "SELECT count(*) FROM (SELECT random() r FROM {m}) t WHERE r <> r",
    "SELECT count(*) FROM (SELECT r FROM (SELECT random() r FROM {m}) t WHERE r < 0.5 OFFSET 0) u \
     WHERE r >= 0.5",
    "SELECT count(DISTINCT r) FROM (SELECT id, random() r FROM {o}) t JOIN {m} m ON m.id % 3 + 1 \
     = t.id",
    "SELECT count(*) FROM (SELECT gen_random_uuid() a, gen_random_uuid() b FROM {m}) t WHERE a = b",
    "SELECT count(DISTINCT u) FROM (SELECT (SELECT gen_random_uuid()) u FROM {m}) t",
    "SELECT count(DISTINCT u) FROM (SELECT gen_random_uuid() u FROM {m} a, {o} o) t",
    "SELECT count(*) FROM (SELECT r, lag(r) OVER (ORDER BY r) p FROM (SELECT random() r FROM {m}) \
     t) u WHERE p > r",
    "SELECT sum(n) FROM (SELECT floor(random() * 4), count(*) n FROM {m} GROUP BY 1) t",
    "SELECT count(*) FROM (SELECT avg(r) a, min(r) m FROM (SELECT id, random() r FROM {m}) t \
     GROUP BY id) u \
     WHERE a <> m",
];

/// Changes that choose their rows from `{input}`, each with a query that must have one answer
/// afterwards. `{spare}` is an empty table of one integer column, `id`.
const CHANGES: &[(&str, &str)] = &[
    (
        "WITH pick AS {how} ({input}), gone AS (DELETE FROM {m} WHERE id IN (SELECT k FROM pick)) \
         INSERT INTO {spare} SELECT k FROM pick",
        "SELECT count(*) FROM (SELECT id FROM {m} UNION SELECT id FROM {spare} WHERE id > 0) z",
    ),
    (
        "WITH pick AS {how} ({input}), noted AS (INSERT INTO {spare} SELECT k FROM pick) \
         UPDATE {m} SET label = 'picked' WHERE id IN (SELECT k FROM pick) AND id > 0",
        "SELECT count(*) FROM {m} WHERE (label = 'picked') <> (id IN (SELECT id FROM {spare}))",
    ),
    (
        "WITH gone AS (DELETE FROM {m} WHERE id IN (SELECT k FROM ({input}) t) RETURNING id) \
         INSERT INTO {spare} SELECT id FROM gone",
        "SELECT count(*), count(DISTINCT id) FROM (SELECT id FROM {m} UNION ALL SELECT id FROM \
         {spare}) z",
    ),
    (
        "UPDATE {m} m SET label = 'picked' FROM (SELECT id FROM {m} ORDER BY tie LIMIT {count}) p \
         WHERE p.id = m.id",
        "SELECT count(*) FROM {m} WHERE label = 'picked'",
    ),
    (
        "MERGE INTO {m} m USING (SELECT id FROM {m} LIMIT {count}) p ON p.id = m.id \
         WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (-p.id)",
        "SELECT count(*), min(id) > 0 FROM {m}",
    ),
];

impl Generator {
    pub fn invariant(&mut self) -> Statement {
        match self.random.below(10) {
            0 | 1 => {
                let template = self.pick(VOLATILE);
                Statement::query(self.with_input(template))
            }
            2 => {
                let (change, check) = self.pick(CHANGES);
                let check = self.with_input(check);
                Statement {
                    effect: Effect::ChoosesRows { check },
                    ..Statement::query(self.with_input(change))
                }
            }
            _ => {
                let template = self.pick(INVARIANTS);
                Statement::query(self.with_input(template))
            }
        }
    }

    fn with_input(&mut self, template: &str) -> String {
        let text = template
            .replace("{input}", self.pick(INPUTS))
            .replace("{how}", self.pick(&["", "MATERIALIZED"]))
            .replace("{count}", self.pick(&["1", "5", "10", "25"]));
        self.with_table_names(&text)
    }
}
