//! A leader whose machine loses packets hands the council over to another member.
//!
//! Raft replaces a leader only when a majority has heard nothing from it for a second, and a lossy
//! one is seldom that quiet. It would stay, and every snapshot and commit in the system would wait
//! for its retransmissions. It hands over only to a member that has a steady link itself, so a
//! network that is bad everywhere causes no elections.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use understudy_host::{STALL, probe};
use understudy_placement::{CouncilId, NodeId};

use super::machine::Raft;
use super::peers::{Message, Sender};

const CHECK_PERIOD: Duration = Duration::from_millis(500);
/// The question travels over the bad link, so it is given time for a few retransmissions.
const VOLUNTEER_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs for as long as this member leads. `members` are those on other machines.
pub(super) async fn hand_over_if_lossy(sender: Sender, raft: &Raft, members: Vec<CouncilId>) {
    let host = &sender.host;
    let nodes = Vec::from_iter(members.iter().copied().map(NodeId::from));
    // It takes two others to show that the fault is here, and not with one of them.
    while nodes.len() >= 2 {
        sleep(CHECK_PERIOD).await;
        let pings = join_all(nodes.iter().map(|&node| host.round_trip(node, STALL))).await;
        if pings.iter().all(Result::is_ok) || host.has_any_steady_link(&nodes).await {
            continue;
        }
        // Finding a link lossy takes seconds, in which another member may have come back.
        let is_lossy = async {
            host.has_any_lossy_link(&nodes).await && !host.has_any_steady_link(&nodes).await
        };
        if let (true, Some(successor)) = futures::join!(is_lossy, volunteer(&sender, &members)) {
            probe!("council: a lossy leader hands over");
            tracing::warn!("this machine loses packets: handing the council over to {successor}");
            _ = raft.trigger().transfer_leader(successor.0).await;
        }
    }
}

/// The first of `members` to say that its own network is sound.
async fn volunteer(sender: &Sender, members: &[CouncilId]) -> Option<CouncilId> {
    let ask = async |&member: &CouncilId| {
        let is_sound = sender.send(member, &Message::HasSteadyLink, VOLUNTEER_TIMEOUT).await;
        (is_sound == Some(true)).then_some(member)
    };
    let answers: FuturesUnordered<_> = members.iter().map(ask).collect();
    answers.filter_map(std::future::ready).next().await
}
