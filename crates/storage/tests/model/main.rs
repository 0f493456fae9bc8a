//! Storage against a versioned map, under random interleavings of everything that can happen to it.
//!
//! A second copy applies the same changes after a trip through bytes, is restored from snapshots
//! now and then, and swaps roles with the first. Jobs, bulk writes and views are begun, and
//! finished many steps later. Files are deleted as soon as storage says that they are not in use.
//!
//! `STORAGE_SEEDS=5000` runs more histories than the usual few.

mod oracle;
mod random;
mod reads;
#[path = "../support/mod.rs"]
mod support;
mod writes;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use oracle::Oracle;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::SLICE;
use understudy_host::{Disk, real};
use understudy_placement::Timestamp;
use understudy_rows::{Row, TableShape};
use understudy_storage::{
    Change, FinishedJob, Job, Maintenance, PartIdentity, Settings, SliceRows, Store, TableView,
};

const STEPS: usize = 600;

#[test]
fn storage_behaves_like_a_versioned_map() {
    for_each_seed(40, |seed, disk| {
        let mut history = History::new(seed, disk, |_| {});
        (0..STEPS).for_each(|_| history.step());
        history.wind_down();
    });
}

/// Parts here last for hundreds of commits, which are gathered into spans of several heights.
#[test]
fn it_does_so_with_long_histories() {
    for_each_seed(3, |seed, disk| {
        let mut history = History::new(seed, disk, |settings| {
            (settings.flush_rows, settings.segment_rows, settings.block_rows) = (1500, 3000, 300)
        });
        for _ in 0..6 {
            history.commit_many(200);
            (0..STEPS / 6).for_each(|_| history.step());
        }
        history.wind_down();
    });
}

fn for_each_seed(usual_seeds: u64, run: impl Fn(u64, Arc<dyn Disk>)) {
    let seeds = std::env::var("STORAGE_SEEDS").map_or(usual_seeds, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let directory = tempfile::tempdir().unwrap();
        run(seed, real::disk(directory.path()));
    }
}

struct History {
    random: ChaCha8Rng,
    disk: Arc<dyn Disk>,
    store: Arc<Store>,
    /// The acting primary, and the other copy.
    copies: [SliceRows; 2],
    oracle: Oracle,
    shape: Arc<TableShape>,
    /// One counter serves for timestamps, transactions, statements and columns.
    clock: u64,
    retention: u64,
    maintenance: Maintenance,
    started_job: Option<Job>,
    finished_job: Option<FinishedJob>,
    started_bulk: Option<writes::StartedBulk>,
    held_view: Option<(TableView, Vec<Row>)>,
    identified: HashMap<PartIdentity, Vec<Row>>,
}

impl History {
    fn new(seed: u64, disk: Arc<dyn Disk>, adjust: fn(&mut Settings)) -> History {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut settings = Settings::tiny();
        settings.flush_rows = [16, 200][random.random_range(0..2)];
        settings.block_rows = [8, 70][random.random_range(0..2)];
        settings.cache_bytes = [1, 64 << 10, 8 << 20][random.random_range(0..3)];
        settings.segment_rows = [16, 64][random.random_range(0..2)];
        adjust(&mut settings);
        let store = support::store(&disk, 1, settings);
        History {
            shape: Arc::new(random::shape(&mut random)),
            copies: [(); 2].map(|()| SliceRows::new(store.clone(), SLICE)),
            random,
            disk,
            store,
            oracle: Oracle::default(),
            clock: 10,
            retention: [0, 200, 10_000][seed as usize % 3],
            maintenance: Maintenance::default(),
            started_job: None,
            finished_job: None,
            started_bulk: None,
            held_view: None,
            identified: HashMap::new(),
        }
    }

    fn step(&mut self) {
        self.clock += 2;
        if self.oracle.open.len() < 3 {
            self.oracle.open.insert(support::transaction(self.clock), Vec::new());
        }
        let transaction = *self.oracle.open.keys().choose(&mut self.random).unwrap();
        match self.random.random_range(0..100) {
            0..18 => self.edit(transaction),
            18..26 => self.bulk(transaction),
            26..28 => {
                self.delete_segments(transaction);
                self.bulk(transaction);
            }
            28..38 => self.resolve(transaction, true),
            38..40 => self.resolve(transaction, false),
            40..43 => self.undo(transaction),
            43..45 => {
                let to = self.snapshot();
                // The history horizon lags far behind in some histories, and not at all in others.
                let history_horizon = Timestamp(to.0.saturating_sub(self.retention));
                self.apply(Change::AdvanceHorizons { horizon: to, history_horizon });
            }
            45..68 => self.maintain(),
            68..76 => self.look_up(transaction),
            76..92 => self.read(transaction),
            92..97 => {
                self.read(transaction);
                self.read_as_of(transaction);
            }
            97 => self.alter_table(),
            _ => self.restore_and_swap(),
        }
    }

