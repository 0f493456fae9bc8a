//! The host on a real machine: files, TCP and threads.

mod answering;
mod bulk_cpus;
mod circuit;
mod connection;
pub mod core_leases;
mod directory;
mod disk_calls;
mod disk_gate;
mod format_mark;
mod frame;
pub mod home_core;
mod life;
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
mod process;
mod proxy;
mod riding_acks;
mod roll_call;
mod scouts;
mod shedding;
mod sockets;
mod speedometer;
mod switchboard;
mod thread_table;
mod threads;
mod way;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::net::TcpListener;
use understudy_placement::NodeId;

pub use format_mark::{awaits_upgrade, format_of};
pub use frame::exercise_frames;
pub use life::{Life, LifeId, PANIC_STATUS};
pub use log_ration::LogRation;
pub use network::{AddressBook, CurrentTls, Peers, Tls};
pub use other_release::refusal_as_other_release;
pub use pool::{ConnectionPool, Slot};
pub use priority::Priority;
pub use process::Process;
pub use thread_table::ThreadKind;
pub use threads::Carriers;

use crate::Host;
use crate::codec::DecodeError;
use directory::Directory;
use network::TcpNetwork;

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

/// The host of a node that is alone in its process, owns `directory` and listens on `address`. Its
/// tasks and its messages are on the caller's runtime.
pub async fn open(
    node: NodeId,
    directory: &Path,
    address: &str,
    peers: impl Into<AddressBook>,
) -> Result<Host, OpenError> {
    let process = Process::start(peers.into(), Carriers::Undivided)?;
    process.open(&Life::of_whole_process(node), directory, address).await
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
    let life = Life::of_whole_process(NodeId::Operator);
    Process::of_operator(book)?.host(life, Directory::unclaimed(directory), "")
}

/// A directory by itself, for tests and benchmarks of code that needs nothing else from a host.
pub fn disk(directory: &Path) -> Arc<dyn crate::Disk> {
    Arc::new(Directory::unclaimed(directory))
}
