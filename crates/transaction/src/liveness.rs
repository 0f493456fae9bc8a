//! Which workers this node cannot hear just now.
//!
//! Nothing is probed until a request is slow, so a healthy system pays nothing, and many slow requests to
//! one worker share one probe.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use understudy_host::{Host, Service};
use understudy_placement::WorkerId;

const SILENCE: Duration = Duration::from_millis(500);
const PROBE_GAP: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct Liveness(Arc<Mutex<BTreeMap<WorkerId, Probe>>>);

#[derive(Default)]
struct Probe {
    running: bool,
    /// When the first probe since the last answer was sent.
    unanswered_since: Option<Instant>,
}

impl Liveness {
    /// Whether `worker` has left probes unanswered for a while.
    pub fn is_silent(&self, host: &Host, worker: WorkerId) -> bool {
        self.silence_of(host, worker) >= SILENCE
    }

    /// For how long `worker` has left probes unanswered. Asking keeps the probes going.
    pub fn silence_of(&self, host: &Host, worker: WorkerId) -> Duration {
        let mut probes = self.0.lock();
        let probe = probes.entry(worker).or_default();
        let silence = probe.unanswered_since.map_or(Duration::ZERO, |since| since.elapsed());
        if !std::mem::replace(&mut probe.running, true) {
            probe.unanswered_since.get_or_insert_with(Instant::now);
            host.spawn(self.clone().probe(host.clone(), worker));
        }
        silence
    }

    async fn probe(self, host: Host, worker: WorkerId) {
        let ping = host.network.call(worker.into(), Service::Ping, Bytes::new());
        if matches!(timeout(4 * SILENCE, ping).await, Ok(Ok(_))) {
            self.0.lock().entry(worker).or_default().unanswered_since = None;
        }
        sleep(PROBE_GAP).await;
        self.0.lock().entry(worker).or_default().running = false;
    }
}
