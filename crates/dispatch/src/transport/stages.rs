//! What the messages about stages carry. [`exchange`](crate::exchange) explains the terms.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_placement::{Bucket, Epoch, Hashing, SliceId, WorkerId};
use understudy_transaction::{BulkGrant, ReadView};

use super::{BroadcastHash, FragmentId, TaskHandle};
use crate::pools::PriorityPool;

/// Names a task within one run of a fragment's stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StageTask {
    pub stage: FragmentId,
    pub number: usize,
}

/// Where a task has been installed. Each replacement has a handle of its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskLocation {
    pub worker: WorkerId,
    pub handle: TaskHandle,
}

/// What all the tasks of one run have in common. An attempt may run a fragment several times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageRun {
    /// Every worker keeps its first tasks under this.
    pub handle: TaskHandle,
    pub view: ReadView,
    pub pool: PriorityPool,
    /// Whether the exchanges are spooled.
    pub spools: bool,
}

/// Tasks for one worker, or for a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Installation {
    pub run: StageRun,
    pub handle: TaskHandle,
    /// Those that the tasks belong to.
    pub stages: Vec<EncodedStage>,
    /// In order of their workers.
    pub tasks: Vec<(WorkerId, TaskShare)>,
}

/// What one task of a stage does not have in common with the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskShare {
    pub task: StageTask,
    pub slices: Vec<(SliceId, Epoch)>,
    /// For a task that replaces one whose writes have been undone.
    pub grant: Option<BulkGrant>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedStage {
    pub id: FragmentId,
    /// A [`Stage`], which only those who run it need decode.
    pub stage: Bytes,
    /// The cached broadcasts that its plan names.
    pub broadcasts: Vec<BroadcastHash>,
    pub lanes: Lanes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Stage {
    pub work: StageWork,
    pub page_bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum StageWork {
    /// Without a shuffle, every row is for every consumer.
    Plan { encoded: Bytes, shuffle: Option<Shuffle> },
    /// Passes on parcels as they are.
    Relay(Sources),
}

/// Which consumer each row is for.
#[derive(Debug, Serialize, Deserialize)]
pub struct Shuffle {
    /// The columns that are hashed.
    pub keys: Vec<usize>,
    pub hashing: Hashing,
    /// Ranges of buckets in order from zero, each by its first, with the consumer that takes it.
    pub ranges: Vec<(Bucket, usize)>,
    /// How many columns are sent. Any others were added above the fragment only to be hashed.
    pub width: usize,
    pub skew: Skew,
}

/// The rows of a shuffle that do not go to the consumer of their bucket.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Skew {
    /// For a row with a null in any key.
    pub nulls_go: Destination,
    pub popular: Vec<Bucket>,
    pub popular_go: Destination,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Destination {
    #[default]
    ByHash,
    Nowhere,
    /// To one consumer, which depends only on the producer's number. A task that is run again must
    /// send each consumer the same rows, in whatever order it then finds them.
    Anywhere,
    Everywhere,
}

/// Divides tasks into groups of consecutive ones. It has the number of each group's first, and then
/// the number of tasks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds(Vec<usize>);

impl Bounds {
    pub fn of_sizes(sizes: impl IntoIterator<Item = usize>) -> Bounds {
        let mut bounds = vec![0];
        sizes.into_iter().for_each(|size| bounds.push(bounds[bounds.len() - 1] + size));
        Bounds(bounds)
    }

    /// Each of these tasks is a group by itself.
    pub fn singly(tasks: std::ops::Range<usize>) -> Bounds {
        Bounds((tasks.start..=tasks.end).collect())
    }

    pub fn groups(&self) -> usize {
        self.0.len() - 1
    }

    pub fn group_of(&self, task: usize) -> usize {
        self.0.partition_point(|&first| first <= task) - 1
    }

    pub fn members(&self, group: usize) -> std::ops::Range<usize> {
        self.0[group]..self.0[group + 1]
    }
}

/// The lanes of a stage's tasks, by the consumers whose parcels they carry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Lanes {
    /// Every task has a lane for each of these groups.
    ToGroups(Bounds),
    /// The nth task has a lane for each member of the nth group.
    ToMembers(Bounds),
}

impl Lanes {
    pub fn of(&self, task: usize) -> Bounds {
        match self {
            Lanes::ToGroups(groups) => groups.clone(),
            Lanes::ToMembers(groups) => Bounds::singly(groups.members(task)),
        }
    }
}

/// The stage that some tasks read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sources {
    pub stage: FragmentId,
    /// Where each of its tasks first runs.
    pub workers: Vec<WorkerId>,
    pub wiring: Wiring,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Wiring {
    /// Each of so many readers has a lane of every task.
    Crossed { readers: usize },
    /// The nth reader has the only lanes of the nth of these groups of tasks.
    Combined(Bounds),
    /// The nth of these groups of readers has the lanes of the nth task.
    Spread(Bounds),
}

/// One lane of one task.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lane {
    pub task: StageTask,
    pub number: usize,
}

impl Sources {
    /// The lanes that one reader has, and how many each of their tasks has in all.
    pub fn lanes_for(&self, reader: usize) -> (impl Iterator<Item = Lane>, usize) {
        let (tasks, number, lanes) = match &self.wiring {
            Wiring::Crossed { readers } => (0..self.workers.len(), reader, *readers),
            Wiring::Combined(groups) => (groups.members(reader), 0, 1),
            Wiring::Spread(groups) => {
                let group = groups.group_of(reader);
                let members = groups.members(group);
                (group..group + 1, reader - members.start, members.len())
            }
        };
        let stage = self.stage;
        (tasks.map(move |task| Lane { task: StageTask { stage, number: task }, number }), lanes)
    }
}

/// Asks for one page of a lane.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub handle: TaskHandle,
    pub lane: Lane,
    /// How many pages the reader has had.
    pub position: usize,
    /// The outlet that they came from. A task that was installed again under the same handle, by a
    /// message that came late, has another, and must not be read from the middle.
    pub outlet: Option<u64>,
}
