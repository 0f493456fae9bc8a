//! Rounds in which a worker is moved on purpose, in the steps that `understudy resize` takes.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use understudy_council::{Move, SeedProgress};
use understudy_placement::{NodeId, WorkerId};
use understudy_worker::Seeder;

use super::{Faults, note};
use crate::check::Violation;
use crate::observer;
use crate::system::{TIMEOUT, eventually, run_on};

impl Faults {
    /// Only a machine at one end of the move fails, so nothing may be refused.
    pub(super) async fn worker_is_moved(&self) -> Result<(), Violation> {
        let (worker, to) = self.choose_move();
        self.seed(worker, to).await?;
        let from = self.system.machines.machine_of(worker.into());
        eventually(async || self.switch(worker, to).await).await?;
        if self.dice.percent(40) {
            self.ambush().await;
            note("one end of a move is lost", None);
            let machine = self.dice.pick(&[from, to, to]);
            self.lose_machine(machine).await;
            self.until_vacated(machine).await?;
        }
        self.end_healing().await
    }

    pub(super) async fn move_is_interrupted(&self) -> Result<(), Violation> {
        let (worker, to) = self.choose_move();
        self.seed(worker, to).await?;
        let cluster = self.system.layout.members(self.system.layout.cluster_of(worker));
        let peer =
            self.dice.pick(&Vec::from_iter(cluster.iter().copied().filter(|it| *it != worker)));
        if self.dice.percent(40) {
            note("a storm while a worker is moved", None);
            let storm = async {
                for _ in 0..self.dice.roll(3..=10) {
                    self.wait_any_time().await;
                    self.blow().await;
                }
            };
            // Another cluster's worker may be this one's third worker.
            let (other, its_machine) = self.choose_move();
            let beside = async {
                if !cluster.contains(&other) {
                    _ = self.switch(other, its_machine).await;
                }
            };
            _ = futures::join!(self.switch(worker, to), beside, storm);
            return self.end_healing().await;
        }
        eventually(async || self.switch(worker, to).await).await?;
        match self.dice.roll(0..=2) {
            0 => self.wait_any_time().await,
            1 => _ = self.ambush().await,
            _ => self.system.until_whole().await?,
        }
        note("a peer of a moved worker is destroyed", Some(peer.into()));
        self.destroy(peer.into());
        self.wait_any_time().await;
        self.demand_service().await?;
        self.end_healing().await
    }

    /// A worker, and a machine that has none of its cluster.
    fn choose_move(&self) -> (WorkerId, u32) {
        let (cluster, machines) = (self.some_cluster(), &self.system.machines);
        let NodeId::Worker(worker) = cluster[0] else { unreachable!("a cluster has only workers") };
        let mut free = Vec::from_iter(machines.fleet.machines.keys().copied());
        free.retain(|&machine| cluster.iter().all(|&it| machines.machine_of(it) != machine));
        (worker, self.dice.pick(&free))
    }

    /// Runs a copier until it is ready, after some that die at any moment.
    async fn seed(&self, worker: WorkerId, to: u32) -> Result<(), Violation> {
        let (host, council) = (&self.system.operator_host, &self.system.operator);
        let (directory, disk) = self.world.spare_disk(host.node);
        let system = council.system().expect("the operator has heard from the council");
        let run = async || {
            let (progress, mut watched) = watch::channel(SeedProgress::default());
            let seeder = Seeder {
                host: host.clone(),
                council: council.clone(),
                system,
                worker,
                disk: disk.clone(),
                reserve_bytes: 0,
                bytes_per_second: self.system.plan.rebuild_bytes_per_second,
                progress,
            };
            // It runs inside a process, and ends when its watcher is dropped.
            host.spawn(async move {
                let progress = seeder.progress.clone();
                let seeding = understudy_worker::seed(seeder);
                tokio::select! { biased; () = progress.closed() => {} () = seeding => {} }
            });
            watched.wait_for(|progress| progress.is_ready).await.is_ok()
        };
        for _ in 0..self.dice.roll(0..=3) {
            let death = async {
                _ = timeout(TIMEOUT, observer::next_probe("a copier begins a file")).await;
                self.dice.sleep_ms(0..=self.dice.pick(&[2, 10, 300])).await;
            };
            tokio::select! { biased; _ = run() => {} () = death => note("a copier dies", None) }
            if self.dice.percent(30) {
                directory.cut_power();
            }
        }
        let (is_ready, ()) = futures::join!(timeout(TIMEOUT, run()), self.work(0..=100));
        self.system.machines.keep_seeded(to, worker.into(), directory);
        (is_ready == Ok(true))
            .then_some(())
            .ok_or(Violation::NoConvergence(format!("the files of {worker} were not copied")))
    }

    /// Drains the worker and moves it. If the council refuses, the worker restarts where it is.
    async fn switch(&self, worker: WorkerId, to: u32) -> Result<(), String> {
        let (node, machines) = (NodeId::from(worker), &self.system.machines);
        let (generation, from) = (machines.seats().generation(node), machines.machine_of(node));
        let running = self.system.worker(worker).ok_or("it is not running")?;
        let drained =
            run_on(&running.host().clone(), async move { running.drain_for_move().await }).await?;
        drained.map_err(|error| error.to_string())?;
        self.work(0..=100).await;
        for _ in 0..30 {
            _ = self.system.operator.relocate(Move { node, generation, from, to, port: 0 }).await;
            sleep(Duration::from_millis(100)).await;
            if machines.seats().generation(node) > generation {
                observer::count("resizing: a worker is moved");
                return Ok(());
            }
        }
        self.system.boot(node);
        Err(format!("the council refuses to move {worker}"))
    }
}
