//! The command line.

use std::path::{Path, PathBuf};

use clap::{Parser, Subcommand};
use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
use understudy_files::Location;
use understudy_jobs::backup::{Unsigned, sign_with_keys_in};
use understudy_placement::NodeId;
use understudy_sql::TableChoice;

use crate::commands::{
    Directory, backup, check, convert, demo, down, plan, replace, resize, restart, salvage, start,
    status, stop, up, vouch,
};
use crate::credentials::Credentials;
use crate::error::{Context, Result};
use crate::jobs::Job;
use crate::system::System;
use crate::{household, joining, logging, program, releases, supervisor};

/// A shared-nothing SQL warehouse that is serializable, reads without locks, and outlives its
/// workers.
#[derive(Parser)]
#[command(name = "understudy", version = program::VERSION.as_str())]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a system, load groceries, trade through a worker's death, and leave it running
    Demo(demo::Options),
    /// Create a system or reopen one, and run its nodes
    Up(up::Options),
    /// Show the state of every node
    Status {
        #[command(flatten)]
        directory: Directory,
        /// Print JSON, for scripts
        #[arg(long)]
        json: bool,
    },
    /// Launch dead nodes, on whatever their directories now hold
    Start {
        #[command(flatten)]
        directory: Directory,
        /// Names such as worker-3
        #[arg(required = true)]
        nodes: Vec<NodeId>,
    },
    /// End nodes at once, as a crash would, and leave them down until `start`
    Stop {
        #[command(flatten)]
        directory: Directory,
        /// Names such as worker-3. The other workers of their processes go on
        #[arg(required = true)]
        nodes: Vec<NodeId>,
    },
    /// Hand a worker's slices to its peers and stop it, unless it is starting or a slice needs it
    Drain {
        #[command(flatten)]
        directory: Directory,
        /// A name such as worker-3, on any machine
        worker: NodeId,
    },
    /// Restart the whole system while it serves: one worker of each cluster at a time, and then the
    /// council
    Restart {
        #[command(flatten)]
        directory: Directory,
        /// Restart the gateways too, one at a time, which breaks their clients' connections
        #[arg(long)]
        gateways: bool,
    },
    /// Tell the running nodes that a dead machine has been replaced by one at another address
    Replace {
        #[command(flatten)]
        directory: Directory,
        /// The system's topology, with the new machine in the old one's place
        #[arg(long, value_name = "FILE")]
        topology: PathBuf,
    },
    /// Add or remove machines while the system serves, by moving whole workers
    Resize {
        #[command(flatten)]
        directory: Directory,
        /// The machines that the system is to have. Run `up` with it on each new one first
        #[arg(long, value_name = "FILE")]
        topology: PathBuf,
        /// Go on although both copies of some rows would come to lie on one machine
        #[arg(long)]
        accept_copies_together: bool,
    },
    /// Stop every node on this machine
    Down(Directory),
    /// Compare the two copies of every slice
    Check(Directory),
    /// Write one snapshot of everything as Parquet, or only what has changed since the last backup
    #[command(group = clap::ArgGroup::new("action").args(["to", "verify", "prune"]).required(true))]
    Backup {
        #[command(flatten)]
        directory: Directory,
        /// A new or empty directory, which every machine sees at this path, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "PATH", value_parser = location)]
        to: Option<Location>,
        /// Add to the backups that PATH may hold, and store only what they lack
        #[arg(long, conflicts_with_all = ["verify", "prune"])]
        incremental: bool,
        /// Store everything again, so that the earlier incremental backups can be pruned
        #[arg(long, requires = "incremental", conflicts_with_all = ["verify", "prune"])]
        new_chain: bool,
        /// Compare every file in PATH with its checksum, and list the backups; needs no system
        #[arg(long, value_name = "PATH", value_parser = location)]
        verify: Option<Location>,
        /// Let --verify pass although an earlier release may have stored wrong rows
        #[arg(long, requires = "verify", conflicts_with_all = ["to", "prune"])]
        accept_doubt: bool,
        /// Have --verify check the signatures too, by a system's backup.key
        #[arg(long, value_name = "FILE", requires = "verify", conflicts_with_all = ["to", "prune"])]
        #[arg(value_parser = existing_file)]
        key: Option<PathBuf>,
        /// Remove the older chains of incremental backups in PATH; needs no system
        #[arg(long, value_name = "PATH", value_parser = location, requires = "keep")]
        prune: Option<Location>,
        /// How many chains to keep
        #[arg(long, value_name = "CHAINS", conflicts_with_all = ["to", "verify"])]
        keep: Option<std::num::NonZeroUsize>,
    },
    /// Load a backup into a running, empty system of any size, or one table of it into any system
    Restore {
        #[command(flatten)]
        directory: Directory,
        /// A backup, which every machine sees at this path, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "PATH", value_parser = location)]
        #[arg(required_unless_present = "discard")]
        from: Option<Location>,
        /// Any time that the incremental backups cover, as in SQL; UTC unless it names a zone
        #[arg(long, value_name = "TIME", value_parser = backup::parse_time)]
        at: Option<i64>,
        /// Free the rows that unfinished restores have loaded
        #[arg(long, conflicts_with_all = ["from", "at", "table", "new_name"])]
        discard: bool,
        /// Restore only this table, without its foreign keys and its grants
        #[arg(long, value_name = "[SCHEMA.]TABLE", value_parser = table_name)]
        table: Option<(String, String)>,
        /// Give that table another name, as when the original still exists
        #[arg(long = "as", value_name = "[SCHEMA.]TABLE", value_parser = table_name)]
        #[arg(requires = "table")]
        new_name: Option<(String, String)>,
        /// Restore a backup in which an earlier release may have stored wrong rows
        #[arg(long, conflicts_with = "discard")]
        accept_doubt: bool,
        /// Restore a backup that no key in this system's backup.key has signed
        #[arg(long, conflicts_with_all = ["discard", "follow"])]
        accept_unsigned: bool,
        /// Go on applying each new incremental backup in PATH, and refuse writes until `promote`
        #[arg(long, conflicts_with_all = ["at", "discard", "table", "new_name", "accept_doubt"])]
        follow: bool,
    },
    /// Have a system that follows a series of backups apply the last of them, and take writes
    Promote(Directory),
    /// Let a bare majority of the council start, on your word that their disks are current
    Vouch {
        #[command(flatten)]
        directory: Directory,
    },
    /// Say what would be lost by serving slices that have no current copy from their newest copies,
    /// and on confirmation do so
    Salvage {
        #[command(flatten)]
        directory: Directory,
        /// Do not ask for confirmation
        #[arg(long)]
        yes: bool,
        /// Serve this worker's copies, even where the other copy is newer; repeat it for each
        #[arg(long, value_name = "WORKER")]
        prefer: Vec<NodeId>,
        /// Then put every table back to the latest time at which all copies are exact, so that no
        /// half of a transaction is left; this undoes every later commit
        #[arg(long)]
        rewind: bool,
    },
    /// Write the rows that a salvage has set aside as Parquet files
    Convert {
        /// The files: segments, checkpoints, a third worker's snapshots, or files of a worker's log
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The folder for the Parquet files
        #[arg(long)]
        to: PathBuf,
    },
    /// Compare cluster sizes for a system, and write a topology for the best
    Plan(plan::Options),
    /// Make the certificates and the password that a system off loopback needs
    Credentials {
        /// A new directory, to be copied to every machine
        #[arg(long, value_name = "DIR")]
        to: PathBuf,
        /// A name or address by which clients reach a gateway; repeat it for each
        #[arg(long = "host", value_name = "HOST", default_value = "localhost")]
        hosts: Vec<String>,
    },
    /// Measure a workload, on Understudy or on PostgreSQL, checking every answer
    Bench(Box<understudy_bench::Args>),
    /// Run one node, or several workers; `up` and `start` do this for you
    #[command(hide = true)]
    Node {
        #[command(flatten)]
        directory: Directory,
        #[arg(required = true)]
        nodes: Vec<NodeId>,
        /// Take in other workers when asked to
        #[arg(long)]
        shared: bool,
    },
    /// Run this machine's nodes; `up --detach` does this for you
    #[command(hide = true)]
    Supervise {
        #[command(flatten)]
        directory: Directory,
        #[arg(long)]
        no_restart: bool,
    },
}

