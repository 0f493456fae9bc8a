//! Decides how a slice's roles should change, from what one current copy can see. No I/O happens here.
//!
//! A copy only proposes. The council applies one proposal for each epoch, and a copy acts in a new role only
//! after it has heard of the epoch that gives it.

use std::fmt;

use understudy_placement::{Layout, Member, Roles, Slice, Witness, WorkerId};

use crate::health::{Fault, Health};
use crate::stream::Stream;
use crate::tenure::{Phase, PrimaryState, Stage};

/// How many workers outside the cluster may be asked to witness.
const MAX_OUTSIDE_CANDIDATES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub roles: Roles,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    TakeOver(WorkerId, Fault),
    Evict(WorkerId, Fault),
    ReplaceWitness(WorkerId, Fault),
    BetterWitness,
    Promote(WorkerId),
    HandBack(WorkerId),
    /// Ends an epoch in which something was asked for that is no longer wanted.
    Withdraw,
}

impl Reason {
    pub fn suspect(self) -> Option<WorkerId> {
        match self {
            Reason::TakeOver(peer, fault) | Reason::Evict(peer, fault) => {
                fault.needs_corroboration().then_some(peer)
            }
            _ => None,
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Reason::TakeOver(peer, fault) => write!(formatter, "taking over from {peer}, which {fault}"),
            Reason::Evict(peer, fault) => write!(formatter, "writing without {peer}, which {fault}"),
            Reason::ReplaceWitness(old, fault) => write!(formatter, "the witness, {old}, {fault}"),
            Reason::BetterWitness => write!(formatter, "a nearer witness is available"),
            Reason::Promote(peer) => write!(formatter, "{peer} has caught up"),
            Reason::HandBack(peer) => write!(formatter, "handing back to {peer}"),
            Reason::Withdraw => write!(formatter, "withdrawing an earlier request"),
        }
    }
}

/// The workers that may witness one slice, in order of preference.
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
        let apart = |worker: &WorkerId| holders.iter().all(|holder| machine(holder) != machine(worker));
        // One on a third machine, and then the next member after the fallback, which spreads the
        // work evenly.
        in_cluster.sort_by_key(|candidate| (!apart(candidate), candidate.0.wrapping_sub(slice.fallback.0)));

        if in_cluster.is_empty() {
            // One machine of every cluster may be lost in a power cut, and a pair's outside witness could be among
            // them. Only the council is sure to be left.
            return Candidates { in_cluster, outside_cluster: Vec::new(), on_own_machine: Vec::new() };
        }

        let count = layout.worker_count() as u32;
        let following = (1..count).map(|step| WorkerId((slice.fallback.0 + step) % count));
        let outside = following.filter(|worker| !members.contains(worker));
        let mut outside_cluster: Vec<_> =
            outside.clone().filter(apart).take(MAX_OUTSIDE_CANDIDATES).collect();
        if outside_cluster.is_empty() {
            outside_cluster = outside.take(MAX_OUTSIDE_CANDIDATES).collect();
        }
        let mut on_own_machine: Vec<_> = in_cluster.iter().chain(&outside_cluster).copied().collect();
        // Where they all are, none is worse than another.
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

    /// The witness of a copy that is `alone` is also its third worker.
    pub fn best(&self, health: &Health, except: Option<WorkerId>, alone: bool) -> Witness {
        let fit = self.all().filter(|worker| Some(*worker) != except).filter_map(|worker| health.fit(worker));
        fit.map(Witness::Worker)
            .min_by_key(|witness| self.distance(*witness, alone))
            .unwrap_or(Witness::Council)
    }

    /// For a copy that is about to serve alone: the present witness's worker, unless another is
    /// better.
    pub fn keep_or_replace(&self, present: Witness, health: &Health) -> Witness {
        let best = self.best(health, None, true);
        let Witness::Worker(present) = present else { return best };
        let kept = health.fit(present.worker).map(Witness::Worker);
        kept.filter(|kept| self.distance(*kept, true) <= self.distance(best, true)).unwrap_or(best)
    }

    /// A third worker is not replaced merely for being outside the cluster: its successor would
    /// need the whole record.
    fn distance(&self, witness: Witness, alone: bool) -> u8 {
        match witness {
            Witness::Worker(member) if alone => u8::from(self.shares_own_machine(member.worker)),
            Witness::Worker(member) => u8::from(!self.in_cluster.contains(&member.worker)),
            Witness::Council => 2,
        }
    }
}

