//! What `tests/sql` cannot show of delegated privileges and policies: real logins, the text of
//! errors, the past, and dumps and backups.

use std::process::Command;

use crate::as_of::as_of_now;
use crate::clients::psql;
use crate::roles::{refused_login, url_for};
use crate::support::{Postgres, System, connect, refusal, rows, succeed};

const DENIED: &str = "42501";

const ROLES: &str = "CREATE USER north; CREATE USER lead CREATEROLE; CREATE ROLE analyst";
const SHOP: &str = "CREATE TABLE sale (id int PRIMARY KEY, region text, card text CHECK (id < 9));
    INSERT INTO sale VALUES (1, 'north', 'hidden 1'), (2, 'hidden 2', 'hidden 2');
    CREATE TABLE manager (who text, region text); INSERT INTO manager VALUES ('north', 'north');
    GRANT SELECT ON manager TO lead WITH GRANT OPTION;
    SET ROLE lead; GRANT SELECT ON manager TO north; RESET ROLE;
    GRANT SELECT (id, region), INSERT, UPDATE ON sale TO north;
    ALTER DEFAULT PRIVILEGES FOR ROLE lead IN SCHEMA public GRANT SELECT ON TABLES TO analyst;
    ALTER DEFAULT PRIVILEGES FOR ROLE lead GRANT USAGE ON SEQUENCES TO analyst;
    ALTER TABLE sale ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY managed ON sale TO north
        USING (EXISTS (SELECT FROM manager WHERE who = current_user AND region = sale.region));
    CREATE POLICY named ON sale AS RESTRICTIVE FOR INSERT WITH CHECK (sale.region <> '')";

#[tokio::test]
async fn no_error_or_plan_shows_what_a_policy_or_a_privilege_hides() {
    let system = System::start(&["--workers", "2"]);
    rows(
        &system.connect().await,
        &format!(
            "{ROLES}; {SHOP}; CREATE UNIQUE INDEX ON sale (card, (id / 9));
        CREATE TABLE line (n int CHECK (n < 9), card text, UNIQUE (n, card));
        INSERT INTO line VALUES (1, 'hidden'), (2, 'hidden');
        GRANT SELECT (n), UPDATE (n), INSERT ON line TO north"
        ),
    )
    .await;
    let north = connect(&url_for(&system, "north")).await;
    let upsert = "INSERT INTO sale VALUES (2, 'north') ON CONFLICT (id) DO UPDATE SET";
    for (statement, state) in [
        ("UPDATE sale SET id = 2 WHERE id = 1", "23505"),
        ("UPDATE sale SET id = 9 WHERE id = 1", "23514"),
        ("UPDATE sale SET card = 'hidden 2'", "23505"),
        ("UPDATE line SET n = 9", "23514"),
        ("UPDATE line SET n = 2 WHERE n = 1", "23505"),
        ("WITH moved AS (UPDATE line SET n = 9) SELECT 1", "23514"),
        ("SELECT id FROM sale WHERE region::int = 1", "22P02"),
        ("UPDATE sale SET id = 3 WHERE region::int = 1", "22P02"),
        (&format!("{upsert} region = sale.region::int::text"), DENIED),
        ("COPY sale FROM STDIN", "0A000"),
        ("COPY sale TO STDOUT", DENIED),
    ] {
        let error = north.simple_query(statement).await.expect_err(statement);
        assert_eq!(error.code().map(|it| it.code()), Some(state), "{statement}: {error:?}");
        assert!(!format!("{error:?}").contains("hidden"), "{statement}: {error:?}");
    }
    for explain in ["EXPLAIN", "EXPLAIN ANALYZE"] {
        let plan = rows(&north, &format!("{explain} SELECT id FROM sale WHERE id = 2")).await;
        assert!(plan[0].contains("not shown"), "{plan:?}");
    }
    // This joins by a column that its user may not read.
    let upsert = "INSERT INTO line SELECT 3, 'n' || n FROM generate_series(1, 999) n";
    let plan = rows(&north, &format!("EXPLAIN ANALYZE {upsert} ON CONFLICT DO NOTHING")).await;
    assert!(plan[0].contains("not shown"), "{plan:?}");
}

