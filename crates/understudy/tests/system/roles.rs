//! Roles and privileges, on every path by which a statement can reach a table.

use tokio_postgres::{Client, NoTls};

use crate::support::{System, connect, refusal, rows};

pub fn url_for(system: &System, user: &str) -> String {
    system.url().replace("understudy@", &format!("{user}@"))
}

pub async fn refused_login(system: &System, user: &str) -> String {
    let error = tokio_postgres::connect(&url_for(system, user), NoTls).await.err().expect(user);
    error.code().map_or_else(|| "no password".to_owned(), |state| state.code().to_owned())
}

/// The statements are separated by semicolons, and each is run alone.
pub async fn denied(client: &Client, statements: &str) {
    for sql in statements.split(';') {
        let (state, message) = refusal(client, sql).await;
        assert_eq!(state, "42501", "{sql}: {message}");
    }
}

#[tokio::test]
async fn who_may_log_in() {
    let system = System::start(&["--workers", "2"]);
    let root = system.connect().await;
    rows(&root, "CREATE USER ann PASSWORD 'first'; CREATE USER bob; CREATE ROLE staff").await;
    assert_eq!(refused_login(&system, "nobody").await, "28000");
    assert_eq!(refused_login(&system, "staff").await, "28000");
    assert_eq!(refused_login(&system, "ann").await, "no password");
    assert_eq!(refused_login(&system, "ann:guess").await, "28P01");

    let ann = connect(&url_for(&system, "ann:first")).await;
    assert_eq!(
        rows(&ann, "SELECT current_user, current_setting('is_superuser')").await,
        ["ann off"]
    );
    denied(
        &ann,
        "ALTER USER bob PASSWORD 'x'; ALTER USER ann SUPERUSER; CREATE USER eve; DROP USER bob",
    )
    .await;
    denied(
        &ann,
        "GRANT staff TO ann; ALTER USER ann PASSWORD NULL; CREATE SCHEMA own; CREATE TABLE own (n \
         int)",
    )
    .await;
    rows(&ann, "ALTER USER ann PASSWORD 'second'").await;
    assert_eq!(refused_login(&system, "ann:first").await, "28P01");
    connect(&url_for(&system, "ann:second")).await;

    // A later role of the same name is a stranger to the sessions of the old one.
    let bob = connect(&url_for(&system, "bob")).await;
    rows(&root, "DROP USER bob; CREATE USER bob SUPERUSER").await;
    rows(&connect(&url_for(&system, "bob")).await, "CREATE TABLE kept (n int); SELECT * FROM kept")
        .await;
    denied(
        &bob,
        "SELECT * FROM kept; ALTER USER current_user PASSWORD 'mine'; ALTER USER bob PASSWORD \
         'mine'",
    )
    .await;
    assert_eq!(refusal(&root, "DROP USER bob").await.0, "2BP01");
    assert_eq!(refusal(&root, "GRANT staff TO ann; GRANT ann TO staff").await.0, "0LP01");
    assert_eq!(refusal(&root, "ALTER USER understudy PASSWORD 'x'").await.0, "0A000");
    let listed =
        "SELECT rolname, rolcanlogin, rolsuper FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1";
    assert_eq!(rows(&root, listed).await, ["ann t f", "bob t t", "staff f f", "understudy t t"]);

    rows(&root, "REVOKE CONNECT ON DATABASE understudy FROM PUBLIC").await;
    assert_eq!(refused_login(&system, "ann:second").await, "42501");
}

