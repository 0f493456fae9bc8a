//! The console: what a gateway tells browsers and Prometheus.
//!
//! The page is three static files that poll three addresses. Every request but a health
//! check passes the `guard` first, which names the user, and what that user may see or stop is
//! decided as it is in SQL.

mod connections;
mod guard;
mod health;
mod metrics;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use understudy_gateway::{Access, LoginLimits, Throttle};
use understudy_sql::{Actor, Database, PastStatement, SessionReport, Signal};
use understudy_values::{SqlError, SqlState};

use crate::monitor::{Monitor, SystemStatus};
use crate::{by_machine, polling};

/// The longest-running are the ones that are listed.
const MAX_QUERIES: usize = 100;
/// Of the history, each gateway is asked for so many failed statements, so many slow ones and so
/// on.
const PAST_OF_A_CLASS: usize = 5;
const HISTORY_REFRESH: Duration = Duration::from_secs(3);
/// However many are watching, a gateway asks no more workers than this in a second.
const POLLED_PER_SECOND: u64 = 800;

pub struct Console {
    pub monitor: Arc<Monitor>,
    pub access: Option<Access>,
    pub throttle: Arc<Throttle>,
    /// Set once the council has answered.
    pub database: OnceLock<Database>,
    pub last_check: health::LastCheck,
}

type Shared = State<Arc<Console>>;
type Answer = std::result::Result<Json<Value>, (StatusCode, String)>;

pub async fn serve(listener: TcpListener, limits: LoginLimits, console: Arc<Console>) {
    let file = |kind: &'static str, text: &'static str| {
        get(move || async move { ([(CONTENT_TYPE, kind)], text) })
    };
    let routes = Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("page/index.html")))
        .route("/console.css", file("text/css; charset=utf-8", include_str!("page/console.css")))
        .route(
            "/console.js",
            file("text/javascript; charset=utf-8", include_str!("page/console.js")),
        )
        .route("/metrics", get(metrics))
        .route("/api/map", get(map))
        .route("/api/activity", get(activity))
        .route("/api/history", get(history))
        .route("/api/sessions/{pid}/plan", get(plan))
        .route("/api/sessions/{pid}/cancel", post(cancel))
        .layer(axum::middleware::from_fn_with_state(console.clone(), guard::guard))
        .route("/health", get(health::of_system))
        .route("/health/gateway", get(health::of_gateway))
        .with_state(console.clone());
    let tls = console.access.as_ref().map(|access| access.tls.clone().into());
    connections::serve(listener, limits, tls, routes).await;
}

impl Console {
    async fn system_status(&self) -> Arc<SystemStatus> {
        self.monitor.system_status(self.refresh()).await
    }

    fn refresh(&self) -> Duration {
        let workers: u64 =
            self.monitor.system.topology.machines.iter().map(|it| u64::from(it.workers)).sum();
        Duration::from_millis(workers * 1000 / POLLED_PER_SECOND)
    }
}

async fn metrics(State(console): Shared, Extension(user): Extension<Actor>) -> String {
    let (status, reports) = tokio::join!(console.system_status(), console.monitor.reports(&user));
    metrics::render(&status, reports, console.monitor.usage(&status).await)
}

async fn map(State(console): Shared) -> Json<Value> {
    let (status, topology) = (console.system_status().await, &console.monitor.system.topology);
    let usage = console.monitor.usage(&status).await;
    Json(json!({
        "name": topology.name,
        "refresh_seconds": console.refresh().as_secs_f64(),
        "undo_budget": status.system.topology.settings.undo_budget_bytes(),
        "missed_change_budget": status.system.topology.settings.missed_change_budget_bytes(),
        "clusters": status.covers(),
        "nodes": status.nodes,
        "machines": by_machine::summarize(&status.system, &status.nodes, usage),
        "healing": status.healing,
        "backup_age_seconds": polling::backup_age_seconds(&status.nodes),
    }))
}

async fn activity(State(console): Shared, Extension(user): Extension<Actor>) -> Json<Value> {
    let reports = console.monitor.reports(&user).await;
    let sessions = reports.iter().flat_map(|report| &report.sessions);
    let mut active: Vec<_> = sessions.clone().filter(|session| session.is_active()).collect();
    active.sort_by_key(|session| session.statement_began);
    let query = |session: &&SessionReport| {
        json!({
            "pid": session.process_id,
            "began": session.statement_began,
            "user": session.role.name,
            "state": session.progress(),
            "seconds": session.seconds_since(session.statement_began),
            "rows_written": session.transaction.as_ref()
                .and_then(|transaction| transaction.bulk_rows),
            "text": session.text,
            "is_own": user.acts_for(&session.role),
        })
    };
    let waits = reports.iter().map(|report| {
        let kinds =
            report.waits.by_kind().map(|(kind, histogram)| (kind, json!(histogram.buckets())));
        (report.gateway.to_string(), Value::from_iter(kinds))
    });
    Json(json!({
        "sessions": sessions.count(),
        "active": active.len(),
        "queries": Value::from_iter(active.iter().take(MAX_QUERIES).map(query)),
        "waits": Value::from_iter(waits),
    }))
}

async fn history(State(console): Shared, Extension(user): Extension<Actor>) -> Json<Value> {
    let past = console.monitor.history(&user, PAST_OF_A_CLASS).await;
    let statement = |it: &PastStatement| {
        json!({
            "pid": it.process_id,
            "began": it.began,
            "user": it.role.name,
            "seconds": it.wait.as_secs_f64(),
            "processor_seconds": it.processor_time.map(|time| time.as_secs_f64()),
            "sqlstate": it.failure.as_ref().map(|(state, _)| state.code()),
            "error": it.failure.as_ref().map(|(_, message)| message),
            "text": it.text,
            "plan": it.plan,
        })
    };
    Json(json!({
        "refresh_seconds": HISTORY_REFRESH.as_secs(),
        "statements": Value::from_iter(past.iter().take(MAX_QUERIES).map(statement)),
    }))
}

async fn plan(
    State(console): Shared,
    Extension(user): Extension<Actor>,
    Path(process_id): Path<i32>,
) -> Answer {
    console.monitor.plan_of(process_id, user).await.map(|lines| Json(json!(lines))).map_err(refusal)
}

async fn cancel(
    State(console): Shared,
    Extension(from): Extension<Actor>,
    Path(process_id): Path<i32>,
) -> Answer {
    let found = console.monitor.signal(Signal { process_id, terminates: false, from }).await;
    found.map(|found| Json(json!(found))).map_err(refusal)
}

fn refusal(error: SqlError) -> (StatusCode, String) {
    let is_denied = error.state == SqlState::INSUFFICIENT_PRIVILEGE;
    (if is_denied { StatusCode::FORBIDDEN } else { StatusCode::SERVICE_UNAVAILABLE }, error.message)
}
