//! One rollup on one worker: finding, correcting and making the groups of a stretch.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use understudy_host::miniature::{Shortcut, scaled};
use understudy_host::{Bug, Host, probe};
use understudy_storage::{PartView, Store};
use xxhash_rust::xxh3::Xxh3;

use crate::band::{Band, Bands, Made};
use crate::classes::Classes;
use crate::definition::{Definition, Grouper, Refusal};
use crate::demand::Demand;
use crate::files::{self, FileName, Filed, Groups};
use crate::stretch::{Segment, name_of, pieces, stored_rows, unseen_rows};

/// So few groups cost less than opening their segment does.
const FEW_GROUPS: usize = 64;
/// A level must halve the groups of its pieces, unless it has so few that opening those costs more.
const FEW_GROUPS_OF_LEVEL: usize = 4096;
/// A file has at most so many groups, and at most one for each so many bytes of the cache.
const MAX_GROUPS: usize = 256 << 10;
const CACHE_BYTES_PER_GROUP: u64 = 2 << 10;
/// A band may have so many files' worth, since it stands for several workers.
const BAND_FILES: usize = 4;
/// A level is made of at most so many segments that have no groups, and so many files' worth of
/// groups. That keeps each step short.
const MAX_PIECES: usize = 64;
/// If more than one of a segment's rows in this many has changed, it is grouped afresh.
const ROWS_PER_CHANGE: usize = 4;

/// Makes the grouper of a definition, if it can be made.
pub(crate) type Engine = Box<dyn Fn(&Definition) -> Option<Arc<dyn Grouper>> + Send + Sync>;

/// What all of a worker's rollups share.
pub(crate) struct Home {
    pub host: Host,
    pub store: Arc<Store>,
    pub engine: OnceLock<Engine>,
    /// The most that the files of automatic rollups may take, and what they do take.
    pub budget: u64,
    pub spent: AtomicU64,
    /// Tells the worker that a pass may find work.
    pub has_work: Notify,
}

pub(crate) struct Rollup {
    pub definition: Arc<Definition>,
    /// For each labelled key.
    pub classes: Vec<Arc<Classes>>,
    /// Stands for all that decides its groups of given rows.
    pub name: u128,
    pub demand: Mutex<Demand>,
    pub bands: Mutex<Bands>,
    /// Whether the worker makes its files even if queries have not yet asked for so many rows.
    pub is_ordered: AtomicBool,
    /// Whether a pass has made all that it could, or has found no room for more.
    pub has_had_pass: AtomicBool,
    home: Arc<Home>,
    grouper: OnceLock<Option<Arc<dyn Grouper>>>,
    index: Mutex<Index>,
    /// Whoever writes a file holds it, so that none appears after the deletion.
    is_deleted: RwLock<bool>,
}

#[derive(Default)]
struct Index {
    files: BTreeMap<u128, Filed>,
    being_made: BTreeSet<u128>,
    is_defined_on_disk: bool,
}

/// What a reader can have of a stretch without any work.
pub enum AtHand {
    /// Those of exactly the rows that it sees.
    Groups(RecordBatch),
    /// It must read the rows.
    Nothing,
    /// It must [fetch](crate::Offer::fetch) them, which may read the disk.
    Unknown,
}

/// What a rollup has for a band.
pub enum OfBand {
    /// The cache has groups for these of its segments, though perhaps of other rows.
    Stretch(Vec<Segment>),
    /// Its groups are too many.
    Refused,
    /// They have yet to be made.
    Lacking,
}

/// While it lives, nobody else makes the stretch's groups.
struct Claim<'r>(&'r Rollup, u128);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.index.lock().being_made.remove(&self.1);
    }
}

impl Rollup {
    pub fn new(home: &Arc<Home>, definition: Arc<Definition>, classes: Vec<Arc<Classes>>) -> Self {
        let mut name = Xxh3::new();
        (definition.table, definition.fingerprint).hash(&mut name);
        classes.iter().for_each(|classes| classes.name().hash(&mut name));
        let (demand, bands, is_ordered, has_had_pass, grouper, index, is_deleted) =
            Default::default();
        let (name, home) = (name.digest128(), home.clone());
        Rollup {
            definition,
            classes,
            name,
            demand,
            bands,
            is_ordered,
            has_had_pass,
            home,
            grouper,
            index,
            is_deleted,
        }
    }

