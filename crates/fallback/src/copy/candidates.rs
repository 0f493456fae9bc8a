//! Chooses a slice's third worker among the workers that hold no copy of it.
//!
//! Another worker of the cluster is preferred, and then one outside the cluster.
//! Within those, a worker on a third machine is preferred, since a machine fails as a whole.

use understudy_placement::{Layout, Member, Slice, WorkerId};

use crate::node::health::Health;

/// How many workers outside the cluster may be asked.
const MAX_OUTSIDE_CANDIDATES: usize = 2;

/// The workers that may be one slice's third worker, in order of preference.
#[derive(Clone, Debug)]
pub struct Candidates {
    pub in_cluster: Vec<WorkerId>,
    pub outside_cluster: Vec<WorkerId>,
    /// Those that would be lost together with this worker, and so make a poor third worker for it.
    on_own_machine: Vec<WorkerId>,
}

impl Candidates {
    pub fn of(layout: &Layout, slice: &Slice, me: WorkerId, machines: &[u32]) -> Candidates {
        let members = layout.members(slice.cluster);
        let holders = [slice.primary, slice.fallback];
        let mut in_cluster: Vec<_> =
            members.iter().copied().filter(|member| !holders.contains(member)).collect();
        let machine = |worker: &WorkerId| machines.get(worker.0 as usize);
        let apart =
            |worker: &WorkerId| holders.iter().all(|holder| machine(holder) != machine(worker));
        // Prefer a worker on a third machine. Among those, take the next member after the fallback,
        // which spreads the work evenly.
        in_cluster.sort_by_key(|candidate| {
            (!apart(candidate), candidate.0.wrapping_sub(slice.fallback.0))
        });

        if in_cluster.is_empty() {
            // One worker of every cluster may be down at once, and a pair has only outside
            // candidates, which could all be among them.
            return Candidates {
                in_cluster,
                outside_cluster: Vec::new(),
                on_own_machine: Vec::new(),
            };
        }

        let count = layout.worker_count() as u32;
        let following = (1..count).map(|step| WorkerId((slice.fallback.0 + step) % count));
        let outside = following.filter(|worker| !members.contains(worker));
        let mut outside_cluster: Vec<_> =
            outside.clone().filter(apart).take(MAX_OUTSIDE_CANDIDATES).collect();
        if outside_cluster.is_empty() {
            outside_cluster = outside.take(MAX_OUTSIDE_CANDIDATES).collect();
        }
        let mut on_own_machine: Vec<_> =
            in_cluster.iter().chain(&outside_cluster).copied().collect();
        // If every candidate shares this machine, none is worse than another.
        let has_choice = on_own_machine.iter().any(|worker| machine(worker) != machine(&me));
        on_own_machine.retain(|worker| has_choice && machine(worker) == machine(&me));
        Candidates { in_cluster, outside_cluster, on_own_machine }
    }

    pub fn all(&self) -> impl Iterator<Item = WorkerId> {
        self.in_cluster.iter().chain(&self.outside_cluster).copied()
    }

    pub fn shares_own_machine(&self, worker: WorkerId) -> bool {
        self.on_own_machine.contains(&worker)
    }

    pub fn is_empty(&self) -> bool {
        self.in_cluster.is_empty() && self.outside_cluster.is_empty()
    }

    /// The best healthy candidate. It should be on another machine than this worker.
    pub fn best(&self, health: &Health, except: Option<WorkerId>) -> Option<Member> {
        let fit = self.all().filter(|it| Some(*it) != except).filter_map(|it| health.fit(it));
        fit.min_by_key(|&member| self.distance(Some(member)))
    }

    /// For a copy that is about to serve alone: the present third worker, which has the record
    /// already, unless another is better.
    pub fn keep_or_replace(&self, present: Option<Member>, health: &Health) -> Option<Member> {
        let best = self.best(health, None);
        let kept = present.and_then(|present| health.fit(present.worker));
        if self.distance(kept) <= self.distance(best) { kept } else { best }
    }

    /// Ranks a third worker, and lower is better. One is not replaced merely for being outside the
    /// cluster, because its successor would have to fetch the whole record.
    pub fn distance(&self, third_worker: Option<Member>) -> u8 {
        third_worker.map_or(2, |member| u8::from(self.shares_own_machine(member.worker)))
    }
}
