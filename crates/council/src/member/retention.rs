//! How the members' settings for history become the council's.
//!
//! Each member has the settings of its own machine, which are old if that machine has missed a
//! `restart`. History that has been discarded is gone for good. So a leader raises each of the
//! council's limits to its own at once, and lowers one only if no member has a higher.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use understudy_host::Bug;

use super::MemberContext;
use super::peers::Message;
use crate::state::Command;

const ASK_TIMEOUT: Duration = Duration::from_millis(200);
/// The council's room is this fraction of a worker's budget, which gives 32 MiB by default.
pub(super) const BUDGET_PER_ROOM: u64 = 512;

/// How much history a member has been told to keep.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HistoryLimits {
    /// With none, no history is kept.
    pub retention: Duration,
    /// That of each worker. The memory that history may take in the council follows from it.
    pub undo_budget: u64,
}

impl From<Duration> for HistoryLimits {
    /// With the least room that the council ever has.
    fn from(retention: Duration) -> HistoryLimits {
        HistoryLimits { retention, undo_budget: 0 }
    }
}

impl HistoryLimits {
    /// Zero would stand for a room that has not been set.
    fn room(self) -> u64 {
        (self.undo_budget / BUDGET_PER_ROOM).max(1)
    }
}

impl MemberContext {
    /// Whether the log's entries must be dated: the council keeps history, or is about to.
    pub(super) fn keeps_history(&self) -> bool {
        !self.limits.retention.is_zero() || !self.machine.state().history.retention.is_zero()
    }

    /// The next command that would bring the council's limits closer to the members'. The leader
    /// must log it in the tenure in which it asked, since another leader may have raised them.
    pub(super) async fn change_of_limits(&self) -> Option<Command> {
        let (retention, room) = {
            let history = &self.machine.state().history;
            (history.retention, history.room)
        };
        let own = self.limits;
        if own.retention > retention {
            Some(Command::SetRetention(own.retention))
        } else if retention.is_zero() {
            None
        } else if own.room() > room {
            Some(Command::SetHistoryRoom(own.room()))
        } else if own.retention < retention || own.room() < room {
            let highest = self.highest_limits().await?;
            let shorter = highest.retention < retention;
            (shorter.then_some(Command::SetRetention(highest.retention)))
                .or((highest.room() < room).then_some(Command::SetHistoryRoom(highest.room())))
        } else {
            None
        }
    }

    /// Of all the members. `None` if any is silent.
    async fn highest_limits(&self) -> Option<HistoryLimits> {
        if self.host.planted(Bug::LowerRetentionAlone) {
            return Some(self.limits);
        }
        let sender = self.sender();
        let ask = |it| sender.send::<HistoryLimits>(it, &Message::HistoryLimits, ASK_TIMEOUT);
        let answers = join_all(self.others().map(ask)).await;
        answers.into_iter().try_fold(self.limits, |highest, answer| {
            let retention = highest.retention.max(answer?.retention);
            Some(HistoryLimits {
                retention,
                undo_budget: highest.undo_budget.max(answer?.undo_budget),
            })
        })
    }
}
