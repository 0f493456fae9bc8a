//! Recursive queries, which run at the gateway one round after another.
//!
//! DataFusion's operator is not used, for two reasons. It lets a round be read only once, and a
//! correlated subquery may need its outer rows twice. And for `UNION` it takes a row for new only
//! if its key's number is higher than all before it, which loses rows after two hashes collide.
//!
//! A join to the last round need not read its other side again. If that side is hashed, its index
//! is kept for all the rounds. Otherwise it is [searched](SearchingJoin) for the round's keys.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::unnest::UnnestExec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use understudy_dispatch::{Batches, unshared};

use crate::physical::joins::deduplicate::SeenRows;
use crate::physical::joins::hash_join::{HashJoin, SearchingJoin};
use crate::physical::{
    Apply, Exchange, Gather, Operation, Plan, effects_of, nodes_of, relabel, with_like_inputs,
};

/// For a plan that is about to be run.
pub(crate) fn with_own_recursion(plan: &Plan) -> Result<Plan> {
    let inputs = plan.children().into_iter().map(with_own_recursion).collect::<Result<Vec<_>>>()?;
    if let Some(query) = plan.downcast_ref::<RecursiveQueryExec>() {
        let (name, is_distinct) = (query.name().into(), query.is_distinct());
        let recursion = Recursion { name, is_distinct, is_volatile: has_volatile_call(&inputs[1]) };
        return Ok(recursion.in_place_of(plan, inputs));
    }
    // A filter would wait for a full batch, which an endless recursion may never give it.
    if let Some(filter) = plan.downcast_ref::<FilterExec>()
        && gives_rounds(&inputs[0])
    {
        return with_like_inputs(&(Arc::new(filter.with_batch_size(1)?) as Plan), inputs);
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

fn gives_rounds(plan: &Plan) -> bool {
    let streams = plan.is::<ProjectionExec>()
        || plan.is::<FilterExec>()
        || plan.is::<GlobalLimitExec>()
        || plan.is::<UnnestExec>()
        || Apply::of(plan).is_some();
    Recursion::of(plan).is_some() || streams && gives_rounds(plan.children()[0])
}

/// For DataFusion's nodes, since those that stand in for them do not show their expressions.
fn has_volatile_call(plan: &Plan) -> bool {
    nodes_of(plan).any(|node| {
        let fragment = Gather::of(node).map(|it| &it.fragment);
        let fragment = fragment.or(Exchange::of(node).map(|it| &it.fragment));
        effects_of(node).is_volatile || fragment.is_some_and(|it| has_volatile_call(&it.plan))
    })
}

/// Rows that are kept for one round, and are charged to the memory for queries.
#[derive(Debug)]
struct Held {
    batches: Vec<RecordBatch>,
    reservation: MemoryReservation,
}

impl Held {
    fn new(context: &TaskContext) -> Held {
        let reservation = MemoryConsumer::new(Recursion::NAME).register(context.memory_pool());
        Held { batches: Vec::new(), reservation }
    }

    fn push(&mut self, batch: RecordBatch) -> Result<()> {
        let batch = unshared(batch)?;
        self.reservation.try_grow(batch.get_array_memory_size())?;
        self.batches.push(batch);
        Ok(())
    }

    fn read(self: Arc<Self>) -> Batches {
        stream::iter(0..self.batches.len()).map(move |at| Ok(self.batches[at].clone())).boxed()
    }
}

/// Its inputs are the first term and the recursive one.
#[derive(Debug)]
struct Recursion {
    /// That by which the recursive term reads the last round's rows.
    name: String,
    is_distinct: bool,
    /// Whether the recursive term calls anything volatile, so that no index may be kept.
    is_volatile: bool,
}

impl Recursion {
    /// A copy of `plan` without its state that reads `last`, and whether it does read it.
    fn next_round(
        &self,
        plan: &Plan,
        last: &Arc<Held>,
        shared: &mut HashMap<u64, Arc<OnceCell<Arc<Held>>>>,
    ) -> Result<(Plan, bool)> {
        if let Some(leaf) = LastRound::of(plan).filter(|leaf| leaf.name == self.name) {
            let leaf = LastRound { rows: Some(last.clone()), ..leaf.clone() };
            return Ok((leaf.in_place_of(plan, Vec::new()), true));
        }
        let (mut inputs, mut reads, mut right_reads) = (Vec::new(), false, false);
        for input in plan.children() {
            let (input, reads_last) = self.next_round(input, last, shared)?;
            inputs.push(input);
            (reads, right_reads) = (reads | reads_last, reads_last);
        }
        if let Some(join) = HashJoin::of(plan).filter(|_| reads) {
            // The rounds of any other recursion may change too.
            if !self.is_volatile && nodes_of(&inputs[0]).all(|node| LastRound::of(node).is_none()) {
                return Ok((join.clone().in_place_of(plan, inputs), true));
            } else if let Some(join) = SearchingJoin::standing_in_for(plan).filter(|_| !right_reads)
            {
                return Ok((join.in_place_of(plan, inputs), true));
            }
        }
        let node = match OncePerRound::of(plan) {
            Some(&OncePerRound { id, .. }) if reads => {
                let rows = shared.entry(id).or_default().clone();
                OncePerRound { id, rows: Some(rows) }.in_place_of(plan, inputs)
            }
            _ => with_like_inputs(plan, inputs)?,
        };
        Ok((node, reads))
    }
}

impl Operation for Recursion {
    const NAME: &str = "Recursion";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        // Within another recursive query this one is run once a round, and starts afresh each time.
        let seen = self.is_distinct.then(|| SeenRows::new(&schema, &context)).transpose()?;
        let start = (inputs[0].execute(0, context.clone())?, Held::new(&context), seen);
        let fixed = Arc::new((self, reset_plan_states(inputs[1].clone())?, schema, context));
        let batches = stream::try_unfold(start, move |(mut round, mut held, mut seen)| {
            let fixed = fixed.clone();
            async move {
                let (recursion, term, schema, context) = &*fixed;
                loop {
                    let Some(mut batch) = round.try_next().await? else {
                        if held.batches.is_empty() {
                            return Result::Ok(None);
                        }
                        let last = Arc::new(std::mem::replace(&mut held, Held::new(context)));
                        let (next, _) = recursion.next_round(term, &last, &mut HashMap::new())?;
                        round = next.execute(0, context.clone())?;
                        continue;
                    };
                    batch = relabel(batch, schema)?;
                    if let Some(seen) = &mut seen {
                        batch = seen.keep_new(&batch)?;
                    }
                    if batch.num_rows() > 0 {
                        held.push(batch.clone())?;
                    }
                    return Ok(Some((batch, (round, held, seen))));
                }
            }
        });
        Ok(batches.boxed())
    }
}

impl fmt::Display for Recursion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

/// Some columns of the rows that the named recursive query gave in its last round.
#[derive(Clone, Debug)]
pub struct LastRound {
    name: String,
    columns: Vec<usize>,
    rows: Option<Arc<Held>>,
}

impl LastRound {
    pub fn new(name: &str, columns: Vec<usize>) -> LastRound {
        LastRound { name: name.to_owned(), columns, rows: None }
    }
}

impl Operation for LastRound {
    const NAME: &str = "LastRound";

    fn run(self: Arc<Self>, _: &[Plan], schema: SchemaRef, _: Arc<TaskContext>) -> Result<Batches> {
        let Some(rows) = self.rows.clone() else {
            return internal_err!("the last round of {} was read from outside it", self.name);
        };
        Ok(rows.read().map(move |batch| relabel(batch?.project(&self.columns)?, &schema)).boxed())
    }
}

impl fmt::Display for LastRound {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Rows of the last recursive step")
    }
}

/// A [shared](understudy_rewrite::Shared) subplan that reads the last round. Whichever of its
/// copies runs first in a round computes the rows for them all.
#[derive(Debug)]
pub(crate) struct OncePerRound {
    id: u64,
    /// There are none to share if the optimizer has found that the last round does not matter.
    rows: Option<Arc<OnceCell<Arc<Held>>>>,
}

impl OncePerRound {
    pub fn new(id: u64) -> OncePerRound {
        OncePerRound { id, rows: None }
    }
}

impl Operation for OncePerRound {
    const NAME: &str = "OncePerRound";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (input, rows) = (inputs[0].clone(), self.rows.clone().unwrap_or_default());
        let compute = move || async move {
            let (mut held, mut batches) = (Held::new(&context), input.execute(0, context)?);
            while let Some(batch) = batches.try_next().await? {
                held.push(batch)?;
            }
            Result::<_>::Ok(Arc::new(held))
        };
        let batches =
            async move { Result::<_>::Ok(rows.get_or_try_init(compute).await?.clone().read()) };
        Ok(batches.try_flatten_stream().map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for OncePerRound {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Once for each recursive step")
    }
}
