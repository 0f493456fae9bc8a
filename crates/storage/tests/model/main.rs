//! Storage against a versioned map, under random interleavings of everything that can happen to it.
//!
//! A second copy applies the same changes after a trip through bytes, is restored from snapshots now and
//! then, and swaps roles with the first. Jobs, bulk writes and views are begun, and finished many steps
//! later. Files are deleted as soon as storage says that they are not in use.
//!
//! `STORAGE_SEEDS=5000` runs more histories than the usual few.

mod oracle;
mod random;
#[path = "../support/mod.rs"]
mod support;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use oracle::{Cells, Oracle, cells_of, row_of};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::SLICE;
use understudy_host::{Disk, real};
use understudy_placement::{Outcome, Statement, Timestamp, TransactionId};
use understudy_rows::{Filter, Key, Row, TableShape, batch_of, rows_of};
use understudy_storage::{
    BulkAction, Change, Current, Edit, FinishedJob, Job, Maintenance, PartIdentity, Planned, Result,
    Settings, SliceRows, StorageError, Store, TableView, Write,
};

const STEPS: usize = 600;

#[test]
fn storage_behaves_like_a_versioned_map() {
    let seeds = std::env::var("STORAGE_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let directory = tempfile::tempdir().unwrap();
        let mut history = History::new(seed, real::disk(directory.path()));
        (0..STEPS).for_each(|_| history.step());
        history.wind_down();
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
    maintenance: Maintenance,
    started_job: Option<Job>,
    finished_job: Option<FinishedJob>,
    started_bulk: Option<(Write, Arc<TableShape>, Statement, BulkAction, Vec<Row>)>,
    held_view: Option<(TableView, Vec<Row>)>,
    identified: HashMap<PartIdentity, Vec<Row>>,
}

impl History {
    fn new(seed: u64, disk: Arc<dyn Disk>) -> History {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut settings = Settings::tiny();
        settings.flush_rows = [16, 200][random.random_range(0..2)];
        settings.block_rows = [8, 70][random.random_range(0..2)];
        settings.cache_bytes = [1, 64 << 10, 8 << 20][random.random_range(0..3)];
        let store = support::store(&disk, 1, settings);
        History {
            shape: Arc::new(random::shape(&mut random)),
            copies: [(); 2].map(|()| SliceRows::new(store.clone(), SLICE)),
            random,
            disk,
            store,
            oracle: Oracle::default(),
            clock: 10,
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
            18..28 => self.bulk(transaction),
            28..38 => self.resolve(transaction, true),
            38..40 => self.resolve(transaction, false),
            40..43 => self.undo(transaction),
            43..45 => {
                let to = self.snapshot();
                self.apply(Change::AdvanceHorizon(to));
            }
            45..68 => self.maintain(),
            68..76 => self.look_up(transaction),
            76..97 => self.read(transaction),
            97 => self.alter_table(),
            _ => self.restore_and_swap(),
        }
    }

    fn apply(&mut self, change: Change) {
        self.copies[0].apply(&change);
        self.copies[1].apply(&postcard::from_bytes(&postcard::to_stdvec(&change).unwrap()).unwrap());
        assert_eq!(self.copies[0].undo_bytes(), self.copies[1].undo_bytes());
    }

    /// Often the present, and otherwise any time since the horizon.
    fn snapshot(&mut self) -> Timestamp {
        let any = self.random.random_range(self.copies[0].horizon().0..=self.clock);
        Timestamp(if self.random.random_bool(0.4) { self.clock } else { any })
    }

    /// Mostly rows that no other transaction is changing.
    fn random_rows(&mut self, most: usize, transaction: TransactionId) -> Vec<Row> {
        let count = self.random.random_range(0..=most);
        let mut rows: Vec<Row> = (0..count).map(|_| random::row(&mut self.random, &self.shape)).collect();
        if self.random.random_bool(0.9) {
            rows.retain(|row| self.oracle.other_writer(&self.shape.key_of(row), transaction).is_none());
        }
        rows
    }

    fn edit(&mut self, transaction: TransactionId) {
        let (shape, mut edits, mut expected) = (self.shape.clone(), Vec::new(), Vec::new());
        let rows = self.random_rows(10, transaction);
        for (index, row) in rows.iter().enumerate() {
            let statement = Statement(self.clock as u32 + u32::from(index > rows.len() / 2));
            let deletes = self.random.random_bool(0.25);
            edits.push((
                statement,
                if deletes { Edit::Delete(shape.key_of(row)) } else { Edit::Put(row.clone()) },
            ));
            expected.push((statement, shape.key_of(row), (!deletes).then(|| cells_of(&shape, row))));
        }
        self.plan(&mut Write::edits(shape, edits).unwrap(), transaction, false, expected);
    }

    /// Finishes the bulk write begun last time, and begins another.
    fn bulk(&mut self, transaction: TransactionId) {
        if let Some((mut write, shape, statement, action, rows)) = self.started_bulk.take() {
            self.oracle.open.insert(support::transaction(statement.0.into()), Vec::new());
            let transaction = support::transaction(statement.0.into());
            let cells = |row| (action != BulkAction::Delete).then(|| cells_of(&shape, row));
            let latest: BTreeMap<Key, _> = rows.iter().map(|row| (shape.key_of(row), cells(row))).collect();
            let present = latest.keys().filter(|key| self.oracle.current(key, transaction).is_some()).count();
            let affected = if action == BulkAction::Delete { present } else { latest.len() };
            let edits = latest.into_iter().map(|(key, cells)| (statement, key, cells)).collect();
            if let Some(planned) = self.plan(&mut write, transaction, action == BulkAction::Insert, edits) {
                assert_eq!(planned.affected, affected as u64);
            }
            if self.oracle.open[&transaction].is_empty() {
                self.resolve(transaction, false);
            }
        }
        let action =
            [BulkAction::Insert, BulkAction::Replace, BulkAction::Delete][self.random.random_range(0..3)];
        let mut rows = self.random_rows(120, transaction);
        let (shape, statement) = (self.shape.clone(), Statement(self.clock as u32 + 1));
        if action == BulkAction::Insert && self.random.random_bool(0.8) {
            let absent =
                rows.iter().filter(|row| self.oracle.current(&shape.key_of(row), transaction).is_none());
            rows = absent
                .map(|row| (shape.key_of(row), row.clone()))
                .collect::<BTreeMap<_, _>>()
                .into_values()
                .collect();
        }
        let batch = |rows| match action {
            BulkAction::Delete => batch_of(&shape, rows).unwrap().project(&shape.key).unwrap(),
            _ => batch_of(&shape, rows).unwrap(),
        };
        let batches: Vec<_> = rows.chunks(50).map(batch).collect();
        match Write::bulk(&self.store, SLICE, shape.clone(), statement, action, &batches) {
            Ok(mut write) if self.random.random_bool(0.5) => {
                drop(support::plan(&self.copies[0], &mut write, transaction, None));
                self.started_bulk = Some((write, shape, statement, action, rows));
            }
            Ok(mut write) => {
                let cells = |row| (action != BulkAction::Delete).then(|| cells_of(&shape, row));
                let edits = rows.iter().map(|row| (statement, shape.key_of(row), cells(row))).collect();
                self.plan(&mut write, transaction, action == BulkAction::Insert, edits);
            }
            Err(StorageError::DuplicateKey { key }) => {
                assert!(rows.iter().filter(|row| shape.key_of(row) == key).count() > 1);
            }
            Err(error) => panic!("{error}"),
        }
    }

    /// Applies the write, or checks that it was rightly refused.
    fn plan(
        &mut self,
        write: &mut Write,
        transaction: TransactionId,
        inserts: bool,
        edits: Vec<(Statement, Key, Option<Cells>)>,
    ) -> Option<Planned> {
        let since = Some(self.snapshot()).filter(|_| self.random.random_bool(0.3));
        let oracle = &self.oracle;
        let written = |key: &Key| edits.iter().any(|(_, edited, _)| edited == key);
        let duplicate = |key: &Key| inserts && oracle.current(key, transaction).is_some();
        let changed_at = |key: &Key| oracle.changed_at(key, since?);
        match support::plan(&self.copies[0], write, transaction, since) {
            Err(StorageError::Pending { key, by }) => {
                assert!(written(&key) && oracle.other_writer(&key, transaction) == Some(by))
            }
            Err(StorageError::DuplicateKey { key }) => assert!(written(&key) && duplicate(&key)),
            Err(StorageError::ChangedSince { key, at }) => {
                assert!(written(&key) && changed_at(&key) == Some(at))
            }
            Err(error) => panic!("{error}"),
            Ok(planned) => {
                for (_, key, _) in &edits {
                    assert!(
                        oracle.other_writer(key, transaction).is_none()
                            && !duplicate(key)
                            && changed_at(key).is_none()
                    );
                }
                edits
                    .into_iter()
                    .for_each(|(statement, key, cells)| self.oracle.edit(transaction, statement, key, cells));
                self.apply(planned.change.clone());
                return Some(planned);
            }
        }
        None
    }

    /// The earliest timestamp at which the transaction could commit. Commits need not arrive in order.
    fn earliest_commit(&self, transaction: TransactionId) -> u64 {
        let changes = self.oracle.open[&transaction]
            .iter()
            .filter_map(|(_, key, _)| self.oracle.changed_at(key, Timestamp(0)));
        changes.fold(self.copies[0].horizon(), Timestamp::max).0 + 1
    }

    fn resolve(&mut self, transaction: TransactionId, commits: bool) {
        let at =
            Timestamp(self.earliest_commit(transaction).max(self.clock - self.random.random_range(0..8)));
        if commits {
            self.oracle.commit(transaction, at);
        }
        self.oracle.open.remove(&transaction);
        self.apply(Change::Resolve {
            transaction,
            outcome: if commits { Outcome::Committed(at) } else { Outcome::Aborted },
        });
        assert_eq!(self.copies[0].undo_bytes_of(transaction), 0);
    }

    fn undo(&mut self, transaction: TransactionId) {
        let edits = self.oracle.open.get_mut(&transaction).unwrap();
        let from =
            edits.iter().map(|(statement, _, _)| *statement).choose(&mut self.random).unwrap_or_default();
        edits.retain(|(statement, _, _)| *statement < from);
        self.apply(Change::Undo { transaction, from });
    }

    /// Takes a job one stage further.
    fn maintain(&mut self) {
        if let Some(job) = self.started_job.take() {
            self.finished_job = Some(job.run().unwrap());
        } else if let Some(job) = self.finished_job.take() {
            self.copies[0].finish(&job).into_iter().for_each(|change| self.apply(change));
        } else {
            self.started_job =
                self.maintenance.next_job(&self.copies[0], Duration::from_millis(200 * self.clock));
        }
        self.delete_unused_files();
    }

    fn delete_unused_files(&self) -> usize {
        let listed = self.disk.list(&SLICE.to_string()).unwrap();
        let in_use = self.store.files_in_use(SLICE);
        for path in listed.iter().map(|name| format!("{SLICE}/{name}")).filter(|path| !in_use.contains(path))
        {
            self.disk.remove(&path).unwrap();
        }
        in_use.len()
    }

    fn look_up(&mut self, transaction: TransactionId) {
        let keys: Vec<Key> =
            (0..20).map(|_| self.shape.key_of(&random::row(&mut self.random, &self.shape))).collect();
        let snapshot = self.snapshot();
        let expected = keys.iter().map(|key| Current {
            row: self.oracle.current(key, transaction).map(|cells| row_of(&self.shape, cells)),
            changed_at: self.oracle.changed_at(key, snapshot),
            pending: self.oracle.other_writer(key, transaction),
        });
        let expected: Vec<Current> = expected.collect();
        for copy in &self.copies {
            assert_eq!(support::look_up(copy, &self.shape, &keys, transaction, snapshot).unwrap(), expected);
        }
    }

    fn read(&mut self, transaction: TransactionId) {
        let (shape, snapshot) = (self.shape.clone(), self.snapshot());
        let filter = random::filter(&mut self.random, &shape);
        let passes = |cells: &Cells| filter.passes(&shape, &row_of(&shape, cells));
        // A transaction moves its snapshot past the rows that it changes.
        let could_see = |oracle: &History, writer| oracle.earliest_commit(writer) <= snapshot.0;
        let statement = self.oracle.open[&transaction]
            .iter()
            .map(|edit| edit.0)
            .chain([Statement(u32::MAX)])
            .choose(&mut self.random);
        let own = Some(transaction).filter(|own| could_see(self, *own)).zip(statement);
        let mut view =
            self.copies[self.random.random_range(0..2)].view(shape.clone(), snapshot, own, |_| true).unwrap();

        let mut oracle = self.oracle.clone();
        let others: Vec<_> =
            oracle.open.keys().copied().filter(|other| own.is_none_or(|(own, _)| own != *other)).collect();
        let touches = |other: &&TransactionId| {
            let edits = oracle.net_edits(**other, Statement(u32::MAX));
            edits
                .iter()
                .any(|(key, cells)| cells.iter().chain(oracle.at(key, Timestamp(u64::MAX))).any(passes))
        };
        assert_eq!(
            view.undecided(&filter).unwrap(),
            others.iter().filter(touches).copied().collect::<Vec<_>>()
        );
        for other in others {
            if could_see(self, other) && self.random.random_bool(0.2) {
                view.learn(other, Outcome::Committed(snapshot));
                oracle.commit(other, snapshot);
            }
        }

        let after = self.snapshot().min(snapshot);
        assert_eq!(
            view.changed(&filter, after).unwrap(),
            oracle.touched(after, snapshot).into_iter().any(passes)
        );

        let mut table = oracle.table_at(snapshot);
        table.extend(own.into_iter().flat_map(|(own, statement)| oracle.net_edits(own, statement)));
        let all = sorted(table.values().flatten().map(|cells| row_of(&shape, cells)).collect());
        let expected: Vec<Row> = all.iter().filter(|row| filter.passes(&shape, row)).cloned().collect();
        assert_eq!(sorted(view.rows(&filter).unwrap()), expected, "{filter:?}");
        let counted: usize = view.scan(&[], &filter).map(|batch| batch.unwrap().num_rows()).sum();
        assert_eq!(counted, expected.len());

        self.check_identities(&view).unwrap();
        if self.random.random_bool(0.1)
            && let Some((earlier, rows)) = self.held_view.replace((view, all))
        {
            assert_eq!(sorted(earlier.rows(&Filter::default()).unwrap()), rows);
        }
    }

    fn check_identities(&mut self, view: &TableView) -> Result<()> {
        for part in view.parts(&Filter::default()) {
            let Some(identity) = part.identity() else { continue };
            let mut rows = Vec::new();
            for batch in part.scan(&[0, 1, 2], &Filter::default()) {
                rows.extend(rows_of(&batch?)?);
            }
            assert_eq!(*self.identified.entry(identity).or_insert_with(|| rows.clone()), rows);
        }
        Ok(())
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
        (self.started_job, self.finished_job, self.started_bulk, self.held_view) = Default::default();
        let now = Timestamp(self.clock + 10);
        let digests = self.copies[0].snapshot().digests(now).unwrap();
        self.apply(Change::AdvanceHorizon(now));
        for _ in 0..300 {
            self.clock += 1;
            self.maintain();
        }
        assert!(self.started_job.is_none() && self.finished_job.is_none(), "maintenance goes on for ever");
        assert_eq!(self.copies[1].snapshot().digests(now).unwrap(), digests);
        assert_eq!(self.copies[0].undo_bytes(), 0);
        assert_eq!(
            self.copies[0].size(self.shape.id).rows as usize,
            self.oracle.table_at(now).values().flatten().count()
        );

        self.apply(Change::DropTable(self.shape.id));
        assert_eq!(self.delete_unused_files(), 0);
    }
}

fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort();
    rows
}
