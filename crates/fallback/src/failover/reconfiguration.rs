//! Sends the proposals of a worker's copies to the council, and gives the council's decisions to
//! the copies.
//!
//! When a peer fails, the proposals for all the slices that are shared with it go in one request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use understudy_council::{Change, Suspicion};
use understudy_host::{Bug, probe};
use understudy_placement::{Epoch, Incarnation, SliceId};

use crate::copy::SliceCopy;
use crate::copy::local::LocalCopies;
use crate::copy::primary_state::Phase;
use crate::failover::proposals::{LocalView, Proposal, Reason};
use crate::machine::{Machine, Role};
use crate::node::health::Health;

const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) async fn follow_council<M: Machine>(local: LocalCopies<M>) {
    let mut maps = local.node.council.watch_map();
    loop {
        let map = maps.borrow_and_update().clone();
        local.copies().for_each(|copy| copy.adopt_roles(*map.roles(copy.slice())));
        drop(map);
        if maps.changed().await.is_err() {
            return;
        }
    }
}

pub(crate) async fn review_roles<M: Machine>(local: LocalCopies<M>) {
    let mut health = local.node.health.subscribe();
    let mut tick = std::pin::pin!(sleep(Duration::ZERO));
    let mut requests = FuturesUnordered::new();
    let mut asking = BTreeSet::new();
    loop {
        tokio::select! {
            biased;
            Some(answered) = requests.next() => asking = &asking - &answered,
            _ = health.changed() => {}
            () = &mut tick => {
                tick.set(local.node.sleep_aligned(local.node.settings.tick()));
                local.node.stall_detector.tick();
                local.node.review_disk();
                local.copies().for_each(|copy| count_tick(copy));
            }
            () = local.node.review_roles.notified() => {}
        }
        let health = health.borrow_and_update().clone();
        let mut by_suspicion: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for copy in local.copies() {
            if !asking.contains(&copy.slice())
                && let Some(proposal) = propose(copy, &health)
            {
                asking.insert(copy.slice());
                let suspicion = proposal.reason.suspect().map(|suspect| health.suspicion(suspect));
                by_suspicion.entry(suspicion).or_default().push((copy.slice(), proposal));
            }
        }
        requests.extend(
            by_suspicion
                .into_iter()
                .map(|(suspicion, proposals)| submit_proposals(&local, suspicion, proposals)),
        );
    }
}

/// Sends one request to the council. Returns its slices, which may then be asked about again.
async fn submit_proposals<M: Machine>(
    local: &LocalCopies<M>,
    suspicion: Option<Suspicion>,
    proposals: Vec<(SliceId, Proposal)>,
) -> BTreeSet<SliceId> {
    let change = |&(slice, Proposal { roles, .. }): &_| Change {
        slice,
        from_epoch: roles.epoch,
        roles,
        claim: None,
    };
    let changes = proposals.iter().map(change).collect();
    let verdicts = local.node.council.reconfigure(local.node.me, changes, suspicion).await;
    let mut moved = 0;
    for ((slice, proposal), verdict) in proposals.iter().zip(verdicts.iter().flatten()) {
        local.copies[slice].adopt_roles(verdict.roles);
        moved += usize::from(verdict.roles.epoch > proposal.roles.epoch);
        match verdict.refusal {
            None => announce(*slice, verdict.roles.epoch, proposal.reason),
            Some(refusal) => tracing::debug!(%slice, ?refusal, "refused: {}", proposal.reason),
        }
    }
    if let Err(error) = verdicts {
        tracing::warn!(%error, "cannot change the roles of {} slices", proposals.len());
    }
    if moved < proposals.len() {
        sleep(RETRY_DELAY).await;
    }
    proposals.into_iter().map(|(slice, _)| slice).collect()
}

fn announce(slice: SliceId, epoch: Epoch, reason: Reason) {
    match reason {
        Reason::TakeOver(..) => probe!("a standby takes over"),
        Reason::Evict(..) => probe!("a standby is evicted"),
        Reason::ReplaceThirdWorker(..) | Reason::BetterThirdWorker => {
            probe!("a third worker is replaced")
        }
        Reason::Promote(_) => probe!("a returned copy is promoted"),
        Reason::HandBack(_) => probe!("a slice is handed back"),
        Reason::Withdraw => probe!("a request to the council is withdrawn"),
    }
    match reason {
        Reason::TakeOver(..) | Reason::Evict(..) => {
            tracing::warn!(%slice, %epoch, "failover: {reason}")
        }
        _ => tracing::info!(%slice, %epoch, "new roles: {reason}"),
    }
}

fn count_tick<M: Machine>(copy: &SliceCopy<M>) {
    let state = &mut *copy.state.lock();
    if let Some(primary) = &mut state.primary {
        primary.tick();
        if primary.lazy_since.is_none() && primary.has_overdue_entries() {
            copy.request_sync_at_leisure(state);
        }
        copy.propagate(state);
    }
}

