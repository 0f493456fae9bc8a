//! A line for each second of a run, so that whoever is watching can see the queries go on.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, interval_at};

use super::run::Run;
use crate::class::Class;
use crate::record::Request;
use crate::report::Wait;

pub async fn show_each_second(run: &Run) -> Infallible {
    if run.quiet {
        return std::future::pending().await;
    }
    let second = Duration::from_secs(1);
    let mut ticks = interval_at(Instant::now() + second, second);
    let mut shown = 0;
    eprintln!("\n  time  queries  slowest dashboard  changes  slowest commit  failed  phase");
    loop {
        ticks.tick().await;
        let line = {
            let record = run.record.lock();
            let new = &record.requests[std::mem::replace(&mut shown, record.requests.len())..];
            let succeeded = || new.iter().filter(|request| request.succeeded);
            let slowest = |is_counted: fn(Class) -> bool| {
                let waits =
                    succeeded().filter(|request| is_counted(request.class)).map(Request::wait);
                waits.max().map_or("-".into(), |wait| Wait(wait).to_string())
            };
            format!(
                "{:>4} s  {:>7}  {:>17}  {:>7}  {:>14}  {:>6}  {}",
                run.now().as_secs(),
                succeeded().filter(|request| request.class.is_query()).count(),
                slowest(|class| class == Class::Dashboard),
                succeeded().map(|request| u64::from(request.rows_changed)).sum::<u64>(),
                slowest(|class| !class.is_query()),
                new.iter().filter(|request| !request.succeeded && request.attempts > 0).count(),
                record.phases.last().map_or("", |(_, phase)| phase.label()),
            )
        };
        eprintln!("{line}");
    }
}