#[tokio::test]
async fn neither_a_new_role_nor_the_end_of_a_policy_opens_the_past() {
    let system = System::start(&["--workers", "2"]);
    let root = system.connect().await;
    rows(
        &root,
        &format!(
            "{ROLES}; {SHOP}; GRANT SELECT ON sale TO north;
        GRANT CREATE ON SCHEMA public TO analyst;
        CREATE TABLE pay AS SELECT 1 AS amount; GRANT SELECT ON pay TO analyst"
        ),
    )
    .await;
    let (north, then) = (connect(&url_for(&system, "north")).await, as_of_now(&root).await);
    for (change, role, table) in [
        ("", "NONE", "sale"),
        ("ALTER ROLE north BYPASSRLS", "NONE", "sale"),
        ("ALTER TABLE sale DISABLE ROW LEVEL SECURITY", "NONE", "sale"),
        ("GRANT pg_read_all_data TO north", "NONE", "pay"),
        ("GRANT analyst TO north", "analyst", "pay"),
    ] {
        rows(&root, change).await;
        rows(&north, &format!("SET ROLE {role}")).await;
        assert_eq!(
            refusal(&north, &format!("SELECT * FROM {table} {then}")).await.0,
            DENIED,
            "{change}"
        );
        if !change.is_empty() {
            rows(&north, &format!("SELECT * FROM {table} {}", as_of_now(&root).await)).await;
        }
    }

    // A role that has been set is lost with the membership.
    rows(&root, "REVOKE analyst FROM north").await;
    assert_eq!(refusal(&north, "TABLE pay").await.0, DENIED);
    assert_eq!(rows(&north, "RESET ROLE; SELECT current_user").await, ["north"]);
}

#[tokio::test]
async fn creating_roles_leads_to_no_superuser_and_a_password_can_expire() {
    let system = System::start(&["--workers", "2"]);
    let root = system.connect().await;
    rows(&root, &format!("{ROLES}; CREATE ROLE admin SUPERUSER; CREATE USER dba IN ROLE admin"))
        .await;
    let lead = connect(&url_for(&system, "lead")).await;
    for attempt in [
        "GRANT dba TO lead",
        "ALTER ROLE dba PASSWORD 'mine'",
        "CREATE ROLE spy IN ROLE admin",
        "GRANT pg_read_server_files TO lead",
        "DROP ROLE admin",
        "SET SESSION AUTHORIZATION north",
    ] {
        assert_eq!(refusal(&lead, attempt).await.0, DENIED, "{attempt}");
    }
    let as_admin = connect(&(url_for(&system, "lead") + "?options=-c%20role%3Dadmin")).await;
    assert_eq!(refusal(&as_admin, "SELECT 1").await.0, DENIED);

    rows(&lead, "ALTER ROLE north PASSWORD 'pw' VALID UNTIL '2001-01-01'").await;
    assert_eq!(refused_login(&system, "north:pw").await, "28P01");
    rows(&lead, "ALTER ROLE north VALID UNTIL 'infinity'").await;
    connect(&url_for(&system, "north:pw")).await;
}

#[test]
fn privileges_and_policies_survive_a_dump_and_a_backup() {
    const CHECKS: [&str; 5] = [
        "SELECT relname, relacl, relrowsecurity, relforcerowsecurity FROM pg_class
         WHERE relnamespace = 'public'::regnamespace ORDER BY 1",
        "SELECT attname, attacl FROM pg_attribute WHERE attrelid = 'sold'::regclass AND attnum > 0
         ORDER BY 1",
        "SELECT defaclrole::regrole::text, defaclobjtype, defaclacl FROM pg_default_acl
         ORDER BY 1, 2",
        "SELECT policyname, permissive, roles, cmd FROM pg_policies ORDER BY 1",
        "SET ROLE north; SELECT id, area FROM sold",
    ];
    let postgres = Postgres::start();
    let [first, dumped, restored] = [(); 3].map(|()| System::start(&["--workers", "2"]));
    let renames = "ALTER TABLE sale RENAME TO sold; ALTER TABLE sold RENAME region TO area";
    succeed(&mut psql(&first.url(), &[ROLES, SHOP, renames]));
    let expected = succeed(&mut psql(&first.url(), &CHECKS));
    assert!(expected.trim().ends_with("\n1|north"), "{expected}");

    let (folder, backup) = (first.directory.path().join("dump"), tempfile::tempdir().unwrap());
    let options =
        ["--no-table-access-method", "--format=directory", "--jobs=2", &first.url(), "-f"];
    succeed(Command::new("pg_dump").args(options).arg(&folder));
    for url in [dumped.url(), postgres.database("dumped")] {
        succeed(&mut psql(&url, &[ROLES]));
        for options in [&["--exit-on-error"][..], &["--exit-on-error", "--clean"]] {
            let mut restore = Command::new("pg_restore");
            succeed(
                restore.args(options).args(["--no-table-access-method", "-d", &url]).arg(&folder),
            );
            assert_eq!(succeed(&mut psql(&url, &CHECKS)), expected, "{url} {options:?}");
        }
    }
    succeed(first.command("backup").arg("--to").arg(backup.path().join("saved")));
    succeed(restored.command("restore").arg("--from").arg(backup.path().join("saved")));
    assert_eq!(succeed(&mut psql(&restored.url(), &CHECKS)), expected);

    let alone = ["--table", "sold", "--as", "alone", "--from"];
    succeed(restored.command("restore").args(alone).arg(backup.path().join("saved")));
    let count = "SELECT count(*) FROM alone";
    let counts = succeed(&mut psql(&restored.url(), &[count, "SET ROLE pg_read_all_data", count]));
    assert_eq!(counts.trim(), "2\n0");
}

