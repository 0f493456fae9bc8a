//! Rows and the catalog are one snapshot, DDL deadlocks with nobody, and no aborted value is acted
//! on.

mod catalog;
mod locks;
mod sequences;

use tokio_postgres::{Client, SimpleQueryMessage};

use crate::support::{System, connect, rows};

const BLOCKED_SESSIONS: &str =
    "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";

const TABLES: &str = "
    DROP TABLE IF EXISTS a, b, spare, fresh CASCADE;
    CREATE TABLE a (k int PRIMARY KEY, v int);
    CREATE TABLE b (k int PRIMARY KEY, v int);
    CREATE TABLE spare (k int PRIMARY KEY, v int);
    INSERT INTO a VALUES (1, 0), (2, 0);
    INSERT INTO b VALUES (1, 0);
    INSERT INTO spare VALUES (1, 1);
    GRANT ALL ON a, b, spare TO ann";

/// Statements that lock row 1 of `a` and show its value: by key, by range, and by changing it.
const LOCKS: [&str; 3] = [
    "SELECT v FROM a WHERE k = 1 FOR UPDATE",
    "SELECT v FROM a WHERE k < 2 FOR UPDATE",
    "UPDATE a SET v = v WHERE k = 1 RETURNING v",
];

/// The statement's first row, or else its row count, or else its SQLSTATE.
async fn answer(client: &Client, sql: &str) -> String {
    let messages = match client.simple_query(sql).await {
        Ok(messages) => messages,
        Err(error) => return error.code().expect(sql).code().to_owned(),
    };
    let describe = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or("NULL"))).join(" "))
        }
        SimpleQueryMessage::CommandComplete(count) => Some(format!("{count} rows")),
        _ => None,
    };
    messages.iter().find_map(describe).expect(sql)
}

/// The administrator on one gateway, and the user `ann` on another.
async fn start() -> (System, Client, Client) {
    let system = System::start(&["--workers", "4", "--gateways", "2"]);
    let administrator = system.connect().await;
    rows(&administrator, "CREATE USER ann").await;
    let url = system.status()["sql"][1].as_str().unwrap().replacen("understudy@", "ann@", 1);
    (system, administrator, connect(&url).await)
}
