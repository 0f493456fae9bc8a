//! What the catalog's entries hold, and how their earlier formats are read.
//!
//! An entry keeps the format in which it was written, in the council and in backups, until a
//! statement next changes it.

use bytes::Bytes;
use serde::{Deserialize, Deserializer};
use understudy_formats::{Encoded, Format, changed_in};
use understudy_rows::{ColumnId, Spread};
use understudy_syntax::{KeyOrder, Privileges};

use crate::access::{Grant, Link, Rights, Role, RoleSettings, RowSecurity};
use crate::advisory::Claims;
use crate::definitions::{
    AddedWith, Conversion, Copying, DatedEntry, FunctionReads, Oid, Relation, Rewind, TimeOfRows,
    ViewOptions, oid_in_key,
};
use crate::sequences::Origin;

understudy_formats::stored_types! {
    "oid" => Oid,
    "relation" => Relation,
    "view-options" => ViewOptions,
    "function-reads" => FunctionReads,
    "counter" => Origin,
    "role" => Role,
    "role-settings" => RoleSettings,
    "rights" => Rights,
    "dated-links" => DatedEntry<Link>,
    "dated-conversions" => DatedEntry<Conversion>,
    "time-of-rows" => TimeOfRows,
    "row-security" => RowSecurity,
    "dated-copyings" => DatedEntry<Copying>,
    "dated-rewinds" => DatedEntry<Rewind>,
    "advisory-claims" => Claims,
}

/// For a field whose default means what its absence did.
pub fn new_in_format_9<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    changed_in(Format(9), from, |()| T::default())
}

/// Only owners could grant, and only on whole objects.
pub fn grants<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Grant>, D::Error> {
    changed_in(Format(9), from, |old: Vec<(Oid, Privileges)>| {
        old.into_iter().map(|(to, privileges)| Grant::of_owner(to, privileges)).collect()
    })
}

pub fn spread<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Spread>, D::Error> {
    changed_in(Format(5), from, |()| None)
}

pub fn added_with<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<(ColumnId, AddedWith)>, D::Error> {
    changed_in(Format(8), from, |()| Vec::new())
}

pub fn is_incremental<'de, D: Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
    changed_in(Format(9), from, |()| false)
}

pub fn key_orders<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<KeyOrder>, D::Error> {
    changed_in(Format(12), from, |()| Vec::new())
}

/// Backups of formats 3, 5 and 8 do not say which they are. They differ only in how many fields end
/// a table's entry, so just one of the three reads such an entry to its last byte. Returns `None`
/// if none does.
pub fn entry_of_unnumbered_backup(key: &str, bytes: Bytes) -> Option<Encoded> {
    let mut readings =
        [8, 5, 3].map(|it| Encoded::in_format(Format(it), bytes.clone())).into_iter();
    readings.find(|entry| oid_in_key(key).is_none() || entry.decode::<Relation>().is_ok())
}
