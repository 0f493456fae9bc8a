//! The seeded simulator: a whole system, its clients and its faults, in one thread and in simulated
//! time.
//!
//! The council, fallback, storage, transaction and worker crates run here unchanged. A seed chooses
//! the system's shape, the work, the faults and every delay, so [`simulate`] gives the same run
//! each time. The clients record all that they send and get back, and the checkers hold that record
//! against the promises.

mod check;
mod clients;
mod convergence;
mod dice;
mod faults;
mod history;
mod observer;
mod outages;
mod plan;
mod query;
mod specimens;
mod sweep;
mod system;
mod tables;
mod tempo;
mod views;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use understudy_host::simulated;

pub use check::Violation;
pub use observer::print_logs;
pub use plan::{
    FIRST_DAMAGE_SEED, FIRST_ERASURE_SEED, FIRST_HEALING_BESIDE_DAMAGE_SEED, FIRST_HEALING_SEED,
    FIRST_INTERRUPTED_HEALING_SEED, FIRST_INTERRUPTED_RESIZING_SEED, FIRST_LOSSY_SEED,
    FIRST_RESIZING_SEED, FIRST_SMALL_BUDGET_SEED, FIRST_STALE_LIST_SEED, FIRST_VIEW_SEED,
    FIRST_WEAK_THIRD_COPY_SEED, FIRST_WRONG_EVICTION_SEED,
};
pub use specimens::{Specimens, specimens};
pub use sweep::{Totals, sweep};
pub use understudy_host::Bug;

use dice::Dice;
use plan::Plan;
use system::System;

/// What one seed did.
#[derive(Debug)]
pub struct Report {
    pub seed: u64,
    pub verdict: Result<(), Violation>,
    /// How often each fault was injected, each rare path ran, and transactions ended in each way.
    pub counts: BTreeMap<String, u64>,
    pub simulated: Duration,
    /// A hash of all that the clients saw and of when each rare path ran.
    pub trace: u64,
}

/// Runs one seed, with `bug` planted in every node.
pub fn simulate(seed: u64, bug: Option<Bug>) -> Report {
    observer::begin();
    let (mut simulated, mut trace) = (Duration::ZERO, DefaultHasher::new());
    let verdict = catch_unwind(AssertUnwindSafe(|| {
        simulated::run(seed, async |world| {
            let start = Instant::now();
            observer::start_clock();
            bug.inspect(|&bug| world.plant(bug));
            let plan = Plan::of_seed(seed, &Dice::new(&world));
            tracing::info!(?plan);
            let system = System::start(world, plan, clients::start);
            let lived = tokio::select! {
                biased;
                lived = live(&system) => lived,
                never = system.supervise() => match never {},
                never = system.watch_outages() => match never {},
            };
            simulated = start.elapsed();
            let history = system.history.finish();
            format!("{history:?}").hash(&mut trace);
            // A wrong answer matters more than the stall or the disorder that may have come with
            // it.
            let kept_rows = check::unchanged(&history, &system.unchanged.lock());
            let answers = check::answers(&history, &system.past_reads.lock(), lived.is_ok());
            let past = check::past(
                &history,
                &system.past_answers.lock(),
                &system.plan,
                &system.stalls.lock(),
            );
            answers.and(past).and(kept_rows).and(lived).and(check::service(
                &history,
                &system.plan,
                &system.stalls.lock(),
            ))
        })
    }));
    let observed = observer::end();
    observed.trace.finish().hash(&mut trace);
    let verdict =
        verdict.unwrap_or_else(|_| Err(Violation::Panic(observed.panic.unwrap_or_default())));
    let logged =
        observed.unexpected_error.map_or(Ok(()), |error| Err(Violation::LoggedError(error)));
    Report {
        seed,
        verdict: verdict.and(logged),
        counts: observed.counts,
        simulated,
        trace: trace.finish(),
    }
}

async fn live(system: &Arc<System>) -> Result<(), Violation> {
    system.until_whole().await?;
    clients::load(system).await?;
    faults::inject(system).await?;
    clients::stop(system).await?;
    convergence::convergence(system).await?;
    clients::audit(system).await
}
