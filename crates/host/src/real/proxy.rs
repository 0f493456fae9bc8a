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
//!
//! A congested path looks much like a broken one, and every test and every proxy adds to its load.
//! So they are rationed for the whole [path](super::way).

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use understudy_placement::NodeId;

use super::frame::{self, Frame, FrameReader, Greeting, Purpose};
use super::outbox::Sink;
use super::riding_acks::RidingAcks;
use super::sockets::{self, Tuning};
use super::way::{DIRECT_RETRY, PROXIES_ASKED_ABOUT_A_REFUSAL, PROXIES_TRIED, Way};
use super::{Peers, Tls, local_users};
use crate::network::Channel;

const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Round trips of this length explain why a connection has timed out, and leave no time to test the
/// next one within `CONNECT_LIMIT`.
const EXPLAINS_A_TIMEOUT: Duration = Duration::from_millis(750);
const PROXY_AFTER: Duration = Duration::from_millis(250);
const NEXT_PROXY_AFTER: Duration = Duration::from_millis(125);
/// A connection that is [one of many](Greeting::is_one_of_many) tries fewer, and more slowly.
const PROXIES_TRIED_BY_MANY: u32 = 2;
const NEXT_PROXY_OF_MANY_AFTER: Duration = Duration::from_millis(750);
/// It also gives a test of the path this much longer, since all the others' tests may be ahead.
const TEST_OF_MANY_LIMIT: Duration = Duration::from_millis(1_500);
/// A later turn to seek a proxy could come after its attempt has run out of time.
const LAST_TURN: Duration = Duration::from_secs(1);
/// How often a connection looks whether another has tested the path for it.
const TEST_WAIT: Duration = Duration::from_millis(20);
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
        (Box::new(source), Box::new(RidingAcks::new(sink)))
    }
}

impl Stream for tokio_rustls::client::TlsStream<RidingAcks<TcpStream>> {
    fn into_halves(self: Box<Self>) -> (Source, Sink) {
        let (source, sink) = tokio::io::split(self);
        (Box::new(source), Box::new(sink))
    }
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
    way.until_opening_is_due().await;
    let is_accepted = AtomicBool::new(false);
    let direct = async {
        let connecting = async {
            let socket = connect(peers, greeting.to).await?;
            is_accepted.store(true, Ordering::Relaxed);
            test_if_in_doubt(socket, peers, greeting, way).await
        };
        match connecting.await {
            Err(error) if is_unreachable(&error) => std::future::pending().await,
            opened => opened,
        }
    };
    let proxied = async {
        until_detour_is_due(greeting, way).await;
        if greeting.is_one_of_many() && is_accepted.load(Ordering::Relaxed) {
            sleep(TEST_OF_MANY_LIMIT).await;
        }
        tokio::select! {
            biased;
            opened = through_known(peers, greeting, way) => opened,
            Some(opened) = search(peers, greeting, way) => opened,
        }
    };
    let socket = tokio::select! {
        biased;
        socket = direct => socket,
        opened = proxied => return Ok(opened),
        () = sleep(CONNECT_LIMIT) => {
            way.has_failed_to_open.store(true, Ordering::Relaxed);
            return Err(io::ErrorKind::TimedOut.into());
        }
    };
    let socket = match socket {
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
            return despite_refusal(peers, greeting, way).await.ok_or(error);
        }
        Ok(Direct::Tested(opened)) => return Ok(opened),
        Ok(Direct::Unused(socket)) => socket,
        Err(error) => return Err(error),
    };
    let limit =
        if greeting.channel == Channel::Heartbeats { CONNECT_LIMIT } else { HANDSHAKE_LIMIT };
    let opened = timeout(limit, shake_hands(socket, peers, greeting, Purpose::Answer)).await;
    opened.unwrap_or_else(|elapsed| Err(elapsed.into())).inspect_err(|error| {
        if error.kind() == io::ErrorKind::TimedOut {
            way.put_off_openings();
        }
    })
}

enum Direct {
    Unused(TcpStream),
    Tested(Opened),
}

