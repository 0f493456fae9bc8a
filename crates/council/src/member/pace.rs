//! Keeping a leader, and electing one, although the network or the disks are slow.
//!
//! The Raft library's timeouts are fixed. It sends a member one heartbeat at a time, and counts the
//! leader's lease from when the last answered one was sent. Once two round trips outlast that
//! lease, the leader would refuse every proposal and its followers would campaign. So the members
//! measure their links, and on a slow network:
//!
//! - A heartbeat counts as answered while it is on its way, if its member has lately been heard.
//!   Heartbeats then overlap, and the lease lasts.
//! - A member waits longer before it campaigns.
//!
//! A candidate also begins no new election while a voter may still be saving its vote.
//!
//! The council is slow only if *no* member that this one hears has quick links to a majority. A
//! leader whose own machine is slow therefore gets no allowance, and is replaced.
//!
//! None of this bears on safety. An answer to a heartbeat acknowledges no entry and only renews the
//! lease, on which no read relies: see `leader_state`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_host::{DOWN_AFTER, Host, SLOW_ROUND_TRIP, allowance_for};
use understudy_placement::CouncilId;

use super::QUIET_PERIOD;
use super::peers::{Message, Sender};

const MEASURING_PAUSE: Duration = Duration::from_millis(250);

pub(super) struct Pace {
    host: Host,
    /// What each other member last gave as its usual round trip.
    reported: Mutex<BTreeMap<CouncilId, Duration>>,
    /// When a leader's message last arrived.
    led_at: Mutex<Option<Instant>>,
    /// The members that have yet to answer this one's call for a vote.
    canvassed: Mutex<BTreeSet<CouncilId>>,
}

impl Pace {
    pub fn new(host: &Host) -> Pace {
        let (reported, led_at, canvassed) = Default::default();
        Pace { host: host.clone(), reported, led_at, canvassed }
    }

    /// What to add to a timeout after which a leader or a worker is given up.
    pub fn allowance(&self) -> Duration {
        let reported = self.reported.lock();
        let is_up = |member: CouncilId| self.host.has_heard_within(member.into(), DOWN_AFTER);
        let others = reported.iter().filter(|(member, _)| is_up(**member)).map(|(_, best)| *best);
        let best = others.fold(self.host.usual_round_trip(), Duration::min);
        if best < SLOW_ROUND_TRIP { Duration::ZERO } else { allowance_for(best) }
    }

    /// Whether the network's slowness explains why `member` has yet to answer a heartbeat.
    pub fn excuses(&self, member: CouncilId) -> bool {
        self.host.has_heard_within(member.into(), self.excusable_silence())
    }

    /// Where delays vary, the median may be far below the longest. And a leader whose
    /// lease has lapsed once says nothing for a while, which must not cost it its place.
    fn excusable_silence(&self) -> Duration {
        let allowance = self.allowance();
        if allowance.is_zero() { allowance } else { QUIET_PERIOD + allowance }
    }

    /// Awaits the vote of `member`.
    pub async fn canvass<T>(&self, member: CouncilId, vote: impl Future<Output = T>) -> T {
        self.canvassed.lock().insert(member);
        let vote = vote.await;
        self.canvassed.lock().remove(&member);
        vote
    }

    pub fn awaits_vote_of(&self, member: CouncilId) -> bool {
        self.canvassed.lock().contains(&member)
    }

    pub fn note_leader(&self) {
        *self.led_at.lock() = Some(Instant::now());
    }

    /// Whether the leader's next message may still be on its way.
    pub fn awaits_leader(&self) -> bool {
        let led_at = *self.led_at.lock();
        led_at.is_some_and(|at| at.elapsed() < self.excusable_silence())
    }
}

/// Runs for as long as this member does.
pub(super) async fn keep_measuring(sender: Sender, member: CouncilId) {
    loop {
        let began = Instant::now();
        if let Some(usual) = sender.send(member, &Message::UsualRoundTrip, DOWN_AFTER).await {
            sender.host.note_round_trip(member.into(), began.elapsed());
            sender.pace.reported.lock().insert(member, usual);
            if sender.host.may_have_healed(member.into()) {
                continue;
            }
        }
        sleep(MEASURING_PAUSE.saturating_sub(began.elapsed())).await;
    }
}
