//! Random roles, grants, policies and changes of owner, here and on PostgreSQL.
//!
//! One session on each takes random roles, and must get the same outcomes. Another, the
//! administrator's, compares everybody's privileges after each change.

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::support::{Postgres, System, connect, rows};

const SEEDS: u64 = 8;
const STEPS: usize = 400;

const SETUP: &str = "CREATE ROLE ann; CREATE ROLE bob; CREATE ROLE cy; CREATE ROLE staff;
    CREATE SCHEMA s; GRANT ALL ON SCHEMA s TO PUBLIC; CREATE SEQUENCE s.ticket;
    CREATE TABLE s.a (id int PRIMARY KEY, who text, n int);
    INSERT INTO s.a VALUES (1, 'ann', 1), (2, 'bob', 2), (3, 'cy', 3);
    CREATE TABLE s.b (LIKE s.a INCLUDING ALL); INSERT INTO s.b SELECT * FROM s.a;
    CREATE VIEW s.owners AS SELECT * FROM s.a;
    CREATE VIEW s.readers WITH (security_invoker) AS SELECT * FROM s.b;
    CREATE TABLE public.small AS SELECT 2 AS k; GRANT SELECT ON public.small TO PUBLIC;
    CREATE FUNCTION s.listed(x int) RETURNS boolean LANGUAGE sql STABLE
        AS 'SELECT EXISTS (SELECT FROM public.small WHERE k = x)';
    GRANT ALL ON ALL TABLES IN SCHEMA s TO ann WITH GRANT OPTION;
    GRANT ALL ON ALL TABLES IN SCHEMA s TO bob";

const CLEANUP: &str = "DROP SCHEMA s CASCADE; DROP TABLE public.small;
    DROP OWNED BY ann, bob, cy, staff; DROP ROLE ann, bob, cy, staff";

const PRIVILEGES: &str = "SELECT who, what, relname, relowner::regrole::text,
        has_table_privilege(who, oid, what), has_schema_privilege(who, 's', 'USAGE'),
        has_table_privilege(who, oid, what || ' WITH GRANT OPTION'),
        has_sequence_privilege(who, 's.ticket', 'USAGE'),
        has_column_privilege(who, 's.a', 'n', what), pg_has_role(who, 'staff', 'MEMBER')
    FROM pg_class, (VALUES ('ann'), ('bob'), ('cy')) AS roles(who),
        (VALUES ('SELECT'), ('UPDATE')) AS privileges(what)
    WHERE relnamespace = 's'::regnamespace AND relkind <> 'i' ORDER BY 1, 2, 3";

/// Each word in angle brackets is replaced by one of its choices. Every change reads a column,
/// since only then does PostgreSQL too ask for `SELECT`. The group is granted no options, since
/// only in PostgreSQL would those uphold what its members have granted.
const GRAMMAR: &[(&str, &[&str])] = &[
    ("<step>", &["<use>", "<use>", "<use>", "<become>", "<rule>", "<order>", "<order>"]),
    ("<order>", &["/* by the administrator */ <rule>"]),
    (
        "<become>",
        &[
            "RESET SESSION AUTHORIZATION; SET ROLE <owner>",
            "SET SESSION AUTHORIZATION <role>",
            "SET LOCAL ROLE <role>; SELECT current_user, session_user",
        ],
    ),
    (
        "<rule>",
        &[
            "GRANT <privilege> ON <relation> TO <grantee>",
            "GRANT <privilege> ON <relation> TO <role> WITH GRANT OPTION",
            "REVOKE <privilege> ON <relation> FROM <grantee> CASCADE",
            "REVOKE GRANT OPTION FOR <privilege> ON <relation> FROM <role> CASCADE",
            "/* by the administrator */ GRANT ALL ON <relation> TO <grantee>",
            "/* by the administrator */ REVOKE ALL ON <relation> FROM <grantee> CASCADE",
            "GRANT <other privilege> TO <grantee>",
            "REVOKE <other privilege> FROM <grantee>",
            "GRANT staff TO <role>",
            "REVOKE staff FROM <role>",
            "ALTER TABLE <relation> OWNER TO <owner>",
            "REASSIGN OWNED BY <owner> TO <owner>",
            "ALTER TABLE <table> <switch> ROW LEVEL SECURITY",
            "CREATE POLICY p<n> ON <table> FOR <command> TO <grantee> USING (<condition>)",
            "CREATE POLICY p<n> ON <table> AS RESTRICTIVE FOR <command> USING (<condition>)",
            "/* by the administrator */ DROP POLICY p<n> ON <table>",
        ],
    ),
    (
        "<use>",
        &[
            "SELECT * FROM <relation> ORDER BY id",
            "SELECT n FROM <relation> ORDER BY n",
            "SELECT who FROM <relation> WHERE id = <n>",
            "SELECT id FROM <relation> ORDER BY id FOR UPDATE",
            "INSERT INTO <table> VALUES (<n>, '<role>', <n>) ON CONFLICT (id) DO NOTHING",
            "INSERT INTO <table> VALUES (<n>, '<role>', <n>) ON CONFLICT (id) DO UPDATE SET n = 2",
            "UPDATE <table> SET n = <n> WHERE id >= <n>",
            "DELETE FROM <table> WHERE id = <n> RETURNING who",
            "SELECT nextval('s.ticket') > 0",
            "SELECT setval('s.ticket', 9)",
        ],
    ),
    ("<privilege>", &["SELECT", "UPDATE", "DELETE"]),
    (
        "<other privilege>",
        &[
            "ALL ON s.ticket",
            "USAGE ON SEQUENCE s.ticket",
            "UPDATE ON s.ticket",
            "SELECT (n) ON s.a",
        ],
    ),
    ("<condition>", &["true", "who = current_user", "who = session_user", "n > 1", "s.listed(n)"]),
    ("<command>", &["ALL", "ALL", "SELECT", "UPDATE", "DELETE"]),
    ("<switch>", &["ENABLE", "ENABLE", "ENABLE", "DISABLE", "FORCE", "NO FORCE"]),
    ("<relation>", &["<table>", "<table>", "s.owners", "s.readers"]),
    ("<table>", &["s.a", "s.b"]),
    ("<grantee>", &["<owner>", "<owner>", "PUBLIC"]),
    ("<owner>", &["<role>", "<role>", "staff"]),
    ("<role>", &["ann", "bob", "cy"]),
    ("<n>", &["1", "2", "3", "4"]),
];

