//! A worker's rollups: which it keeps, and which queries they may serve.
//!
//! A declared rollup is kept from the first query that names it. An automatic one is taken up when
//! a few queries have suggested it, and dropped when none has used it for long. Either is replaced
//! once a few queries have found that its classes no longer fit, and have agreed on new ones. If
//! the old ones still give right answers, it serves until its successor has been made.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use understudy_host::miniature::Shortcut;
use understudy_host::{Host, probe};
use understudy_rows::TableId;
use understudy_storage::Store;

use crate::band::Band;
use crate::classes::{Classes, Fit, Lookup};
use crate::definition::{Definition, Grouper};
use crate::files::{self, FOLDER, FileName};
use crate::pass::Pass;
use crate::rollup::{AtHand, Home, OfBand, Rollup};
use crate::stretch::{Segment, in_order, name_of, pieces};

/// So many queries must have lacked a rollup, with the same classes, before it is made.
const QUERIES_TO_BEGIN: u32 = 3;
/// Each costs the worker some work for every row that is written.
const MAX_AUTOMATIC: usize = 32;
/// An automatic rollup is dropped after this long without a use. It outlasts a weekend.
const MAX_IDLE: Duration = Duration::from_secs(4 * 24 * 3600);
/// After this long the worker makes no more files for it.
const MAX_IDLE_WITH_UPKEEP: Duration = Duration::from_secs(3600);
/// The time for dropping the one that has been idle the longest, if there is no room for another.
const MAX_IDLE_WHEN_FULL: Duration = Duration::from_secs(600);
/// What is remembered only to save work is forgotten when there is so much of it.
const MAX_REMEMBERED: usize = 1024;
const MAX_KINDS: usize = 16;

/// A table, and the fingerprint of a definition.
type Key = (TableId, u128);

/// All the rollups of one worker.
pub struct Rollups {
    home: Arc<Home>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    kept: BTreeMap<Key, Kept>,
    lacked: BTreeMap<Key, Lacked>,
    /// For each kind of labelled key, the classes that fit its latest lookups.
    latest: BTreeMap<u128, Arc<Classes>>,
    /// By the names of some classes and of a lookup.
    fits: BTreeMap<(u128, u128), Fit>,
    /// Their files have yet to be deleted.
    replaced: Vec<Arc<Rollup>>,
    erasures: u64,
}

struct Kept {
    rollup: Arc<Rollup>,
    successor: Option<Arc<Rollup>>,
    uses: u64,
    last_used: Instant,
    /// A query may have several tasks on one worker.
    last_query: Option<u64>,
}

/// The queries that have wanted a rollup with certain classes.
#[derive(Default)]
struct Lacked {
    classes: Vec<u128>,
    queries: u32,
    last_query: Option<u64>,
}

/// A rollup whose classes have been found to suit one reader's lookups.
pub struct Offer(Arc<Rollup>);

/// What a worker tells of one rollup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    /// Whose rows it groups.
    pub table: TableId,
    /// The same on every worker.
    pub fingerprint: u128,
    /// Its keys, for people to read.
    pub description: String,
    /// False if an incremental view declares it.
    pub is_automatic: bool,
    /// The size of its files.
    pub bytes: u64,
    /// How many queries it has been offered to since the worker started.
    pub uses: u64,
}

impl Kept {
    fn new(rollup: Arc<Rollup>) -> Kept {
        Kept { rollup, successor: None, uses: 0, last_used: Instant::now(), last_query: None }
    }

    fn is_automatic(&self) -> bool {
        self.rollup.definition.view.is_none()
    }

    fn both(&self) -> impl Iterator<Item = &Arc<Rollup>> {
        self.successor.iter().chain([&self.rollup])
    }
}

impl State {
    /// Takes out these rollups, and those that have been replaced.
    fn take_unwanted(&mut self, is_unwanted: impl Fn(&Kept) -> bool) -> Vec<Arc<Rollup>> {
        let mut unwanted = std::mem::take(&mut self.replaced);
        for (_, kept) in self.kept.extract_if(.., |_, kept| is_unwanted(kept)) {
            unwanted.extend(kept.both().cloned());
        }
        unwanted
    }
}

