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
//! This survives one bad disk at a time. It does not handle changes of membership.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use understudy_host::{Host, probe};
use understudy_placement::CouncilId;

use super::MemberContext;
use super::image::Image;
use super::peers::{Message, TRANSFER_TIMEOUT, send};
use super::store::Store;
use crate::raft::{LogId, Vote};

const INSPECT_TIMEOUT: Duration = Duration::from_secs(1);
const LEARN_TERMS_PAUSE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Summary {
    vote: Vote,
    last: Option<LogId>,
    fences: BTreeMap<CouncilId, Fence>,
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
    pub fn summarize(&self, host: &Host, store: &Store, absent: &BTreeSet<CouncilId>) -> Summary {
        let mut fences = self.0.lock();
        fences.extend(absent.iter().map(|&member| (member, Fence::TermUnknown(host.random()))));
        let image = store.image();
        Summary { vote: image.vote, last: image.last(), fences: fences.clone() }
    }

    /// Whether `member` may be heard in `term`, or `None` if that cannot be found out now.
    pub async fn admit(&self, host: &Host, member: CouncilId, term: u64) -> Option<bool> {
        loop {
            let unknown = match self.0.lock().get(&member) {
                None => return Some(true),
                Some(&Fence::ThroughTerm(fenced)) => return Some(term > fenced),
                Some(&unknown) => unknown,
            };
            probe!("council: a member absent from a recovery was fenced");
            let inspect = Message::Inspect { absent: BTreeSet::new() };
            let summary: Summary = send(host, member, &inspect, INSPECT_TIMEOUT).await?;
            if let Some(fence) = self.0.lock().get_mut(&member).filter(|fence| **fence == unknown) {
                *fence = Fence::ThroughTerm(summary.vote.leader_id.term);
            }
        }
    }

    /// Asks absent members for their terms as soon as they answer. Left until one is next heard
    /// from, the question would often meet it in the term of a new election, and cost the council
    /// that election.
    pub async fn learn_terms(&self, host: &Host) {
        loop {
            let unknown = |(member, fence): (&CouncilId, &Fence)| {
                matches!(fence, Fence::TermUnknown(_)).then_some(*member)
            };
            let absent: Vec<_> = self.0.lock().iter().filter_map(unknown).collect();
            join_all(absent.into_iter().map(|member| self.admit(host, member, 0))).await;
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
pub(super) async fn recover(context: &MemberContext) -> io::Result<()> {
    let mut absent = BTreeSet::new();
    loop {
        let inspect = Message::Inspect { absent: absent.clone() };
        let answers = context.others().map(|member| {
            let summary = send::<Summary>(&context.host, member, &inspect, INSPECT_TIMEOUT);
            async move { Some((member, summary.await?)) }
        });
        let summaries: BTreeMap<_, _> = join_all(answers).await.into_iter().flatten().collect();
        let silent: BTreeSet<_> =
            context.others().filter(|member| !summaries.contains_key(member)).collect();
        if summaries.len()
            < answers_needed(context.members, context.vouched_for.load(Ordering::Relaxed))
        {
            absent.clear();
        } else if !silent.is_subset(&absent) {
            absent = silent;
        } else if adopt_best(context, &summaries).await? {
            return Ok(());
        }
        sleep(RETRY_PAUSE).await;
    }
}

fn answers_needed(members: u32, vouched_for: bool) -> usize {
    let (others, majority) = (members as usize - 1, members as usize / 2 + 1);
    if vouched_for { majority - 1 } else { others.min(members as usize - majority + 1) }
}

/// False if the best log could not be fetched, or is no longer the best.
async fn adopt_best(
    context: &MemberContext,
    summaries: &BTreeMap<CouncilId, Summary>,
) -> io::Result<bool> {
    let mut image = context.store.image().clone();
    let mut vote = summaries.values().map(|summary| summary.vote).fold(image.vote, later);
    let best = summaries.iter().max_by_key(|(_, summary)| summary.last);
    if let Some((&member, summary)) = best.filter(|(_, summary)| summary.last > image.last()) {
        probe!("council: a restarted member took another's log");
        let fetched = send::<Image>(&context.host, member, &Message::Fetch, TRANSFER_TIMEOUT).await;
        let Some(fetched) = fetched.filter(|fetched| fetched.last() >= summary.last) else {
            return Ok(false);
        };
        vote = later(vote, fetched.vote);
        image = fetched;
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
    context.store.rewrite(move |stored| *stored = image).await?;
    Ok(true)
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
