//! Calls to workers that end even if the worker has been paused or cut off.
//!
//! A page may rightly take minutes, so a call has no deadline. Instead a worker that keeps us waiting is probed,
//! and given up on when even that goes unanswered. One probe serves all callers. While it is overdue the worker
//! is *suspect*, and new tasks go to other copies without waiting for the council to notice anything.
//!
//! Among thousands of workers one is always a second late, and losing it may cost the work of all. So the larger the
//! system, the longer a silent worker is waited for, unless the council has given it up too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use understudy_council::Client;
use understudy_host::{Host, NetworkError, Service};
use understudy_placement::{NodeId, WorkerId};

use super::{Answer, Request};
use crate::failure::Failure;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Keeps a node that waits for thousands of calls from spending itself on probes.
const PROBE_INTERVAL_PER_CALL: Duration = Duration::from_micros(200);
const SUSPECT_AFTER: Duration = Duration::from_millis(10);
const LOST_AFTER: Duration = Duration::from_secs(1);
/// For every so many workers in the system, silence is borne that long again, up to a limit.
const WORKERS_PER_REPRIEVE: usize = 256;
const MOST_REPRIEVES: usize = 6;

/// By now the council has taken a dead worker off the map, so nothing is routed to it anyway.
const PROBE_LIMIT: Duration = Duration::from_secs(10);

const MOST_RESENDS: usize = 4;
const RESEND_PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Peers {
    host: Host,
    council: Client,
    /// Has a holder for each call that has kept us waiting.
    waiting: Arc<()>,
    probes: Mutex<HashMap<WorkerId, Probe>>,
}

struct Probe {
    suspect_from: Instant,
    ended: Shared<BoxFuture<'static, ()>>,
}

impl Peers {
    pub fn new(host: Host, council: Client) -> Arc<Peers> {
        Arc::new(Peers { host, council, waiting: Arc::default(), probes: Mutex::default() })
    }

    /// Sends the request before returning.
    pub fn call(self: &Arc<Self>, worker: WorkerId, request: &Request) -> BoxFuture<'static, Answer> {
        let answer = self.host.call::<_, Answer>(worker.into(), Service::Query, request);
        let peers = self.clone();
        Box::pin(async move {
            tokio::select! {
                biased;
                answer = answer => if let Ok(answer) = answer { return answer },
                () = peers.until_lost(worker) => {}
            }
            drop(peers.probe(worker, Duration::ZERO));
            Err(Failure::Lost(worker))
        })
    }

    /// For a request that may arrive twice, to a worker that somebody else is watching.
    pub async fn insist(&self, worker: WorkerId, request: &Request) -> Answer {
        for _ in 0..MOST_RESENDS {
            match self.host.call(worker.into(), Service::Query, request).await {
                Ok(answer) => return answer,
                Err(NetworkError::Broken(_) | NetworkError::Congested(_)) => sleep(RESEND_PAUSE).await,
                Err(_) => break,
            }
        }
        Err(Failure::Lost(worker))
    }

    async fn until_lost(self: &Arc<Self>, worker: WorkerId) {
        sleep(PROBE_INTERVAL).await;
        let waiting = self.waiting.clone();
        let reprieves = (self.council.map().layout.worker_count() / WORKERS_PER_REPRIEVE).min(MOST_REPRIEVES);
        let mut silences = 0;
        loop {
            if self.answers_within(worker, LOST_AFTER).await {
                silences = 0;
                sleep(PROBE_INTERVAL.max(PROBE_INTERVAL_PER_CALL * Arc::strong_count(&waiting) as u32)).await;
            } else if silences < reprieves && !self.is_evicted(worker).await {
                silences += 1;
            } else {
                return;
            }
        }
    }

    async fn is_evicted(&self, worker: WorkerId) -> bool {
        // Only a gateway is told of every change to the map.
        if matches!(self.host.node, NodeId::Worker(_)) {
            _ = timeout(PROBE_INTERVAL, self.council.refresh_map()).await;
        }
        let map = self.council.map();
        map.layout
            .slices_on(worker)
            .any(|slice| map.roles(slice.id).copies().all(|copy| copy.worker != worker))
    }

    /// Sends a request whose loss does no harm.
    pub fn tell(&self, worker: WorkerId, request: &Request) {
        drop(self.host.call::<_, Answer>(worker.into(), Service::Query, request));
    }

    pub fn is_suspect(&self, worker: WorkerId) -> bool {
        self.probes.lock().get(&worker).is_some_and(|probe| probe.suspect_from <= Instant::now())
    }

    pub async fn answers_within(self: &Arc<Self>, worker: WorkerId, limit: Duration) -> bool {
        timeout(limit, self.probe(worker, SUSPECT_AFTER)).await.is_ok()
    }

    fn probe(self: &Arc<Self>, worker: WorkerId, grace: Duration) -> Shared<BoxFuture<'static, ()>> {
        let start = || {
            let (end, ended) = tokio::sync::oneshot::channel::<()>();
            let peers = self.clone();
            self.host.spawn(async move {
                let ping = || peers.host.call::<_, Answer>(worker.into(), Service::Query, &Request::Ping);
                let answered = async {
                    while ping().await.is_err() {
                        sleep(PROBE_INTERVAL).await;
                    }
                };
                let _ = timeout(PROBE_LIMIT, answered).await;
                peers.probes.lock().remove(&worker);
                drop(end);
            });
            Probe { suspect_from: Instant::now() + grace, ended: ended.map(drop).boxed().shared() }
        };
        self.probes.lock().entry(worker).or_insert_with(start).ended.clone()
    }
}
