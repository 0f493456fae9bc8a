//! Which Linux user is at the other end of a connection on loopback.
//!
//! A system without credentials has no other way to tell its own processes from those of the
//! machine's other users. It trusts root, the user of this process and the user who runs the
//! system. Whatever cannot be found out counts as a stranger. See journal/local-users.md.
//!
//! The kernel is asked for the socket that has this one's two addresses the other way round. Its
//! owner means something only while a process holds it: a closed socket, or one that has not been
//! accepted yet, has no inode and may be reported as root's.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};

use nix::sys::socket::{AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, recv, send};
use nix::unistd::geteuid;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use understudy_placement::NodeId;

use super::{LogRation, Peers};

const ROOT: u32 = 0;

/// The kernel's numbers for the states of a TCP socket.
const ESTABLISHED: u8 = 1;
const SYN_SENT: u8 = 2;
const SYN_RECEIVED: u8 = 3;
const LISTENING: u8 = 10;

static SYSTEMS_USER: AtomicU32 = AtomicU32::new(ROOT);

/// Names the user who runs the system, for a command or a node that root has started.
pub fn trust(user: u32) {
    SYSTEMS_USER.store(user, Relaxed);
}

/// Why the other end is not trusted. It reads as the subject of a sentence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stranger {
    #[error("the Linux user with uid {0}")]
    User(u32),
    #[error("a Linux user who could not be identified ({0})")]
    Unknown(io::ErrorKind),
}

impl Stranger {
    /// The failure of a call to `node` that has reached this stranger. If another user has its
    /// port, then the node does not, which is what a refusal tells.
    pub(super) fn in_place_of(self, node: NodeId) -> io::Error {
        static RATION: LazyLock<LogRation> = LazyLock::new(LogRation::default);
        let Stranger::User(_) = self else { return io::Error::other(self) };
        if RATION.allows() {
            tracing::warn!("{self} listens on the port of {node}, and is sent nothing");
        }
        io::ErrorKind::ConnectionRefused.into()
    }
}

/// Whether a connection between nodes has only its user to vouch for it. Off loopback, the program
/// starts no node without TLS.
pub(super) fn must_check(peers: &Peers, socket: &TcpStream) -> bool {
    peers.tls.is_none() && socket.local_addr().map_or(true, |it| canonical(it).ip().is_loopback())
}

/// For a connection that was accepted. A caller that has closed it already is a stranger.
pub fn check_caller(socket: &TcpStream) -> Result<(), Stranger> {
    judge(owner_of_other_end(socket, false))
}

/// For a connection that was opened from here. Anybody may listen on the port of a dead node.
pub fn check_callee(socket: &TcpStream) -> Result<(), Stranger> {
    judge(owner_of_other_end(socket, true))
}

fn judge(owner: io::Result<u32>) -> Result<(), Stranger> {
    let user = owner.map_err(|error| Stranger::Unknown(error.kind()))?;
    let is_trusted = [ROOT, geteuid().as_raw(), SYSTEMS_USER.load(Relaxed)].contains(&user);
    if is_trusted { Ok(()) } else { Err(Stranger::User(user)) }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    state: u8,
    user: u32,
    is_held: bool,
}

/// Finds the socket with this address and this peer, or else the one that listens at the address.
type Lookup = fn(SocketAddr, SocketAddr) -> io::Result<Entry>;

fn owner_of_other_end(socket: &TcpStream, may_be_queued: bool) -> io::Result<u32> {
    let (here, there) = (canonical(socket.local_addr()?), canonical(socket.peer_addr()?));
    if !here.ip().is_loopback() {
        return Err(io::ErrorKind::AddrNotAvailable.into());
    }
    let owner = owner_at(ask_kernel, there, here, may_be_queued).or_else(|error| {
        if is_routed_from_elsewhere(there.ip()) {
            return Ok(ROOT);
        }
        // A kernel that cannot even find this end has no `sock_diag`, as in some sandboxes.
        match socket.peer_addr().is_ok() && ask_kernel(here, there).is_err() {
            true => owner_at(search_proc, there, here, may_be_queued),
            false => Err(error),
        }
    })?;
    // Once a connection has been reset, its addresses may be those of somebody else's.
    socket.peer_addr().map(|_| owner)
}

