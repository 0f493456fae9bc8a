//! An Understudy system, controlled through its command line as an operator would control it.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde::Deserialize;
use tempfile::TempDir;

use super::{Ports, TargetOptions, output, temporary_dir};
use crate::error::BenchError;
use crate::parallel;

pub struct System {
    program: PathBuf,
    dir: PathBuf,
    /// Present if the system was started for this run, and goes with it.
    temporary: Option<TempDir>,
    /// Of a temporary system with credentials.
    password: Option<String>,
    ports: Option<Ports>,
    is_miniature: bool,
}

/// What the bench needs of `understudy status --json`.
#[derive(Deserialize)]
pub struct Status {
    pub sql: Vec<String>,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: Option<i32>,
    pub dir: PathBuf,
    pub state: String,
    pub cluster: Option<u32>,
    pub leader: Option<bool>,
    #[serde(default)]
    pub missed_change_bytes: u64,
    #[serde(default)]
    pub stored_bytes: u64,
    #[serde(default)]
    pub failovers: u64,
    pub catch_up: Option<CatchingUp>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct CatchingUp {
    pub copied_bytes: u64,
    pub total_bytes: u64,
    pub seconds_left: Option<f64>,
}

impl Node {
    pub fn is_serving(&self) -> bool {
        self.state == "serving"
    }

    /// Only for a node that is not running.
    pub fn erase(&self) -> Result<(), BenchError> {
        std::fs::remove_dir_all(&self.dir)
            .map_err(BenchError::io(format!("erase {}", self.dir.display())))
    }
}

impl System {
    pub fn running(dir: &Path, program: Option<&Path>) -> Result<Self, BenchError> {
        let program = match program {
            Some(program) => program.to_owned(),
            None => std::env::current_exe().map_err(BenchError::io("find this program"))?,
        };
        Ok(Self {
            program,
            dir: dir.to_owned(),
            temporary: None,
            password: None,
            ports: None,
            is_miniature: false,
        })
    }

    pub fn temporary(options: &TargetOptions, workers: u32) -> Result<Self, BenchError> {
        let parent = temporary_dir(options.temp_dir.as_deref())?;
        let mut system = Self::running(&parent.path().join("system"), options.program.as_deref())?;
        let credentials = parent.path().join("credentials");
        system.temporary = Some(parent);
        system.is_miniature = options.miniature;
        let port = system
            .ports
            .insert(Ports::reserve(options.gateways.unwrap_or(1).min(100) as u16)?)
            .first;
        let mut up = system.command("up");
        up.args(["--detach", "--no-restart"]);
        let numbers = [
            ("--port", Some(port.into())),
            ("--workers", Some(workers)),
            ("--cluster-size", options.cluster_size),
            ("--gateways", options.gateways),
        ];
        for (option, number) in numbers {
            up.args(number.iter().flat_map(|number| [option.to_owned(), number.to_string()]));
        }
        up.args(options.set.iter().flat_map(|setting| ["--set", setting]));
        if options.tls {
            output(Command::new(&system.program).args(["credentials", "--to"]).arg(&credentials))?;
            let password = std::fs::read_to_string(credentials.join("password"));
            system.password =
                Some(password.map_err(BenchError::io("read the password"))?.trim().to_owned());
            up.arg("--credentials").arg(credentials);
        }
        output(&mut up)?;
        Ok(system)
    }

    /// One for each gateway.
    pub async fn urls(&self) -> Result<Vec<String>, BenchError> {
        let query = self
            .password
            .as_ref()
            .map(|password| format!("?password={password}"))
            .unwrap_or_default();
        Ok(self.status().await?.sql.into_iter().map(|url| url + &query).collect())
    }

    pub async fn status(&self) -> Result<Status, BenchError> {
        let mut status = self.command("status");
        let json = parallel::blocking(move || output(status.arg("--json"))).await?;
        serde_json::from_str(&json).map_err(BenchError::io("understand the system's status"))
    }

    pub async fn start(&self, nodes: &[&str]) -> Result<(), BenchError> {
        let mut start = self.command("start");
        start.args(nodes);
        parallel::blocking(move || output(&mut start)).await.map(drop)
    }

    pub async fn stop(&self, nodes: &[String]) -> Result<(), BenchError> {
        let mut stop = self.command("stop");
        stop.args(nodes);
        parallel::blocking(move || output(&mut stop)).await.map(drop)
    }

    /// How often a copy has been left alone, as counted by the workers that are running.
    pub async fn failovers(&self) -> Result<u64, BenchError> {
        Ok(self.status().await?.nodes.iter().map(|node| node.failovers).sum())
    }

    /// Fails unless the two copies of every slice agree.
    pub async fn check(&self) -> Result<(), BenchError> {
        let mut check = self.command("check");
        parallel::blocking(move || output(&mut check)).await.map(drop)
    }

    /// Leaves a temporary system's files and logs behind when it is stopped, and says where.
    pub fn keep_files(&mut self) -> &Path {
        self.temporary.iter_mut().for_each(|parent| parent.disable_cleanup(true));
        &self.dir
    }

    pub fn logs(&self) -> PathBuf {
        self.dir.join("logs")
    }

    fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.arg(verb).arg("--dir").arg(&self.dir);
        command.envs(self.is_miniature.then_some(("UNDERSTUDY_MINIATURE", "1")));
        command
    }
}

impl Drop for System {
    fn drop(&mut self) {
        if self.temporary.is_some()
            && self.dir.exists()
            && let Err(error) = output(&mut self.command("down"))
        {
            eprintln!("The temporary system may still be running: {error}");
        }
    }
}
