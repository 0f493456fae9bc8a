//! Keeping the periodic work of a process's nodes in step.
//!
//! Waking a thread and sending a packet are most of what an idle node costs. Nodes that share a
//! process share both, if they act at the same moment.

use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Host;

/// One process's.
#[derive(Default)]
pub(crate) struct Beat {
    /// From when periods are counted, if the process is shared.
    pub origin: Option<Instant>,
    pub linger_ended: Notify,
}

impl Host {
    /// The moment from which to count periods, so that they end together with the neighbours'.
    pub fn origin_of_periods(&self) -> Instant {
        self.beat.origin.unwrap_or_else(Instant::now)
    }

    /// At most `period`, and ends when the same wait does for any neighbour.
    pub fn wait_in_step(&self, period: Duration) -> Duration {
        let past = self.beat.origin.map_or(0, |it| it.elapsed().as_nanos() % period.as_nanos());
        period - Duration::from_nanos(past as u64)
    }

    /// For a node that has let a heartbeat linger to its end. Its neighbours may then answer theirs
    /// too.
    pub fn linger_ended(&self) -> &Notify {
        &self.beat.linger_ended
    }
}
