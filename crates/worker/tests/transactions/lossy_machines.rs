//! Connections can stay stalled for a moment after their machine has stopped losing packets.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_host::MachineId;
use understudy_host::simulated::{DiskImage, PacketLoss};
use understudy_placement::WorkerId;

use crate::system::*;

#[test]
fn a_peer_may_be_destroyed_as_soon_as_a_worker_that_lost_packets_is_serving() {
    for loss_ms in [500, 1_000, 1_500, 2_000, 4_000] {
        transcript_with(Options { is_spread: true, ..Options::default() }, async |system| {
            system.open(0..24).await;
            let end = Instant::now() + Duration::from_secs(15);
            let write = async {
                let mut rounds = 0;
                while Instant::now() < end {
                    let amounts = Vec::from_iter((0..24).map(|id| (id, 1)));
                    system.spawn(0, |it| add_and_commit(it, amounts)).join().await.unwrap();
                    rounds += 1;
                    sleep(Duration::from_millis(300)).await;
                }
                rounds
            };
            let fail = async {
                let loss = PacketLoss { outgoing_percent: 50, incoming_percent: 50 };
                system.world.set_packet_loss(MachineId(1), loss);
                sleep(Duration::from_millis(loss_ms)).await;
                system.world.set_packet_loss(MachineId(1), PacketLoss::default());
                system.await_serving().await;
                system.world.kill(WorkerId(2));
                system.world.disk(WorkerId(2)).restore(DiskImage::default());
            };
            let (rounds, ()) = tokio::join!(write, fail);
            assert_eq!(system.total().await, 24 * (100 + rounds));
        });
    }
}
