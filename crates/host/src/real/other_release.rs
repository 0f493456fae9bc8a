//! Tells a node that runs another release from one that is down. Calls to both just fail.

use tokio::io::AsyncWriteExt;
use understudy_placement::NodeId;

use super::frame::{FrameReader, Greeting, Status, UNREADABLE_GREETING};
use super::{Peers, proxy};
use crate::network::Channel;

/// The node's own words, if it is running and cannot work with this program. It waits for as long
/// as the node is silent.
pub async fn refusal_as_other_release(peers: &Peers, to: NodeId) -> Option<String> {
    let (system, from, channel) = (peers.system, NodeId::Operator, Channel::Queries);
    let greeting =
        Greeting { system, identity: None, from, seat: peers.seat_of(from), to, channel };
    let mut stream = proxy::greet(peers, to, &greeting).await.ok()?.stream;
    // A node that accepts the greeting says nothing, and closes the connection in its turn.
    stream.shutdown().await.ok()?;
    let answer = FrameReader::new(stream).frame().await.ok()?;
    let words = String::from_utf8_lossy(&answer.body);
    let is_about_format =
        answer.status == Status::Unwelcome && words.starts_with(UNREADABLE_GREETING);
    is_about_format.then(|| words.into_owned())
}
