//! A system's directory on one machine.
//!
//! ```text
//! topology.toml   the whole system
//! topology-source.toml   where `up --topology` took that from
//! clusters.json   the layout, or null until the machine has learned it
//! seats.json      the nodes that the council has moved, and its roster, as last heard
//! machine         which of its machines this is
//! NODE/           all of one node's durable state
//! logs/NAME.log
//! run/NAME        locked by the process that has that name, for as long as it has
//! ```
//!
//! Whether a process lives is asked of its lock and never of a recorded pid, which could have been
//! reused.

mod contents;
mod processes;
mod replacements;
mod roster;
mod seats;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use nix::unistd::Pid;
use understudy_council::Seats;
use understudy_formats::Format;
use understudy_host::real::privacy;
use understudy_host::real::{self, AddressBook, Peers};
use understudy_host::{Host, SystemId};
use understudy_placement::NodeId;

pub use self::contents::Contents;
pub use self::processes::{LOOK, REFUSED_STATUS, is_paused, shared_process_name};
pub use self::replacements::{LaterEdits, ruling_roster};
use crate::credentials::Credentials;
use crate::error::{Context, Error, Result};
use crate::topology::{Machine, NodeLocation, Topology};
use crate::{allocator, program};

pub const SUPERVISOR: &str = "supervisor";
/// Follows the host in `machine`. An earlier release then finds no such machine, and quotes this.
const HAS_MOVED_NODES: &str = " (its system's nodes have moved, and need disk format 10 or later)";

#[derive(Clone)]
pub struct System {
    pub directory: PathBuf,
    pub topology: Topology,
    pub machine: Machine,
    pub seats: Arc<Seats>,
}