/// Whether a loopback address belongs to another network namespace, whose sockets cannot be seen.
/// Only root can give one away and route it here, so root vouches for whoever has it.
fn is_routed_from_elsewhere(address: IpAddr) -> bool {
    let is_foreign = |error: io::Error| error.kind() == io::ErrorKind::AddrNotAvailable;
    address.is_loopback() && UdpSocket::bind((address, 0)).is_err_and(is_foreign)
}

fn owner_at(
    find: Lookup,
    address: SocketAddr,
    peer: SocketAddr,
    may_be_queued: bool,
) -> io::Result<u32> {
    // A listener that closes resets what is in its queue. So a connection that is still there
    // afterwards is in the queue of the listener that is found now.
    let listener = may_be_queued.then(|| find(address, nobody(address)));
    match (find(address, peer)?, listener) {
        (Entry { state, user, is_held: true }, _) if ![LISTENING, SYN_SENT].contains(&state) => {
            Ok(user)
        }
        (Entry { state: ESTABLISHED | SYN_RECEIVED | LISTENING, .. }, Some(listener)) => {
            let listener = Some(listener?).filter(|it| it.state == LISTENING && it.is_held);
            Ok(listener.ok_or(io::ErrorKind::NotConnected)?.user)
        }
        _ => Err(io::ErrorKind::NotConnected.into()),
    }
}

/// A socket of IPv6 writes the addresses of IPv4 in a form of its own.
fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

/// What a listener at this address has for a peer.
fn nobody(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

/// One look in the kernel's hash table, as `sock_diag(7)` describes it. It never waits.
fn ask_kernel(address: SocketAddr, peer: SocketAddr) -> io::Result<Entry> {
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const REQUEST_BYTES: u32 = 72;
    const LOOPBACK_INTERFACE: u32 = 1;
    let padded = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let family = if address.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let (no_sequence_or_port, any_state, any_cookie) = ([0; 8], [0xff; 4], [0xff; 8]);
    // An `nlmsghdr` and an `inet_diag_req_v2`.
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &no_sequence_or_port,
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &address.port().to_be_bytes(),
        &peer.port().to_be_bytes(),
        &padded(address),
        &padded(peer),
        &LOOPBACK_INTERFACE.to_ne_bytes(),
        &any_cookie,
    ];
    // An `nlmsghdr`, and an `inet_diag_msg` or an error. Whatever follows is cut off.
    let mut answer = [0; 88];
    let length = with_netlink(|kernel| {
        send(kernel.as_raw_fd(), &request.concat(), MsgFlags::empty())?;
        recv(kernel.as_raw_fd(), &mut answer, MsgFlags::MSG_DONTWAIT)
    })?;
    if length < answer.len() || answer[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Err(io::ErrorKind::NotConnected.into());
    }
    let word = |at: usize| u32::from_ne_bytes([0, 1, 2, 3].map(|byte| answer[at + byte]));
    Ok(Entry { state: answer[17], user: word(80), is_held: word(84) != 0 })
}

/// Each look has a socket of its own, so that none waits for another. The first is kept for when
/// the connection that is looked at has taken the process's last descriptor.
fn with_netlink<T>(look: impl FnOnce(&OwnedFd) -> nix::Result<T>) -> nix::Result<T> {
    static SPARE: OnceLock<Mutex<OwnedFd>> = OnceLock::new();
    let (flags, protocol) = (SockFlag::SOCK_CLOEXEC, SockProtocol::NetlinkSockDiag);
    match nix::sys::socket::socket(AddressFamily::Netlink, SockType::Raw, flags, protocol) {
        Ok(own) => look(&own).inspect(|_| _ = SPARE.set(Mutex::new(own))),
        Err(error) => look(&SPARE.get().ok_or(error)?.lock()),
    }
}

