//! Calls to workers that end even if the worker has been paused or cut off.
//!
//! A page may rightly take minutes, so a call has no deadline. Instead a worker that keeps us waiting is probed,
//! and given up on when even that goes unanswered. One probe serves all callers. While it is overdue the worker
//! is *suspect*, and new tasks go to other copies without waiting for the council to notice anything.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use understudy_host::{Host, Service};
use understudy_placement::WorkerId;

use super::{Answer, Request};
use crate::failure::Failure;

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const SUSPECT_AFTER: Duration = Duration::from_millis(10);
const LOST_AFTER: Duration = Duration::from_secs(1);

/// By now the council has taken a dead worker off the map, so nothing is routed to it anyway.
const PROBE_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct Peers {
    host: Host,
    probes: Mutex<HashMap<WorkerId, Probe>>,
}

struct Probe {
    suspect_from: Instant,
    ended: Shared<BoxFuture<'static, ()>>,
}

impl Peers {
    pub fn new(host: Host) -> Arc<Peers> {
        Arc::new(Peers { host, probes: Mutex::default() })
    }

    /// Sends the request before returning.
    pub fn call(self: &Arc<Self>, worker: WorkerId, request: &Request) -> BoxFuture<'static, Answer> {
        let answer = self.host.call::<_, Answer>(worker.into(), Service::Query, request);
        let peers = self.clone();
        Box::pin(async move {
            let silence = async {
                sleep(PROBE_INTERVAL).await;
                while peers.answers_within(worker, LOST_AFTER).await {
                    sleep(PROBE_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                answer = answer => if let Ok(answer) = answer { return answer },
                () = silence => {}
            }
            drop(peers.probe(worker, Duration::ZERO));
            Err(Failure::Lost(worker))
        })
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
