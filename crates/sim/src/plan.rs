//! The shape of one run. Each seed leaves out some workloads, so that the rest meet each other more
//! often.

use std::sync::Arc;
use std::time::Duration;

use understudy_council::Fleet;
use understudy_host::MachineId;
use understudy_host::simulated::Scheduling;
use understudy_placement::{CouncilId, Layout, NodeId, Site};

use crate::dice::Dice;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Regime {
    /// At most one worker is down in each cluster and the council keeps its majority, so clients
    /// must notice nothing but a short stall.
    Tolerated,
    /// Anything, short of destroying both copies of a row. Answers must be right, and order must
    /// return.
    Wild,
    /// One machine of several nodes loses many of its packets, and may then die. Clients may have
    /// to wait, but nothing may be refused.
    LossyMachine,
    /// A healthy worker is evicted, and the survivor is destroyed. Again, nothing may be refused.
    WrongEviction,
    /// One disk is damaged while a peer is away or catching up. No row may be lost.
    UntimelyDamage,
    /// The third copy is undermined, and the survivor's machine is then destroyed. Nothing may be
    /// lost or refused.
    WeakThirdCopy,
    /// A machine is destroyed or cut off, and is healed. Nothing may be lost or refused.
    Healing,
    /// More goes wrong while a machine is healed. No row may be lost.
    InterruptedHealing,
    /// Workers are moved on purpose. Nothing may be lost or refused.
    Resizing,
    /// More goes wrong while a worker is moved. No row may be lost.
    InterruptedResizing,
    /// A machine that is healed away has the only intact copy of some files. No row may be lost.
    HealingBesideDamage,
    /// A member of the council is replaced and runs on, and others start with the old list of
    /// addresses. Answers must be right, and order must return.
    StaleLists,
}

/// A family of transactions that is good at exposing one kind of anomaly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// Reads some lists and appends to others: dependency cycles.
    Lists,
    /// Moves money, and adds it up: torn reads and lost updates.
    Bank,
    /// Adds to or takes from a band according to how many it holds: write skew and phantoms.
    Shifts,
    /// Loads, restates and purges bands in bulk, beside single corrections: all or nothing.
    Batches,
    /// Reads the same rows again much later: before-images across flushes, failovers and catch-up.
    LongSnapshots,
    /// Creates, replaces, fills, reads and drops tables.
    Catalog,
    /// Every kind of statement in any order, on one small table: the ways of locking and writing
    /// against each other.
    Medley,
    /// Mixes DDL, locking reads and writes in one transaction: rows and the catalog as one
    /// snapshot.
    Migrations,
    /// Fills tables from the accounts without locking them, and commits at the snapshot: read-only
    /// anomalies.
    Fills,
    /// Inserts and adds to a few rows that others lock and read: escrow, and amounts that commit
    /// out of order.
    Counters,
}

impl Workload {
    pub const ALL: [Workload; 10] = [
        Self::Lists,
        Self::Bank,
        Self::Shifts,
        Self::Batches,
        Self::LongSnapshots,
        Self::Catalog,
        Self::Medley,
        Self::Migrations,
        Self::Fills,
        Self::Counters,
    ];
}

/// The seeds from this one up to the next kind erase rows, as `VACUUM FULL` does.
pub const FIRST_ERASURE_SEED: u64 = 8_000_000_000;
/// The seeds from this one up to the lossy ones read segments through an incremental view.
pub const FIRST_VIEW_SEED: u64 = 9_000_000_000;
/// The seeds from this one up have a lossy machine. Their systems are larger and their faults last
/// longer, so they are kept apart from the rest.
pub const FIRST_LOSSY_SEED: u64 = 10_000_000_000;
/// And those from this one up have wrong evictions, for which a cluster needs a third worker.
pub const FIRST_WRONG_EVICTION_SEED: u64 = 20_000_000_000;
/// From this one up, the missed-change record outgrows its budget before the survivor is destroyed,
/// and a cluster may be a pair, whose third worker is outside it.
pub const FIRST_SMALL_BUDGET_SEED: u64 = 25_000_000_000;
/// From this one up, a disk is damaged while its slices have no second current copy.
pub const FIRST_DAMAGE_SEED: u64 = 40_000_000_000;
/// From this one up, the third copy is undermined before it is needed.
pub const FIRST_WEAK_THIRD_COPY_SEED: u64 = 50_000_000_000;
/// From this one up, the council heals silent machines.
pub const FIRST_HEALING_SEED: u64 = 60_000_000_000;
/// From this one up, it does so amid other faults.
pub const FIRST_INTERRUPTED_HEALING_SEED: u64 = 65_000_000_000;
/// From this one up, workers are moved on purpose.
pub const FIRST_RESIZING_SEED: u64 = 66_000_000_000;
/// From this one up, they are moved amid other faults.
pub const FIRST_INTERRUPTED_RESIZING_SEED: u64 = 67_000_000_000;
/// From this one up, the peer of a worker that is healed has damaged files.
pub const FIRST_HEALING_BESIDE_DAMAGE_SEED: u64 = 68_000_000_000;
/// From this one up, a member of the council is replaced, and some nodes miss that.
pub const FIRST_STALE_LIST_SEED: u64 = 69_000_000_000;

