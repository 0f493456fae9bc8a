//! Queries of the catalog about a few relations, which look up only those, beside PostgreSQL.

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tokio_postgres::Client;

use crate::support::{Postgres, System, connect, rows};

const CHANGES: &[&str] = &[
    "CREATE TABLE SCHEMA.NAME (id int PRIMARY KEY, n int DEFAULT 1 CHECK (n > 0), u text UNIQUE)",
    "CREATE TABLE SCHEMA.NAME (id int PRIMARY KEY, n int REFERENCES SCHEMA.NAME, u text)",
    "CREATE TABLE SCHEMA.NAME (id serial, n int, u text)",
    "CREATE VIEW SCHEMA.NAME AS SELECT 1 AS n",
    "CREATE INDEX NAME ON SCHEMA.NAME (n)",
    "COMMENT ON COLUMN SCHEMA.NAME.n IS 'counted'",
    "ALTER TABLE SCHEMA.NAME RENAME TO NAME",
    "DROP TABLE SCHEMA.NAME CASCADE",
    "DROP VIEW SCHEMA.NAME",
];

/// Each has `c` for a relation, and `s` for its schema.
const QUESTIONS: &[&str] = &[
    "SELECT s.nspname, c.relname, c.relkind FROM RELATIONS WHERE TEST",
    "SELECT c.relname, a.attname, description FROM RELATIONS
        JOINING pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND c.relkind <> 'S'
        LEFT JOIN pg_description d ON (objoid, objsubid) = (a.attrelid, a.attnum) WHERE TEST",
    "SELECT c.relname, attname, (SELECT count(*) FROM pg_attrdef WHERE adrelid = attrelid)
        FROM pg_attribute, RELATIONS WHERE attrelid = c.oid AND attname = 'n' AND TEST",
    "SELECT c.relname, other.relname, pg_get_indexdef(other.oid) FROM RELATIONS
        JOINING pg_index ON SIDE = c.oid LEFT JOIN pg_class other ON other.oid = SIDE WHERE TEST",
    "SELECT c.relname, conname, contype FROM pg_constraint
        RIGHT JOIN (RELATIONS) ON c.oid = LINK WHERE TEST",
    "SELECT c.relname FROM RELATIONS WHERE TEST AND c.oid AMONG (SELECT LINK FROM pg_constraint)",
    "SELECT c.relname, n FROM RELATIONS JOINING (SELECT LINK AS oid, count(*) AS n
        FROM pg_constraint GROUP BY 1) counted ON counted.oid = c.oid WHERE TEST",
    "SELECT c.relname FROM RELATIONS JOIN (SELECT relname FROM pg_class WHERE relname ~ '^sale'
        ORDER BY 1 LIMIT 3) first USING (relname) WHERE TEST",
    "WITH chosen AS (SELECT c.oid, c.relname FROM RELATIONS WHERE TEST)
        SELECT one.relname, other.relname FROM chosen one JOIN pg_constraint ON conrelid = one.oid
        LEFT JOIN chosen other ON other.oid = confrelid",
    "SELECT constraint_name, column_name, USAGE.table_name FROM information_schema.table_constraints
        JOIN information_schema.USAGE USING (constraint_schema, constraint_name)
        WHERE constraint_type <> 'CHECK' AND OWNER.table_name = 'NAME'",
    "SELECT table_schema, column_name FROM information_schema.columns
        WHERE table_name = 'NAME' AND table_schema IN ('SCHEMA', 'SCHEMA')",
    "SELECT indexname FROM pg_indexes WHERE schemaname ILIKE 'SCHEMA' AND tablename = 'NAME'",
];

