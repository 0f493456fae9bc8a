//! Opening a connection to a node: directly, or through a third machine when two cannot reach each other.
//!
//! A relay only passes bytes along, so to everything above it a detour is a connection like any other. That is how
//! a partial partition is survived without each protocol having to know of it, even when the only current copy of
//! a slice lies behind it.

use std::io;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use rand::seq::IteratorRandom;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use understudy_placement::NodeId;

use super::frame::{self, Greeting, Stream};
use super::{Peers, Tls};
use crate::Service;

const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const DETOUR_AFTER: Duration = Duration::from_millis(250);
const RELAYS_TRIED: usize = 3;
const DIRECT_RETRY: Duration = Duration::from_secs(5);

pub struct Opened {
    pub stream: Box<dyn Stream>,
    pub is_detour: bool,
}

/// The greeting has been sent. A refusal is believed only from the node's own machine.
///
/// Once that machine has accepted the socket the way is open, and a slow handshake means only a busy process.
/// Detours would then multiply the handshakes just when there are too many.
pub async fn open(peers: &Peers, greeting: &Greeting) -> io::Result<Opened> {
    let direct = async {
        match connect(peers, greeting.to).await {
            Err(error) if is_unreachable(&error) => std::future::pending().await,
            opened => opened,
        }
    };
    let detour = async {
        sleep(DETOUR_AFTER).await;
        let relays = (0..).zip(relays(peers, greeting)).map(|(nth, relay)| {
            sleep(DETOUR_AFTER * nth).then(move |()| through(relay, peers, greeting)).boxed()
        });
        let relays: Vec<_> = relays.chain([std::future::pending().boxed()]).collect();
        select_ok(relays).await
    };
    let socket = tokio::select! {
        biased;
        socket = direct => socket?,
        Ok((stream, _)) = detour => return Ok(Opened { stream, is_detour: true }),
        () = sleep(CONNECT_LIMIT) => return Err(io::ErrorKind::TimedOut.into()),
    };
    let limit = if greeting.service == Service::Ping { CONNECT_LIMIT } else { HANDSHAKE_LIMIT };
    let stream = timeout(limit, shake_hands(socket, peers, greeting.to, greeting)).await??;
    Ok(Opened { stream, is_detour: false })
}

/// Ends when a detour to `node` is no longer needed.
pub async fn direct_way_reopens(peers: &Peers, node: NodeId) {
    loop {
        sleep(DIRECT_RETRY).await;
        if let Ok(Ok(_)) = timeout(CONNECT_LIMIT, connect(peers, node)).await {
            return;
        }
    }
}

/// On a relay, for a caller whose greeting is for another node.
pub async fn relay(mut caller: impl Stream, peers: &Peers, greeting: &Greeting) -> io::Result<()> {
    let mut callee = timeout(CONNECT_LIMIT, greet(peers, greeting.to, greeting)).await??;
    caller.write_u8(0).await?;
    caller.flush().await?;
    tokio::io::copy_bidirectional(&mut caller, &mut callee).await.map(drop)
}

/// Nothing more is sent until the relay says that it is through.
async fn through(relay: NodeId, peers: &Peers, greeting: &Greeting) -> io::Result<Box<dyn Stream>> {
    let mut stream = greet(peers, relay, greeting).await?;
    if stream.read_u8().await? != 0 {
        return Err(io::Error::other(format!("{relay} refuses this process")));
    }
    tracing::info!(to = %greeting.to, service = ?greeting.service, "connected through {relay}");
    Ok(stream)
}

/// Nodes on neither end's machine. On a single machine there are none.
fn relays(peers: &Peers, greeting: &Greeting) -> Vec<NodeId> {
    let machine = |node: &NodeId| peers.machine_of(*node);
    let ends = [machine(&greeting.from), machine(&greeting.to)];
    let elsewhere = peers.addresses.keys().filter(|node| !ends.contains(&machine(node)));
    elsewhere.copied().choose_multiple(&mut rand::rng(), RELAYS_TRIED)
}

fn is_unreachable(error: &io::Error) -> bool {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, PermissionDenied, TimedOut};
    matches!(error.kind(), HostUnreachable | NetworkUnreachable | PermissionDenied | TimedOut)
}

async fn greet(peers: &Peers, node: NodeId, greeting: &Greeting) -> io::Result<Box<dyn Stream>> {
    shake_hands(connect(peers, node).await?, peers, node, greeting).await
}

async fn connect(peers: &Peers, node: NodeId) -> io::Result<TcpStream> {
    let address = peers.addresses.get(&node).ok_or(io::ErrorKind::ConnectionRefused)?;
    let socket = TcpStream::connect(address).await?;
    frame::tune(&socket)?;
    Ok(socket)
}

async fn shake_hands(
    socket: TcpStream,
    peers: &Peers,
    node: NodeId,
    greeting: &Greeting,
) -> io::Result<Box<dyn Stream>> {
    let name = ServerName::try_from(Tls::NAME).expect("a valid name");
    let mut stream: Box<dyn Stream> = match &peers.tls {
        Some(tls) => Box::new(TlsConnector::from(tls.client.clone()).connect(name, socket).await?),
        None => Box::new(socket),
    };
    frame::write_one(&mut stream, greeting.frame(node != greeting.to)).await?;
    Ok(stream)
}
