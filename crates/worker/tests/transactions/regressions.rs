//! What the simulator found. A seed stops meaning the same run as soon as the code changes, so each
//! fault is set up here by hand.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use understudy_host::simulated::SimulatedDisk;
use understudy_host::simulated::{Firewall, Scheduling};
use understudy_host::{DOWN_AFTER, MachineId};
use understudy_placement::{CouncilId, GatewayId, Roles, WorkerId};
use understudy_transaction::{CatalogEntry, Transaction};

use crate::system::*;

const LONGEST_STALL: Duration = Duration::from_secs(3);

async fn roles_of(system: &System, account: i64) -> Roles {
    *system.gateway(0).council().refresh_map().await.unwrap().roles(system.slice_of(account).id)
}

#[test]
fn a_transaction_that_lost_its_locks_is_not_shown_half_of_the_one_that_took_them() {
    transcript(async |system| {
        system.open(0..10).await;
        let elsewhere = (2..10).find(|&id| system.slice_of(id) != system.slice_of(1)).unwrap();
        let mut sleeper = system.begin(0).await;
        sleeper.add(&[(1, 0)]).await.unwrap();
        system.world.pause(GatewayId(0));
        add_and_commit(system.begin(1).await, vec![(1, -5), (elsewhere, 5)]).await.unwrap();
        system.world.resume(GatewayId(0));
        assert_eq!(sqlstate(sleeper.add(&[(elsewhere, 0)]).await), "40001");
    });
}

#[test]
fn nor_is_one_that_lost_them_a_moment_ago_and_has_heard_nothing_of_it() {
    transcript(async |system| {
        system.open(0..40).await;
        let lost = system.slice_of(1);
        let holders = [lost.primary, lost.fallback];
        let apart = |id: &i64| [system.slice_of(*id).primary, system.slice_of(*id).fallback];
        let elsewhere =
            (2..40).find(|id| apart(id).iter().all(|it| !holders.contains(it))).unwrap();
        let mut unaware = system.begin(0).await;
        unaware.add(&[(1, 0)]).await.unwrap();
        (0..3).for_each(|member| system.world.cut(GatewayId(0), CouncilId(member)));
        holders.into_iter().for_each(|worker| system.world.cut_power(worker));
        tokio::join!(system.start_worker(holders[0]), system.start_worker(holders[1]));
        let rival = add_and_commit(system.begin(1).await, vec![(1, -5), (elsewhere, 5)]);
        // The lock may have reached a disk, and then the rival waits for it.
        if timeout(Duration::from_millis(400), rival).await.is_ok() {
            let changes = [(elsewhere, 0)];
            let heal = async {
                sleep(Duration::from_millis(200)).await;
                system.world.heal();
            };
            assert_eq!(sqlstate(tokio::join!(unaware.add(&changes), heal).0), "40001");
        }
    });
}

#[test]
fn two_down_are_refused_in_time_behind_a_catalog_change_that_needed_them() {
    transcript(async |system| {
        system.open(0..40).await;
        let lost = system.slice_of(0);
        let down = [lost.primary, lost.fallback];
        let safe = (1..40).find(|&id| !down.contains(&system.slice_of(id).primary)).unwrap();
        let mut change = system.begin(0).await;
        change.balances(&[0]).await.unwrap();
        change.add(&[(safe, 0)]).await.unwrap();
        change.change_catalog(
            "name".to_owned(),
            Some(CatalogEntry { value: "value".into(), table: None }),
        );
        let _commit = on(system.gateway(0).host(), change.commit());
        sleep(Duration::from_millis(system.world.roll(0..=20))).await;
        down.into_iter().for_each(|worker| system.world.kill(worker));
        sleep(Duration::from_millis(100)).await;

        let start = Instant::now();
        let refusal = async |gateway| sqlstate(system.begin(gateway).await.balances(&[0]).await);
        assert_eq!(tokio::join!(refusal(0), refusal(1)), ("58000", "58000"));
        assert!(start.elapsed() < Duration::from_secs(10), "it took {:?}", start.elapsed());
    });
}

#[test]
fn a_worker_that_cannot_reach_a_gateway_does_not_take_its_transactions_for_orphans() {
    transcript(async |system| {
        system.open(0..2).await;
        let mut holder = system.begin(0).await;
        holder.add(&[(1, 1)]).await.unwrap();
        system.world.cut(system.slice_of(1).primary, GatewayId(0));
        let mut rival = system.spawn(1, |transaction| add_and_commit(transaction, vec![(1, 10)]));
        rival.assert_waits().await;
        holder.commit().await.unwrap();
        rival.join().await.unwrap();
        assert_eq!(system.balances(&[1]).await, [111]);
    });
}

