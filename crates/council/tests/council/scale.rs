//! Harrowgate's size: 3,200 workers.

use std::sync::Arc;

use futures::future::join_all;
use understudy_council::{Change, Client, Config, Suspicion, serve};
use understudy_host::simulated;
use understudy_placement::{CouncilId, Layout, Member, NodeId, Roles, Slice};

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
