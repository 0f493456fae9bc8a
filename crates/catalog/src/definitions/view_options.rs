//! The options of a view, which have a catalog entry of their own.

use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_transaction::{CatalogEntry, Transaction};
use understudy_values::Result;

use super::objects::Oid;
use super::{Entries, describe};

/// What `CREATE VIEW .. WITH` sets. `None` is false, and is not listed in `pg_class`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewOptions {
    pub security_barrier: Option<bool>,
    /// The view reads with the privileges of the session's user, and not of its owner.
    pub security_invoker: Option<bool>,
}

impl ViewOptions {
    pub fn key(view: Oid) -> String {
        format!("options/{}", view.0)
    }

    pub fn view_in_key(key: &str) -> Option<Oid> {
        key.strip_prefix("options/")?.parse().ok().map(Oid)
    }

    pub fn of(catalog: &impl Entries, view: Oid) -> Result<ViewOptions> {
        Ok(catalog.decoded(ViewOptions::key(view))?.unwrap_or_default())
    }

    /// Storing the default removes the entry, as dropping the view must.
    pub fn store(self, transaction: &mut Transaction, view: Oid) {
        let key = ViewOptions::key(view);
        if self != ViewOptions::default() {
            let entry = CatalogEntry { value: Encoded::of(&self), table: None };
            describe(transaction, view, key, Some(entry));
        } else if transaction.catalog().get(&key).is_some() {
            describe(transaction, view, key, None);
        }
    }

    /// Sets options by name. A value of `None` resets one.
    pub fn with(mut self, changes: &[(String, Option<bool>)]) -> Result<ViewOptions> {
        for (name, value) in changes {
            match name.as_str() {
                "security_barrier" => self.security_barrier = *value,
                "security_invoker" => self.security_invoker = *value,
                _ => {
                    return Err(understudy_values::SqlError::invalid_parameter(format!(
                        "unrecognized parameter \"{name}\""
                    )));
                }
            }
        }
        Ok(self)
    }

    pub fn shown(self) -> Vec<String> {
        let options = [
            ("security_barrier", self.security_barrier),
            ("security_invoker", self.security_invoker),
        ];
        options.into_iter().filter_map(|(name, value)| Some(format!("{name}={}", value?))).collect()
    }
}
