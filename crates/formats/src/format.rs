//! The number of a format, and the one way in which a decoder learns it.

use std::cell::Cell;
use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::DecodeError;

/// Numbers the encodings of all that is stored. Messages between nodes are numbered apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Format(pub u32);

thread_local! {
    /// Serde gives a decoder no context, so the format is kept here for the length of one call.
    static BEING_READ: Cell<Format> = const { Cell::new(Format::CURRENT) };
}

impl Format {
    /// What this program writes. The first change to a stored type after a release raises it.
    pub const CURRENT: Format = Format(12);
    /// The oldest whose directories open in place. Backups go further back.
    pub const OLDEST: Format = Format(8);

    /// Fails unless this program can open a node's files of this format.
    pub fn check(self) -> Result<Format, DecodeError> {
        let is_known = (Format::OLDEST..=Format::CURRENT).contains(&self);
        if is_known { Ok(self) } else { Err(DecodeError::Format(self)) }
    }

    /// Decodes all of `bytes`, which were written in this format.
    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, DecodeError> {
        match self.decode_first(bytes)? {
            (value, []) => Ok(value),
            (_, rest) => Err(DecodeError::LeftOver(rest.len())),
        }
    }

    /// Decodes the value at the front of `bytes`, and gives what follows it too.
    pub fn decode_first<T: DeserializeOwned>(
        self,
        bytes: &[u8],
    ) -> Result<(T, &[u8]), DecodeError> {
        if self > Format::CURRENT {
            return Err(DecodeError::Format(self));
        }
        Ok(self.reading(|| postcard::take_from_bytes(bytes))?)
    }

    pub(crate) fn reading<T>(self, read: impl FnOnce() -> T) -> T {
        struct Restore(Format);
        impl Drop for Restore {
            fn drop(&mut self) {
                BEING_READ.set(self.0);
            }
        }
        let _restore = Restore(BEING_READ.replace(self));
        read()
    }
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Decodes a field that has had its present type since `format`. Earlier bytes hold an `Old` in its
/// place, which is `()` if the field was added then.
///
/// `convert` must depend on nothing but its argument, since each copy of a slice and each member of
/// the council converts for itself, and they must agree.
pub fn changed_in<'de, D: Deserializer<'de>, Old: Deserialize<'de>, New: Deserialize<'de>>(
    format: Format,
    from: D,
    convert: impl FnOnce(Old) -> New,
) -> Result<New, D::Error> {
    match BEING_READ.get() < format {
        true => Old::deserialize(from).map(convert),
        false => New::deserialize(from),
    }
}

/// Decodes a field that gives the format of bytes which are decoded later. Before format 9 there
/// were no such fields, and those bytes had the format that is being read.
pub fn being_read<'de, D: Deserializer<'de>>(from: D) -> Result<Format, D::Error> {
    changed_in(Format(9), from, |()| BEING_READ.get())
}
