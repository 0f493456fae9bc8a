//! The faults: single blows, and the order in which a run deals them.
//!
//! A run has a few rounds. Each starts with a whole system and ends by undoing what it did and
//! waiting for the system to be whole again. A disk is destroyed only while the council names
//! another current copy of all that is on it, and only one in a cluster or a minority of the
//! council's in each round. The exceptions are `wrong_eviction`, `weak_third_copy` and `healing`,
//! which destroy a last copy and rely on the third worker.

mod damage;
mod healing;
mod lossy;
mod races;
mod resizing;
mod stale_lists;
mod storm;
mod tolerated;
mod weak_third_copy;
mod wrong_directories;
mod wrong_eviction;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use understudy_host::DISK_STALL;
use understudy_host::simulated::{DiskFaults, DiskImage, World};
use understudy_placement::NodeId;

use crate::check::Violation;
use crate::dice::Dice;
use crate::observer;
use crate::plan::Regime;
use crate::system::System;

pub async fn inject(system: &Arc<System>) -> Result<(), Violation> {
    let mut faults = Faults::new(system);
    for _ in 0..faults.dice.roll(1..=3) {
        if faults.dice.percent(1) {
            // Long enough for deep compactions, and for the council to trim its own log.
            faults.work(3_000..=8_000).await;
        }
        faults.work(20..=200).await;
        faults.back_up();
        faults.work(20..=200).await;
        let began = Instant::now();
        match system.plan.regime {
            Regime::Tolerated => faults.tolerated().await?,
            Regime::Wild if faults.dice.percent(50) => faults.storm().await,
            Regime::Wild => faults.race().await?,
            Regime::LossyMachine => faults.lossy_machine().await,
            Regime::WrongEviction => faults.wrong_eviction().await,
            Regime::WeakThirdCopy => faults.weak_third_copy().await?,
            Regime::Healing => faults.machine_is_healed().await?,
            Regime::InterruptedHealing => faults.healing_is_interrupted().await?,
            Regime::Resizing => faults.worker_is_moved().await?,
            Regime::InterruptedResizing => faults.move_is_interrupted().await?,
            Regime::HealingBesideDamage => faults.source_is_damaged().await?,
            Regime::StaleLists => faults.member_is_replaced().await?,
            Regime::UntimelyDamage => faults.untimely_damage().await?,
        }
        faults.end_round(began).await?;
    }
    if matches!(system.plan.regime, Regime::Wild) && faults.dice.percent(25) {
        let began = Instant::now();
        faults.commits_held_up().await;
        faults.end_round(began).await?;
    }
    if matches!(system.plan.regime, Regime::Wild) && faults.dice.percent(12) {
        let began = Instant::now();
        if faults.dice.percent(50) {
            faults.foreign_directory().await?;
        } else {
            faults.council_goes_back().await;
        }
        faults.end_round(began).await?;
    }
    Ok(())
}

struct Faults {
    system: Arc<System>,
    world: World,
    dice: Dice,
    /// Each node's disk at some earlier time.
    backups: BTreeMap<NodeId, DiskImage>,
    /// How long a sync or a message that has been slowed may still take, after its fault has ended.
    lag_ms: Cell<u64>,
}

fn note(fault: &str, node: Option<NodeId>) {
    tracing::info!(node = node.map(tracing::field::display), "FAULT: {fault}");
    observer::count(&format!("faults: {fault}"));
}

impl Faults {
    fn new(system: &Arc<System>) -> Faults {
        Faults {
            system: system.clone(),
            world: system.world.clone(),
            dice: system.dice.clone(),
            backups: BTreeMap::new(),
            lag_ms: Cell::new(0),
        }
    }

    /// Lets the clients run flat out for a while, and a little longer, into whatever comes next.
    async fn work(&self, milliseconds: RangeInclusive<u64>) {
        let duration = self.dice.milliseconds(milliseconds);
        self.system.tempo.stir(duration + Duration::from_millis(40));
        tokio::time::sleep(duration).await;
    }

    /// Lets time pass. It ends in work, so that the next blow finds transactions in flight.
    async fn wait(&self, milliseconds: RangeInclusive<u64>) {
        self.dice.sleep_ms(milliseconds).await;
        self.work(0..=50).await;
    }

    /// Long enough, or not, for each of the system's timeouts.
    async fn wait_any_time(&self) {
        self.wait(0..=self.dice.pick(&[0, 100, 100, 1_500, 1_500, 3_000, 7_000])).await;
    }

