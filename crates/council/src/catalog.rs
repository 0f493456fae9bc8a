//! The catalog.
#![allow(unused_variables, clippy::todo)]

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_rows::TableId;

/// Counts the changes to the catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CatalogVersion(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogEntry {
    pub value: Bytes,
    /// The stored rows that this entry keeps alive. Workers drop them once no snapshot can see any entry
    /// that owns them.
    pub table: Option<TableId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChange {
    pub key: String,
    /// `None` removes the entry.
    pub entry: Option<CatalogEntry>,
}

/// The catalog as of one timestamp. Immutable, and cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct CatalogView {}

impl CatalogView {
    pub fn get(&self, key: &str) -> Option<&CatalogEntry> {
        todo!()
    }

    /// The entries whose keys start with `prefix`, in the order of their keys.
    pub fn scan<'v>(&'v self, prefix: &'v str) -> impl Iterator<Item = (&'v str, &'v CatalogEntry)> {
        std::iter::empty()
    }

    /// Two views of equal version hold the same entries, so this can key a cache.
    pub fn version(&self) -> CatalogVersion {
        todo!()
    }
}
