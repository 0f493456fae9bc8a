//! Everything that a member keeps on disk: its vote, a snapshot, and the log after it.
//!
//! It is one file: a whole [`Image`], then the [`Record`]s that changed it, each with a length and
//! a checksum. Reading stops at the first record that fails its checksum. A torn write and a
//! flipped bit thus both give an older image, and recovery treats every image as possibly old.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{BufMut, Bytes};
use openraft::{EntryPayload, Membership};
use serde::{Deserialize, Serialize};
use understudy_host::codec::{self, DecodeError};

use crate::raft::{Entry, LogId, SnapshotMeta, Vote};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Image {
    pub vote: Vote,
    pub snapshot: Option<(SnapshotMeta, Bytes)>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Record {
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
}

impl Image {
    /// Every member of a new council starts from this same image, as if `council-0` had led in term
    /// 0 and logged the membership. No step of founding is left to be run twice.
    pub fn founding(members: u32) -> Image {
        let vote = Vote::new_committed(0, 0);
        let membership =
            Membership::new_with_defaults(vec![(0..members).collect::<BTreeSet<_>>()], []);
        let entry = Entry {
            log_id: LogId::new(vote.leader_id, 0),
            payload: EntryPayload::Membership(membership),
        };
        Image { vote, snapshot: None, purged: None, entries: BTreeMap::from([(0, entry)]) }
    }

    pub fn last_in_log(&self) -> Option<LogId> {
        self.entries.values().next_back().map(|entry| entry.log_id).or(self.purged)
    }

    pub fn last_in_snapshot(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id)
    }

    /// Of two images, the one for which this is greater holds every committed entry that the other
    /// does.
    pub fn last(&self) -> Option<LogId> {
        self.last_in_log().max(self.last_in_snapshot())
    }

    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Vote(vote) => self.vote = vote,
            Record::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Record::TruncateAfter(last) => {
                drop(self.entries.split_off(&last.map_or(0, |last| last.index + 1)))
            }
            Record::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                self.purged = Some(last);
            }
        }
    }

    pub fn parse(mut file: &[u8]) -> Result<Image, DecodeError> {
        let mut image: Image = codec::unseal(take_frame(&mut file).ok_or(DecodeError::Checksum)?)?;
        while let Some(Ok(record)) = take_frame(&mut file).map(codec::unseal) {
            image.apply(record);
        }
        Ok(image)
    }
}

pub(super) fn frame(contents: &impl Serialize) -> Vec<u8> {
    let sealed = codec::seal(contents);
    let mut frame = Vec::with_capacity(size_of::<u64>() + sealed.len());
    frame.put_u64_le(sealed.len() as u64);
    frame.put(sealed);
    frame
}

fn take_frame<'f>(file: &mut &'f [u8]) -> Option<&'f [u8]> {
    let (length, rest) = file.split_first_chunk()?;
    let (frame, rest) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
    *file = rest;
    Some(frame)
}
