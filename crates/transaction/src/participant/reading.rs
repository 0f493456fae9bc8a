//! Serving MVCC snapshot reads, from either current copy.
//!
//! A transaction that commits at or before the snapshot was prepared on this copy before the
//! snapshot was issued. So a read need only learn the outcomes of the transactions that are
//! prepared when it first looks, and that touch its rows. The reader's own gateway has sent its
//! outcomes along. Any other gateway is asked, and answers at once unless the transaction is
//! validating its reads at an earlier timestamp. A transaction is forced to an outcome only if its
//! gateway is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::sleep;
use understudy_host::probe;
use understudy_placement::{Outcome, Timestamp, TransactionId};
use understudy_rows::{FetchedBytes, Filter, Key, Row, TableId, TableShape, value_at};
use understudy_storage::TableView;

use super::slice_request::{FEW_KEYS, SliceRequest};
use crate::outcomes::{Outcomes, Visible};
use crate::protocol::{Answer, ReadView, TableReads, Visibility};
use crate::{Result, TransactionError};

/// A read waits this long for an outcome before it asks again, and then twice as long each time.
const MIN_PAUSE: Duration = Duration::from_millis(1);
const MAX_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Reader<'v> {
    view: &'v ReadView,
    /// The reader's own transaction, whose outcome is never waited for.
    transaction: Option<TransactionId>,
    /// The read is a validation, so the reader may itself be committing at this snapshot.
    is_check: bool,
}

