//! The loss of a worker costs time, and never a row.

use std::time::Duration;

use crate::Tuning;
use futures::{StreamExt, TryStreamExt};
use understudy_placement::{CouncilId, WorkerId};

use super::shop;
use super::system::{System, exchanging, relaying, text_of, through_aggregators};

#[derive(Clone, Copy)]
enum Fault {
    Kill,
    Pause,
}

/// The results are far larger than all that can be in flight, so the worker is lost with most of
/// its rows unsent.
async fn survives_midway(fault: Fault, tuning: Tuning, sql: &str) {
    let mut system = System::start(3, 3).await;
    shop::stock(&mut system, 400_000).await;
    let engine = system.engine.tuned(tuning);
    system.assert_shuffles(&engine, sql, usize::from(sql == SHUFFLED)).await;
    let plan = system.explain(&engine, sql, false).await;
    assert!(sql != JOINED || plan.contains("Broadcast"), "{plan}");
    let (mut rows, _transaction) = system.open(&engine, sql).await;
    let mut batches = vec![rows.next().await.unwrap().unwrap()];
    let _paused = match fault {
        Fault::Kill => {
            system.kill(WorkerId(1));
            None
        }
        Fault::Pause => Some(system.pause(WorkerId(1))),
    };
    batches.extend(rows.try_collect::<Vec<_>>().await.unwrap());
    let (mut found, mut expected) = (text_of(&batches), system.expected(sql).await);
    if !sql.contains("ORDER BY") {
        found.sort();
        expected.sort();
    }
    assert!(found == expected, "{} rows for {}", found.len(), expected.len());
}

const REPEATED_ROWS: &str = "SELECT note, sku, day FROM line";
const SORTED: &str = "SELECT note, receipt FROM line ORDER BY amount, receipt, number";
/// Among three workers one side of this is broadcast, and among six both are shuffled.
const JOINED: &str =
    "SELECT note, customer FROM line JOIN receipt ON line.receipt = receipt.receipt";
const SHUFFLED: &str =
    "SELECT note, customer FROM line FULL JOIN receipt ON line.receipt = receipt.receipt";

#[tokio::test]
async fn a_scan_survives_after_rows_were_sent() {
    survives_midway(Fault::Kill, Tuning::default(), REPEATED_ROWS).await;
    survives_midway(Fault::Pause, Tuning::default(), REPEATED_ROWS).await;
}

#[tokio::test]
async fn a_sort_survives_after_rows_were_sent() {
    survives_midway(Fault::Kill, Tuning::default(), SORTED).await;
}

#[tokio::test]
async fn a_broadcast_survives_after_rows_were_sent() {
    for tuning in [exchanging, relaying] {
        survives_midway(Fault::Kill, tuning(), JOINED).await;
        survives_midway(Fault::Pause, tuning(), JOINED).await;
    }
}

#[tokio::test]
async fn a_shuffle_survives_after_rows_were_sent() {
    survives_midway(Fault::Kill, exchanging(), SHUFFLED).await;
    survives_midway(Fault::Pause, exchanging(), SHUFFLED).await;
}

#[tokio::test]
async fn a_relayed_shuffle_survives_after_rows_were_sent() {
    survives_midway(Fault::Kill, relaying(), SHUFFLED).await;
    survives_midway(Fault::Pause, relaying(), SHUFFLED).await;
}

/// From the second loss on, the gateway holds each task's rows until the task has ended.
#[tokio::test]
async fn a_result_survives_one_worker_after_another() {
    for (tuning, sql) in [(Tuning::default(), REPEATED_ROWS), (exchanging(), JOINED)] {
        let mut system = System::start(6, 2).await;
        shop::stock(&mut system, 400_000).await;
        let engine = system.engine.tuned(tuning);
        system.assert_shuffles(&engine, sql, usize::from(sql == JOINED)).await;
        let (mut rows, _transaction) = system.open(&engine, sql).await;
        let mut found = Vec::new();
        for (victim, rows_before) in [(0, 1), (3, 20_000), (4, 40_000)] {
            while found.len() < rows_before {
                found.extend(text_of(&[rows.next().await.unwrap().unwrap()]));
            }
            system.kill(WorkerId(victim));
        }
        found.extend(text_of(&rows.try_collect::<Vec<_>>().await.unwrap()));
        let mut expected = system.expected(sql).await;
        found.sort();
        expected.sort();
        assert!(found == expected, "{} rows for {}", found.len(), expected.len());
    }
}

#[tokio::test]
async fn rows_that_would_differ_are_not_sent_early() {
    let mut system = System::start(3, 3).await;
    shop::stock(&mut system, 400_000).await;
    let (mut rows, _transaction) =
        system.open(&system.engine, "SELECT receipt, number, note, random() FROM line").await;
    let mut batches = vec![rows.next().await.unwrap().unwrap()];
    system.kill(WorkerId(0));
    batches.extend(rows.try_collect::<Vec<_>>().await.unwrap());
    let keys: Vec<_> = batches.iter().map(|batch| batch.project(&[0, 1]).unwrap()).collect();
    let keys = text_of(&keys);
    assert_eq!(
        (keys.len(), keys.iter().collect::<std::collections::HashSet<_>>().len()),
        (400_000, 400_000)
    );
}

