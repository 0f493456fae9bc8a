//! Tasks that are started for a statement work under its budget and for its user, even those that
//! DataFusion starts.

use std::any::Any;
use std::pin::pin;
use std::task::ready;

use datafusion_common_runtime::{JoinSetTracer, set_join_set_tracer};
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use understudy_budget::{Budget, Turnstile, UserId};

use super::charging::charging;
use super::turns::in_turns_of;

type Output = Box<dyn Any + Send>;

pub(super) fn under_current_budget<F: Future + Send + 'static>(
    work: F,
) -> BoxFuture<'static, F::Output> {
    let user = UserId::current();
    let work = in_turns_of(user, user.attach(work));
    match Budget::current() {
        Some(budget) => match budget.turnstile() {
            Some(turnstile) => budget.attach(through(turnstile, work)).boxed(),
            None => budget.attach(work).boxed(),
        },
        None => work.boxed(),
    }
}

/// Holds the turnstile during each poll of `work`, and never while `work` waits.
async fn through<F: Future>(turnstile: Turnstile, work: F) -> F::Output {
    let (mut work, mut entering) = (pin!(work), pin!(turnstile.lock()));
    poll_fn(|context| {
        let _turn = ready!(entering.as_mut().poll(context));
        entering.set(turnstile.lock());
        work.as_mut().poll(context)
    })
    .await
}

/// Applies to the whole process.
pub(super) fn inherit_budgets() {
    // It fails only if it has been done before.
    _ = set_join_set_tracer(&InheritBudget);
}

struct InheritBudget;

impl JoinSetTracer for InheritBudget {
    fn trace_future(&self, work: BoxFuture<'static, Output>) -> BoxFuture<'static, Output> {
        charging(Budget::current(), under_current_budget(work)).boxed()
    }

    fn trace_block(
        &self,
        work: Box<dyn FnOnce() -> Output + Send>,
    ) -> Box<dyn FnOnce() -> Output + Send> {
        let user = UserId::current();
        match Budget::current() {
            Some(budget) => Box::new(move || budget.run(|| user.run(work))),
            None => Box::new(move || user.run(work)),
        }
    }
}
