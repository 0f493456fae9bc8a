//! Indirect requests: asking a node through others, like the indirect probes of SWIM.
//!
//! A worker that hears nothing from a gateway cannot tell whose fault that is. If it guessed wrong,
//! a healthy transaction would lose its locks. So it asks through the workers of its cluster, and
//! then through the council's members. The gateway is taken to be silent only if they report that.
//! If they are silent too, it is the asker that is cut off.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use understudy_host::{Host, Service};
use understudy_placement::{CouncilId, NodeId, WorkerId};

/// Time for the messages to and from the intermediary.
const SLACK: Duration = Duration::from_secs(1);

/// Passes questions on to gateways, and pings on to workers. Answers `None` for one that does not
/// answer in time.
pub(crate) fn serve(host: &Host) {
    let network = host.network.clone();
    host.serve(
        Service::Coordinator,
        move |_, (node, question, max_wait): (NodeId, Bytes, Duration)| {
            let service = if matches!(node, NodeId::Worker(_)) {
                Service::Ping
            } else {
                Service::Coordinator
            };
            let answer = network.call(node, service, question);
            async move { timeout(max_wait, answer).await.ok()?.ok() }
        },
    );
}

/// The node's answer, or `None` once `max_wait` is over and a peer, or most of the members, got
/// none either.
pub(crate) async fn ask(
    host: &Host,
    (peers, members): (&[WorkerId], u32),
    (node, question): (NodeId, Bytes),
    max_wait: Duration,
) -> Option<Bytes> {
    let majority = members / 2 + 1;
    let through = async |intermediary: NodeId, after: Duration, weight: u32| {
        sleep(after).await;
        let request = (node, &question, max_wait - after);
        let reply = host.call::<_, Option<Bytes>>(intermediary, Service::Coordinator, &request);
        (timeout(max_wait - after + SLACK, reply).await.ok().and_then(Result::ok), weight)
    };
    loop {
        let peers = peers.iter().map(|&peer| through(peer.into(), Duration::ZERO, majority));
        // The council is few and the workers many, so it is spared the questions that are merely
        // slow.
        let members = (0..members).map(|member| through(CouncilId(member).into(), max_wait / 2, 1));
        let mut replies: FuturesUnordered<_> = peers.chain(members).collect();
        let (mut deadline, mut is_over, mut silences) = (std::pin::pin!(sleep(max_wait)), false, 0);
        while !(is_over && replies.is_empty()) {
            tokio::select! {
                biased;
                Some((reply, weight)) = replies.next() => match reply {
                    Some(Some(answer)) => return Some(answer),
                    Some(None) => silences += weight,
                    None => {}
                },
                () = &mut deadline, if !is_over => is_over = true,
            }
            if is_over && silences >= majority {
                return None;
            }
        }
    }
}