impl Cli {
    pub fn run(self) -> Result<()> {
        raise_open_file_limit()?;
        match self.command {
            Command::Node { .. } | Command::Supervise { .. } => logging::for_a_server(),
            _ => logging::for_a_command(),
        }
        match self.command {
            Command::Demo(options) => block_on(demo::run(options)),
            Command::Up(options) => supervise(up::run(options)),
            Command::Status { directory, json } => {
                block_on(async { status::run(&open_latest(&directory).await?, json).await })
            }
            Command::Start { directory, nodes } => block_on(start::run(&directory.open()?, &nodes)),
            Command::Stop { directory, nodes } => block_on(stop::run(&directory.open()?, &nodes)),
            Command::Drain { directory, worker } => {
                call_nodes(&directory, async |it| restart::drain(it, worker).await)
            }
            Command::Restart { directory, gateways } => {
                call_nodes(&directory, async |it| restart::run(it, gateways).await)
            }
            Command::Replace { directory, topology } => {
                call_nodes(&directory, async |it| replace::run(it, &topology).await)
            }
            Command::Resize { directory, topology, accept_copies_together } => {
                call_nodes(&directory, async |it| {
                    resize::run(it, &topology, accept_copies_together).await
                })
            }
            Command::Down(directory) => block_on(down::run(&directory.open()?)),
            Command::Check(directory) => call_nodes(&directory, async |it| check::run(it).await),
            Command::Backup { verify: Some(path), accept_doubt, key, .. } => {
                key.into_iter().for_each(sign_with_keys_in);
                block_on(backup::verify(&path, accept_doubt))
            }
            Command::Backup { prune: Some(path), keep: Some(chains), .. } => {
                block_on(backup::prune(&path, chains))
            }
            Command::Backup { directory, to, incremental, new_chain, .. } => {
                let to = to.expect("one action is required");
                let job = match incremental {
                    true => Job::IncrementalBackup { to, begins_chain: new_chain },
                    false => Job::Backup(to),
                };
                call_nodes(&directory, async |it| backup::run(it, job).await)
            }
            Command::Restore { directory, from: Some(from), follow: true, .. } => {
                call_nodes(&directory, async |it| backup::run(it, Job::Follow(from)).await)
            }
            Command::Promote(directory) => {
                call_nodes(&directory, async |it| backup::run(it, Job::Promote).await)
            }
            Command::Restore {
                directory,
                from,
                at,
                table,
                new_name,
                accept_doubt,
                accept_unsigned,
                ..
            } => {
                let choice = table
                    .map(|saved| TableChoice { new: new_name.unwrap_or(saved.clone()), saved });
                let job = from.map_or(Job::DiscardRestores, |from| Job::Restore {
                    from,
                    at,
                    choice,
                    accepts_doubt: accept_doubt,
                    unsigned: if accept_unsigned { Unsigned::Accepted } else { Unsigned::Refused },
                });
                call_nodes(&directory, async |it| backup::run(it, job).await)
            }
            Command::Vouch { directory } => call_nodes(&directory, async |it| vouch::run(it).await),
            Command::Salvage { directory, yes, prefer, rewind } => {
                call_nodes(&directory, async |it| salvage::run(it, yes, &prefer, rewind).await)
            }
            Command::Convert { files, to } => convert::run(&files, &to),
            Command::Plan(options) => plan::run(&options),
            Command::Credentials { to, hosts } => Ok(Credentials::create(&to, hosts)?),
            Command::Bench(args) => block_on(async { Ok(understudy_bench::run(*args).await?) }),
            Command::Node { directory, nodes, shared } => {
                household::run(&directory.open()?, &nodes, shared)
            }
            Command::Supervise { directory, no_restart } => {
                supervise(supervisor::run_detached(&directory.open()?, !no_restart))
            }
        }
    }
}

