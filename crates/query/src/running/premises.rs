//! What an attempt has assumed about [kept](super::kept) rows, and how it makes sure.
//!
//! The invariant: no row, no end of rows and no SQL error leaves a plan while a premise is unconfirmed. A fragment that
//! is sent straight to every slice takes the premises along, which costs no message. Failing that they get a round
//! of their own, or in a wide system a question to the council.

use std::sync::Arc;

use datafusion::arrow::datatypes::Schema;
use datafusion::common::Result;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;

use super::{Attempt, direct};
use crate::failure::Failure;
use crate::operators::{Batches, Confirm, Fragment, Gather, Operation, Premise};

#[derive(Default)]
pub(super) struct Premises(Mutex<Assumed>);

#[derive(Default)]
struct Assumed {
    all: Vec<Premise>,
    /// The first so many are known to hold.
    confirmed: usize,
}

/// Stands for the premises that had been assumed by some moment.
#[derive(Clone, Copy)]
pub(super) struct Upto(usize);

impl Premises {
    pub fn assume(&self, premise: Premise) {
        self.0.lock().all.push(premise);
    }

    pub fn unconfirmed(&self) -> Option<(Confirm, Upto)> {
        let Assumed { all, confirmed } = &*self.0.lock();
        (*confirmed < all.len()).then(|| (Confirm { premises: all[*confirmed..].to_vec() }, Upto(all.len())))
    }

    pub fn are_confirmed(&self) -> bool {
        let assumed = self.0.lock();
        assumed.confirmed == assumed.all.len()
    }

    pub fn note_confirmed(&self, Upto(count): Upto) {
        let mut assumed = self.0.lock();
        assumed.confirmed = assumed.confirmed.max(count);
    }
}

impl Attempt {
    /// Confirms in a round of its own whatever has not been confirmed yet.
    pub(super) async fn confirm(self: &Arc<Self>) -> Result<()> {
        let Some((confirm, upto)) = self.premises.unconfirmed() else { return Ok(()) };
        if self.is_wide() {
            self.confirm_with_council(&confirm.premises).await?;
            self.premises.note_confirmed(upto);
            return Ok(());
        }
        let plan = confirm.plan(Arc::new(Schema::empty()), Vec::new());
        let gather = Gather { fragment: Fragment { id: self.next_fragment(), plan, rows: 0.0 }, order: None };
        let context = self.node().context(self.node().config());
        direct::gather(self, &gather, &context)?.try_collect::<Vec<_>>().await?;
        self.premises.note_confirmed(upto);
        Ok(())
    }

    async fn confirm_with_council(&self, premises: &[Premise]) -> Result<(), Failure> {
        let tables = premises.iter().map(|premise| premise.table.id).collect();
        let changes = self.node().council.last_changed(tables).await;
        let changes = changes.map_err(|error| Failure::Transaction(error.into()))?;
        match premises.iter().zip(changes).find(|(premise, changed)| *changed > premise.since) {
            Some((premise, _)) => Err(Failure::Outdated(premise.table.id)),
            None => Ok(()),
        }
    }

    /// The failure to report in place of one that outdated rows may have caused.
    pub(super) async fn blame(self: &Arc<Self>, failure: Failure) -> Failure {
        match failure {
            Failure::Sql(_) => self.confirm().await.err().map_or(failure, Failure::from),
            _ => failure,
        }
    }

    /// Holds back the first thing that `batches` gives until the premises are confirmed.
    pub(super) fn once_confirmed(self: Arc<Self>, mut batches: Batches) -> Batches {
        let confirmed = async move {
            let first = match batches.try_next().await {
                Ok(first) => first,
                Err(error) => return Err(self.blame(error.into()).await.into()),
            };
            self.confirm().await?;
            Result::<Batches>::Ok(match first {
                Some(first) => std::future::ready(Ok(first)).into_stream().chain(batches).boxed(),
                None => futures::stream::empty().boxed(),
            })
        };
        confirmed.try_flatten_stream().boxed()
    }
}