impl Rollups {
    /// Takes up the files that this build left, and deletes any others. Automatic rollups may take
    /// `budget` bytes of the disk.
    pub fn open(host: Host, store: Arc<Store>, budget: u64) -> Arc<Rollups> {
        let (disk, build) = (host.disk.clone(), store.settings().build);
        let (engine, spent, has_work) = Default::default();
        let home = Arc::new(Home { host, store, engine, budget, spent, has_work });
        let (names, mut state) = (disk.list(FOLDER).unwrap_or_default(), State::default());
        let (mut found, now) = (BTreeMap::new(), Instant::now());
        for name in names.iter().filter_map(|name| FileName::parse(name)) {
            if let (name, file @ FileName::Definition) = name
                && let Some(body) = files::read(&*disk, &file.path(name), build)
                && let Some((definition, classes)) = files::decode_definition(&body)
                && (definition.view.is_some() || budget > 0)
                && !state.kept.contains_key(&key_of(&definition))
            {
                probe!("a rollup outlives its worker's restart");
                let kinds = definition.labelled.iter().map(|it| it.kind);
                state.latest.extend(kinds.zip(classes.iter().cloned()));
                let rollup = Arc::new(Rollup::new(&home, definition, classes));
                rollup.is_ordered.store(rollup.definition.view.is_some(), Relaxed);
                let kept = Kept { last_used: now, ..Kept::new(rollup.clone()) };
                state.kept.insert(key_of(&rollup.definition), kept);
                found.insert(name, rollup);
            }
        }
        for name in &names {
            match FileName::parse(name).and_then(|(of, file)| Some((found.get(&of)?, file))) {
                Some((rollup, file)) => rollup.adopt(file),
                None => _ = disk.remove(&format!("{FOLDER}/{name}")),
            }
        }
        Arc::new(Rollups { home, state: Mutex::new(state) })
    }

    /// Says how a definition's grouper is made. Nothing is grouped until then.
    pub fn group_with(
        &self,
        engine: impl Fn(&Definition) -> Option<Arc<dyn Grouper>> + Send + Sync + 'static,
    ) {
        _ = self.home.engine.set(Box::new(engine));
    }

    /// The rollup, if it may serve a query that makes no use of each labelled column but the
    /// `lookups` for it.
    pub fn offer(
        &self,
        definition: &Arc<Definition>,
        lookups: &[Vec<&dyn Lookup>],
        query: u64,
    ) -> Option<Offer> {
        assert_eq!(lookups.len(), definition.labelled.len());
        if definition.view.is_none() && self.home.budget == 0 {
            return None;
        }
        let key = key_of(definition);
        let kept = self.state.lock().kept.get(&key).map(|it| it.rollup.clone());
        let mut rollup = kept.map(|it| (self.fit_of_all(&it.classes, lookups), it));
        let fit = rollup.as_ref().map_or(Fit::Wrong, |(fit, _)| *fit);
        if fit != Fit::Good
            && let Some(new) = self.note_lack(definition, lookups, query, fit)
        {
            rollup = Some((self.fit_of_all(&new.classes, lookups), new));
        }
        let (fit, rollup) = rollup?;
        if fit == Fit::Wrong {
            Shortcut::RollupOfOtherLabels.note();
            return None;
        }
        if let Some(kept) = self.state.lock().kept.get_mut(&key) {
            kept.uses += u64::from(kept.last_query.replace(query) != Some(query));
            kept.last_used = Instant::now();
        }
        Some(Offer(rollup))
    }

    fn fit_of_all(&self, classes: &[Arc<Classes>], lookups: &[Vec<&dyn Lookup>]) -> Fit {
        let pairs = classes.iter().zip(lookups);
        let fits = pairs.flat_map(|(classes, all)| all.iter().map(|it| self.fit(classes, *it)));
        fits.max().unwrap_or(Fit::Good)
    }

    fn fit(&self, classes: &Classes, lookup: &dyn Lookup) -> Fit {
        let names = (classes.name(), lookup.name());
        let known = self.state.lock().fits.get(&names).copied();
        known.unwrap_or_else(|| {
            let fit = classes.fit(lookup);
            *with_room(&mut self.state.lock().fits, MAX_REMEMBERED).entry(names).or_insert(fit)
        })
    }