fn existing_file(text: &str) -> std::io::Result<PathBuf> {
    std::fs::canonicalize(text)
}

/// The nodes have working directories of their own. A URL would pass for a relative path.
fn location(text: &str) -> std::result::Result<Location, String> {
    let parse = |text: &str| Location::parse(text).map_err(|error| error.message);
    if text.split_once(":/").is_some_and(|(scheme, _)| !scheme.contains('/')) {
        return parse(text);
    }
    // A location cannot hold `..`, so the part of the path that exists is resolved here.
    let path = std::path::absolute(text).map_err(|error| error.to_string())?;
    let resolve =
        |known: &Path| Some(known.canonicalize().ok()?.join(path.strip_prefix(known).ok()?));
    let resolved = path.ancestors().find_map(resolve).unwrap_or(path.clone());
    parse(resolved.to_str().ok_or("the path is not UTF-8")?)
}

/// A schema and a name, written as in SQL.
fn table_name(text: &str) -> std::result::Result<(String, String), String> {
    match &understudy_parser::parse_name(text).map_err(|error| error.message)?[..] {
        [name] => Ok(("public".to_owned(), name.clone())),
        [schema, name] => Ok((schema.clone(), name.clone())),
        _ => Err("a table's name has one part or two".to_owned()),
    }
}

