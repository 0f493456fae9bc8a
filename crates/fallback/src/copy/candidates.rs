//! Chooses a slice's third worker among the workers that hold no copy of it.
//!
//! Another worker of the cluster is preferred, and then one outside the cluster.
//! Within those, a worker on a third machine is preferred, since a machine fails as a whole, and
//! then one in a third rack. One in the survivor's own rack is used only while no other is fit,
//! even if that other is outside the cluster.
//!
//! A worker on the survivor's own machine is the last resort. A machine that loses packets hears
//! only its own workers, and is likely to fail altogether. So it is not enough that the survivor
//! cannot reach the other candidates: the council must be unable to as well.

use parking_lot::Mutex;
use understudy_placement::{Layout, Member, Site, Slice, WorkerId};

use crate::node::health::{Fault, Health};

/// How many workers outside the cluster are tried first. The others are watched only if these fail.
const PREFERRED_OUTSIDE: usize = 2;
/// Whole clusters are added until this many workers outside the cluster may be asked.
const MIN_OUTSIDE: usize = 16;

/// The [`Candidates::distance`] of having no third worker. One that is farther must not be used.
const NO_THIRD_WORKER: u8 = 5;

/// The workers that may be one slice's third worker, in order of preference.
#[derive(Debug)]
pub struct Candidates {
    pub in_cluster: Vec<WorkerId>,
    pub outside_cluster: Vec<WorkerId>,
    /// Those that would be lost together with this worker, and so make a poor third worker for it.
    on_own_machine: Mutex<Vec<WorkerId>>,
    /// The same, if its whole rack is lost.
    in_own_rack: Mutex<Vec<WorkerId>>,
}

impl Candidates {
    pub fn of(layout: &Layout, slice: &Slice, me: WorkerId, sites: &[Site]) -> Candidates {
        let members = layout.members(slice.cluster);
        let holders = [slice.primary, slice.fallback];
        let mut in_cluster: Vec<_> =
            members.iter().copied().filter(|member| !holders.contains(member)).collect();
        let site = |worker: &WorkerId| sites.get(worker.0 as usize).copied().unwrap_or_default();
        let machine = |worker: &WorkerId| site(worker).machine;
        let crowding = |worker: &WorkerId| site(worker).crowding(holders.iter().map(site));
        let apart = |worker: &WorkerId| crowding(worker).on_machine == 0;
        // Among those that are equally far, take the next member after the fallback, which spreads
        // the work evenly.
        in_cluster.sort_by_key(|it| {
            (!apart(it), crowding(it).in_rack > 0, it.0.wrapping_sub(slice.fallback.0))
        });

        let count = layout.worker_count() as u32;
        let following = (1..count).map(|step| WorkerId((slice.fallback.0 + step) % count));
        let outside = following.filter(|worker| !members.contains(worker));
        let mut outside_cluster: Vec<_> =
            outside.clone().filter(apart).take(PREFERRED_OUTSIDE).collect();
        let in_other_racks = in_other_racks(slice, outside.clone().filter(apart), site);
        // One worker of every cluster may be down at once, so only a whole cluster is sure to have
        // one that is up.
        for worker in outside {
            if outside_cluster.len() >= MIN_OUTSIDE {
                break;
            }
            for member in layout.members(layout.cluster_of(worker)) {
                if !outside_cluster.contains(member) {
                    outside_cluster.push(*member);
                }
            }
        }
        // These are added, and displace nobody, so a record that was stored before the racks were
        // named can still be found.
        outside_cluster.retain(|worker| !in_other_racks.contains(worker));
        outside_cluster.splice(..0, in_other_racks);
        let shares_my_rack = |worker: &WorkerId| site(worker).shares_rack(site(&me));
        outside_cluster.sort_by_key(|it| {
            (!apart(it), machine(it) == machine(&me), shares_my_rack(it), crowding(it).in_rack > 0)
        });
        let (on_own_machine, in_own_rack) = Default::default();
        let candidates = Candidates { in_cluster, outside_cluster, on_own_machine, in_own_rack };
        candidates.locate(me, sites);
        candidates
    }

    /// Notes where the workers now are. The candidates stay the same, so that a record which was
    /// stored before a move can still be found.
    pub fn locate(&self, me: WorkerId, sites: &[Site]) {
        let site = |worker: &WorkerId| sites.get(worker.0 as usize).copied().unwrap_or_default();
        // If every candidate is as near as that, none is worse than another.
        let those = |is_near: &dyn Fn(&WorkerId) -> bool| {
            let has_choice = self.all().any(|worker| !is_near(&worker));
            Vec::from_iter(self.all().filter(|worker| has_choice && is_near(worker)))
        };
        *self.on_own_machine.lock() = those(&|worker| site(worker).machine == site(&me).machine);
        *self.in_own_rack.lock() = those(&|worker| site(worker).shares_rack(site(&me)));
    }

    pub fn all(&self) -> impl Iterator<Item = WorkerId> {
        self.in_cluster.iter().chain(&self.outside_cluster).copied()
    }

    /// The candidates outside the cluster that must be watched for a good third worker to be known.
    pub fn outside_to_watch(&self, health: &Health) -> &[WorkerId] {
        let preferred = &self.outside_cluster[..self.outside_cluster.len().min(PREFERRED_OUTSIDE)];
        let is_near = |it| self.shares_own_machine(it) || self.in_own_rack.lock().contains(&it);
        if self.in_cluster.iter().any(|&it| health.is_promising(it) && !is_near(it)) {
            &[]
        } else if preferred.iter().any(|&it| health.is_promising(it)) {
            preferred
        } else {
            &self.outside_cluster
        }
    }

