//! Plan templates, which a worker decodes once and runs many times.
//!
//! Decoding a plan makes DataFusion work out every node's properties again, which takes longer than
//! a short task's rows do. But two runs of one statement usually differ only in our own nodes, such
//! as a scan's filter or some broadcast rows. So a plan travels as a *template*, in which those
//! nodes are placeholders, beside a list of the operations that fill them.
//!
//! The template of a [kept](super::kept) fragment is also encoded only once, so the values of its
//! parameters travel beside it too. A worker [compiles](crate::physical::compiled) such a one.
//!
//! A worker caches decoded templates under a hash of their bytes. They are never run and hold
//! nothing of any table, so none can go stale.

use std::collections::BTreeSet;
use std::fmt;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion_proto::protobuf;
use prost::Message;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, CachedBroadcast, Failure, plan_bytes};
use understudy_host::codec;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::codec::{Shipped, garbled};
use super::round_trip::check_template;
use crate::physical::aggregates::ranges::without_ranges;
use crate::physical::compiled::{Values, compile, is_ready};
use crate::physical::parameters::{positions_in, with_values};
use crate::physical::streak::Streak;
use crate::physical::{
    Codec, GatewayBroadcast, Operation, Payload, PerPart, Plan, Scan, is_light, nodes_of,
    with_like_inputs,
};

/// Counted in encoded bytes, of which decoded plans are about ten times the size.
const CACHE_BYTES: u64 = 1 << 20;
const TYPICAL_TEMPLATE_BYTES: u64 = 2 << 10;

/// A template at the gateway.
pub(super) struct Template {
    /// Stands for `encoded`, `usage`, and the kinds of node that fill the placeholders.
    name: u128,
    encoded: Bytes,
    usage: Usage,
    /// The parameters whose values are sent with each run.
    parameters: BTreeSet<usize>,
    /// For each cached aggregate from the top down, a hash of its template, and its parameters.
    partials: Vec<(u128, BTreeSet<usize>)>,
    was_sent: AtomicBool,
}

#[derive(Clone, Copy, Hash, Serialize, Deserialize)]
enum Usage {
    /// The values in it are those of the run.
    Once,
    Kept {
        is_read_whole: bool,
    },
}

/// One run of a template, as it is sent.
#[derive(Serialize, Deserialize)]
struct Packed {
    /// It comes first, so that it can be decoded alone.
    name: u128,
    usage: Usage,
    values: Vec<(usize, Vec<u8>)>,
    /// For its placeholders, from the top down.
    operations: Vec<Shipped>,
}

impl Template {
    pub fn once(plan: &Plan, functions: &TaskContext) -> Result<Template> {
        Template::new(plan, Usage::Once, functions)
    }

    pub fn kept(plan: &Plan, is_read_whole: bool, functions: &TaskContext) -> Result<Template> {
        Template::new(plan, Usage::Kept { is_read_whole }, functions)
    }

    fn new(plan: &Plan, usage: Usage, functions: &TaskContext) -> Result<Template> {
        check_template(plan, functions)?;
        let parameters = |plan| match usage {
            Usage::Once => BTreeSet::new(),
            Usage::Kept { .. } => positions_in(plan),
        };
        let (encoded, mut name) = (Codec::Template.write(plan)?, Xxh3::new());
        (&encoded, usage).hash(&mut name);
        nodes_of(plan).for_each(|node| node.name().hash(&mut name));
        let cached = nodes_of(plan).filter(|node| PerPart::of(node).is_some());
        let partials = cached
            .map(PerPart::partial_beneath)
            .map(|partial| Ok((xxh3_128(&Codec::Template.write(partial)?), parameters(partial))));
        let partials = partials.collect::<Result<_>>()?;
        Ok(Template {
            name: name.digest128(),
            encoded,
            usage,
            parameters: parameters(plan),
            partials,
            was_sent: false.into(),
        })
    }

    /// Encodes a run. Our nodes in `run` must be those of the template's plan, in the same order.
    pub fn pack(&self, run: &Plan, values: &[ScalarValue]) -> Result<Bytes> {
        let encode = |&position: &usize| {
            Ok((position, protobuf::ScalarValue::try_from(&values[position])?.encode_to_vec()))
        };
        let values = self.parameters.iter().map(encode).collect::<Result<Vec<_>>>()?;
        let mut partials = self.partials.iter();
        let shipped = |node| match Shipped::of(node)? {
            Shipped::PerPart(per_part) => {
                let (outline, parameters) = partials.next().expect("the template has it too");
                let own = values.iter().filter(|(position, _)| parameters.contains(position));
                let fingerprint = Some(fingerprint(*outline, own, node));
                Some(Shipped::PerPart(per_part.with_fingerprint(fingerprint)))
            }
            other => Some(other).filter(Shipped::is_filled_in),
        };
        let operations = nodes_of(run).filter_map(shipped).collect();
        let Template { name, usage, .. } = *self;
        let own = codec::encode(&Packed { name, usage, values, operations });
        Ok(plan_bytes::join(&own, &self.encoded, self.was_sent.swap(true, Ordering::Relaxed)))
    }
}