    pub fn grouper(&self) -> Result<&dyn Grouper, Refusal> {
        let engine = self.home.engine.get().ok_or(Refusal::Passing)?;
        self.grouper.get_or_init(|| engine(&self.definition)).as_deref().ok_or(Refusal::Lasting)
    }

    pub fn filed(&self, stretch: u128) -> Option<Filed> {
        self.index.lock().files.get(&stretch).copied()
    }

    pub fn stretches(&self) -> BTreeSet<u128> {
        self.index.lock().files.keys().copied().collect()
    }

    pub fn bytes(&self) -> u64 {
        self.index.lock().files.values().map(|filed| filed.bytes).sum()
    }

    pub fn at_hand(&self, stretch: &[Segment]) -> AtHand {
        let name = name_of(stretch);
        match self.in_cache(stretch, name) {
            Some(groups) if is_for(&groups, stretch) => AtHand::Groups(groups.batch.clone()),
            None if self.filed(name).is_some_and(|it| !it.has_groups()) => AtHand::Nothing,
            _ => AtHand::Unknown,
        }
    }

    /// The groups of the rows that the reader sees. Only those of one segment are made here.
    pub fn fetch(&self, stretch: &[Segment]) -> Result<RecordBatch, Refusal> {
        let name = name_of(stretch);
        let groups = match self.known(stretch, name)? {
            Some(groups) => groups,
            None => {
                self.home.has_work.notify_one();
                if stretch.len() > 1 {
                    self.forget(name);
                    return Err(Refusal::Passing);
                }
                self.make(stretch, name)?
            }
        };
        let batch = groups.batch.clone();
        self.keep(stretch, name, groups);
        Ok(batch)
    }

    /// Writes the stretch's file for the rows that are seen. It leaves the cache to the queries.
    pub fn refresh(&self, stretch: &[Segment]) -> Result<(), Refusal> {
        let name = name_of(stretch);
        match self.known(stretch, name)? {
            Some(groups) => self.write(name, stretch, Some(&groups)),
            None => _ = self.make(stretch, name)?,
        }
        Ok(())
    }

    pub fn of_band<Slice>(&self, band: &Band<Slice>) -> OfBand {
        let made = self.bands.lock().made(band);
        match made {
            Some(Made::Stretch(it)) if self.in_cache(&it, name_of(&it)).is_some() => {
                OfBand::Stretch(it)
            }
            Some(Made::Refused) => OfBand::Refused,
            _ => OfBand::Lacking,
        }
    }

    pub fn note_lack_of<Slice>(&self, band: Band<Slice>, rows: usize) {
        if self.bands.lock().note_lack(band, rows) {
            self.home.has_work.notify_one();
        }
    }

    /// Puts a band's groups in the cache of the worker that has its first segment.
    pub fn make_band(&self, key: u128, mut stretch: Vec<Segment>) {
        // This order spreads the rollups over the workers.
        stretch.sort_by_key(|segment| segment.name() ^ self.name);
        let worthwhile = FEW_GROUPS.max(stored_rows(&stretch) / self.definition.rows_per_group);
        let most = worthwhile.min(BAND_FILES * self.most_groups()).min(2 * MAX_GROUPS);
        let (name, rows) = (name_of(&stretch), stretch.iter().map(|it| it.part.clone()));
        let group = |it: &dyn Grouper| it.group(&self.classes, &Vec::from_iter(rows), &[], most);
        match self.grouper().and_then(group) {
            Ok(batch) => self.keep(&stretch, name, groups_of(&stretch, batch)),
            Err(Refusal::Lasting) => {}
            Err(Refusal::Passing) => return,
        }
        // The cache turns away whatever is too large for it.
        let is_refused = self.in_cache(&stretch, name).is_none();
        self.bands.lock().note_made(key, &stretch, is_refused);
    }

    fn keep(&self, stretch: &[Segment], name: u128, groups: Arc<Groups>) {
        let bytes = groups.memory_bytes();
        stretch[0].part.keep_derived(self.name ^ name, groups, bytes);
    }

