//! The system to compare with: a temporary PostgreSQL that makes the same promises, and is tuned to
//! do as well as it can.
//!
//! Like Understudy, it acknowledges a commit only when two copies have synced it. Everything that
//! does not weaken that is set in its favour, and `--set` can try anything else.

use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use nix::unistd::{Uid, User};
use tempfile::TempDir;

use super::{Ports, TargetOptions, output, temporary_dir};
use crate::connection::Server;
use crate::error::BenchError;
use crate::grocery::Size;
use crate::parallel;

const COPIES: [&str; 2] = ["primary", "standby"];

pub struct Postgres {
    programs: PathBuf,
    dir: TempDir,
    ports: Ports,
    /// PostgreSQL refuses to run as root, so root runs it as this user.
    user: Option<User>,
}

impl Postgres {
    pub fn start(
        options: &TargetOptions,
        size: Size,
        connections: u32,
    ) -> Result<Self, BenchError> {
        let postgres = Self {
            programs: options.postgres_bin.clone().map_or_else(installed_programs, Ok)?,
            dir: temporary_dir(options.temp_dir.as_deref())?,
            ports: Ports::reserve(2)?,
            user: unprivileged_user()?,
        };
        if let Some(user) = &postgres.user {
            chown(postgres.dir.path(), Some(user.uid.as_raw()), Some(user.gid.as_raw()))
                .map_err(BenchError::io("give PostgreSQL its directory"))?;
        }
        let [primary, standby] = COPIES;
        let initdb = [
            "--username=postgres",
            "--auth=trust",
            "--encoding=UTF8",
            "--locale=C",
            "--no-sync",
            primary,
        ];
        output(postgres.command("initdb").args(initdb))?;
        let settings = settings(size, connections) + &options.set.join("\n") + "\n";
        let file = postgres.dir.path().join(primary).join("postgresql.conf");
        std::fs::write(file, settings).map_err(BenchError::io("write PostgreSQL's settings"))?;
        postgres.launch(primary, postgres.ports.first)?;
        let copy = [
            "--checkpoint=fast",
            "--write-recovery-conf",
            "--pgdata",
            standby,
            "--dbname",
            &postgres.url(),
        ];
        output(postgres.command("pg_basebackup").args(copy))?;
        // From here on no commit returns until the standby has it, so there is no need to wait for
        // it to join.
        postgres.launch(standby, postgres.ports.first + 1)?;
        Ok(postgres)
    }

    pub fn url(&self) -> String {
        format!("postgresql://postgres@127.0.0.1:{}/postgres", self.ports.first)
    }

    /// The process ids of the primary and the standby.
    pub fn postmasters(&self) -> Vec<i32> {
        let id = |copy: &str| {
            let file =
                std::fs::read_to_string(self.dir.path().join(copy).join("postmaster.pid")).ok()?;
            file.lines().next()?.parse().ok()
        };
        COPIES.into_iter().filter_map(id).collect()
    }

    fn launch(&self, copy: &str, port: u16) -> Result<(), BenchError> {
        let log = format!("{copy}.log");
        let start =
            ["start", "--wait", "--pgdata", copy, "--log", &log, "-o", &format!("-p {port}")];
        output(self.command("pg_ctl").args(start)).map(drop).map_err(|_| BenchError::Command {
            command: format!("pg_ctl {}", start.join(" ")),
            output: std::fs::read_to_string(self.dir.path().join(&log)).unwrap_or_default(),
        })
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.current_dir(self.dir.path());
        if let Some(user) = &self.user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        for copy in COPIES
            .into_iter()
            .filter(|copy| self.dir.path().join(copy).join("postmaster.pid").exists())
        {
            if let Err(error) =
                output(self.command("pg_ctl").args(["stop", "--mode=immediate", "--pgdata", copy]))
            {
                eprintln!("PostgreSQL may still be running: {error}");
            }
        }
    }
}

/// Writes out the pages that loading dirtied, and waits for the standby to have applied everything.
pub async fn settle(server: &Arc<Server>) -> Result<(), BenchError> {
    let mut connection = server.connect().await?;
    connection.set_up("CHECKPOINT").await?;
    let behind = "SELECT 1 FROM pg_stat_replication WHERE replay_lsn < pg_current_wal_flush_lsn()";
    while connection.set_up(behind).await? > 0 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

fn settings(size: Size, connections: u32) -> String {
    // Room for every table and index, but no more than the usual quarter of memory.
    let data_mib = (size.lines_loaded() * 220 + size.stock_rows() * 200) >> 20;
    let memory_mib = memory_mib().unwrap_or(4096);
    let buffers_mib = (data_mib + 256).min(memory_mib / 4);
    let cores = parallel::cores();
    format!(
        "listen_addresses = '127.0.0.1'
         unix_socket_directories = ''
         # More than are used: this also sizes the pool of conflict records,
         # which a stampede would exhaust.
         max_connections = {}

         fsync = on
         synchronous_commit = on
         synchronous_standby_names = '*'
         default_transaction_isolation = 'serializable'

         shared_buffers = {buffers_mib}MB
         effective_cache_size = {}MB
         work_mem = 64MB
         maintenance_work_mem = {}MB
         random_page_cost = 1.1
         effective_io_concurrency = 200
         jit = off

         max_worker_processes = {}
         max_parallel_workers = {cores}
         max_parallel_workers_per_gather = {}
         max_parallel_maintenance_workers = {}

         wal_buffers = 64MB
         wal_keep_size = 256MB
         max_wal_size = {}MB
         checkpoint_timeout = 30min
         autovacuum_naptime = 10s
         autovacuum_vacuum_cost_limit = 2000
         deadlock_timeout = 100ms

         # Coarse predicate locks would abort transactions that do not really conflict.
         max_pred_locks_per_transaction = 512
         max_pred_locks_per_relation = 512
         max_pred_locks_per_page = 32
         # Conflicts are expected, and logging each would slow it down.
         log_min_messages = fatal
         ",
        2 * connections + 1000,
        memory_mib / 2,
        (memory_mib / 16).min(2048),
        cores + 8,
        (cores / 4).max(1),
        cores / 2,
        (data_mib / 4).max(2048),
    )
}

fn memory_mib() -> Option<u64> {
    let report = std::fs::read_to_string("/proc/meminfo").ok()?;
    let kib: u64 = report.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse().ok()?;
    Some(kib >> 10)
}

/// The directory on the path that has the server's programs, or else Debian's newest, which is
/// never on the path.
fn installed_programs() -> Result<PathBuf, BenchError> {
    let version = |dir: &Path| dir.file_name()?.to_str()?.parse::<u32>().ok();
    let debian = std::fs::read_dir("/usr/lib/postgresql")
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path());
    let newest = debian.max_by_key(|dir| version(dir)).map(|dir| dir.join("bin"));
    let path = std::env::var_os("PATH").unwrap_or_default();
    std::env::split_paths(&path)
        .chain(newest)
        .find(|dir| {
            ["initdb", "pg_ctl", "pg_basebackup"].iter().all(|program| dir.join(program).exists())
        })
        .ok_or_else(|| {
            BenchError::Options(
                "PostgreSQL's server is not installed; name it with --postgres-bin".into(),
            )
        })
}

fn unprivileged_user() -> Result<Option<User>, BenchError> {
    if !Uid::effective().is_root() {
        return Ok(None);
    }
    let user =
        ["postgres", "nobody"].into_iter().find_map(|name| User::from_name(name).ok().flatten());
    user.map(Some).ok_or_else(|| {
        BenchError::Options("PostgreSQL will not run as root, and there is no user postgres".into())
    })
}
