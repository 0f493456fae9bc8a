//! Indirect requests: asking a node through others, like the indirect probes of SWIM.
//!
//! A worker that hears nothing from a gateway cannot tell whose fault that is. If it guessed wrong,
//! a healthy transaction would lose its locks. So it asks through the workers of its cluster, and
//! then through the council's members. The gateway is taken to be silent only if they report that.
//! If they are silent too, it is the asker that is cut off.
//!
//! A refused connection is no better evidence, since a firewall may have refused it. A node is
//! taken for dead only if others are refused too, and its own connections have closed.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use understudy_host::{Host, NetworkError, Service};
use understudy_placement::{CouncilId, NodeId, WorkerId};

/// Time for the messages to and from the intermediary.
const SLACK: Duration = Duration::from_secs(1);

/// For how long intermediaries that are themselves silent may put off the news of a death.
const SECOND_OPINION_WAIT: Duration = Duration::from_millis(200);

/// What came of a question that was passed on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hearsay {
    /// The node's own.
    Answer(Bytes),
    /// The connection was refused.
    Refused,
    /// No answer came in time.
    Nothing,
}

/// Passes questions on to gateways, and pings, which are empty, on to any node.
pub(crate) fn serve(host: &Host) {
    let network = host.network.clone();
    host.serve(
        Service::Coordinator,
        move |_, (node, question, max_wait): (NodeId, Bytes, Duration)| {
            let service = if question.is_empty() { Service::Ping } else { Service::Coordinator };
            let answer = network.call(node, service, question);
            async move {
                match timeout(max_wait, answer).await {
                    Ok(Ok(answer)) => Hearsay::Answer(answer),
                    Ok(Err(NetworkError::Refused(_))) => Hearsay::Refused,
                    _ => Hearsay::Nothing,
                }
            }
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
    let (majority, allowance) = (members / 2 + 1, host.allowance());
    let (members_after, max_wait) = (max_wait / 2, max_wait + allowance);
    let through = async |intermediary: NodeId, after: Duration, weight: u32| {
        sleep(after).await;
        let request = (node, &question, max_wait - after);
        let reply = host.call::<_, Hearsay>(intermediary, Service::Coordinator, &request);
        (
            timeout(max_wait - after + SLACK + allowance, reply).await.ok().and_then(Result::ok),
            weight,
        )
    };
    loop {
        let peers = peers.iter().map(|&peer| through(peer.into(), Duration::ZERO, majority));
        // The council is few and the workers many, so it is spared the questions that are merely
        // slow.
        let members =
            (0..members).map(|member| through(CouncilId(member).into(), members_after, 1));
        let mut replies: FuturesUnordered<_> = peers.chain(members).collect();
        let (mut deadline, mut is_over, mut silences) = (std::pin::pin!(sleep(max_wait)), false, 0);
        while !(is_over && replies.is_empty()) {
            tokio::select! {
                biased;
                Some((reply, weight)) = replies.next() => match reply {
                    Some(Hearsay::Answer(answer)) => return Some(answer),
                    Some(_) => silences += weight,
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

/// Puts a question that `node` has refused to it again, through `workers` and the members.
///
/// It counts as refused only if none of them gets an answer, and the refusal has been seen from
/// another machine or by most of the members, and it is not still calling this node.
pub(crate) async fn second_opinion(
    host: &Host,
    (workers, members): (&[WorkerId], u32),
    (node, question): (NodeId, Bytes),
) -> Hearsay {
    let (majority, wait) = (members / 2 + 1, SECOND_OPINION_WAIT + host.allowance());
    let through = async |intermediary: NodeId| {
        let request = (node, &question, wait);
        let reply = host.call::<_, Hearsay>(intermediary, Service::Coordinator, &request).await;
        let is_member = matches!(intermediary, NodeId::Council(_));
        (reply, if host.is_remote(intermediary) { majority } else { is_member.into() })
    };
    let members = (0..members).map(|member| NodeId::from(CouncilId(member)));
    let intermediaries = workers.iter().copied().map(NodeId::from).chain(members);
    let mut replies: FuturesUnordered<_> = intermediaries.map(through).collect();
    let (began, mut refusals) = (Instant::now(), 0);
    loop {
        // Over a long distance the first replies take longer than the wait for the last.
        let limit = wait + if refusals < majority { SLACK } else { Duration::ZERO };
        match timeout_at(began + limit, replies.next()).await {
            Ok(Some((Ok(answer @ Hearsay::Answer(_)), _))) => return answer,
            Ok(Some((Ok(Hearsay::Refused), weight))) => refusals += weight,
            Ok(Some(_)) => {}
            _ if refusals >= majority && !host.network.is_called_by(node) => {
                return Hearsay::Refused;
            }
            _ => return Hearsay::Nothing,
        }
    }
}
