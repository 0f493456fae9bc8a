//! A snapshot that is exported shows the same rows to its exporter and to every importer.

use tokio_postgres::Client;

use crate::support::{System, connect, refusal, rows};

const COUNT: &str = "SELECT count(*) FROM sales";
const SALE: &str = "INSERT INTO sales VALUES (0)";
const EXPORT: &str = "BEGIN; SELECT pg_export_snapshot()";

/// An exporter, an importer, and a till on the other gateway.
async fn start() -> (System, [Client; 3]) {
    let system = System::start(&["--workers=2", "--gateways=2"]);
    let till = connect(system.status()["sql"][1].as_str().unwrap()).await;
    let schema = "CREATE TABLE sales AS SELECT generate_series(1, 100) AS n;
        CREATE TABLE summary (n int); CREATE TABLE exports (name text);
        CREATE TABLE status (k int PRIMARY KEY, n int); INSERT INTO status VALUES (1, 0)";
    rows(&till, schema).await;
    let clients = [system.connect().await, system.connect().await, till];
    (system, clients)
}

async fn import(importer: &Client, name: &[String]) {
    rows(importer, &format!("BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '{}'", name[0])).await;
}

#[tokio::test]
async fn an_importer_never_sees_its_exporters_commit() {
    let (_system, [exporter, importer, till]) = start().await;
    import(&importer, &rows(&exporter, &format!("{EXPORT}; {COUNT}")).await).await;
    assert_eq!(rows(&importer, "SELECT count(*) FROM summary").await, ["0"]);
    rows(&till, SALE).await;
    let fill = "INSERT INTO summary SELECT * FROM sales; COMMIT";
    assert_eq!(refusal(&exporter, fill).await.0, "40001");
    assert_eq!(rows(&importer, "SELECT count(*) FROM summary; COMMIT").await, ["0"]);

    import(&importer, &rows(&exporter, EXPORT).await).await;
    rows(&exporter, "CREATE TABLE kept AS SELECT * FROM sales; COMMIT").await;
    assert_eq!(refusal(&importer, "SELECT * FROM kept").await.0, "42P01");
}

#[tokio::test]
async fn neither_an_exporter_nor_an_importer_leaves_the_snapshot() {
    let (_system, [exporter, importer, till]) = start().await;
    let name = rows(&exporter, EXPORT).await;
    import(&importer, &name).await;
    rows(&till, &format!("{SALE}; UPDATE status SET n = 1")).await;
    rows(&exporter, "CREATE TABLE kept AS SELECT * FROM summary").await;
    for client in [&importer, &exporter] {
        rows(client, "SELECT * FROM summary FOR SYSTEM_TIME AS OF clock_timestamp()").await;
        rows(client, "LOCK TABLE summary, sales IN SHARE MODE").await;
        assert_eq!(rows(client, COUNT).await, ["100"]);
    }
    let newer = format!("{COUNT} FOR SYSTEM_TIME AS OF clock_timestamp()");
    assert_eq!(refusal(&importer, &newer).await.0, "40001");
    assert_eq!(refusal(&exporter, "UPDATE status SET n = 2 WHERE k = 1").await.0, "40001");
}

#[tokio::test]
async fn a_snapshot_that_a_first_write_exports_has_every_earlier_commit() {
    let (_system, [exporter, importer, till]) = start().await;
    let export = "BEGIN; INSERT INTO exports VALUES (pg_export_snapshot()) RETURNING name";
    for count in 101..=110 {
        rows(&exporter, "SELECT count(*) FROM exports").await;
        rows(&till, SALE).await;
        import(&importer, &rows(&exporter, export).await).await;
        assert_eq!(rows(&importer, &format!("{COUNT}; COMMIT")).await, [count.to_string()]);
        rows(&exporter, "COMMIT").await;
    }
}

/// As `pg_dump` asks, while a reload restarts the sequence.
#[tokio::test]
async fn a_sequence_stays_past_the_rows_of_an_old_snapshot() {
    let (_system, [dump, _, till]) = start().await;
    for (name, earlier) in
        [("set", "SELECT nextval('set'); SELECT setval('set', 500)"), ("fresh", "")]
    {
        rows(&till, &format!("CREATE SEQUENCE {name}; SELECT setval('{name}', 100)")).await;
        rows(&till, earlier).await;
        let position = format!("SELECT last_value FROM {name}");
        rows(&dump, EXPORT).await;
        rows(&till, &format!("ALTER SEQUENCE {name} RESTART")).await;
        // The first draw from a counter has the dead ones swept away.
        rows(&till, &format!("SELECT nextval('{name}'), pg_sleep(0.5)")).await;
        let expected = if earlier.is_empty() { "100" } else { "500" };
        assert_eq!(rows(&dump, &format!("{position}; COMMIT")).await, [expected]);
    }
}

#[tokio::test]
async fn a_transaction_that_reads_at_two_timestamps_exports_neither() {
    let (_system, [exporter, _, till]) = start().await;
    rows(&exporter, "SET sources_as_of_start = on; BEGIN; SELECT 1").await;
    rows(&till, SALE).await;
    assert_eq!(rows(&exporter, &format!("LOCK TABLE sales; {COUNT}")).await, ["101"]);
    assert_eq!(refusal(&exporter, "SELECT pg_export_snapshot()").await.0, "40001");
}