async fn test_if_in_doubt(
    socket: TcpStream,
    peers: &Peers,
    greeting: &Greeting,
    way: &Way,
) -> io::Result<Direct> {
    if way.is_in_doubt()
        && sockets::slow_round_trip(&socket) < Some(EXPLAINS_A_TIMEOUT)
        && elsewhere(peers, greeting).next().is_some()
    {
        while way.is_in_doubt() {
            if way.path.take_full_packet_turn(Duration::ZERO) {
                let opened = pass_full_packets(socket, peers, greeting, way).await?;
                way.note_direct_connection();
                return Ok(Direct::Tested(opened));
            }
            sleep(TEST_WAIT).await;
        }
    }
    way.note_direct_connection();
    Ok(Direct::Unused(socket))
}

/// While the path carries data it is only slow, unless it has already failed this node's calls.
///
/// Workers take turns. If they are too many for one attempt, the direct way must first fail one.
async fn until_detour_is_due(greeting: &Greeting, way: &Way) {
    if greeting.is_one_of_many() {
        let all_turns = way.path.share * PROXIES_TRIED;
        if all_turns > LAST_TURN && !way.has_failed_to_open.load(Ordering::Relaxed) {
            std::future::pending::<()>().await;
        }
        sleep(all_turns.min(LAST_TURN).mul_f32(rand::random())).await;
    }
    loop {
        let frames = way.path.direct_frames();
        sleep(PROXY_AFTER).await;
        let has_failed = way.is_in_doubt() || way.has_failed_to_open.load(Ordering::Relaxed);
        if has_failed || way.path.direct_frames() == frames {
            return;
        }
    }
}

/// Tries the path's proxy, and each that another connection finds for it meanwhile.
async fn through_known(peers: &Peers, greeting: &Greeting, way: &Way) -> Opened {
    let mut known = way.path.proxy.subscribe();
    loop {
        let proxy = *known.borrow_and_update();
        if let Some(proxy) = proxy
            && let Ok(opened) = through(proxy, peers, greeting, way).await
        {
            return opened;
        }
        _ = known.changed().await;
    }
}

/// A search that is dropped counts as one that failed, since it has cost as much.
async fn search(peers: &Peers, greeting: &Greeting, way: &Way) -> Option<Opened> {
    let mut searches = way.path.search.lock().await;
    let is_known = way.path.proxy.borrow().is_some();
    let head_start = if is_known { NEXT_PROXY_AFTER } else { Duration::ZERO };
    sleep(searches.remaining().max(head_start)).await;
    searches.defer();
    let (count, gap) = match greeting.is_one_of_many() {
        true => (PROXIES_TRIED_BY_MANY, NEXT_PROXY_OF_MANY_AFTER),
        false => (PROXIES_TRIED, NEXT_PROXY_AFTER),
    };
    let opened = through_any(peers, greeting, way, None, count, gap).await?;
    searches.reset();
    Some(opened)
}

/// No firewall stands inside a machine, so a refusal there is believed.
async fn despite_refusal(peers: &Peers, greeting: &Greeting, way: &Way) -> Option<Opened> {
    let stands = !way.refusals.lock().remaining().is_zero();
    if stands || !peers.are_apart(greeting.from, greeting.to) {
        return None;
    }
    let (known, count) = (*way.path.proxy.borrow(), PROXIES_ASKED_ABOUT_A_REFUSAL);
    let asking = through_any(peers, greeting, way, known, count, Duration::ZERO);
    let opened = timeout(REFUSAL_CHECK_LIMIT, asking).await.ok().flatten();
    match opened {
        Some(_) => way.refusals.lock().reset(),
        None => _ = way.refusals.lock().take_turn(),
    }
    opened
}