    /// Gives a new rollup if it is time for one to serve. `fit` is that of the one that is kept.
    fn note_lack(
        &self,
        definition: &Arc<Definition>,
        lookups: &[Vec<&dyn Lookup>],
        query: u64,
        fit: Fit,
    ) -> Option<Arc<Rollup>> {
        // Classes that were taken before an erasure must not be put back after it.
        let erasures = self.state.lock().erasures;
        let lock_unless_erased = || Some(self.state.lock()).filter(|it| it.erasures == erasures);
        let mut all = Vec::new();
        for (labelled, lookups) in definition.labelled.iter().zip(lookups) {
            let latest = self.state.lock().latest.get(&labelled.kind).cloned();
            let mut classes = latest.unwrap_or_default();
            for &lookup in lookups {
                if self.fit(&classes, lookup) != Fit::Good {
                    classes = Arc::new(classes.refined(lookup, &labelled.tables)?);
                    let latest = &mut lock_unless_erased()?.latest;
                    with_room(latest, MAX_KINDS).insert(labelled.kind, classes.clone());
                }
            }
            all.push(classes);
        }
        let (key, names) = (key_of(definition), Vec::from_iter(all.iter().map(|it| it.name())));
        let rollup = Arc::new(Rollup::new(&self.home, definition.clone(), all));
        let state = &mut *lock_unless_erased()?;
        let former = state.kept.get(&key).map(|it| it.rollup.clone());
        if former.as_ref().is_some_and(|it| it.name == rollup.name) {
            return former;
        }
        let successor = state.kept.get(&key).and_then(|it| it.successor.clone());
        let is_begun = successor.as_ref().is_some_and(|it| it.name == rollup.name);
        let can_wait = fit == Fit::Outgrown && former.is_some();
        if is_begun && can_wait {
            return None;
        }
        let is_asked_for = definition.view.is_some() && former.is_none();
        let has_place = definition.view.is_some() || former.is_some() || !self.is_full(state);
        let lacked = with_room(&mut state.lacked, MAX_REMEMBERED).entry(key).or_default();
        if lacked.classes != names {
            *lacked = Lacked { classes: names, ..Lacked::default() };
        }
        lacked.queries += u32::from(lacked.last_query.replace(query) != Some(query));
        if !is_asked_for && (lacked.queries < QUERIES_TO_BEGIN || !has_place) {
            lacked.queries = lacked.queries.min(QUERIES_TO_BEGIN);
            return None;
        }
        state.lacked.remove(&key);
        self.home.has_work.notify_one();
        rollup.is_ordered.store(is_asked_for || can_wait, Relaxed);
        let rollup = successor.clone().filter(|_| is_begun).unwrap_or(rollup);
        state.replaced.extend(successor.filter(|_| !is_begun));
        let kept = state.kept.entry(key).or_insert_with(|| Kept::new(rollup.clone()));
        kept.successor = can_wait.then(|| rollup.clone());
        if can_wait {
            *rollup.demand.lock() = kept.rollup.demand.lock().clone();
            return None;
        }
        kept.rollup = rollup.clone();
        state.replaced.extend(former);
        Some(rollup)
    }

    fn is_full(&self, state: &State) -> bool {
        self.home.spent.load(Relaxed) >= self.home.budget
            || state.kept.values().filter(|it| it.is_automatic()).count() >= MAX_AUTOMATIC
    }

    /// Resolves when a query has found that some file is missing.
    pub async fn until_wanted(&self) {
        self.home.has_work.notified().await
    }

    /// Whether it has none, and so needs no passes until one is wanted.
    pub fn is_empty(&self) -> bool {
        self.state.lock().kept.is_empty()
    }

    /// Deletes the rollups that are replaced, idle, or of a table or a view that `is_dropped`.
    /// Gives a pass for each of the others.
    pub fn begin_passes(&self, is_dropped: impl Fn(TableId) -> bool) -> Vec<Pass> {
        let mut state = self.state.lock();
        let automatic = state.kept.values().filter(|it| it.is_automatic());
        let longest_idle = automatic.map(|it| it.last_used).min().filter(|_| self.is_full(&state));
        // A view has another definition for each time zone, and after some changes to its tables.
        let mut latest_uses = BTreeMap::new();
        for Kept { rollup, last_used, .. } in state.kept.values() {
            let Some(view) = rollup.definition.view else { continue };
            let latest = latest_uses.entry(view).or_insert(*last_used);
            *latest = Instant::max(*latest, *last_used);
        }
        let is_idle = |kept: &Kept, limit: Duration| {
            let is_outmoded = |view: TableId| latest_uses[&view] > kept.last_used;
            kept.rollup.definition.view.is_none_or(is_outmoded) && kept.last_used.elapsed() > limit
        };
        let is_unwanted = |kept: &Kept| {
            let Definition { table, view, .. } = *kept.rollup.definition;
            let is_first = longest_idle == Some(kept.last_used);
            [table].into_iter().chain(view).any(&is_dropped)
                || is_idle(kept, if is_first { MAX_IDLE_WHEN_FULL } else { MAX_IDLE })
        };
        let mut unwanted = state.take_unwanted(is_unwanted);
        let mut kept = Vec::new();
        for it in state.kept.values_mut() {
            let ready = it.successor.take_if(|it| it.has_had_pass.load(Relaxed));
            unwanted.extend(ready.map(|ready| std::mem::replace(&mut it.rollup, ready)));
            let is_idle = is_idle(it, MAX_IDLE_WITH_UPKEEP);
            kept.extend(it.both().map(|rollup| (rollup.clone(), is_idle)));
        }
        drop(state);
        unwanted.iter().for_each(|rollup| rollup.delete());
        let is_crowded_out = !kept.is_empty() && self.home.store.is_short_of_room();
        for (rollup, _) in kept.iter().filter(|_| is_crowded_out) {
            rollup.stretches().into_iter().for_each(|stretch| rollup.forget(stretch));
        }
        kept.into_iter().map(|(rollup, is_idle)| Pass::new(rollup, is_idle)).collect()
    }

