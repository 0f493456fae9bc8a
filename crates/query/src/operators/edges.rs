//! Fragments, and the three ways in which rows leave one: gathered at the gateway, exchanged between workers, or
//! relayed through the gateway inside the next fragment's plan.
//!
//! An edge is a leaf of the fragment that reads it. It names no workers: tasks are routed when it runs.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::LexOrdering;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use understudy_placement::{Layout, SliceId};

use super::{Batches, Confirm, Expression, MaterializedScan, Operation, Plan, Scan, nodes_of, relabel};
use crate::failure::Failure;
use crate::node::provided;
use crate::running::Attempt;
use crate::serving::Running;
use crate::transport::{FragmentId, Parcel, ParcelName, decode_batches};

/// A piece of a plan that runs on workers.
#[derive(Clone, Debug)]
pub(crate) struct Fragment {
    pub id: FragmentId,
    pub plan: Plan,
    /// About how many rows its tasks take in, all together.
    pub rows: f64,
}

impl Fragment {
    /// The slices that it must visit, in order. If it only reads from exchanges there are none.
    pub fn slices(&self, layout: &Layout) -> Vec<SliceId> {
        let scanned = nodes_of(&self.plan).filter_map(Scan::of).map(|scan| (&scan.table, &scan.filter));
        let premises = nodes_of(&self.plan).filter_map(Confirm::of).flat_map(|confirm| &confirm.premises);
        let read = scanned.chain(premises.map(|premise| (&premise.table, &premise.filter)));
        let slices = read.flat_map(|(table, filter)| layout.slices_for_filter(table, filter));
        let materialized =
            nodes_of(&self.plan).filter_map(MaterializedScan::of).flat_map(MaterializedScan::slices);
        slices.chain(materialized).collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn exchanges(&self) -> impl Iterator<Item = &Exchange> {
        nodes_of(&self.plan).filter_map(Exchange::of)
    }
}

/// The rows of all of a fragment's tasks, at the gateway.
#[derive(Debug)]
pub(crate) struct Gather {
    pub fragment: Fragment,
    /// If given, each task's rows come in this order, and are merged.
    pub order: Option<LexOrdering>,
}

impl Operation for Gather {
    const NAME: &str = "Gather";

    fn ordering(&self) -> Option<&LexOrdering> {
        self.order.as_ref()
    }

    fn run(self: Arc<Self>, _: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<Batches> {
        let batches = provided::<Attempt>(&context)?.gather(&self, &context)?;
        Ok(batches.map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for Gather {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.order {
            Some(order) => write!(formatter, "Gather, merging by [{order}]"),
            None => formatter.write_str("Gather"),
        }
    }
}

/// The rows of one fragment's tasks, dealt straight to another's.
#[derive(Clone, Debug)]
pub(crate) struct Exchange {
    pub fragment: Fragment,
    pub dealing: Dealing,
}

#[derive(Clone, Debug)]
pub(crate) enum Dealing {
    /// Every task gets every row.
    Broadcast,
    /// A row goes to the task that would hold it if it were stored with this distribution key.
    Shuffle(Vec<Expression>),
}

impl Operation for Exchange {
    const NAME: &str = "Exchange";

    fn run(self: Arc<Self>, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<Batches> {
        internal_err!("an exchange becomes a boundary between stages before it runs")
    }
}

impl fmt::Display for Exchange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.dealing {
            Dealing::Broadcast => formatter.write_str("Broadcast"),
            Dealing::Shuffle(keys) => {
                let keys: Vec<_> = keys.iter().map(ToString::to_string).collect();
                write!(formatter, "Shuffle by [{}]", keys.join(", "))
            }
        }
    }
}

/// A few rows that the gateway has already computed. They cost one message a worker, where a broadcast costs one
/// for each pair, and the tasks that use them stay independent of each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Relayed {
    pub load: Load,
    /// Whether only the leading task produces them, so that they appear once in all.
    pub once: bool,
    /// Where they came from, for `EXPLAIN`.
    #[serde(skip)]
    pub source: Option<Plan>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Load {
    Inline(Bytes),
    /// Only the name travels with the plan.
    Parcel(ParcelName, #[serde(skip)] Option<Arc<Parcel>>),
}

impl Relayed {
    /// At the gateway: the parcels that `plan` names.
    pub fn parcels_of(plan: &Plan) -> Vec<Arc<Parcel>> {
        let parcel = |relayed: &Relayed| match &relayed.load {
            Load::Inline(_) => None,
            Load::Parcel(_, parcel) => parcel.clone(),
        };
        nodes_of(plan).filter_map(Relayed::of).filter_map(parcel).collect()
    }
}

impl Operation for Relayed {
    const NAME: &str = "Relayed";

    fn run(self: Arc<Self>, _: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<Batches> {
        if self.once && !provided::<Running>(&context)?.task.leads {
            return Ok(futures::stream::empty().boxed());
        }
        let batches = match &self.load {
            Load::Inline(encoded) => decode_batches(encoded)?,
            Load::Parcel(_, Some(parcel)) => parcel.batches()?,
            Load::Parcel(name, None) => {
                let running = provided::<Running>(&context)?;
                running
                    .parcels
                    .iter()
                    .find(|parcel| parcel.name == *name)
                    .ok_or(Failure::Lacking)?
                    .batches()?
            }
        };
        Ok(futures::stream::iter(batches).map(move |batch| relabel(batch, &schema)).boxed())
    }
}

impl fmt::Display for Relayed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Relay from the gateway to {} task", if self.once { "one" } else { "every" })
    }
}