    /// Waits for some node to take a rare path, as in recovery, undo or catch-up, and names it.
    async fn ambush(&self) -> Option<NodeId> {
        let mut node = None;
        for _ in 0..self.dice.pick(&[1, 2, 4, 8, 16]) {
            let Ok(Ok(next)) = timeout(Duration::from_millis(500), observer::next_probe("")).await
            else {
                break;
            };
            node = Some(next);
        }
        self.dice.sleep_ms(0..=self.dice.pick(&[0, 3, 10])).await;
        node
    }

    fn back_up(&mut self) {
        for node in self.system.nodes() {
            if !self.backups.contains_key(&node) || self.dice.percent(50) {
                self.backups.insert(node, self.world.disk(node).image());
            }
        }
    }

    fn crash(&self, node: NodeId) {
        self.note_what_is_interrupted(node);
        if self.dice.percent(50) {
            note("kill", Some(node));
            self.world.kill(node);
        } else {
            note("power cut", Some(node));
            self.world.cut_power(node);
        }
        self.system.note_outages();
    }

    fn note_what_is_interrupted(&self, node: NodeId) {
        let interrupted = match node {
            _ if !self.world.is_running(node) => return,
            NodeId::Worker(id) => match self.system.worker(id) {
                None => "a worker that is recovering",
                Some(worker) if !worker.status().fallback.serving => "a worker that is catching up",
                Some(_) => "a worker that is serving",
            },
            NodeId::Gateway(_) => "a gateway",
            _ => "a council member",
        };
        observer::count(&format!("faults: struck {interrupted}"));
    }

    fn pause(&self, node: NodeId) {
        self.note_what_is_interrupted(node);
        note("pause", Some(node));
        self.world.pause(node);
    }

    fn revive(&self, node: NodeId) {
        self.world.resume(node);
        if !self.world.is_running(node) {
            self.system.boot(node);
        }
    }

    /// Kills the node and gives it an old or an empty disk.
    fn swap_disk(&self, node: NodeId) {
        let old = self.dice.percent(60);
        note(if old { "old disk" } else { "empty disk" }, Some(node));
        self.world.kill(node);
        self.world.disk(node).restore(if old {
            self.backups[&node].clone()
        } else {
            DiskImage::default()
        });
    }

    /// The node counts as failed until the round ends, since nothing shows when it is well again.
    fn note_unfit(&self, node: NodeId) {
        self.system.stalls.lock().outages.unfit.insert(node);
    }

    /// Flips a bit in a few of the node's files, avoiding the zeros with which a log is prewritten.
    fn flip_bits(&self, node: NodeId) {
        observer::expect_damage();
        self.note_unfit(node);
        let disk = self.world.disk(node);
        for (path, bytes) in
            self.dice.shuffled(disk.image().0).into_iter().take(self.dice.pick(&[1, 4, usize::MAX]))
        {
            if let Some(last) = bytes.iter().rposition(|&byte| byte != 0) {
                let file = match path.split('/').next() {
                    Some("log") => "a log",
                    Some("checkpoints") => "a checkpoint, with its undo journal",
                    Some("raft") => "the council's log",
                    Some("identity") => "a node's identity",
                    _ => "a segment",
                };
                note(&format!("flipped bit in {file}"), Some(node));
                tracing::info!(path);
                disk.flip_bit(&path, self.dice.roll(0..=last as u64) as usize);
            }
        }
    }

    fn slow_disk(&self, node: NodeId, longest_sync_ms: u64) {
        note("slow disk", Some(node));
        if Duration::from_millis(longest_sync_ms) >= DISK_STALL {
            self.note_unfit(node);
        }
        self.lag_ms.update(|lag| lag.max(longest_sync_ms));
        let sync_ms = longest_sync_ms / 4..=longest_sync_ms;
        self.world.disk(node).set_faults(DiskFaults { sync_ms, ..DiskFaults::default() });
    }

    fn slow_network(&self, longest_ms: u64) {
        note("slow network", None);
        self.lag_ms.update(|lag| lag.max(longest_ms));
        self.world.set_latency_ms(0..=longest_ms);
    }

    fn fail_syncs(&self, node: NodeId) {
        note("failing fsync", Some(node));
        observer::excuse(node);
        self.world.disk(node).set_faults(DiskFaults { syncs_fail: true, ..DiskFaults::default() });
        self.system.note_outages();
    }

