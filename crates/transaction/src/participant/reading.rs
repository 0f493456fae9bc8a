//! Serving reads at a snapshot, from either current copy.
//!
//! A transaction that commits by the snapshot was prepared on this copy before the snapshot was issued. So a
//! read need only know the outcomes of those that are prepared when it first looks, and that touch its rows.
//! Their gateway is asked, and one that has yet to take its timestamp is skipped, so a read waits for a disk only
//! behind a decision that is being logged. Only a transaction whose gateway is gone is forced to an outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::sleep;
use understudy_host::probe;
use understudy_placement::{Outcome, Timestamp, TransactionId};
use understudy_rows::{Filter, Key, TableId, TableShape, rows_of};
use understudy_storage::TableView;

use super::visit::{FEW_KEYS, Visit};
use crate::protocol::{Answer, Fate, Home, ReadView, TableReads};
use crate::{Result, TransactionError};

/// A read waits this long for an outcome before it asks again, and then twice as long each time.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Reader {
    view: ReadView,
    /// Never waited for.
    transaction: Option<TransactionId>,
    /// It may itself be committing at the snapshot.
    is_check: bool,
}

impl Visit<'_> {
    pub async fn get(&self, view: ReadView, table: Arc<TableShape>, keys: Vec<Key>) -> Result<Answer> {
        let filters: Vec<_> = keys.iter().map(|key| Filter::for_key(&table, key)).collect();
        let view = self.view(view, &table, &filters).await?;
        let little = keys.len() <= FEW_KEYS;
        let find = move |(key, filter): (Key, Filter)| {
            Ok(view.rows(&filter)?.into_iter().find(|row| table.key_of(row) == key))
        };
        self.read(little, move || keys.into_iter().zip(filters).map(find).collect()).await.map(Answer::Found)
    }

    pub async fn scan(
        &self,
        view: ReadView,
        table: Arc<TableShape>,
        filter: Filter,
        limit: usize,
    ) -> Result<Answer> {
        let view = self.view(view, &table, std::slice::from_ref(&filter)).await?;
        let little = is_narrow(&table, &filter);
        let scan = move || {
            let mut rows = Vec::new();
            for batch in view.scan(&(0..table.columns.len()).collect::<Vec<_>>(), &filter) {
                let batch = batch?;
                if rows.len() + batch.num_rows() > limit {
                    return Ok(None);
                }
                rows.extend(rows_of(&batch)?);
            }
            Ok(Some(rows))
        };
        self.read(little, scan).await.map(Answer::Scanned)
    }

    pub async fn check(
        &self,
        checker: Option<TransactionId>,
        after: Timestamp,
        upto: Timestamp,
        reads: Vec<TableReads>,
    ) -> Result<Answer> {
        let reader =
            Reader { view: ReadView { snapshot: upto, own: None }, transaction: checker, is_check: true };
        for (table, filters) in reads {
            let view = self.settled_view(reader, &table, &filters).await?;
            let little = filters.len() <= FEW_KEYS && filters.iter().all(|filter| is_narrow(&table, filter));
            let changed = move || {
                filters.iter().try_fold(false, |changed, filter| Ok(changed || view.changed(filter, after)?))
            };
            if self.read(little, changed).await? {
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
        self.settled_view(Reader { view, transaction, is_check: false }, table, filters).await
    }

    /// A view that shows every commit by the snapshot, among the rows that pass any of the filters.
    async fn settled_view(
        &self,
        reader: Reader,
        table: &Arc<TableShape>,
        filters: &[Filter],
    ) -> Result<TableView> {
        let (view, homes) = self.view_watching(reader, table, |_| true)?;
        if homes.is_empty() {
            return Ok(view);
        }
        let (examined, filters) = (view.clone(), filters.to_vec());
        let little = filters.len() <= FEW_KEYS && self.has_only_small_writes(table.id)?;
        let undecided =
            move || filters.iter().map(|filter| examined.undecided(filter)).collect::<Result<Vec<_>, _>>();
        let undecided: BTreeSet<_> = self.read(little, undecided).await?.into_iter().flatten().collect();
        if undecided.is_empty() {
            return Ok(view);
        }
        let learn = |&writer| self.learn(reader, table.id, writer, homes[&writer]);
        let timestamps = try_join_all(undecided.iter().map(learn)).await?;
        let learned: BTreeMap<_, _> =
            undecided.into_iter().zip(timestamps).filter_map(|(writer, at)| Some((writer, at?))).collect();
        let (mut view, homes) = self.view_watching(reader, table, |writer| learned.contains_key(&writer))?;
        homes.into_keys().for_each(|writer| view.learn(writer, Outcome::Committed(learned[&writer])));
        Ok(view)
    }

    /// The table as it is now, watching the chosen transactions that may commit by the snapshot, and their homes.
    fn view_watching(
        &self,
        reader: Reader,
        table: &Arc<TableShape>,
        chosen: impl Fn(TransactionId) -> bool,
    ) -> Result<(TableView, BTreeMap<TransactionId, Home>)> {
        let ReadView { snapshot, own } = reader.view;
        let state = self.current()?;
        if let Some((transaction, _)) = own {
            state.ledger.require_live(self.slice, transaction)?;
        }
        let others =
            state.rows.writers(table.id).into_iter().filter(|writer| Some(*writer) != reader.transaction);
        let home = |writer| {
            Some((writer, state.ledger.prepared(writer).filter(|prepared| prepared.floor < snapshot)?.home))
        };
        let homes: BTreeMap<_, _> = others.filter(|writer| chosen(*writer)).filter_map(home).collect();
        let view = state.rows.view(table.clone(), snapshot, own, |writer| homes.contains_key(&writer));
        Ok((view.map_err(|error| self.explain(error))?, homes))
    }

    pub fn has_only_small_writes(&self, table: TableId) -> Result<bool> {
        Ok(self.current()?.ledger.bulk_writers.iter().all(|(written, _)| *written != table))
    }

    /// The writer's timestamp, if it committed and this copy may not know. Otherwise a new view is right as it is.
    async fn learn(
        &self,
        reader: Reader,
        table: TableId,
        writer: TransactionId,
        home: Home,
    ) -> Result<Option<Timestamp>> {
        tokio::select! {
            biased;
            resolved = self.await_resolution(writer) => resolved.map(|()| None),
            asked = self.ask_after(reader, table, writer, home) => asked,
            error = self.give_up_on(home) => Err(error),
        }
    }

    /// A commit that is merely slow must not fail those who wait for it.
    async fn give_up_on(&self, home: Home) -> TransactionError {
        let router = &self.participant.0.router;
        match home {
            Home::Slice(home) => router.until_down(home).await,
            Home::Council => router.council.until_down().await.into(),
        }
    }

    async fn await_resolution(&self, writer: TransactionId) -> Result<()> {
        loop {
            let mut change = {
                let mut state = self.current()?;
                if state.ledger.prepared(writer).is_none() {
                    return Ok(());
                }
                state.watch(writer)
            };
            _ = change.changed().await;
        }
    }

    async fn ask_after(
        &self,
        reader: Reader,
        table: TableId,
        writer: TransactionId,
        home: Home,
    ) -> Result<Option<Timestamp>> {
        let snapshot = reader.view.snapshot;
        let mut pause = FIRST_PAUSE;
        loop {
            let fates = self.participant.ask_fates(writer.gateway, vec![writer]).await;
            match fates.ok().and_then(|mut fates| fates.pop()).unwrap_or(Fate::Unknown) {
                Fate::Open | Fate::Ended(Outcome::Aborted) => return Ok(None),
                Fate::Stamped(timestamp) if timestamp > snapshot => return Ok(None),
                Fate::Stamped(timestamp) if timestamp == snapshot && reader.is_check => {
                    // Each of two transactions with one timestamp could be waiting for the other's check.
                    return Err(TransactionError::Conflict { table });
                }
                Fate::Stamping | Fate::Stamped(_) => probe!("transaction: a read waits for a decision"),
                Fate::Ended(Outcome::Committed(timestamp)) => return Ok(Some(timestamp)),
                Fate::Unknown => return self.settle_through(home, writer).await,
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}

/// Whether the filter lists a few values for each key column, and so picks out few rows.
fn is_narrow(table: &TableShape, filter: &Filter) -> bool {
    filter.combinations(table, &table.key, FEW_KEYS).is_some()
}
