//! What can go wrong in a command, in words for whoever typed it.

use std::io;
use std::path::PathBuf;

use understudy_placement::NodeId;

use crate::settings::SettingError;
use crate::topology::TopologyError;
use crate::topology::changes::Conflict;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no system in {}; `understudy up` creates one", .0.display())]
    NoSystem(PathBuf),
    #[error("the directory {} is in use by a running system; `understudy down` stops \
             it", .0.display())]
    DirectoryInUse(PathBuf),
    #[error("the system in {} has {what} {has}, and cannot be reopened with \
             {asked}", directory.display())]
    Mismatch { directory: PathBuf, what: &'static str, has: String, asked: String },
    #[error("this topology does not fit the system in {}, and nothing was changed: \
             {conflict}", directory.display())]
    Unfit { directory: PathBuf, conflict: Conflict },
    #[error(
        "{} holds {found}, but the topology gives this machine {missing}, which would start \
         empty. Put the machines back in their order, or else move {found} out of that directory. \
         If the council has seated {found} here, start the other machines first",
        directory.display()
    )]
    OtherNodes { directory: PathBuf, found: NodeId, missing: NodeId },
    #[error(
        "the machine of {0} has a topology with other clusters; give every machine the same file"
    )]
    OtherTopology(NodeId),
    #[error(
        "{} has other clusters than {}, so one of them belongs to another system. Give the node \
         its own directory, or an empty one. If the nodes' directories are right, remove that file",
        node.display(),
        file.display()
    )]
    OtherLayout { node: PathBuf, file: PathBuf },
    #[error("there cannot be more racks than machines")]
    TooManyRacks,
    #[error("cannot listen on {address}: {source}")]
    PortTaken { address: String, source: io::Error },
    #[error(
        "{0} is not a loopback address, so the system needs credentials; `understudy credentials` \
         makes them"
    )]
    NoCredentials(String),
    #[error(
        "only {running} of the council's {members} members are running, which is not a majority"
    )]
    NoMajority { running: usize, members: u32 },
    #[error("on these machines, every choice of clusters puts both copies of some rows together")]
    NoSafeLayout,
    #[error("{0} is not one of this machine's nodes")]
    UnknownNode(NodeId),
    #[error("{0} cannot share a process, as only workers can")]
    SharesNoProcess(NodeId),
    #[error("{0} and {1} are in one cluster, and so cannot share a process")]
    PeerInProcess(NodeId, NodeId),
    #[error("none of this process's workers could start; see their logs")]
    NothingToRun,
    #[error("{0} has been stopped; `understudy start` brings it back")]
    Stopped(NodeId),
    #[error(
        "these have not stopped yet: {0}. If their process is paused, they will once it runs again"
    )]
    NotStopped(String),
    #[error("{0} is not a running worker")]
    NotARunningWorker(NodeId),
    #[error("{0} does not answer")]
    Silent(NodeId),
    #[error("{node} stays: {reason}")]
    Stays { node: NodeId, reason: String },
    #[error("no cluster can spare a worker while these are not serving: {0}")]
    NotWhole(String),
    #[error(
        "the others were restarted, but not {left}, which cannot be spared while these are not \
         serving: {absent}"
    )]
    PartlyRestarted { left: String, absent: String },
    #[error("this topology cannot be taken while the system runs: {0}")]
    NotAReplacement(String),
    #[error(
        "{0} of the nodes did not confirm the new addresses; run `up` with the new topology on \
         their machines, which is all that a new machine lacks"
    )]
    NotTold(usize),
    #[error("the system cannot take this topology, and nothing was changed: {0}")]
    NotAResize(Conflict),
    #[error(
        "nothing was changed, because these shares would put both copies of some rows on {0}, so \
         that one dead machine could lose them. Give no machine more workers than there are \
         clusters, or add --accept-copies-together"
    )]
    CopiesTogether(String),
    #[error(
        "the resize is not finished, because {0}. Nothing is lost. Run `understudy resize` again \
         to go on, or with another topology"
    )]
    ResizeStopped(String),
    #[error(
        "nothing was started, because the system may exist already and these machines do not \
         answer: {0}. Check that they can be reached, and that they have this release, and this \
         topology's name and credentials"
    )]
    MayExist(String),
    #[error(
        "a system is founded only once every machine has said that it has none, and these have \
         not: {0}. Run `up` on them. If they are broken, and the system is new, run `understudy \
         vouch`"
    )]
    NotAllNew(String),
    #[error(
        "the system exists already, as {0} knows, but no member of the council that answers has \
         its data. Start the members on their latest directories. A new system takes an empty \
         directory on every machine"
    )]
    Exists(String),
    #[error(
        "{0} remembers a system of which no machine has any data. Start the others on their latest \
         directories. If they were emptied for a new system, run `understudy vouch` on one of them"
    )]
    Remembered(String),
    #[error(
        "this machine has been replaced, and is ignored. To add it again as a new one, give it an \
         empty directory in place of {}",
        .0.display()
    )]
    Replaced(PathBuf),
    #[error("this machine has left the system, and can join again only while the others run")]
    HasLeft,
    #[error("some rows are refused")]
    RowsRefused,
    #[error(
        "{key} has changed in {}, and a restart takes only settings. Change it back, or use \
         `understudy resize`, or `understudy replace` for a dead machine, or `down` and `up`",
        file.display()
    )]
    NotASetting { key: String, file: PathBuf },
    #[error("nothing was restarted, because {name} cannot take its topology: {reason}")]
    NotReconfigured { name: String, reason: String },
    #[error(
        "nothing was restarted, because the machines' topologies give {0} different new values"
    )]
    ConflictingSetting(String),
    #[error("the limit on open files is {limit}, and a node cannot start with less than {least}")]
    FewOpenFiles { limit: u64, least: u64 },
    #[error(
        "nothing was restarted, because {0} has changed and the gateways use it. Add --gateways, \
         which breaks their clients' connections"
    )]
    NeedsGateways(String),
    #[error("interrupted; the demonstration's nodes have been stopped")]
    DemoInterrupted,
    #[error("{0} is already running")]
    AlreadyRunning(String),
    #[error("{name} stopped as it started: {last_words} (its log is {})", log.display())]
    Stillborn { name: String, last_words: String, log: PathBuf },
    #[error(
        "{nodes} could not start. The other nodes are running; `understudy down --dir {}` stops \
         them",
        directory.display()
    )]
    StartedWithout { nodes: String, directory: PathBuf },
    #[error(
        "no node could start; `understudy down --dir {}` stops any further attempts",
        .0.display()
    )]
    NoneStarted(PathBuf),
    #[error(
        "another release is running on {nodes}, and refuses this program, {this}, saying \
         \"{words}\". Use that release's program, or upgrade: run `down` on every machine, and \
         then `up`"
    )]
    OtherReleaseRunning { nodes: String, words: String, this: String },
    #[error(
        "the installed {} is \"{installed}\", which cannot work with the running {running}. To \
         upgrade, run `down` on every machine, and then `up`",
        path.display()
    )]
    OtherReleaseInstalled { path: PathBuf, installed: String, running: String },
    #[error("nothing was restarted, because {node} would not come back: {reason}")]
    NotRestartable { node: NodeId, reason: String },
    #[error("gave up waiting for {0}")]
    TimedOut(String),
    #[error("{0} of the slices could not be shown to have equal copies")]
    CopiesDiffer(usize),
    #[error("nothing was changed; to accept the loss, run this again with --yes")]
    NotConfirmed,
    #[error("{0} of the slices still have no current copy")]
    NotSalvaged(usize),
    #[error("nothing was changed, because the tables cannot be rewound: {0}")]
    CannotRewind(String),
    /// The command has done its work, and has left data that may be incomplete.
    #[error("{0}")]
    Incomplete(String),
    #[error("{0} of the files could not be converted")]
    NotConverted(usize),
    #[error(transparent)]
    Council(#[from] understudy_council::CouncilError),
    #[error(
        "{0} of the backups may restore wrong rows. Begin a new chain and prune them, or add \
         --accept-doubt"
    )]
    BackupsInDoubt(usize),
    #[error(
        "the backup is restored, but its rows break {0} of its keys. Mend the tables that the \
         warnings name before you use them"
    )]
    BrokenKeys(usize),
    #[error("no gateway is serving")]
    NoGateway,
    #[error(
        "{0} stopped answering; a backup is whole only if it has a manifest, and a restore is all \
         or nothing"
    )]
    JobLost(NodeId),
    #[error("{}{}", .0.message, .0.hint.as_ref().map_or(String::new(), |it| format!(". {it}")))]
    Job(understudy_values::SqlError),
    #[error("cannot {doing}: {source}")]
    Io { doing: String, source: io::Error },
    #[error(transparent)]
    Credentials(#[from] crate::credentials::CredentialsError),
    #[error(transparent)]
    Topology(#[from] TopologyError),
    #[error(transparent)]
    Setting(#[from] SettingError),
    #[error(transparent)]
    Host(#[from] understudy_host::real::OpenError),
    #[error(transparent)]
    Worker(#[from] understudy_worker::StartError),
    #[error(transparent)]
    Bench(#[from] understudy_bench::BenchError),
}

impl Error {
    /// It is 3 if the command has done its work, and has left rows that are wrong or missing.
    pub fn exit_status(&self) -> u8 {
        match self {
            Error::BrokenKeys(_) | Error::Incomplete(_) => 3,
            _ => 1,
        }
    }
}

pub trait Context<T> {
    /// Says what failed, completing the sentence "cannot …".
    fn doing(self, what: impl Into<String>) -> Result<T>;
}

impl<T, E: Into<io::Error>> Context<T> for std::result::Result<T, E> {
    fn doing(self, what: impl Into<String>) -> Result<T> {
        self.map_err(|source| Error::Io { doing: what.into(), source: source.into() })
    }
}