    fn in_cache(&self, stretch: &[Segment], name: u128) -> Option<Arc<Groups>> {
        stretch[0].part.derived(self.name ^ name)
    }

    /// The groups of the rows that are seen, if they follow from those in the cache or in a file.
    fn known(&self, stretch: &[Segment], name: u128) -> Result<Option<Arc<Groups>>, Refusal> {
        if let Some(cached) = self.in_cache(stretch, name)
            && let Some(groups) = self.corrected(cached, stretch)?
        {
            return Ok(Some(groups));
        }
        let Some(filed) = self.filed(name).filter(|it| it.has_groups()) else { return Ok(None) };
        let path = FileName::Stretch(name, filed).path(self.name);
        let body = files::read(&*self.home.host.disk, &path, self.home.store.settings().build);
        let Some(groups) = body.and_then(|body| Groups::decode(&body, stretch.len())) else {
            probe!("a rollup's file is lost or fails its checksum");
            self.forget(name);
            return Ok(None);
        };
        Shortcut::FiledRollup.note();
        self.corrected(Arc::new(groups), stretch)
    }

    fn corrected(
        &self,
        groups: Arc<Groups>,
        stretch: &[Segment],
    ) -> Result<Option<Arc<Groups>>, Refusal> {
        if is_for(&groups, stretch) || self.home.host.planted(Bug::TrustKeptGroups) {
            return Ok(Some(groups));
        }
        let Some([added, deleted]) = changes_since(&groups, stretch) else { return Ok(None) };
        let (grouper, mut batch) = (self.grouper()?, groups.batch.clone());
        let group = |rows: &[PartView], others: &[RecordBatch]| match grouper.group(
            &self.classes,
            rows,
            others,
            (BAND_FILES + 1) * self.most_groups(),
        ) {
            Err(Refusal::Lasting) => Ok(None),
            grouped => grouped.map(Some),
        };
        if !added.is_empty() {
            probe!("a rollup lacks rows that the reader sees");
            let Some(both) = group(&added, &[batch])? else { return Ok(None) };
            batch = both;
        }
        if !deleted.is_empty() {
            probe!("a rollup has rows that the reader does not see");
            let left = group(&deleted, &[])?.and_then(|deleted| grouper.subtract(&batch, &deleted));
            let Some(left) = left else { return Ok(None) };
            batch = left;
        }
        let is_level = stretch.len() > 1;
        if is_level { Shortcut::CorrectedRollupLevel } else { Shortcut::CorrectedRollup }.note();
        Ok(Some(groups_of(stretch, batch)))
    }

    fn most_groups(&self) -> usize {
        let affordable = self.home.store.settings().cache_bytes / CACHE_BYTES_PER_GROUP;
        (affordable as usize).clamp(FEW_GROUPS_OF_LEVEL, MAX_GROUPS)
    }

    /// Groups the stretch afresh, and writes its file.
    fn make(&self, stretch: &[Segment], name: u128) -> Result<Arc<Groups>, Refusal> {
        if !self.has_room() || !self.index.lock().being_made.insert(name) {
            return Err(Refusal::Passing);
        }
        let _claim = Claim(self, name);
        let made = self.group(stretch).map(|batch| groups_of(stretch, batch));
        if made.as_ref().err() != Some(&Refusal::Passing) {
            self.write(name, stretch, made.as_deref().ok());
        }
        made
    }

    fn group(&self, stretch: &[Segment]) -> Result<RecordBatch, Refusal> {
        let worthwhile = FEW_GROUPS.max(stored_rows(stretch) / self.definition.rows_per_group);
        let mut most = worthwhile.min(self.most_groups());
        // Groups that are too many for one segment may be few for a stretch.
        let (mut rows, mut others, mut unvisited) = (Vec::new(), Vec::new(), vec![stretch]);
        let mut merged = 0;
        while let Some(piece) = unvisited.pop() {
            let is_within = piece.len() < stretch.len();
            match (is_within.then(|| self.known(piece, name_of(piece))).transpose()?, piece) {
                (Some(Some(groups)), _) => {
                    merged += groups.batch.num_rows();
                    others.push(groups.batch.clone());
                }
                (_, [only]) => rows.push(only.part.clone()),
                _ => unvisited.extend(pieces(piece)),
            }
            if rows.len() > MAX_PIECES || merged > MAX_PIECES * most {
                return Err(Refusal::Lasting);
            }
        }
        if rows.is_empty() {
            most = most.min((scaled(FEW_GROUPS_OF_LEVEL) + FEW_GROUPS).max(merged / 2));
        }
        self.grouper()?.group(&self.classes, &rows, &others, most)
    }

