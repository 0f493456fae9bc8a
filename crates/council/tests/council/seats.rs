//! Nodes that have been made again on other machines, and what is left of them on the old ones.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use understudy_council::fuzzing::is_confirmation;
use understudy_council::{
    Attendance, Client, CouncilError, Fleet, MemberAddress, MemberState, Move, Roster, Seating,
    serve_seated,
};
use understudy_host::{Bug, Service};
use understudy_placement::{CouncilId, NodeId, Site, WorkerId};

use crate::{System, seconds, simulate};

async fn reseat(system: &System, node: NodeId) {
    let wanted = Move { node, generation: 0, from: 0, to: 1, port: 1 };
    system.operator.reseat(wanted).await.unwrap();
    assert_eq!(system.operator.healing().await.unwrap().0.generation(node), 1);
}

#[test]
fn a_worker_registers_only_at_its_present_seat() {
    let node = NodeId::from(WorkerId(0));
    let at_old_seat = |bug: Option<Bug>| {
        simulate(1, 3, |system| async move {
            bug.inspect(|&bug| system.world.plant(bug));
            reseat(&system, node).await;
            let client = || Client::new(&system.world.boot(node), system.config.clone());
            client().at_seat(1).register().await.unwrap();
            client().register().await
        })
    };
    assert_eq!(at_old_seat(None), Err(CouncilError::Reseated(node)));
    assert!(at_old_seat(Some(Bug::RegisterAtAnySeat)).is_ok());
}

/// Its successor could be voting with the third member at the same time.
#[test]
fn a_member_that_has_been_moved_makes_no_majority() {
    let gets_timestamp = |bug: Option<Bug>| {
        simulate(1, 3, |system| async move {
            bug.inspect(|&bug| system.world.plant(bug));
            system.members().for_each(|member| system.start(member));
            let [_, other, moved] = system.ranks().await;
            system.operator.timestamp().await.unwrap();
            system.world.isolate(moved);
            reseat(&system, moved.into()).await;
            // Until the messages that tell it of the move have been given up.
            sleep(seconds(10)).await;
            system.world.kill(other);
            system.world.heal();
            system
                .world
                .filter_calls(|_, _, service, it| service != Service::Raft || is_confirmation(it));
            system.operator.timestamp().await.is_ok()
        })
    };
    assert_eq!([None, Some(Bug::HearFormerMember)].map(gets_timestamp), [false, true]);
}

#[test]
fn a_member_that_missed_a_move_votes_with_the_new_member_and_not_the_old() {
    for seed in 0..20 {
        simulate(seed, 5, |system| async move {
            let [moved, absent, first, second, _] = system.ranks().await;
            let before = system.operator.allocate_ids(1).await.unwrap();
            system.world.pause(absent);
            let former = system.world.leave_behind(moved.into());
            reseat(&system, moved.into()).await;
            let seats = watch::Sender::new(Arc::new(system.operator.healing().await.unwrap().0));
            let (host, seating) =
                (system.world.boot(moved), Seating { seats, ..Seating::default() });
            serve_seated(&host, system.config.clone(), Duration::ZERO, seating);
            sleep(seconds(5)).await;
            assert_eq!(system.states().await[moved.0 as usize], Some(MemberState::Following));
            let between = system.operator.allocate_ids(1).await.unwrap();

            former.resume();
            system.world.resume(absent);
            sleep(seconds(3)).await;
            [first, second].into_iter().for_each(|member| system.world.kill(member));
            let after = system.operator.allocate_ids(1).await.unwrap();
            assert!(before.end <= between.start && between.end <= after.start);
        });
    }
}

/// The others ignore such a leader, so nothing ever tells it that it has been deposed.
#[test]
fn a_leader_that_is_cut_off_says_nothing_of_the_seats() {
    simulate(1, 3, |system| async move {
        let attend =
            || system.operator.attend(Attendance { known: Some(0), ..Attendance::default() });
        attend().await.unwrap();
        system.world.filter_calls(|_, _, service, _| service != Service::Raft);
        assert!(attend().await.is_err());
        assert!(system.operator.healing().await.is_err());
    });
}

