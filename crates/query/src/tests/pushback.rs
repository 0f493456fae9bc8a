//! Workers with few rows send them to the gateway, and the others run the plan. `answers` checks
//! every kind of query in each mixture of the two.

use understudy_placement::WorkerId;

use super::shop;
use super::system::System;
use crate::{Reuse, Tuning};

/// Each of the four workers has about 2,000 lines, and gives one partial sum if it runs the plan.
const TOTAL: &str = "SELECT sum(amount) FROM line";

fn sending_up_to(pushback_rows: usize) -> Tuning {
    Tuning { pushback_rows, ..Tuning::default() }
}

#[tokio::test]
async fn each_worker_decides_by_its_own_rows() {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 8_000).await;
    let moved = async |pushback_rows| {
        let engine = system.engine.tuned(sending_up_to(pushback_rows)).with_reuse(Reuse::Forbidden);
        let plan = system.explain(&engine, TOTAL, true).await;
        let (_, moved) = plan.split_once(": 8000 rows read, ").expect(&plan);
        moved.split(' ').next().unwrap().parse::<usize>().unwrap()
    };
    assert_eq!(moved(4_000).await, 8_000);
    let some = moved(2_000).await;
    assert!((1_000..7_000).contains(&some), "{some} rows moved");
    // The scan is now known to be large, so no worker is asked for its rows.
    assert_eq!(moved(2_000).await, 4);
}

#[tokio::test]
async fn functions_of_texts_stay_on_the_workers_and_arithmetic_does_not() {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 400).await;
    for (argument, moved) in [("number * store + 1", 400), ("length(repeat(note, 9))", 4)] {
        let sql = format!("SELECT sum({argument}) FROM line");
        let plan = system.explain(&system.engine, &sql, true).await;
        assert!(plan.contains(&format!("400 rows read, {moved} rows moved")), "{plan}");
    }
}

#[tokio::test]
async fn wide_rows_count_as_several() {
    let mut system = System::patient(4, 4).await;
    let essays = "SELECT value AS id, repeat('x', 10000) AS body FROM generate_series(1, 400)";
    system.create_as("essay", 1, &[0], essays).await;
    let plan = system.explain(&system.engine, "SELECT sum(length(body)) FROM essay", true).await;
    assert!(plan.contains("400 rows read, 4 rows moved"), "{plan}");
}

#[tokio::test]
async fn the_other_copies_send_the_rows_of_a_paused_or_dead_worker() {
    let mut system = System::start(4, 4).await;
    shop::stock(&mut system, 8_000).await;
    let engine = system.engine.tuned(sending_up_to(10_000));
    let paused = system.pause(WorkerId(2));
    system.check(&engine, TOTAL).await;
    drop(paused);
    system.kill(WorkerId(2));
    system.check(&engine, TOTAL).await;
}

#[tokio::test]
async fn intermediate_aggregators_pass_rows_on_and_can_be_lost() {
    let mut system = System::start(9, 3).await;
    shop::stock(&mut system, 8_000).await;
    let engine = system.engine.tuned(Tuning { max_direct_tasks: 1, ..Tuning::default() });
    let plan = system.explain(&engine, TOTAL, true).await;
    assert!(plan.contains("8000 rows read, 8000 rows moved"), "{plan}");
    let _paused = [system.pause(WorkerId(0)), system.pause(WorkerId(4))];
    system.kill(WorkerId(8));
    for _ in 0..10 {
        system.check(&engine, TOTAL).await;
    }
}