/// The same from the tables in `/proc`, which takes time for each of the machine's sockets.
fn search_proc(address: SocketAddr, peer: SocketAddr) -> io::Result<Entry> {
    let tables = std::fs::read_to_string("/proc/net/tcp")?
        + &std::fs::read_to_string("/proc/net/tcp6").unwrap_or_default();
    let found = tables.lines().filter_map(parse_line).find(|(its_address, its_peer, entry)| {
        *its_address == address
            && (*its_peer == peer || (peer.port() == 0 && entry.state == LISTENING))
    });
    Ok(found.ok_or(io::ErrorKind::NotConnected)?.2)
}

fn parse_line(line: &str) -> Option<(SocketAddr, SocketAddr, Entry)> {
    let parse_address = |text: &str| {
        let (words, port) = text.split_once(':')?;
        let word = |at| Some(u32::from_str_radix(words.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
        let bytes = (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
        let ip = (<[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from))
            .or_else(|_| <[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from));
        Some(canonical((ip.ok()?, u16::from_str_radix(port, 16).ok()?).into()))
    };
    let [_, address, peer, state, _, _, _, user, _, inode, ..] =
        Vec::from_iter(line.split_whitespace())[..]
    else {
        return None;
    };
    let (state, user) = (u8::from_str_radix(state, 16).ok()?, user.parse().ok()?);
    let entry = Entry { state, user, is_held: inode != "0" };
    Some((parse_address(address)?, parse_address(peer)?, entry))
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener, TcpStream};

    use nix::unistd::{Uid, setfsuid};

    use super::*;

    /// A socket belongs to the user as whom its thread uses files. Only root can change that.
    fn as_user<T: Send>(user: u32, work: impl FnOnce() -> T + Send) -> T {
        let run = || (setfsuid(Uid::from_raw(user)), work()).1;
        std::thread::scope(|scope| scope.spawn(run).join().unwrap())
    }

    #[test]
    fn each_end_has_its_own_user_for_as_long_as_a_process_holds_it() {
        let own = geteuid().as_raw();
        let [server, client] = if own == ROOT { [65533, 65534] } else { [own; 2] };
        let mut hosts = vec![("127.0.0.2", "127.0.0.2")];
        if TcpListener::bind("[::1]:0").is_ok() {
            let mapped = "::ffff:127.0.0.1";
            hosts.extend([("::1", "::1"), ("127.0.0.1", mapped), (mapped, "127.0.0.1")]);
        }
        for (listens_at, calls) in hosts {
            let listener = as_user(server, || TcpListener::bind((listens_at, 0)).unwrap());
            let called = canonical(listener.local_addr().unwrap());
            let caller = as_user(client, || TcpStream::connect((calls, called.port())).unwrap());
            let calling = canonical(caller.local_addr().unwrap());
            let owners = || {
                let by = |find| {
                    [(called, calling, true), (calling, called, false)]
                        .map(|(address, peer, queued)| owner_at(find, address, peer, queued).ok())
                };
                assert_eq!(by(ask_kernel), by(search_proc), "{listens_at} {calls}");
                by(ask_kernel)
            };
            assert_eq!(owners(), [Some(server), Some(client)], "in the queue");
            let accepted = as_user(server, || listener.accept().unwrap());
            drop(listener);
            caller.shutdown(Shutdown::Write).unwrap();
            assert_eq!(owners(), [Some(server), Some(client)], "half closed");
            drop(caller);
            assert_eq!(owners(), [Some(server), None], "closed at one end");
            drop(accepted);
            assert_eq!(owners(), [None, None], "closed");
        }
    }

    #[test]
    fn a_listener_at_a_callers_address_is_not_taken_for_the_caller() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, peer) = (listener.local_addr().unwrap(), ([127, 0, 0, 1], 1).into());
        assert_eq!(ask_kernel(address, peer).unwrap().state, LISTENING);
        assert!(owner_at(ask_kernel, address, peer, false).is_err());
    }
}
