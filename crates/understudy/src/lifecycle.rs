//! What an operator may ask of any node's process: to stop, to start again, or to take note of a
//! new machine.

use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use understudy_host::real::AddressBook;
use understudy_placement::NodeId;

use crate::error::{Context, Result};
use crate::system::System;
use crate::topology::Machine;

/// How long a node that has agreed to leave waits for a sign that the operator heard it agree.
const FAREWELL_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Departure {
    /// Ends with success, which tells the supervisor not to launch it again.
    Stop,
    /// Becomes a new process of the installed program, if that will do. It needs no supervisor.
    Restart,
}

pub struct Lifecycle {
    /// As it was when this process started.
    pub system: System,
    node: NodeId,
    pub addresses: AddressBook,
    departing: AtomicBool,
    farewell: Notify,
}

impl Lifecycle {
    pub fn new(system: &System, node: NodeId) -> Result<Arc<Lifecycle>> {
        let (addresses, departing) = (system.peers()?.into(), AtomicBool::new(false));
        Ok(Arc::new(Lifecycle {
            system: system.clone(),
            node,
            addresses,
            departing,
            farewell: Notify::new(),
        }))
    }

    /// The operator asks only after hearing the node agree, so this is the sign that lets it go.
    pub fn is_departing(&self) -> bool {
        let departing = self.departing.load(Relaxed);
        if departing {
            self.farewell.notify_one();
        }
        departing
    }

    pub fn depart_soon(self: Arc<Self>, departure: Departure) {
        tracing::info!(?departure, "leaving, as an operator asked");
        self.departing.store(true, Relaxed);
        tokio::spawn(async move {
            _ = tokio::time::timeout(FAREWELL_LIMIT, self.farewell.notified()).await;
            if departure == Departure::Stop {
                std::process::exit(0);
            }
            let command = self.system.node_command(self.node);
            let failed: Result<()> =
                command.and_then(|mut it| Err(it.exec()).doing("run the program again"));
            tracing::error!(?failed, "cannot restart");
            std::process::exit(1);
        });
    }

    pub fn adopt(&self, machines: Vec<Machine>) -> Result<()> {
        let mut system = self.system.with_machines(machines)?;
        // Settings that were saved since this process started must not be undone.
        system.topology.settings = System::open(&system.directory)?.topology.settings;
        let peers = system.peers()?;
        system.save()?;
        self.addresses.replace(peers);
        tracing::info!("took the machines' addresses from a new topology");
        Ok(())
    }
}
