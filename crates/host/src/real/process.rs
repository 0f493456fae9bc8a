//! What the nodes of one process have in common: connections, the threads that carry them, and
//! what they have found out about other nodes. Most processes have one node.

use std::path::Path;
use std::sync::Arc;

use nix::sys::socket::{Backlog, listen};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::Instant;
use understudy_placement::NodeId;

use super::bulk_cpus::BulkCpuSet;
use super::directory::Directory;
use super::network::TcpNetwork;
use super::speedometer::Speedometer;
use super::switchboard::Switchboard;
use super::threads::{Carriers, ProcessThreads, Threads};
use super::{AddressBook, Life, OpenError, listener};
use crate::in_step::Beat;
use crate::liveness::Watches;
use crate::network::Channel;
use crate::self_check::SelfCheck;
use crate::{Host, Service};

/// Its threads last for as long as it does, or any of its hosts.
pub struct Process {
    threads: Arc<ProcessThreads>,
    switchboard: Arc<Switchboard>,
    bulk_cpus: Arc<BulkCpuSet>,
    watches: Watches,
    self_check: SelfCheck,
    beat: Arc<Beat>,
    bulk_step_at: Arc<Mutex<Option<Instant>>>,
    speedometer: Arc<Speedometer>,
    /// Whether a node's own runtime serves only its commits.
    is_divided: bool,
}

impl Process {
    pub fn start(book: AddressBook, carriers: Carriers) -> Result<Process, OpenError> {
        Process::with(book, &carriers, true)
    }

    /// That of a command, which has nothing to keep apart from its heartbeats.
    pub(super) fn of_operator(book: AddressBook) -> Result<Process, OpenError> {
        Process::with(book, &Carriers::Undivided, false)
    }

    fn with(
        book: AddressBook,
        carriers: &Carriers,
        has_heartbeats: bool,
    ) -> Result<Process, OpenError> {
        let threads = Arc::new(ProcessThreads::start(carriers, has_heartbeats)?);
        let is_shared = matches!(carriers, Carriers::Shared { .. });
        let switchboard = Switchboard::new(book, threads.handles.clone(), is_shared);
        let is_divided = !matches!(carriers, Carriers::Undivided);
        let (bulk_cpus, (watches, self_check)) = (Arc::new(BulkCpuSet::new()), Default::default());
        let beat = Arc::new(Beat { origin: is_shared.then(Instant::now), ..Beat::default() });
        let speedometer = Speedometer::new(threads.handles.of(Channel::Heartbeats).clone());
        Ok(Process {
            threads,
            switchboard,
            bulk_cpus,
            watches,
            self_check,
            beat,
            bulk_step_at: Arc::default(),
            speedometer,
            is_divided,
        })
    }

    /// The host of a node that owns `directory` and listens on `address`, until its `life` ends.
    /// Its tasks run on the caller's runtime. In a shared process that must have just one thread.
    pub async fn open(
        &self,
        life: &Life,
        directory: &Path,
        address: &str,
    ) -> Result<Host, OpenError> {
        let node = life.node();
        let mut disk = Directory::claim(directory, life.clone(), self.switchboard.is_shared)?;
        disk.may_sync_in_place = self.is_divided;
        let socket = TcpListener::bind(address).await.and_then(TcpListener::into_std);
        let cannot_listen = |source| OpenError::Listen { node, address: address.into(), source };
        let socket = socket.map_err(cannot_listen)?;
        // Every worker may call at the same moment, and one that finds the queue full takes this
        // node to be cut off.
        listen(&socket, Backlog::MAXALLOWABLE).map_err(|error| cannot_listen(error.into()))?;
        // The first ping to a worker often comes just when it is busy. The others have too many
        // callers for one thread.
        let acceptor = match node {
            NodeId::Worker(_) => self.threads.handles.of(Channel::Heartbeats).clone(),
            _ => Handle::current(),
        };
        let socket = {
            let _registers_there = acceptor.enter();
            TcpListener::from_std(socket).map_err(cannot_listen)?
        };
        let (life, gate) = (life.clone(), Arc::downgrade(&disk.calls));
        let (host, network) = self.host(life.clone(), disk, address)?;
        let speedometer = self.speedometer.clone();
        host.serve(Service::Speed, move |_, usual| std::future::ready(speedometer.report(usual)));
        acceptor.spawn(async move {
            // A lone node's port is closed by the death of its process, and is proof of that.
            if !network.switchboard.is_shared {
                return listener::accept_all(socket, network).await;
            }
            life.run(listener::accept_all(socket, network.clone())).await;
            gate.upgrade().inspect(|gate| gate.unlock_if_vacated());
            network.close();
        });
        Ok(host)
    }

    /// Those that have been opened, and have not ended.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.switchboard.residents().iter().map(|it| it.node).collect()
    }

    pub(super) fn host(
        &self,
        life: Life,
        disk: Directory,
        address: &str,
    ) -> Result<(Host, Arc<TcpNetwork>), OpenError> {
        let node = life.node();
        let beside = self.switchboard.book.peers().nodes_beside(node);
        let tasks =
            Threads::start(life.clone(), self.threads.clone(), self.bulk_cpus.clone(), beside);
        let tasks = Arc::new(tasks.map_err(OpenError::Threads)?);
        let network = TcpNetwork::new(life, address, self.switchboard.clone());
        let host = Host::new(node, Arc::new(disk), network.clone(), tasks, rand::random());
        let (watches, self_check) = (self.watches.clone(), self.self_check.clone());
        let (beat, bulk_step_at) = (self.beat.clone(), self.bulk_step_at.clone());
        Ok((Host { watches, self_check, beat, bulk_step_at, ..host }, network))
    }
}
