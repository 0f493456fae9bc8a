//! What one session's change of privileges, policies or role means for others that are under way.

use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio_postgres::Client;

use crate::roles::url_for;
use crate::support::{System, connect, refusal, rows};

const DENIED: &str = "42501";

const SHOP: &str = "CREATE USER ann; CREATE ROLE staff; CREATE SCHEMA shop;
    GRANT USAGE ON SCHEMA shop TO PUBLIC; CREATE TABLE shop.sale (id int PRIMARY KEY, card text);
    INSERT INTO shop.sale VALUES (1, 'a'), (2, 'b')";

/// The administrator and `ann`, on two gateways.
async fn shop() -> (System, Client, Client) {
    let system = System::start(&["--workers", "2", "--gateways", "2"]);
    let root = connect(system.status()["sql"][1].as_str().unwrap()).await;
    rows(&root, SHOP).await;
    let ann = connect(&url_for(&system, "ann")).await;
    (system, root, ann)
}

#[tokio::test]
async fn a_revocation_stops_the_next_statement_of_an_open_transaction() {
    let (_system, root, ann) = shop().await;
    let (count, by_key) = ("SELECT count(*) FROM sale", "SELECT card FROM sale WHERE id = 1");
    let (grant, revoke) = ("GRANT ALL ON sale TO ann", "REVOKE ALL ON sale FROM ann");
    for client in [&root, &ann] {
        rows(client, "SET search_path = shop").await;
    }
    for (given, statement, taken) in [
        (grant, count, revoke),
        (grant, by_key, revoke),
        (grant, "UPDATE sale SET card = card RETURNING card", revoke),
        ("GRANT SELECT (id, card) ON sale TO ann", by_key, "REVOKE SELECT (card) ON sale FROM ann"),
        ("GRANT ALL ON sale TO staff; GRANT staff TO ann", by_key, "REVOKE staff FROM ann"),
        ("GRANT staff TO ann", "SET LOCAL ROLE staff; TABLE sale", "REVOKE staff FROM ann"),
        ("ALTER ROLE ann SUPERUSER", by_key, "ALTER ROLE ann NOSUPERUSER"),
        ("ALTER TABLE sale OWNER TO ann", by_key, "ALTER TABLE sale OWNER TO understudy"),
        (grant, "TABLE shop.sale", "REVOKE ALL ON SCHEMA shop FROM PUBLIC"),
        (
            "GRANT USAGE ON SCHEMA shop TO ann",
            count,
            "BEGIN; REVOKE ALL ON sale FROM ann; COMMIT; DROP TABLE sale",
        ),
    ] {
        rows(&root, given).await;
        rows(&ann, &format!("BEGIN; {statement}")).await;
        rows(&root, taken).await;
        assert_eq!(refusal(&ann, statement).await.0, DENIED, "{statement} after {taken}");
        rows(&ann, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn an_imported_snapshot_has_only_the_privileges_of_both_times() {
    let (system, root, ann) = shop().await;
    let exporter = system.connect().await;
    for (change, state) in [
        ("GRANT SELECT ON shop.sale TO ann", DENIED),
        ("ALTER TABLE shop.sale ENABLE ROW LEVEL SECURITY", "40001"),
        ("CREATE POLICY few ON shop.sale AS RESTRICTIVE USING (id = 1)", "40001"),
        ("REVOKE SELECT ON shop.sale FROM ann", DENIED),
    ] {
        let name = rows(&exporter, "BEGIN; SELECT pg_export_snapshot()").await.concat();
        rows(&root, change).await;
        rows(&ann, &format!("BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '{name}'")).await;
        assert_eq!(refusal(&ann, "TABLE shop.sale").await.0, state, "{change}");
        for client in [&ann, &exporter] {
            rows(client, "ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn a_reader_goes_on_beside_changes_that_take_nothing_from_it() {
    let (_system, root, ann) = shop().await;
    let rules = "GRANT SELECT ON shop.sale TO ann; ALTER TABLE shop.sale ENABLE ROW LEVEL SECURITY;
        CREATE POLICY few ON shop.sale USING (id = 1)";
    rows(&root, rules).await;
    rows(&ann, "BEGIN; TABLE shop.sale").await;
    for change in [
        "GRANT SELECT ON shop.sale TO staff; GRANT staff TO ann; REVOKE ALL ON shop.sale FROM ann",
        "CREATE POLICY more ON shop.sale USING (true)",
        "ALTER TABLE shop.sale OWNER TO staff",
        "DROP SCHEMA shop CASCADE",
    ] {
        rows(&root, change).await;
        assert_eq!(rows(&ann, "TABLE shop.sale").await, ["1 a"], "{change}");
    }
    rows(&ann, "COMMIT").await;
}

#[tokio::test]
async fn a_view_that_changes_hands_with_its_table_can_be_read_again() {
    let (_system, root, ann) = shop().await;
    let setup = "CREATE ROLE heir; CREATE VIEW shop.cards AS SELECT card FROM shop.sale;
        CREATE VIEW above AS TABLE shop.cards; GRANT SELECT ON shop.cards, above TO ann;
        ALTER TABLE shop.sale OWNER TO staff; ALTER VIEW shop.cards OWNER TO staff";
    rows(&root, setup).await;
    for (view, owners) in [("shop.cards", "staff TO heir"), ("above", "heir TO staff")] {
        let query = format!("SELECT max(card) FROM {view}");
        rows(&ann, &format!("BEGIN; {query}")).await;
        rows(&root, &format!("REASSIGN OWNED BY {owners}")).await;
        assert_eq!(refusal(&ann, &query).await.0, "40001", "{view}");
        rows(&ann, "ROLLBACK").await;
        assert_eq!(rows(&ann, &query).await, ["b"]);
    }
    rows(&root, "ALTER TABLE shop.sale OWNER TO heir").await;
    assert_eq!(refusal(&ann, "TABLE shop.cards").await.0, DENIED);
}

#[tokio::test]
async fn the_hint_for_a_lost_default_role_works() {
    let (system, root, _) = shop().await;
    rows(&root, "GRANT staff TO ann; ALTER ROLE ann SET role = staff; REVOKE staff FROM ann").await;
    let ann = connect(&url_for(&system, "ann")).await;
    let error = ann.simple_query("SELECT current_user").await.unwrap_err();
    let hint = error.as_db_error().unwrap().hint().unwrap();
    rows(&ann, hint.strip_prefix("Use ").unwrap().split(" to go on").next().unwrap()).await;
    assert_eq!(rows(&ann, "SELECT current_user").await, ["ann"]);
}

#[tokio::test]
async fn locks_go_by_the_role_that_was_set() {
    let (system, root, ann) = shop().await;
    let setup = "CREATE ROLE dba SUPERUSER; GRANT dba TO ann; GRANT SELECT ON shop.sale TO staff;
        CREATE TABLE summary (id int); GRANT ALL ON summary TO staff";
    rows(&root, setup).await;
    let lock = "BEGIN; LOCK TABLE shop.sale IN EXCLUSIVE MODE NOWAIT; COMMIT";
    let reader = system.connect().await;
    rows(&reader, "SET ROLE staff; BEGIN; INSERT INTO summary SELECT id FROM shop.sale").await;
    rows(&root, lock).await;
    rows(&ann, "BEGIN; SELECT 1; SET ROLE dba; LOCK TABLE shop.sale IN SHARE MODE").await;
    assert_eq!(refusal(&root, lock).await.0, "55P03");
}

#[tokio::test]
async fn a_shared_role_shows_nobody_the_constants_of_another() {
    let (system, root, ann) = shop().await;
    let setup = "CREATE USER bob; GRANT staff TO ann, bob; GRANT SELECT ON shop.sale TO staff;
        ALTER ROLE bob SET role = staff";
    rows(&root, setup).await;
    let bob = connect(&url_for(&system, "bob")).await;
    rows(&ann, "SET ROLE staff").await;
    assert_eq!(rows(&bob, "RESET SESSION AUTHORIZATION; SELECT current_user").await, ["staff"]);
    for (client, card) in [(&ann, "suspect"), (&bob, "other")] {
        for n in 0..5 {
            rows(client, &format!("SELECT sum(id) FROM shop.sale WHERE card = '{card}{n}'")).await;
        }
    }
    rows(&bob, "SET ROLE NONE").await;
    let history = rows(&bob, "SELECT query, plan FROM understudy.query_history").await.concat();
    assert!(history.contains("other4") && !history.contains("suspect"), "{history}");
}

#[tokio::test]
async fn a_new_policy_fails_only_the_migrations_of_what_it_names() {
    let (system, root, _) = shop().await;
    let other = system.connect().await;
    rows(&root, "CREATE TABLE old (a int, b int); CREATE TABLE older (a int)").await;
    rows(&root, "BEGIN; DROP TABLE older; ALTER TABLE old DROP b").await;
    rows(&other, "CREATE POLICY few ON shop.sale USING (id > 0)").await;
    rows(&root, "COMMIT; BEGIN; DROP TABLE old").await;
    rows(&other, "ALTER POLICY few ON shop.sale USING (id IN (SELECT a FROM old))").await;
    assert_eq!(refusal(&root, "COMMIT").await.0, "40001");
}

#[tokio::test]
async fn for_update_locks_only_the_tables_in_from() {
    let (_system, root, ann) = shop().await;
    let setup = "CREATE TABLE managed AS SELECT 1 AS id; GRANT SELECT ON managed TO ann;
        GRANT ALL ON shop.sale TO ann; ALTER TABLE shop.sale ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON shop.sale USING (id IN (TABLE managed));
        CREATE VIEW list AS SELECT * FROM managed; GRANT ALL ON list TO ann";
    rows(&root, setup).await;
    let lock = |table| format!("LOCK TABLE {table} IN EXCLUSIVE MODE NOWAIT; SELECT 1");
    rows(&ann, "BEGIN; SELECT FROM shop.sale FOR UPDATE").await;
    rows(&root, &lock("managed")).await;
    assert_eq!(refusal(&root, &lock("shop.sale")).await.0, "55P03");
    rows(&ann, "SELECT FROM list FOR SHARE").await;
    assert_eq!(refusal(&root, &lock("managed")).await.0, "55P03");
}

#[tokio::test]
async fn a_gateway_that_has_yet_to_hear_of_a_revocation_copies_no_rows() {
    let (system, root, ann) = shop().await;
    let copy = "INSERT INTO loot SELECT * FROM shop.sale";
    rows(&root, "GRANT SELECT ON shop.sale TO ann").await;
    rows(&ann, &format!("BEGIN; CREATE TEMP TABLE loot (id int, card text); {copy}")).await;
    let gateway = Pid::from_raw(system.node("gateway-0")["pid"].as_i64().unwrap() as i32);
    kill(gateway, Signal::SIGSTOP).unwrap();
    // The first change answers the gateway's pending poll, so that it is not sent the second.
    rows(&root, "CREATE ROLE other").await;
    rows(&root, "REVOKE SELECT ON shop.sale FROM ann").await;
    let waking = async {
        tokio::time::sleep(Duration::from_millis(20)).await;
        kill(gateway, Signal::SIGCONT).unwrap();
    };
    let ((state, _), ()) = tokio::join!(refusal(&ann, copy), waking);
    assert!([DENIED, "40001"].contains(&&*state), "{state}");
}

#[tokio::test]
async fn what_hid_rows_is_not_used_once_it_has_been_replaced() {
    let (_system, root, ann) = shop().await;
    let function = "CREATE OR REPLACE FUNCTION shown(n int) RETURNS bool LANGUAGE sql AS";
    let setup = format!(
        "CREATE TABLE list AS SELECT 1 AS k; {function} 'SELECT n IN (SELECT k FROM list)';
        CREATE VIEW ids AS SELECT id FROM shop.sale; GRANT SELECT ON ids, list, shop.sale TO ann;
        ALTER TABLE shop.sale ENABLE ROW LEVEL SECURITY;
        CREATE POLICY few ON shop.sale USING (shown(id))"
    );
    rows(&root, &setup).await;
    rows(&ann, "BEGIN; TABLE shop.sale").await;
    rows(&root, "DROP TABLE list; CREATE TABLE list (k int); GRANT SELECT ON list TO ann").await;
    assert_eq!(rows(&ann, "TABLE shop.sale; COMMIT").await, ["1 a"]);
    for (query, change) in [
        ("TABLE shop.sale", &*format!("{function} 'SELECT false'")),
        ("TABLE ids", "CREATE OR REPLACE VIEW ids AS SELECT id FROM shop.sale WHERE id > 1"),
        ("TABLE ids", "ALTER VIEW ids SET (security_invoker = true)"),
    ] {
        rows(&ann, &format!("BEGIN; {query}")).await;
        rows(&root, change).await;
        assert_eq!(refusal(&ann, query).await.0, "40001", "{change}");
        rows(&ann, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn preparing_starts_an_unseen_transaction_again_under_new_policies() {
    let (system, root, ann) = shop().await;
    rows(&root, "GRANT SELECT ON shop.sale TO ann").await;
    rows(&ann, "BEGIN").await;
    ann.prepare("SELECT id FROM shop.sale").await.unwrap();
    rows(&system.connect().await, "ALTER TABLE shop.sale ENABLE ROW LEVEL SECURITY").await;
    assert!(ann.query("SELECT card FROM shop.sale", &[]).await.unwrap().is_empty());
}

#[tokio::test]
async fn nor_is_anything_that_it_uses() {
    let (_system, root, ann) = shop().await;
    let inner = "FUNCTION few(n int) RETURNS bool LANGUAGE sql AS 'SELECT n IN (TABLE allowed)'";
    let outer = "CREATE OR REPLACE FUNCTION shown(n int) RETURNS bool LANGUAGE sql AS";
    let setup = format!(
        "CREATE VIEW allowed AS VALUES (1); GRANT SELECT ON allowed, shop.sale TO ann;
        {outer} 'SELECT true'; ALTER TABLE shop.sale ENABLE ROW LEVEL SECURITY;
        CREATE POLICY few ON shop.sale USING (shown(id)); CREATE {inner}; {outer} 'SELECT few(n)'"
    );
    rows(&root, &setup).await;
    for change in [
        "CREATE OR REPLACE VIEW allowed AS VALUES (2)",
        &format!("CREATE OR REPLACE {inner} STRICT"),
        &format!("DROP FUNCTION few; CREATE {inner}"),
    ] {
        rows(&ann, "BEGIN; TABLE shop.sale").await;
        rows(&root, change).await;
        assert_eq!(refusal(&ann, "TABLE shop.sale").await.0, "40001", "{change}");
        rows(&ann, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_rule_counts_although_its_transaction_drops_the_object() {
    let (_system, root, ann) = shop().await;
    let setup = "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO ann;
        CREATE TABLE s.t AS SELECT 1 AS n; CREATE VIEW s.v AS SELECT min(id) FROM shop.sale;
        GRANT SELECT ON s.t, s.v TO ann, staff";
    for (read, change, state) in [
        ("s.t", "REVOKE SELECT ON s.t FROM ann", Some(DENIED)),
        ("s.t", "REVOKE SELECT ON s.t FROM ann, staff", Some(DENIED)),
        ("s.t", "REVOKE USAGE ON SCHEMA s FROM ann", Some(DENIED)),
        ("s.t", "ALTER TABLE s.t ENABLE ROW LEVEL SECURITY", Some("40001")),
        ("s.v", "CREATE OR REPLACE VIEW s.v AS SELECT 0 AS min", Some("40001")),
        ("s.v", "ALTER VIEW s.v SET (security_invoker = true)", Some("40001")),
        ("s.v", "ALTER VIEW s.v RENAME TO old", None),
        ("s.t", "REVOKE SELECT ON s.t FROM staff", None),
        ("s.t", "SAVEPOINT p; REVOKE ALL ON s.t FROM ann; DROP TABLE s.t; ROLLBACK TO p", None),
    ] {
        let query = format!("TABLE {read}");
        rows(&root, setup).await;
        rows(&ann, &format!("BEGIN; {query}")).await;
        rows(&root, &format!("BEGIN; {change}; DROP SCHEMA s CASCADE; COMMIT")).await;
        match state {
            Some(state) => assert_eq!(refusal(&ann, &query).await.0, state, "{change}"),
            None => assert_eq!(rows(&ann, &query).await, ["1"], "{change}"),
        }
        rows(&ann, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_restriction_heeds_just_the_names_and_views_that_it_uses() {
    let (_system, root, ann) = shop().await;
    let few = "CREATE FUNCTION few(n int) RETURNS bool LANGUAGE sql AS";
    let allowed = "CREATE VIEW allowed AS SELECT k FROM list";
    let setup = format!(
        "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO ann;
        CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE list AS SELECT 1 AS k; {allowed};
        CREATE VIEW plain AS VALUES (1); {few} 'SELECT n IN (TABLE allowed)';
        CREATE FUNCTION shown(n int) RETURNS bool LANGUAGE sql AS 'SELECT few(n)';
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (shown(n));
        CREATE VIEW ids AS SELECT id FROM shop.sale WHERE shown(id);
        GRANT SELECT ON t, list, allowed, plain, ids TO ann"
    );
    for client in [&root, &ann] {
        rows(client, "SET search_path = s").await;
    }
    let rename = "ALTER VIEW allowed RENAME TO old";
    let rebuild = format!("DROP TABLE list CASCADE; CREATE TABLE list (k int); {allowed}");
    let (guard, drop) = ("ALTER TABLE list ENABLE ROW LEVEL SECURITY", "DROP TABLE list CASCADE");
    let narrow = "CREATE OR REPLACE VIEW allowed AS SELECT k FROM list WHERE k > 1";
    for (change, is_heeded) in [
        (&*format!("DROP VIEW allowed; {allowed} WHERE k > 1"), true),
        (&format!("{rename}; COMMIT; {allowed} WHERE k > 1"), true),
        (&format!("{rename}; CREATE MATERIALIZED VIEW allowed AS SELECT 2"), true),
        (&format!("DROP FUNCTION few; {few} 'SELECT false'"), true),
        (&format!("{rename}; {allowed}; COMMIT; DROP VIEW old"), false),
        (&rebuild, false),
        (&format!("{rebuild}; COMMIT; {drop}"), false),
        (&format!("{rebuild}; {guard}"), true),
        (&format!("{rebuild}; COMMIT; {guard}; COMMIT; {drop}"), true),
        (&format!("{rebuild}; COMMIT; {guard}; {drop}"), true),
        (&format!("DROP VIEW allowed; {narrow}; COMMIT; {drop}"), true),
        (&format!("{rebuild}; COMMIT; {narrow}; {drop}"), true),
        (&format!("DROP VIEW allowed; {narrow}; COMMIT; {rebuild}"), false),
        ("DROP VIEW allowed", false),
        ("CREATE OR REPLACE VIEW plain AS VALUES (2)", false),
        ("DROP VIEW plain; CREATE FUNCTION other() RETURNS int RETURN 1", false),
        ("DROP VIEW allowed; CREATE OR REPLACE VIEW public.allowed AS VALUES (2)", true),
    ] {
        for query in ["SELECT * FROM plain, t", "SELECT * FROM plain, ids"] {
            rows(&root, &setup).await;
            rows(&ann, &format!("BEGIN; {query}")).await;
            rows(&root, change).await;
            match is_heeded {
                true => assert_eq!(refusal(&ann, query).await.0, "40001", "{change}"),
                false => assert_eq!(rows(&ann, query).await, ["1 1"], "{change}"),
            }
            rows(&ann, "ROLLBACK").await;
        }
    }
}
