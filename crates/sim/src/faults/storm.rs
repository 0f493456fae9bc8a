//! A round of blows dealt at random, with no regard for what the system can bear.

use understudy_host::simulated::DiskFaults;
use understudy_placement::{Slice, WorkerId};

use super::{Faults, note};

impl Faults {
    pub(super) async fn storm(&self) {
        let swapped = self.dice.percent(25).then(|| self.some_cluster()[0]);
        swapped.inspect(|&worker| self.swap_disk(worker));
        if self.dice.percent(15) {
            self.swap_disk(self.dice.pick(&self.system.council_nodes()));
        }
        for _ in 0..self.dice.roll(3..=14) {
            self.blow().await;
            if self.dice.percent(70) {
                self.wait_any_time().await;
            }
        }
        if swapped.is_none() && self.dice.percent(50) {
            self.lose_a_spare_disk().await;
        }
    }

    /// Cuts all power in the thick of it, and then takes the council at its word: any worker whose
    /// peers it names as current can lose its disk, and no acknowledged commit with it.
    async fn lose_a_spare_disk(&self) -> Option<()> {
        self.system.nodes().into_iter().for_each(|node| self.world.cut_power(node));
        self.heal_network();
        for member in self.system.council_nodes() {
            self.world.disk(member).set_faults(DiskFaults::default());
            self.revive(member);
        }
        let map = self.system.operator.refresh_map().await.ok()?;
        let is_spare = |&worker: &WorkerId| {
            let has_other_copy =
                |slice: &Slice| map.roles(slice.id).copies().any(|copy| copy.worker != worker);
            map.layout.slices_on(worker).all(has_other_copy)
        };
        let spare = self.dice.shuffled(map.layout.workers()).into_iter().find(is_spare)?.into();
        note("a disk is lost after a storm", Some(spare));
        self.swap_disk(spare);
        Some(())
    }

    pub(super) async fn blow(&self) {
        let everyone = self.system.nodes();
        let node = self.dice.pick(&[&everyone[..], &self.system.worker_nodes()].concat());
        match self.dice.roll(0..=23) {
            0..=2 => self.crash(node),
            3 | 4 => {
                self.crash(node);
                self.revive(node);
            }
            5 => self.pause(node),
            6 => self.cut_off(node, &everyone),
            7 | 8 => {
                self.cut_off(node, &self.dice.shuffled(everyone)[..self.dice.roll(1..=4) as usize])
            }
            9 => {
                let sides = self.dice.shuffled(everyone);
                let (left, right) = sides.split_at(sides.len() / 2);
                left.iter().for_each(|&node| self.cut_off(node, right));
            }
            10 => self.slow_disk(node, self.dice.pick(&[30, 300, 3_000])),
            11 => self.fail_syncs(node),
            12 => self.fill_disk(node),
            13 => self.slow_network(self.dice.pick(&[20, 200, 900])),
            14 => {
                note("broken connections", None);
                self.world.set_loss_percent(self.dice.pick(&[1, 5, 30]));
            }
            15 => {
                note("clock jump", None);
                tokio::time::advance(self.dice.milliseconds(1_000..=60_000)).await;
            }
            16 => {
                note("every process at once", None);
                everyone.iter().for_each(|&node| self.crash(node));
                everyone
                    .iter()
                    .filter(|_| self.dice.percent(90))
                    .for_each(|&node| self.revive(node));
            }
            17..=19 => {
                everyone.iter().for_each(|&node| self.revive(node));
                if let Some(caught) = self.ambush().await {
                    note("second crash", Some(caught));
                    self.crash(self.dice.pick(&[caught, caught, node]));
                }
            }
            20 | 21 => self.heal_network(),
            _ => {
                for &node in everyone.iter().filter(|_| self.dice.percent(70)) {
                    self.world.disk(node).set_faults(DiskFaults::default());
                    self.revive(node);
                }
            }
        }
    }
}
