//! Decides how a slice's roles should change, from what one current copy can see. No I/O happens here.
//!
//! A copy only proposes. The council applies one proposal for each epoch, and a copy acts in a new role only
//! after it has heard of the epoch that gives it.

use std::fmt;

use understudy_placement::{Layout, Member, Roles, Slice, Witness, WorkerId};

use crate::health::{Health, Trouble};
use crate::stream::Stream;
use crate::tenure::{Gate, Stage, Tenure};

/// How many workers outside the cluster may be asked to witness.
const OUTSIDERS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub roles: Roles,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    TakeOver(WorkerId, Trouble),
    Evict(WorkerId, Trouble),
    ReplaceWitness(WorkerId, Trouble),
    BetterWitness,
    Promote(WorkerId),
    HandBack(WorkerId),
    /// Ends an epoch in which something was asked for that is no longer wanted.
    Withdraw,
}

impl Reason {
    pub fn suspect(self) -> Option<WorkerId> {
        match self {
            Reason::TakeOver(peer, trouble) | Reason::Evict(peer, trouble) => {
                trouble.needs_corroboration().then_some(peer)
            }
            _ => None,
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Reason::TakeOver(peer, trouble) => write!(formatter, "taking over from {peer}, which {trouble}"),
            Reason::Evict(peer, trouble) => write!(formatter, "writing without {peer}, which {trouble}"),
            Reason::ReplaceWitness(old, trouble) => write!(formatter, "the witness, {old}, {trouble}"),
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
    pub insiders: Vec<WorkerId>,
    pub outsiders: Vec<WorkerId>,
    /// Those that would be lost together with this worker, and so make a poor third worker for it.
    on_own_machine: Vec<WorkerId>,
}

impl Candidates {
    pub fn of(layout: &Layout, slice: &Slice, me: WorkerId, machines: &[u32]) -> Candidates {
        let members = layout.members(slice.cluster);
        let holders = [slice.primary, slice.fallback];
        let mut insiders: Vec<_> =
            members.iter().copied().filter(|member| !holders.contains(member)).collect();
        let machine = |worker: &WorkerId| machines.get(worker.0 as usize);
        let apart = |worker: &WorkerId| holders.iter().all(|holder| machine(holder) != machine(worker));
        // One on a third machine, and then the next member after the fallback, which spreads the
        // work evenly.
        insiders.sort_by_key(|insider| (!apart(insider), insider.0.wrapping_sub(slice.fallback.0)));

        if insiders.is_empty() {
            // One machine of every cluster may be lost in a power cut, and a pair's outside witness could be among
            // them. Only the council is sure to be left.
            return Candidates { insiders, outsiders: Vec::new(), on_own_machine: Vec::new() };
        }

        let count = layout.worker_count() as u32;
        let following = (1..count).map(|step| WorkerId((slice.fallback.0 + step) % count));
        let outside = following.filter(|worker| !members.contains(worker));
        let mut outsiders: Vec<_> = outside.clone().filter(apart).take(OUTSIDERS).collect();
        if outsiders.is_empty() {
            outsiders = outside.take(OUTSIDERS).collect();
        }
        let mut on_own_machine: Vec<_> = insiders.iter().chain(&outsiders).copied().collect();
        // Where they all are, none is worse than another.
        let has_choice = on_own_machine.iter().any(|worker| machine(worker) != machine(&me));
        on_own_machine.retain(|worker| has_choice && machine(worker) == machine(&me));
        Candidates { insiders, outsiders, on_own_machine }
    }

    pub fn all(&self) -> impl Iterator<Item = WorkerId> {
        self.insiders.iter().chain(&self.outsiders).copied()
    }

    pub fn shares_own_machine(&self, worker: WorkerId) -> bool {
        self.on_own_machine.contains(&worker)
    }

    pub fn is_empty(&self) -> bool {
        self.insiders.is_empty() && self.outsiders.is_empty()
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
            Witness::Worker(member) => u8::from(!self.insiders.contains(&member.worker)),
            Witness::Council => 2,
        }
    }
}

/// What a copy goes by.
pub struct Outlook<'a> {
    pub me: Member,
    pub slice: &'a Slice,
    pub roles: Roles,
    pub health: &'a Health,
    pub candidates: &'a Candidates,
    /// This worker's own disk is doing well.
    pub brisk: bool,
}

