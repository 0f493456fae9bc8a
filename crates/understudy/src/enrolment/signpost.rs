//! A supervisor's answer to new machines, on its machine's first port while no node has that.
//!
//! Once nodes have moved, a topology no longer says which ports they have. A machine that refused
//! connections on the first would seem to run nothing, and its system not to exist. A machine that
//! has no nodes answers `restart` there too.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use understudy_host::real::{self, Peers};
use understudy_host::{Host, Service};
use understudy_placement::NodeId;

use crate::admin::{self, Reply, Request};
use crate::error::Result;
use crate::predecessor;
use crate::reconfiguration::Unedited;
use crate::system::System;

/// The node that had the port may still be dying.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A host to which [`NodeId::Operator`] is whatever listens at `address`.
pub fn caller_of(system: &System, peers: &Peers, address: String) -> Result<Host> {
    let addresses = Arc::new([(NodeId::Operator, address)].into());
    Ok(real::operator(&system.directory, Peers { addresses, ..peers.clone() })?)
}

pub async fn keep(mut latest: watch::Receiver<System>, unedited: Unedited) {
    let is_vacant = |system: &System| {
        system.local_seats().iter().all(|seat| seat.port != system.machine.node_port)
    };
    while latest.wait_for(is_vacant).await.is_ok() {
        let answering = answer(latest.clone(), unedited.clone());
        tokio::select! {
            _ = answering => sleep(RETRY_PAUSE).await,
            () = async { _ = latest.wait_for(|system| !is_vacant(system)).await } => {}
        }
    }
}

async fn answer(latest: watch::Receiver<System>, unedited: Unedited) -> Result<()> {
    let system = latest.borrow().clone();
    let socket =
        predecessor::listen(&system.machine.node_address(system.machine.node_port)).await?;
    let (host, accepting) = real::listening_operator(&system.directory, system.peers()?, socket)?;
    host.serve(Service::Admin, move |_, request| {
        let (system, unedited) = (latest.borrow().clone(), unedited.clone());
        async move {
            match request {
                Request::Whereabouts => admin::whereabouts(move || system).await,
                Request::PendingChanges => {
                    Reply::PendingChanges(admin::blocking(move || unedited.pending(system)).await)
                }
                Request::SaveChanges(changes) => {
                    Reply::Done(admin::blocking(move || unedited.save(&system, &changes)).await)
                }
                _ => Reply::Nothing,
            }
        }
    });
    accepting.await;
    Ok(())
}
