//! What a run is to do, with every default already filled in.

use std::time::Duration;

use serde::{Serialize, Serializer};

use super::neighbours::Neighbour;
use crate::feed::Stream;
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
    /// The fraction of the reports and ad hoc queries that are sent.
    pub heavy_share: f64,
    /// Each stream, with its changes a second.
    pub feed: Vec<(Stream, f64)>,
    pub feeders: u32,
    pub tills: u32,
    pub neighbours: Vec<Neighbour>,
    #[serde(rename = "patience_seconds", serialize_with = "seconds")]
    pub patience: Duration,
    pub fault: Option<FaultPlan>,
    /// At night: how often the batch is rolled back, if it is, and whether every process is killed at the end.
    pub rollbacks: u32,
    pub crashes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Script {
    Day,
    Night(Batches),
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

impl Plan {
    pub fn name(&self) -> &'static str {
        match (self.script, self.arrivals) {
            (Script::Night(_), _) => "night",
            (Script::Day, Arrivals::BackToBack) => "stampede",
            (Script::Day, Arrivals::PerSecond(_)) => "day",
        }
    }

    pub fn tables(&self) -> &'static [Table] {
        match self.script {
            Script::Day => &Table::DAY,
            Script::Night(_) => &Table::NIGHT,
        }
    }

    pub fn connections(&self) -> u32 {
        self.analysts + self.feeders * self.feed.len() as u32
    }
}

fn seconds<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(duration.as_secs_f64())
}