impl Outlook<'_> {
    /// The witness stays, so that the floor can: what counted in this epoch is the witness's to remember.
    pub fn as_standby(&self) -> Option<Proposal> {
        let trouble = self.health.trouble(self.roles.acting)?;
        let roles = Roles { acting: self.me, standby: None, ..self.roles };
        Some(Proposal { roles, reason: Reason::TakeOver(self.roles.acting.worker, trouble) })
    }

    /// Also sets the tenure's gate as the proposal requires.
    pub fn as_acting(&self, tenure: &mut Tenure) -> Option<Proposal> {
        let asked = matches!(tenure.gate, Gate::Asked | Gate::AskedToHandBack);
        let follower = tenure.follower.as_ref();
        let troubled = follower.and_then(|it| Some((it.member.worker, self.trouble(it.member, &it.stream)?)));
        if troubled.is_some() && !asked {
            tenure.gate = Gate::Open;
            tenure.follower.take_if(|follower| follower.joining.is_some());
        }
        let eviction = troubled.filter(|_| self.roles.standby.is_some());
        let eviction = eviction.map(|(peer, trouble)| Reason::Evict(peer, trouble));
        let standby = self.roles.standby.filter(|_| eviction.is_none());

        if let Some((witness, reason)) = self.new_witness(tenure, standby.is_none()) {
            // The new witness knows nothing, so the floor must cover all that the old one let count.
            tenure.gate = if asked { tenure.gate } else { Gate::Asked };
            let roles = Roles { standby, witness, floor: tenure.floor().max(self.roles.floor), ..self.roles };
            return Some(Proposal { roles, reason: eviction.unwrap_or(reason) });
        }
        if let Some(reason) = eviction.or(asked.then_some(Reason::Withdraw)) {
            return Some(Proposal { roles: Roles { standby, ..self.roles }, reason });
        }
        self.promotion(tenure).or_else(|| self.handback(tenure))
    }

    fn trouble(&self, member: Member, stream: &Stream) -> Option<Trouble> {
        let is_excused = !self.brisk || self.health.is_busy(member.worker);
        let stalled = (stream.is_stalled() && !is_excused).then_some(Trouble::Stalled);
        self.health.trouble(member).or(stream.refused.then_some(Trouble::Refusing)).or(stalled)
    }

    fn new_witness(&self, tenure: &Tenure, alone: bool) -> Option<(Witness, Reason)> {
        if let Witness::Worker(member) = self.roles.witness
            && let Some(trouble) = self.trouble(member, &tenure.witness)
        {
            let except = (trouble == Trouble::Stalled).then_some(member.worker);
            return Some((
                self.candidates.best(self.health, except, alone),
                Reason::ReplaceWitness(member.worker, trouble),
            ));
        }
        let best = self.candidates.best(self.health, None, alone);
        let nearer =
            self.candidates.distance(best, alone) < self.candidates.distance(self.roles.witness, alone);
        (nearer && (alone || tenure.is_established())).then_some((best, Reason::BetterWitness))
    }

    fn promotion(&self, tenure: &mut Tenure) -> Option<Proposal> {
        let joiner = tenure.follower.as_ref()?;
        let Some((_, Stage::Ready(ready_at))) = joiner.joining else { return None };
        // Only a joiner that has shown that it keeps up is worth standing still for.
        if joiner.stream.durable < ready_at {
            return None;
        }
        let passed = joiner.stream.durable >= tenure.received.index.max(tenure.secured.index);
        tenure.gate = if passed { Gate::Asked } else { Gate::Promoting };
        let roles = Roles { standby: Some(joiner.member), floor: tenure.secured, ..self.roles };
        passed.then_some(Proposal { roles, reason: Reason::Promote(joiner.member.worker) })
    }

    fn handback(&self, tenure: &mut Tenure) -> Option<Proposal> {
        let home = self.roles.standby.filter(|standby| standby.worker == self.slice.primary)?;
        let drained = tenure.has_drained();
        tenure.gate = if drained { Gate::AskedToHandBack } else { Gate::HandingBack };
        let roles = Roles { acting: home, standby: Some(self.me), floor: tenure.secured, ..self.roles };
        drained.then_some(Proposal { roles, reason: Reason::HandBack(home.worker) })
    }
}
