//! One storage worker, assembled from the crates below it.
//!
//! ```text
//!   participant    locks, writes, commits and snapshot reads      (transaction)
//!   fallback       each slice's log, on two workers               (fallback)
//!   slice rows     recent rows, segments and the undo journal     (storage)
//! ```
//!
//! This crate adds the background work: flushes, compactions, the upkeep of rollups, and the
//! garbage collection of old versions and dropped tables. It knows nothing of SQL. The query engine
//! reads through [`Worker::open_view`].

pub mod erasure;
mod history;
mod maintenance;
mod rollups;
mod salvage;
mod settings;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_council::{Client, CouncilError};
use understudy_fallback::{DrainError, Examination, Fallback, FileCheck, Need};
use understudy_host::{Disk, Host};
use understudy_placement::{Epoch, Member, NodeId, SliceId, WorkerId};
use understudy_rollups::Rollups;
use understudy_rows::{Filter, TableShape};
use understudy_storage::{StorageError, Store, TableView};
use understudy_transaction::{
    Budgets, BulkGrant, BulkWriter, Participant, ReadView, SliceState, TransactionError,
};

pub use salvage::SalvageOffer;
pub use settings::Settings;
pub use status::Status;
pub use understudy_fallback::{FormerDirectory, Seeder};
pub use understudy_rollups::Listed as ListedRollup;

/// Why a worker could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The host is a gateway or a council member.
    #[error("{0} is not a worker")]
    NotAWorker(NodeId),
    #[error(transparent)]
    Council(#[from] CouncilError),
    #[error(transparent)]
    Fallback(#[from] understudy_fallback::StartError),
}

/// Runs `seeder` with the checks that a worker's files must pass.
pub async fn seed(seeder: Seeder) {
    let check = file_check(seeder.disk.clone(), seeder.worker);
    seeder.run(check).await
}

/// Examines `directory` with the same checks.
pub async fn examine(directory: FormerDirectory) -> Result<Examination, Need> {
    let check = file_check(directory.disk.clone(), directory.worker);
    directory.examine(check).await
}

fn file_check(disk: Arc<dyn Disk>, worker: WorkerId) -> FileCheck {
    let (incarnation, settings) = Default::default();
    let store = Store::new(disk, worker, incarnation, settings);
    Arc::new(move |file, path| store.is_intact(file, path))
}

/// A running worker. Clones share everything.
#[derive(Clone)]
pub struct Worker {
    id: WorkerId,
    host: Host,
    council: Client,
    fallback: Fallback<SliceState>,
    participant: Participant,
    rollups: Arc<Rollups>,
    store: Arc<Store>,
    /// For each slice, held from when a flush or a compaction is chosen until it has ended.
    job_turns: Arc<BTreeMap<SliceId, tokio::sync::Mutex<()>>>,
}

impl Worker {
    /// Waits for the council, for as long as that takes, recovers from the disk and starts serving.
    pub async fn start(host: Host, settings: Settings) -> Result<Worker, StartError> {
        let NodeId::Worker(id) = host.node else { return Err(StartError::NotAWorker(host.node)) };
        let (layout, disk_reserve) =
            (settings.council.layout.clone(), settings.fallback.disk_reserve);
        let council = Client::new(&host, settings.council).at_seat(settings.generation);
        let incarnation = loop {
            match council.register().await {
                Err(error @ CouncilError::Unavailable { .. }) => {
                    tracing::info!(%error, "waiting to start")
                }
                registered => break registered?,
            }
        };
        let storage = understudy_storage::Settings { disk_reserve, ..settings.storage };
        let store = Store::new(host.disk.clone(), id, incarnation, storage);
        let rollups = Rollups::open(host.clone(), store.clone(), settings.rollup_budget);
        let context = Arc::new(store.clone());
        let fallback = Fallback::start(
            host.clone(),
            council.clone(),
            incarnation,
            layout,
            settings.fallback,
            context,
        )
        .await?;
        let member = Member { worker: id, incarnation };
        let budgets = Budgets {
            undo_bytes: settings.undo_budget,
            temporary_bytes: settings.temporary_quota,
            lock_bytes: settings.lock_budget,
            journal_memory: settings.journal_memory,
            write_bytes: settings.write_memory,
        };
        let participant = Participant::start(
            host.clone(),
            council.clone(),
            member,
            fallback.clone(),
            store.clone(),
            budgets,
        );

        let job_turns = Arc::new(fallback.copies().map(|it| (it.slice(), ().into())).collect());
        let worker = Worker {
            id,
            host,
            council,
            fallback,
            participant,
            rollups,
            store: store.clone(),
            job_turns,
        };
        for copy in worker.fallback.copies() {
            worker.host.spawn(worker.clone().maintain(copy.clone()));
        }
        worker.host.spawn(worker.clone().trim_history(store, budgets, disk_reserve));
        worker.host.spawn(worker.clone().keep_rollups());
        Ok(worker)
    }

    /// Its place in the layout, which stays the same across restarts.
    pub fn id(&self) -> WorkerId {
        self.id
    }

    /// The worker's network, disk and task spawner.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// The worker's client of the council.
    pub fn council(&self) -> &Client {
        &self.council
    }

    /// The groups that it keeps of its tables' segments.
    pub fn rollups(&self) -> &Rollups {
        &self.rollups
    }

    /// This worker's copy of a table's slice, primary or fallback, as `view` sees it. The result is
    /// right only for rows that pass `filter`. See [`TransactionError::try_other_copy`].
    pub async fn open_view(
        &self,
        slice: SliceId,
        epoch: Epoch,
        view: ReadView,
        table: Arc<TableShape>,
        filter: &Filter,
    ) -> Result<TableView, TransactionError> {
        self.participant.open_view(slice, epoch, view, &table, filter).await
    }

    /// See [`BulkWriter::beside`].
    pub fn bulk_writer(&self, grant: BulkGrant, memory_bytes: usize) -> BulkWriter {
        BulkWriter::beside(&self.participant, grant, memory_bytes)
    }

    /// See [`Fallback::drain`].
    pub async fn drain(&self) -> Result<(), DrainError> {
        self.fallback.drain().await
    }

    /// The same for a worker that is to leave its directory behind.
    pub async fn drain_for_move(&self) -> Result<(), DrainError> {
        self.fallback.drain_for_move().await
    }

    /// Takes an error met while scanning a view. A damaged file is replaced from the other copy in
    /// the background.
    pub fn scan_failed(&self, slice: SliceId, error: StorageError) -> TransactionError {
        self.participant.explain(slice, error)
    }
}