/// What a copy goes by.
pub struct LocalView<'a> {
    pub me: Member,
    pub slice: &'a Slice,
    pub roles: Roles,
    pub health: &'a Health,
    pub candidates: &'a Candidates,
    /// This worker's own disk is doing well.
    pub is_responsive: bool,
}

impl LocalView<'_> {
    /// The witness stays, so that the floor can: what counted in this epoch is the witness's to remember.
    pub fn as_standby(&self) -> Option<Proposal> {
        let fault = self.health.fault(self.roles.acting)?;
        let roles = Roles { acting: self.me, standby: None, ..self.roles };
        Some(Proposal { roles, reason: Reason::TakeOver(self.roles.acting.worker, fault) })
    }

    /// Also sets the tenure's gate as the proposal requires.
    pub fn as_acting(&self, primary: &mut PrimaryState) -> Option<Proposal> {
        let asked = matches!(primary.phase, Phase::AwaitingEpoch | Phase::AwaitingHandback);
        let follower = primary.follower.as_ref();
        let faulty = follower.and_then(|it| Some((it.member.worker, self.fault(it.member, &it.stream)?)));
        if faulty.is_some() && !asked {
            primary.phase = Phase::Normal;
            primary.follower.take_if(|follower| follower.joining.is_some());
        }
        let eviction = faulty.filter(|_| self.roles.standby.is_some());
        let eviction = eviction.map(|(peer, fault)| Reason::Evict(peer, fault));
        let standby = self.roles.standby.filter(|_| eviction.is_none());

        if let Some((witness, reason)) = self.new_witness(primary, standby.is_none()) {
            // The new witness knows nothing, so the floor must cover all that the old one let count.
            primary.phase = if asked { primary.phase } else { Phase::AwaitingEpoch };
            let roles =
                Roles { standby, witness, floor: primary.floor().max(self.roles.floor), ..self.roles };
            return Some(Proposal { roles, reason: eviction.unwrap_or(reason) });
        }
        if let Some(reason) = eviction.or(asked.then_some(Reason::Withdraw)) {
            return Some(Proposal { roles: Roles { standby, ..self.roles }, reason });
        }
        self.promotion(primary).or_else(|| self.handback(primary))
    }

    fn fault(&self, member: Member, stream: &Stream) -> Option<Fault> {
        let is_excused = !self.is_responsive || self.health.is_busy(member.worker);
        let stalled = (stream.is_stalled() && !is_excused).then_some(Fault::Stalled);
        self.health.fault(member).or(stream.refused.then_some(Fault::Refusing)).or(stalled)
    }

    fn new_witness(&self, primary: &PrimaryState, alone: bool) -> Option<(Witness, Reason)> {
        if let Witness::Worker(member) = self.roles.witness
            && let Some(fault) = self.fault(member, &primary.witness)
        {
            let except = (fault == Fault::Stalled).then_some(member.worker);
            return Some((
                self.candidates.best(self.health, except, alone),
                Reason::ReplaceWitness(member.worker, fault),
            ));
        }
        let best = self.candidates.best(self.health, None, alone);
        let nearer =
            self.candidates.distance(best, alone) < self.candidates.distance(self.roles.witness, alone);
        (nearer && (alone || primary.is_established())).then_some((best, Reason::BetterWitness))
    }

    fn promotion(&self, primary: &mut PrimaryState) -> Option<Proposal> {
        let joiner = primary.follower.as_ref()?;
        let Some((_, Stage::Ready(ready_at))) = joiner.joining else { return None };
        // Only a joiner that has shown that it keeps up is worth standing still for.
        if joiner.stream.durable < ready_at {
            return None;
        }
        let passed = joiner.stream.durable >= primary.received.index.max(primary.replicated.index);
        primary.phase = if passed { Phase::AwaitingEpoch } else { Phase::Promoting };
        let roles = Roles { standby: Some(joiner.member), floor: primary.replicated, ..self.roles };
        passed.then_some(Proposal { roles, reason: Reason::Promote(joiner.member.worker) })
    }

    fn handback(&self, primary: &mut PrimaryState) -> Option<Proposal> {
        let home = self.roles.standby.filter(|standby| standby.worker == self.slice.primary)?;
        let drained = primary.has_drained();
        primary.phase = if drained { Phase::AwaitingHandback } else { Phase::HandingBack };
        let roles = Roles { acting: home, standby: Some(self.me), floor: primary.replicated, ..self.roles };
        drained.then_some(Proposal { roles, reason: Reason::HandBack(home.worker) })
    }
}
