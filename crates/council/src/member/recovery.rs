//! Raft recovery from an untrusted disk, after the recovery protocol of Viewstamped Replication.
//!
//! Raft assumes that a member's disk holds all that it promised. But a disk may be old, empty or
//! damaged, and an old one looks perfect. So every start assumes the worst. The member asks a
//! majority of the *others*, takes the highest vote among them, and replaces its log by the most
//! advanced of theirs unless its own is as good. Any majority that it once belonged to has a second
//! member among those asked.
//!
//! The invariants are these:
//!
//! 1. A member neither votes nor accepts log entries until it has recovered.
//! 2. It then holds a log and a term at least as new as those of every member that it asked. So it
//!    has every entry that it helped to commit, and is bound by every election that it helped to
//!    decide.
//!
//! Members answer from their disks while they are recovering themselves. A cold start and the very
//! first start therefore take the same path, and need 3 members of 3, or 4 of 5. An operator may
//! vouch for a bare majority.
//!
//! One gap remains when a member is absent. It may be a leader or a candidate that has counted a
//! promise from before the restart, and needs only one more. So those who answer fence it (see
//! [`Fences`]): they ignore whatever term it is in. It must start a new term, in which the old
//! promise counts for nothing.
//!
//! A log of another system says nothing about this one, so its member counts as having an empty
//! disk. A member stops, with its disk as it was, if a majority is of one other system.
//!
//! Two copies of one system that have both run have the same identity, and may even have the same
//! terms. So the best log must also hold the tenures that the members have seen committed. If it
//! does not, one of the logs may be the only good one, and the member stops with its own untouched.
//!
//! This survives one bad disk at a time. If a majority of the disks are empty, damaged or foreign,
//! the rest may lack commits, so it waits for an operator. Old disks it cannot recognize, and
//! leaves to [`lineage`](crate::state::Mark). A member that is made again on another machine
//! recovers in the same way, once `seating` has silenced its predecessor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use understudy_host::{Bug, SystemId, probe};
use understudy_placement::CouncilId;

use super::image::Image;
use super::peers::{Message, TRANSFER_TIMEOUT};
use super::{Failure, MemberContext};
use crate::Seats;
use crate::raft::{LogId, Vote};
use crate::state::Mark;

const INSPECT_TIMEOUT: Duration = Duration::from_secs(1);
const LEARN_TERMS_PAUSE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A member of another system goes on answering until the others have recovered, since in a cold
/// start they need its answer, but no longer than this.
const FOREIGN_LINGER: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Summary {
    vote: Vote,
    last: Option<LogId>,
    fences: BTreeMap<CouncilId, Fence>,
    /// See [`Image::system`].
    system: Option<SystemId>,
    /// See [`Image::founded`].
    founded: Option<SystemId>,
    /// See [`Image::committed`].
    committed: Option<Mark>,
    /// It has found its log damaged, and has yet to recover.
    is_damaged: bool,
    has_recovered: bool,
    seats: Arc<Seats>,
}

impl Summary {
    /// Where its log ends, unless that log lacks the founding of `system` and so all that followed.
    fn last_of(&self, system: Option<SystemId>) -> Option<LogId> {
        self.last.filter(|_| system.is_none() || self.founded == system)
    }
}

/// The later variant is the stricter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Fence {
    ThroughTerm(u64),
    /// The term will be asked for when the member is next heard from. The number tells this fence
    /// from one raised while that question was on its way.
    TermUnknown(u64),
}

#[derive(Default)]
pub(super) struct Fences(Mutex<BTreeMap<CouncilId, Fence>>);

impl Fences {
    pub fn summarize(&self, context: &MemberContext, absent: &BTreeSet<CouncilId>) -> Summary {
        let MemberContext { host, store, .. } = context;
        let mut fences = self.0.lock();
        fences.extend(absent.iter().map(|&member| (member, Fence::TermUnknown(host.random()))));
        let image = store.image();
        Summary {
            vote: image.vote,
            last: image.last(),
            fences: fences.clone(),
            system: image.system,
            founded: image.founded(),
            committed: image.committed,
            is_damaged: context.was_damaged && !context.has_recovered(),
            has_recovered: context.has_recovered(),
            seats: context.seats.get(),
        }
    }

