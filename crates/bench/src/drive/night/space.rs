//! What a batch costs Understudy in disk, by its own tables, and in memory, by the kernel's count.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::connection::Connection;
use crate::drive::run::Run;
use crate::error::{BenchError, Failure};
use crate::record::night::{Batch, Space};
use crate::target::System;

const MEMORY_INTERVAL: Duration = Duration::from_millis(10);
/// This is long because each poll reaches every worker, during what should be a quiet stretch.
const CLEANUP_INTERVAL: Duration = Duration::from_millis(500);
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn in_use(run: &Run) -> Result<Space, Failure> {
    let sql = "SELECT sum(journal_bytes), sum(pinned_bytes), sum(undecided_bytes) \
               FROM understudy.journals";
    let [journal_bytes, pinned_bytes, undecided_bytes] =
        numbers(&mut run.server.connect_later(), sql).await?;
    Ok(Space { journal_bytes, pinned_bytes, undecided_bytes, asking_seconds: 0.0 })
}

pub async fn left_to_delete(connection: &mut Connection) -> Result<u64, Failure> {
    let [bytes] = numbers(connection, "SELECT sum(bytes_left) FROM understudy.cleanup").await?;
    Ok(bytes)
}

/// When nine tenths of a rolled-back batch's files had gone. The feed is always leaving some of its
/// own.
pub async fn returned(run: &Run, used: Option<Space>) -> Option<Duration> {
    let (little, mut connection) = (used?.undecided_bytes / 10, run.server.connect_later());
    let waiting = async {
        loop {
            sleep(CLEANUP_INTERVAL).await;
            if left_to_delete(&mut connection).await.is_ok_and(|left| left <= little) {
                return run.now();
            }
        }
    };
    timeout(CLEANUP_TIMEOUT, waiting).await.ok()
}

async fn numbers<const N: usize>(
    connection: &mut Connection,
    sql: &str,
) -> Result<[u64; N], Failure> {
    let rows = connection.query_text(sql).await?;
    let parsed =
        (0..N).map(|column| rows.first()?.get(column)?.parse().ok()).collect::<Option<Vec<u64>>>();
    let numbers = parsed.and_then(|numbers| numbers.try_into().ok());
    numbers.ok_or_else(|| Failure::Wrong(format!("`{sql}` did not give {N} numbers")))
}

/// The workers' processes.
pub struct Memory(Vec<i32>);

impl Memory {
    pub async fn of_workers(system: Option<&System>) -> Result<Memory, BenchError> {
        let Some(system) = system else { return Ok(Memory(Vec::new())) };
        let nodes = system.status().await?.nodes.into_iter();
        Ok(Memory(nodes.filter(|node| node.role == "worker").filter_map(|node| node.pid).collect()))
    }

    pub async fn watch(
        &self,
        batch: impl Future<Output = Result<Batch, BenchError>>,
    ) -> Result<Batch, BenchError> {
        let mut most = None;
        let sampling = async {
            loop {
                most = most.max(self.0.iter().filter_map(|&pid| private_bytes(pid)).max());
                sleep(MEMORY_INTERVAL).await;
            }
        };
        let batch = tokio::select! {
            batch = batch => batch?,
            never = sampling => never,
        };
        Ok(Batch { most_worker_memory_bytes: most, ..batch })
    }
}

/// Resident, apart from the program's own pages, which all the nodes share.
fn private_bytes(pid: i32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
