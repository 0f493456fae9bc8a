//! How fast the clients work. Faults speed them up, and the end of the run stops them.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Pace {
    #[default]
    NotYet,
    BusyUntil(Instant),
    Stopped,
}

/// Every running client holds a receiver.
#[derive(Default)]
pub struct Tempo(pub watch::Sender<Pace>);

impl Tempo {
    pub fn stir(&self, duration: Duration) {
        self.0.send_replace(Pace::BusyUntil(Instant::now() + duration));
    }
}
