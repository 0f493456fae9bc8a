//! The budget for health traffic, by counts of calls: a late node gets no more for being late.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_host::simulated::World;
use understudy_host::{Bug, MachineId, Service};
use understudy_placement::{CouncilId, GatewayId, NodeId, WorkerId};
use understudy_transaction::{BulkAction, Transaction};

use crate::bulk::many;
use crate::system::*;

const WORKERS_ON_A_MACHINE: u32 = 16;
/// The questions of one kind that a node may get in a second.
const BUDGET: usize = 2_000;
const PAUSE_SECONDS: u64 = 6;
const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));

/// Calls by receiver and service. Peers' heartbeats, which go on regardless, are left out.
#[derive(Clone, Default)]
struct Calls(Arc<Mutex<BTreeMap<(NodeId, Service), usize>>>);

impl Calls {
    fn from_now(world: &World) -> Calls {
        let calls = Calls::default();
        let counts = calls.0.clone();
        world.filter_calls(move |_, to, service, request| {
            if service != Service::Ping || request.is_empty() {
                *counts.lock().unwrap().entry((to, service)).or_default() += 1;
            }
            true
        });
        calls
    }

    fn count(&self, is_counted: impl Fn(NodeId, Service) -> bool) -> usize {
        let counts = self.0.lock().unwrap();
        counts.iter().filter(|((to, service), _)| is_counted(*to, *service)).map(|it| it.1).sum()
    }

    fn pings(&self) -> usize {
        self.count(|_, service| service == Service::Ping)
    }

    fn passed_on(&self) -> usize {
        self.count(|to, service| {
            service == Service::Coordinator && !matches!(to, NodeId::Gateway(_))
        })
    }
}

/// Each member and each gateway has a machine to itself.
fn spread(world: &World, workers: u32) {
    let machines = workers / WORKERS_ON_A_MACHINE;
    (0..workers).for_each(|n| world.place(WorkerId(n), MachineId((n % machines).into())));
    (0..3).for_each(|n| world.place(CouncilId(n), MachineId((machines + n).into())));
    (0..2).for_each(|n| world.place(GatewayId(n), MachineId((machines + 3 + n).into())));
}

/// A transaction of gateway 0 with rows on nearly every worker.
async fn load_everywhere(system: &System, workers: u32) -> Transaction {
    let mut loader = system.begin(0).await;
    let grant = loader.bulk_grant(&accounts()).await.unwrap();
    let rows = many(0..i64::from(3 * workers), 100);
    system.write_bulk(&grant, BulkAction::Insert, rows).await.unwrap();
    let holders = system.workers().iter().filter(|it| it.status().open_transactions > 0).count();
    assert!(holders > workers as usize * 9 / 10, "{holders}");
    loader
}

/// Counts the calls during a pause of `nodes`, and for two seconds after it.
async fn calls_about_a_pause(world: &World, nodes: &[NodeId]) -> Calls {
    let calls = Calls::from_now(world);
    nodes.iter().for_each(|&node| world.pause(node));
    sleep(Duration::from_secs(PAUSE_SECONDS)).await;
    nodes.iter().for_each(|&node| world.resume(node));
    sleep(Duration::from_secs(2)).await;
    world.heal();
    calls
}

#[test]
fn thousands_of_workers_keep_to_the_budget_while_a_gateway_or_the_council_is_paused() {
    const WORKERS: u32 = 2_048;
    let (options, workers) =
        (Options { workers: Some(WORKERS), ..Options::default() }, WORKERS as usize);
    once_with(
        options,
        |world| spread(world, WORKERS),
        async |system| {
            let loader = load_everywhere(&system, WORKERS).await;

            let calls = calls_about_a_pause(&system.world, &[GATEWAY]).await;
            let questions = calls.count(|to, _| to == GATEWAY);
            println!(
                "{questions} questions, {} pings, {} passed on",
                calls.pings(),
                calls.passed_on()
            );
            // One from each worker for all of the pause, and then the budget again.
            assert!((workers / 2..=workers + 2 * BUDGET).contains(&questions), "{questions}");
            assert_eq!(calls.passed_on(), 0);
            // The gateway and the council have a few for each other, and no worker has any.
            assert!(calls.pings() < workers / 10, "{}", calls.pings());

            let members = [0, 1, 2].map(|member| NodeId::from(CouncilId(member)));
            let calls = calls_about_a_pause(&system.world, &members).await;
            for service in [Service::Council, Service::Ping] {
                let most =
                    members.map(|member| calls.count(|to, it| (to, it) == (member, service)));
                println!("{service:?}: {most:?}");
                let budget = BUDGET * (PAUSE_SECONDS as usize + 2);
                assert!(most.into_iter().all(|count| count <= budget), "{service:?}: {most:?}");
            }
            loader.commit().await.unwrap();
        },
    );
}

