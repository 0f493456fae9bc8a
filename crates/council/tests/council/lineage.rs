//! Directories of another system, and councils that have lost what they once said.

use std::collections::BTreeMap;

use tokio::time::sleep;
use understudy_council::CouncilError::{FoundedAgain, OtherSystem, WentBack};
use understudy_council::MemberState::Recovering;
use understudy_council::{Client, CouncilError};
use understudy_host::simulated::DiskImage;
use understudy_placement::{CouncilId, GatewayId, Incarnation, NodeId, WorkerId};

use crate::{System, seconds, simulate};

const ONLY: CouncilId = CouncilId(0);
const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));

fn worker(number: u32) -> NodeId {
    WorkerId(number).into()
}

impl System {
    async fn register(&self, node: NodeId) -> Result<Incarnation, CouncilError> {
        Client::new(&self.world.boot(node), self.config.clone()).register().await
    }

    /// A client that has seen nothing yet.
    fn newcomer(&self) -> Client {
        Client::new(&self.world.boot(NodeId::Operator), self.config.clone())
    }

    fn swap_disk(&self, node: impl Into<NodeId> + Copy, image: DiskImage) {
        self.world.kill(node);
        self.world.disk(node).restore(image);
    }
}

/// The disks of a system that has had many elections, and has given out no id.
fn another_system() -> BTreeMap<NodeId, DiskImage> {
    simulate(99, 3, async |system| {
        for _ in 0..5 {
            system.members().for_each(|member| system.start(member));
            system.register(worker(0)).await.unwrap();
        }
        system.register(GATEWAY).await.unwrap();
        system.world.running().into_iter().map(|it| (it, system.world.disk(it).image())).collect()
    })
}

#[test]
fn a_member_on_another_systems_directory_stops_and_changes_nothing() {
    let foreign = another_system();
    for is_cold in [false, true] {
        simulate(1, 3, async |system| {
            let saved = system.operator.allocate_ids(100).await.unwrap();
            sleep(seconds(1)).await;
            let [_, victim, _] = system.ranks().await;
            let foreign = &foreign[&victim.into()];
            system.swap_disk(victim, foreign.clone());
            system.members().filter(|&it| is_cold || it == victim).for_each(|it| system.start(it));
            sleep(seconds(5)).await;
            assert!(!system.world.is_running(victim));
            assert!(system.world.disk(victim).image().0 == foreign.0);
            assert!(system.newcomer().allocate_ids(1).await.unwrap().start >= saved.end);
        });
    }
}

#[test]
fn a_worker_or_gateway_on_another_systems_directory_is_refused_however_often_it_starts() {
    let foreign = another_system();
    simulate(2, 3, async |system| {
        for node in [worker(0), GATEWAY] {
            let first = system.register(node).await.unwrap();
            system.swap_disk(node, foreign[&node].clone());
            for _ in 0..10 {
                assert_eq!(system.register(node).await, Err(OtherSystem(node)));
            }
            assert!(system.world.disk(node).image().0 == foreign[&node].0);
            system.swap_disk(node, DiskImage::default());
            assert_eq!(system.register(node).await, Ok(first.next()));
        }
    });
}

#[test]
fn a_new_system_runs_without_a_stray_worker_and_takes_over_a_gateway() {
    let foreign = another_system();
    simulate(3, 3, async |system| {
        [worker(0), GATEWAY].into_iter().for_each(|it| system.swap_disk(it, foreign[&it].clone()));
        assert_eq!(system.register(worker(0)).await, Err(OtherSystem(worker(0))));
        // So far it could be the council that is on the wrong directories.
        assert!(tokio::time::timeout(seconds(5), system.register(GATEWAY)).await.is_err());
        for number in 1..4 {
            system.register(worker(number)).await.unwrap();
        }
        for _ in 0..2 {
            system.register(GATEWAY).await.unwrap();
        }
    });
}

#[test]
fn an_old_council_is_refused_however_far_it_has_run_on() {
    for members in [1, 3] {
        simulate(4, members, async |system| {
            let images =
                || Vec::from_iter(system.members().map(|it| system.world.disk(it).image()));
            let restart_on = |images: Vec<DiskImage>| {
                system.members().zip(images).for_each(|(it, image)| system.swap_disk(it, image));
                system.members().for_each(|member| system.start(member));
            };
            system.register(worker(0)).await.unwrap();
            let old = images();
            system.operator.allocate_ids(1).await.unwrap();
            sleep(seconds(3)).await;
            system.world.cut_power(worker(0));
            let current = images();

            restart_on(old);
            for _ in 0..5 {
                let client = system.newcomer();
                for _ in 0..20 {
                    client.allocate_ids(1).await.unwrap();
                }
                restart_on(images());
            }
            let refusal = WentBack(worker(0));
            assert_eq!(system.register(worker(0)).await, Err(refusal.clone()));
            restart_on(images());
            assert_eq!(system.newcomer().timestamp().await, Err(refusal.clone()));
            assert_eq!(system.register(GATEWAY).await, Err(refusal));

            restart_on(current);
            system.register(worker(0)).await.unwrap();
            system.register(GATEWAY).await.unwrap();
        });
    }
}