    /// Deletes whatever tells of the rows of some tables: their own rollups, and those of other
    /// tables whose classes came from looking them up.
    pub fn erase(&self, is_erased: impl Fn(TableId) -> bool) {
        let has_erased = |classes: &Arc<Classes>| classes.sources().any(&is_erased);
        let mut state = self.state.lock();
        state.erasures += 1;
        state.latest.retain(|_, classes| !has_erased(classes));
        let unwanted = state.take_unwanted(|kept| {
            is_erased(kept.rollup.definition.table)
                || kept.both().flat_map(|it| &it.classes).any(has_erased)
        });
        drop(state);
        unwanted.iter().for_each(|rollup| rollup.delete());
    }

    /// Keeps a loss of power from bringing deleted files back.
    pub async fn sync_deletions(&self) -> io::Result<()> {
        match self.home.host.disk.sync_directory(FOLDER).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            synced => synced,
        }
    }

    /// What there is to tell of each.
    pub fn list(&self) -> Vec<Listed> {
        let listed = |kept: &Kept| {
            let Definition { table, fingerprint, ref description, .. } = *kept.rollup.definition;
            let (description, is_automatic) = (description.clone(), kept.is_automatic());
            let (bytes, uses) = (kept.rollup.bytes(), kept.uses);
            Listed { table, fingerprint, description, is_automatic, bytes, uses }
        };
        self.state.lock().kept.values().map(listed).collect()
    }
}

fn key_of(definition: &Definition) -> Key {
    (definition.table, definition.fingerprint)
}

fn with_room<K, V>(remembered: &mut BTreeMap<K, V>, most: usize) -> &mut BTreeMap<K, V> {
    if remembered.len() >= most {
        remembered.clear();
    }
    remembered
}

impl Offer {
    /// Divides some segments of one slice into the longest stretches that have groups. The others
    /// each come alone.
    pub fn stretches(&self, segments: Vec<Segment>) -> Vec<Vec<Segment>> {
        self.0.demand.lock().note(&segments);
        let (full, small) = in_order(segments);
        let mut stretches = Vec::from_iter(small.into_iter().map(|segment| vec![segment]));
        let mut unvisited = Vec::from_iter((!full.is_empty()).then_some(&full[..]));
        while let Some(stretch) = unvisited.pop() {
            let has_groups = || self.0.filed(name_of(stretch)).is_some_and(|it| it.has_groups());
            match stretch.len() == 1 || has_groups() {
                true => stretches.push(stretch.to_vec()),
                false => unvisited.extend(pieces(stretch)),
            }
        }
        stretches
    }

    /// What there is for a band. Every reader of it should ask the same one of its workers.
    pub fn of_band<Slice>(&self, band: &Band<Slice>) -> OfBand {
        self.0.of_band(band)
    }

    /// Notes that the reader must examine so many rows which the band's groups would have spared.
    pub fn note_lack_of<Slice>(&self, band: Band<Slice>, rows: usize) {
        self.0.note_lack_of(band, rows)
    }

    /// What the cache has for a stretch.
    pub fn at_hand(&self, stretch: &[Segment]) -> AtHand {
        self.0.at_hand(stretch)
    }

    /// Reads, corrects or makes the groups of exactly the rows that the reader sees in a stretch.
    /// Without them it must read the rows, and will then meet any lasting failure itself.
    pub fn fetch(&self, stretch: &[Segment]) -> Option<RecordBatch> {
        self.0.fetch(stretch).ok()
    }
}
