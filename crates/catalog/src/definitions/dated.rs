//! Lists whose items each know when they were committed, which `AS OF` compares with its time.
//!
//! A transaction does not know its own timestamp. So it marks the items that it adds, and the
//! council [writes the timestamp](CatalogChange::DATED) at the front of the entry. The timestamps
//! mean nothing to another system, so a backup leaves these entries out.

use serde::{Deserialize, Serialize};
use understudy_council::CatalogChange;
use understudy_formats::{Encoded, Stored};
use understudy_placement::Timestamp;
use understudy_transaction::{Audience, CatalogEntry, Transaction};
use understudy_values::Result;

use super::{Entries, decode};

/// The date of an item that has yet to be committed.
pub const UNCOMMITTED: Timestamp = Timestamp(u64::MAX);

pub struct Dated<T> {
    key: String,
    pub items: Vec<(T, Timestamp)>,
}

/// What its entry holds. The date is that of the items that were [`UNCOMMITTED`] when it was
/// written.
#[derive(Serialize, Deserialize)]
pub struct DatedEntry<T> {
    date: [u8; 8],
    items: Vec<Item<T>>,
}

/// An outline could not reach the date in a tuple without making up a valid `T`.
#[derive(Serialize, Deserialize)]
struct Item<T> {
    item: T,
    marked: Timestamp,
}

impl<T> Dated<T>
where
    DatedEntry<T>: Stored,
{
    /// The list that belongs with the entry `subject`. It is empty unless something was stored.
    pub fn of(catalog: &impl Entries, subject: &str) -> Result<Dated<T>> {
        let key = key_for(subject);
        let Some(value) = catalog.read(key.clone()) else {
            return Ok(Dated { key, items: Vec::new() });
        };
        let DatedEntry::<T> { date, items } = decode(&value)?;
        let dated = |Item { item, marked }| match marked {
            UNCOMMITTED => (item, Timestamp(u64::from_le_bytes(date))),
            _ => (item, marked),
        };
        Ok(Dated { key, items: items.into_iter().map(dated).collect() })
    }

    pub fn store(self, transaction: &mut Transaction) {
        let items = self.items.into_iter().map(|(item, marked)| Item { item, marked }).collect();
        let entry = DatedEntry { date: UNCOMMITTED.0.to_le_bytes(), items };
        set(transaction, self.key, (!entry.items.is_empty()).then(|| Encoded::of(&entry)));
    }
}

/// Removes the list that belongs with the entry `subject`.
pub fn forget_dates(transaction: &mut Transaction, subject: &str) {
    set(transaction, key_for(subject), None);
}

fn key_for(subject: &str) -> String {
    format!("{}{subject}", CatalogChange::DATED)
}

fn set(transaction: &mut Transaction, key: String, value: Option<Encoded>) {
    if value.is_some() || transaction.catalog().peek(&key).is_some() {
        let entry = value.map(|value| CatalogEntry { value, table: None });
        transaction.change_catalog_for(Audience::Users, key, entry);
    }
}
