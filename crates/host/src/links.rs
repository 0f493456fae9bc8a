//! Measuring the link to another node, to tell which end of it is at fault.
//!
//! A machine that loses packets still answers most pings at once, so one ping says little about it.
//! But TCP waits at least 200 ms before it sends a lost packet again, and that shows as a *stall*:
//! a round trip that takes far longer than the fastest. At 30% loss, 24 round trips in a row pass
//! without a stall about twice in ten thousand tries. On a sound network they take milliseconds.
//!
//! A bad link looks the same from both ends. So whoever measures must also show that its own
//! network is sound, by having a steady link to some other machine.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use understudy_placement::NodeId;

use crate::{Host, NetworkError, PING_TIMEOUT, Service};

/// A round trip that takes this much longer than the fastest has stalled.
pub const STALL: Duration = Duration::from_millis(150);

/// A measurement makes this many prompt round trips.
const ROUND_TRIPS: u32 = 24;
/// Over a long distance it makes fewer, once it has spent `MAX_PROMPT_TIME` on them.
const MIN_ROUND_TRIPS: u32 = 8;
const MAX_PROMPT_TIME: Duration = Duration::from_millis(300);

/// One pause of either process is one stall, so it takes several to show that packets are lost.
const STALLS_OF_A_LOSSY_LINK: usize = 3;
/// Long enough for a connection to break, and to be opened again at the second attempt.
const MAX_STALL: Duration = Duration::from_secs(10);

const RECONNECT_DELAY: Duration = Duration::from_millis(10);

/// Why a ping got no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unanswered {
    /// The node's own machine says that it is not running, or the node that it cannot work.
    Dead,
    /// Nothing came back in time, which may be the fault of either end.
    Silent,
}

impl Host {
    /// Whether `node` is on another machine than this one.
    pub fn is_remote(&self, node: NodeId) -> bool {
        self.network.machine_of(node) != self.network.machine_of(self.node)
    }

    /// How long `node` takes to answer a ping. A broken connection proves nothing, so the ping is
    /// then sent again.
    pub async fn round_trip(&self, node: NodeId, limit: Duration) -> Result<Duration, Unanswered> {
        let began = Instant::now();
        let answered = async {
            loop {
                match self.network.call(node, Service::Ping, Bytes::new()).await {
                    Ok(_) => return Ok(began.elapsed()),
                    Err(NetworkError::Broken(_) | NetworkError::Congested(_)) => {
                        sleep(RECONNECT_DELAY).await
                    }
                    Err(_) => return Err(Unanswered::Dead),
                }
            }
        };
        timeout(limit, answered).await.unwrap_or(Err(Unanswered::Silent))
    }

    /// Whether `node` answers a run of pings without a single stall. It returns at the first.
    pub async fn has_steady_link(&self, node: NodeId) -> bool {
        self.measure(async move |host| {
            let mut trips = RoundTrips::default();
            while !trips.are_enough() {
                let limit = trips.fastest().map_or(PING_TIMEOUT, |fastest| fastest + STALL);
                let Ok(took) = host.round_trip(node, limit).await else { return false };
                trips.0.push(took);
                if trips.stalls().count() > 0 {
                    return false;
                }
            }
            true
        })
        .await
    }

    /// Whether `node` answers, but stalls again and again. A dead or paused node is not lossy.
    async fn has_lossy_link(&self, node: NodeId) -> bool {
        self.measure(async move |host| {
            let mut trips = RoundTrips::default();
            while !trips.are_enough() {
                let Ok(took) = host.round_trip(node, MAX_STALL).await else { return false };
                trips.0.push(took);
                if trips.stalls().count() >= STALLS_OF_A_LOSSY_LINK {
                    return true;
                }
            }
            false
        })
        .await
    }

    /// Whether the link to any of `nodes` is lossy. It returns as soon as one is.
    pub async fn has_any_lossy_link(&self, nodes: &[NodeId]) -> bool {
        let links: FuturesUnordered<_> =
            nodes.iter().map(|&node| self.has_lossy_link(node)).collect();
        links.any(std::future::ready).await
    }

    /// Whether the link to any of `nodes` is steady. It returns as soon as one is.
    pub async fn has_any_steady_link(&self, nodes: &[NodeId]) -> bool {
        let links: FuturesUnordered<_> =
            nodes.iter().map(|&node| self.has_steady_link(node)).collect();
        links.any(std::future::ready).await
    }

    /// Runs on the heartbeats' thread, so that this node's other work adds nothing to the times.
    async fn measure<Measuring>(&self, measuring: impl FnOnce(Host) -> Measuring) -> bool
    where
        Measuring: Future<Output = bool> + Send + 'static,
    {
        let ((mut sender, result), measuring) = (oneshot::channel(), measuring(self.clone()));
        self.spawn_heartbeats(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                result = measuring => {
                    _ = sender.send(result);
                }
            }
        });
        result.await.unwrap_or(false)
    }
}

#[derive(Default)]
struct RoundTrips(Vec<Duration>);

impl RoundTrips {
    fn fastest(&self) -> Option<Duration> {
        self.0.iter().copied().min()
    }

    fn stalls(&self) -> impl Iterator<Item = Duration> {
        let threshold = self.fastest().unwrap_or_default() + STALL;
        self.0.iter().copied().filter(move |took| *took >= threshold)
    }

    fn are_enough(&self) -> bool {
        let prompt = (self.0.len() - self.stalls().count()) as u32;
        let spent = self.fastest().unwrap_or_default() * prompt;
        prompt >= ROUND_TRIPS || (prompt >= MIN_ROUND_TRIPS && spent >= MAX_PROMPT_TIME)
    }
}
