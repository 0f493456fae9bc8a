//! Everything that a member keeps on disk: its vote, a snapshot, and the log after it.
//!
//! It is one file: a whole [`Image`], then the [`Record`]s that changed it. All that one sync wrote
//! is one frame, with its offset, its length and a checksum. Reading stops at the first bad frame,
//! which gives an older image, and recovery treats every image as possibly old.
//!
//! Only the last frame can be torn, since each is written after the one before it is durable. So a
//! bad frame that has an intact one after it is damage, and has lost what the member had promised.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::BufMut;
use openraft::{EntryPayload, Membership};
use serde::{Deserialize, Serialize};
use understudy_formats::{DecodeError, Encoded, seal, unseal};
use understudy_host::SystemId;
use understudy_placement::Layout;

use crate::raft::{Commands, Entry, LogId, SnapshotMeta, Vote};
use crate::state::{Command, Mark, State};

/// How many of the entries that a snapshot covers stay in the log, for a member that is a little
/// behind.
pub(super) const COVERED_ENTRIES_KEPT: u64 = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Image {
    pub vote: Vote,
    pub snapshot: Option<(SnapshotMeta, Encoded)>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    /// Set once the member has seen the system's founding committed.
    pub system: Option<SystemId>,
    /// A point in the latest tenure that the member has seen committed.
    pub committed: Option<Mark>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    Committed(Mark),
}

/// What one sync wrote: records, which in the first frame come after an image.
#[derive(Serialize, Deserialize)]
pub(crate) struct Frame(Vec<Encoded>);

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
        let entries = BTreeMap::from([(0, entry)]);
        Image { vote, snapshot: None, purged: None, entries, system: None, committed: None }
    }

    /// The system whose founding this log holds, committed or not.
    pub fn founded(&self) -> Option<SystemId> {
        let mut commands = self.entries.values().flat_map(|entry| match &entry.payload {
            EntryPayload::Normal(Commands(commands)) => commands.as_slice(),
            _ => &[],
        });
        let founding = |command: &Command| match command {
            Command::BeginTenure(tenure) => Some(SystemId(*tenure)),
            _ => None,
        };
        self.system.or_else(|| commands.find_map(founding))
    }

    /// The state that this would give if all of its entries were committed.
    pub fn replay(&self, layout: Arc<Layout>) -> Result<State, DecodeError> {
        let mut state = match &self.snapshot {
            Some((_, snapshot)) => State::from_snapshot(snapshot)?,
            None => State::initial(layout),
        };
        for (_, entry) in self.entries.range(self.last_in_snapshot().map_or(0, |it| it.index + 1)..)
        {
            if let EntryPayload::Normal(Commands(commands)) = &entry.payload {
                state.apply_all(commands.clone());
            }
        }
        Ok(state)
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

    /// A copy for a new file, without the entries that Raft is about to purge. They may be tens of
    /// thousands, and every timestamp waits while the image is being read.
    pub fn shortened(&self) -> Image {
        // A log that lacks the snapshot's last entry may differ before it too.
        let is_in_log =
            |last: &LogId| self.entries.get(&last.index).is_some_and(|it| it.log_id == *last);
        let covered = self.last_in_snapshot().filter(is_in_log);
        let index = covered.and_then(|last| last.index.checked_sub(COVERED_ENTRIES_KEPT));
        let dropped = index.and_then(|index| self.entries.get(&index)).map(|it| it.log_id);
        let kept = self.entries.range(dropped.map_or(0, |last| last.index + 1)..);
        Image {
            snapshot: self.snapshot.clone(),
            purged: dropped.or(self.purged),
            entries: kept.map(|(&index, entry)| (index, entry.clone())).collect(),
            ..*self
        }
    }

    /// Gives the entries that it has purged, which may take long to free.
    pub fn apply(&mut self, record: Record) -> BTreeMap<u64, Entry> {
        match record {
            Record::Vote(vote) => self.vote = vote,
            Record::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Record::TruncateAfter(last) => {
                drop(self.entries.split_off(&last.map_or(0, |last| last.index + 1)))
            }
            // The file was begun with a shortened image.
            Record::Purge(last) if self.purged.is_some_and(|it| it.index > last.index) => {}
            Record::Purge(last) => {
                let kept = self.entries.split_off(&(last.index + 1));
                self.purged = Some(last);
                return std::mem::replace(&mut self.entries, kept);
            }
            Record::Committed(mark) => {
                (self.system, self.committed) = (self.system.or(Some(mark.system)), Some(mark))
            }
        }
        BTreeMap::new()
    }

    /// Also gives whether the file is damaged after the part that could be read.
    pub fn parse(file: &[u8]) -> Result<(Image, bool), DecodeError> {
        let (first, mut end) = read_frame(file, 0)?;
        let (image, records) = first.split_first().ok_or(DecodeError::Checksum)?;
        let (mut image, mut records): (Image, _) = (image.decode()?, records.to_vec());
        loop {
            match read_frame(file, end) {
                Ok((more, next)) => {
                    records.extend(more);
                    end = next;
                }
                Err(DecodeError::Checksum) => break,
                Err(error) => return Err(error),
            }
        }
        for record in records {
            image.apply(record.decode()?);
        }
        Ok((image, (end..file.len()).any(|offset| read_frame(file, offset).is_ok())))
    }
}

