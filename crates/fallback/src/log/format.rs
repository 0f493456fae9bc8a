//! The bytes of a log file: batches of records, one batch for each sync.
//!
//! Files are prewritten and reused, so whatever follows the last batch is zeros or the batches of
//! an earlier use. Every batch therefore starts with a marker that is random for each use and is
//! part of the file's name. The marker also lets a reader find the next batch after a damaged one.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_formats::{DecodeError, Format};
use understudy_host::SystemId;
use understudy_placement::{Incarnation, Member, Position, SliceId};

use super::old_names::UNNUMBERED_LOG;
use crate::entry::Entry;
use crate::missed_changes::MissedChanges;
use crate::third_copy::StoredRecord;

pub const DIRECTORY: &str = "log";
/// Marker, checksum of the rest, length of the records, incarnation, number of the first record.
pub const HEADER_BYTES: usize = 8 + 4 + 4 + 8 + 8;
const CHECKED_FROM: usize = 8 + 4;

/// A log sequence number, which orders all the records that a worker ever writes. Each incarnation
/// numbers its own from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn {
    pub incarnation: Incarnation,
    pub number: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// Comes first in each incarnation and before each trim.
    Summary(Summary),
    Entry {
        slice: SliceId,
        entry: Entry,
        missed: MissedChanges,
    },
    /// The missed-change record that is stored for another worker's slice starts afresh after this
    /// position, or is dropped.
    ThirdCopyReset {
        slice: SliceId,
        after: Option<Position>,
    },
    /// The next entries of such a record, or earlier ones that are carried forward from a file
    /// that is to be trimmed.
    ThirdCopyEntries {
        slice: SliceId,
        entries: Vec<Entry>,
    },
    /// Such a record now begins with a snapshot, which is durable.
    ThirdCopySnapshot {
        slice: SliceId,
        record: StoredRecord,
    },
}

impl Record {
    /// The entries that this adds to a slice's log, whether to a copy of the worker's own or to a
    /// third copy.
    pub fn entries(&self) -> Option<(SliceId, &[Entry])> {
        match self {
            Record::Entry { slice, entry, .. } => Some((*slice, std::slice::from_ref(entry))),
            Record::ThirdCopyEntries { slice, entries } => Some((*slice, entries)),
            Record::Summary(_)
            | Record::ThirdCopyReset { .. }
            | Record::ThirdCopySnapshot { .. } => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    pub format: Format,
    pub writer: Member,
    /// The file that says which system a directory belongs to may be lost without the log.
    pub system: Option<SystemId>,
    /// Files with lower numbers have been trimmed, though a power cut may bring some back.
    pub first_file: u64,
    pub third_copies: BTreeMap<SliceId, StoredRecord>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub number: u64,
    pub marker: u64,
    /// That of all its records, since a process writes only to files that it has made.
    pub format: Format,
}

impl FileName {
    pub fn path(self) -> String {
        let path = format!("{DIRECTORY}/{:010}-{:016x}", self.number, self.marker);
        if self.format == UNNUMBERED_LOG { path } else { format!("{path}-{}", self.format) }
    }

    pub fn parse(name: &str) -> Option<FileName> {
        let (number, rest) = name.split_once('-')?;
        let (marker, format) = match rest.split_once('-') {
            Some((marker, format)) => (marker, Format(format.parse().ok()?)),
            None => (rest, UNNUMBERED_LOG),
        };
        Some(FileName {
            number: number.parse().ok()?,
            marker: u64::from_str_radix(marker, 16).ok()?,
            format,
        })
    }
}

/// Fills in the header of `batch`, which is room for one and then the records.
pub fn frame(mut batch: Vec<u8>, file: FileName, first: Lsn) -> Bytes {
    let length =
        u32::try_from(batch.len() - HEADER_BYTES).expect("back pressure keeps a batch small");
    batch[..8].copy_from_slice(&file.marker.to_le_bytes());
    batch[12..16].copy_from_slice(&length.to_le_bytes());
    batch[16..24].copy_from_slice(&first.incarnation.0.to_le_bytes());
    batch[24..32].copy_from_slice(&first.number.to_le_bytes());
    let checksum = checksum_of(&batch);
    batch[8..12].copy_from_slice(&checksum.to_le_bytes());
    batch.into()
}

/// Covers the marker too, or a write that tore just after it would bring back a batch of the file's
/// earlier use.
fn checksum_of(batch: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&batch[..8]);
    hasher.update(&batch[CHECKED_FROM..]);
    hasher.finalize()
}

/// A batch whose checksum matched.
pub struct Batch<'f> {
    pub offset: usize,
    pub first: Lsn,
    pub format: Format,
    pub framed: &'f [u8],
}

