//! Validating the rows that an attempt took from the [table cache](crate::planner::TableCache).
//!
//! The invariant: no row, no end of rows and no SQL error leaves a plan while one of its
//! dependencies has not been validated. There are three ways to validate, and the cheapest that
//! applies is used.
//!
//! 1. A fragment that is sent straight to every slice takes the dependencies along, at no extra
//!    message.
//! 2. Otherwise they are sent to the workers in a round trip of their own.
//! 3. In a wide system that would be thousands of messages, so the council is asked instead when
//!    the tables last changed.

use std::sync::Arc;

use datafusion::arrow::datatypes::Schema;
use datafusion::common::Result;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;

use super::{Attempt, direct};
use crate::batches::Batches;
use crate::failure::Failure;
use crate::operators::{CacheDependency, Fragment, Gather, Operation, ValidateCache};

#[derive(Default)]
pub(super) struct CacheDependencies(Mutex<Recorded>);

#[derive(Default)]
struct Recorded {
    all: Vec<CacheDependency>,
    /// The first so many are known to hold.
    validated: usize,
}

/// Identifies the dependencies that had been added by some moment.
#[derive(Clone, Copy)]
pub(super) struct DependencyCount(usize);

impl CacheDependencies {
    pub fn add(&self, dependency: CacheDependency) {
        self.0.lock().all.push(dependency);
    }

    pub fn unvalidated(&self) -> Option<(ValidateCache, DependencyCount)> {
        let Recorded { all, validated } = &*self.0.lock();
        (*validated < all.len()).then(|| {
            (ValidateCache { dependencies: all[*validated..].to_vec() }, DependencyCount(all.len()))
        })
    }

    pub fn are_validated(&self) -> bool {
        let recorded = self.0.lock();
        recorded.validated == recorded.all.len()
    }

    pub fn note_validated(&self, DependencyCount(count): DependencyCount) {
        let mut recorded = self.0.lock();
        recorded.validated = recorded.validated.max(count);
    }
}

impl Attempt {
    /// Validates, in a round trip of its own, whatever has not been validated yet.
    pub(super) async fn validate(self: &Arc<Self>) -> Result<()> {
        let Some((validate, upto)) = self.dependencies.unvalidated() else { return Ok(()) };
        if self.context.is_wide() {
            self.validate_with_council(&validate.dependencies).await?;
            self.dependencies.note_validated(upto);
            return Ok(());
        }
        let plan = validate.plan(Arc::new(Schema::empty()), Vec::new());
        let gather = Gather {
            fragment: Fragment { id: self.context.next_fragment(), plan, rows: 0.0 },
            order: None,
        };
        let context = self.node().context(self.node().config());
        direct::gather(self, &gather, &context)?.try_collect::<Vec<_>>().await?;
        self.dependencies.note_validated(upto);
        Ok(())
    }

    async fn validate_with_council(&self, dependencies: &[CacheDependency]) -> Result<(), Failure> {
        let tables = dependencies.iter().map(|dependency| dependency.table.id).collect();
        let changes = self.node().council.last_changed(tables).await;
        let changes = changes.map_err(|error| Failure::Transaction(error.into()))?;
        match dependencies
            .iter()
            .zip(changes)
            .find(|(dependency, changed)| *changed > dependency.since)
        {
            Some((dependency, _)) => Err(Failure::StaleCache(dependency.table.id)),
            None => Ok(()),
        }
    }

    /// Stale cached rows could cause an SQL error that the real rows would not. If they are stale,
    /// this gives that failure instead, so that the query runs again.
    pub(super) async fn attribute(self: &Arc<Self>, failure: Failure) -> Failure {
        match failure {
            Failure::Sql(_) => self.validate().await.err().map_or(failure, Failure::from),
            _ => failure,
        }
    }

    /// Holds back the first item of `batches` until the dependencies are validated.
    pub(super) fn once_validated(self: Arc<Self>, mut batches: Batches) -> Batches {
        let validated = async move {
            let first = match batches.try_next().await {
                Ok(first) => first,
                Err(error) => return Err(self.attribute(error.into()).await.into()),
            };
            self.validate().await?;
            Result::<Batches>::Ok(match first {
                Some(first) => std::future::ready(Ok(first)).into_stream().chain(batches).boxed(),
                None => futures::stream::empty().boxed(),
            })
        };
        validated.try_flatten_stream().boxed()
    }
}