/// Equal only for cached aggregates that do the same to the same rows: it covers the template of
/// the aggregate, the values of its parameters, and what fills its placeholders. It leaves out
/// the scan's ranges, which the worker adds for each part.
fn fingerprint(outline: u128, values: impl Iterator<Item: Hash>, per_part: &Plan) -> u128 {
    let mut hasher = Xxh3::new();
    outline.hash(&mut hasher);
    values.for_each(|value| value.hash(&mut hasher));
    for node in nodes_of(PerPart::partial_beneath(per_part)) {
        if let Some(broadcast) = GatewayBroadcast::of(node) {
            (broadcast.name(), broadcast.once).hash(&mut hasher);
        } else if let Some(scan) = Scan::of(node) {
            codec::encode(&without_ranges(scan)).hash(&mut hasher);
        } else if let Some(operation) = Shipped::of(node) {
            codec::encode(&operation).hash(&mut hasher);
        }
    }
    hasher.digest128()
}

pub struct PlanTemplates(Cache<u128, Arc<DecodedTemplate>, ByLength>);

/// A template on a worker.
pub struct DecodedTemplate {
    plan: Plan,
    encoded_bytes: usize,
    /// Whether it is kept, wholly compiled, and light.
    suits_glances: bool,
    pub glances: Streak,
}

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
        let cut_short = || internal_datafusion_err!("a plan is cut short");
        let (own, encoded) = plan_bytes::split(packed).ok_or_else(cut_short)?;
        let Packed { name, usage, values, operations } = codec::decode(own).map_err(garbled)?;
        let values = decode_values(values)?;
        let decode = || {
            if encoded.is_empty() {
                return Err(Failure::TemplateMissing.into());
            }
            let (mut plan, mut suits_glances) = (Codec::Template.read(encoded, functions)?, false);
            if let Usage::Kept { is_read_whole } = usage {
                // The compiler must see which of our nodes are where.
                let filled = fill(&plan, &mut operations.iter().cloned(), None)?;
                let compiled = compile(&filled, &Values::default(), is_read_whole)?;
                suits_glances = is_ready(&compiled) && nodes_of(&compiled).all(is_light);
                plan = blank(&compiled)?;
            }
            let (encoded_bytes, glances) = (encoded.len(), Streak::default());
            Result::<_>::Ok(Arc::new(DecodedTemplate {
                plan,
                encoded_bytes,
                suits_glances,
                glances,
            }))
        };
        let template = self.0.get_or_insert_with(&name, decode)?;
        let values = matches!(usage, Usage::Kept { .. }).then_some(&values);
        fill(&template.plan, &mut operations.into_iter(), values)
    }

    /// The template of a packed plan, if it has been decoded and suits a glance.
    pub fn for_glances(&self, packed: &[u8]) -> Option<Arc<DecodedTemplate>> {
        let name: u128 = codec::decode(plan_bytes::split(packed)?.0).ok()?;
        self.0.get(&name).filter(|template| template.suits_glances)
    }
}

impl DecodedTemplate {
    /// The plan, unless it needs more of a task than the rows of its scans.
    pub fn for_glance(&self, packed: &[u8], broadcasts: &[Arc<CachedBroadcast>]) -> Option<Plan> {
        let Packed { values, mut operations, .. } =
            codec::decode(plan_bytes::split(packed)?.0).ok()?;
        for operation in &mut operations {
            let Shipped::GatewayBroadcast(broadcast) = operation else { continue };
            if broadcast.once {
                return None;
            } else if let Payload::Cached(name, rows) = &mut broadcast.payload {
                *rows = broadcasts.iter().find(|it| it.name == *name).cloned();
            }
        }
        fill(&self.plan, &mut operations.into_iter(), Some(&decode_values(values).ok()?)).ok()
    }
}

/// The parameters that were not sent are null. The others must come in order.
fn decode_values(sent: Vec<(usize, Vec<u8>)>) -> Result<Values> {
    let mut values = Vec::new();
    for (position, encoded) in sent {
        let value = protobuf::ScalarValue::decode(&encoded[..]).map_err(garbled)?;
        understudy_values::reserve(position.saturating_mul(size_of::<ScalarValue>()))?;
        values.resize(position, ScalarValue::Null);
        values.push(ScalarValue::try_from(&value)?);
    }
    Ok(values.into())
}

fn fill(
    template: &Plan,
    operations: &mut impl Iterator<Item = Shipped>,
    values: Option<&Values>,
) -> Result<Plan> {
    let missing = || internal_datafusion_err!("a plan has more blanks than operations");
    let operation =
        Placeholder::of(template).map(|_| operations.next().ok_or_else(missing)).transpose()?;
    let inputs = template.children().into_iter().map(|input| fill(input, operations, values));
    let inputs = inputs.collect::<Result<_>>()?;
    match (operation, values) {
        (Some(operation), _) => Ok(operation.in_place_of(template, inputs)),
        (None, Some(values)) => with_values(template, inputs, values),
        (None, None) => with_like_inputs(template, inputs),
    }
}

/// Undoes [`fill`].
fn blank(plan: &Plan) -> Result<Plan> {
    let inputs = plan.children().into_iter().map(blank).collect::<Result<_>>()?;
    match Shipped::of(plan).filter(Shipped::is_filled_in) {
        Some(_) => Ok(Placeholder.in_place_of(plan, inputs)),
        None => with_like_inputs(plan, inputs),
    }
}

#[derive(Clone)]
struct ByLength;

impl Weighter<u128, Arc<DecodedTemplate>> for ByLength {
    fn weight(&self, _: &u128, template: &Arc<DecodedTemplate>) -> u64 {
        template.encoded_bytes as u64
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
