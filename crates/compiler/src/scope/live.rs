//! The tables and functions that concern the running system and not the catalog.

use std::sync::Arc;

use datafusion::logical_expr::Volatility::Volatile;
use understudy_binder::ForeignFunction;
use understudy_introspection::{SystemTable, function};
use understudy_values::SqlType;

use super::Scope;
use crate::monitor::{Signal, Viewer};

impl Scope {
    /// The system tables that show more than the catalog.
    pub fn live_tables(&self) -> Vec<Arc<dyn SystemTable>> {
        let mut tables = self.services.live_system().tables(self.viewer());
        tables.push(self.advisory_table());
        tables
    }

    pub fn signal_function(&self, name: &str) -> Option<ForeignFunction> {
        let terminates = match name {
            "pg_cancel_backend" => false,
            "pg_terminate_backend" => true,
            _ => return None,
        };
        self.notes.lock().dependencies.is_single_use = true;
        let (services, viewer) = (self.services.clone(), self.viewer());
        Some(function(name, (&[SqlType::Int4], 0), SqlType::Bool, Volatile, move |arguments| {
            let process_id = arguments.integer(0).unwrap_or(0) as i32;
            services.live_system().signal(Signal { process_id, terminates, from: viewer.actor()? })
        }))
    }

    fn viewer(&self) -> Viewer {
        Viewer {
            role: self.identity.role.clone(),
            catalog: self.catalog.clone(),
            temporary_schema: self.identity.temporary_schema.clone(),
        }
    }
}