impl SliceRequest<'_> {
    pub async fn get(
        &self,
        view: ReadView,
        table: Arc<TableShape>,
        keys: Vec<Key>,
    ) -> Result<Answer> {
        let filters: Vec<_> = keys.iter().map(|key| Filter::for_key(&table, key)).collect();
        let view = self.view(view, &table, &filters).await?;
        let is_small = keys.len() <= FEW_KEYS;
        let mut bytes = FetchedBytes::default();
        let find = move |(key, filter): (Key, Filter)| {
            let row = view.rows(&filter)?.into_iter().find(|row| table.key_of(row) == key);
            row.iter().try_for_each(|row| bytes.add(row))?;
            Ok(row)
        };
        self.read(is_small, move || keys.into_iter().zip(filters).map(find).collect())
            .await
            .map(Answer::Found)
    }

    pub async fn scan(
        &self,
        view: ReadView,
        table: Arc<TableShape>,
        filter: Filter,
        limit: usize,
    ) -> Result<Answer> {
        let view = self.view(view, &table, std::slice::from_ref(&filter)).await?;
        let is_small = names_few_keys(&table, &filter);
        let scan = move || {
            let (mut rows, mut bytes) = (Vec::new(), FetchedBytes::default());
            for batch in view.scan(&(0..table.columns.len()).collect::<Vec<_>>(), &filter) {
                let batch = batch?;
                if rows.len() + batch.num_rows() > limit {
                    return Ok(None);
                }
                for index in 0..batch.num_rows() {
                    let values = batch.columns().iter().map(|column| value_at(column, index));
                    let row = values.collect::<Result<Row, _>>()?;
                    if bytes.add(&row).is_err() {
                        return Ok(None);
                    }
                    rows.push(row);
                }
            }
            Ok(Some(rows))
        };
        self.read(is_small, scan).await.map(Answer::Scanned)
    }

    pub async fn check(
        &self,
        checker: Option<TransactionId>,
        after: Timestamp,
        upto: Timestamp,
        reads: Vec<TableReads>,
    ) -> Result<Answer> {
        let view = &ReadView { snapshot: upto, own: None, outcomes: Outcomes::default() };
        let reader = Reader { view, transaction: checker, is_check: true };
        for (table, filters) in reads {
            let view = self.resolved_view(reader, &table, &filters).await?;
            let is_small = filters.len() <= FEW_KEYS
                && filters.iter().all(|filter| names_few_keys(&table, filter));
            let changed = move || {
                filters
                    .iter()
                    .try_fold(false, |changed, filter| Ok(changed || view.changed(filter, after)?))
            };
            if self.read(is_small, changed).await? {
                return Err(TransactionError::Conflict { table: table.id });
            }
        }
        Ok(Answer::Done)
    }

    pub async fn view(
        &self,
        view: ReadView,
        table: &Arc<TableShape>,
        filters: &[Filter],
    ) -> Result<TableView> {
        let transaction = view.own.map(|(transaction, _)| transaction);
        self.resolved_view(Reader { view: &view, transaction, is_check: false }, table, filters)
            .await
    }

    /// A view that shows every commit by the snapshot, among the rows that pass any of the filters.
    async fn resolved_view(
        &self,
        reader: Reader<'_>,
        table: &Arc<TableShape>,
        filters: &[Filter],
    ) -> Result<TableView> {
        let (view, in_doubt) = self.view_knowing(reader, table, |_| None)?;
        if !in_doubt {
            return Ok(view);
        }
        let (examined, filters) = (view.clone(), filters.to_vec());
        let is_small = filters.len() <= FEW_KEYS && self.has_only_small_writes(table.id)?;
        let undecided = move || {
            filters.iter().map(|filter| examined.undecided(filter)).collect::<Result<Vec<_>, _>>()
        };
        let undecided: BTreeSet<_> =
            self.read(is_small, undecided).await?.into_iter().flatten().collect();
        if undecided.is_empty() {
            return Ok(view);
        }
        let learned =
            try_join_all(undecided.iter().map(|&writer| self.learn(reader, table.id, writer)))
                .await?;
        let learned: BTreeMap<_, _> = undecided.into_iter().zip(learned).collect();
        let visible = |writer| {
            Some(learned.get(&writer).copied().flatten().map_or(Visible::Never, Visible::At))
        };
        let (view, in_doubt) = self.view_knowing(reader, table, visible)?;
        assert!(!in_doubt, "a read knows the outcome of every writer that it may see");
        Ok(view)
    }

    /// The table as it is now, with the commits that the reader's gateway or `learned` knows of. It
    /// watches the other transactions that may commit by the snapshot, and says whether there are
    /// any.
    fn view_knowing(
        &self,
        reader: Reader<'_>,
        table: &Arc<TableShape>,
        learned: impl Fn(TransactionId) -> Option<Visible>,
    ) -> Result<(TableView, bool)> {
        let ReadView { snapshot, own, ref outcomes } = *reader.view;
        let state = self.current()?;
        if let Some((transaction, _)) = own {
            state.transactions.require_live(self.slice, transaction)?;
        }
        let may_precede = |writer: &_| {
            Some(*writer) != reader.transaction
                && state
                    .transactions
                    .prepared(*writer)
                    .is_some_and(|prepared| prepared.floor < snapshot)
        };
        let writers = state.rows.writers(table.id).into_iter().filter(may_precede);
        let writers = writers
            .map(|writer| (writer, outcomes.of(writer, snapshot).or_else(|| learned(writer))));
        let watched: BTreeMap<_, _> =
            writers.filter(|(_, visible)| *visible != Some(Visible::Never)).collect();
        let view =
            state.rows.view(table.clone(), snapshot, own, |writer| watched.contains_key(&writer));
        drop(state);
        let mut view = view.map_err(|error| self.explain(error))?;
        for (&writer, visible) in &watched {
            if let Some(Visible::At(timestamp)) = *visible {
                view.learn(writer, Outcome::Committed(timestamp));
            }
        }
        Ok((view, watched.values().any(Option::is_none)))
    }

    pub fn has_only_small_writes(&self, table: TableId) -> Result<bool> {
        Ok(self.current()?.transactions.bulk_writers.iter().all(|(written, _)| *written != table))
    }

    /// The writer's timestamp, if it committed and this copy may not know. Otherwise a new view is
    /// right as it is.
    async fn learn(
        &self,
        reader: Reader<'_>,
        table: TableId,
        writer: TransactionId,
    ) -> Result<Option<Timestamp>> {
        tokio::select! {
            biased;
            resolved = self.await_resolution(writer) => resolved.map(|()| None),
            asked = self.ask_outcome(reader, table, writer) => asked,
        }
    }

    async fn await_resolution(&self, writer: TransactionId) -> Result<()> {
        loop {
            let mut change = {
                let mut state = self.current()?;
                if state.transactions.prepared(writer).is_none() {
                    return Ok(());
                }
                state.watch(writer)
            };
            _ = change.changed().await;
        }
    }

    async fn ask_outcome(
        &self,
        reader: Reader<'_>,
        table: TableId,
        writer: TransactionId,
    ) -> Result<Option<Timestamp>> {
        let snapshot = reader.view.snapshot;
        let mut pause = MIN_PAUSE;
        loop {
            let visibilities =
                self.participant.ask_visibilities(writer.gateway, vec![writer], snapshot).await;
            match visibilities
                .ok()
                .and_then(|mut visibilities| visibilities.pop())
                .unwrap_or(Visibility::Unknown)
            {
                Visibility::Later | Visibility::Ended(Outcome::Aborted) => return Ok(None),
                Visibility::Timestamped(timestamp) if timestamp == snapshot && reader.is_check => {
                    // Each of two transactions with one timestamp could be waiting for the other's
                    // check.
                    return Err(TransactionError::Conflict { table });
                }
                Visibility::AwaitingTimestamp | Visibility::Timestamped(_) => {
                    probe!("transaction: a read waits for a decision")
                }
                Visibility::Ended(Outcome::Committed(timestamp)) => return Ok(Some(timestamp)),
                Visibility::Unknown => return self.force_outcome(writer).await,
            }
            sleep(pause).await;
            pause = MAX_PAUSE.min(2 * pause);
        }
    }
}

/// Whether the filter lists a few values for each key column, and so picks out few rows.
fn names_few_keys(table: &TableShape, filter: &Filter) -> bool {
    filter.combinations(table, &table.key, FEW_KEYS).is_some()
}
