//! A round of faults that the system promises to hide: one worker in a cluster, a minority of the
//! council, or a whole machine's worth of both. Each blow comes with the longest stall that it may
//! cause.

use std::time::Duration;

use tokio::time::Instant;
use understudy_placement::NodeId;

use super::{Faults, note};
use crate::check::Violation;
use crate::convergence::copies_agree;

const AFTER_A_KILL: Duration = Duration::from_secs(1);
const AFTER_SILENCE: Duration = Duration::from_secs(3);

impl Faults {
    pub(super) async fn tolerated(&self) -> Result<(), Violation> {
        let leader = self.system.leader().await;
        let start = Instant::now();
        let limit = match self.dice.roll(0..=9) {
            0 => self.damage().await?,
            1 => self.restart_gateway().await,
            2 | 3 => self.strike_council(leader),
            4 => {
                note("whole machine", None);
                // The council must have a leader before it can take a worker's copies away.
                self.strike_council(leader) + self.strike_workers().1
            }
            _ => {
                let (victims, limit) = self.strike_workers();
                self.strike_again(&victims).await;
                limit
            }
        };
        self.wait_any_time().await;
        self.mend().await?;
        self.system.stalls.lock().allowances.push((start, Instant::now(), limit));
        Ok(())
    }

    /// One worker in each of some clusters, all in the same way.
    fn strike_workers(&self) -> (Vec<NodeId>, Duration) {
        let mut clusters = self.dice.shuffled(self.system.layout.clusters());
        clusters.truncate(self.dice.pick(&[1, usize::MAX]));
        let victims: Vec<_> =
            clusters.iter().map(|cluster| self.dice.pick(cluster).into()).collect();
        let blow = self.dice.roll(0..=10);
        for &victim in &victims {
            match blow {
                0..=2 => self.crash(victim),
                3 => self.swap_disk(victim),
                4 => self.fail_syncs(victim),
                5 => self.pause(victim),
                6 => self.slow_disk(victim, 150),
                7 => self.cut_off(victim, &self.system.nodes()),
                10 => self.fill_disk_completely(victim),
                _ => {
                    let others = [
                        self.system.worker_nodes(),
                        self.system.gateway_nodes(),
                        self.system.council_nodes(),
                    ];
                    self.cut_off(victim, &self.dice.pick(&others));
                }
            }
        }
        (victims, if blow <= 4 { AFTER_A_KILL } else { AFTER_SILENCE })
    }

    /// Brings dead workers back, and kills them again while they recover or catch up.
    async fn strike_again(&self, victims: &[NodeId]) {
        let dead: Vec<_> =
            victims.iter().copied().filter(|&victim| !self.world.is_running(victim)).collect();
        while !dead.is_empty() && self.dice.percent(40) {
            self.wait_any_time().await;
            dead.iter().for_each(|&victim| self.revive(victim));
            self.ambush().await;
            note("second crash", None);
            for &victim in &dead {
                if self.dice.percent(25) { self.swap_disk(victim) } else { self.crash(victim) }
            }
        }
    }

    fn strike_council(&self, leader: Option<NodeId>) -> Duration {
        let mut members = self.dice.shuffled(self.system.council_nodes());
        if self.dice.percent(70) {
            note("the council's leader", leader);
            members.sort_by_key(|&member| Some(member) != leader);
        }
        for &member in &members[..self.dice.roll(1..=members.len() as u64 / 2) as usize] {
            match self.dice.roll(0..=6) {
                0 | 1 => self.crash(member),
                2 => self.swap_disk(member),
                3 => self.pause(member),
                4 => self.cut_off(member, &self.system.nodes()),
                5 => self.slow_disk(member, self.dice.pick(&[150, 10_000])),
                _ => self.cut_off(member, &self.system.council_nodes()),
            }
        }
        AFTER_SILENCE
    }

    async fn restart_gateway(&self) -> Duration {
        let gateway = self.dice.pick(&self.system.gateway_nodes());
        note("vanished gateway", Some(gateway));
        self.world.kill(gateway);
        self.wait_any_time().await;
        AFTER_A_KILL
    }

    /// Damage lies hidden until the file is read. The restart reads the log, and the comparison the
    /// segments.
    pub(super) async fn damage(&self) -> Result<Duration, Violation> {
        let nodes = if self.dice.percent(80) {
            self.system.worker_nodes()
        } else {
            self.system.council_nodes()
        };
        let victim = self.dice.pick(&nodes);
        for _ in 0..self.dice.pick(&[1, 1, 20]) {
            self.flip_bits(victim);
            self.work(0..=10).await;
        }
        self.work(0..=self.dice.pick(&[0, 200])).await;
        self.crash(victim);
        self.mend().await?;
        copies_agree(&self.system).await?;
        Ok(AFTER_SILENCE)
    }
}
