//! The console: what a gateway tells browsers and Prometheus.

mod metrics;

use std::sync::Arc;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use tokio::net::TcpListener;
use understudy_host::Host;

use crate::error::{Context, Result};
use crate::survey::{Survey, Surveyor};
use crate::system::System;

pub async fn serve(listener: TcpListener, system: System, host: Host) -> Result<()> {
    let routes = Router::new().route("/", get(status)).route("/metrics", get(metrics));
    axum::serve(listener, routes.with_state(Arc::new(Surveyor::new(&system, host)?)))
        .await
        .doing("serve the console")
}

async fn status(State(surveyor): State<Arc<Surveyor>>) -> Json<Survey> {
    Json(surveyor.everything().await)
}

async fn metrics(State(surveyor): State<Arc<Surveyor>>) -> String {
    metrics::render(&surveyor.everything().await)
}
