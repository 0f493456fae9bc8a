//! What a bulk insert learns of its keys, as reads of its transaction.
//!
//! A bulk insert takes no lock, and its slices compare it with their newest rows. Its client learns
//! either that all the keys were vacant, or that one was taken. Like any read, that must agree with
//! the snapshot, and must still hold at commit.
//!
//! - If a key has changed since the snapshot, the snapshot moves, as it does for a lock.
//! - A key that was taken becomes a plain read.
//! - Keys that were vacant are kept so by the new rows. If those are rolled back to a savepoint,
//!   the range of their keys becomes a plain read.

use std::collections::BTreeSet;
use std::sync::Arc;

use understudy_placement::Statement;
use understudy_rows::{Filter, TableId, TableShape, Test, Value};

use crate::Result;
use crate::coordinator::Transaction;
use crate::coordinator::reading::Reads;
use crate::protocol::Finding;

#[derive(Default)]
pub struct Findings {
    /// The ranges of keys that bulk inserts found vacant, and that only their rows keep so.
    vacancies: Vec<(Statement, Arc<TableShape>, Filter)>,
    /// See [`watch_writes`](Transaction::watch_writes).
    watched: Option<(TableId, Statement)>,
}

impl Transaction {
    /// Call this before telling the client the outcome of a bulk insert, even if that is an error.
    pub async fn confirm_bulk_inserts(&mut self) -> Result<()> {
        let (mut taken, mut newer) = (Vec::new(), Reads::default());
        for (statement, finding) in self.take_findings() {
            match finding {
                Finding::Vacant(table, filter) => {
                    self.findings.vacancies.push((statement, table, filter))
                }
                Finding::AfterSnapshot(table) => newer.add(&table, Filter::default()),
                Finding::Taken { table, key, changed_by } => {
                    taken.push((changed_by, statement, table, key))
                }
            }
        }
        if !newer.is_empty()
            && taken.is_empty()
            && let Err(error) = Box::pin(self.move_snapshot(self.coordinator.moment().await?)).await
        {
            return Err(Box::pin(self.explain_failed_move(error, newer)).await);
        }
        // Several slices may have refused, and the client may be told of any one of them.
        taken.sort_by_key(|(changed_by, ..)| *changed_by);
        for (changed_by, failed, table, key) in taken {
            // A statement that fails says nothing of its other keys.
            self.findings.vacancies.retain(|(statement, ..)| *statement != failed);
            // At any later timestamp the key might be vacant again.
            if let Some(changed_by) = changed_by.filter(|&it| it > self.snapshot())
                && let Err(error) = Box::pin(self.share_snapshot(changed_by)).await
            {
                let newer = Reads::of_keys(&table, [&key]);
                return Err(Box::pin(self.explain_failed_move(error, newer)).await);
            }
            self.note_plain_read(&table, &Filter::for_key(&table, &key));
        }
        Ok(())
    }

    /// Has the bulk writes to a table report their keys, from now until they are
    /// [taken](Self::take_written_values).
    pub fn watch_writes(&mut self, table: TableId) {
        self.findings.watched = Some((table, self.writes.statement));
    }

    /// Whether the table is being [watched](Self::watch_writes).
    pub fn watches_writes(&self, table: TableId) -> bool {
        self.findings.watched.is_some_and(|(watched, _)| watched == table)
    }

    /// The position of each distribution column in which the watched writes had few values, with
    /// those values. Call `next_statement` first.
    pub fn take_written_values(&mut self, table: &TableShape) -> Vec<(usize, Vec<Value>)> {
        let Some((_, from)) = self.findings.watched.take_if(|(watched, _)| *watched == table.id)
        else {
            return Vec::new();
        };
        let reports =
            self.findings.vacancies.iter().filter(|(at, it, _)| *at >= from && it.id == table.id);
        let listed = |&position: &usize| {
            let mut all = BTreeSet::new();
            for (.., filter) in reports.clone() {
                let id = table.columns[position].id;
                match &filter.conditions.iter().find(|it| it.column == id)?.test {
                    Test::OneOf(values) => all.extend(values.iter().cloned()),
                    Test::Between(..) => return None,
                }
            }
            (!all.is_empty()).then(|| (position, Vec::from_iter(all)))
        };
        table.distribution.iter().filter_map(listed).collect()
    }

    /// Turns into reads what was learned by the statements that are about to be rolled back.
    pub(super) fn remember_findings(&mut self, from: Statement) {
        self.findings.watched = None;
        for (statement, finding) in self.take_findings() {
            match finding {
                Finding::Vacant(table, filter) => {
                    self.findings.vacancies.push((statement, table, filter))
                }
                Finding::Taken { table, key, .. } => {
                    self.note_plain_read(&table, &Filter::for_key(&table, &key))
                }
                Finding::AfterSnapshot(_) => {}
            }
        }
        let undone = self.findings.vacancies.extract_if(.., |(statement, ..)| *statement >= from);
        for (_, table, filter) in Vec::from_iter(undone) {
            self.note_plain_read(&table, &filter);
        }
    }

    fn take_findings(&mut self) -> Vec<(Statement, Finding)> {
        self.update_bulk(|it| std::mem::take(&mut it.findings)).unwrap_or_default()
    }
}
