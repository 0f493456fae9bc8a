//! A client's view of the seats.

use std::sync::Arc;

use tokio::sync::watch;
use understudy_placement::CouncilId;

use super::Client;
use crate::protocol::Question;
use crate::state::Command;
use crate::{
    Attendance, CouncilError, Findings, Instructions, Intent, Move, Prospects, Roster, Seats,
};

impl Client {
    /// For a process that was started at the seat of this generation. Call it before
    /// [`register`](Self::register).
    #[must_use]
    pub fn at_seat(self, generation: u64) -> Client {
        Client { generation, ..self }
    }

    /// The seats, as of the last update.
    pub fn seats(&self) -> Arc<Seats> {
        self.cache.seats.borrow().clone()
    }

    /// Notifies the receiver whenever [`seats`](Self::seats) changes.
    pub fn watch_seats(&self) -> watch::Receiver<Arc<Seats>> {
        self.cache.seats.subscribe()
    }

    /// Reports for a machine's supervisor. The answer comes when the seats change, or within about
    /// a second.
    pub async fn attend(&self, attendance: Attendance) -> Result<Instructions, CouncilError> {
        self.ask(Question::Attend(attendance)).await
    }

    /// The leader's seats, and what it has found.
    pub async fn healing(&self) -> Result<(Seats, Findings), CouncilError> {
        self.ask(Question::Healing).await
    }

    /// Moves a node, and gives whether this request did. It is refused for a worker that has the
    /// only current copy of a slice, and for a member while another is being rebuilt.
    pub async fn reseat(&self, wanted: Move) -> Result<bool, CouncilError> {
        self.propose(Command::Reseat(wanted)).await
    }

    /// Like [`reseat`](Self::reseat), but a worker must have been drained, and the rest of its
    /// cluster must be whole.
    pub async fn relocate(&self, wanted: Move) -> Result<bool, CouncilError> {
        self.propose(Command::Relocate(wanted)).await
    }

    /// Replaces the roster of which this is an edited copy. Gives false if that is not the latest,
    /// which may be because this very request has been applied before.
    pub async fn set_roster(&self, edited: Roster) -> Result<bool, CouncilError> {
        self.propose(Command::SetRoster(Roster { revision: edited.revision + 1, ..edited })).await
    }

    /// Like [`set_roster`](Self::set_roster), for one in which machines have taken the places of
    /// others. `renewed` has the workers and members there, whose old processes are shut out.
    pub async fn replace(&self, edited: Roster, renewed: Vec<Move>) -> Result<bool, CouncilError> {
        let roster = Roster { revision: edited.revision + 1, ..edited };
        self.propose(Command::Replace(roster, renewed)).await
    }

    /// Tells the leader what a resize is about to do. Gives `None` while another is running.
    pub async fn intend(&self, intent: Intent) -> Result<Option<Prospects>, CouncilError> {
        self.ask(Question::Intend(intent)).await
    }

    /// If `member` leads, it begins to hand the council over to `successor`.
    pub async fn hand_over(
        &self,
        member: CouncilId,
        successor: CouncilId,
    ) -> Result<(), CouncilError> {
        self.ask(Question::HandOver(member, successor)).await
    }
}
