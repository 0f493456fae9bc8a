//! A supervisor's answer to new machines, on its machine's first port while no node has that.
//!
//! Once nodes have moved, a topology no longer says which ports they have. A machine that refused
//! connections on the first would seem to run nothing, and its system not to exist.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use understudy_host::{Service, real};

use crate::admin::{self, Reply, Request};
use crate::error::Result;
use crate::predecessor;
use crate::system::System;

/// The node that had the port may still be dying.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub async fn keep(mut latest: watch::Receiver<System>) {
    let is_vacant = |system: &System| {
        system.local_seats().iter().all(|seat| seat.port != system.machine.node_port)
    };
    while latest.wait_for(is_vacant).await.is_ok() {
        let answering = answer(latest.clone());
        tokio::select! {
            _ = answering => sleep(RETRY_PAUSE).await,
            () = async { _ = latest.wait_for(|system| !is_vacant(system)).await } => {}
        }
    }
}

async fn answer(latest: watch::Receiver<System>) -> Result<()> {
    let system = latest.borrow().clone();
    let socket =
        predecessor::listen(&system.machine.node_address(system.machine.node_port)).await?;
    let (host, accepting) = real::listening_operator(&system.directory, system.peers()?, socket)?;
    host.serve(Service::Admin, move |_, request| {
        let system = latest.borrow().clone();
        async move {
            match request {
                Request::Whereabouts => admin::whereabouts(move || system).await,
                _ => Reply::Nothing,
            }
        }
    });
    accepting.await;
    Ok(())
}
