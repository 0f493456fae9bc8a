//! The undo journal: the versions that a transaction has created, and the before-images that it has
//! replaced.
//!
//! A conventional undo log copies each old value, because the new one overwrites it. Here old
//! versions stay where they are, so the journal holds only their positions, as compressed bitmaps.
//! That costs a few bytes for a small change, and at most one bit for each row in a bulk change.
//! A load creates whole segments, whose positions are one range. It therefore costs nothing for
//! each row, and less for each segment than the segment's own summary does.
//!
//! Until a transaction commits, its new versions are hidden and its before-images are not. Undoing
//! a statement, or the whole transaction, is therefore just forgetting the journal's entries. It
//! touches no row, takes one log record, and cannot be left half done by a crash.
//!
//! The journal keeps each statement's [`Effect`] as well as the total, for savepoints and because a
//! statement must not see its own changes. Within one transaction a position is created at most
//! once and replaced at most once, which is why the effect of some statements can be subtracted
//! from the total. [`UndoJournal::record`] asserts this.
//!
//! The journal has no file of its own. It is part of the slice's state, which the log and the
//! checkpoints make durable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use understudy_placement::{Statement, Timestamp};
use understudy_rows::ColumnId;

use crate::key::IndexKey;
use crate::part_id::PartId;

/// An operation on two bitmaps rewrites a whole container of up to 4,096 positions. For up to this
/// many positions, handling them one at a time is quicker.
const FEW_POSITIONS: u64 = 32;

pub(crate) fn insert_all(set: &mut RoaringBitmap, positions: &RoaringBitmap) {
    if positions.len() <= FEW_POSITIONS {
        positions.iter().for_each(|position| _ = set.insert(position))
    } else {
        *set |= positions;
        // A bitmap that was put together from pieces does not notice that they meet.
        if is_one_range(set) {
            set.optimize();
        }
    }
}

fn is_one_range(set: &RoaringBitmap) -> bool {
    set.min().zip(set.max()).is_some_and(|(first, last)| u64::from(last - first) + 1 == set.len())
}

/// The intersection of two sets, of which the first is often tiny.
pub(crate) fn common(positions: &RoaringBitmap, set: &RoaringBitmap) -> RoaringBitmap {
    if positions.len() <= FEW_POSITIONS {
        positions.iter().filter(|&position| set.contains(position)).collect()
    } else {
        positions & set
    }
}

fn remove_all(set: &mut RoaringBitmap, positions: &RoaringBitmap) {
    if positions.len() <= FEW_POSITIONS {
        positions.iter().for_each(|position| _ = set.remove(position))
    } else {
        *set -= positions
    }
}

/// What some changes did to one part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effect {
    /// The new versions.
    pub created: RoaringBitmap,
    /// The before-images: versions that were replaced by another, or deleted.
    pub replaced: RoaringBitmap,
}

impl Effect {
    pub fn is_empty(&self) -> bool {
        self.created.is_empty() && self.replaced.is_empty()
    }

    pub fn add(&mut self, other: &Effect) {
        insert_all(&mut self.created, &other.created);
        insert_all(&mut self.replaced, &other.replaced);
    }

    fn subtract(&mut self, other: &Effect) {
        self.created -= &other.created;
        self.replaced -= &other.replaced;
    }

    /// The effect without the versions that it both created and replaced, which nobody else ever
    /// sees.
    pub fn net(&self) -> Effect {
        Effect { created: &self.created - &self.replaced, replaced: &self.replaced - &self.created }
    }

    pub fn touched(&self) -> RoaringBitmap {
        &self.created | &self.replaced
    }

    pub fn len(&self) -> u64 {
        self.created.len() + self.replaced.len()
    }

    pub fn touches(&self, positions: &RoaringBitmap) -> bool {
        [&self.created, &self.replaced].iter().any(|set| !common(positions, set).is_empty())
    }

    /// Those of `positions` that were created or replaced.
    pub fn touched_among<'a>(
        &'a self,
        positions: &'a RoaringBitmap,
    ) -> impl Iterator<Item = u32> + 'a {
        let sets = [&self.created, &self.replaced].into_iter();
        sets.filter(|set| !set.is_disjoint(positions)).flat_map(move |set| set & positions)
    }

    /// Turns the versions hidden before this effect into those hidden after it.
    pub fn redo(&self, hidden: &mut RoaringBitmap) {
        remove_all(hidden, &self.created);
        insert_all(hidden, &self.replaced);
    }

    /// The inverse of [`redo`](Self::redo).
    pub fn undo(&self, hidden: &mut RoaringBitmap) {
        remove_all(hidden, &self.replaced);
        insert_all(hidden, &self.created);
    }

    /// An estimate of the memory used. It does not depend on how the sets happen to be represented,
    /// so that both copies of a slice arrive at the same figure.
    pub fn memory_bytes(&self) -> u64 {
        const OVERHEAD_BYTES: u64 = 160;
        const RANGE_BYTES: u64 = 4;
        let bytes = |set: &RoaringBitmap| {
            let densest = match is_one_range(set) {
                true => RANGE_BYTES,
                false => u64::from(set.max().unwrap_or(0)) / 8 + 2,
            };
            (2 * set.len()).min(densest)
        };
        OVERHEAD_BYTES + bytes(&self.created) + bytes(&self.replaced)
    }
}

