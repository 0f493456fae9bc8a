//! Accepting connections at a node's address, and deciding whether their callers may be answered.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use tokio::io::{AsyncWrite, ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;
use understudy_placement::NodeId;

use super::Peers;
use super::frame::{self, Frame, FrameReader, NO_CALL, Purpose, Status, UNREADABLE_GREETING};
use super::local_users::{self, Stranger};
use super::log_ration::LogRation;
use super::movable::Movable;
use super::network::TcpNetwork;
use super::pool::ConnectionPool;
use super::{answering, proxy, sockets};

const GREETING_LIMIT: Duration = Duration::from_secs(10);
/// A caller that is turned away calls again as soon as the connection ends, and would fill both
/// logs.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

/// Each of the two pools of callers who have not greeted may have one in this many of the files
/// that the process may open. A node that cannot open a file of its own halts.
const FILES_PER_STRANGER: u64 = 8;
const MAX_STRANGERS: u64 = 16 << 10;
/// A node's takes under 3 KiB. The library would hold 64 KiB for each of those strangers.
const MAX_HANDSHAKE_BYTES: usize = 12 << 10;

/// The callers who have yet to greet, at any of a process's addresses.
#[derive(Clone)]
pub struct Strangers {
    /// These have a pool of their own, so that no number of them displaces a handshake that has
    /// begun.
    silent: ConnectionPool,
    greeting: ConnectionPool,
    ration: Arc<LogRation>,
}

impl Default for Strangers {
    fn default() -> Strangers {
        Strangers {
            silent: ConnectionPool::new("to this node that have sent nothing", 1),
            greeting: ConnectionPool::new("to this node that have not greeted", 1),
            ration: Arc::default(),
        }
    }
}

pub async fn accept_all(listener: TcpListener, network: Arc<TcpNetwork>) {
    let Strangers { silent, greeting, ration } = network.switchboard.strangers.clone();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                silent.evict_half();
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        // An operator may change the limit of a running process.
        let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
        for pool in [&silent, &greeting] {
            pool.resize((files / FILES_PER_STRANGER).min(MAX_STRANGERS) as usize);
        }
        let (mut slot, greeting, network, ration) =
            (silent.enter(address.ip()), greeting.clone(), network.clone(), ration.clone());
        tokio::spawn(async move {
            let mut first_byte = [0];
            tokio::select! {
                biased;
                _ = socket.peek(&mut first_byte) => drop(slot),
                () = slot.evicted() => return,
                () = sleep(GREETING_LIMIT) => return,
            }
            if let Err(error) = answer(socket, address.ip(), &greeting, network).await
                && error.kind() == io::ErrorKind::InvalidData
                && ration.allows()
            {
                tracing::warn!(%address, %error, "closed a connection");
            }
        });
        // Those that were evicted must get to close their sockets before many more are opened.
        tokio::task::yield_now().await;
    }
}

/// A caller that has greeted this node as one of its system.
struct Admitted {
    requests: FrameReader<ReadHalf<Stream>>,
    sink: WriteHalf<Stream>,
    greeting: frame::Greeting,
}

type Stream = Either<Box<TlsStream<Movable>>, Movable>;

async fn admit(socket: TcpStream, network: &TcpNetwork, peers: &Peers) -> io::Result<Admitted> {
    if local_users::must_check(peers, &socket)
        && let Err(stranger) = local_users::check_caller(&socket)
    {
        // Nobody is there to be told, as after a mere test of the port.
        if stranger == Stranger::Unknown(io::ErrorKind::NotConnected) {
            return Err(io::Error::other(stranger));
        }
        let reason = format!("{stranger} called, but only root and the system's own user may");
        return turn_away(socket, reason).await;
    }
    let mut socket = Movable::new(socket);
    let stream = match &peers.tls {
        Some(tls) => {
            socket.readable_bytes = Some(MAX_HANDSHAKE_BYTES);
            let accepting = TlsAcceptor::from(tls().server).accept(socket);
            let mut secured = timeout(GREETING_LIMIT, accepting).await??;
            secured.get_mut().0.readable_bytes = None;
            Either::Left(Box::new(secured))
        }
        None => Either::Right(socket),
    };
    let (source, mut sink) = tokio::io::split(stream);
    let mut requests = FrameReader::new(source);
    let (greeting, purpose) = timeout(GREETING_LIMIT, requests.greeting()).await??;
    let to_relay = purpose == Purpose::Relay;
    let greeting = match greeting {
        Ok(greeting) => greeting,
        Err(error) => return turn_away(sink, format!("{UNREADABLE_GREETING}{error}")).await,
    };
    let frame::Greeting { from, to, .. } = greeting;
    if network.is_of_other_system(&greeting) {
        return turn_away(sink, format!("{from} belongs to another system")).await;
    } else if (from, to, to_relay) == (NodeId::Operator, NodeId::Operator, false) {
        // A command that has only an address calls whichever node is there by its own name.
        return Ok(Admitted {
            requests,
            sink,
            greeting: frame::Greeting { to: network.node, ..greeting },
        });
    } else if network.node == NodeId::Operator {
        // A command that listens where a node once did is as good as no process to that node's
        // callers, who have merely yet to hear of its move.
        return Err(io::ErrorKind::ConnectionRefused.into());
    } else if (to == network.node) == to_relay {
        return turn_away(sink, format!("{from} wanted {to}, and this is {}", network.node)).await;
    } else if greeting.seat != peers.seat_of(from) {
        // Were a machine that has been replaced to come back, the council would have two members
        // with one vote.
        return turn_away(sink, format!("the topology has {from} at another address")).await;
    }
    // Here no work queues that the handshake has not waited for too.
    if purpose == Purpose::Echo {
        let bytes = timeout(GREETING_LIMIT, requests.test()).await??;
        frame::write_one(&mut sink, Frame::test(bytes)).await?;
    }
    Ok(Admitted { requests, sink, greeting })
}

async fn answer(
    socket: TcpStream,
    address: IpAddr,
    strangers: &ConnectionPool,
    network: Arc<TcpNetwork>,
) -> io::Result<()> {
    let switchboard = network.switchboard.clone();
    let (mut slot, peers) = (strangers.enter(address), switchboard.book.peers());
    let _tuning = sockets::tune(&socket, false)?;
    let Admitted { requests, sink, greeting } = tokio::select! {
        biased;
        admitted = admit(socket, &network, &peers) => admitted?,
        () = slot.evicted() => return Ok(()),
    };
    drop(slot);
    let _counted = switchboard.incoming.clone();
    let (runtime, node) = (switchboard.runtimes.of(greeting.channel).clone(), network.node);
    // The connection is the process's from here on, and may outlive this node.
    drop(network);
    if greeting.to != node {
        let caller = requests.into_source().unsplit(sink);
        return runtime
            .spawn(async move { proxy::forward(caller, &peers, &greeting).await })
            .await?;
    }
    let caller = switchboard.book.destination_in(&peers, greeting.from);
    let serving = async move {
        answering::serve((requests, Box::new(sink)), (greeting, caller), &switchboard).await
    };
    AbortOnDropHandle::new(runtime.spawn(serving)).await?
}

async fn turn_away(mut sink: impl AsyncWrite + Unpin, reason: String) -> io::Result<Admitted> {
    let refusal = Frame { call: NO_CALL, status: Status::Unwelcome, body: reason.clone().into() };
    frame::write_one(&mut sink, refusal).await?;
    sleep(REFUSAL_PAUSE).await;
    Err(io::Error::new(io::ErrorKind::InvalidData, reason))
}