impl<'f> Batch<'f> {
    fn at(contents: &'f [u8], offset: usize, format: Format) -> Option<Batch<'f>> {
        let header = contents.get(offset..offset + HEADER_BYTES)?;
        let half =
            |at: usize| u32::from_le_bytes(header[at..at + 4].try_into().expect("four bytes"));
        let word =
            |at: usize| u64::from_le_bytes(header[at..at + 8].try_into().expect("eight bytes"));
        let framed = contents.get(offset..offset + HEADER_BYTES + half(12) as usize)?;
        let first = Lsn { incarnation: Incarnation(word(16)), number: word(24) };
        (checksum_of(framed) == half(8)).then_some(Batch { offset, first, format, framed })
    }

    pub fn records(&self) -> Result<Vec<(Lsn, Record)>, DecodeError> {
        let (mut rest, mut lsn, mut records) = (&self.framed[HEADER_BYTES..], self.first, vec![]);
        while !rest.is_empty() {
            let record;
            (record, rest) = self.format.decode_first(rest)?;
            records.push((lsn, record));
            lsn.number += 1;
        }
        Ok(records)
    }
}

/// The intact batches of a file, in order, whatever lies between them.
pub fn batches(contents: &[u8], file: FileName) -> impl Iterator<Item = Batch<'_>> {
    let finder = memchr::memmem::Finder::new(&file.marker.to_le_bytes()).into_owned();
    let mut from = 0;
    std::iter::from_fn(move || {
        loop {
            let offset = from + finder.find(&contents[from..])?;
            let batch = Batch::at(contents, offset, file.format);
            from = offset + batch.as_ref().map_or(1, |batch| batch.framed.len());
            if batch.is_some() {
                return batch;
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: FileName =
        FileName { number: 7, marker: 0x0123_4567_89ab_cdef, format: Format::CURRENT };

    fn three_batches(file: FileName) -> Vec<u8> {
        let batch =
            |number| frame(vec![9; HEADER_BYTES + 20], file, Lsn { number, ..Lsn::default() });
        [batch(1), batch(2), batch(3)].concat()
    }

    fn numbers(contents: &[u8]) -> Vec<u64> {
        batches(contents, FILE).map(|batch| batch.first.number).collect()
    }

    #[test]
    fn any_flipped_bit_loses_its_own_batch_and_no_other() {
        let intact = three_batches(FILE);
        let middle = intact.len() / 3..intact.len() / 3 * 2;
        for bit in middle.start * 8..middle.end * 8 {
            let mut contents = intact.clone();
            contents[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(numbers(&contents), [1, 3]);
        }
    }

    #[test]
    fn an_unknown_record_is_not_taken_for_the_end_of_its_batch() {
        let contents = three_batches(FILE);
        assert!(batches(&contents, FILE).next().unwrap().records().is_err());
    }

    #[test]
    fn a_write_that_tears_after_the_marker_brings_back_no_old_batch() {
        let mut contents = three_batches(FileName { marker: 5, ..FILE });
        contents[..8].copy_from_slice(&FILE.marker.to_le_bytes());
        assert_eq!(numbers(&contents), [0; 0]);
    }

    #[test]
    fn batches_from_an_earlier_use_of_the_file_are_not_seen() {
        assert_eq!(numbers(&three_batches(FileName { marker: 5, ..FILE })), [0; 0]);
        assert_eq!(FileName::parse(&FILE.path()[DIRECTORY.len() + 1..]), Some(FILE));
    }
}
