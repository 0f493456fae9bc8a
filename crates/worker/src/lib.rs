//! One storage worker, assembled.
#![allow(clippy::todo, unused_variables)]

mod settings;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_council::{Client, CouncilError};
use understudy_fallback::{CompareError, Comparison};
use understudy_host::Host;
use understudy_placement::{Epoch, SliceId, WorkerId};
use understudy_rows::{Filter, TableShape};
use understudy_storage::{StorageError, TableView};
use understudy_transaction::{ReadView, TransactionError};

pub use settings::Settings;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Council(#[from] CouncilError),
    #[error(transparent)]
    Fallback(#[from] understudy_fallback::StartError),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub fallback: understudy_fallback::Status,
    pub undo_bytes: u64,
    /// Transactions that hold locks or undecided rows here.
    pub open_transactions: usize,
    /// Committed rows in the slices of which this worker is the acting primary.
    pub rows: u64,
    /// Segments and recent rows of all its copies.
    pub stored_bytes: u64,
    pub segments: u64,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Worker {}

impl Worker {
    /// Waits for the council, for as long as that takes, recovers from the disk and starts serving.
    pub async fn start(host: Host, settings: Settings) -> Result<Worker, StartError> {
        todo!()
    }

    pub fn id(&self) -> WorkerId {
        todo!()
    }

    pub fn host(&self) -> &Host {
        todo!()
    }

    pub fn council(&self) -> &Client {
        todo!()
    }

    /// This worker's copy of a table's slice, primary or fallback, as `view` sees it. The result is right only
    /// for rows that pass `filter`. See [`TransactionError::try_other_copy`].
    pub async fn open_view(
        &self,
        slice: SliceId,
        epoch: Epoch,
        view: ReadView,
        table: Arc<TableShape>,
        filter: &Filter,
    ) -> Result<TableView, TransactionError> {
        todo!()
    }

    /// Takes an error met while scanning a view. A damaged file is replaced from the other copy in the background.
    pub fn scan_failed(&self, slice: SliceId, error: StorageError) -> TransactionError {
        todo!()
    }

    pub fn status(&self) -> Status {
        todo!()
    }

    /// Digests both copies of each slice of which this worker is the acting primary.
    pub async fn compare_copies(&self) -> Vec<(SliceId, Result<Comparison, CompareError>)> {
        todo!()
    }
}
