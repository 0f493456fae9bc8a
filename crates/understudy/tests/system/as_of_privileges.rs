//! `AS OF` shows a user no row that was gone before that user could read the table.

use tokio_postgres::Client;

use crate::as_of::as_of_now;
use crate::roles::url_for;
use crate::support::{System, connect, refusal, rows, succeed};

const CUSTOMER: &str =
    "CREATE USER keeper; CREATE USER clerk; CREATE USER vendor; CREATE ROLE staff;
    CREATE SCHEMA shop; GRANT USAGE, CREATE ON SCHEMA shop, public TO PUBLIC;
    CREATE TABLE shop.customer (card text); INSERT INTO shop.customer VALUES ('4111');
    ALTER TABLE shop.customer OWNER TO keeper; GRANT SELECT ON shop.customer TO clerk, staff";
const MASK: &str = "UPDATE shop.customer SET card = 'XXXX'";
const RESET: &str = "DROP SCHEMA shop CASCADE; DROP TABLE IF EXISTS customer;
    DROP ROLE IF EXISTS keeper, clerk, vendor, staff, newcomer";

async fn session(system: &System, user: &str) -> Client {
    connect(&url_for(system, user)).await
}

#[tokio::test]
async fn no_later_way_to_a_table_opens_its_past() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let grant = "GRANT SELECT ON shop.customer TO vendor";
    let lock_out =
        "GRANT SELECT ON shop.customer TO vendor; REVOKE USAGE ON SCHEMA shop FROM PUBLIC;
        GRANT USAGE ON SCHEMA shop TO keeper, clerk";
    for (before, after, user, table) in [
        ("", grant, "vendor", "shop.customer"),
        ("GRANT INSERT ON shop.customer TO vendor", grant, "vendor", "shop.customer"),
        ("", "GRANT SELECT ON ALL TABLES IN SCHEMA shop TO PUBLIC", "vendor", "shop.customer"),
        ("", "GRANT staff TO vendor", "vendor", "shop.customer"),
        ("", "GRANT keeper TO vendor", "vendor", "shop.customer"),
        ("", "CREATE USER newcomer IN ROLE staff", "newcomer", "shop.customer"),
        (
            "GRANT SELECT ON shop.customer TO PUBLIC",
            "CREATE USER newcomer",
            "newcomer",
            "shop.customer",
        ),
        (
            "CREATE ROLE newcomer; GRANT newcomer TO vendor",
            "GRANT staff TO newcomer",
            "vendor",
            "shop.customer",
        ),
        (
            "GRANT staff TO keeper",
            "ALTER TABLE shop.customer OWNER TO vendor",
            "vendor",
            "shop.customer",
        ),
        (
            grant,
            &format!("REVOKE ALL ON shop.customer FROM vendor; {grant}"),
            "vendor",
            "shop.customer",
        ),
        (
            "GRANT staff TO vendor",
            "REVOKE staff FROM vendor; GRANT staff TO vendor",
            "vendor",
            "shop.customer",
        ),
        (lock_out, "GRANT USAGE ON SCHEMA shop TO vendor", "vendor", "shop.customer"),
        (lock_out, "ALTER TABLE shop.customer SET SCHEMA public", "vendor", "customer"),
    ] {
        rows(&client, &format!("{CUSTOMER}; {before}")).await;
        let then = format!("SELECT card FROM {table} {}", as_of_now(&client).await);
        // The grant's transaction began before the time, and only its commit counts.
        rows(&client, &format!("BEGIN; {after}")).await;
        let meanwhile = as_of_now(&client).await;
        rows(&client, &format!("UPDATE {table} SET card = 'XXXX'; COMMIT")).await;
        rows(&client, &format!("GRANT SELECT ON {table} TO clerk")).await;

        let reader = session(&system, user).await;
        let later = format!("SELECT card FROM {table} {}", as_of_now(&client).await);
        assert_eq!(rows(&reader, &later).await, ["XXXX"], "{after}");
        for query in [&then, &format!("SELECT card FROM {table} {meanwhile}")] {
            assert_eq!(refusal(&reader, query).await.0, "42501", "{after}");
        }
        for user in ["understudy", "keeper", "clerk"] {
            assert_eq!(rows(&session(&system, user).await, &then).await, ["4111"], "{after}");
        }
        rows(&client, RESET).await;
    }
}

#[tokio::test]
async fn no_view_or_function_opens_the_past_to_a_later_reader() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, CUSTOMER).await;
    let as_of = as_of_now(&client).await;
    rows(&client, &format!("{MASK}; GRANT keeper TO vendor")).await;
    let (vendor, keeper) = (session(&system, "vendor").await, session(&system, "keeper").await);
    let old = format!("SELECT card FROM shop.customer {as_of}");
    let function = |body: &str| {
        format!("CREATE OR REPLACE FUNCTION cards() RETURNS SETOF text LANGUAGE sql AS $${body}$$")
    };
    let views = format!(
        "CREATE VIEW plain AS SELECT card FROM shop.customer; CREATE VIEW published AS {old};
        CREATE VIEW replaced AS SELECT card FROM shop.customer;
        CREATE VIEW invoked WITH (security_invoker) AS {old}; {};
        CREATE MATERIALIZED VIEW kept AS SELECT * FROM cards(); GRANT SELECT ON plain TO clerk",
        function("SELECT card FROM shop.customer")
    );
    rows(&keeper, &views).await;
    for attempt in [
        format!("SELECT * FROM plain {as_of}"),
        "SELECT * FROM invoked".to_owned(),
        format!("CREATE TEMP VIEW own AS {old}; SELECT * FROM own"),
        format!("CREATE VIEW given AS {old}; ALTER VIEW given OWNER TO keeper; TABLE given"),
        format!("CREATE OR REPLACE VIEW replaced AS {old}; SELECT * FROM replaced"),
        format!("{}; SELECT * FROM cards()", function(&old)),
        format!("{}; REFRESH MATERIALIZED VIEW kept", function(&old)),
        format!("CREATE TABLE copied AS {old}"),
    ] {
        assert_eq!(refusal(&vendor, &attempt).await.0, "42501", "{attempt}");
    }
    // A view may be newer than the time, and its owner may choose to publish the past.
    let clerk = session(&system, "clerk").await;
    assert_eq!(rows(&clerk, &format!("SELECT * FROM plain {as_of}")).await, ["4111"]);
    assert_eq!(rows(&keeper, "SELECT * FROM invoked").await, ["4111"]);
    assert_eq!(rows(&vendor, "SELECT * FROM published").await, ["4111"]);
}

/// The first system's timestamps are far ahead of the second's.
#[tokio::test]
async fn restored_grants_open_all_the_history_of_the_restored_table() {
    let (system, saved) = (System::start(&["--workers", "2"]), tempfile::TempDir::new().unwrap());
    let client = system.connect().await;
    rows(&client, "SELECT pg_sleep(5)").await;
    rows(
        &client,
        &format!("{CUSTOMER}; ALTER TABLE shop.customer ALTER card TYPE text USING card || '0'"),
    )
    .await;
    succeed(system.command("backup").arg("--to").arg(saved.path()));
    let other = System::start(&["--workers", "2"]);
    succeed(other.command("restore").arg("--from").arg(saved.path()));
    let client = other.connect().await;
    let then = format!("SELECT card FROM shop.customer {}", as_of_now(&client).await);
    rows(&client, "TRUNCATE shop.customer").await;
    assert_eq!(rows(&session(&other, "clerk").await, &then).await, ["41110"]);
}