    fn commit_many(&mut self, commits: usize) {
        for _ in 0..commits {
            self.clock += 2;
            let transaction = support::transaction(self.clock);
            self.oracle.open.insert(transaction, Vec::new());
            self.edit(transaction);
            self.resolve(transaction, true);
        }
    }

    fn apply(&mut self, change: Change) {
        self.copies[0].apply(&change);
        self.copies[1]
            .apply(&postcard::from_bytes(&postcard::to_stdvec(&change).unwrap()).unwrap());
        assert_eq!(self.copies[0].undo_bytes(), self.copies[1].undo_bytes());
        // Running totals, against walks of everything.
        let rows = &self.copies[0];
        let space = rows.undo_space();
        assert!(rows.undo_bytes() > 0 || space.journal_bytes + space.pinned_bytes == 0);
        let weight = rows.archived_files().map(|piece| piece.weight).sum();
        assert_eq!(rows.history_weight(Default::default()), weight);
    }

    /// Often the present, and otherwise any time since the horizon.
    fn snapshot(&mut self) -> Timestamp {
        let any = self.random.random_range(self.copies[0].horizon().0..=self.clock);
        Timestamp(if self.random.random_bool(0.4) { self.clock } else { any })
    }

    /// Takes a job one stage further.
    fn maintain(&mut self) {
        if let Some(job) = self.started_job.take() {
            self.finished_job = Some(job.run().unwrap());
        } else if let Some(job) = self.finished_job.take() {
            self.copies[0].finish(&job).into_iter().for_each(|change| self.apply(change));
        } else {
            self.started_job = self.maintenance.next_job(
                &self.maintenance.candidates(&self.copies[0]),
                Duration::from_millis(200 * self.clock),
            );
        }
        self.delete_unused_files();
    }

    fn delete_unused_files(&self) -> usize {
        let listed = self.disk.list(&SLICE.to_string()).unwrap();
        let in_use = self.store.files_in_use(SLICE);
        for path in listed
            .iter()
            .map(|name| format!("{SLICE}/{name}"))
            .filter(|path| !in_use.contains(path))
        {
            self.disk.remove(&path).unwrap();
        }
        in_use.len()
    }

    fn alter_table(&mut self) {
        let columns = &mut Arc::make_mut(&mut self.shape).columns;
        if columns.len() > random::FIXED_COLUMNS && self.random.random_bool(0.3) {
            columns.remove(self.random.random_range(random::FIXED_COLUMNS..columns.len()));
        } else {
            columns.push(random::column(&mut self.random, self.clock as u32));
        }
    }

    fn restore_and_swap(&mut self) {
        let encoded = self.copies[1].snapshot().encode();
        // One of them was restored the last time, and has worked out afresh what to visit.
        assert_eq!(self.copies[0].files(), self.copies[1].files());
        self.copies[1] = SliceRows::restore(self.store.clone(), SLICE, &encoded).unwrap();
        self.copies.swap(0, 1);
        let at = self.snapshot();
        assert_eq!(
            self.copies[0].snapshot().digests(at).unwrap(),
            self.copies[1].snapshot().digests(at).unwrap()
        );
    }

    /// Left alone, maintenance must come to an end, change no row, and leave no history behind.
    fn wind_down(mut self) {
        for transaction in self.oracle.open.keys().copied().collect::<Vec<_>>() {
            self.resolve(transaction, true);
        }
        (self.started_job, self.finished_job, self.started_bulk, self.held_view) =
            Default::default();
        let now = Timestamp(self.clock + 10);
        let digests = self.copies[0].snapshot().digests(now).unwrap();
        for history_horizon in [Timestamp(0), now] {
            self.apply(Change::AdvanceHorizons { horizon: now, history_horizon });
            for _ in 0..300 {
                self.clock += 1;
                self.maintain();
            }
            assert_eq!(self.copies[0].undo_bytes(), 0);
            self.clock += 20;
            (0..10).for_each(|_| self.read_as_of(support::transaction(0)));
        }
        assert!(
            self.started_job.is_none() && self.finished_job.is_none(),
            "maintenance goes on for ever"
        );
        assert_eq!(self.copies[1].snapshot().digests(now).unwrap(), digests);
        assert_eq!(self.copies[0].undo_bytes(), 0);
        assert_eq!(self.copies[0].archived_files().count(), 0);
        assert_eq!(
            self.copies[0].size(self.shape.id).rows as usize,
            self.oracle.table_at(now).values().flatten().count()
        );

        self.apply(Change::DropTable(self.shape.id));
        assert_eq!(self.delete_unused_files(), 0);
    }
}
