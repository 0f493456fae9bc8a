//! Machines that lose packets. Machine `n` holds council member `n` and worker `n`.

use tokio::time::{Instant, sleep};
use understudy_council::{Change, Client, Suspicion};
use understudy_host::simulated::PacketLoss;
use understudy_host::{DOWN_AFTER, MachineId};
use understudy_placement::{CouncilId, Epoch, GatewayId, Member, Roles, SliceId, WorkerId};

use crate::{System, seconds, simulate};

const HEAVY_LOSS: PacketLoss = PacketLoss { outgoing_percent: 40, incoming_percent: 0 };

fn spread_over_machines(system: &System) {
    for number in 0..5 {
        system.world.place(CouncilId(number), MachineId(number.into()));
        system.world.place(WorkerId(number), MachineId(number.into()));
    }
    system.world.place(understudy_placement::NodeId::Operator, MachineId(9));
}

fn roles(acting: Member, standby: Option<Member>) -> Roles {
    Roles { epoch: Epoch(0), acting, standby, third_worker: None }
}

/// Workers 0 and 1 with current copies of slice 0, in epoch 1.
async fn pair(system: &System) -> [(Client, Member); 2] {
    let [(client, first), (other, second)] = [system.worker(0).await, system.worker(1).await];
    let change = Change {
        slice: SliceId(0),
        from_epoch: Epoch(0),
        roles: roles(first, Some(second)),
        claim: None,
    };
    client.reconfigure(first, vec![change], None).await.unwrap();
    [(client, first), (other, second)]
}

/// Keeps reporting `suspect` until `quarantined` is, and says whether the suspicion was accepted.
async fn accuse_until_quarantined(
    (client, reporter): &(Client, Member),
    suspect: WorkerId,
    quarantined: WorkerId,
) -> bool {
    let change = Change {
        slice: SliceId(0),
        from_epoch: Epoch(1),
        roles: roles(*reporter, None),
        claim: None,
    };
    for _ in 0..100 {
        let verdicts = client
            .reconfigure(*reporter, vec![change], Some(Suspicion { suspect, episode: 0 }))
            .await;
        if verdicts.unwrap()[0].refusal.is_none() {
            return true;
        }
        if client.is_quarantined(quarantined) {
            return false;
        }
        sleep(seconds(1) / 10).await;
    }
    panic!("{quarantined} was never quarantined");
}

#[test]
fn a_lossy_accuser_is_quarantined_and_waits_longer_for_each_release() {
    simulate(1, 5, |system| async move {
        spread_over_machines(&system);
        let ([lossy, (_, healthy)], machine) = (pair(&system).await, MachineId(0));
        let mut probations = Vec::new();
        for _ in 0..4 {
            system.world.set_packet_loss(machine, HEAVY_LOSS);
            assert!(!accuse_until_quarantined(&lossy, healthy.worker, WorkerId(0)).await);
            sleep(seconds(30)).await;
            assert!(lossy.0.is_quarantined(WorkerId(0)), "it stays out for as long as it is lossy");
            assert!(!lossy.0.is_quarantined(healthy.worker));

            system.world.set_packet_loss(machine, PacketLoss::default());
            let healed = Instant::now();
            while lossy.0.is_quarantined(WorkerId(0)) {
                sleep(seconds(1) / 10).await;
            }
            probations.push(healed.elapsed());
        }
        let expected = [5, 10, 20, 40].map(|least| seconds(least)..seconds(least + 5));
        assert!(
            expected.iter().zip(&probations).all(|(range, took)| range.contains(took)),
            "{probations:?}"
        );
    });
}

#[test]
fn a_lossy_leader_hands_over_and_nobody_does_when_all_are_lossy() {
    for members in [3, 5] {
        simulate(2, members, |system| async move {
            spread_over_machines(&system);
            let first = system.leader().await;
            system.world.set_packet_loss(
                MachineId(first.0.into()),
                PacketLoss { outgoing_percent: 20, ..HEAVY_LOSS },
            );
            sleep(seconds(15)).await;
            let second = system.leader().await;
            assert_ne!(second, first);

            // Too little for an election, and enough for no link to be steady.
            system.world.set_packet_loss(MachineId(first.0.into()), PacketLoss::default());
            system.world.set_latency_ms(0..=250);
            sleep(seconds(60)).await;
            assert_eq!(system.leader().await, second);
        });
    }
}

#[test]
fn a_lossy_gateway_holds_silence_against_nobody_but_one_that_is_cut_off_does() {
    simulate(3, 5, |system| async move {
        spread_over_machines(&system);
        let (machine, worker) = (MachineId(7), WorkerId(1));
        system.world.place(GatewayId(0), machine);
        let (gateway, _) = (system.world.boot(GatewayId(0)), system.worker(worker.0).await);
        system
            .world
            .set_packet_loss(machine, PacketLoss { outgoing_percent: 50, incoming_percent: 0 });
        for _ in 0..3_000 {
            assert!(gateway.silence_of(worker.into()) < DOWN_AFTER);
            sleep(seconds(1) / 10).await;
        }

        system.world.set_packet_loss(machine, PacketLoss::default());
        sleep(seconds(10)).await;
        system.world.isolate(GatewayId(0));
        let cut_off = Instant::now();
        gateway.until_silent(worker.into(), DOWN_AFTER).await;
        assert!(cut_off.elapsed() < DOWN_AFTER + seconds(1));
    });
}

/// Among thousands of workers, some connections are opened again seconds after the first.
///
/// An open bug: see `journal/bugs/reconnected-gateway-refuses-live-workers.md`.
#[test]
#[should_panic(expected = "it was refused at once")]
fn a_gateway_that_was_cut_off_gives_each_worker_time_to_answer() {
    simulate(3, 3, |system| async move {
        spread_over_machines(&system);
        system.world.place(GatewayId(0), MachineId(8));
        let (_workers, host) = (pair(&system).await, system.world.boot(GatewayId(0)));
        let gateway = Client::new(&host, system.config.clone());
        gateway.register().await.unwrap();
        let map = gateway.map();
        let time_to_refusal = async || {
            let began = Instant::now();
            while !host.is_slice_down(&map, SliceId(0)) {
                sleep(seconds(1) / 10).await;
            }
            began.elapsed()
        };

        system.world.isolate(GatewayId(0));
        assert!(time_to_refusal().await < seconds(10));
        system.world.heal();
        (0..2).for_each(|worker| system.world.cut(GatewayId(0), WorkerId(worker)));
        while host.hears_no_other_machine() {
            host.is_slice_down(&map, SliceId(0));
            sleep(seconds(1) / 10).await;
        }
        let waited = time_to_refusal().await;
        assert!(waited >= DOWN_AFTER - seconds(1), "it was refused at once");
        assert!(waited < seconds(10), "{waited:?}");
    });
}

#[test]
fn a_node_knows_whether_it_may_have_been_cut_off() {
    simulate(1, 3, |system| async move {
        spread_over_machines(&system);
        system.world.place(GatewayId(0), MachineId(8));
        let host = system.world.boot(GatewayId(0));
        let gateway = Client::new(&host, system.config.clone());
        gateway.register().await.unwrap();

        system.world.isolate(GatewayId(0));
        gateway.timestamp().await.unwrap_err();
        assert!(host.may_have_been_cut_off());
        system.world.heal();
        sleep(seconds(1)).await;
        assert!(host.may_have_been_cut_off(), "a late error must say so too");

        sleep(seconds(10)).await;
        (0..2).for_each(|member| system.world.pause(CouncilId(member)));
        gateway.timestamp().await.unwrap_err();
        assert!(!host.may_have_been_cut_off());
    });
}
