//! What the workers of one process have in common for their queries.
//!
//! Threads, memory, plans, broadcasts and hash tables are kept once. Each worker has its own tasks
//! and temporary files, which end with it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::RwLock;
use understudy_budget::plan::queries::PARTIAL_AGGREGATES;
use understudy_dispatch::{Failure, Resources, Settings};
use understudy_operators::{HashTables, Holders, PartCache, PlanTemplates};
use understudy_placement::{Epoch, Layout, SliceId, WorkerId};
use understudy_worker::Worker;

use super::Server;

/// The query engine of a process that has workers.
pub struct Executor {
    pub(super) resources: Arc<Resources>,
    pub(super) hash_tables: Arc<HashTables>,
    pub(super) templates: OnceLock<PlanTemplates>,
    layout: Arc<Layout>,
    cache_bytes: usize,
    residents: RwLock<Residents>,
}

#[derive(Default)]
struct Residents {
    /// The latest of each cluster, even if it has ended, so that a task for its slices can name it.
    workers: BTreeMap<WorkerId, Weak<Server>>,
    /// A part's name means something only within one life of its worker. So each arrival begins a
    /// new cache, which no task of an earlier life can get.
    cache: OnceLock<Arc<PartCache>>,
}

impl Residents {
    fn running(&self, worker: WorkerId) -> Option<Arc<Server>> {
        self.workers.get(&worker)?.upgrade().filter(|server| !server.node.host.has_ended())
    }
}

/// A worker's settings, less the memory that its cache of partial aggregates takes.
pub(super) fn beside_cache(mut settings: Settings) -> Settings {
    settings.memory_bytes -= PARTIAL_AGGREGATES.of(settings.memory_bytes);
    settings
}

impl Executor {
    /// For so many `workers` like this one, which each have these `settings`.
    pub fn new(worker: &Worker, settings: &Settings, workers: usize) -> Arc<Executor> {
        let (node, each) = (worker.host().node, beside_cache(settings.clone()));
        Arc::new(Executor {
            resources: Resources::new(node, &each, workers),
            hash_tables: HashTables::new(each.memory_bytes * workers),
            templates: OnceLock::new(),
            layout: worker.council().map().layout.clone(),
            cache_bytes: PARTIAL_AGGREGATES.of(settings.memory_bytes) * workers,
            residents: RwLock::default(),
        })
    }

    pub(super) fn admit(&self, server: &Arc<Server>) {
        let (mut residents, worker) = (self.residents.write(), &server.worker);
        let cluster = self.layout.cluster_of(worker.id());
        residents.workers.retain(|&former, _| self.layout.cluster_of(former) != cluster);
        residents.workers.insert(worker.id(), Arc::downgrade(server));
        let _outdated = residents.cache.take();
        drop(residents);
    }

    /// The server of a worker that runs in this process.
    pub(super) fn resident(&self, worker: WorkerId) -> Option<Arc<Server>> {
        self.residents.read().running(worker)
    }

    /// The workers that hold these slices, for a request that was sent to `runner`.
    pub(super) fn holders(
        &self,
        runner: WorkerId,
        slices: &[(SliceId, Epoch)],
    ) -> Result<Holders, Failure> {
        self.holders_among(&self.residents.read(), runner, slices)
    }

    /// The same, with the cache of their partial aggregates.
    pub(super) fn holders_with_cache(
        &self,
        runner: WorkerId,
        slices: &[(SliceId, Epoch)],
    ) -> Result<(Holders, Arc<PartCache>), Failure> {
        let residents = self.residents.read();
        let cache = residents.cache.get_or_init(|| Arc::new(PartCache::new(self.cache_bytes)));
        Ok((self.holders_among(&residents, runner, slices)?, cache.clone()))
    }

    fn holders_among(
        &self,
        residents: &Residents,
        runner: WorkerId,
        slices: &[(SliceId, Epoch)],
    ) -> Result<Holders, Failure> {
        let running = |id| residents.running(id).map(|server| server.worker.clone());
        let find = |slice: SliceId| {
            let slice = self.layout.slices().get(slice.0 as usize);
            let slice = slice.ok_or_else(|| Failure::internal("there is no such slice"))?;
            let copies = [slice.primary, slice.fallback];
            let former = || copies.into_iter().find(|id| residents.workers.contains_key(id));
            let lost = || Failure::Lost(former().unwrap_or(runner));
            copies.into_iter().find_map(running).ok_or_else(lost)
        };
        Holders::new(slices.iter().map(|&(slice, _)| slice), find)
    }
}
