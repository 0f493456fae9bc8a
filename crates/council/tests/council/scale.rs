//! Harrowgate's size: 3,200 workers.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use understudy_council::{Change, Client, Config, Suspicion, serve};
use understudy_host::simulated;
use understudy_placement::{CouncilId, GatewayId, Layout, Member, NodeId, Roles, Slice};
use understudy_rows::TableId;

#[test]
fn a_whole_system_registering_and_800_failovers_take_few_entries() {
    simulated::run(1, |world| async move {
        let config = Config { members: 3, layout: Arc::new(Layout::even(3_200, 4).unwrap()) };
        (0..3).for_each(|member| serve(&world.boot(CouncilId(member)), config.clone()));
        let operator = Client::new(&world.boot(NodeId::Operator), config.clone());
        let workers = join_all(config.layout.workers().map(async |worker| {
            let client = Client::new(&world.boot(worker), config.clone());
            (Member { worker, incarnation: client.register().await.unwrap() }, client)
        }))
        .await;

        let (dead, survivors): (Vec<_>, Vec<_>) =
            workers.iter().partition(|(it, _)| it.worker.0 % 4 == 0);
        dead.iter().for_each(|(member, _)| world.kill(member.worker));
        join_all(survivors.iter().map(async |(me, client)| {
            let suspect = config.layout.members(config.layout.cluster_of(me.worker))[0];
            let alone = |slice: &Slice| {
                let roles = Roles { acting: *me, standby: None, ..Roles::initial(slice) };
                Change { slice: slice.id, from_epoch: roles.epoch, roles, claim: None }
            };
            let shared = config
                .layout
                .slices_on(me.worker)
                .filter(|slice| slice.peer_of(me.worker) == suspect);
            client
                .reconfigure(
                    *me,
                    shared.map(alone).collect(),
                    Some(Suspicion { suspect, episode: 0 }),
                )
                .await
                .unwrap();
        }))
        .await;

        assert_eq!(operator.refresh_map().await.unwrap().version.0, 800 * 6);
        let entries = operator
            .status()
            .await
            .into_iter()
            .flatten()
            .map(|status| status.applied)
            .max()
            .unwrap();
        println!("{entries} entries");
        assert!(entries < 50);
    });
}

#[test]
fn a_crowd_of_workers_is_woken_by_a_new_gateway_but_not_by_a_dropped_table() {
    for seed in 0..4 {
        simulated::run(seed, |world| async move {
            let config = Config { members: 3, layout: Arc::new(Layout::even(200, 4).unwrap()) };
            (0..3).for_each(|member| serve(&world.boot(CouncilId(member)), config.clone()));
            let workers = join_all(config.layout.workers().map(async |worker| {
                sleep(Duration::from_millis(world.roll(2_000..=3_500))).await;
                let client = Client::new(&world.boot(worker), config.clone());
                client.register().await.unwrap();
                client
            }))
            .await;
            let gateway = Client::new(&world.boot(GatewayId(0)), config.clone());
            let table = TableId(gateway.allocate_ids(1).await.unwrap().start);
            let informed = || workers.iter().filter(|it| it.is_dropped(table)).count();

            gateway.discard_tables(vec![table]).await.unwrap();
            sleep(Duration::from_millis(100)).await;
            assert!(informed() < 50, "{}", informed());
            if seed % 2 == 0 {
                gateway.register().await.unwrap();
                sleep(Duration::from_millis(100)).await;
            } else {
                sleep(Duration::from_millis(1_500)).await;
            }
            assert_eq!(informed(), 200);
        });
    }
}
