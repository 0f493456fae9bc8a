//! How fast each machine runs, by which a gateway chooses between the copies of a slice.
//!
//! A machine's *speed* is the share of the processor time that it wants which it gets. Other
//! tenants of its host may take the rest, for minutes on end. Each machine [measures its
//! own](crate::real), so all gateways agree, and know before they have sent it any work. A gateway
//! that is in use asks every machine once a second.
//!
//! A machine also tells how much time it has to spare, and is told the median of that. If it has
//! none while most have some, it tells a lower speed than it has measured, and so *sheds* reads.
//!
//! A machine that has been silent or down is given its speed back gradually. Its slices then
//! return a few at a time, after it has caught up, and their caches are not all cold at once.
//!
//! Speeds decide only where work is sent first, so a wrong one costs only time. The figures are in
//! `journal/slowest-machine.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};
use understudy_placement::{Map, WorkerId};

use crate::{DOUBTFUL_AFTER, Host, MachineId, NetworkError, Service};

const ASKED_EVERY: Duration = Duration::from_secs(1);
/// A gateway that has had no use for speeds in this time stops asking.
const WANTED_FOR: Duration = Duration::from_secs(60);

/// A machine takes over another's reads if that runs at less than a share of its own speed. Smaller
/// differences are not worth cold caches. Machines have different shares, so that one which is only
/// rather slow keeps some of its slices. All that two machines have in common move together.
pub(crate) const TAKING_SHARES: [f32; 3] = [0.55, 0.62, 0.7];
const SLOW_SHARE: f32 = TAKING_SHARES[2];
/// The shares of its speed that a machine tells, to shed ever more reads. Each is under the next of
/// those above, and the last is for peers that are a little slow themselves.
pub(crate) const SHEDDING_SHARES: [f32; 5] = [1.0, 0.66, 0.585, 0.52, 0.45];

/// The share of its speed with which a machine is credited when it returns, and what that gains
/// with each prompt answer. Its slices come back between the ninth and the thirteenth.
const LEAST_TRUST: f32 = 0.2;
const TRUST_PER_ANSWER: f32 = 0.04;

/// What a machine tells of itself. Both figures are from 0 to 1.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SpeedReport {
    pub speed: f32,
    /// The share of the last few seconds for which its cores were idle, once it has measured that.
    pub spare: Option<f32>,
}

/// What a gateway knew at one moment. On any other node all speeds are equal.
#[derive(Default)]
pub struct Speeds {
    /// Each worker's machine, with its speed.
    by_worker: Vec<(MachineId, f32)>,
    median: f32,
}

impl Speeds {
    /// That of the worker's machine, from 0 to 1.
    pub fn of(&self, worker: WorkerId) -> f32 {
        self.machine_of(worker).1
    }

    /// The speed below which a slice's acting primary leaves its reads to this standby.
    pub fn yielding_to(&self, standby: WorkerId) -> f32 {
        let (MachineId(machine), speed) = self.machine_of(standby);
        speed * TAKING_SHARES[machine as usize % TAKING_SHARES.len()]
    }

    /// Whether work that could go anywhere should not go to this worker.
    pub fn is_slow(&self, worker: WorkerId) -> bool {
        self.of(worker) < SLOW_SHARE * self.median
    }

    fn machine_of(&self, worker: WorkerId) -> (MachineId, f32) {
        self.by_worker.get(worker.0 as usize).copied().unwrap_or((MachineId(0), 1.0))
    }
}

#[derive(Default)]
pub(crate) struct KnownSpeeds {
    latest: Arc<Speeds>,
    wanted_at: Option<Instant>,
}

pub(crate) type SharedSpeeds = Arc<Mutex<KnownSpeeds>>;

