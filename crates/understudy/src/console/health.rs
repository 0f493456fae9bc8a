//! The two health checks. They need no password, so neither may be able to keep the nodes busy.

use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;

use super::Shared;

const MIN_REFRESH: Duration = Duration::from_secs(1);

/// When the council was last asked, and whether a majority answered.
#[derive(Default)]
pub struct LastCheck(tokio::sync::Mutex<Option<(Instant, bool)>>);

/// For alerts: whether all rows are served.
pub async fn of_system(State(console): Shared) -> (StatusCode, &'static str) {
    let status = console.monitor.system_status(console.refresh().max(MIN_REFRESH)).await;
    verdict(console.database.get().is_some() && console.monitor.outages(&status).await.is_empty())
}

/// For load balancers: whether this gateway is of use. Rows that it refuses, every other would too,
/// so no worker is asked. A balancer takes a slow answer for a failure, and would drop every
/// gateway if each waited for the same silent node.
pub async fn of_gateway(State(console): Shared) -> (StatusCode, &'static str) {
    let Some(database) = console.database.get() else { return verdict(false) };
    let asked = Instant::now();
    let mut last = console.last_check.0.lock().await;
    if let Some((_, has_majority)) = last.filter(|(when, _)| *when + MIN_REFRESH >= asked) {
        return verdict(has_majority);
    }
    let began = Instant::now();
    verdict(last.insert((began, database.council().reaches_majority().await)).1)
}

fn verdict(is_healthy: bool) -> (StatusCode, &'static str) {
    match is_healthy {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "unavailable\n"),
    }
}
