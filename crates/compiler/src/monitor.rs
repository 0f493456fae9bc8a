//! How a statement sees beyond its own gateway, and how it stops another session.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use understudy_catalog::access::{Actor, RoleId};
use understudy_catalog::{self as catalog, Body};
use understudy_introspection::SystemTable;
use understudy_rows::TableId;
use understudy_transaction::Catalog;
use understudy_values::Result;

/// The part of a gateway that knows the other nodes, and can ask them for their status.
pub trait SystemMonitor: Send + Sync {
    fn tables(self: Arc<Self>, viewer: Viewer) -> Vec<Arc<dyn SystemTable>>;

    /// Has the session's own gateway call
    /// `Database::apply_signal`. It must answer within seconds.
    fn signal(self: Arc<Self>, signal: Signal) -> BoxFuture<'static, Result<bool>>;

    /// The bytes of one copy of each table, on the workers that answer promptly.
    fn stored_bytes(self: Arc<Self>) -> BoxFuture<'static, BTreeMap<TableId, u64>>;

    /// Adds up `Database::count_sessions` over the other
    /// gateways that answer promptly.
    fn count_sessions_elsewhere(self: Arc<Self>, role: RoleId) -> BoxFuture<'static, usize>;
}

/// The user who is reading a system table.
#[derive(Clone)]
pub struct Viewer {
    pub role: RoleId,
    pub catalog: Catalog,
    pub temporary_schema: Arc<str>,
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

    /// The schema, name and id of each table that the user may read in full.
    pub fn tables(&self) -> Result<Vec<(String, String, TableId)>> {
        let (actor, mut tables) = (self.actor()?, Vec::new());
        for relation in catalog::listed_relations(&self.catalog, &self.temporary_schema)? {
            if let Body::Table(table) = relation.body
                && actor.sees_all_of(&self.catalog, relation.oid)?
            {
                tables.push((relation.schema, relation.name, table.id));
            }
        }
        Ok(tables)
    }
}

/// What a statement may ask of the running system. The gateway's list of sessions implements it.
pub trait LiveSystem: Send + Sync {
    /// The system tables that show sessions, locks and nodes.
    fn tables(&self, viewer: Viewer) -> Vec<Arc<dyn SystemTable>>;

    /// See [`SystemMonitor::stored_bytes`].
    fn stored_bytes(&self) -> Option<BTreeMap<TableId, u64>>;

    /// Stops a session on any gateway, and returns whether there was such a session.
    fn signal(&self, signal: Signal) -> Result<bool>;
}