fn call_nodes(
    directory: &Directory,
    command: impl AsyncFnOnce(&System) -> Result<()>,
) -> Result<()> {
    block_on(async { releases::explaining(&open_latest(directory).await?, command).await })
}

/// The machine's own copy of the seats is kept up to date only while its supervisor runs.
async fn open_latest(directory: &Directory) -> Result<System> {
    let system = directory.open()?;
    Ok(joining::with_latest_seats(&system, &system.operator()?).await)
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Runtime::new().doing("start threads")?.block_on(command)
}

/// As [`block_on`], but the runtime ends only with the process. A supervisor's tasks block in
/// place, and one that came back to a runtime that had been shut down would panic.
fn supervise(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new().doing("start threads")?;
    std::mem::ManuallyDrop::new(runtime).block_on(command)
}

/// Every client, peer and open segment takes a descriptor, and the usual soft limit is 1,024.
fn raise_open_file_limit() -> Result<()> {
    let raise =
        |(soft, hard): (u64, u64)| setrlimit(RLIMIT_NOFILE, soft.max(hard.min(1 << 20)), hard);
    getrlimit(RLIMIT_NOFILE).and_then(raise).doing("raise the limit on open files")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use tokio::sync::oneshot;

    #[test]
    fn a_task_that_is_blocked_when_the_supervisor_stops_can_still_use_a_timer() {
        let ((release, released), (finish, finished)) = (mpsc::channel(), mpsc::channel());
        let (block, blocked) = oneshot::channel();
        let task = async move {
            tokio::task::block_in_place(move || {
                block.send(()).unwrap();
                // A shutdown would wait for this task, so it must also end without being released.
                _ = released.recv_timeout(Duration::from_secs(5));
            });
            tokio::time::sleep(Duration::from_millis(1)).await;
            finish.send(()).unwrap();
        };
        let supervisor = async {
            tokio::spawn(task);
            blocked.await.unwrap();
            Ok(())
        };
        super::supervise(supervisor).unwrap();
        _ = release.send(());
        finished.recv().expect("the task has panicked");
    }
}