#[test]
fn the_last_machine_to_start_after_a_long_outage_is_given_time() {
    simulate(1, 1, |system| async move {
        let [member] = system.ranks().await;
        let workers = (0..4).map(|it| (NodeId::from(WorkerId(it)), it));
        let fleet = watch::Sender::new(Arc::new(Fleet {
            machines: (0..4).map(|it| (it, (it.to_string(), Site::on_machine(it)))).collect(),
            homes: workers.chain([(member.into(), 0)]).collect(),
            heal_after: seconds(60),
        }));
        system.world.kill(member);
        let (host, seating) = (system.world.boot(member), Seating { fleet, ..Seating::default() });
        serve_seated(&host, system.config.clone(), Duration::ZERO, seating);
        let alerts_after = async |time| {
            sleep(seconds(time)).await;
            system.operator.healing().await.unwrap().1.alerts.concat()
        };
        assert_eq!(alerts_after(100).await, "nothing is moved while 3 machines are silent");
        for number in 0..3 {
            system.worker(number).await;
        }
        // No machine offers room, so an alert shows that a move is due.
        assert_eq!(alerts_after(40).await, "");
        assert!(alerts_after(40).await.starts_with("worker-3 cannot be moved"));
    });
}

/// The next member may move once this one is whole, and two empty ones cannot recover.
#[test]
fn a_moved_member_is_not_whole_because_its_old_process_answers_pings() {
    simulate(1, 3, |system| async move {
        let fleet = watch::Sender::new(Arc::new(Fleet {
            machines: (0..2).map(|it| (it, (it.to_string(), Site::on_machine(it)))).collect(),
            homes: system.members().map(|member| (member.into(), 0)).collect(),
            heal_after: Duration::ZERO,
        }));
        let start = |member: CouncilId, seats| {
            let seating = Seating { seats, fleet: fleet.clone(), ..Seating::default() };
            let host = system.world.boot(member);
            serve_seated(&host, system.config.clone(), Duration::ZERO, seating);
        };
        system.members().for_each(|member| start(member, Default::default()));
        let [_, _, moved] = system.ranks().await;
        sleep(seconds(3)).await;
        let node = NodeId::from(moved);
        system.world.filter_calls(move |from, to, service, _| {
            service != Service::Raft || from != node && to != node
        });
        reseat(&system, node).await;
        let seats_soon = async || {
            sleep(seconds(15)).await;
            system.operator.healing().await.unwrap().0
        };
        let seats = seats_soon().await;
        assert!(system.states().await[moved.0 as usize].is_some() && seats.is_rebuilding(node));

        let _former = system.world.leave_behind(node);
        system.world.filter_calls(|_, _, _, _| true);
        start(moved, watch::Sender::new(Arc::new(seats)));
        assert!(!seats_soon().await.is_rebuilding(node));
    });
}

/// Starts the member with a topology that has the first member at this address.
fn start_with_first_at(system: &System, member: CouncilId, address: u64) {
    let at = |hash| MemberAddress { generation: 0, hash };
    let members = watch::Sender::new([address, 1, 2, 3, 4].map(at).to_vec());
    let (host, seating) = (system.world.boot(member), Seating { members, ..Seating::default() });
    serve_seated(&host, system.config.clone(), Duration::ZERO, seating);
}

/// It would count the first member's predecessor, while the others count the successor.
#[test]
fn a_member_that_missed_an_edit_of_the_topology_makes_no_majority() {
    let commits = |bug: Option<Bug>| {
        simulate(1, 5, |system| async move {
            bug.inspect(|&bug| system.world.plant(bug));
            system.members().for_each(|member| start_with_first_at(&system, member, 10));
            system.operator.allocate_ids(1).await.unwrap();
            let others = system.members().filter(|member| member.0 != 1);
            others.for_each(|member| start_with_first_at(&system, member, 20));
            sleep(seconds(5)).await;
            system.operator.allocate_ids(1).await.unwrap();
            [3, 4].into_iter().for_each(|member| system.world.kill(CouncilId(member)));
            sleep(seconds(5)).await;
            system.operator.allocate_ids(1).await.is_ok()
        })
    };
    assert_eq!([None, Some(Bug::HearOtherMembership)].map(commits), [false, true]);
}

#[test]
fn a_replacement_shuts_out_the_old_processes() {
    simulate(1, 3, |system| async move {
        let [_, other, replaced] = system.ranks().await;
        let worker = NodeId::from(WorkerId(0));
        let renewal = |node| Move { node, generation: 0, from: 0, to: 0, port: 1 };
        let renewed = vec![renewal(replaced.into()), renewal(worker)];
        system.world.pause(replaced);
        assert!(system.operator.replace(Roster::default(), renewed).await.unwrap());
        let client = Client::new(&system.world.boot(worker), system.config.clone());
        assert_eq!(client.register().await, Err(CouncilError::Reseated(worker)));
        system.world.kill(other);
        system.start(replaced);
        assert!(system.operator.allocate_ids(1).await.is_err());
        assert!(!system.world.is_running(replaced), "it stops once it hears of its successor");
    });
}
