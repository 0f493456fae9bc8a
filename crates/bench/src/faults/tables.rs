//! The tables that the clients work on, and what they hold at first.

use std::sync::Arc;

use super::Options;
use super::history::{ListId, Setup};
use crate::connection::Server;
use crate::engine::Engine;
use crate::error::BenchError;

pub const ACCOUNTS: i64 = 48;
pub const BRANCHES: i64 = 6;
pub const OPENING_BALANCE: i64 = 1000;
pub const SHIFTS: i64 = 3;
pub const DOCTORS_PER_SHIFT: i64 = 3;
pub const OPENING_QUANTITY: i64 = 100;
/// Enough that every slice of a small system holds some.
pub const COUNTERS: usize = 256;
/// Each batch appends to this list, so that whoever reads it knows what the stock must show.
pub const BATCHES: ListId = ListId::Row(0);

/// Replaces whatever an earlier run left.
pub async fn create(server: &Arc<Server>, options: &Options) -> Result<Setup, BenchError> {
    let stock = "id bigint PRIMARY KEY, batch bigint, changes bigint, quantity bigint";
    // With no key, so that a row which is sent twice is there twice.
    let stock_copy = stock.replace(" PRIMARY KEY", "");
    let opening_stock = format!("n, 0, 0, {OPENING_QUANTITY}");
    let tables = [
        ("list", "id bigint PRIMARY KEY, elements text", 1, "n, ''".into()),
        ("ticket", "holder bigint PRIMARY KEY, queue bigint, place bigint", 0, String::new()),
        (
            "doctor",
            "id bigint PRIMARY KEY, shift bigint, on_call bigint",
            SHIFTS * DOCTORS_PER_SHIFT,
            format!("n, n % {SHIFTS}, 1"),
        ),
        ("branch", "id bigint PRIMARY KEY, region bigint", BRANCHES, "n, n % 2".into()),
        (
            "account",
            "id bigint PRIMARY KEY, branch bigint, balance bigint",
            ACCOUNTS,
            format!("n, n % {BRANCHES}, {OPENING_BALANCE}"),
        ),
        ("transfer", "id bigint PRIMARY KEY", 0, String::new()),
        ("stock", stock, options.batch_rows, opening_stock.clone()),
        ("stock_copy", &stock_copy, options.batch_rows, opening_stock),
        ("replaced", "element bigint", 0, String::new()),
        ("counter", "id bigint PRIMARY KEY, value bigint", COUNTERS as i64, "n, 0".into()),
    ];
    let mut connection = server.connect().await?;
    for (name, columns, rows, values) in tables {
        connection.set_up(&format!("DROP TABLE IF EXISTS faults_{name}")).await?;
        connection.set_up(&format!("CREATE TABLE faults_{name} ({columns})")).await?;
        if rows > 0 {
            let numbers = format!("generate_series(0, {}) AS numbers (n)", rows - 1);
            connection
                .set_up(&format!("INSERT INTO faults_{name} SELECT {values} FROM {numbers}"))
                .await?;
        }
    }

    let mut counter_workers = Vec::new();
    for id in (0..COUNTERS).filter(|_| server.engine == Engine::Understudy) {
        let locate = format!(
            "SELECT primary_worker, fallback_worker FROM understudy.locate('faults_counter', {id})"
        );
        let rows = connection.query_text(&locate).await.map_err(BenchError::sql("locate a row"))?;
        counter_workers.extend(
            rows.iter().map(|row| [0, 1].map(|at| row.get(at).unwrap_or_default().to_owned())),
        );
    }
    let is_remote = !options.target().url.is_empty();
    Ok(Setup {
        seed: options.seed(),
        engine: server.engine,
        batch_rows: options.batch_rows,
        is_remote,
        counter_workers,
    })
}
