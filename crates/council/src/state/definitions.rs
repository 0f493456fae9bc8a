//! Past entries of the catalog, kept so that a definition which has not changed is kept only once.
//!
//! A statement such as `TRUNCATE` changes nothing in a table's entry but the id of its rows. The
//! council never looks inside a value, so it keeps the bytes in which one differs from a *base*,
//! which is an earlier value of the same key. A base stays for as long as anything refers to it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_rows::TableId;

use crate::CatalogEntry;

/// Roughly what a past entry takes in memory, with its key, beside its value. So does a base.
const OVERHEAD_BYTES: u64 = 192;
/// A value that differs from the base in more than this fraction of its bytes is the next base.
const MAX_PATCH_FRACTION: usize = 8;

/// A past entry, of which the [`Definitions`] that made it may have most.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Kept {
    Whole(CatalogEntry),
    /// The first `head` bytes of the base, then `middle`, and then its last `tail` bytes.
    Patched {
        base: u64,
        head: u32,
        middle: Bytes,
        tail: u32,
        table: TableId,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Definitions {
    bases: BTreeMap<u64, Base>,
    /// The newest base of each key.
    newest: BTreeMap<String, u64>,
    /// How many bases there have ever been.
    made: u64,
    /// The memory of the bases, and of all that has been kept and not released.
    pub bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Base {
    key: String,
    value: Encoded,
    users: u64,
}

impl Base {
    fn bytes(&self) -> u64 {
        OVERHEAD_BYTES + self.value.bytes().len() as u64
    }

    /// How many bytes `value` has in common with it at the start and at the end, if that is enough.
    fn common_ends(&self, value: &Encoded) -> Option<(usize, usize)> {
        let (base, bytes) = (self.value.bytes(), value.bytes());
        let head = base.iter().zip(bytes).take_while(|(one, other)| one == other).count();
        let backwards = base[head..].iter().rev().zip(bytes[head..].iter().rev());
        let tail = backwards.take_while(|(one, other)| one == other).count();
        let is_close = bytes.len() - head - tail <= bytes.len() / MAX_PATCH_FRACTION;
        (is_close && self.value.format() == value.format()).then_some((head, tail))
    }
}

impl Kept {
    /// The length of the entry's value.
    pub fn len(&self) -> usize {
        match self {
            Kept::Whole(entry) => entry.value.bytes().len(),
            Kept::Patched { head, middle, tail, .. } => {
                *head as usize + middle.len() + *tail as usize
            }
        }
    }

    fn own_bytes(&self) -> u64 {
        OVERHEAD_BYTES
            + match self {
                Kept::Whole(_) => self.len(),
                Kept::Patched { middle, .. } => middle.len(),
            } as u64
    }
}

impl Definitions {
    /// Only the entries of tables change often enough to be worth a base.
    pub fn keep(&mut self, key: &str, entry: CatalogEntry) -> Kept {
        let kept = match entry.table.filter(|_| !entry.value.bytes().is_empty()) {
            Some(table) => self.patch(key, &entry.value, table),
            None => Kept::Whole(entry),
        };
        self.bytes += kept.own_bytes();
        kept
    }

    fn patch(&mut self, key: &str, value: &Encoded, table: TableId) -> Kept {
        let close = |&number: &u64| Some((number, self.bases.get(&number)?.common_ends(value)?));
        let (base, (head, tail)) = self.newest.get(key).and_then(close).unwrap_or_else(|| {
            let base = Base { key: key.to_owned(), value: value.clone(), users: 0 };
            (self.bytes, self.made) = (self.bytes + base.bytes(), self.made + 1);
            self.bases.insert(self.made, base);
            self.newest.insert(key.to_owned(), self.made);
            (self.made, (value.bytes().len(), 0))
        });
        self.bases.entry(base).and_modify(|it| it.users += 1);
        // A slice would keep the whole value alive.
        let middle = Bytes::copy_from_slice(&value.bytes()[head..value.bytes().len() - tail]);
        Kept::Patched { base, head: head as u32, middle, tail: tail as u32, table }
    }

    pub fn release(&mut self, kept: &Kept) {
        self.bytes -= kept.own_bytes();
        let Kept::Patched { base: number, .. } = kept else { return };
        let base = self.bases.get_mut(number).expect("a base outlives its users");
        base.users -= 1;
        if base.users == 0 {
            self.bytes -= base.bytes();
            if self.newest.get(&base.key) == Some(number) {
                self.newest.remove(&base.key);
            }
            self.bases.remove(number);
        }
    }

    /// The entry as it was given to [`keep`](Self::keep).
    pub fn entry(definitions: Option<&Definitions>, kept: &Kept) -> CatalogEntry {
        match *kept {
            Kept::Whole(ref entry) => entry.clone(),
            Kept::Patched { base, head, ref middle, tail, table } => {
                let base = &definitions.expect("only they make patches").bases[&base].value;
                let (bytes, from) = (base.bytes(), base.bytes().len() - tail as usize);
                let whole = [&bytes[..head as usize], middle, &bytes[from..]].concat();
                let value = Encoded::in_format(base.format(), whole.into());
                CatalogEntry { value, table: Some(table) }
            }
        }
    }

    /// Its part of [`bytes`](Self::bytes), with an equal share of its base.
    pub fn share_of(&self, kept: &Kept) -> u64 {
        let Kept::Patched { base, .. } = kept else { return kept.own_bytes() };
        kept.own_bytes() + self.bases[base].bytes().div_ceil(self.bases[base].users)
    }

    /// Just enough to give the [entries](Self::entry) of these.
    pub fn excerpt<'k>(&self, all: impl Iterator<Item = &'k Kept>) -> Definitions {
        let mut excerpt = Definitions::default();
        for kept in all {
            if let Kept::Patched { base, .. } = kept {
                excerpt.bases.entry(*base).or_insert_with(|| self.bases[base].clone());
            }
        }
        excerpt
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_values_come_back_as_they_were_and_leave_nothing_behind() {
        let mut state = 1_u64;
        let mut roll = |below: usize| {
            state = xxhash_rust::xxh3::xxh3_64(&state.to_le_bytes());
            state as usize % below
        };
        let (mut definitions, mut all) = (Definitions::default(), Vec::new());
        // With only two letters, the common ends of two values often overlap.
        let (mut values, mut patches) = ([vec![0_u8; 60], vec![1; 3]], 0);
        for nth in 0..5_000 {
            let key = roll(2);
            let (value, at) = (&mut values[key], roll(100));
            let changed = at.min(value.len())..(at + roll(3)).min(value.len());
            value.splice(changed, Vec::from_iter((0..roll(3)).map(|_| roll(2) as u8)));
            let table = (roll(9) > 0).then_some(TableId(nth));
            let entry = CatalogEntry { value: value.clone().into(), table };
            let kept = definitions.keep(&key.to_string(), entry.clone());
            patches += u32::from(matches!(kept, Kept::Patched { tail: 1.., .. }));
            all.push((kept, entry));
            while all.len() > if nth < 4_999 { 20 } else { 0 } {
                let (kept, entry) = all.swap_remove(roll(all.len()));
                assert_eq!(Definitions::entry(Some(&definitions), &kept), entry);
                definitions.release(&kept);
            }
        }
        assert!(patches > 100, "{patches}");
        assert_eq!(
            (definitions.bytes, definitions.bases.len(), definitions.newest.len()),
            (0, 0, 0)
        );
    }
}
