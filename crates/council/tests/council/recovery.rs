//! Starting, and starting again on disks that cannot be believed.

use tokio::time::sleep;
use understudy_council::CouncilError;
use understudy_council::MemberState::Recovering;
use understudy_host::simulated::DiskImage;
use understudy_placement::CouncilId;

use crate::{seconds, simulate};

#[test]
fn an_old_disk_and_a_lagging_member_do_not_make_a_majority() {
    simulate(1, 3, |system| async move {
        let (world, client) = (&system.world, &system.operator);
        client.allocate_ids(1).await.unwrap();
        let [leader, restored, lagging] = system.ranks().await;
        let backup = world.disk(restored).image();
        world.isolate(lagging);
        let saved = client.allocate_ids(1).await.unwrap();

        world.kill(leader);
        world.kill(restored);
        world.disk(restored).restore(backup);
        system.start(restored);
        world.heal();
        assert_eq!(client.allocate_ids(1).await.unwrap_err(), {
            let mut down = vec![leader, restored];
            down.sort();
            CouncilError::Unavailable { down }
        });
        assert_eq!(system.states().await[restored.0 as usize], Some(Recovering));

        system.start(leader);
        assert!(client.allocate_ids(1).await.unwrap().start >= saved.end);
    });
}

#[test]
fn a_cold_start_with_two_of_three_waits_for_an_operator() {
    simulate(2, 3, |system| async move {
        let before = system.operator.timestamp().await.unwrap();
        system.members().for_each(|member| system.world.cut_power(member));
        system.members().skip(1).for_each(|member| system.start(member));
        assert!(system.operator.timestamp().await.is_err());
        assert_eq!(system.states().await, [None, Some(Recovering), Some(Recovering)]);

        assert_eq!(system.operator.start_with_fewer().await, [CouncilId(1), CouncilId(2)]);
        assert!(system.operator.timestamp().await.unwrap().timestamp > before.timestamp);
    });
}

#[test]
fn four_of_five_start_cold_although_one_disk_is_empty_and_the_fifth_rejoins() {
    simulate(3, 5, |system| async move {
        let saved = system.operator.allocate_ids(1).await.unwrap();
        let [leader, emptied, others @ ..] = system.ranks::<5>().await;
        system.members().for_each(|member| system.world.cut_power(member));
        system.world.disk(emptied).restore(DiskImage::default());
        others.into_iter().chain([emptied]).for_each(|member| system.start(member));
        assert!(system.operator.allocate_ids(1).await.unwrap().start >= saved.end);

        system.start(leader);
        sleep(seconds(2)).await;
        others[..2].iter().for_each(|&member| system.world.kill(member));
        system.operator.allocate_ids(1).await.unwrap();
    });
}

#[test]
fn a_council_of_one_restarts_on_its_own_disk() {
    simulate(4, 1, |system| async move {
        let saved = system.operator.allocate_ids(1).await.unwrap();
        system.world.cut_power(CouncilId(0));
        system.start(CouncilId(0));
        assert!(system.operator.allocate_ids(1).await.unwrap().start >= saved.end);
    });
}

#[test]
fn a_member_that_missed_more_than_the_log_gets_a_snapshot_and_restarts_from_it() {
    simulate(5, 3, |system| async move {
        let [leader, _, lagging] = system.ranks().await;
        system.world.isolate(lagging);
        for _ in 0..2_500 {
            system.operator.allocate_ids(1).await.unwrap();
        }
        system.world.heal();
        sleep(seconds(5)).await;
        let status = system.operator.status().await;
        assert!(status[lagging.0 as usize].unwrap().applied > 2_500, "{status:?}");

        for member in system.members() {
            system.world.cut_power(member);
            if member == leader {
                system.world.disk(member).restore(DiskImage::default());
            }
        }
        system.members().for_each(|member| system.start(member));
        assert!(system.operator.allocate_ids(1).await.unwrap().start > 2_500);
    });
}