/// One machine, as a gateway follows it.
struct Followed {
    /// Its latest answer.
    told: Option<SpeedReport>,
    trust: f32,
    /// The one that is outstanding, and to whom.
    question: Option<(WorkerId, BoxFuture<'static, Result<SpeedReport, NetworkError>>)>,
    failures: usize,
}

impl Default for Followed {
    fn default() -> Followed {
        Followed { told: None, trust: 1.0, question: None, failures: 0 }
    }
}

impl Followed {
    /// Asks one of the machine's workers that are `up`.
    async fn ask(&mut self, host: &Host, up: &[WorkerId], usual_spare: Option<f32>) {
        self.question.take_if(|(asked, _)| !up.contains(asked));
        // Machines that are still starting have nothing to be distrusted for.
        let least = if self.told.is_some() { LEAST_TRUST } else { 1.0 };
        if up.is_empty() {
            self.trust = least;
            return;
        }
        let worker = up[self.failures % up.len()];
        let ask = || (worker, host.call(worker.into(), Service::Speed, &usual_spare).boxed());
        let Ok(answer) =
            timeout(DOUBTFUL_AFTER, &mut self.question.get_or_insert_with(ask).1).await
        else {
            self.trust = (self.trust / 2.0).max(least);
            return;
        };
        self.question = None;
        match answer {
            Ok(report) if report.speed > 0.0 && report.speed <= 1.0 => {
                (self.told, self.trust) = (Some(report), (self.trust + TRUST_PER_ANSWER).min(1.0));
            }
            _ => self.failures += 1,
        }
    }
}

impl Host {
    /// Asking keeps them up to date, on a node that [follows](Self::follow_speeds) them.
    pub fn speeds(&self) -> Arc<Speeds> {
        let mut known = self.speeds.lock();
        known.wanted_at = Some(Instant::now());
        known.latest.clone()
    }

    /// For a gateway: keeps asking the workers' machines, for as long as `map` gives a map.
    pub fn follow_speeds(&self, map: impl Fn() -> Option<Arc<Map>> + Send + 'static) {
        let host = self.clone();
        self.spawn(async move {
            let mut machines = BTreeMap::new();
            while let Some(map) = map() {
                let next = Instant::now() + ASKED_EVERY.max(host.health_share());
                let wanted_at = host.speeds.lock().wanted_at;
                if wanted_at.is_none_or(|at| at.elapsed() > WANTED_FOR) {
                    machines.clear();
                    host.speeds.lock().latest = Arc::default();
                } else {
                    let speeds = host.ask_speeds(&map, &mut machines).await;
                    host.speeds.lock().latest = Arc::new(speeds);
                }
                drop(map);
                sleep_until(next).await;
            }
        });
    }

    async fn ask_speeds(&self, map: &Map, machines: &mut BTreeMap<MachineId, Followed>) -> Speeds {
        let homes = map.layout.workers().map(|it| (it, self.network.machine_of(it.into())));
        let (homes, mut up) = (Vec::from_iter(homes), BTreeMap::<_, Vec<_>>::new());
        for &(worker, machine) in &homes {
            up.entry(machine).or_default().extend(map.has_role(worker).then_some(worker));
            machines.entry(machine).or_default();
        }
        machines.retain(|machine, _| up.contains_key(machine));
        if machines.len() < 2 {
            return Speeds::default();
        }
        let serving = machines.iter().filter(|(machine, _)| !up[machine].is_empty());
        let spare = median_of(serving.filter_map(|(_, it)| it.told?.spare));
        join_all(machines.iter_mut().map(|(machine, it)| it.ask(self, &up[machine], spare))).await;
        let median = median_of(machines.values().filter_map(|it| Some(it.told?.speed)));
        let median = median.unwrap_or(1.0);
        let speed = |it: &Followed| it.told.map_or(median, |told| told.speed) * it.trust;
        let by_worker = homes.into_iter().map(|(_, it)| (it, speed(&machines[&it]))).collect();
        Speeds { by_worker, median }
    }
}

/// Of two in the middle, the greater.
fn median_of(figures: impl Iterator<Item = f32>) -> Option<f32> {
    let mut figures = Vec::from_iter(figures);
    figures.sort_unstable_by(f32::total_cmp);
    figures.get(figures.len() / 2).copied()
}
