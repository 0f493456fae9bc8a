//! Opening a connection to a node: directly, or through a third machine when two cannot reach each
//! other.
//!
//! A proxy only passes bytes along, so to everything above it a proxied connection is a connection
//! like any other. That is how a partial partition is survived without each protocol having to know
//! of it, even when the only current copy of a slice lies behind it.

use std::io;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use rand::seq::IteratorRandom;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use understudy_placement::NodeId;

use super::frame::{self, Greeting};
use super::outbox::Sink;
use super::{Peers, Tls};
use crate::network::Channel;

const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const PROXY_AFTER: Duration = Duration::from_millis(250);
const PROXIES_TRIED: usize = 3;
const DIRECT_RETRY: Duration = Duration::from_secs(5);

pub type Source = Box<dyn AsyncRead + Send + Unpin>;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    fn into_halves(self: Box<Self>) -> (Source, Sink);
}

impl Stream for TcpStream {
    /// These halves share no lock, so a thread that writes never holds up the one that reads.
    fn into_halves(self: Box<Self>) -> (Source, Sink) {
        let (source, sink) = self.into_split();
        (Box::new(source), Box::new(sink))
    }
}

impl Stream for tokio_rustls::client::TlsStream<TcpStream> {
    fn into_halves(self: Box<Self>) -> (Source, Sink) {
        let (source, sink) = tokio::io::split(self);
        (Box::new(source), Box::new(sink))
    }
}

pub struct Opened {
    pub stream: Box<dyn Stream>,
    pub is_proxied: bool,
}

/// The greeting has been sent. A refusal is believed only from the node's own machine.
///
/// Once that machine has accepted the socket the way is open, and a slow handshake means only a
/// busy process. Detours would then multiply the handshakes just when there are too many.
pub async fn open(peers: &Peers, greeting: &Greeting) -> io::Result<Opened> {
    let direct = async {
        match connect(peers, greeting.to).await {
            Err(error) if is_unreachable(&error) => std::future::pending().await,
            opened => opened,
        }
    };
    let proxied = async {
        sleep(PROXY_AFTER).await;
        let proxies = (0..).zip(proxies(peers, greeting)).map(|(nth, proxy)| {
            sleep(PROXY_AFTER * nth).then(move |()| through(proxy, peers, greeting)).boxed()
        });
        let proxies: Vec<_> = proxies.chain([std::future::pending().boxed()]).collect();
        select_ok(proxies).await
    };
    let socket = tokio::select! {
        biased;
        socket = direct => socket?,
        Ok((stream, _)) = proxied => return Ok(Opened { stream, is_proxied: true }),
        () = sleep(CONNECT_LIMIT) => return Err(io::ErrorKind::TimedOut.into()),
    };
    let limit =
        if greeting.channel == Channel::Heartbeats { CONNECT_LIMIT } else { HANDSHAKE_LIMIT };
    let stream = timeout(limit, shake_hands(socket, peers, greeting.to, greeting)).await??;
    Ok(Opened { stream, is_proxied: false })
}

/// Ends when a proxied connection to `node` is no longer needed.
pub async fn direct_way_reopens(peers: &Peers, node: NodeId) {
    loop {
        sleep(DIRECT_RETRY).await;
        if let Ok(Ok(_)) = timeout(CONNECT_LIMIT, connect(peers, node)).await {
            return;
        }
    }
}

/// On a proxy, for a caller whose greeting is for another node.
pub async fn forward(
    mut caller: impl AsyncRead + AsyncWrite + Unpin,
    peers: &Peers,
    greeting: &Greeting,
) -> io::Result<()> {
    let mut callee = timeout(CONNECT_LIMIT, greet(peers, greeting.to, greeting)).await??;
    caller.write_u8(0).await?;
    caller.flush().await?;
    tokio::io::copy_bidirectional(&mut caller, &mut callee).await.map(drop)
}

/// Nothing more is sent until the proxy says that it is through.
async fn through(proxy: NodeId, peers: &Peers, greeting: &Greeting) -> io::Result<Box<dyn Stream>> {
    let mut stream = greet(peers, proxy, greeting).await?;
    if stream.read_u8().await? != 0 {
        return Err(io::Error::other(format!("{proxy} refuses this process")));
    }
    tracing::info!(to = %greeting.to, channel = ?greeting.channel, "connected through {proxy}");
    Ok(stream)
}

/// Nodes on neither end's machine. On a single machine there are none.
fn proxies(peers: &Peers, greeting: &Greeting) -> Vec<NodeId> {
    let machine = |node: &NodeId| peers.machine_of(*node);
    let ends = [machine(&greeting.from), machine(&greeting.to)];
    let elsewhere = peers.addresses.keys().filter(|node| !ends.contains(&machine(node)));
    elsewhere.copied().choose_multiple(&mut rand::rng(), PROXIES_TRIED)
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
