//! A crowd of further analysts, who offer more than the server can do and then go home.
//!
//! They have connections of their own, as many as the regular analysts have. What they have not yet
//! sent when they leave is forgotten, so that the time to recover is the server's, and not that of
//! a backlog in the bench. For the same reason they do not repeat a query that was refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::sleep;

use super::analysts;
use super::pool::Pool;
use super::run::Run;
use crate::plan::{Arrivals, Overload};
use crate::record::Phase;

/// How long the server has to get its waits back to normal.
const DRAINING: Duration = Duration::from_secs(30);

/// Runs for the plan's duration as usual, then with the crowd, and then as usual again.
pub async fn script(run: &Arc<Run>, overload: &Overload, crowd: Arc<Pool>) {
    let Arrivals::PerSecond(usual) = run.plan.arrivals else { return };
    sleep(run.plan.duration).await;
    run.enter(Phase::Overload);
    let rate = f64::from(usual) * (overload.factor - 1.0);
    let stay = run.now()..run.now() + overload.length;
    let phases = async {
        let busy = BusyThreads::start(overload.busy_threads);
        sleep(overload.length).await;
        drop(busy);
        run.enter(Phase::Draining);
        sleep(DRAINING).await;
        run.enter(Phase::Recovered);
        sleep(run.plan.duration).await;
        run.end();
    };
    tokio::join!(analysts::ask_as_crowd(run, crowd, rate, stay), phases);
}

/// Stands for other programs on the machine. Dropping it ends the threads.
struct BusyThreads(Arc<AtomicBool>);

impl BusyThreads {
    fn start(count: u32) -> BusyThreads {
        let stops = Arc::<AtomicBool>::default();
        for stops in std::iter::repeat_n(stops.clone(), count as usize) {
            std::thread::spawn(move || {
                while !stops.load(Ordering::Relaxed) {
                    std::hint::spin_loop();
                }
            });
        }
        BusyThreads(stops)
    }
}

impl Drop for BusyThreads {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