    /// A candidate that is short of room, if no better one is left to try. One that has fallen
    /// silent may have been given room since.
    pub fn last_without_room(&self, health: &Health) -> Option<WorkerId> {
        let has_choice = self.all().any(|it| health.is_promising(it));
        self.all().find(|&it| !has_choice && health.is_heard(it) && health.is_short_of_room(it))
    }

    fn shares_own_machine(&self, worker: WorkerId) -> bool {
        self.on_own_machine.lock().contains(&worker)
    }

    pub fn is_empty(&self) -> bool {
        self.in_cluster.is_empty() && self.outside_cluster.is_empty()
    }

    /// The best healthy candidate. It should be on another machine than this worker.
    pub fn best(&self, health: &Health, except: Option<WorkerId>) -> Option<Member> {
        let fit = self.all().filter(|it| Some(*it) != except).filter_map(|it| health.fit(it));
        let distance = |member: &Member| self.distance(Some(*member), health);
        fit.min_by_key(distance).filter(|best| distance(best) < NO_THIRD_WORKER)
    }

    fn on_other_machines(&self) -> impl Iterator<Item = WorkerId> {
        self.all().filter(|it| !self.shares_own_machine(*it))
    }

    /// The candidates that the council must look for, because only their loss would justify a third
    /// worker on this machine, and no better one is in sight.
    pub fn unheard_elsewhere(&self, health: &Health) -> Vec<WorkerId> {
        let is_good = |it| health.is_heard(it) && health.is_promising(it);
        if self.on_own_machine.lock().is_empty() || self.on_other_machines().any(is_good) {
            return Vec::new();
        }
        self.on_other_machines().filter(|it| !health.is_heard(*it)).collect()
    }

    pub fn has_some_on_own_machine(&self) -> bool {
        !self.on_own_machine.lock().is_empty()
    }

    /// Why the slice should do without its other copy. One that is merely a poor choice is kept
    /// while no third worker could take its place, since nothing would then be committed.
    pub fn fault_of_peer(&self, peer: Member, health: &Health) -> Option<Fault> {
        let is_needed = || !self.is_empty() && self.best(health, None).is_none();
        health.fault(peer).filter(|_| health.fit(peer.worker) != Some(peer) || !is_needed())
    }

    /// There are candidates, and each is known to be of no use.
    pub fn are_all_unfit(&self, health: &Health) -> bool {
        !self.is_empty()
            && self.all().all(|it| health.fit(it).is_none() && !health.is_promising(it))
    }

    /// For a copy that is about to serve alone: the present third worker, which has the record
    /// already, unless another is better.
    pub fn keep_or_replace(&self, present: Option<Member>, health: &Health) -> Option<Member> {
        let best = self.best(health, None);
        let kept = present.and_then(|present| health.fit(present.worker));
        if self.distance(kept, health) <= self.distance(best, health) { kept } else { best }
    }

    /// Ranks a third worker, and lower is better. One is not replaced merely for being outside the
    /// cluster, because its successor would have to fetch the whole record.
    pub fn distance(&self, third_worker: Option<Member>, health: &Health) -> u8 {
        match third_worker {
            None => NO_THIRD_WORKER,
            Some(member)
                if self.shares_own_machine(member.worker)
                    && !self.on_other_machines().all(|it| health.is_ruled_out(it)) =>
            {
                NO_THIRD_WORKER + 1
            }
            Some(member) if health.is_short_of_room(member.worker) => 4,
            Some(member) if health.fault(member) == Some(Fault::Quarantined) => 3,
            Some(member) if self.shares_own_machine(member.worker) => 2,
            Some(member) => u8::from(self.in_own_rack.lock().contains(&member.worker)),
        }
    }
}

/// For each holder of `slice`, a few of `workers` outside its rack, and in a third rack if there is
/// one. Each slice takes different ones, so that a lost rack's records do not all go to one
/// machine.
fn in_other_racks(
    slice: &Slice,
    workers: impl Iterator<Item = WorkerId> + Clone,
    site: impl Fn(&WorkerId) -> Site,
) -> Vec<WorkerId> {
    let holders = [site(&slice.primary), site(&slice.fallback)];
    if holders.iter().all(|holder| holder.rack.is_none()) {
        return Vec::new();
    }
    let away_from = |racks: &[Site]| {
        let is_away = |worker: &WorkerId| !racks.iter().any(|it| it.shares_rack(site(worker)));
        let mut away = Vec::from_iter(workers.clone().filter(is_away));
        away.sort();
        let step = away.len().div_ceil(PREFERRED_OUTSIDE).max(1);
        let first = slice.id.0 as usize % away.len().max(1);
        away.rotate_left(first);
        Vec::from_iter(away.into_iter().step_by(step))
    };
    let mut chosen = away_from(&holders);
    if chosen.is_empty() {
        chosen = [away_from(&holders[..1]), away_from(&holders[1..])].concat();
    }
    chosen
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// As in a system whose clusters were formed before its racks were named.
    #[test]
    fn the_records_of_a_racks_slices_are_spread_over_the_other_racks() {
        let sites = Vec::from_iter((0..200).map(|it| Site { machine: it, rack: Some(it / 40) }));
        let (layout, mut records) = (Layout::even(200, 4).unwrap(), BTreeMap::new());
        for slice in layout.slices().iter().filter(|slice| slice.primary.0 < 40) {
            let first = Candidates::of(&layout, slice, slice.primary, &sites).outside_cluster[0];
            *records.entry(first.0).or_insert(0) += 1;
        }
        assert!(records.iter().all(|(worker, count)| *worker >= 40 && *count == 1), "{records:?}");
    }
}
