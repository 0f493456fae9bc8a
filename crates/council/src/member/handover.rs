//! A leader whose machine loses packets, or takes no calls, hands the council over to another
//! member.
//!
//! Raft replaces a leader only when a majority has heard nothing from it for a second, and a lossy
//! one is seldom that quiet. It would stay, and every snapshot and commit in the system would wait
//! for its retransmissions. It hands over only to a member that has a steady link itself, so a
//! network that is bad everywhere causes no elections.
//!
//! Raft needs only the leader's own calls and their replies, so it never replaces one that cannot
//! be called. Nobody could get a snapshot from it. So the leader has the others ping it.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use understudy_host::{PING_TIMEOUT, STALL, probe};
use understudy_placement::{CouncilId, NodeId};

use super::machine::Raft;
use super::peers::{Message, Sender};

const CHECK_PERIOD: Duration = Duration::from_millis(500);
/// The question travels over the bad link, so it is given time for a few retransmissions.
const VOLUNTEER_TIMEOUT: Duration = Duration::from_secs(2);

/// The others ping a leader that they have found silent once more, in case it was only paused.
const PING_LIMITS: [Duration; 2] = [PING_TIMEOUT, STALL];

/// Runs for as long as this member leads. `members` are those on other machines.
pub(super) async fn hand_over_if_unfit(sender: Sender, raft: &Raft, members: Vec<CouncilId>) {
    // It takes two others to show that the fault is here, and not with one of them.
    if members.len() >= 2 {
        join(if_lossy(&sender, raft, &members), if_not_called(&sender, raft, &members)).await;
    }
}

async fn if_not_called(sender: &Sender, raft: &Raft, members: &[CouncilId]) {
    'well: loop {
        sleep(CHECK_PERIOD / 2).await;
        for limit in PING_LIMITS {
            if !is_out_of_reach(sender, members, limit + sender.pace.allowance()).await {
                continue 'well;
            }
        }
        if let Some(successor) = volunteer(sender, members).await {
            probe!("council: a leader that cannot be called hands over");
            tracing::warn!("nobody can call this member: handing the council over to {successor}");
            _ = raft.trigger().transfer_leader(successor.0).await;
        }
    }
}

/// Whether at least two of `members`, and most of those that say, get no answer to a ping.
async fn is_out_of_reach(sender: &Sender, members: &[CouncilId], limit: Duration) -> bool {
    let ask = |&member| sender.send::<bool>(member, &Message::CanCallBack(limit), limit + STALL);
    let mut answers: FuturesUnordered<_> = members.iter().map(ask).collect();
    let (mut can, mut cannot) = (0, 0);
    while 2 * can < members.len()
        && let Some(answer) = answers.next().await
    {
        can += usize::from(answer == Some(true));
        cannot += usize::from(answer == Some(false));
    }
    cannot >= 2 && cannot > can
}

async fn if_lossy(sender: &Sender, raft: &Raft, members: &[CouncilId]) {
    let host = &sender.host;
    let nodes = Vec::from_iter(members.iter().copied().map(NodeId::from));
    loop {
        sleep(CHECK_PERIOD).await;
        let pings = join_all(nodes.iter().map(|&node| host.round_trip(node, STALL))).await;
        if pings.iter().all(Result::is_ok) || host.has_any_steady_link(&nodes).await {
            continue;
        }
        // Finding a link lossy takes seconds, in which another member may have come back.
        let is_lossy = async {
            host.has_any_lossy_link(&nodes).await && !host.has_any_steady_link(&nodes).await
        };
        if let (true, Some(successor)) = futures::join!(is_lossy, volunteer(sender, members)) {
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