/// Adds up many effects. Adding each to the total in turn would copy the total each time.
pub(crate) struct Union<'e> {
    /// If it is given, the result need be right only for these positions.
    among: Option<&'e RoaringBitmap>,
    small: Effect,
    large: Vec<&'e Effect>,
}

impl<'e> Union<'e> {
    pub fn among(positions: Option<&'e RoaringBitmap>) -> Union<'e> {
        let among = positions.filter(|positions| positions.len() <= FEW_POSITIONS);
        Union { among, small: Effect::default(), large: Vec::new() }
    }

    pub fn add(&mut self, effect: &'e Effect) {
        match self.among {
            Some(among) => self.small.add(&Effect {
                created: common(among, &effect.created),
                replaced: common(among, &effect.replaced),
            }),
            None if effect.len() <= FEW_POSITIONS => self.small.add(effect),
            None => self.large.push(effect),
        }
    }

    /// The sum so far of small effects, to which single positions may be added.
    pub fn small(&mut self) -> &mut Effect {
        &mut self.small
    }

    pub fn finish(self) -> Effect {
        if self.large.is_empty() {
            return self.small;
        }
        let all = || self.large.iter().copied().chain([&self.small]);
        Effect {
            created: all().map(|effect| &effect.created).union(),
            replaced: all().map(|effect| &effect.replaced).union(),
        }
    }
}

/// What one commit did to one part.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredCommit", into = "StoredCommit")]
pub(crate) struct Commit {
    pub at: Timestamp,
    /// How many commits had arrived at the part before it.
    pub arrival: u64,
    pub effect: Arc<Effect>,
}

type StoredCommit = (Timestamp, u64, Arc<Effect>);

impl From<StoredCommit> for Commit {
    fn from((at, arrival, effect): StoredCommit) -> Commit {
        Commit { at, arrival, effect }
    }
}

impl From<Commit> for StoredCommit {
    fn from(Commit { at, arrival, effect }: Commit) -> StoredCommit {
        (at, arrival, effect)
    }
}

/// By how much some columns change. A numeric's amount is in units of its last digit.
pub(crate) type Amounts = SmallVec<[(ColumnId, i128); 1]>;

/// What one statement adds to one row. With no amounts, it only keeps the row from being changed in
/// any other way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Addition {
    pub key: IndexKey,
    pub statement: Statement,
    pub amounts: Amounts,
    /// It was rolled back to a savepoint. It keeps its place in escrow, as a lock would be kept,
    /// because its client has learned that the row exists and has room for the amounts.
    pub is_undone: bool,
}

impl Addition {
    pub fn changes_the_row(&self) -> bool {
        !self.is_undone && !self.amounts.is_empty()
    }
}

/// One unresolved transaction's changes to one table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UndoJournal {
    pub parts: BTreeMap<PartId, Entries>,
    /// In order of statement.
    pub additions: Vec<Addition>,
}

/// One unresolved transaction's changes to one part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Entries {
    /// In order. There is nearly always one, for which a map would take ten times the memory.
    pub by_statement: SmallVec<[(Statement, Effect); 1]>,
    /// The union of the statements' effects.
    pub total: Effect,
}

impl UndoJournal {
    pub fn record(&mut self, part: PartId, statement: Statement, effect: &Effect) {
        let entries = self.parts.entry(part).or_default();
        assert!(
            common(&effect.created, &entries.total.created).is_empty(),
            "a transaction created a version twice"
        );
        assert!(
            common(&effect.replaced, &entries.total.replaced).is_empty(),
            "a transaction replaced a version twice"
        );
        let place = entries.count_before(statement);
        if entries.of(statement).is_none() {
            entries.by_statement.insert(place, (statement, Effect::default()));
        }
        entries.by_statement[place].1.add(effect);
        entries.total.add(effect);
    }

    /// The statements that have written new versions.
    pub fn creating_statements(&self) -> BTreeSet<Statement> {
        let effects = self.parts.values().flat_map(|entries| &entries.by_statement);
        effects.filter(|(_, effect)| !effect.created.is_empty()).map(|it| it.0).collect()
    }

    /// Forgets the entries of statement `first` and of all later ones.
    pub fn undo_from(&mut self, first: Statement) {
        self.parts.retain(|_, entries| {
            for (_, undone) in entries.by_statement.drain(entries.count_before(first)..) {
                entries.total.subtract(&undone);
            }
            !entries.by_statement.is_empty()
        });
        let undone = self.additions.iter_mut().filter(|addition| addition.statement >= first);
        undone.for_each(|addition| addition.is_undone = true);
    }
}

impl Entries {
    fn count_before(&self, statement: Statement) -> usize {
        self.by_statement.partition_point(|(earlier, _)| *earlier < statement)
    }

    /// The effect of one statement.
    pub fn of(&self, statement: Statement) -> Option<&Effect> {
        let (found, effect) = self.by_statement.get(self.count_before(statement))?;
        (*found == statement).then_some(effect)
    }

    /// The effect of the statements before `statement`.
    pub fn before(&self, statement: Statement) -> Effect {
        let mut effect = self.total.clone();
        let later = &self.by_statement[self.count_before(statement)..];
        later.iter().for_each(|(_, later)| effect.subtract(later));
        effect
    }

    pub fn memory_bytes(&self) -> u64 {
        self.total.memory_bytes()
            + self.by_statement.len() as u64 * Effect::default().memory_bytes()
    }
}
