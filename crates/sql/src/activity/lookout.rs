//! How a statement sees beyond its own gateway, and how it stops another.

use std::sync::Arc;

use datafusion::logical_expr::Volatility::Volatile;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Handle, RuntimeFlavor};
use understudy_dialect::{ForeignFunction, Result, SqlError, SqlState, SqlType};
use understudy_introspection::{SystemTable, function};
use understudy_rows::TableId;
use understudy_transaction::Catalog;

use super::gateway_of;
use crate::Database;
use crate::access::{Actor, Object, Privileges, RoleId};
use crate::catalog::{self, Body, Scope};

/// Whoever knows the other nodes, and can ask them.
pub trait Lookout: Send + Sync {
    fn tables(self: Arc<Self>, viewer: Viewer) -> Vec<Arc<dyn SystemTable>>;

    /// Has the session's own gateway call [`Database::obey`]. It must answer within seconds.
    fn signal(self: Arc<Self>, signal: Signal) -> BoxFuture<'static, Result<bool>>;

    /// Adds up [`Database::count_sessions`] over the other gateways that answer promptly.
    fn count_sessions_elsewhere(self: Arc<Self>, role: RoleId) -> BoxFuture<'static, usize>;
}

/// The user who is reading a system table.
#[derive(Clone)]
pub struct Viewer {
    role: RoleId,
    catalog: Catalog,
}

#[derive(Serialize, Deserialize)]
pub struct Signal {
    pub process_id: i32,
    /// Ends the session, and not just its statement.
    pub terminates: bool,
    pub from: Actor,
}

impl Viewer {
    pub fn actor(&self) -> Result<Actor> {
        Actor::of(&self.catalog, &self.role)
    }

    /// The schema, name and id of each table that the user may read.
    pub fn tables(&self) -> Result<Vec<(String, String, TableId)>> {
        let (actor, mut tables) = (self.actor()?, Vec::new());
        for relation in catalog::relations(&self.catalog)? {
            if let Body::Table(table) = relation.body
                && actor
                    .holds(&Object::Relation(relation.oid).rights(&self.catalog)?)
                    .include(Privileges::SELECT)
            {
                tables.push((relation.schema, relation.name, table.id));
            }
        }
        Ok(tables)
    }
}

impl Database {
    /// Whether there is such a session here.
    pub fn obey(&self, Signal { process_id, terminates, from }: Signal) -> Result<bool> {
        let Some(activity) = self.activity(process_id) else { return Ok(false) };
        if !from.acts_for(&activity.identity.role) || (activity.identity.is_superuser && !from.is_superuser) {
            return Err(
                SqlState::INSUFFICIENT_PRIVILEGE.error("permission denied to stop another user's session")
            );
        }
        tracing::info!(process_id, terminates, "a session is told to stop");
        if terminates {
            activity.termination.cancel()
        } else {
            activity.interrupt.cancel()
        }
        Ok(true)
    }

    /// A function cannot await, so for another gateway's session this holds up its thread for a round trip.
    fn send(&self, signal: Signal) -> Result<bool> {
        let is_elsewhere =
            gateway_of(signal.process_id).is_some_and(|gateway| self.host().node != gateway.into());
        let Some(lookout) = self.lookout().filter(|_| is_elsewhere) else { return self.obey(signal) };
        let (sender, receiver) = std::sync::mpsc::channel();
        let wait = || {
            self.host().spawn(async move { drop(sender.send(lookout.signal(signal).await)) });
            receiver.recv().map_err(SqlError::internal)?
        };
        match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
            Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(wait),
            _ => wait(),
        }
    }
}

impl Scope {
    /// The system tables that show more than the catalog.
    pub fn live_tables(&self) -> Vec<Arc<dyn SystemTable>> {
        self.database.lookout().map(|lookout| lookout.tables(self.viewer())).unwrap_or_default()
    }

    pub fn signal_function(&self, name: &str) -> Option<ForeignFunction> {
        let terminates = match name {
            "pg_cancel_backend" => false,
            "pg_terminate_backend" => true,
            _ => return None,
        };
        self.notes.lock().dependencies.is_momentary = true;
        let (database, viewer) = (self.database.clone(), self.viewer());
        Some(function(name, (&[SqlType::Int4], 0), SqlType::Bool, Volatile, move |arguments| {
            let process_id = arguments.integer(0).unwrap_or(0) as i32;
            database.send(Signal { process_id, terminates, from: viewer.actor()? })
        }))
    }

    fn viewer(&self) -> Viewer {
        Viewer { role: self.identity.role.clone(), catalog: self.catalog.clone() }
    }
}
