//! The reading end of an exchange.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion_common::Result;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use understudy_placement::{NodeId, WorkerId};

use super::parcels::unpack;
use super::shelf::Shelf;
use crate::batches::{BATCH_ROWS, Batches};
use crate::failure::Failure;
use crate::tasks::Caller;
use crate::transport::{
    Answer, Lane, ProbeTurn, Pull, Replace, Reply, Sources, StageRun, TaskLocation,
};

/// The copy of one lane of a spooled exchange keeps at most this fraction of a node's memory for
/// queries. A task may have hundreds of them.
const SPOOLED_LANE_SHARE: usize = 4096;
/// A worker that loses more runs of one task may be unable to call anybody, as when it has no
/// file descriptors. Its own task is then the one to be replaced.
const MAX_LOST_RUNS: usize = 3;

/// The tasks of a run of stages, as a gateway or one of those tasks reaches them.
pub trait Producers: Send + Sync {
    fn pull(&self, worker: WorkerId, pull: Pull, turn: ProbeTurn) -> BoxFuture<'static, Answer>;

    /// Says that the rest of a lane is not wanted.
    fn abandon(&self, location: TaskLocation, lane: Lane);

    /// Has a lost task of a spooled exchange run elsewhere, unless it already does.
    fn replace(
        self: Arc<Self>,
        request: Replace,
    ) -> BoxFuture<'static, Result<TaskLocation, Failure>>;
}

/// One reader's means of getting its rows of any exchange.
#[derive(Clone)]
pub struct Inlet {
    pub caller: Caller,
    pub run: Arc<StageRun>,
    pub producers: Arc<dyn Producers>,
    /// Its number among the tasks of its stage.
    pub reader: usize,
}

type Pages = BoxStream<'static, Result<Bytes>>;

/// A lane that has been asked for a page.
struct Reading {
    inlet: Inlet,
    location: TaskLocation,
    pull: Pull,
    /// `None` once the last page has come.
    coming: Option<BoxFuture<'static, Answer>>,
}

impl Inlet {
    /// The pages of all the reader's lanes, as they come.
    pub fn pages(&self, sources: &Sources) -> Pages {
        stream::select_all(self.lanes(sources)).boxed()
    }

    /// The pages of each of the reader's lanes. Nothing is asked for until a stream is polled.
    pub fn lanes(&self, sources: &Sources) -> Vec<Pages> {
        let (lanes, readers) = sources.lanes_for(self.reader);
        let read = |lane: Lane| {
            let worker = sources.workers[lane.task.number];
            let location = TaskLocation { worker, handle: self.run.handle };
            match self.run.spools {
                // The first reader to lose the task ends the attempt for all of them.
                false => self.read(location, lane, ProbeTurn { own: lane.number, among: readers }),
                true => self.clone().copy(location, lane).try_flatten_stream().boxed(),
            }
        };
        lanes.map(read).collect()
    }

    pub fn batches(&self, pages: Pages, schema: SchemaRef) -> Batches {
        let batches = move |page| stream::iter(unpack(page, schema.clone(), BATCH_ROWS));
        pages.map_ok(batches).try_flatten().boxed()
    }

    /// Each page is asked for as soon as the one before it is taken up.
    fn read(&self, location: TaskLocation, lane: Lane, turn: ProbeTurn) -> Pages {
        let pull = Pull { handle: location.handle, lane, position: 0, outlet: None };
        let unopened = Reading { inlet: self.clone(), location, pull, coming: None };
        let pages = stream::try_unfold(unopened, move |mut reading| async move {
            let Reading { inlet, pull, coming, .. } = &mut reading;
            if pull.position == 0 {
                *coming = Some(inlet.producers.pull(location.worker, *pull, turn));
            }
            let Some(answer) = coming else { return Ok(None) };
            let Reply::Pulled { outlet, page } = answer.await? else {
                let message = format!("{} sent something other than rows", location.worker);
                return Err(Failure::internal(message));
            };
            *pull = Pull { position: pull.position + 1, outlet: Some(outlet), ..*pull };
            *coming = (!page.last).then(|| inlet.producers.pull(location.worker, *pull, turn));
            Ok(Some((inlet.caller.row_counts.open(page), reading)))
        });
        pages.err_into().boxed()
    }

    /// Copies a lane of a spooled exchange, so that all its rows come from one run of its task.
    async fn copy(self, mut location: TaskLocation, lane: Lane) -> Result<Pages> {
        let mut lost_runs = 0;
        loop {
            let node = &self.caller.node;
            let mut shelf = Shelf::new(node, node.settings.memory_bytes / SPOOLED_LANE_SHARE);
            let copying = self.read(location, lane, ProbeTurn::ALONE).map(|it| shelf.put(it?));
            match copying.try_collect::<Vec<_>>().await.map_err(Failure::from) {
                Ok(pages) => return Ok(stream::iter(pages).map(|page| page.read()).boxed()),
                Err(failure) if failure.failed_worker() == Some(location.worker) => {
                    lost_runs += usize::from(matches!(failure, Failure::Lost(_)));
                    if let NodeId::Worker(own) = self.caller.node.host.node
                        && lost_runs > MAX_LOST_RUNS
                    {
                        return Err(Failure::Lost(own).into());
                    }
                    let (run, task) = (self.run.handle, lane.task);
                    let request = Replace { run, task, lost: location, failure };
                    location = self.producers.clone().replace(request).await?;
                }
                Err(failure) => return Err(failure.into()),
            }
        }
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        // A spooled lane may yet be read by this reader's replacement.
        if self.coming.is_some() && !self.inlet.run.spools {
            self.inlet.producers.abandon(self.location, self.pull.lane);
        }
    }
}
