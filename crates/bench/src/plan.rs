//! What a run is to do, with every default already filled in.

use std::time::Duration;

use serde::{Serialize, Serializer};

use crate::feed::{FeedStyle, Stream};
use crate::grocery::schema::Table;

#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    pub script: Script,
    #[serde(rename = "warm_up_seconds", serialize_with = "seconds")]
    pub warm_up: Duration,
    #[serde(rename = "duration_seconds", serialize_with = "seconds")]
    pub duration: Duration,
    pub analysts: u32,
    pub arrivals: Arrivals,
    /// How many times the usual reports and ad hoc queries are sent.
    pub heavy_share: f64,
    pub asks_extremes: bool,
    pub dashboard_style: DashboardStyle,
    /// Each stream, with its changes a second.
    pub feed: Vec<(Stream, f64)>,
    pub feed_style: FeedStyle,
    pub feeders: u32,
    pub tills: u32,
    pub neighbours: Vec<Neighbour>,
    #[serde(rename = "patience_seconds", serialize_with = "seconds")]
    pub request_timeout: Duration,
    pub fault: Option<FaultPlan>,
    pub overload: Option<Overload>,
    /// How often the workers' files are dropped from the page cache.
    #[serde(rename = "evicts_every_seconds", serialize_with = "optional_seconds")]
    pub evicts_every: Option<Duration>,
    /// At night: how often the batch is rolled back, if it is, and whether every process is killed
    /// at the end.
    pub rollbacks: u32,
    pub crashes: bool,
    /// For [`Script::Cost`]: the ids of the server's processes.
    #[serde(skip)]
    pub processes: Vec<i32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum DashboardStyle {
    /// Five prepared statements, as from an application.
    #[default]
    Prepared,
    /// 23 shapes of text with the values written in, as from BI tools.
    Text,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Script {
    Day,
    Night(Batches),
    /// Each kind of small request in turn, with nothing else running.
    Cost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Batches {
    Rollback,
    Commit,
    Both,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrivals {
    PerSecond(u32),
    BackToBack,
}

/// A stretch of a day in which far more is asked than usual.
#[derive(Clone, Debug, Serialize)]
pub struct Overload {
    /// How many times the usual rate of queries is offered.
    pub factor: f64,
    #[serde(rename = "seconds", serialize_with = "seconds")]
    pub length: Duration,
    /// Threads that only use up processor time meanwhile.
    pub busy_threads: u32,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultPlan {
    pub kind: FaultKind,
    /// `None` for a third of the way in. The report's timeline says when that was.
    #[serde(skip)]
    pub at: Option<Duration>,
    #[serde(rename = "seconds", serialize_with = "seconds")]
    pub length: Duration,
    pub victims: Vec<String>,
    /// For [`FaultKind::CutOff`]: the shell commands that cut the network and heal it.
    pub commands: Option<(String, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and later `understudy start`.
    Kill,
    /// SIGSTOP, and later SIGCONT.
    Pause,
    /// SIGKILL, and later `understudy start` with the node's directory erased.
    EmptyDisk,
    /// The command given as --cut, and later the one given as --heal.
    CutOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Neighbour {
    /// Reads once in a transaction that it never ends.
    HeldSnapshot,
    /// Changes a store and a product, and neither commits nor rolls back.
    IdleTransaction,
    /// Asks for every sale line, and takes ten a second.
    SlowReader,
    /// Compares every sale of a product with every other.
    RunawayJoin,
    /// A user who may only read, and tries every known way to stop the others, one after another.
    Hostile,
}

impl Plan {
    pub fn name(&self) -> &'static str {
        match (self.script, self.arrivals) {
            (Script::Night(_), _) => "night",
            (Script::Cost, _) => "cost",
            (Script::Day, Arrivals::BackToBack) => "stampede",
            (Script::Day, Arrivals::PerSecond(_)) => "day",
        }
    }

    pub fn tables(&self) -> &'static [Table] {
        match self.script {
            Script::Day | Script::Cost => &Table::DAY,
            Script::Night(_) => &Table::NIGHT,
        }
    }

    pub fn connections(&self) -> u32 {
        let crowd = if self.overload.is_some() { self.analysts } else { 0 };
        self.analysts + crowd + self.feeders * self.feed.len() as u32
    }
}

fn optional_seconds<S: Serializer>(
    duration: &Option<Duration>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    duration.map(|duration| duration.as_secs_f64()).serialize(serializer)
}

fn seconds<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(duration.as_secs_f64())
}
