//! What the names of tables meant when a function was made with `RETURN`.
//!
//! As in PostgreSQL, such a body follows its tables and columns through renames, as a view does. A
//! body that is a string has no such entry, and its names are looked up at each call.

use serde::{Deserialize, Serialize};
use understudy_dialect::Result;
use understudy_host::codec;
use understudy_transaction::{CatalogEntry, Transaction};

use super::{Binding, Entries, Oid};

#[derive(Default, Serialize, Deserialize)]
pub struct FunctionReads(pub Vec<Binding>);

impl FunctionReads {
    fn key(function: Oid) -> String {
        format!("reads/{}", function.0)
    }

    pub fn of(catalog: &impl Entries, function: Oid) -> Result<FunctionReads> {
        Ok(catalog.decoded(FunctionReads::key(function))?.unwrap_or_default())
    }

    /// Storing none removes the entry, as dropping the function must.
    pub fn store(self, transaction: &mut Transaction, function: Oid) {
        let key = FunctionReads::key(function);
        if !self.0.is_empty() {
            let entry = CatalogEntry { value: codec::encode(&self), table: None };
            transaction.change_catalog(key, Some(entry));
        } else if transaction.catalog().get(&key).is_some() {
            transaction.change_catalog(key, None);
        }
    }
}