const SPARE_MACHINES: u32 = 2;

#[derive(Clone, Debug)]
pub struct Plan {
    pub regime: Regime,
    pub workers: usize,
    pub cluster_size: usize,
    /// The nodes of each kind are dealt round this many machines.
    pub machines: u32,
    pub council_members: u32,
    pub gateways: u32,
    pub clients_per_gateway: u64,
    pub workloads: Vec<Workload>,
    pub scheduling: Scheduling,
    pub log_bytes: u64,
    pub missed_change_budget: u64,
    pub undo_budget: u64,
    pub history_retention: Duration,
    /// The clocks of the council's members are set back and forth.
    pub has_wrong_clocks: bool,
    pub has_views: bool,
    pub has_erasures: bool,
    /// That of a large system, or none.
    pub leisure: Duration,
    pub scrub_rest: Duration,
    pub rebuild_bytes_per_second: u64,
}

impl Plan {
    pub const AMPLE_BYTES: u64 = 1 << 30;

    pub fn of_seed(seed: u64, dice: &Dice) -> Plan {
        // No history, history that expires during the run, or all of it.
        let history_retention = Duration::from_secs([0, 10, 3_600][(seed % 3) as usize]);
        let plan = Plan { history_retention, has_wrong_clocks: seed % 9 == 8, ..Plan::draw(dice) };
        let leisure_ms = [0, 0, 0, 100, 0, 20, 100][(seed % 7) as usize];
        let plan = Plan { leisure: Duration::from_millis(leisure_ms), ..plan };
        if seed < FIRST_LOSSY_SEED {
            // The council measures links only between machines, so half the seeds have several.
            let machines = if seed.is_multiple_of(2) { 1 } else { plan.workers as u32 };
            let has_erasures = (FIRST_ERASURE_SEED..FIRST_VIEW_SEED).contains(&seed);
            // Half of those have rollups to erase too.
            let has_views = seed >= FIRST_VIEW_SEED || has_erasures && seed % 4 < 2;
            return Plan { machines, has_views, has_erasures, ..plan };
        }
        if seed >= FIRST_STALE_LIST_SEED {
            let (regime, undo_budget) = (Regime::StaleLists, Plan::AMPLE_BYTES);
            return Plan { regime, gateways: plan.gateways.max(2), undo_budget, ..plan };
        }
        if seed >= FIRST_HEALING_SEED {
            let (workers, cluster_size, machines, council_members) =
                dice.pick(&[(3, 3, 3, 3), (4, 4, 4, 3), (6, 3, 3, 3), (6, 3, 6, 5), (4, 2, 4, 3)]);
            let regime = match seed {
                FIRST_HEALING_BESIDE_DAMAGE_SEED.. => Regime::HealingBesideDamage,
                FIRST_INTERRUPTED_RESIZING_SEED.. => Regime::InterruptedResizing,
                FIRST_RESIZING_SEED.. => Regime::Resizing,
                FIRST_INTERRUPTED_HEALING_SEED.. => Regime::InterruptedHealing,
                _ => Regime::Healing,
            };
            return Plan {
                regime,
                workers,
                cluster_size,
                machines,
                council_members,
                undo_budget: Plan::AMPLE_BYTES,
                rebuild_bytes_per_second: dice.pick(&[8 << 10, 32 << 10, 1 << 20]),
                ..plan
            };
        }
        if seed >= FIRST_WEAK_THIRD_COPY_SEED {
            // No two workers of a cluster share a machine. With three workers in all, a third
            // worker that restarts cannot be replaced, and so its record is used again.
            let (workers, machines) = dice.pick(&[(3, 3), (3, 3), (6, 3), (6, 3), (8, 4)]);
            return Plan {
                regime: Regime::WeakThirdCopy,
                workers,
                cluster_size: machines as usize,
                machines,
                undo_budget: Plan::AMPLE_BYTES,
                ..plan
            };
        }
        if seed >= FIRST_DAMAGE_SEED {
            let (workers, cluster_size) = dice.pick(&[(3, 3), (4, 4), (6, 3)]);
            let (regime, undo_budget) = (Regime::UntimelyDamage, Plan::AMPLE_BYTES);
            return Plan { regime, workers, cluster_size, undo_budget, ..plan };
        }
        if seed >= FIRST_SMALL_BUDGET_SEED {
            let (workers, cluster_size) = dice.pick(&[(3, 3), (4, 4), (4, 4), (6, 3), (4, 2)]);
            return Plan {
                regime: Regime::WrongEviction,
                workers,
                cluster_size,
                missed_change_budget: dice.pick(&[1 << 10, 16 << 10]),
                undo_budget: Plan::AMPLE_BYTES,
                ..plan
            };
        }
        if seed >= FIRST_WRONG_EVICTION_SEED {
            let (workers, cluster_size) = dice.pick(&[(3, 3), (3, 3), (4, 4), (4, 4), (6, 3)]);
            let (missed_change_budget, undo_budget) = (Plan::AMPLE_BYTES, Plan::AMPLE_BYTES);
            let regime = Regime::WrongEviction;
            return Plan {
                regime,
                workers,
                cluster_size,
                missed_change_budget,
                undo_budget,
                ..plan
            };
        }
        // Two workers on each machine, and no two of a cluster on the same one.
        let (machines, cluster_size, council_members) =
            dice.pick(&[(3, 3, 3), (4, 4, 3), (6, 4, 5)]);
        Plan {
            regime: Regime::LossyMachine,
            workers: 2 * machines as usize,
            cluster_size,
            machines,
            council_members,
            gateways: 2,
            missed_change_budget: Plan::AMPLE_BYTES,
            undo_budget: Plan::AMPLE_BYTES,
            ..plan
        }
    }