fn random_step(random: &mut ChaCha8Rng) -> String {
    let mut step = "<step>".to_owned();
    while let Some((word, choices)) = GRAMMAR.iter().find(|(word, _)| step.contains(word)) {
        step = step.replacen(word, choices.choose(random).unwrap(), 1);
    }
    step
}

/// The rows and counts, or else the SQLSTATE.
async fn outcome(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    let shown = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|n| row.get(n).unwrap_or("NULL"))).join(" "))
        }
        SimpleQueryMessage::CommandComplete(count) => Some(count.to_string()),
        _ => None,
    };
    match client.simple_query(sql).await {
        Ok(messages) => Ok(messages.iter().filter_map(shown).collect()),
        Err(error) => Err(error.code().expect("the server answers").code().to_owned()),
    }
}

#[tokio::test]
async fn random_rules_of_access_mean_what_they_do_in_postgresql() {
    let (system, postgres) = (System::start(&["--workers", "2"]), Postgres::start());
    let (our_url, their_url) = (system.url(), postgres.database("roles"));
    let both = async || [connect(&our_url).await, connect(&their_url).await];
    let (administrators, mut refusals) = (both().await, 0);
    for seed in 0..SEEDS {
        for administrator in &administrators {
            rows(administrator, SETUP).await;
        }
        let (users, mut random) = (both().await, ChaCha8Rng::seed_from_u64(seed));
        let mut log = format!("seed {seed}:");
        for _ in 0..STEPS {
            let step = random_step(&mut random);
            let [ours, theirs] = if step.starts_with("/*") { &administrators } else { &users };
            let here = outcome(ours, &step).await;
            let has_state = |state| here.as_ref().is_err_and(|it| it == state);
            // Here an owner's own privileges cannot be revoked.
            if step.contains("REVOKE") && has_state("0A000") {
                continue;
            }
            let there = outcome(theirs, &step).await;
            refusals += usize::from(has_state("42501"));
            // Without the grant option, PostgreSQL only warns that it has done nothing.
            let is_grant = step.starts_with("GRANT") || step.starts_with("REVOKE");
            if !(is_grant && step.contains(" ON ") && has_state("42501")) {
                assert_eq!(here, there, "{log}\n{step}");
            }
            let is_use =
                ["SELECT", "INSERT", "UPDATE", "DELETE"].iter().any(|it| step.starts_with(it));
            if there.is_ok() && !step.starts_with("SELECT") {
                log += &format!("\n{step};");
            }
            if there.is_ok() && !is_use {
                let [ours, theirs] = &administrators;
                let (here, there) = (rows(ours, PRIVILEGES).await, rows(theirs, PRIVILEGES).await);
                assert_eq!(here.len(), there.len());
                here.iter().zip(&there).for_each(|(here, there)| assert_eq!(here, there, "{log}"));
            }
        }
        for administrator in &administrators {
            rows(administrator, CLEANUP).await;
        }
    }
    assert!(refusals > STEPS / 10, "only {refusals} statements were refused");
}
