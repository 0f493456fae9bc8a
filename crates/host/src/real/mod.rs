//! The host on a real machine: files, TCP and threads.

mod bulk_cpus;
mod connection;
pub mod core_leases;
mod directory;
mod disk_calls;
mod format_mark;
mod frame;
mod listener;
pub mod local_users;
mod log_ration;
mod movable;
mod network;
mod other_release;
mod outbox;
mod pool;
mod priority;
pub mod privacy;
mod proxy;
mod sockets;
mod thread_table;
mod threads;
mod way;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::sys::socket::{Backlog, listen};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use understudy_placement::NodeId;

pub use format_mark::{awaits_upgrade, format_of};
pub use frame::exercise_frames;
pub use log_ration::LogRation;
pub use network::{AddressBook, Peers, Tls};
pub use other_release::refusal_as_other_release;
pub use pool::{ConnectionPool, Slot};
pub use priority::Priority;
pub use thread_table::ThreadKind;

use crate::Host;
use crate::codec::DecodeError;
use directory::Directory;
use network::TcpNetwork;
pub use threads::PANIC_STATUS;
use threads::Threads;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the directory {} is in use by another process", .0.display())]
    DirectoryInUse(PathBuf),
    #[error("cannot use the directory {}: {source}", path.display())]
    Directory { path: PathBuf, source: io::Error },
    #[error("the directory {} was {source}", path.display())]
    Format { path: PathBuf, source: DecodeError },
    #[error("{node} cannot listen on {address}: {source}")]
    Listen { node: NodeId, address: String, source: io::Error },
    #[error("cannot start threads: {0}")]
    Threads(io::Error),
}

/// The host of a node that owns `directory` and listens on `address`. Its tasks run on the caller's
/// runtime.
pub async fn open(
    node: NodeId,
    directory: &Path,
    address: &str,
    peers: impl Into<AddressBook>,
) -> Result<Host, OpenError> {
    open_divided(node, directory, address, peers, Handle::current()).await
}

/// Like [`open`], but queries come and go on another runtime. If that is not the caller's, large
/// messages get a thread too. The caller's then serves only commits, and so may wait for the log's
/// syncs itself.
pub async fn open_divided(
    node: NodeId,
    directory: &Path,
    address: &str,
    peers: impl Into<AddressBook>,
    streams: Handle,
) -> Result<Host, OpenError> {
    let mut disk = Directory::claim(directory)?;
    let is_divided = streams.id() != Handle::current().id();
    disk.may_sync_in_place = is_divided;
    let socket = TcpListener::bind(address).await.and_then(TcpListener::into_std);
    let cannot_listen = |source| OpenError::Listen { node, address: address.to_owned(), source };
    let socket = socket.map_err(cannot_listen)?;
    // Every worker may call at the same moment, and one that finds the queue full takes this node
    // to be cut off.
    listen(&socket, Backlog::MAXALLOWABLE).map_err(|error| cannot_listen(error.into()))?;
    let book: AddressBook = peers.into();
    let threads = Threads::start(node, book.peers().nodes_beside(node), is_divided)?;
    let network = TcpNetwork::new(node, book, threads.runtimes(streams));
    // The first ping to a worker often comes just when it is busy. The others have too many callers
    // for one thread.
    let acceptor = if matches!(node, NodeId::Worker(_)) {
        threads.heartbeats().clone()
    } else {
        Handle::current()
    };
    let socket = {
        let _registers_there = acceptor.enter();
        TcpListener::from_std(socket).map_err(cannot_listen)?
    };
    acceptor.spawn(listener::accept_all(socket, network.clone()));
    Ok(Host::new(node, Arc::new(disk), network, Arc::new(threads), rand::random()))
}

/// The host of a command that calls nodes from outside. It listens nowhere and claims no directory.
pub fn operator(directory: &Path, peers: impl Into<AddressBook>) -> Result<Host, OpenError> {
    Ok(operator_with_network(directory, peers.into())?.0)
}

/// Like [`operator`], but other commands can call it at `socket`, until the future is dropped.
pub fn listening_operator(
    directory: &Path,
    peers: Peers,
    socket: TcpListener,
) -> Result<(Host, impl Future<Output = ()> + use<>), OpenError> {
    let (host, network) = operator_with_network(directory, peers.into())?;
    Ok((host, listener::accept_all(socket, network)))
}

fn operator_with_network(
    directory: &Path,
    book: AddressBook,
) -> Result<(Host, Arc<TcpNetwork>), OpenError> {
    let (node, disk) = (NodeId::Operator, Arc::new(Directory::unclaimed(directory)));
    let threads = Threads::start(node, 1, false)?;
    let network = TcpNetwork::new(node, book, threads.runtimes(Handle::current()));
    Ok((Host::new(node, disk, network.clone(), Arc::new(threads), rand::random()), network))
}

/// A directory by itself, for tests and benchmarks of code that needs nothing else from a host.
pub fn disk(directory: &Path) -> Arc<dyn crate::Disk> {
    Arc::new(Directory::unclaimed(directory))
}