/// Tries up to `count` proxies, each `gap` after the one before.
async fn through_any(
    peers: &Peers,
    greeting: &Greeting,
    way: &Way,
    first: Option<NodeId>,
    count: u32,
    gap: Duration,
) -> Option<Opened> {
    let attempt = async |(nth, proxy)| {
        sleep(gap * nth).await;
        through(proxy, peers, greeting, way).await
    };
    let proxies = (0..count).zip(proxies(peers, greeting, first));
    let mut attempts = FuturesUnordered::from_iter(proxies.map(attempt));
    loop {
        if let Ok(opened) = attempts.next().await? {
            way.path.proxy.send_replace(opened.proxy);
            return Some(opened);
        }
    }
}

/// Ends when a proxied connection is no longer needed. One of a path's detours tests it for all.
pub async fn direct_way_reopens(peers: &Peers, greeting: &Greeting, way: &Way) {
    loop {
        let began = Instant::now();
        sleep(DIRECT_RETRY).await;
        let has_passed = way.path.has_passed_full_packet_since(began);
        if !has_passed && !way.path.direct_retries.lock().take_turn() {
            continue;
        }
        // A firewall may still keep this one node's port closed.
        let test = async {
            let socket = connect(peers, greeting.to).await?;
            if !has_passed {
                pass_full_packets(socket, peers, greeting, way).await?;
            }
            io::Result::Ok(())
        };
        if let Ok(Ok(())) = timeout(CONNECT_LIMIT, test).await {
            return way.note_direct_connection();
        }
    }
}

/// Sends a full packet directly, and waits for the one that answers it.
async fn pass_full_packets(
    socket: TcpStream,
    peers: &Peers,
    greeting: &Greeting,
    way: &Way,
) -> io::Result<Opened> {
    let mut opened = shake_hands(socket, peers, greeting, Purpose::Echo).await?;
    frame::write_one(&mut opened.stream, Frame::test(opened.packet_bytes)).await?;
    // Nothing else comes before the first call, so the reader keeps no bytes.
    FrameReader::new(&mut opened.stream).frame().await?;
    way.path.note_echo(true);
    Ok(opened)
}

/// On a proxy, for a caller whose greeting is for another node.
pub async fn forward(
    mut caller: impl AsyncRead + AsyncWrite + Unpin,
    peers: &Peers,
    greeting: &Greeting,
) -> io::Result<()> {
    let mut callee = tokio::select! {
        // The caller has found another way, or given up. The callee is spared a handshake.
        _ = caller.read_u8() => return Ok(()),
        opened = timeout(CONNECT_LIMIT, greet(peers, greeting.to, greeting)) => opened??,
    };
    caller.write_u8(0).await?;
    caller.flush().await?;
    tokio::io::copy_bidirectional(&mut caller, &mut callee.stream).await.map(drop)
}

/// Nothing more is sent until the proxy says that it is through.
async fn through(
    proxy: NodeId,
    peers: &Peers,
    greeting: &Greeting,
    way: &Way,
) -> io::Result<Opened> {
    let mut opened = greet(peers, proxy, greeting).await?;
    if opened.stream.read_u8().await? != 0 {
        return Err(io::Error::other(format!("{proxy} refuses this process")));
    }
    tracing::info!(to = %greeting.to, channel = ?greeting.channel, "connected through {proxy}");
    way.detoured.notify_waiters();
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
    let purpose = if node == greeting.to { Purpose::Answer } else { Purpose::Relay };
    shake_hands(connect(peers, node).await?, peers, greeting, purpose).await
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
    greeting: &Greeting,
    purpose: Purpose,
) -> io::Result<Opened> {
    let _tuning = sockets::tune(&socket, greeting.channel.is_urgent())?;
    let packet_bytes = sockets::packet_bytes(&socket)?;
    let name = ServerName::try_from(Tls::NAME).expect("a valid name");
    let mut stream: Box<dyn Stream> = match &peers.tls {
        Some(tls) => {
            let connector = TlsConnector::from(tls().client);
            Box::new(connector.connect(name, RidingAcks::new(socket)).await?)
        }
        None => Box::new(socket),
    };
    frame::write_one(&mut stream, greeting.frame(purpose)).await?;
    Ok(Opened { stream, packet_bytes, proxy: None, _tuning })
}