#[test]
fn nor_does_a_worker_that_hears_nobody_at_all() {
    transcript(async |system| {
        system.open(0..2).await;
        let (deaf, mut holder) = (system.slice_of(1).primary, system.begin(0).await);
        holder.add(&[(1, 1)]).await.unwrap();
        let rival = system.spawn(1, |transaction| add_and_commit(transaction, vec![(1, 10)]));
        sleep(Duration::from_millis(50)).await;
        // With no leader, nobody takes its slices away before it has had time to judge.
        (0..3).for_each(|member| system.world.pause(CouncilId(member)));
        system.world.running().into_iter().for_each(|other| system.world.cut_one_way(other, deaf));
        sleep(Duration::from_secs(3)).await;
        system.world.heal();
        (0..3).for_each(|member| system.world.resume(CouncilId(member)));
        holder.commit().await.unwrap();
        rival.join().await.unwrap();
    });
}

#[test]
fn a_worker_that_cannot_reach_the_council_still_evicts_its_standby() {
    transcript(async |system| {
        system.open(0..2).await;
        sleep(Duration::from_secs(2)).await;
        let Roles { acting, standby, .. } = roles_of(&system, 1).await;
        (0..3).for_each(|member| system.world.cut(acting.worker, CouncilId(member)));
        system.world.kill(standby.unwrap().worker);
        timeout(LONGEST_STALL, add_and_commit(system.begin(0).await, vec![(1, 1)]))
            .await
            .unwrap()
            .unwrap();
    });
}

#[test]
fn a_comparison_reports_damage_that_no_query_has_met_and_repairs_it() {
    transcript(async |system| {
        system.open(0..600).await;
        sleep(Duration::from_secs(30)).await;
        let disk = system.world.disk(WorkerId(1));
        for (path, bytes) in disk.image().0.iter().filter(|(path, _)| path.ends_with(".segment")) {
            disk.flip_bit(path, system.world.roll(0..=bytes.len() as u64 - 1) as usize);
        }
        let mut reported = 0;
        for worker in system.workers() {
            reported +=
                worker.compare_copies().await.iter().filter(|(_, result)| result.is_err()).count();
        }
        // That the next comparison agrees is checked after every transcript.
        assert!(reported > 0);
    });
}

/// Damages the primary's files of the slice that holds account 0, and gives their paths. Each piece
/// of work that the primary gives to another thread then takes `compute_ms`.
async fn damage_the_files_of_account_0(system: &System, compute_ms: u64) -> Vec<String> {
    system.open(0..600).await;
    sleep(Duration::from_secs(30)).await;
    let slice = system.slice_of(0);
    // A restart also empties the cache.
    system
        .world
        .set_scheduling(Scheduling { late_percent: 0, compute_ms: compute_ms..=compute_ms });
    system.start_worker(slice.primary).await;
    sleep(Duration::from_secs(120)).await;
    system.await_serving().await;
    let (disk, folder) = (system.world.disk(slice.primary), format!("{}/", slice.id));
    let mut segments = disk.image().0;
    segments.retain(|path, _| path.starts_with(&folder) && path.ends_with(".segment"));
    for (path, bytes) in &segments {
        (0..bytes.len()).for_each(|offset| disk.flip_bit(path, offset));
    }
    segments.into_keys().collect()
}

/// A large file or a busy machine can make a repair take any time. Here it waits for a thread.
#[test]
fn a_write_waits_for_a_slow_repair_of_the_file_that_it_needs() {
    transcript(async |system| {
        damage_the_files_of_account_0(&system, 10_000).await;
        let started = Instant::now();
        add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
        assert!(started.elapsed() >= Duration::from_secs(10), "the repair was not slow");
        assert_eq!(system.balances(&[0]).await, [101]);
        system.world.set_scheduling(Scheduling::default());
        system.start_worker(system.slice_of(0).primary).await;
    });
}

#[test]
fn a_write_is_soon_refused_if_the_file_that_it_needs_cannot_be_repaired() {
    transcript(async |system| {
        let paths = damage_the_files_of_account_0(&system, 1).await;
        let other = system.world.disk(system.slice_of(0).fallback);
        paths.iter().for_each(|path| other.refuse_to_open(path, true));
        let write = add_and_commit(system.begin(0).await, vec![(0, 1)]);
        assert_eq!(sqlstate(timeout(Duration::from_secs(10), write).await.unwrap()), "XX001");
        paths.iter().for_each(|path| other.refuse_to_open(path, false));
        add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
    });
}

