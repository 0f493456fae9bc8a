//! A client's view of the seats.

use std::sync::Arc;

use tokio::sync::watch;

use super::Client;
use crate::protocol::Question;
use crate::state::Command;
use crate::{Attendance, CouncilError, Findings, Instructions, Move, Seats};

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
}