#[test]
fn catches_ignoring_the_health_budget() {
    const WORKERS: u32 = 64;
    let passed_on = |bug| {
        let options = Options { workers: Some(WORKERS), bug, ..Options::default() };
        once_with(
            options,
            |world| spread(world, WORKERS),
            async |system| {
                let _loader = load_everywhere(&system, WORKERS).await;
                calls_about_a_pause(&system.world, &[GATEWAY]).await.passed_on()
            },
        )
    };
    assert_eq!(passed_on(None), 0);
    assert!(passed_on(Some(Bug::IgnoreHealthBudget)) > WORKERS as usize);
}

#[test]
fn a_waiter_has_only_its_own_worker_measure_a_gateways_silence() {
    const WORKERS: u32 = 64;
    let options = Options { workers: Some(WORKERS), supposed_workers: 3_200, ..Options::default() };
    // The waiter comes at any point of the worker's turn, and of the silence.
    for delay_ms in [0, 900, 5_000] {
        once_with(
            options,
            |world| spread(world, WORKERS),
            async |system| {
                let mut holder = load_everywhere(&system, WORKERS).await;
                holder.next_statement().await.unwrap();
                holder.lock(&accounts(), &[key(-1)]).await.unwrap();
                let calls = Calls::from_now(&system.world);
                system.world.pause(GATEWAY);
                sleep(Duration::from_millis(delay_ms)).await;

                let began = Instant::now();
                let mut waiter = system.begin(1).await;
                waiter.lock(&accounts(), &[key(-1)]).await.unwrap();
                let waited = began.elapsed();
                let silent_ms = waited.as_millis() as u64 + delay_ms;
                assert!(silent_ms >= 2_000 && waited < Duration::from_secs(3), "{waited:?}");
                sleep(Duration::from_secs(2)).await;
                // Through three peers and three members, and again while the orphan is resolved.
                assert!((1..=12).contains(&calls.passed_on()), "{}", calls.passed_on());

                // The council gives the gateway up, and the other workers measure in their turns.
                drop(waiter);
                let mut before = calls.passed_on();
                for _ in 0..25 {
                    sleep(Duration::from_secs(1)).await;
                    let in_a_second = calls.passed_on() - before;
                    assert!(in_a_second < 2 * WORKERS as usize, "{in_a_second}");
                    before += in_a_second;
                }
                assert!(system.workers().iter().all(|it| it.status().open_transactions == 0));
            },
        );
    }
}

#[test]
fn a_watch_has_one_ping_outstanding_and_backs_off_from_a_dead_node() {
    transcript(async |system| {
        let (host, worker) = (system.gateway(0).host().clone(), NodeId::from(WorkerId(1)));
        let pings = Arc::new(Mutex::new(0));
        let counted = pings.clone();
        system.world.filter_calls(move |from, to, service, _| {
            *counted.lock().unwrap() +=
                u32::from((from, to, service) == (GATEWAY, worker, Service::Ping));
            true
        });
        system.world.pause(worker);
        host.until_silent(worker, Duration::from_secs(10)).await;
        system.world.resume(worker);
        host.until_heard(worker).await;
        assert!(std::mem::take(&mut *pings.lock().unwrap()) <= 2);

        system.world.kill(worker);
        host.until_silent(worker, Duration::from_secs(10)).await;
        assert!((10..=15).contains(&*pings.lock().unwrap()), "{pings:?}");
    });
}

#[test]
fn a_worker_that_answers_requests_is_not_lost_though_its_pings_are() {
    transcript(async |system| {
        system.open(0..3).await;
        let (host, worker) = (system.gateway(0).host().clone(), system.slice_of(1).primary);
        system
            .world
            .filter_calls(|from, _, service, _| (from, service) != (GATEWAY, Service::Ping));
        for _ in 0..50 {
            assert!(host.silence_of(worker.into()) < Duration::from_secs(1));
            add_and_commit(system.begin(0).await, vec![(1, 1)]).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        assert!(host.silence_of(worker.into()) >= understudy_host::DOUBTFUL_AFTER);
    });
}