/// In the order in which they are replaced.
const WORDS: &[(&str, &[&str])] = &[
    ("RELATIONS", &["pg_class c JOIN pg_namespace s ON s.oid = c.relnamespace"]),
    ("TEST", &["s.nspname IN ('east', 'west') AND (ONE)", "s.nspname = 'SCHEMA' AND (ONE OR ONE)"]),
    (
        "ONE",
        &[
            "c.relname = 'NAME'",
            "c.relname IN ('NAME', 'NAME_pkey', NULL)",
            "c.relname LIKE 'NAME'",
            "c.relname LIKE 'sale\\_%'",
            "c.relname ILIKE 'SALE_L%'",
            "c.relname ~ '^(NAME)$'",
            "c.relname ~ '^(NAME.*)$'",
            "c.relname ~ '^(NAME|NAME)$'",
            "c.oid = to_regclass('SCHEMA.NAME')",
            "c.oid = to_regclass('SCHEMA.NAME_pkey')",
            "c.relname <> 'NAME'",
        ],
    ),
    ("JOINING", &["JOIN", "LEFT JOIN"]),
    ("AMONG", &["IN", "NOT IN"]),
    ("SIDE", &["indrelid", "indexrelid"]),
    ("LINK", &["conrelid", "confrelid"]),
    ("OWNER", &["table_constraints", "USAGE"]),
    ("SCHEMA", &["east", "west"]),
    ("NAME", &["sale", "sale_line", "salesline", "store", "stock", "été"]),
];

fn filled(forms: &[&str], random: &mut ChaCha8Rng) -> String {
    let mut text = forms.choose(random).unwrap().to_string();
    for (word, choices) in WORDS {
        while text.contains(word) {
            text = text.replacen(word, choices.choose(random).unwrap(), 1);
        }
    }
    text.replace("USAGE", ["key_column_usage", "constraint_column_usage"].choose(random).unwrap())
}

async fn sorted(client: &Client, query: &str) -> Vec<String> {
    let mut found = rows(client, query).await;
    found.sort();
    found
}

/// One session's uncommitted changes come and go in the gateway's directory, as another asks too.
#[tokio::test]
async fn random_questions_get_postgresqls_answers_as_the_catalog_changes() {
    let (postgres, system) = (Postgres::start(), System::start(&["--workers", "2"]));
    let (theirs, ours) = (connect(&postgres.database("lookups")).await, system.connect().await);
    let (bystander, random) = (system.connect().await, &mut ChaCha8Rng::seed_from_u64(69));
    let on_both = async |statement: &str| {
        let outcomes = [theirs.batch_execute(statement).await, ours.batch_execute(statement).await];
        assert_eq!(outcomes[0].is_ok(), outcomes[1].is_ok(), "{statement}: {outcomes:?}");
        outcomes[0].is_ok()
    };
    on_both("CREATE SCHEMA east; CREATE SCHEMA west").await;
    let (everything, mut answered) = ("SELECT oid, relname FROM pg_class", 0);
    for _ in 0..30 {
        let before = sorted(&bystander, everything).await;
        on_both("BEGIN").await;
        for _ in 0..4 {
            on_both("SAVEPOINT step").await;
            if !on_both(&filled(CHANGES, random)).await {
                on_both("ROLLBACK TO step").await;
            }
        }
        for _ in 0..12 {
            let question = filled(QUESTIONS, random);
            let expected = sorted(&theirs, &question).await;
            assert_eq!(sorted(&ours, &question).await, expected, "{question}");
            answered += usize::from(!expected.is_empty());
        }
        on_both("ROLLBACK").await;
        assert_eq!(sorted(&bystander, everything).await, before);
        for _ in 0..4 {
            on_both(&filled(CHANGES, random)).await;
        }
    }
    assert!(answered > 100, "only {answered} answers had rows");
}

#[tokio::test]
async fn a_join_tells_each_scan_which_table_it_wants() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE sale (id int, n int DEFAULT 1); CREATE TABLE store (id int)").await;
    let explain = "EXPLAIN ANALYZE SELECT attname, adbin FROM pg_class c
        JOIN pg_attribute ON attrelid = c.oid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE relname = 'sale'";
    let plan = rows(&client, explain).await.join("\n");
    let counts = plan.split("rows=").skip(1).map(|rest| {
        rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse::<u32>().unwrap()
    });
    assert_eq!(counts.max(), Some(2), "{plan}");
}
