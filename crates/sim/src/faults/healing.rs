//! Rounds in which a machine stays away until its nodes have been made again on others.

use std::time::Duration;

use tokio::time::timeout;
use understudy_host::simulated::DiskImage;
use understudy_placement::NodeId;

use super::{Faults, note};
use crate::check::Violation;
use crate::convergence::copies_agree;
use crate::observer;
use crate::system::eventually;

impl Faults {
    /// Nothing else goes wrong, so nothing may be refused. The system must become whole without
    /// the machine, and stay so when that comes back.
    pub(super) async fn machine_is_healed(&self) -> Result<(), Violation> {
        let machine = self.system.machines.machine_of(self.some_cluster()[0]);
        self.lose_machine(machine).await;
        self.until_vacated(machine).await?;
        self.work(50..=300).await;
        if self.dice.percent(50) {
            self.until_rebuilt().await?;
        }
        self.system.machines.bring_back(machine);
        self.work(100..=500).await;
        self.wait_any_time().await;
        self.end_healing().await
    }

    pub(super) async fn healing_is_interrupted(&self) -> Result<(), Violation> {
        if self.dice.percent(60) {
            self.source_is_destroyed().await?;
        } else {
            note("a storm while a machine is healed", None);
            let machine = self.system.machines.machine_of(self.some_cluster()[0]);
            self.lose_machine(machine).await;
            self.wait(2_000..=7_000).await;
            for _ in 0..self.dice.roll(3..=10) {
                self.blow().await;
                self.wait_any_time().await;
                if self.dice.percent(15) {
                    self.system.machines.bring_back(machine);
                }
            }
        }
        self.end_healing().await
    }

    /// The machine was only cut off, and a peer is destroyed at some step of the rebuild. Every row
    /// must be served again without that peer.
    async fn source_is_destroyed(&self) -> Result<(), Violation> {
        let (cluster, machines) = (self.some_cluster(), &self.system.machines);
        let [cut_off, source] = [0, 1].map(|nth| machines.machine_of(cluster[nth]));
        self.cut_machine_off(cut_off).await;
        self.until_vacated(cut_off).await?;
        match self.dice.roll(0..=2) {
            0 => self.wait_any_time().await,
            1 => _ = self.ambush().await,
            _ => {
                for _ in 0..self.dice.roll(1..=3) {
                    let step = observer::next_probe("a copy is replaced from a snapshot");
                    _ = timeout(Duration::from_secs(20), step).await;
                }
                self.dice.sleep_ms(0..=300).await;
            }
        }
        self.work(0..=self.dice.pick(&[0, 100, 300])).await;
        note("a source of a rebuild is destroyed", Some(cluster[1]));
        let mut workers = machines.nodes_on(source);
        workers.retain(|node| matches!(node, NodeId::Worker(_)));
        workers.into_iter().for_each(|worker| self.destroy(worker));
        self.wait_any_time().await;
        machines.bring_back(cut_off);
        self.demand_service().await
    }

    /// The rebuild takes damaged files, of which the machine that was cut off has the other copies.
    pub(super) async fn source_is_damaged(&self) -> Result<(), Violation> {
        observer::expect_damage();
        let (cluster, machines) = (self.some_cluster(), &self.system.machines);
        let (cut_off, former) = (machines.machine_of(cluster[0]), self.world.disk(cluster[0]));
        self.cut_machine_off(cut_off).await;
        // The rebuilt worker's disk will have the same damage.
        cluster[..2].iter().for_each(|&worker| self.note_unfit(worker));
        let (intact, source) = (former.image().0, self.world.disk(cluster[1]));
        for (path, bytes) in source.image().0 {
            if path.ends_with(".segment") && intact.get(&path) == Some(&bytes) {
                note("a source of a rebuild is damaged", Some(cluster[1]));
                source.flip_bit(&path, self.dice.roll(0..=bytes.len() as u64 - 1) as usize);
            }
        }
        self.until_vacated(cut_off).await?;
        self.until_rebuilt().await?;
        machines.bring_back(cut_off);
        eventually(async || match machines.has_former_directories(cut_off) {
            true => Err("a former directory has not been deleted".to_owned()),
            false => Ok(()),
        })
        .await?;
        self.end_healing().await?;
        copies_agree(&self.system).await
    }

    pub(super) async fn lose_machine(&self, machine: u32) {
        if self.dice.percent(50) {
            return self.cut_machine_off(machine).await;
        }
        note("a machine is destroyed", None);
        self.system.machines.take_away(machine);
        self.system.machines.nodes_on(machine).into_iter().for_each(|node| self.destroy(node));
    }

    /// Its nodes run on alone for a while, and are then paused, since a cut in the network would
    /// also apply to their successors.
    async fn cut_machine_off(&self, machine: u32) {
        note("a machine is cut off", None);
        let nodes = self.system.machines.nodes_on(machine);
        self.system.machines.take_away(machine);
        nodes.iter().for_each(|&node| self.world.isolate(node));
        self.wait(0..=2_000).await;
        nodes.iter().for_each(|&node| self.pause(node));
        self.heal_network();
        self.wait(500..=900).await;
        self.work(100..=500).await;
    }

    pub(super) fn destroy(&self, node: NodeId) {
        self.world.cut_power(node);
        self.world.disk(node).restore(DiskImage::default());
        self.system.note_outages();
    }

    pub(super) async fn until_vacated(&self, machine: u32) -> Result<(), Violation> {
        eventually(async || match &self.system.machines.nodes_on(machine)[..] {
            [] => Ok(()),
            nodes => Err(format!("{nodes:?} have not been moved")),
        })
        .await
    }

    async fn until_rebuilt(&self) -> Result<(), Violation> {
        self.system.until_whole().await?;
        eventually(async || match self.system.machines.seats().rebuilding().next() {
            None => Ok(()),
            Some((node, seat)) => Err(format!("{node} keeps its former seats: {seat:?}")),
        })
        .await
    }

    pub(super) async fn end_healing(&self) -> Result<(), Violation> {
        let machines = &self.system.machines;
        machines.fleet.machines.keys().for_each(|&machine| machines.bring_back(machine));
        self.end_faults().await;
        self.until_rebuilt().await?;
        machines.end_former_processes();
        Ok(())
    }
}