#[tokio::test]
async fn a_snapshot_can_be_imported_only_while_its_transaction_lasts() {
    let system = System::start(&["--workers", "2"]);
    let (exporter, other) = (system.connect().await, system.connect().await);
    rows(&other, "CREATE TABLE t AS SELECT 1 AS n").await;
    let name = rows(&exporter, "BEGIN; SELECT pg_export_snapshot()").await.concat();
    rows(&other, "INSERT INTO t VALUES (2); ALTER TABLE t RENAME TO u").await;
    let import = format!("BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '{name}'");
    rows(&other, &import).await;
    assert_eq!(rows(&other, "TABLE t").await, ["1"]);
    rows(&other, "COMMIT").await;
    rows(&exporter, "COMMIT").await;
    assert_eq!(refusal(&other, &import).await.0, "22023");
}

#[test]
fn a_dump_keeps_the_whole_rows_of_policies() {
    let setup = "CREATE TABLE sale (id int, a int, b int, c int, d int);
        INSERT INTO sale VALUES (1, 0, 0, 0, 0), (2, 1, 0, 0, 0), (3, 0, 1, 0, 0),
            (4, 0, 0, 1, 0), (5, 0, 0, 0, 1);
        GRANT SELECT ON sale TO PUBLIC; ALTER TABLE sale ENABLE ROW LEVEL SECURITY;
        CREATE POLICY a ON sale USING (to_jsonb(sale) ->> 'a' = '0');
        CREATE POLICY b ON sale AS RESTRICTIVE USING (to_jsonb(sale.*) ->> 'b' = '0' OR id < 0);
        CREATE POLICY c ON sale AS RESTRICTIVE
            USING (EXISTS (SELECT 1 WHERE to_jsonb(sale) ->> 'c' = '0'));
        CREATE POLICY d ON sale AS RESTRICTIVE
            USING (EXISTS (SELECT 1 WHERE to_jsonb(sale) ->> 'mark' = '0' AND d >= 0));
        ALTER TABLE sale RENAME d TO mark";
    let (system, postgres) = (System::start(&["--workers", "2"]), Postgres::start());
    let (ours, theirs) = (system.url(), postgres.database("dumped"));
    let file = system.directory.path().join("dump.sql");
    for (change, table) in [(setup, "sale"), ("ALTER TABLE sale RENAME TO sold", "sold")] {
        let read = ["SET ROLE pg_monitor", &format!("SELECT id FROM {table}")];
        succeed(&mut psql(&ours, &[change]));
        succeed(Command::new("pg_dump").args(["--no-table-access-method", &ours, "-f"]).arg(&file));
        for url in [&ours, &theirs] {
            succeed(psql(url, &[&format!("DROP TABLE IF EXISTS {table}")]).arg("-f").arg(&file));
            assert_eq!(succeed(&mut psql(url, &read)).trim(), "1", "{table} in {url}");
        }
    }
}

#[test]
fn a_dump_keeps_what_the_names_in_functions_mean() {
    let setup = r#"CREATE SCHEMA "a */ ""b"; SET search_path = "a */ ""b", public;
        CREATE TABLE rate AS SELECT 20 AS percent; CREATE TABLE public.rate AS SELECT 5 AS percent;
        CREATE FUNCTION public.tax() RETURNS int LANGUAGE sql AS 'SELECT percent FROM rate';
        CREATE VIEW public.taxes AS SELECT tax();
        CREATE TABLE public.price AS SELECT 100 AS net, 120 AS gross;
        CREATE POLICY taxed ON price USING (gross - net = tax());
        ALTER TABLE price ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION net() RETURNS int RETURN (SELECT net FROM price);
        CREATE FUNCTION public.doubled() RETURNS int RETURN 2 * net()"#;
    let [first, second] = [(); 2].map(|()| System::start(&["--workers", "2"]));
    let file = first.directory.path().join("dump.sql");
    succeed(&mut psql(&first.url(), &[setup]));
    succeed(Command::new("pg_dump").args([&first.url(), "-f"]).arg(&file));
    succeed(psql(&second.url(), &[]).arg("-f").arg(&file));
    let checks = [
        "ALTER TABLE price RENAME net TO former; ALTER TABLE price RENAME gross TO net",
        "SET ROLE pg_read_all_data",
        "SELECT tax, doubled() FROM taxes",
    ];
    assert_eq!(succeed(&mut psql(&second.url(), &checks)).trim(), "20|200");
}
