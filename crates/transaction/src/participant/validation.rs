//! Forward validation: keeping a prepared transaction's plain reads valid, without locks.
//!
//! A transaction that changes the catalog gets its timestamp only from the log entry that commits
//! it, so it cannot validate its reads at that timestamp beforehand. It logs its read set with its
//! prepare instead. The slice's log then orders it against every writer of those rows.
//!
//! - A writer that prepared *earlier* is waited for. If it commits, the reader fails. The wait is
//!   reported like a wait for a lock, so the deadlock detector sees it.
//! - A writer that prepares *later* is not answered until the council has decided the reader, and
//!   the slice asks the council to abort it. If the reader has committed already, the writer's
//!   timestamp is bound to be the later one.
//!
//! So a read set costs a writer one trip to the council at most, whatever becomes of the reader's
//! gateway, and it costs other readers nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::time::Instant;
use understudy_fallback::Primary;
use understudy_host::{Bug, probe};
use understudy_placement::TransactionId;
use understudy_rows::{Filter, TableShape};
use understudy_storage::TableView;

use super::SliceState;
use super::slice_request::{Blocked, SliceRequest};
use super::state::{END_OF_TIME, Step};
use crate::protocol::{Answer, Blocker, Caller, ReadSet, TableReads, WriteRequest};
use crate::{Result, TransactionError, sizes};

/// Every later prepare is tested against each filter, so more than this many count as a read of the
/// slice's whole part of the table.
const MAX_LOGGED_FILTERS: usize = 64;
/// So do filters of more bytes than this, since no budget counts a logged read set.
const MAX_LOGGED_BYTES: usize = 256 << 10;

/// The form of a read set that is logged. It covers at least the same rows.
pub fn coarsen(read_set: &ReadSet) -> ReadSet {
    let mut room = MAX_LOGGED_BYTES;
    let coarse = |(table, filters): &TableReads| {
        let bytes: usize = filters.iter().map(sizes::of_filter).sum();
        if filters.len() > MAX_LOGGED_FILTERS || bytes > room {
            return (table.clone(), vec![Filter::default()]);
        }
        room -= bytes;
        (table.clone(), filters.clone())
    };
    ReadSet { snapshot: read_set.snapshot, tables: read_set.tables.iter().map(coarse).collect() }
}

impl<'p> SliceRequest<'p> {
    /// Finishes a prepare that has been logged on a slice with read sets. Gives an answer if the
    /// request must be sent again.
    pub async fn validate_prepare(
        &self,
        request: &WriteRequest,
        until: Instant,
    ) -> Result<Option<Answer>> {
        self.abort_invalidated_readers(&request.caller).await?;
        let Some(read_set) = &request.read_set else { return Ok(None) };
        loop {
            let mut writers = self.earlier_writers(&request.caller, read_set).await?;
            if writers.is_empty() {
                return Ok(None);
            }
            probe!("transaction: a read set waits for a prepared writer");
            let blocked = {
                let mut state = self.state_with(&request.caller)?;
                writers.retain(|&writer| state.transactions.prepared(writer).is_some());
                Blocked::by(&mut state, writers.into_iter().map(Blocker::holder).collect())
            };
            if let Some(blocked) = blocked
                && let Some(waiting) = self.wait(blocked, until).await
            {
                return Ok(Some(waiting));
            }
        }
    }

    /// Has the council decide every transaction whose read set holds a row that `writer` changes.
    pub async fn abort_invalidated_readers(&self, writer: &Caller) -> Result<()> {
        if self.host().planted(Bug::IgnoreReadSets) {
            return Ok(());
        }
        let mut candidates = Vec::new();
        {
            let state = self.state_with(writer)?;
            let others = state
                .transactions
                .read_sets
                .iter()
                .filter(|(reader, _)| **reader != writer.transaction);
            for (&reader, read_set) in others {
                for (table, filters) in &read_set.tables {
                    if state.rows.writers(table.id).contains(&writer.transaction) {
                        let is_writer = |other| other == writer.transaction;
                        let view = state.rows.view(table.clone(), END_OF_TIME, None, is_writer);
                        candidates.push((
                            reader,
                            view.map_err(|error| self.explain(error))?,
                            filters.clone(),
                        ));
                    }
                }
            }
        }
        for (reader, view, filters) in candidates {
            let table = view.shape().id;
            if self.writers_among(view, filters).await?.is_empty() {
                continue;
            }
            probe!("transaction: a writer invalidates a read set");
            {
                let mut state = self.state_with(writer)?;
                if !state.transactions.read_sets.contains_key(&reader) {
                    continue;
                }
                // If the reader's prepare is still waiting here, this tells it why it has failed.
                state.append_lazily(
                    Step::MustAbort(TransactionError::Conflict { table }).of(reader),
                );
            }
            self.force_outcome(reader).await?;
        }
        Ok(())
    }

    /// Fails if a commit has changed what `reader` read. Gives the prepared transactions that may.
    async fn earlier_writers(
        &self,
        reader: &Caller,
        read_set: &ReadSet,
    ) -> Result<BTreeSet<TransactionId>> {
        let mut writers = BTreeSet::new();
        for (table, filters) in &read_set.tables {
            let view = {
                let state = self.state_with(reader)?;
                let is_prepared = |other| {
                    other != reader.transaction && state.transactions.prepared(other).is_some()
                };
                state.rows.view(table.clone(), END_OF_TIME, None, is_prepared)
            };
            let view = view.map_err(|error| self.explain(error))?;
            let (committed, read, snapshot) = (view.clone(), filters.clone(), read_set.snapshot);
            let changed = move || {
                read.iter().try_fold(false, |changed, filter| {
                    Ok(changed || committed.changed(filter, snapshot)?)
                })
            };
            if self.read(false, changed).await? {
                return Err(TransactionError::Conflict { table: table.id });
            }
            writers.extend(self.writers_among(view, filters.clone()).await?);
        }
        Ok(writers)
    }

    /// Whether a read set with these filters would have to wait just now.
    pub async fn has_prepared_writer(
        &self,
        reader: Option<TransactionId>,
        table: &Arc<TableShape>,
        filters: &[Filter],
    ) -> Result<bool> {
        let view = {
            let state = self.primary()?;
            let is_prepared =
                |other| Some(other) != reader && state.transactions.prepared(other).is_some();
            state.rows.view(table.clone(), END_OF_TIME, None, is_prepared)
        };
        let view = view.map_err(|error| self.explain(error))?;
        Ok(!self.writers_among(view, filters.to_vec()).await?.is_empty())
    }

    /// The transactions that `view` watches, and that have changed a row which passes some filter.
    async fn writers_among(
        &self,
        view: TableView,
        filters: Vec<Filter>,
    ) -> Result<Vec<TransactionId>> {
        let search = move || {
            filters.iter().map(|filter| view.undecided(filter)).collect::<Result<Vec<_>, _>>()
        };
        Ok(self.read(false, search).await?.concat())
    }

    /// The primary's state, if it still holds the caller's request. A copy that was deposed may
    /// since have been given the other's log.
    fn state_with(&self, caller: &Caller) -> Result<Primary<'p, SliceState>> {
        let state = self.primary()?;
        if self.is_new(&state.transactions, caller)? {
            Err(self.try_other_copy())
        } else {
            Ok(state)
        }
    }
}
