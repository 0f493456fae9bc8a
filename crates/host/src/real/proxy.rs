//! Opening a connection to a node: directly, or through a third machine when two cannot reach each
//! other.
//!
//! A proxy only passes bytes along, so to everything above it a proxied connection is a connection
//! like any other. That is how a partial partition is survived without each protocol having to know
//! of it, even when the only current copy of a slice lies behind it.
//!
//! A firewall may refuse one machine's calls and take another's, so a proxy is tried after a
//! refusal too. And a path with the wrong MTU lets a connection open and then loses its data, so
//! after one has failed the direct way must first carry a full packet there and back.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::try_join;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use understudy_placement::NodeId;

use super::frame::{self, Frame, FrameReader, Greeting};
use super::outbox::Sink;
use super::sockets::{self, Tuning};
use super::{Peers, Tls, local_users};
use crate::network::Channel;

const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Round trips of this length explain why a connection has timed out, and leave no time to test the
/// next one within `CONNECT_LIMIT`.
const EXPLAINS_A_TIMEOUT: Duration = Duration::from_millis(750);
const PROXY_AFTER: Duration = Duration::from_millis(250);
const NEXT_PROXY_AFTER: Duration = Duration::from_millis(125);
const PROXIES_TRIED: usize = 6;
/// These are asked all at once, and by everybody who calls a dead node.
const PROXIES_ASKED_ABOUT_A_REFUSAL: usize = 3;
const DIRECT_RETRY: Duration = Duration::from_secs(5);
/// A dead node is called again and again, so the proxies are asked about it no more often than
/// this.
const REFUSAL_STANDS: Duration = Duration::from_secs(1);
/// For how long proxies that do not answer may put off the news of a death.
const REFUSAL_CHECK_LIMIT: Duration = Duration::from_millis(200);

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

/// What the connections to one node share.
#[derive(Default)]
pub struct Way {
    /// When one times out all the direct ones end, so that they need not each take as long to find
    /// out.
    pub cut_off: Notify,
    /// When one has had to go through a proxy, the direct ones that a small write waits for end.
    pub detoured: Notify,
    /// A direct connection has lost data, and no full packet has been seen to pass since.
    pub is_in_doubt: AtomicBool,
    refused_at: Mutex<Option<Instant>>,
    /// The last that got through. It is tried first, so that only one channel has to search. It
    /// is forgotten when a connection through it ends, since it may pass only greetings.
    pub proxy: Mutex<Option<NodeId>>,
}

pub struct Opened {
    pub stream: Box<dyn Stream>,
    /// How many bytes fill a packet.
    pub packet_bytes: usize,
    pub proxy: Option<NodeId>,
    pub _tuning: Tuning,
}

/// The greeting has been sent.
///
/// Once the node's machine has accepted the socket the way is open, and a slow handshake means only
/// a busy process. Detours would then multiply the handshakes just when there are too many.
pub async fn open(peers: &Peers, greeting: &Greeting, way: &Way) -> io::Result<Opened> {
    let direct = async {
        let connecting = async {
            let has_detour = || elsewhere(peers, greeting).next().is_some();
            let mut socket = connect(peers, greeting.to).await?;
            if way.is_in_doubt.load(Ordering::Relaxed)
                && sockets::slow_round_trip(&socket) < Some(EXPLAINS_A_TIMEOUT)
                && has_detour()
            {
                let test = pass_full_packets(socket, peers, greeting);
                ((), socket) = try_join(test, connect(peers, greeting.to)).await?;
            }
            way.is_in_doubt.store(false, Ordering::Relaxed);
            Ok(socket)
        };
        match connecting.await {
            Err(error) if is_unreachable(&error) => std::future::pending().await,
            opened => opened,
        }
    };
    let proxied = async {
        sleep(PROXY_AFTER).await;
        through_any(peers, greeting, way, PROXIES_TRIED, NEXT_PROXY_AFTER).await
    };
    let socket = tokio::select! {
        biased;
        socket = direct => socket,
        Some(opened) = proxied => return Ok(opened),
        () = sleep(CONNECT_LIMIT) => return Err(io::ErrorKind::TimedOut.into()),
    };
    let socket = match socket {
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
            return despite_refusal(peers, greeting, way).await.ok_or(error);
        }
        socket => socket?,
    };
    let limit =
        if greeting.channel == Channel::Heartbeats { CONNECT_LIMIT } else { HANDSHAKE_LIMIT };
    timeout(limit, shake_hands(socket, peers, greeting.to, greeting)).await?
}

/// No firewall stands inside a machine, so a refusal there is believed.
async fn despite_refusal(peers: &Peers, greeting: &Greeting, way: &Way) -> Option<Opened> {
    let stands = way.refused_at.lock().is_some_and(|at| at.elapsed() < REFUSAL_STANDS);
    if stands || !peers.are_apart(greeting.from, greeting.to) {
        return None;
    }
    let asking = through_any(peers, greeting, way, PROXIES_ASKED_ABOUT_A_REFUSAL, Duration::ZERO);
    let opened = timeout(REFUSAL_CHECK_LIMIT, asking).await.ok().flatten();
    *way.refused_at.lock() = opened.is_none().then(Instant::now);
    opened
}

