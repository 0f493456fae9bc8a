//! The measurements behind the journal's entries. They assert nothing:
//! `cargo test --release -p understudy-query -- --ignored --nocapture --test-threads 1`.

use std::time::{Duration, Instant};

use crate::{Engine, Tuning};
use futures::TryStreamExt;

use super::system::System;
use super::{shop, tpch};

fn setting<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

/// Sorted, and from the optimized plan to the last row.
async fn times(system: &System, engine: &Engine, sql: &str, runs: usize) -> Vec<Duration> {
    let (plan, view, _transaction) = system.prepare(sql).await;
    let mut times = Vec::new();
    for _ in 0..runs {
        let started = Instant::now();
        engine.run(plan.clone(), view.clone()).try_collect::<Vec<_>>().await.unwrap();
        times.push(started.elapsed());
    }
    if setting("EXPLAIN", false) {
        println!("{}", system.explain(engine, sql, true).await);
    }
    times.sort();
    times
}

#[tokio::test]
#[ignore = "a measurement"]
async fn short_queries_sent_straight_and_as_stages() {
    let mut system = System::start(setting("WORKERS", 16), 4).await;
    shop::stock(&mut system, setting("LINES", 2_000_000)).await;
    let staged = system.engine.tuned(Tuning { always_staged: true, ..Tuning::default() });
    for sql in [
        "SELECT sum(amount) FROM line WHERE store = 3 AND receipt = 26",
        "SELECT count(*) FROM store",
        "SELECT day, sum(amount) FROM line WHERE store = 3 GROUP BY day ORDER BY day",
        "SELECT region, sum(amount) FROM line JOIN store USING (store) GROUP BY region ORDER BY \
         region",
    ] {
        let (straight, staged) = (
            times(&system, &system.engine, sql, 201).await,
            times(&system, &staged, sql, 201).await,
        );
        println!(
            "median {:.2?} straight (worst {:.2?}), {:.2?} as stages: {sql}",
            straight[100], straight[200], staged[100]
        );
    }
}

#[tokio::test]
#[ignore = "a measurement"]
async fn many_workers_with_and_without_intermediate_aggregators() {
    let mut system = System::start(setting("WORKERS", 256), 4).await;
    system.create_as("numbers", 1, &[0], "SELECT value FROM generate_series(1, 100000)").await;
    for max_direct_tasks in [usize::MAX, 1, usize::MAX, 1] {
        let engine = system.engine.tuned(Tuning { max_direct_tasks, ..Tuning::default() });
        let median = times(&system, &engine, "SELECT sum(value) FROM numbers", 51).await[25];
        println!("median {median:.2?} with at most {max_direct_tasks} direct tasks");
    }
}

#[tokio::test]
#[ignore = "a measurement"]
async fn tpch_queries() {
    let mut system = System::with_memory(setting("WORKERS", 8), 4, 4 << 30).await;
    tpch::load(&mut system, setting("SCALE", 1.0)).await;
    let mut logarithms = 0.0;
    for number in 1..=22 {
        let median = times(&system, &system.engine, &tpch::text(number), 3).await[1];
        logarithms += median.as_secs_f64().ln();
        println!("Q{number}: {median:.1?}");
    }
    println!("geometric mean: {:.1?}", Duration::from_secs_f64((logarithms / 22.0).exp()));
}