    pub fn has_room(&self) -> bool {
        let Home { store, budget, spent, .. } = &*self.home;
        (self.definition.view.is_some() || spent.load(Relaxed) < *budget)
            && store.has_room_to_derive()
    }

    /// Without `groups`, the file says that the stretch has been refused any.
    fn write(&self, name: u128, stretch: &[Segment], groups: Option<&Groups>) {
        let is_deleted = self.is_deleted.read();
        if *is_deleted {
            return;
        }
        let (disk, build) = (&*self.home.host.disk, self.home.store.settings().build);
        if !std::mem::replace(&mut self.index.lock().is_defined_on_disk, true) {
            let body = files::encode_definition(&self.definition, &self.classes);
            let is_written =
                files::write(disk, &FileName::Definition.path(self.name), build, &body);
            self.index.lock().is_defined_on_disk = is_written;
        }
        let body = groups.and_then(|it| it.encode(self.definition.keys).ok()).unwrap_or_default();
        let filed = Filed { bytes: body.len() as u64, unseen: unseen_rows(stretch) };
        let file = FileName::Stretch(name, filed);
        if files::write(disk, &file.path(self.name), build, &body) {
            self.adopt(file);
        }
    }

    /// Takes a file into the index, in place of any other for its stretch.
    pub fn adopt(&self, file: FileName) {
        let mut index = self.index.lock();
        let FileName::Stretch(name, filed) = file else {
            index.is_defined_on_disk = true;
            return;
        };
        self.spend(filed.bytes, 0);
        let outdated = match index.files.insert(name, filed) {
            Some(former) if former == filed => return self.spend(0, former.bytes),
            former => former,
        };
        drop(index);
        outdated.into_iter().for_each(|filed| self.remove(name, filed));
    }

    /// Deletes a stretch's file.
    pub fn forget(&self, name: u128) {
        let filed = self.index.lock().files.remove(&name);
        filed.into_iter().for_each(|filed| self.remove(name, filed));
    }

    /// Deletes all its files. A query that still has it writes no more.
    pub fn delete(&self) {
        *self.is_deleted.write() = true;
        let files = std::mem::take(&mut self.index.lock().files);
        _ = self.home.host.disk.remove(&FileName::Definition.path(self.name));
        files.into_iter().for_each(|(name, filed)| self.remove(name, filed));
    }

    /// A file that cannot be deleted now is found again at the next start.
    fn remove(&self, name: u128, filed: Filed) {
        self.spend(0, filed.bytes);
        _ = self.home.host.disk.remove(&FileName::Stretch(name, filed).path(self.name));
    }

    fn spend(&self, more: u64, less: u64) {
        if self.definition.view.is_none() {
            self.home.spent.fetch_add(more.wrapping_sub(less), Relaxed);
        }
    }
}

fn groups_of(stretch: &[Segment], batch: RecordBatch) -> Arc<Groups> {
    Arc::new(Groups { seen: stretch.iter().map(|it| it.seen.clone()).collect(), batch })
}

fn is_for(groups: &Groups, stretch: &[Segment]) -> bool {
    groups.seen.iter().eq(stretch.iter().map(|segment| &segment.seen))
}

/// The rows that the reader sees and the groups lack, and the reverse, if they are few.
fn changes_since(groups: &Groups, stretch: &[Segment]) -> Option<[Vec<PartView>; 2]> {
    let (mut changes, mut count) = ([Vec::new(), Vec::new()], 0);
    for (Segment { part, seen, .. }, earlier) in stretch.iter().zip(&groups.seen) {
        if seen != earlier {
            let both = [part.difference(seen, earlier), part.difference(earlier, seen)];
            for (all, (rows, more)) in changes.iter_mut().zip(both) {
                all.extend((more > 0).then_some(rows));
                count += more;
            }
        }
    }
    (count * ROWS_PER_CHANGE <= stored_rows(stretch)).then_some(changes)
}
