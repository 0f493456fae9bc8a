//! What the council keeps on disk, and how its earlier formats are read.
//!
//! A member's file holds its snapshot and the commands since then. After an upgrade the members
//! replay old commands from different snapshots, so what a released command does must never change.
//! The catalog's values keep their own formats, and are read by the SQL layer.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Deserializer};
use understudy_formats::{Format, changed_in};
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use crate::member::image::{Frame, Image, Record};
use crate::seats::Seats;
use crate::state::{Backdated, Kept, Mark, Packed, Resource, Scale, State};

understudy_formats::stored_types! {
    "frame" => Frame,
    "image" => Image,
    "record" => Record,
    "state" => State,
    "mark" => Mark,
    "seats" => Seats,
    "past-times" => crate::PastTimes,
}

pub fn scale<'de, D: Deserializer<'de>>(from: D) -> Result<Scale, D::Error> {
    changed_in(Format(9), from, Scale::Uneven)
}

/// For what the history keeps for incremental backups.
pub fn absent_before_holds<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    changed_in(Format(10), from, |()| T::default())
}

/// An earlier hold made no more room for former tables.
pub fn former_bytes<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    changed_in(Format(11), from, |()| 0)
}

/// For what came with the history's room, which a leader sets after the upgrade.
pub fn absent_before_room<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    changed_in(Format(12), from, |()| T::default())
}

pub fn kept<'de, D: Deserializer<'de>>(from: D) -> Result<Kept, D::Error> {
    changed_in(Format(12), from, Kept::Whole)
}

pub fn packed<'de, D: Deserializer<'de>>(from: D) -> Result<VecDeque<Packed>, D::Error> {
    changed_in(Format(12), from, |old: VecDeque<crate::Superseded>| {
        old.into_iter().map(Packed::from).collect()
    })
}

pub fn backdated<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Backdated>, D::Error> {
    let convert = |(table, undecided)| Backdated { table, undecided, is_overtaken: false };
    changed_in(Format(9), from, |old: Vec<(TableId, Range<Timestamp>)>| {
        old.into_iter().map(convert).collect()
    })
}

pub fn replaced<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<(Resource, Timestamp)>, D::Error> {
    changed_in(Format(10), from, |()| Vec::new())
}

pub fn answered_after<'de, D: Deserializer<'de>>(from: D) -> Result<Option<(i64, i64)>, D::Error> {
    changed_in(Format(9), from, |()| None)
}

/// For the accounts of salvages.
pub fn absent_before_rewinds<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    changed_in(Format(12), from, |()| T::default())
}