#[test]
fn a_running_gateway_halts_rather_than_follow_an_old_council_until_its_directory_is_given_up() {
    simulate(5, 1, async |system| {
        let (gateway, _) = system.gateway(0).await;
        let old = system.world.disk(ONLY).image();
        gateway.allocate_ids(1).await.unwrap();
        system.swap_disk(ONLY, old);
        system.start(ONLY);
        assert_eq!(system.register(worker(0)).await, Err(WentBack(GATEWAY)));
        sleep(seconds(1)).await;
        assert!(!system.world.is_running(GATEWAY));
        assert_eq!(system.register(GATEWAY).await, Err(WentBack(GATEWAY)));

        system.swap_disk(GATEWAY, DiskImage::default());
        system.register(GATEWAY).await.unwrap();
        system.register(worker(0)).await.unwrap();
    });
}

#[test]
fn an_empty_council_answers_nothing_beside_half_of_the_workers() {
    simulate(6, 1, async |system| {
        for number in 0..4 {
            system.register(worker(number)).await.unwrap();
        }
        for lost in [ONLY.into(), worker(0), worker(1)] {
            system.swap_disk(lost, DiskImage::default());
        }
        system.start(ONLY);
        assert_eq!(system.register(GATEWAY).await, Err(FoundedAgain(worker(2))));
    });
}

#[test]
fn two_empty_members_do_not_take_a_lagging_third_for_complete() {
    simulate(7, 3, async |system| {
        let (gateway, _) = system.gateway(0).await;
        let [leader, follower, lagging] = system.ranks().await;
        system.world.isolate(lagging);
        gateway.allocate_ids(1).await.unwrap();
        for member in [leader, follower] {
            system.swap_disk(member, DiskImage::default());
            system.start(member);
        }
        // Until the connections have broken, what was sent on them may still arrive.
        sleep(seconds(6)).await;
        system.world.heal();
        sleep(seconds(10)).await;
        assert_eq!(system.states().await[leader.0 as usize], Some(Recovering));

        system.operator.start_with_fewer().await;
        sleep(seconds(5)).await;
        assert_eq!(system.newcomer().allocate_ids(1).await, Err(WentBack(GATEWAY)));
    });
}

#[test]
fn a_council_of_one_does_not_start_on_a_log_that_is_damaged_in_the_middle() {
    simulate(8, 1, async |system| {
        let disk = system.world.disk(ONLY);
        system.operator.allocate_ids(1).await.unwrap();
        let middle = disk.image().0["raft"].iter().rposition(|&byte| byte != 0).unwrap();
        system.operator.allocate_ids(1).await.unwrap();
        disk.flip_bit("raft", middle);
        let damaged = disk.image();
        system.start(ONLY);
        sleep(seconds(2)).await;
        assert!(!system.world.is_running(ONLY) && disk.image().0 == damaged.0);
    });
}

#[test]
fn members_that_were_wrongly_vouched_for_do_not_overwrite_the_one_good_log() {
    simulate(9, 3, async |system| {
        let (gateway, _) = system.gateway(0).await;
        let [good, others @ ..] = system.ranks::<3>().await;
        let old = others.map(|member| system.world.disk(member).image());
        let saved = gateway.allocate_ids(1).await.unwrap();
        system.world.kill(good);
        let vouch_for = async |images: [DiskImage; 2]| {
            others.into_iter().zip(images).for_each(|(it, image)| system.swap_disk(it, image));
            others.into_iter().for_each(|member| system.start(member));
            system.newcomer().start_with_fewer().await;
            sleep(seconds(5)).await;
        };
        vouch_for(old).await;
        assert_eq!(system.newcomer().allocate_ids(1).await, Err(WentBack(GATEWAY)));
        system.start(good);
        sleep(seconds(2)).await;
        assert!(!system.world.is_running(good));

        others.into_iter().for_each(|member| system.world.kill(member));
        system.start(good);
        vouch_for(Default::default()).await;
        system.register(GATEWAY).await.unwrap();
        assert_eq!(system.newcomer().allocate_ids(1).await.unwrap().start, saved.end);
    });
}

#[test]
fn a_member_from_a_copy_of_the_system_that_has_run_further_overwrites_no_log() {
    for is_cold in [false, true] {
        simulate(10, 3, async |system| {
            let images =
                || Vec::from_iter(system.members().map(|it| system.world.disk(it).image()));
            let restart_on = async |images: Vec<DiskImage>| {
                system.members().zip(images).for_each(|(it, image)| system.swap_disk(it, image));
                system.members().for_each(|member| system.start(member));
                let id = system.newcomer().allocate_ids(1).await.unwrap().start;
                sleep(seconds(2)).await;
                id
            };
            restart_on(images()).await;
            let common = images();
            for _ in 0..5 {
                restart_on(images()).await;
            }
            let copy = images().remove(0);
            restart_on(common).await;
            let saved = system.newcomer().allocate_ids(100).await.unwrap();
            sleep(seconds(1)).await;

            let victim = CouncilId(0);
            system.swap_disk(victim, copy.clone());
            system.members().filter(|&it| is_cold || it == victim).for_each(|it| system.start(it));
            sleep(seconds(5)).await;
            assert!(!system.world.is_running(victim));
            assert!(system.world.disk(victim).image().0 == copy.0);
            system.swap_disk(victim, DiskImage::default());
            assert!(restart_on(images()).await >= saved.end);
        });
    }
}
