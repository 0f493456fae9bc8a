//! What the names of tables meant when a function was made with `RETURN`.
//!
//! As in PostgreSQL, such a body follows its tables and columns through renames, as a view does. A
//! body that is a string has no such entry, and its names are looked up at each call.
//!
//! The function also has a view's pointers from what it reads, which keep that from being dropped.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_transaction::{CatalogEntry, Transaction};
use understudy_values::Result;

use super::{Binding, Entries, Oid, uses_prefix};

#[derive(Default, Serialize, Deserialize)]
pub struct FunctionReads(pub Vec<Binding>);

impl FunctionReads {
    fn key(function: Oid) -> String {
        format!("reads/{}", function.0)
    }

    pub fn function_in_key(key: &str) -> Option<Oid> {
        key.strip_prefix("reads/")?.parse().ok().map(Oid)
    }

    pub fn of(catalog: &impl Entries, function: Oid) -> Result<FunctionReads> {
        Ok(catalog.decoded(FunctionReads::key(function))?.unwrap_or_default())
    }

    /// Storing none removes the entry and its pointers, as dropping the function must.
    pub fn store(self, transaction: &mut Transaction, function: Oid) -> Result<()> {
        let key = FunctionReads::key(function);
        transaction.catalog().rely_on(&key);
        transaction.note_redirection(&key);
        let old = FunctionReads::of(transaction.catalog(), function)?;
        let pointers = self.pointers(function);
        for stale in old.pointers(function).difference(&pointers) {
            transaction.change_catalog(stale.clone(), None);
        }
        for pointer in pointers {
            let entry = CatalogEntry { value: Encoded::default(), table: None };
            transaction.change_catalog(pointer, Some(entry));
        }
        if !self.0.is_empty() {
            let entry = CatalogEntry { value: Encoded::of(&self), table: None };
            transaction.change_catalog(key, Some(entry));
        } else if !old.0.is_empty() {
            transaction.change_catalog(key, None);
        }
        Ok(())
    }

    fn pointers(&self, function: Oid) -> BTreeSet<String> {
        self.0.iter().map(|read| format!("{}{}", uses_prefix(read.oid), function.0)).collect()
    }
}