/// Proof that this process holds a name. It lasts until dropped.
pub struct NameLock(#[expect(dead_code, reason = "held for its lock")] File);

impl System {
    pub fn exists_in(directory: &Path) -> bool {
        directory.join("topology.toml").exists()
    }

    pub fn open(directory: &Path) -> Result<System> {
        if !System::exists_in(directory) {
            return Err(Error::NoSystem(directory.to_owned()));
        }
        let path = directory.join("machine");
        let host = fs::read_to_string(&path).doing(format!("read {}", path.display()))?;
        let host = host.trim().trim_end_matches(HAS_MOVED_NODES);
        System::new(directory, Topology::read(&directory.join("topology.toml"))?, host)
    }

    pub fn new(directory: &Path, topology: Topology, host: &str) -> Result<System> {
        topology.validate()?;
        let directory =
            std::path::absolute(directory).doing(format!("find {}", directory.display()))?;
        let seats = Arc::new(seats::saved_in(&directory).unwrap_or_default());
        let machine = topology.machine(host)?.clone();
        Ok(System { directory, machine, topology, seats: Arc::default() }.with_seats(seats))
    }

    /// The same nodes, some of the other machines' at new addresses.
    pub fn with_machines(&self, machines: Vec<Machine>) -> Result<System> {
        if self.has_roster() && machines != self.topology.machines {
            return Err(Error::NotAReplacement("the system has just been resized".into()));
        }
        if !self.has_shares_of(&machines) {
            return Err(Error::NotAReplacement(
                "every machine must keep its place and its nodes".into(),
            ));
        }
        if !machines.get(self.place()).is_some_and(|it| it.runs_as(&self.machine)) {
            return Err(Error::NotAReplacement(format!(
                "{} is running, and cannot change",
                self.machine.host
            )));
        }
        let topology = Topology { machines, ..self.topology.clone() };
        topology.validate()?;
        // The seats on disk may be newer, and their shares would renumber the workers.
        let machine = topology.machine(&self.machine.host)?.clone();
        Ok(System { topology, machine, ..self.clone() })
    }

    pub fn has_shares_of(&self, machines: &[Machine]) -> bool {
        let share = |machine: &Machine| (machine.councils, machine.gateways, machine.workers);
        machines.iter().map(share).eq(self.topology.machines.iter().map(share))
    }

    /// Where this machine is in the topology's list.
    pub fn place(&self) -> usize {
        self.topology.machines.iter().take_while(|it| it.host != self.machine.host).count()
    }

    /// Fails if a worker or a member would start empty beside the directory of another of its kind.
    /// The nodes have then been numbered anew, or the disk is another machine's.
    pub fn require_own_directories(&self) -> Result<()> {
        let [own, found] = [self.local_nodes(), self.node_directories()].map(|mut nodes| {
            nodes.retain(|node| !self.seats.moved.contains_key(node));
            nodes
        });
        let has_data = |it: &NodeId| Contents::of(&self.directory.join(it.to_string())).has_data();
        for &missing in own.iter().filter(|node| !found.contains(*node)) {
            let is_alike = |node: &NodeId| match (node, missing) {
                (NodeId::Worker(_), NodeId::Worker(_))
                | (NodeId::Council(_), NodeId::Council(_)) => !own.contains(node),
                _ => false,
            };
            if let Some(found) = found.iter().copied().filter(is_alike).find(has_data) {
                return Err(Error::OtherNodes {
                    directory: self.directory.clone(),
                    found,
                    missing,
                });
            }
        }
        Ok(())
    }

    /// The nodes that have a directory here, whether or not they run here. One that holds only
    /// files that were copied ahead of a move does not count.
    pub fn node_directories(&self) -> Vec<NodeId> {
        let mut nodes = nodes_named_in(&self.directory);
        nodes.retain(|node| {
            let contents = || Contents::of(&self.directory.join(node.to_string()));
            let is_its_own = |it: Contents| !it.own.is_empty() || it.seeds.is_empty();
            !self.has_roster() || is_its_own(contents())
        });
        nodes
    }

    /// The system whose data the node's directory on this machine holds, if any.
    pub fn owner_of(&self, node: NodeId) -> Option<SystemId> {
        let disk = real::disk(&self.directory.join(node.to_string()));
        match node {
            NodeId::Council(_) => understudy_council::system_of_member(&*disk),
            _ => understudy_council::system_of_worker(&*disk),
        }
    }

    /// Keeps other users out of whatever an earlier release, or an operator, has left open. The
    /// directory itself may be shared with other programs, and so may the target of a link `logs`.
    pub fn close_to_others(&self) {
        let names = ["logs", "run", "machine", "topology.toml", "topology-source.toml"];
        let own = names.map(|name| self.directory.join(name)).into_iter();
        let nodes = self.local_seats().into_iter().flat_map(|location| {
            [self.directory_of(&location), self.log_of(&location.node.to_string())]
        });
        let paths = own.filter(|path| !path.is_symlink()).chain(nodes);
        paths.chain([self.log_of(SUPERVISOR)]).for_each(|path| privacy::close(&path));
    }

    pub fn save(&self) -> Result<()> {
        self.save_host()?;
        self.write_file("topology.toml", &self.topology.to_toml())
    }

    /// A node's mark closes only its own directory. Once nodes have moved, an earlier release could
    /// start empty ones beside them, so the machine is closed too as soon as any of its nodes is.
    pub fn save_host(&self) -> Result<()> {
        let is_closed = |node: &NodeId| {
            let directory = self.directory.join(node.to_string());
            real::format_of(&directory) == Some(Format::CURRENT)
                && Contents::of(&directory).has_data()
        };
        let saved = fs::read_to_string(self.directory.join("machine")).unwrap_or_default();
        let closes = self.seats.version > 0
            && (saved.contains(HAS_MOVED_NODES)
                || nodes_named_in(&self.directory).iter().any(is_closed));
        let text = format!("{}{}\n", self.machine.host, if closes { HAS_MOVED_NODES } else { "" });
        if saved == text { Ok(()) } else { self.write_file("machine", &text) }
    }

    /// Replaces a file of the system's directory, atomically and durably.
    pub fn write_file(&self, name: &str, text: &str) -> Result<()> {
        let replace = || {
            privacy::create_directory(&self.directory)?;
            // All of a machine's nodes may be saving at once. Those of one process take turns,
            // except in their own directories, whose disks may hang.
            static TURN: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
            let _turn = (!name.contains('/')).then(|| TURN.lock());
            let temporary = self.directory.join(format!("{name}.{}", std::process::id()));
            let mut file =
                privacy::file_options().write(true).create(true).truncate(true).open(&temporary)?;
            // If root runs a command, the nodes' own user must still be able to read the file.
            _ = fchown(&file, Some(fs::metadata(&self.directory)?.uid()), None);
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            let path = self.directory.join(name);
            fs::rename(temporary, &path)?;
            File::open(path.parent().unwrap_or(&self.directory))?.sync_all()
        };
        replace().doing(format!("write to {}", self.directory.display()))
    }

    pub fn is_local(&self, location: &NodeLocation) -> bool {
        location.machine.host == self.machine.host
    }

    pub fn local_seats(&self) -> Vec<NodeLocation<'_>> {
        self.locations().into_iter().filter(|location| self.is_local(location)).collect()
    }

    pub fn local_nodes(&self) -> Vec<NodeId> {
        self.local_seats().iter().map(|location| location.node).collect()
    }

    pub fn local_seat(&self, node: NodeId) -> Result<NodeLocation<'_>> {
        self.local_seats()
            .into_iter()
            .find(|location| location.node == node)
            .ok_or(Error::UnknownNode(node))
    }

    pub fn directory_of(&self, location: &NodeLocation) -> PathBuf {
        let parent =
            if self.is_local(location) { &self.directory } else { &location.machine.directory };
        parent.join(location.node.to_string())
    }

    /// Only a system on loopback may go without.
    pub fn credentials(&self) -> Result<Option<Credentials>> {
        match &self.topology.credentials {
            Some(directory) => Ok(Some(Credentials(self.directory.join(directory)))),
            None if self.machine.is_loopback() => Ok(None),
            None => Err(Error::NoCredentials(self.machine.host.clone())),
        }
    }

    pub fn console_url(&self, address: &str) -> String {
        format!(
            "{}://{address}",
            if self.topology.credentials.is_some() { "https" } else { "http" }
        )
    }

    pub fn peers(&self) -> Result<Peers> {
        let system = xxhash_rust::xxh3::xxh3_64(self.topology.name.as_bytes());
        let tls = self.credentials()?.map(Credentials::current_between_nodes).transpose()?;
        // Whoever first ran the system made this folder. Root may have made the one above it.
        if let Ok(folder) = fs::metadata(self.directory.join("run")) {
            real::local_users::trust(folder.uid());
        }
        Ok(Peers { system, addresses: Arc::new(self.addresses()), tls })
    }

    pub fn address_book(&self) -> Result<AddressBook> {
        Ok(AddressBook::new(self.peers()?, self.topology.settings.workers_per_process()))
    }

    pub fn council_config(&self) -> Result<understudy_council::Config> {
        Ok(understudy_council::Config {
            members: self.topology.council_size(),
            layout: Arc::new(self.layout()?),
        })
    }

    /// A host from which a command can call the nodes.
    pub fn operator(&self) -> Result<Host> {
        Ok(real::operator(&self.directory, self.address_book()?)?)
    }

    pub fn run_file(&self, name: &str) -> PathBuf {
        self.directory.join("run").join(name)
    }

    /// Makes this process the one called `name`.
    pub fn claim(&self, name: &str) -> Result<NameLock> {
        let path = self.run_file(name);
        let file = append_to(&path).doing(format!("open {}", path.display()))?;
        fcntl(&file, FcntlArg::F_SETLK(&whole_file()))
            .map_err(|_| Error::AlreadyRunning(name.to_owned()))?;
        Ok(NameLock(file))
    }

    /// The process called `name`, if one is alive. A process must not ask about itself, because
    /// closing the file would release its own lock.
    pub fn pid_of(&self, name: impl ToString) -> Option<Pid> {
        let file = File::open(self.run_file(&name.to_string())).ok()?;
        let mut lock = whole_file();
        fcntl(&file, FcntlArg::F_GETLK(&mut lock)).ok()?;
        (i32::from(lock.l_type) != libc::F_UNLCK && lock.l_pid > 0)
            .then(|| Pid::from_raw(lock.l_pid))
    }

    /// These include any that has been seated elsewhere since it started.
    pub fn running_nodes(&self) -> Vec<Pid> {
        let nodes = nodes_named_in(&self.directory.join("run")).into_iter();
        nodes.filter_map(|node| self.pid_of(node)).collect()
    }

    /// This program again, for this system, with its output going to the log called `name`.
    pub fn command(&self, subcommand: &str, name: &str) -> Result<Command> {
        let log = || self.open_log(name);
        let mut command = program::command()?;
        command.arg(subcommand).arg("--dir").arg(&self.directory);
        command.stdin(Stdio::null()).stdout(log()?).stderr(log()?);
        Ok(command)
    }

    /// For one node, or for workers that [share](Self::shares_process) a process.
    pub fn node_command(&self, nodes: &[NodeId]) -> Result<Command> {
        let node = nodes[0];
        let mut command = self.command("node", &node.to_string())?;
        command.args(nodes.iter().map(NodeId::to_string));
        command.args(self.shares_process(node).then_some("--shared"));
        // In a group of its own, so that a terminal's Ctrl-C reaches only the supervisor.
        if !self.has_own_session(node) {
            command.process_group(0);
        }
        let sharers = self.workers_planned_beside(node).unwrap_or(1);
        if self.topology.settings.has_little_memory(node, sharers) {
            allocator::use_system_allocator(&mut command, node);
        } else {
            allocator::use_mimalloc(&mut command);
            // Memory that one large query gives back is soon wanted by the next, and the kernel
            // would clear it again.
            command.env("MIMALLOC_PURGE_DELAY", "10000");
        }
        Ok(command)
    }

    /// Linux shares processors equally among sessions, and then within each. As one process among
    /// thousands, a member of the council would miss its heartbeats just when they all need it, and
    /// every request would wait for a gateway that had a thousandth of the machine.
    pub fn has_own_session(&self, node: NodeId) -> bool {
        const MANY_WORKERS: u32 = 100;
        matches!(node, NodeId::Council(_) | NodeId::Gateway(_))
            && self.machine.workers > MANY_WORKERS
    }

    pub fn log_of(&self, name: &str) -> PathBuf {
        self.directory.join("logs").join(format!("{name}.log"))
    }

    pub fn open_log(&self, name: &str) -> Result<File> {
        append_to(&self.log_of(name)).doing(format!("open the log of {name}"))
    }

    /// Writes what a process of its own would have, as it ended with this error.
    pub fn log_last_words(&self, node: NodeId, error: &str) {
        if let Ok(mut log) = self.open_log(&node.to_string()) {
            _ = log.write_all(format!("error: {error}\n").as_bytes());
        }
    }

    /// The error for a process that exited before it was ready.
    pub fn stillborn(&self, name: impl ToString) -> Error {
        let (name, log) = (name.to_string(), self.log_of(&name.to_string()));
        let text = fs::read_to_string(&log).unwrap_or_default();
        let last_words = text
            .lines()
            .last()
            .unwrap_or("it said nothing")
            .trim_start_matches("error: ")
            .to_owned();
        Error::Stillborn { name, last_words, log }
    }
}

pub fn nodes_named_in(directory: &Path) -> Vec<NodeId> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut nodes = Vec::from_iter(entries.filter_map(|it| it.file_name().to_str()?.parse().ok()));
    nodes.sort();
    nodes
}

fn append_to(path: &Path) -> io::Result<File> {
    path.parent().map(privacy::create_directory).transpose()?;
    let is_new = !path.exists();
    let file = privacy::file_options().create(true).append(true).open(path)?;
    if let Some(folder) = path.parent().filter(|_| is_new) {
        // It stays its owner's alone if that is no member of the group.
        _ = privacy::share_like(&file, folder);
    }
    Ok(file)
}

fn whole_file() -> libc::flock {
    libc::flock {
        l_type: libc::F_WRLCK as _,
        l_whence: libc::SEEK_SET as _,
        l_start: 0,
        l_len: 0,
        l_pid: 0,
    }
}