#[test]
fn a_write_is_soon_refused_if_its_file_is_damaged_and_the_other_copy_has_just_stalled() {
    transcript(async |system| {
        damage_the_files_of_account_0(&system, 1).await;
        system.world.hold(system.slice_of(0).fallback);
        let write = add_and_commit(system.begin(0).await, vec![(0, 1)]);
        let outcome = timeout(Duration::from_secs(10), write).await.expect("the refusal is late");
        assert_eq!(sqlstate(outcome), "XX001");
        system.world.resume(system.slice_of(0).fallback);
        system.await_serving().await;
        add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
    });
}

#[test]
fn a_write_waits_for_a_slow_repair_that_follows_a_failed_one() {
    transcript(async |system| {
        let paths = damage_the_files_of_account_0(&system, 10_000).await;
        let other = system.world.disk(system.slice_of(0).fallback);
        paths.iter().for_each(|path| other.refuse_to_open(path, true));
        let write = system.spawn(0, |transaction| add_and_commit(transaction, vec![(0, 1)]));
        sleep(Duration::from_secs(1)).await;
        paths.iter().for_each(|path| other.refuse_to_open(path, false));
        write.join().await.expect("the write does not wait");
        system.world.set_scheduling(Scheduling::default());
        system.start_worker(system.slice_of(0).primary).await;
    });
}

#[test]
fn damage_that_nobody_looks_for_is_repaired_in_the_background() {
    is_repaired_in_the_background(SimulatedDisk::flip_bit);
}

#[test]
fn so_is_damage_that_the_page_cache_hides() {
    is_repaired_in_the_background(SimulatedDisk::flip_bit_beneath_cache);
}

fn is_repaired_in_the_background(harm: fn(&SimulatedDisk, &str, usize)) {
    let options = Options { scrub_rest: Some(Duration::from_secs(40)), ..Options::default() };
    transcript_with(options, async |system| {
        system.open(0..600).await;
        sleep(Duration::from_secs(30)).await;
        let disk = system.world.disk(WorkerId(1));
        let mut segments = disk.image().0;
        segments.retain(|path, _| path.ends_with(".segment"));
        segments.iter().for_each(|(path, bytes)| harm(&disk, path, bytes.len() / 2));
        let is_whole =
            |(path, bytes): (&String, _)| disk.durable_bytes(path).as_ref() == Some(bytes);
        assert!(!segments.is_empty() && !segments.iter().any(is_whole));
        sleep(Duration::from_secs(15)).await;
        assert!(segments.iter().all(is_whole));
    });
}