/// Tries up to `count` proxies, each `gap` after the one before.
async fn through_any(
    peers: &Peers,
    greeting: &Greeting,
    way: &Way,
    count: usize,
    gap: Duration,
) -> Option<Opened> {
    let attempt = async |(nth, proxy)| {
        sleep(gap * nth).await;
        through(proxy, peers, greeting).await
    };
    let known = *way.proxy.lock();
    let proxies = proxies(peers, greeting, known).into_iter().take(count);
    let mut attempts = FuturesUnordered::from_iter((0..).zip(proxies).map(attempt));
    loop {
        if let Ok(opened) = attempts.next().await? {
            *way.proxy.lock() = opened.proxy;
            way.detoured.notify_waiters();
            return Some(opened);
        }
    }
}

/// Ends when a proxied connection is no longer needed.
pub async fn direct_way_reopens(peers: &Peers, greeting: &Greeting, way: &Way) {
    loop {
        sleep(DIRECT_RETRY).await;
        let test =
            async { pass_full_packets(connect(peers, greeting.to).await?, peers, greeting).await };
        if let Ok(Ok(())) = timeout(CONNECT_LIMIT, test).await {
            return way.is_in_doubt.store(false, Ordering::Relaxed);
        }
    }
}

/// Sends a full packet directly, and waits for the one that answers it. They go to the heartbeats'
/// thread, where no work queues.
async fn pass_full_packets(
    socket: TcpStream,
    peers: &Peers,
    greeting: &Greeting,
) -> io::Result<()> {
    let greeting = Greeting { channel: Channel::Heartbeats, ..*greeting };
    let Opened { mut stream, packet_bytes, .. } =
        shake_hands(socket, peers, greeting.to, &greeting).await?;
    frame::write_one(&mut stream, Frame::test(packet_bytes)).await?;
    FrameReader::new(stream).frame().await.map(drop)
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
    tokio::io::copy_bidirectional(&mut caller, &mut callee.stream).await.map(drop)
}

/// Nothing more is sent until the proxy says that it is through.
async fn through(proxy: NodeId, peers: &Peers, greeting: &Greeting) -> io::Result<Opened> {
    let mut opened = greet(peers, proxy, greeting).await?;
    if opened.stream.read_u8().await? != 0 {
        return Err(io::Error::other(format!("{proxy} refuses this process")));
    }
    tracing::info!(to = %greeting.to, channel = ?greeting.channel, "connected through {proxy}");
    Ok(Opened { proxy: Some(proxy), ..opened })
}

/// In the order in which to try them. A machine's nodes are cut off together, so every machine has
/// a turn before any has a second.
fn proxies(peers: &Peers, greeting: &Greeting, known: Option<NodeId>) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(elsewhere(peers, greeting));
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_key(|node| Some(*node) != known);
    let mut turns = HashMap::new();
    nodes.sort_by_cached_key(|node| {
        *turns.entry(peers.machine_of(*node)).and_modify(|turn| *turn += 1).or_insert(0_usize)
    });
    nodes
}

/// Nodes on neither end's machine. On a single machine there are none.
fn elsewhere(peers: &Peers, greeting: &Greeting) -> impl Iterator<Item = NodeId> {
    let ends = [peers.machine_of(greeting.from), peers.machine_of(greeting.to)];
    peers.addresses.keys().copied().filter(move |node| !ends.contains(&peers.machine_of(*node)))
}

fn is_unreachable(error: &io::Error) -> bool {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, PermissionDenied, TimedOut};
    matches!(error.kind(), HostUnreachable | NetworkUnreachable | PermissionDenied | TimedOut)
}

pub(super) async fn greet(peers: &Peers, node: NodeId, greeting: &Greeting) -> io::Result<Opened> {
    shake_hands(connect(peers, node).await?, peers, node, greeting).await
}

async fn connect(peers: &Peers, node: NodeId) -> io::Result<TcpStream> {
    let address = peers.addresses.get(&node).ok_or(io::ErrorKind::ConnectionRefused)?;
    let socket = TcpStream::connect(address).await?;
    if local_users::must_check(peers, &socket) {
        local_users::check_callee(&socket).map_err(|stranger| stranger.in_place_of(node))?;
    }
    Ok(socket)
}

async fn shake_hands(
    socket: TcpStream,
    peers: &Peers,
    node: NodeId,
    greeting: &Greeting,
) -> io::Result<Opened> {
    let _tuning = sockets::tune(&socket, greeting.channel.is_urgent())?;
    let packet_bytes = sockets::packet_bytes(&socket)?;
    let name = ServerName::try_from(Tls::NAME).expect("a valid name");
    let mut stream: Box<dyn Stream> = match &peers.tls {
        Some(tls) => Box::new(TlsConnector::from(tls.client.clone()).connect(name, socket).await?),
        None => Box::new(socket),
    };
    frame::write_one(&mut stream, greeting.frame(node != greeting.to)).await?;
    Ok(Opened { stream, packet_bytes, proxy: None, _tuning })
}