    /// Whether `member` may be heard in `term`, or `None` if that cannot be found out now.
    pub async fn admit(
        &self,
        context: &MemberContext,
        member: CouncilId,
        term: u64,
    ) -> Option<bool> {
        loop {
            let unknown = match self.0.lock().get(&member) {
                None => return Some(true),
                Some(_) if context.host.planted(Bug::HearAbsentMembers) => return Some(true),
                Some(&Fence::ThroughTerm(fenced)) => return Some(term > fenced),
                Some(&unknown) => unknown,
            };
            probe!("council: a member absent from a recovery was fenced");
            let inspect = Message::Inspect { absent: BTreeSet::new(), seats: context.seats.get() };
            let summary: Summary = context.sender().ask(member, &inspect, INSPECT_TIMEOUT).await?;
            if context.is_foreign(summary.system) {
                return None;
            }
            if let Some(fence) = self.0.lock().get_mut(&member).filter(|fence| **fence == unknown) {
                *fence = Fence::ThroughTerm(summary.vote.leader_id.term);
            }
        }
    }

    /// Asks absent members for their terms as soon as they answer. Left until one is next heard
    /// from, the question would often meet it in the term of a new election, and cost the council
    /// that election.
    pub async fn learn_terms(&self, context: &MemberContext) {
        loop {
            let unknown = |(member, fence): (&CouncilId, &Fence)| {
                matches!(fence, Fence::TermUnknown(_)).then_some(*member)
            };
            let absent: Vec<_> = self.0.lock().iter().filter_map(unknown).collect();
            join_all(absent.into_iter().map(|member| self.admit(context, member, 0))).await;
            sleep(LEARN_TERMS_PAUSE).await;
        }
    }

    fn inherit(&self, theirs: &BTreeMap<CouncilId, Fence>) {
        let mut fences = self.0.lock();
        for (&member, &fence) in theirs {
            fences.entry(member).and_modify(|ours| *ours = fence.max(*ours)).or_insert(fence);
        }
    }
}

/// Returns once the store holds, durably, an image that is safe to vote with.
pub(super) async fn recover(context: &MemberContext) -> Result<(), Failure> {
    let (mut absent, mut last_doubt, mut outnumbered_at) = (BTreeSet::new(), None, None);
    let mut has_diverged = false;
    loop {
        let seats = context.seats.get();
        let inspect = Message::Inspect { absent: absent.clone(), seats: seats.clone() };
        let answers = context.others().map(|member| {
            let summary = context.sender().ask::<Summary>(member, &inspect, INSPECT_TIMEOUT);
            async move { Some((member, summary.await?)) }
        });
        let summaries: BTreeMap<_, _> = join_all(answers).await.into_iter().flatten().collect();
        let silent: BTreeSet<_> =
            context.others().filter(|member| !summaries.contains_key(member)).collect();
        let own = context.fences.summarize(context, &BTreeSet::new());
        let all = Vec::from_iter(summaries.values().chain([&own]));
        let is_vouched_for = context.vouched_for.load(Ordering::Relaxed);
        let verdict = judge(context.members, own.system, &all, is_vouched_for);
        let system = if let Verdict::Recover(system) = verdict { system } else { own.system };
        for summary in summaries.values().filter(|it| it.seats.system == system) {
            context.seats.learn(summary.seats.clone()).await;
        }
        if context.seats.get().version != seats.version {
            // One of the answers may have come from a member's predecessor.
            continue;
        }
        // An operator's word cannot make a damaged log whole.
        let needed = answers_needed(context.members, is_vouched_for && !own.is_damaged);
        match verdict {
            Verdict::Outnumbered { .. }
                if summaries.values().any(|it| it.system != own.system && !it.has_recovered)
                    && outnumbered_at.get_or_insert_with(Instant::now).elapsed()
                        < FOREIGN_LINGER => {}
            Verdict::Outnumbered { ours, theirs } => {
                return Err(format!(
                    "the directory of {} belongs to another system ({ours}) than most of the \
                     council's ({theirs}). Put the right one in its place, or an empty one",
                    context.id
                )
                .into());
            }
            _ if summaries.len() < needed => absent.clear(),
            Verdict::Doubtful(doubt) => {
                if last_doubt.replace(doubt) != Some(doubt) {
                    tracing::warn!(member = %context.id, "waiting, because {doubt}");
                }
            }
            Verdict::Recover(_) if !silent.is_subset(&absent) => absent = silent,
            Verdict::Recover(system) => match adopt_best(context, system, &own, summaries).await? {
                Adoption::Done => return Ok(()),
                Adoption::Outdated => {}
                // The summaries are not of one moment, so one may name a commit that the rest lack.
                Adoption::Diverged { .. } if !std::mem::replace(&mut has_diverged, true) => {}
                Adoption::Diverged { best, other } => {
                    return Err(format!(
                        "the log of {best} lacks commits that {other} has. One of their \
                         directories is from another copy of this system, or has run on from an \
                         old state. Put the right one in its place, or an empty one"
                    )
                    .into());
                }
            },
        }
        sleep(RETRY_PAUSE).await;
    }
}

