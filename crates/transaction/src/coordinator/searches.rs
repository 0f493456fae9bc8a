//! Searches for violations of a constraint, which are run again if validation fails.
//!
//! Such a search may read far more than its outcome depends on. That of a unique index on an
//! expression reads the whole table, and that of a foreign key reads whole rows of the parent. All
//! that the transaction has learned is that nothing was found. So a change to those rows is no
//! conflict if the search finds nothing at the later timestamp either, under the same changes of
//! the transaction's own.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use tokio::time::{Instant, timeout_at};
use understudy_placement::Timestamp;
use understudy_rows::{Filter, TableId, TableShape};

use super::Transaction;
use crate::protocol::ReadView;
use crate::{Result, sizes};

/// Readers may be waiting for the validation, so it runs no search past this time from its start.
pub(super) const MAX_SEARCH_TIME: Duration = Duration::from_secs(1);
/// A transaction that makes more searches, or has more bytes in their filters, keeps none.
const MAX_SEARCHES: usize = 64;
const MAX_FILTER_BYTES: usize = 256 << 10;

/// A query that has no effects, and gives the violations of a constraint.
pub trait Search: Send + Sync {
    /// False if in any doubt.
    fn finds_nothing(&self, view: ReadView) -> BoxFuture<'_, bool>;
}

/// A search that has been [begun](Transaction::begin_search).
pub struct BegunSearch {
    /// What it is to read through.
    pub view: ReadView,
    tables: Vec<TableId>,
    began: Instant,
    /// The earlier searches. They are lost with this one, whose reads are not told from theirs.
    earlier: Option<Searches>,
}

#[derive(Default)]
pub(super) struct Searches {
    kept: Vec<(Box<dyn Search>, ReadView, Vec<TableId>)>,
    filter_bytes: usize,
}

impl Transaction {
    /// As [`view`](Self::view), for a search. If it finds nothing, [keep](Self::keep_search) it.
    pub async fn begin_search(
        &mut self,
        reads: &[(Arc<TableShape>, Filter)],
    ) -> Result<BegunSearch> {
        let mut earlier = self.searches.take();
        let bytes: usize = reads.iter().map(|(_, filter)| sizes::of_filter(filter)).sum();
        earlier.iter_mut().for_each(|it| it.filter_bytes += bytes);
        let view = self.view_noting(reads, true).await?;
        let tables = reads.iter().map(|(table, _)| table.id).collect();
        Ok(BegunSearch { view, tables, began: Instant::now(), earlier })
    }

    /// Says that a search has found nothing, and hands it over to be run again.
    pub fn keep_search(&mut self, begun: BegunSearch, search: Box<dyn Search>) {
        let BegunSearch { view, tables, began, earlier } = begun;
        let has_room =
            |it: &Searches| it.kept.len() < MAX_SEARCHES && it.filter_bytes <= MAX_FILTER_BYTES;
        self.searches = earlier.filter(has_room).filter(|_| began.elapsed() < MAX_SEARCH_TIME);
        if let Some(searches) = &mut self.searches {
            searches.kept.push((search, view, tables));
        }
    }

    /// After a rollback to a savepoint, a search would no longer meet the rows that it tested.
    pub(super) fn forget_searches(&mut self) {
        self.searches.take_if(|it| !it.kept.is_empty());
    }

    /// Whether each search that read the table finds nothing at `upto`, by the deadline.
    pub(super) async fn searches_hold(
        &self,
        table: TableId,
        upto: Timestamp,
        deadline: Instant,
    ) -> bool {
        let Some(Searches { kept, .. }) = &self.searches else { return false };
        let (outcomes, holds_locks) = (self.council().outcomes(None, upto), self.may_hold_locks());
        let runs =
            kept.iter().filter(|(.., tables)| tables.contains(&table)).map(|(it, view, _)| {
                let outcomes = outcomes.clone();
                it.finds_nothing(ReadView { snapshot: upto, outcomes, holds_locks, ..view.clone() })
            });
        timeout_at(deadline, join_all(runs)).await.is_ok_and(|found| !found.contains(&false))
    }
}