#[tokio::test]
async fn privileges_hold_on_every_path() {
    let system = System::start(&["--workers", "2", "--gateways", "2"]);
    let root = connect(system.status()["sql"][1].as_str().unwrap()).await;
    let setup =
        "CREATE USER ann; CREATE ROLE staff; CREATE TABLE pay (id int PRIMARY KEY, amount int);
        INSERT INTO pay VALUES (1, 10), (2, 20); CREATE VIEW total AS SELECT sum(amount) FROM pay";
    rows(&root, setup).await;
    let ann = connect(&url_for(&system, "ann")).await;
    rows(&ann, "CREATE TEMP TABLE mine (id int PRIMARY KEY); INSERT INTO mine VALUES (1)").await;

    let reads = "SELECT amount FROM pay WHERE id = 1; SELECT count(*) FROM pay; COPY pay TO STDOUT;
        EXPLAIN SELECT * FROM pay; EXPLAIN ANALYZE SELECT * FROM pay WHERE id = 1; SELECT (SELECT \
        max(id) FROM pay);
        WITH p AS (SELECT * FROM pay) SELECT * FROM p; INSERT INTO mine SELECT id + 5 FROM pay;
        INSERT INTO mine VALUES ((SELECT max(id) FROM pay)); DELETE FROM mine USING pay WHERE \
        pay.id = mine.id;
        CREATE TEMP TABLE loot AS SELECT * FROM pay; CREATE TEMP VIEW peek AS SELECT * FROM pay;
        PREPARE later AS SELECT * FROM pay; TABLE pay; COPY (SELECT * FROM pay) TO STDOUT;
        SELECT * FROM generate_series(1, (SELECT max(id) FROM pay)); UPDATE mine SET id = (SELECT \
        max(id) FROM pay);
        INSERT INTO mine VALUES (1) ON CONFLICT (id) DO UPDATE SET id = (SELECT max(id) FROM pay)";
    let inserts =
        "INSERT INTO pay VALUES (3, 30); INSERT INTO pay SELECT 4, 40; COPY pay FROM STDIN";
    let reading_inserts = "INSERT INTO pay VALUES (5, 50) RETURNING id; INSERT INTO pay VALUES \
                           (1, 0) ON CONFLICT DO NOTHING";
    let changes = "UPDATE pay SET amount = 0 WHERE id = 1; UPDATE pay SET amount = 0; DELETE FROM \
                   pay WHERE id = 1;
        DELETE FROM pay; INSERT INTO pay VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET amount = 0;
        MERGE INTO pay USING mine ON pay.id = mine.id WHEN MATCHED THEN DELETE; EXPLAIN ANALYZE \
        DELETE FROM pay;
        WITH gone AS (DELETE FROM pay RETURNING id) SELECT * FROM gone; SELECT * FROM pay WHERE \
        id = 1 FOR UPDATE;
        SELECT * FROM pay FOR SHARE; TRUNCATE pay";
    let definitions = "DROP TABLE pay CASCADE; ALTER TABLE pay ADD COLUMN more int; ALTER TABLE \
                       pay RENAME TO mine2;
        ALTER TABLE pay OWNER TO ann; GRANT ALL ON pay TO ann; COMMENT ON COLUMN pay.id IS 'x'; \
        DROP VIEW total;
        CREATE OR REPLACE VIEW total AS SELECT 1::bigint AS sum; GRANT CREATE ON SCHEMA public TO \
        ann";
    denied(
        &ann,
        &[
            reads,
            inserts,
            reading_inserts,
            changes,
            definitions,
            "TABLE total; COPY total TO STDOUT",
        ]
        .join(";"),
    )
    .await;
    assert_eq!(refusal(&ann, "BEGIN; LOCK TABLE pay").await.0, "42501");
    rows(&ann, "ROLLBACK").await;
    assert!(
        rows(&ann, "SELECT 1 FROM information_schema.tables WHERE table_name = 'pay'")
            .await
            .is_empty()
    );

    rows(&root, "GRANT SELECT ON total TO PUBLIC; GRANT INSERT ON pay TO ann").await;
    rows(&ann, "INSERT INTO pay VALUES (3, 30); INSERT INTO pay SELECT 4, 40").await;
    assert_eq!(rows(&ann, "SELECT * FROM total").await, ["100"]);
    denied(&ann, &[reads, reading_inserts, changes].join(";")).await;

    rows(&root, "GRANT SELECT ON ALL TABLES IN SCHEMA public TO staff; GRANT staff TO ann").await;
    denied(&ann, changes).await;
    let held = "SELECT has_table_privilege('pay', 'SELECT'), has_table_privilege('pay', 'DELETE'),
        has_schema_privilege('public', 'CREATE')";
    assert_eq!(rows(&ann, held).await, ["t f f"]);

    // Plans that are prepared or cached lose their leave as soon as it is revoked.
    let keyed = ann.prepare("SELECT amount FROM pay WHERE id = $1").await.unwrap();
    let general = ann.prepare("SELECT count(*) FROM pay WHERE id > $1").await.unwrap();
    for revoked in [false, true] {
        for statement in [&keyed, &general] {
            assert_eq!(ann.query(statement, &[&1]).await.is_err(), revoked);
        }
        assert_eq!(ann.simple_query("SELECT count(*) FROM pay").await.is_err(), revoked);
        rows(&root, "REVOKE staff FROM ann").await;
    }
    rows(&root, "GRANT ALL ON pay TO ann").await;
    rows(&ann, changes).await;
    denied(&ann, definitions).await;
}

#[tokio::test]
async fn owners_schemas_and_views() {
    let system = System::start(&["--workers", "2"]);
    let root = system.connect().await;
    let setup = "CREATE USER ann; CREATE USER bob; CREATE SCHEMA lab AUTHORIZATION ann;
        CREATE TABLE pay AS SELECT 7 AS amount; GRANT SELECT ON pay TO ann";
    rows(&root, setup).await;
    let (ann, bob) =
        (connect(&url_for(&system, "ann")).await, connect(&url_for(&system, "bob")).await);
    rows(&ann, "CREATE VIEW lab.seen AS SELECT * FROM pay; GRANT SELECT ON lab.seen TO bob").await;
    rows(
        &ann,
        "CREATE TABLE lab.draft AS SELECT 1 AS n; ALTER TABLE lab.draft RENAME TO own; TRUNCATE \
         lab.own",
    )
    .await;
    assert_eq!(
        rows(&bob, "SELECT tableowner FROM pg_tables WHERE tablename = 'own'").await,
        ["ann"]
    );
    denied(&bob, "SELECT * FROM lab.seen; CREATE TABLE lab.mine (n int); DROP SCHEMA lab CASCADE")
        .await;
    rows(&ann, "GRANT USAGE ON SCHEMA lab TO bob").await;
    assert_eq!(rows(&bob, "SELECT * FROM lab.seen").await, ["7"]);

    // A view is never a way to more than its owner has.
    denied(&ann, "SELECT * FROM lab.seen FOR UPDATE; ALTER VIEW lab.seen OWNER TO understudy")
        .await;
    denied(&ann, "ALTER TABLE lab.own SET SCHEMA public").await;
    rows(&root, "REVOKE ALL ON pay FROM ann").await;
    denied(&bob, "SELECT * FROM lab.seen").await;
    denied(&ann, "SELECT * FROM lab.seen").await;

    rows(&root, "ALTER TABLE lab.own OWNER TO bob").await;
    denied(&ann, "SELECT * FROM lab.own").await;
    rows(&bob, "SELECT * FROM lab.own").await;
    rows(&ann, "DROP SCHEMA lab CASCADE").await;
    rows(&root, "DROP USER ann, bob").await;
}
