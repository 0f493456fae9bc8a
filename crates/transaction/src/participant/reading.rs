//! Serving MVCC snapshot reads, from either current copy.
//!
//! A transaction that commits at or before the snapshot was prepared on this copy before the
//! snapshot was issued. Either this copy has settled it, or the read brings its timestamp, in the
//! council's list of unsettled transactions. So a read asks nobody. It waits only for a transaction
//! that is listed as undecided, because it is validating its reads at an earlier timestamp, and
//! only if that transaction has changed a row that the read wants.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use understudy_host::{Bug, probe};
use understudy_placement::{Outcome, Timestamp, TransactionId};
use understudy_rows::{FetchedBytes, Filter, Key, Row, TableId, TableShape, value_at};
use understudy_storage::TableView;

use super::slice_request::{FEW_KEYS, SliceRequest};
use crate::protocol::{Answer, ReadView, TableReads};
use crate::{Result, TransactionError};

const OUTAGE_CHECK_PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct Reader<'v> {
    view: &'v ReadView,
    /// The reader's own transaction, whose outcome is never waited for.
    transaction: Option<TransactionId>,
}

impl SliceRequest<'_> {
    pub async fn get(
        &self,
        view: ReadView,
        table: Arc<TableShape>,
        keys: Vec<Key>,
        max_bytes: Option<usize>,
    ) -> Result<Answer> {
        let filters: Vec<_> = keys.iter().map(|key| Filter::for_key(&table, key)).collect();
        let view = self.view(view, &table, &filters).await?;
        let is_small = keys.len() <= FEW_KEYS;
        let find = move || {
            let (mut rows, mut bytes) = (Vec::with_capacity(keys.len()), FetchedBytes::default());
            for (key, filter) in keys.into_iter().zip(filters) {
                let row = view.rows(&filter)?.into_iter().find(|row| table.key_of(row) == key);
                row.iter().try_for_each(|row| bytes.add(row))?;
                if bytes.exceed(max_bytes) {
                    return Ok(Answer::Refused);
                }
                rows.push(row);
            }
            Ok(Answer::Found(rows))
        };
        self.read(is_small, find).await
    }

    pub async fn scan(
        &self,
        view: ReadView,
        table: Arc<TableShape>,
        filter: Filter,
        limit: usize,
        max_bytes: Option<usize>,
    ) -> Result<Answer> {
        let view = self.view(view, &table, std::slice::from_ref(&filter)).await?;
        let is_small = names_few_keys(&table, &filter);
        let scan = move || {
            let (mut rows, mut bytes) = (Vec::new(), FetchedBytes::default());
            for batch in view.scan(&(0..table.columns.len()).collect::<Vec<_>>(), &filter) {
                let batch = batch?;
                if rows.len() + batch.num_rows() > limit {
                    return Ok(Answer::Scanned(None));
                }
                for index in 0..batch.num_rows() {
                    let values = batch.columns().iter().map(|column| value_at(column, index));
                    let row = values.collect::<Result<Row, _>>()?;
                    if bytes.add(&row).is_err() {
                        return Ok(Answer::Scanned(None));
                    } else if bytes.exceed(max_bytes) {
                        return Ok(Answer::Refused);
                    }
                    rows.push(row);
                }
            }
            Ok(Answer::Scanned(Some(rows)))
        };
        self.read(is_small, scan).await
    }

    pub async fn check(
        &self,
        checker: Option<TransactionId>,
        after: Timestamp,
        view: ReadView,
        reads: Vec<TableReads>,
        counts_prepared: bool,
    ) -> Result<Answer> {
        let reader = Reader { view: &view, transaction: checker };
        for (table, filters) in reads {
            if counts_prepared && self.has_prepared_writer(checker, &table, &filters).await? {
                return Err(TransactionError::Conflict { table: table.id });
            }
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
        let reader = Reader { view: &view, transaction };
        let mut view = self.resolved_view(reader, table, filters).await?;
        let additions = view.unfolded_additions();
        if table.comparison().is_some() {
            let filters = filters.to_vec();
            return self.read(false, move || view.compare(&filters)).await;
        } else if additions == 0 || self.host().planted(Bug::SkipPendingAmounts) {
            return Ok(view);
        }
        probe!("transaction: a read adds amounts that are not folded");
        let filters = filters.to_vec();
        self.read(additions <= FEW_KEYS, move || view.add_amounts(&filters).map(|()| view)).await
    }

    /// A view that shows every commit by the snapshot, among the rows that pass any of the filters.
    async fn resolved_view(
        &self,
        reader: Reader<'_>,
        table: &Arc<TableShape>,
        filters: &[Filter],
    ) -> Result<TableView> {
        let (view, in_doubt) = self.view_with_listed(reader, table)?;
        if !in_doubt || self.host().planted(Bug::IgnoreUndecidedStamps) {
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
        probe!("transaction: a read waits for a decision");
        for writer in undecided {
            self.await_resolution(writer).await?;
        }
        Ok(self.view_with_listed(reader, table)?.0)
    }

    /// The table as it is now, with the commits that the reader has listed. It watches the
    /// undecided transactions that may commit by the snapshot, and says whether there are any.
    fn view_with_listed(
        &self,
        reader: Reader<'_>,
        table: &Arc<TableShape>,
    ) -> Result<(TableView, bool)> {
        let ReadView { snapshot, own, ref outcomes, ref earlier, .. } = *reader.view;
        let earlier = earlier.as_ref().filter(|(_, tables)| tables.contains(&table.id));
        let snapshot = earlier.filter(|_| table.as_of.is_none()).map_or(snapshot, |(at, _)| *at);
        if !outcomes.may_serve(self.slice) {
            return Err(TransactionError::Misuse(format!("a view is not for {}", self.slice)));
        }
        let state = self.current()?;
        if let Some((transaction, _)) = own {
            state.transactions.require_live(self.slice, transaction)?;
        }
        let stamp_of = |writer| {
            let stamp = outcomes.of(writer).filter(|_| Some(writer) != reader.transaction);
            stamp.filter(|stamp| stamp.timestamp <= snapshot)
        };
        let writers = state.rows.writers(table.id);
        let view = state.rows.view(table.clone(), snapshot, own, |it| stamp_of(it).is_some());
        drop(state);
        let (mut view, mut in_doubt) = (view.map_err(|error| self.explain(error))?, false);
        for (writer, stamp) in writers.into_iter().filter_map(|it| Some((it, stamp_of(it)?))) {
            if stamp.is_decided {
                probe!("transaction: a read sees an unsettled commit");
                view.learn(writer, Outcome::Committed(stamp.timestamp));
            }
            in_doubt |= !stamp.is_decided;
        }
        Ok((view, in_doubt))
    }

    pub fn has_only_small_writes(&self, table: TableId) -> Result<bool> {
        Ok(self.current()?.transactions.bulk_writers.iter().all(|(written, _)| *written != table))
    }

    async fn await_resolution(&self, writer: TransactionId) -> Result<()> {
        let began = Instant::now();
        loop {
            let mut change = {
                let mut state = self.current()?;
                if !state.transactions.open.contains_key(&writer) {
                    return Ok(());
                }
                state.watch(writer)
            };
            self.participant.0.router.require_council_after(began.elapsed())?;
            _ = timeout(OUTAGE_CHECK_PERIOD, change.changed()).await;
        }
    }
}

/// Whether the filter lists a few values for each key column, and so picks out few rows.
fn names_few_keys(table: &TableShape, filter: &Filter) -> bool {
    filter.combinations(table, &table.key, FEW_KEYS).is_some()
}