    pub fn machine_of(&self, node: NodeId) -> MachineId {
        let number = match node {
            NodeId::Council(member) => member.0,
            NodeId::Gateway(gateway) => gateway.0,
            NodeId::Worker(worker) => worker.0,
            NodeId::Operator => return MachineId(u64::MAX),
        };
        MachineId(u64::from(number % self.machines))
    }

    /// It has no machines unless the run heals. Gateways are left out, as if they had their own.
    pub fn fleet(&self) -> Fleet {
        if !matches!(
            self.regime,
            Regime::Healing
                | Regime::InterruptedHealing
                | Regime::Resizing
                | Regime::InterruptedResizing
                | Regime::HealingBesideDamage
        ) {
            return Fleet::default();
        }
        let machine = |it| (it, (format!("machine-{it}"), Site::on_machine(it)));
        let members = (0..self.council_members).map(|it| NodeId::from(CouncilId(it)));
        let nodes = members.chain(self.council().layout.workers().map(NodeId::from));
        Fleet {
            machines: (0..self.machines + SPARE_MACHINES).map(machine).collect(),
            homes: nodes.map(|node| (node, self.machine_of(node).0 as u32)).collect(),
            heal_after: Duration::from_secs(4),
        }
    }

    fn draw(dice: &Dice) -> Plan {
        let regime = dice.pick(&[Regime::Tolerated, Regime::Wild, Regime::Wild]);
        let mut workloads = dice.shuffled(Workload::ALL);
        workloads.truncate(dice.roll(1..=Workload::ALL.len() as u64) as usize);
        let gateways = dice.pick(&[1, 1, 2, 2, 3, 5]);
        Plan {
            regime,
            workers: dice.pick(&[2, 2, 3, 3, 3, 4, 4, 4, 5, 6, 7, 8]),
            cluster_size: dice.pick(&[2, 3, 3, 4, 4]),
            machines: 1,
            council_members: dice.pick(&[3, 3, 3, 5]),
            gateways,
            // Many clients in all are slow to simulate.
            clients_per_gateway: if gateways > 2 { 2 } else { dice.roll(2..=4) },
            workloads,
            scheduling: Scheduling {
                late_percent: dice.pick(&[0, 0, 3, 15]),
                compute_ms: 1..=dice.pick(&[1, 5, 40]),
            },
            log_bytes: dice.pick(&[8 << 10, 32 << 10, 256 << 10]),
            missed_change_budget: dice.pick(&[1 << 10, 16 << 10, Plan::AMPLE_BYTES]),
            undo_budget: if regime == Regime::Wild && dice.percent(10) {
                8 << 10
            } else {
                Plan::AMPLE_BYTES
            },
            history_retention: Duration::ZERO,
            has_wrong_clocks: false,
            has_views: false,
            has_erasures: false,
            leisure: Duration::ZERO,
            scrub_rest: Duration::from_millis(dice.pick(&[200, 2_000, 600_000])),
            rebuild_bytes_per_second: u64::MAX,
        }
    }

    pub fn council(&self) -> understudy_council::Config {
        let layout =
            Layout::even(self.workers, self.cluster_size).expect("every drawn shape is valid");
        understudy_council::Config { members: self.council_members, layout: Arc::new(layout) }
    }

    pub fn worker_settings(&self) -> understudy_worker::Settings {
        let mut settings = understudy_worker::Settings::new(self.council());
        settings.storage = understudy_storage::Settings::tiny();
        settings.fallback.log_bytes = self.log_bytes;
        settings.fallback.missed_change_budget = self.missed_change_budget;
        settings.fallback.disk_reserve = 2 << 10;
        settings.fallback.scrub_rest = self.scrub_rest;
        settings.fallback.rebuild_bytes_per_second = self.rebuild_bytes_per_second;
        settings.fallback.sites = (0..self.workers as u32)
            .map(|worker| Site::on_machine(worker % self.machines))
            .collect();
        settings.undo_budget = self.undo_budget;
        settings
    }
}