#[tokio::test]
async fn queries_go_on_while_a_worker_in_each_cluster_is_lost() {
    let mut system = System::start(6, 3).await;
    shop::stock(&mut system, 8_000).await;
    let engines = [system.engine.clone(), system.engine.tuned(exchanging())];
    let _paused = system.pause(WorkerId(0));
    system.kill(WorkerId(4));
    for engine in engines.iter().cycle().take(20) {
        system
            .check(
                engine,
                "SELECT sku, count(*) FROM (SELECT sku FROM line UNION ALL SELECT 7) GROUP BY sku",
            )
            .await;
        system
            .check(
                engine,
                "SELECT category, sum(amount) FROM line JOIN product USING (sku) GROUP BY 1",
            )
            .await;
    }
}

/// Two groups lose their aggregators, whose successors then find members lost.
#[tokio::test]
async fn intermediate_aggregators_survive_workers_and_can_be_lost() {
    for tuning in [through_aggregators(), Tuning { pushback_rows: 0, ..through_aggregators() }] {
        let mut system = System::start(9, 3).await;
        shop::stock(&mut system, 8_000).await;
        let engine = system.engine.tuned(tuning);
        let sql =
            "SELECT sku, count(*) FROM (SELECT sku FROM line UNION ALL SELECT 7) GROUP BY sku";
        system.check(&engine, sql).await;
        let _paused = [system.pause(WorkerId(0)), system.pause(WorkerId(4))];
        system.kill(WorkerId(8));
        for _ in 0..10 {
            system.check(&engine, sql).await;
        }
    }
}

/// The council is stopped too, so that no eviction can end the wait, and the paused workers'
/// heartbeats go on. The first hedge for their aggregator has to ask one of them.
#[tokio::test]
async fn the_hedge_for_a_silent_aggregator_is_hedged_in_its_turn() {
    let mut system = System::start(9, 3).await;
    shop::stock(&mut system, 8_000).await;
    let engine = system.engine.tuned(through_aggregators());
    let sql = "SELECT count(*) FROM line WHERE sku > 3";
    system.check(&engine, sql).await;
    let (plan, view, _transaction) = system.prepare(sql).await;
    system.kill(CouncilId(0));
    let _paused = [system.pause(WorkerId(0)), system.pause(WorkerId(3))];
    let asking = engine.run(plan, view).try_collect::<Vec<_>>();
    let rows = tokio::time::timeout(Duration::from_secs(60), asking).await.unwrap().unwrap();
    assert_eq!(text_of(&rows), system.expected(sql).await);
}

#[tokio::test]
async fn with_both_copies_lost_the_error_names_them() {
    let mut system = System::start(4, 2).await;
    shop::stock(&mut system, 2_000).await;
    let _paused = system.pause(WorkerId(2));
    system.kill(WorkerId(3));
    let (sql, exchanging) =
        ("SELECT note, count(*) FROM line GROUP BY note", system.engine.tuned(exchanging()));
    let (direct, staged) =
        tokio::join!(system.ask(&system.engine, sql), system.ask(&exchanging, sql));
    for error in [direct.unwrap_err(), staged.unwrap_err()] {
        assert_eq!(error.state.code(), "58000");
        assert!(
            error.message.contains("worker-2") && error.message.contains("worker-3"),
            "{error}"
        );
    }
    let is_up = |sku: &i64| {
        let slice = system
            .layout
            .slice_for_values(Default::default(), [understudy_rows::Value::Integer(*sku)].iter());
        system.layout.slice(slice).primary < WorkerId(2)
    };
    system
        .check(
            &system.engine,
            &format!("SELECT * FROM product WHERE sku = {}", (2..).find(is_up).unwrap()),
        )
        .await;
}

#[tokio::test]
async fn a_write_survives_a_worker() {
    let mut system = System::start(3, 3).await;
    shop::stock(&mut system, 200_000).await;
    let sql = "SELECT receipt * 4 + number AS id, note FROM line";
    system.create_as("copy", 1, &[0], &format!("{sql} WHERE receipt < 0")).await;
    // Frozen before it starts, the worker fails the write only after the others have sent their
    // rows.
    let paused = system.pause(WorkerId(2));
    let resume = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        drop(paused);
    };
    let (written, ()) = tokio::join!(system.insert(&system.engine, "copy", sql), resume);
    assert_eq!(written.unwrap(), 200_000);
    let summary = |table: &str| {
        format!("SELECT count(*), count(DISTINCT id), sum(length(note)) FROM ({table})")
    };
    let found = system.ask(&system.engine, &summary("SELECT * FROM copy")).await.unwrap();
    assert_eq!(found, system.expected(&summary(sql)).await);
}

#[tokio::test]
async fn a_panic_beneath_a_broadcast_is_not_taken_for_the_end_of_its_rows() {
    let mut system = System::start(3, 3).await;
    shop::stock(&mut system, 40_000).await;
    let engine = system.engine.tuned(exchanging());
    let sql = "SELECT note, category FROM line JOIN product USING (sku)";
    let plan = system.explain(&engine, sql, false).await;
    assert!(plan.contains("Broadcast") && !plan.contains("Shuffle"), "{plan}");
    // Every stage now panics at its first batch.
    system.rows_allowed.close();
    let error = system.ask(&engine, sql).await.map(|rows| rows.len()).unwrap_err();
    assert!(error.message.contains("panicked"), "{error}");
}