enum Verdict {
    /// From the logs of this system, or from any if no founding is known to have been committed.
    Recover(Option<SystemId>),
    Doubtful(&'static str),
    Outnumbered {
        ours: SystemId,
        theirs: SystemId,
    },
}

/// `all` includes the member's own summary.
fn judge(members: u32, own: Option<SystemId>, all: &[&Summary], is_vouched_for: bool) -> Verdict {
    let majority = members as usize / 2 + 1;
    let count = |system| all.iter().filter(|summary| summary.system == Some(system)).count();
    let systems = BTreeSet::from_iter(all.iter().filter_map(|summary| summary.system));
    let commonest = systems.iter().copied().max_by_key(|&system| count(system));
    let is_tied = |it| systems.iter().any(|&other| other != it && count(other) == count(it));
    let system = match (own, commonest) {
        (Some(ours), Some(theirs)) if ours != theirs && count(theirs) >= majority => {
            return Verdict::Outnumbered { ours, theirs };
        }
        (None, Some(commonest)) if is_tied(commonest) => {
            return Verdict::Doubtful("the members' directories belong to different systems");
        }
        _ => own.or(commonest),
    };
    let is_bad = |summary: &&&Summary| summary.is_damaged || summary.last_of(system).is_none();
    if all.iter().filter(is_bad).count() >= majority && !is_vouched_for {
        return Verdict::Doubtful(
            "most members' directories are empty, damaged or of another system, and the rest may \
             lack commits. Put the right ones back, or run `understudy vouch`",
        );
    }
    Verdict::Recover(system)
}

pub(super) fn answers_needed(members: u32, vouched_for: bool) -> usize {
    let (others, majority) = (members as usize - 1, members as usize / 2 + 1);
    if vouched_for { majority - 1 } else { others.min(members as usize - majority + 1) }
}

enum Adoption {
    Done,
    /// The best log could not be fetched, or is no longer the best.
    Outdated,
    Diverged {
        best: CouncilId,
        other: CouncilId,
    },
}

async fn adopt_best(
    context: &MemberContext,
    system: Option<SystemId>,
    own: &Summary,
    mut summaries: BTreeMap<CouncilId, Summary>,
) -> Result<Adoption, Failure> {
    summaries.retain(|_, summary| summary.system.is_none() || summary.system == system);
    summaries.values_mut().for_each(|summary| summary.last = summary.last_of(system));
    let mut image = context.store.image().clone();
    let mut vote = summaries.values().map(|summary| summary.vote).fold(image.vote, later);
    let best = summaries.iter().max_by_key(|(_, summary)| summary.last);
    let best = best.filter(|(_, summary)| summary.last > own.last_of(system));
    if let Some((&member, summary)) = best {
        probe!("council: a restarted member took another's log");
        let fetched = context.sender().send(member, &Message::Fetch, TRANSFER_TIMEOUT).await;
        let is_as_summarized =
            |it: &Image| it.last() >= summary.last && (system.is_none() || it.founded() == system);
        let Some(fetched) = fetched.filter(is_as_summarized) else {
            return Ok(Adoption::Outdated);
        };
        if has_what_is_lost(context, &image, &fetched)? {
            return Err(format!(
                "the other members have gone back, and {} has what they have lost. Stop them, \
                 empty their directories, start all members and run `understudy vouch`",
                context.id
            )
            .into());
        }
        vote = later(vote, fetched.vote);
        image = fetched;
    }
    let all = summaries.iter().map(|(&member, it)| (member, it)).chain([(context.id, own)]);
    if let Some(other) = find_divergence(context, &image, all)? {
        probe!("council: the members' logs have diverged");
        return Ok(Adoption::Diverged { best: best.map_or(context.id, |(&it, _)| it), other });
    }
    summaries.values().for_each(|summary| context.fences.inherit(&summary.fences));
    for summary in summaries.values() {
        assert!(
            image.last() >= summary.last,
            "a recovered log is as new as all that were inspected"
        );
        assert!(
            vote.leader_id.term >= summary.vote.leader_id.term,
            "a recovered term is as new as all that were inspected"
        );
    }
    image.vote = vote;
    image.system = image.system.or(system);
    context.store.rewrite(move |stored| *stored = image).await?;
    Ok(Adoption::Done)
}

/// A member that has seen a commit which `best` lacks. It is passed over if it is another member
/// and a majority is content with `best`, since it will then stop by itself.
fn find_divergence<'s>(
    context: &MemberContext,
    best: &Image,
    all: impl Iterator<Item = (CouncilId, &'s Summary)>,
) -> Result<Option<CouncilId>, Failure> {
    let marks = Vec::from_iter(all.filter_map(|(member, it)| Some((member, it.committed?))));
    if marks.iter().all(|(_, mark)| Some(mark.tenure) == best.committed.map(|it| it.tenure)) {
        return Ok(None);
    }
    let layout = Arc::new(context.machine.state().slices.layout().clone());
    let lineage = best.replay(layout)?.lineage;
    let (content, lacking): (Vec<_>, Vec<_>) =
        marks.into_iter().partition(|it| lineage.holds(it.1));
    let is_outvoted = |member| member != context.id && 2 * content.len() > context.members as usize;
    Ok(lacking.into_iter().map(|(member, _)| member).find(|&member| !is_outvoted(member)))
}

/// Members that were vouched for on old disks go on to later terms, so theirs looks the better log.
/// It must not replace the only one that has the commits.
fn has_what_is_lost(context: &MemberContext, own: &Image, best: &Image) -> Result<bool, Failure> {
    let is_prefix = own
        .last()
        .is_none_or(|last| best.entries.get(&last.index).is_some_and(|entry| entry.log_id == last));
    if is_prefix || own.system.is_none() {
        return Ok(false);
    }
    let layout = Arc::new(context.machine.state().slices.layout().clone());
    let (own, best) = (own.replay(layout.clone())?, best.replay(layout)?);
    Ok(own.lineage.has_what_is_lost_from(&best.lineage))
}

fn later(one: Vote, other: Vote) -> Vote {
    if other > one { other } else { one }
}

#[cfg(test)]
mod tests {
    use super::answers_needed;

    #[test]
    fn a_cold_start_needs_three_of_three_or_four_of_five() {
        assert_eq!([1, 3, 5].map(|members| 1 + answers_needed(members, false)), [1, 3, 4]);
        assert_eq!([1, 3, 5].map(|members| 1 + answers_needed(members, true)), [1, 2, 3]);
    }
}
