//! How the members' settings for history become the council's.
//!
//! Each member has the settings of its own machine, which are old if that machine has missed a
//! `restart`. History that has been discarded is gone for good. So a leader raises the council's
//! retention to its own at once, and lowers it only if no member has a longer one.

use std::time::Duration;

use futures::future::join_all;
use understudy_host::Bug;

use super::MemberContext;
use super::peers::Message;
use crate::state::Command;

const ASK_TIMEOUT: Duration = Duration::from_millis(200);

impl MemberContext {
    /// Whether the log's entries must be dated: the council keeps history, or is about to.
    pub(super) fn keeps_history(&self) -> bool {
        !self.retention.is_zero() || !self.machine.state().history.retention.is_zero()
    }

    /// The next command that would bring the council's settings closer to the members'. The leader
    /// must log it in the tenure in which it asked, since another leader may have raised them.
    pub(super) async fn retention_change(&self) -> Option<Command> {
        let (present, has_catalog) = {
            let history = &self.machine.state().history;
            (history.retention, history.catalog.is_some())
        };
        let wanted = match self.retention < present && !self.host.planted(Bug::LowerRetentionAlone)
        {
            true => self.longest_retention().await.map_or(present, |it| it.min(present)),
            false => self.retention,
        };
        if wanted != present {
            Some(Command::SetRetention(wanted))
        } else {
            (!present.is_zero() && !has_catalog).then_some(Command::KeepCatalogHistory)
        }
    }

    /// Of all the members. `None` if any is silent.
    async fn longest_retention(&self) -> Option<Duration> {
        let sender = self.sender();
        let ask = |member| sender.send::<Duration>(member, &Message::Retention, ASK_TIMEOUT);
        let answers = join_all(self.others().map(ask)).await;
        answers.into_iter().try_fold(self.retention, |longest, it| Some(longest.max(it?)))
    }
}