/// Marks a copy that has no third worker as stranded, for as long as the council confirms that the
/// fault is not its own. A worker with a bad link finds all the others silent, and its slice's
/// writes should wait for the evicted copy to take over, and not be refused.
pub(crate) async fn confirm_lack_of_third_worker<M: Machine>(copy: Arc<SliceCopy<M>>) {
    let (node, mut published) = (&copy.node, copy.published.subscribe());
    loop {
        let awaited =
            published.wait_for(|published| published.awaits_third_worker).await.map(|it| it.epoch);
        let Ok(epoch) = awaited else { return };
        let health = node.health.borrow().clone();
        watch_outside_candidates_if_needed(&copy, &health);
        if copy.candidates.all().any(|candidate| health.is_promising(candidate)) {
            set_stranded(&copy, epoch, false);
            sleep(RETRY_DELAY).await;
            continue;
        }
        let is_down = |worker| node.council.cannot_reach(worker, node.settings.tick());
        let is_unusable = |worker| async move {
            let (is_fit, has_said_why) = {
                let health = node.health.borrow();
                let is_heard = health
                    .0
                    .get(&worker)
                    .is_some_and(|it| it.incarnation != Incarnation::default());
                (health.fit(worker).is_some(), is_heard && !health.is_unreachable(worker))
            };
            !is_fit && (has_said_why || is_down(worker).await)
        };
        let unusable = join_all(copy.candidates.all().map(is_unusable)).await;
        // On a slow network, a candidate may be answering again by the time the verdict comes.
        let health = node.health.borrow().clone();
        let has_hope = copy.candidates.all().any(|candidate| health.is_promising(candidate));
        set_stranded(&copy, epoch, !has_hope && unusable.into_iter().all(|it| it));
        sleep(node.settings.tick()).await;
    }
}

/// Has the council look for the candidates on other machines that this worker cannot hear, while a
/// slice would otherwise have to do with a third worker on this one.
pub(crate) async fn confirm_loss_of_other_machines<M: Machine>(local: LocalCopies<M>) {
    let node = &local.node;
    if !local.copies().any(|copy| copy.candidates.has_some_on_own_machine()) {
        return;
    }
    let (mut changes, mut asked_about) = (node.health.subscribe(), BTreeSet::new());
    loop {
        let health = changes.borrow_and_update().clone();
        let needs_third_worker = |copy: &&Arc<SliceCopy<M>>| {
            let state = copy.state.lock();
            let peer = state.roles.copies().find(|it| it.worker == copy.peer);
            state.role != Role::Stale && peer.is_none_or(|peer| health.fault(peer).is_some())
        };
        let alone = local.copies().filter(needs_third_worker);
        let unheard: BTreeSet<_> =
            alone.flat_map(|copy| copy.candidates.unheard_elsewhere(&health)).collect();
        asked_about.difference(&unheard).for_each(|it| node.note_down_for_all(*it, false));
        let look_for = |&worker| async move {
            node.watch(worker);
            // A machine in quarantine answers some pings and not others.
            let council = &node.council;
            let is_down = (council.is_quarantined(worker)
                && !council.is_quarantined(node.me.worker))
                || node.host.planted(Bug::ThirdCopyOnOwnMachine)
                || council.cannot_reach(worker, node.settings.tick()).await;
            node.note_down_for_all(worker, is_down);
        };
        join_all(unheard.iter().map(look_for)).await;
        asked_about = unheard;
        tokio::select! {
            biased;
            _ = changes.changed() => {}
            () = node.sleep_aligned(node.settings.tick()) => {}
        }
    }
}

fn set_stranded<M: Machine>(copy: &SliceCopy<M>, epoch: Epoch, is_stranded: bool) {
    let state = &mut *copy.state.lock();
    if let Some(primary) = state.primary.as_mut().filter(|_| state.roles.epoch == epoch) {
        primary.is_stranded = is_stranded;
        copy.propagate(state);
    }
}

fn propose<M: Machine>(copy: &SliceCopy<M>, health: &Health) -> Option<Proposal> {
    let state = &mut *copy.state.lock();
    let (me, is_responsive) = (copy.node.me, copy.node.is_responsive());
    let view = LocalView {
        me,
        slice: &copy.slice,
        roles: state.roles,
        health,
        candidates: &copy.candidates,
        is_responsive,
    };
    if state.role != Role::Stale {
        watch_outside_candidates_if_needed(copy, health);
    }
    let Some(primary) = &mut state.primary else {
        return view.as_standby().filter(|_| state.role == Role::Standby);
    };
    let before = (primary.phase, primary.follower.is_some());
    let proposal = view.as_acting(primary);
    if let Some(Proposal { roles, .. }) = proposal {
        let stays_alone = roles.acting == me && roles.standby.is_none();
        let is_waiting = matches!(primary.phase, Phase::AwaitingEpoch | Phase::AwaitingHandback);
        assert!(is_waiting || stays_alone, "commits go on while another copy may be made current");
    }
    if before != (primary.phase, primary.follower.is_some()) {
        if primary.phase != Phase::Normal {
            copy.request_sync(state);
        }
        copy.propagate(state);
    }
    proposal
}

/// Starts heartbeats to the candidates outside the cluster, but only once the cluster is short of a
/// good third worker.
pub(crate) fn watch_outside_candidates_if_needed<M: Machine>(copy: &SliceCopy<M>, health: &Health) {
    copy.candidates.outside_to_watch(health).iter().for_each(|it| copy.node.watch(*it));
}