#[test]
fn a_segment_that_is_damaged_before_it_is_shipped_is_not_copied() {
    transcript(async |system| {
        let disk = system.world.disk(WorkerId(1));
        let damage = async {
            let mut seen = BTreeSet::new();
            for _ in 0..1_000 {
                for (path, bytes) in disk.image().0 {
                    if path.ends_with(".segment") && seen.insert(path.clone()) {
                        disk.flip_bit(&path, bytes.len() / 2);
                    }
                }
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::join!(system.open(0..600), damage);
        sleep(Duration::from_secs(10)).await;
        for worker in system.workers() {
            worker.compare_copies().await;
        }
        assert_eq!(system.total().await, 60_000);
    });
}

#[test]
fn wide_rows_are_read_from_several_slices_of_one_worker() {
    use understudy_rows::{ColumnType, Value};

    transcript(async |system| {
        let mut notes = (*accounts()).clone();
        notes.columns[2].column_type = ColumnType::Text;
        let (notes, keys) = (std::sync::Arc::new(notes), Vec::from_iter((0..40).map(key)));
        let mut writer = system.begin(0).await;
        writer.lock(&notes, &keys).await.unwrap();
        for id in 0..40 {
            let text = Value::Text("x".repeat(4 << 10));
            writer.put(&notes, vec![Value::Integer(id), Value::Integer(0), text]);
        }
        writer.commit().await.unwrap();
        let rows = system.begin(1).await.get(&notes, &keys).await.unwrap();
        assert_eq!(rows.iter().flatten().count(), 40);
    });
}

/// A transaction that has looked the accounts up, and has slept until long after they were dropped.
async fn outlive_the_accounts(system: &System) -> Transaction {
    let name = async |entry| {
        let mut change = system.begin(1).await;
        change.change_catalog("accounts".to_owned(), entry);
        change.commit().await.unwrap();
    };
    name(Some(CatalogEntry { value: "".into(), table: Some(accounts().id) })).await;
    system.open(0..10).await;
    sleep(Duration::from_secs(30)).await;
    let sleeper = system.begin(0).await;
    system.world.pause(GatewayId(0));
    // It is taken for dead, and so loses its snapshots.
    for node in system.world.running() {
        system.world.block_calls(node, GatewayId(0), Firewall::Refuses);
        system.world.block_calls(GatewayId(0), node, Firewall::Refuses);
    }
    name(None).await;
    sleep(Duration::from_secs(45)).await;
    system.world.heal();
    system.world.resume(GatewayId(0));
    sleeper
}

#[test]
fn a_snapshot_that_outlives_a_dropped_table_gets_an_error_and_not_an_empty_table() {
    transcript(async |system| {
        let mut sleeper = outlive_the_accounts(&system).await;
        assert_eq!(sqlstate(sleeper.balances(&[1]).await), "72000");
    });
}

/// A lock gives the newest rows, whatever the snapshot.
#[test]
fn nor_does_a_lock_find_the_rows_of_a_dropped_table_missing() {
    transcript(async |system| {
        let mut sleeper = outlive_the_accounts(&system).await;
        assert!(sleeper.catalog().get("accounts").is_some());
        let locked = sleeper.lock(&accounts(), &[key(1)]).await;
        assert!(matches!(sqlstate(locked.clone()), "40001" | "72000"), "{locked:?}");
    });
}

/// With half of all packets lost, every connection of a machine can stall at once for seconds.
#[test]
fn a_gateway_that_hears_no_machine_refuses_nothing_for_a_while_and_then_in_time() {
    for (heals_after, expected) in [(5, "00000"), (20, "58000")] {
        transcript(async |system| {
            system.open(0..2).await;
            system.world.place(GatewayId(0), MachineId(1));
            let mut reader = system.begin(0).await;
            system.world.isolate(GatewayId(0));
            let (world, began) = (system.world.clone(), Instant::now());
            tokio::spawn(async move {
                sleep(Duration::from_secs(heals_after)).await;
                world.heal();
            });
            assert_eq!(sqlstate(reader.balances(&[1]).await), expected);
            assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
        });
    }
}

/// Every answer to a ping then arrives after the next ping has been sent.
#[test]
fn a_network_whose_round_trips_take_over_a_second_refuses_nothing() {
    transcript(async |system| {
        system.open(0..2).await;
        let mut holder = system.begin(0).await;
        holder.add(&[(1, 1)]).await.unwrap();
        let rival = system.spawn(0, |transaction| add_and_commit(transaction, vec![(1, 10)]));
        sleep(Duration::from_millis(100)).await;
        system.world.set_latency_ms(550..=600);
        sleep(Duration::from_secs(20)).await;
        system.world.set_latency_ms(0..=2);
        holder.commit().await.unwrap();
        rival.join().await.unwrap();
    });
}

/// Longer than anything is given before it is taken to hang.
const LONG_PAUSE: Duration = Duration::from_secs(130);

#[test]
fn a_gateway_does_not_hold_its_own_pause_against_a_slice() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut writer = system.begin(0).await;
        system.world.kill(system.slice_of(0).primary);
        let host = system.gateway(0).host().clone();
        let locking = on(&host, async move { writer.lock(&accounts(), &[key(0)]).await });
        sleep(Duration::from_millis(10)).await;
        system.world.pause(GatewayId(0));
        sleep(LONG_PAUSE).await;
        system.world.resume(GatewayId(0));
        assert_eq!(sqlstate(locking.join().await), "00000");
    });
}

#[test]
fn a_gateway_does_not_hold_its_own_pause_against_the_council() {
    transcript(async |system| {
        system.world.isolate(GatewayId(0));
        let beginning = system.spawn(0, |mut reader| async move { reader.next_statement().await });
        sleep(Duration::from_secs(2)).await;
        system.world.pause(GatewayId(0));
        sleep(LONG_PAUSE).await;
        system.world.resume(GatewayId(0));
        system.world.heal();
        assert_eq!(sqlstate(beginning.join().await), "00000");
    });
}

#[test]
fn a_worker_whose_answers_take_over_a_second_is_not_taken_for_down() {
    transcript(async |system| {
        system.world.set_latency_ms(600..=600);
        for _ in 0..200 {
            assert!(system.gateway(0).host().silence_of(WorkerId(0).into()) < DOWN_AFTER);
            sleep(Duration::from_millis(100)).await;
        }
        system.world.set_latency_ms(0..=2);
        sleep(Duration::from_secs(10)).await;
    });
}

#[test]
fn an_answer_that_cannot_be_read_is_an_error_and_not_a_reason_to_ask_again() {
    transcript(async |system| {
        system.open(0..10).await;
        for worker in system.workers() {
            worker.host().network.serve(
                understudy_host::Service::Transaction,
                std::sync::Arc::new(|_, _| Box::pin(async { Some(vec![1, 99].into()) })),
            );
        }
        let error = system.begin(0).await.add(&[(1, 0)]).await.unwrap_err();
        assert!(error.to_string().contains("cannot be read"), "{error}");
        for worker in system.workers() {
            system.world.kill(worker.id());
            system.start_worker(worker.id()).await;
        }
    });
}
