//! Finding out who shares a process, at the cost of one connection to each.
//!
//! A process that has just started may call thousands of workers at once. The first connection to a
//! machine is its *scout*, and the calls to the machine's other workers wait for its
//! [welcome](super::frame::Welcome). Most of them can then use that connection.
//!
//! A scout may have found a paused process, so the wait has a limit. That differs for each waiter,
//! so that a process which is merely late does not get all their connections at once.

use std::sync::Weak;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::connection::Connection;
use crate::MachineId;

const MIN_WAIT: Duration = Duration::from_millis(250);
const MAX_WAIT: Duration = Duration::from_millis(1_250);

/// Those that have been neither welcomed nor refused.
#[derive(Default)]
pub struct Scouts(std::collections::BTreeMap<MachineId, Scout>);

struct Scout {
    connection: Weak<Connection>,
    sent_at: Instant,
    welcomed: watch::Sender<bool>,
}

/// A wait for one scout.
pub struct Scouting {
    pub deadline: Instant,
    welcomed: watch::Receiver<bool>,
}

impl Scouts {
    /// `None` if the machine has no scout that is worth waiting for.
    pub fn wait_for(&self, machine: MachineId) -> Option<Scouting> {
        let scout = self.0.get(&machine)?;
        let deadline = scout.sent_at + rand::random_range(MIN_WAIT..MAX_WAIT);
        let welcomed = scout.welcomed.subscribe();
        (Instant::now() < deadline).then_some(Scouting { deadline, welcomed })
    }

    pub fn note_opening(&mut self, machine: MachineId, connection: Weak<Connection>) {
        let (sent_at, welcomed) = (Instant::now(), watch::Sender::new(false));
        self.0.entry(machine).or_insert(Scout { connection, sent_at, welcomed });
    }

    /// It need not have come on the scout's own connection.
    pub fn note_welcome(&mut self, machine: MachineId) {
        self.0.remove(&machine).inspect(|scout| _ = scout.welcomed.send_replace(true));
    }

    pub fn note_end(&mut self, machine: MachineId, connection: &Weak<Connection>) {
        if self.0.get(&machine).is_some_and(|scout| scout.connection.ptr_eq(connection)) {
            self.0.remove(&machine);
        }
    }
}

impl Scouting {
    /// False if the scout has failed, or `deadline` has passed.
    pub async fn until_welcomed(mut self, deadline: Instant) -> bool {
        matches!(timeout_at(deadline, self.welcomed.wait_for(|it| *it)).await, Ok(Ok(_)))
    }
}
