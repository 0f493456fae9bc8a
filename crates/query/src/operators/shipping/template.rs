//! Plan templates, which a worker decodes once and runs many times.
//!
//! Decoding a plan makes DataFusion work out every node's properties again, which takes longer than
//! a short task's rows do. But two runs of one statement usually differ only in our own nodes, such
//! as a scan's filter or some broadcast rows. So a plan travels as a *template*, in which those
//! nodes are placeholders, beside a list of the operations that fill them.
//!
//! A worker caches decoded templates by their bytes. They are never run and hold nothing of any
//! table, so none can go stale.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use understudy_host::codec;

use super::codec::{Shipped, garbled};
use crate::batches::Batches;
use crate::operators::{Codec, Operation, Plan, nodes_of, with_like_inputs};

/// Counted in encoded bytes, of which decoded plans are about ten times the size.
const CACHE_BYTES: u64 = 1 << 20;
const TYPICAL_TEMPLATE_BYTES: u64 = 2 << 10;

/// Encodes the plan's template, and the operations for its placeholders from the top down.
pub(crate) fn pack(plan: &Plan) -> Result<Bytes> {
    let shipped = |node| Some(Shipped::of(node)?.finished(node));
    let operations = nodes_of(plan).filter_map(shipped).collect::<Result<Vec<_>>>()?;
    Ok(codec::encode(&(Codec::Template.write(plan)?, operations)))
}

pub(crate) struct PlanTemplates(Cache<Bytes, Plan, ByLength>);

impl Default for PlanTemplates {
    fn default() -> PlanTemplates {
        PlanTemplates(Cache::with_weighter(
            (CACHE_BYTES / TYPICAL_TEMPLATE_BYTES) as usize,
            CACHE_BYTES,
            ByLength,
        ))
    }
}

impl PlanTemplates {
    /// A plan that shares no state with any other.
    pub fn unpack(&self, packed: &[u8], functions: &TaskContext) -> Result<Plan> {
        let (encoded, operations): (Bytes, Vec<Shipped>) =
            codec::decode(packed).map_err(garbled)?;
        let template =
            self.0.get_or_insert_with(&encoded, || Codec::Template.read(&encoded, functions))?;
        fill(&template, &mut operations.into_iter())
    }
}

fn fill(template: &Plan, operations: &mut impl Iterator<Item = Shipped>) -> Result<Plan> {
    let missing = || internal_datafusion_err!("a plan has more blanks than operations");
    let operation =
        Placeholder::of(template).map(|_| operations.next().ok_or_else(missing)).transpose()?;
    let inputs = template
        .children()
        .into_iter()
        .map(|input| fill(input, operations))
        .collect::<Result<_>>()?;
    match operation {
        Some(operation) => Ok(operation.in_place_of(template, inputs)),
        None => with_like_inputs(template, inputs),
    }
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Bytes, Plan> for ByLength {
    fn weight(&self, encoded: &Bytes, _: &Plan) -> u64 {
        encoded.len() as u64
    }
}

#[derive(Debug)]
pub(crate) struct Placeholder;

impl Operation for Placeholder {
    const NAME: &str = "Placeholder";

    fn run(self: Arc<Self>, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<Batches> {
        internal_err!("a placeholder is filled before its plan runs")
    }
}

impl fmt::Display for Placeholder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