    fn fill_disk(&self, node: NodeId) {
        note("full disk", Some(node));
        observer::excuse(node);
        let disk = self.world.disk(node);
        let used: usize = disk.image().0.values().map(Vec::len).sum();
        disk.set_faults(DiskFaults {
            capacity_bytes: used as u64 + self.dice.roll(0..=4_000),
            ..DiskFaults::default()
        });
    }

    /// As if another program took every byte or every inode, including any that the node frees.
    fn fill_disk_completely(&self, node: NodeId) {
        observer::excuse(node);
        if matches!(node, NodeId::Worker(_)) && self.dice.percent(30) {
            note("disk without inodes", Some(node));
            let creating_fails = Some(std::io::ErrorKind::StorageFull);
            return self
                .world
                .disk(node)
                .set_faults(DiskFaults { creating_fails, ..DiskFaults::default() });
        }
        note("completely full disk", Some(node));
        self.world.disk(node).set_faults(DiskFaults { capacity_bytes: 0, ..DiskFaults::default() });
    }

    /// Cuts the node off from `others`: both ways, or only in what it sends, or only in what it
    /// hears.
    fn cut_off(&self, node: NodeId, others: &[NodeId]) {
        let (mute, deaf) =
            self.dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let whole = others.len() >= self.system.nodes().len();
        let kind = if whole { "partition" } else { "partial partition" };
        note(if mute && deaf { kind } else { "one-way partition" }, Some(node));
        tracing::info!(mute, deaf, ?others);
        for &other in others.iter().filter(|&&other| other != node) {
            if mute {
                self.world.cut_one_way(node, other);
            }
            if deaf {
                self.world.cut_one_way(other, node);
            }
        }
    }

    /// The workers of some cluster, in any order.
    fn some_cluster(&self) -> Vec<NodeId> {
        self.dice
            .shuffled(self.dice.pick(self.system.layout.clusters()).into_iter().map(NodeId::from))
    }

    fn heal_network(&self) {
        tracing::info!("the network heals");
        self.world.heal();
        self.world.set_latency_ms(0..=2);
        self.world.set_loss_percent(0);
    }

    async fn end_round(&self, began: Instant) -> Result<(), Violation> {
        self.mend().await?;
        let mut stalls = self.system.stalls.lock();
        stalls.outages.unfit.clear();
        let aftermath = match self.system.plan.regime {
            // Its rounds set their own limits.
            Regime::Tolerated => return Ok(()),
            Regime::LossyMachine => lossy::STALLED_CONNECTIONS_LAST,
            _ => Duration::ZERO,
        };
        stalls.allowances.push((began, Instant::now() + aftermath, Duration::MAX));
        Ok(())
    }

    /// Ends every fault, and waits for the system to be whole.
    async fn mend(&self) -> Result<(), Violation> {
        self.end_faults().await;
        self.system.until_whole().await
    }

    async fn end_faults(&self) {
        self.heal_network();
        for node in self.system.nodes() {
            self.world.disk(node).set_faults(DiskFaults::default());
            self.revive(node);
        }
        self.work(50..=200).await;
        tokio::time::sleep(Duration::from_millis(self.lag_ms.take())).await;
        // A node may halt over a disk's fault a moment after the fault has ended.
        self.system.nodes().into_iter().for_each(|node| self.revive(node));
    }
}

#[cfg(test)]
mod tests {
    use understudy_host::simulated;

    use super::*;
    use crate::outages::Outage;
    use crate::plan::Plan;

    /// No time passes, so no periodic sample can see it.
    #[test]
    fn an_outage_that_begins_with_a_failed_sync_is_seen_however_short() {
        observer::begin();
        simulated::run(0, async |world| {
            let plan = Plan::of_seed(0, &Dice::new(&world));
            let system = System::start(world, plan, crate::clients::start);
            system.until_whole().await.unwrap();
            let slices_out = || {
                let now = Instant::now();
                let outages = system.stalls.lock().outages.during(&(now..=now));
                outages.iter().filter(|it| matches!(it, Outage::Slice { .. })).count()
            };
            let (faults, workers) = (Faults::new(&system), system.worker_nodes());
            workers[1..].iter().for_each(|&worker| faults.destroy(worker));
            let before = slices_out();
            faults.fail_syncs(workers[0]);
            assert!(slices_out() > before);
        });
    }
}
