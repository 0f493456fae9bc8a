//! Rounds in which one disk is damaged while a slice has only one current copy, or none.
//!
//! Some other disk always has what is destroyed. Requests may be refused while that disk is away,
//! but no row may be lost.

use std::collections::BTreeSet;

use understudy_placement::NodeId;

use super::{Faults, note};
use crate::check::Violation;
use crate::convergence::copies_agree;
use crate::observer;

impl Faults {
    pub(super) async fn untimely_damage(&self) -> Result<(), Violation> {
        observer::expect_damage();
        if self.dice.percent(50) {
            self.log_loses_its_compactions().await;
        } else {
            self.damage_around_catch_up().await;
        }
        self.mend().await?;
        // This repairs what is left, so that the next round does not strike the only good copy.
        copies_agree(&self.system).await
    }

    /// The end of a log is lost, and it held no commit, so the council cannot tell. The files that
    /// the lost entries dropped have been deleted.
    async fn log_loses_its_compactions(&self) {
        let cluster = self.some_cluster();
        let (victim, disk) = (cluster[0], self.world.disk(cluster[0]));
        note("a log loses its end, and its worker starts first", Some(victim));
        self.work(100..=600).await;
        // Without gateways nothing is committed, and the workers tidy up.
        self.system.gateway_nodes().into_iter().for_each(|gateway| self.world.kill(gateway));
        self.dice.sleep_ms(0..=self.dice.pick(&[50, 3_000])).await;
        let earlier = disk.image();
        self.dice.sleep_ms(10_000..=30_000).await;
        cluster.iter().for_each(|&worker| self.world.kill(worker));
        let mut image = disk.image();
        image.0.retain(|path, _| is_of_a_slice(path));
        image.0.extend(earlier.0.into_iter().filter(|(path, _)| !is_of_a_slice(path)));
        disk.restore(image);
        self.revive(victim);
        self.wait(3_000..=6_000).await;
    }

    async fn damage_around_catch_up(&self) {
        let cluster = self.some_cluster();
        let (away, survivor) = (cluster[0], cluster[1]);
        let victim = self.dice.pick(&[survivor, survivor, survivor, away, cluster[2]]);
        self.crash(away);
        self.work(200..=1_000).await;
        self.wait(0..=3_000).await;
        self.damage_files(victim);
        self.wait_any_time().await;
        self.revive(away);
        while self.dice.percent(60) {
            self.ambush().await;
            note("damage during catch-up", Some(victim));
            self.damage_files(victim);
            if self.dice.percent(30) {
                self.crash(away);
                self.revive(away);
            }
        }
    }

    /// Damages or deletes files of which another disk has a copy.
    fn damage_files(&self, victim: NodeId) {
        self.note_unfit(victim);
        let is_data = |path: &str| path.ends_with(".segment") || path.ends_with(".index");
        let others = self.system.worker_nodes().into_iter().filter(|&other| other != victim);
        let elsewhere: BTreeSet<_> = others
            .flat_map(|other| self.world.disk(other).image().0)
            .filter_map(|(path, bytes)| is_data(&path).then_some(bytes))
            .collect();
        let disk = self.world.disk(victim);
        let mut files = self.dice.shuffled(disk.image().0);
        files.retain(|(path, bytes)| is_data(path) && elsewhere.contains(bytes));
        for (path, bytes) in files.into_iter().take(self.dice.pick(&[4, usize::MAX])) {
            tracing::info!(%victim, path, "damaged");
            if self.dice.percent(80) {
                disk.flip_bit(&path, self.dice.roll(0..=bytes.len() as u64 - 1) as usize);
            } else {
                disk.lose_file(&path);
            }
        }
    }
}

fn is_of_a_slice(path: &str) -> bool {
    path.starts_with("slice-")
}
