//! The leader's watch over the gateways: which of them are alive, and how far back they still read.
//!
//! The oldest snapshot that any gateway reports becomes the *horizon*, below which old versions are
//! garbage. None of the reports are in the log, so a new leader holds the horizon still until every
//! gateway has reported to it or been given up.
//!
//! Silence is counted in reviews and not in seconds, so a leader that was itself paused blames
//! nobody. A wrong guess costs a gateway an abort or a "snapshot too old", and never a wrong
//! answer.

use std::collections::{BTreeMap, VecDeque};

use understudy_placement::{GatewayId, Incarnation, Timestamp};

use crate::state::{Command, State};

// In reviews, of which there are two a second.
const MISSING_AFTER: u32 = 3;
const EXPIRED_AFTER: u32 = 20;
/// From then on its snapshots are released as soon as they take room that others need.
const SNAPSHOTS_YIELD_AFTER: u32 = 60;
/// An hour. A silent gateway may only be paused. But its machine may be gone for good, and until
/// the horizon moves no dropped table is deleted.
const SNAPSHOTS_RELEASED_AFTER: u32 = 7_200;
/// A snapshot that is younger than this is never given up for old catalog entries or their tables.
const SAFE_SNAPSHOT_AGE: usize = 10;

#[derive(Default)]
struct Watch {
    oldest: Option<Timestamp>,
    silent_for: u32,
}

#[derive(Default)]
pub(super) struct Gateways {
    watches: BTreeMap<(GatewayId, Incarnation), Watch>,
    /// The last timestamp at each of the latest reviews, oldest first.
    issued: VecDeque<Timestamp>,
    /// Some worker has no room for the tables that earlier snapshots would keep.
    least_horizon: Timestamp,
}

#[derive(Default)]
pub(super) struct Review {
    pub commands: Vec<Command>,
    /// Worth a ping, in case they are dead and need not be waited for.
    pub missing: Vec<(GatewayId, Incarnation)>,
}

impl Gateways {
    pub fn report(&mut self, gateway: GatewayId, incarnation: Incarnation, oldest: Timestamp) {
        self.watches.insert((gateway, incarnation), Watch { oldest: Some(oldest), silent_for: 0 });
    }

    pub fn note_dead(&mut self, gateway: GatewayId, incarnation: Incarnation) {
        self.watches.insert(
            (gateway, incarnation),
            Watch { oldest: None, silent_for: SNAPSHOTS_RELEASED_AFTER },
        );
    }

    /// Releases the snapshots of the gateways that have long been silent.
    pub fn make_room(&mut self) {
        for watch in self.watches.values_mut().filter(|it| it.silent_for >= SNAPSHOTS_YIELD_AFTER) {
            watch.silent_for = watch.silent_for.max(SNAPSHOTS_RELEASED_AFTER);
        }
    }

    pub fn give_up_snapshots_before(&mut self, horizon: Timestamp) {
        self.least_horizon = self.least_horizon.max(horizon);
    }

    /// `last_issued` must be read while `state` is held, so that a gateway which is not in it has
    /// no timestamp yet.
    pub fn review(&mut self, state: &State, last_issued: Timestamp) -> Review {
        let statuses = state.nodes.gateways();
        self.watches.retain(|(id, incarnation), _| {
            statuses.get(id).is_some_and(|newest| newest.incarnation == *incarnation)
        });
        if state.catalog.is_crowded_by_old_versions() {
            self.make_room();
        }
        let (mut review, mut horizon) = (Review::default(), last_issued);
        for (&gateway, status) in statuses {
            let incarnation = status.incarnation;
            let watch = self.watches.entry((gateway, incarnation)).or_default();
            watch.silent_for = watch.silent_for.saturating_add(1);
            let expired =
                watch.silent_for > EXPIRED_AFTER || (status.expired && watch.oldest.is_none());
            if expired != status.expired {
                review.commands.push(Command::SetExpired { gateway, incarnation, expired });
            }
            if watch.silent_for <= SNAPSHOTS_RELEASED_AFTER {
                horizon = horizon.min(watch.oldest.unwrap_or_default());
                review
                    .missing
                    .extend((watch.silent_for > MISSING_AFTER).then_some((gateway, incarnation)));
            }
        }
        self.issued.push_back(last_issued);
        if self.issued.len() > SAFE_SNAPSHOT_AGE
            && let Some(old_enough) = self.issued.pop_front()
        {
            let least = state.catalog.least_horizon().max(self.least_horizon);
            horizon = horizon.max(least.min(old_enough));
        }
        if horizon > state.horizon {
            review.commands.push(Command::AdvanceHorizon(horizon));
        }
        review
    }
}