/// The offset lets a reader find the frames that follow one whose length is damaged.
pub(super) fn frame(offset: u64, encodings: Vec<Encoded>) -> Vec<u8> {
    let sealed = seal(&Frame(encodings));
    let mut frame = Vec::with_capacity(2 * size_of::<u64>() + sealed.len());
    frame.put_u64_le(offset);
    frame.put_u64_le(sealed.len() as u64);
    frame.put(sealed);
    frame
}

/// The contents of the frame at `offset`, and where it ends.
fn read_frame(file: &[u8], offset: usize) -> Result<(Vec<Encoded>, usize), DecodeError> {
    let split = || {
        let rest = file.get(offset..)?.strip_prefix(&(offset as u64).to_le_bytes())?;
        let (length, rest) = rest.split_first_chunk()?;
        rest.split_at_checked(u64::from_le_bytes(*length) as usize)
    };
    let (sealed, rest) = split().ok_or(DecodeError::Checksum)?;
    Ok((unseal::<Frame>(sealed)?.0, file.len() - rest.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortened_image_comes_to_be_the_whole_one_whatever_follows() {
        use understudy_host::simulated;
        let id = |term, index| LogId::new(Vote::new(term, 0).leader_id, index);
        let blank = |index| Entry { log_id: id(1, index), payload: EntryPayload::Blank };
        let mut shortened = 0;
        for seed in 0..300 {
            shortened += simulated::run(seed, async |world| {
                let (mut whole, last) = (Image::founding(3), world.roll(1..=400));
                whole.apply(Record::Append((1..=last).map(blank).collect()));
                // It may be another leader's, or be ahead of this log.
                let covered = id(world.roll(1..=2), world.roll(1..=last + 20));
                let meta = SnapshotMeta { last_log_id: Some(covered), ..SnapshotMeta::default() };
                whole.snapshot = Some((meta, Encoded::default()));
                let mut short = whole.shortened();
                let is_shorter = short.entries.len() < whole.entries.len();
                assert!(!is_shorter || whole.entries[&covered.index].log_id == covered);

                let purged = covered.index.min(last).saturating_sub(COVERED_ENTRIES_KEPT).max(1);
                let append = Record::Append(vec![blank(last + 1)]);
                let purge = |index| Record::Purge(id(1, index));
                for record in [purge(world.roll(1..=purged)), append, purge(purged)] {
                    whole.apply(record.clone());
                    short.apply(record);
                    let first = short.purged.map_or(0, |it| it.index + 1);
                    let end = whole.last_in_log().unwrap().index;
                    assert!(short.entries.keys().copied().eq(first..=end), "the log has a gap");
                }
                assert_eq!(Encoded::of(&short), Encoded::of(&whole));
                u32::from(is_shorter)
            });
        }
        assert!(shortened > 30, "{shortened}");
    }

    #[test]
    fn a_bad_frame_is_damage_unless_it_is_the_last() {
        let vote = |term| Encoded::of(&Record::Vote(Vote::new(term, 0)));
        let mut file = frame(0, vec![Encoded::of(&Image::founding(1))]);
        let middle = file.len();
        file.extend(frame(middle as u64, vec![vote(1)]));
        let last = file.len();
        file.extend(frame(last as u64, vec![vote(2), vote(3)]));
        let end = file.len();
        file.resize(end + 100, 0);

        for offset in middle..file.len() {
            let mut flipped = file.clone();
            flipped[offset] ^= 1;
            let (image, is_damaged) = Image::parse(&flipped).unwrap();
            let term = [(last, 0), (end, 1)].into_iter().find(|(bound, _)| offset < *bound);
            assert_eq!(image.vote.leader_id.term, term.map_or(3, |(_, term)| term));
            assert_eq!(is_damaged, offset < last, "at {offset}");
        }
    }
}
