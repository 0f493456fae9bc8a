//! Running a statement's [subplans](understudy_rewrite::subplan).
//!
//! Each run is an attempt of its own at the statement's snapshot, so its arguments choose slices
//! and skip segments as a statement's parameters do, and its plan is reused in the same way. It is
//! not retried: its failure is that of the attempt that it is run for.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::ScalarUDF;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use understudy_dispatch::Batches;
use understudy_planner::{BoundPlan, DistributedPlans, GenericPlan};
use understudy_rewrite::{Materialization, Runs, Subplan, optimize_subplan};

use super::{Attempt, Gateway, Query, Reuse};

/// For the distributed plans of one statement's subplans.
const PLAN_CACHE_BYTES: usize = 4 << 20;

/// What one run of a statement or of a subplan has for the subplans that it calls.
pub(crate) struct Frame {
    statement: Arc<Statement>,
    /// That of the function's call or the statement around it, unless this is one. It is weak,
    /// since the rows that it keeps may hold this one.
    outer: Option<Weak<Frame>>,
    kept: Mutex<HashMap<u64, Arc<tokio::sync::Mutex<KeptRows>>>>,
}

struct Statement {
    /// It has a cache of plans of its own, since these may hold the functions of a session.
    gateway: Arc<Gateway>,
    plans: Mutex<HashMap<u64, Option<Arc<GenericPlan>>>>,
    is_in_turn: AtomicBool,
}

/// The rows so far of a subplan that is run once.
struct KeptRows {
    batches: Vec<RecordBatch>,
    unread: stream::Fuse<Batches>,
    reservation: MemoryReservation,
}

impl Frame {
    fn of_statement(gateway: &Gateway) -> Arc<Frame> {
        let plans = Arc::new(DistributedPlans::new(PLAN_CACHE_BYTES));
        let gateway = Arc::new(Gateway { plans, ..gateway.clone() });
        let statement = Statement { gateway, plans: Mutex::default(), is_in_turn: false.into() };
        Arc::new(Frame { statement: Arc::new(statement), outer: None, kept: Mutex::default() })
    }
}

impl Statement {
    fn bind(&self, subplan: &Subplan, arguments: &[ScalarValue]) -> Result<BoundPlan> {
        let generic = || {
            let (plan, parameters) = subplan.generic().clone();
            let can_be_generic = parameters.is_empty() || Materialization::all_in(&plan).is_empty();
            can_be_generic.then(|| GenericPlan::new(plan, parameters))
        };
        let generic = self.plans.lock().entry(subplan.id).or_insert_with(generic).clone();
        match generic.and_then(|plan| plan.bind(arguments, 0)) {
            Some(bound) => Ok(bound),
            None => {
                Ok(optimize_subplan(self.gateway.environment.state(), subplan, arguments)?.into())
            }
        }
    }
}

impl Attempt {
    fn frame(&self) -> &Arc<Frame> {
        self.frame.get_or_init(|| Frame::of_statement(&self.gateway))
    }

    /// Whether the order of the statement's calls shows, as it does `here` if that is true.
    pub(super) fn is_in_turn(&self, here: bool) -> bool {
        if here {
            self.frame().statement.is_in_turn.store(true, Relaxed);
        }
        self.frame.get().is_some_and(|frame| frame.statement.is_in_turn.load(Relaxed))
    }

    pub(super) fn subplan_rows(
        &self,
        function: &Arc<ScalarUDF>,
        arguments: Vec<ScalarValue>,
        context: &TaskContext,
    ) -> Result<Batches> {
        let missing = || internal_datafusion_err!("{} cannot be run", function.name());
        let (subplan, own) = (Subplan::of(function).ok_or_else(missing)?, self.frame());
        let of_call = own.outer.clone().unwrap_or_else(|| Arc::downgrade(own));
        let keeper = match subplan.runs {
            Runs::EachTime => return self.start_subplan(subplan, &arguments, Some(of_call)),
            Runs::EachCall => return self.start_subplan(subplan, &arguments, None),
            _ if arguments.is_empty() => of_call.upgrade().ok_or_else(missing)?,
            _ => own.clone(),
        };
        let known = keeper.kept.lock().get(&subplan.id).cloned();
        let rows = match known {
            Some(rows) => rows,
            None => {
                let unread = self.start_subplan(subplan, &arguments, Some(of_call))?.fuse();
                let reservation = MemoryConsumer::new("KeptRows").register(context.memory_pool());
                let rows = Arc::new(KeptRows { batches: Vec::new(), unread, reservation }.into());
                keeper.kept.lock().entry(subplan.id).or_insert(rows).clone()
            }
        };
        let is_whole = subplan.runs == Runs::OnceWhole;
        let next = move |(rows, at): (Arc<tokio::sync::Mutex<KeptRows>>, usize)| async move {
            let mut kept = rows.lock().await;
            while (is_whole || kept.batches.len() <= at)
                && let Some(batch) = kept.unread.try_next().await?
            {
                kept.reservation.try_grow(batch.get_array_memory_size())?;
                kept.batches.push(batch);
            }
            Ok(kept.batches.get(at).cloned().map(|batch| (batch, (rows.clone(), at + 1))))
        };
        Ok(stream::try_unfold((rows, 0), next).boxed())
    }

    fn start_subplan(
        &self,
        subplan: &Subplan,
        arguments: &[ScalarValue],
        outer: Option<Weak<Frame>>,
    ) -> Result<Batches> {
        // Statements that all held their slots would wait for ever for their subplans'.
        self.leave_admission();
        let statement = self.frame().statement.clone();
        let query = Query {
            gateway: statement.gateway.clone(),
            plan: statement.bind(subplan, arguments)?,
            view: self.view.clone(),
            queueing: self.queueing.clone(),
            reuse: if self.context.may_reuse { Reuse::Allowed } else { Reuse::Forbidden },
            explains: false,
            frame: Some(Arc::new(Frame { statement, outer, kept: Mutex::default() })),
        };
        let retry_state = self.retry_state.clone();
        let starting = async move {
            let (attempt, plan) = query.attempt(&retry_state, None, true).await?;
            let rows = attempt.execute(&plan).await?;
            Result::Ok(attempt.without_slot_after_first(rows))
        };
        let mut rows = starting.try_flatten_stream().boxed();
        Ok(stream::poll_fn(move |context| poll_nested(&mut rows, context)).boxed())
    }

    /// The reader of a subplan's rows may run others before it asks for more, or never ask. The
    /// result also keeps the attempt, without which workers would stop its tasks.
    fn without_slot_after_first(self: Arc<Self>, rows: Batches) -> Batches {
        let attempt = self.clone();
        let rows = rows.inspect(move |_| attempt.leave_admission());
        let ended = stream::poll_fn(move |_| {
            self.note_finished();
            self.retry_state.forget_attempt(self.caller.query.number);
            Poll::Ready(None)
        });
        rows.chain(ended).boxed()
    }
}

/// Subplans call each other as deeply as functions and subqueries may be nested.
#[recursive::recursive]
fn poll_nested(rows: &mut Batches, context: &mut Context) -> Poll<Option<Result<RecordBatch>>> {
    rows.poll_next_unpin(context)
}
