//! The server under test: found, or started for the run and removed after it.

mod options;
mod postgres;
mod system;

use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use tempfile::TempDir;

pub use self::options::TargetOptions;
pub use self::postgres::Postgres;
pub use self::system::{Node, System};
use crate::connection::Server;
use crate::error::BenchError;
use crate::grocery::Size;

pub struct Target {
    pub urls: Vec<String>,
    /// Present when the server is an Understudy system whose processes are within reach.
    pub system: Option<System>,
    postgres: Option<Postgres>,
}

impl Target {
    /// The sizes are those of a temporary server, should one be needed.
    pub async fn sized(
        target: &TargetOptions,
        usual_workers: u32,
        size: Size,
        connections: u32,
        say: impl Fn(&str),
    ) -> Result<Self, BenchError> {
        if !target.url.is_empty() {
            return Ok(Self { urls: target.url.clone(), system: None, postgres: None });
        }
        if target.postgres {
            say("Starting PostgreSQL and its standby");
            let postgres = Postgres::start(target, size, connections)?;
            return Ok(Self { urls: vec![postgres.url()], system: None, postgres: Some(postgres) });
        }
        let system = match &target.dir {
            Some(dir) => System::running(dir, target.program.as_deref())?,
            None => {
                let workers = target.workers.unwrap_or(usual_workers);
                say(&format!("Starting Understudy with {workers} workers"));
                System::temporary(target, workers)?
            }
        };
        Ok(Self { urls: system.urls().await?, system: Some(system), postgres: None })
    }

    /// The ids of the server's processes, as far as they are known. PostgreSQL's have children.
    pub async fn processes(&self) -> Result<Vec<i32>, BenchError> {
        Ok(match (&self.system, &self.postgres) {
            (Some(system), _) => {
                let pids = system.status().await?.nodes.into_iter().filter_map(|node| node.pid);
                std::collections::BTreeSet::from_iter(pids).into_iter().collect()
            }
            (None, Some(postgres)) => postgres.postmasters(),
            (None, None) => Vec::new(),
        })
    }

    /// Lets a temporary PostgreSQL finish the work that loading left it, so that the run does not
    /// pay for it.
    pub async fn settle(&self, server: &Arc<Server>) -> Result<(), BenchError> {
        match &self.postgres {
            Some(_) => postgres::settle(server).await,
            None => Ok(()),
        }
    }
}

pub fn temporary_dir(parent: Option<&Path>) -> Result<TempDir, BenchError> {
    let parent = parent.map_or_else(std::env::temp_dir, Path::to_owned);
    let action = format!("create a directory in {}", parent.display());
    tempfile::Builder::new()
        .prefix("understudy-bench-")
        .tempdir_in(parent)
        .map_err(BenchError::io(action))
}

/// Consecutive ports that are free, and that no other run will choose while this lasts.
struct Ports {
    first: u16,
    /// The last port of their block, which a run binds before it uses the rest.
    _reservation: TcpListener,
}

impl Ports {
    const BLOCK: u16 = 128;

    /// The ports lie below the range that the kernel gives to outgoing connections. Otherwise such
    /// a connection could take a killed node's port before the node returned. The gateways'
    /// consoles use ports above this whole range.
    fn reserve(count: u16) -> Result<Ports, BenchError> {
        let is_free = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
        let reserve = |first| {
            let _reservation = TcpListener::bind(("127.0.0.1", first + Self::BLOCK - 1)).ok()?;
            (first..first + count).all(is_free).then_some(Ports { first, _reservation })
        };
        let none_free = std::io::Error::from(std::io::ErrorKind::AddrInUse);
        let reserved = (12_000..14_800).step_by(Self::BLOCK.into()).find_map(reserve);
        reserved.ok_or(none_free).map_err(BenchError::io("find a free port"))
    }
}

/// Runs a program to its end, and returns what it printed.
pub fn output(command: &mut Command) -> Result<String, BenchError> {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    let output =
        command.stdin(Stdio::null()).output().map_err(BenchError::io(format!("run `{line}`")))?;
    let [printed, complaints] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    if output.status.success() {
        Ok(printed.into_owned())
    } else {
        Err(BenchError::Command {
            command: line,
            output: format!("{}\n{printed}{complaints}", output.status),
        })
    }
}
