//! Our nodes, inside DataFusion's encoding of plans.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::{
    DataFusionError, Result, ScalarValue, internal_datafusion_err, not_impl_err,
};
use datafusion::execution::TaskContext;
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_proto_converter, physical_plan_to_bytes_with_proto_converter,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use datafusion_proto::protobuf;
use prost::Message;
use serde::{Deserialize, Serialize};
use understudy_host::codec;

use xxhash_rust::xxh3::xxh3_128;

use super::nesting::Nester;
use super::template::Placeholder;
use crate::physical::{
    CollectKeys, Concat, DistinctBits, Foremost, GatewayBroadcast, Indexing, IntermediateGather,
    Materialize, MaterializedScan, Operation, PerPart, Plan, Receive, RuntimeFilter, Scan, Sink,
    Spilling,
};

/// About how much more than its bytes a plan takes while it is being decoded.
const DECODED_GROWTH: usize = 8;

#[derive(Debug, PartialEq)]
pub enum Codec {
    Whole,
    /// Leaves our nodes [`Placeholder`].
    Template,
}

/// The operations that run on workers.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Shipped {
    Concat,
    DistinctBits(DistinctBits),
    Foremost(Foremost),
    IntermediateGather(IntermediateGather),
    Materialize,
    MaterializedScan(MaterializedScan),
    CollectKeys(CollectKeys),
    PerPart(PerPart),
    GatewayBroadcast(GatewayBroadcast),
    Scan(Scan),
    RuntimeFilter(RuntimeFilter),
    Sink(Sink),
    ToFiles(crate::physical::ToFiles),
    Spilling,
    Indexing(Indexing),
    Receive(Receive),
}

impl Shipped {
    pub fn of(plan: &Plan) -> Option<Shipped> {
        (Concat::of(plan).map(|_| Shipped::Concat))
            .or_else(|| DistinctBits::of(plan).cloned().map(Shipped::DistinctBits))
            .or_else(|| Foremost::of(plan).cloned().map(Shipped::Foremost))
            .or_else(|| IntermediateGather::of(plan).cloned().map(Shipped::IntermediateGather))
            .or_else(|| Materialize::of(plan).map(|_| Shipped::Materialize))
            .or_else(|| MaterializedScan::of(plan).cloned().map(Shipped::MaterializedScan))
            .or_else(|| CollectKeys::of(plan).cloned().map(Shipped::CollectKeys))
            .or_else(|| PerPart::of(plan).cloned().map(Shipped::PerPart))
            .or_else(|| GatewayBroadcast::of(plan).cloned().map(Shipped::GatewayBroadcast))
            .or_else(|| Scan::of(plan).cloned().map(Shipped::Scan))
            .or_else(|| RuntimeFilter::of(plan).cloned().map(Shipped::RuntimeFilter))
            .or_else(|| Sink::of(plan).cloned().map(Shipped::Sink))
            .or_else(|| crate::physical::ToFiles::of(plan).cloned().map(Shipped::ToFiles))
            .or_else(|| Spilling::of(plan).map(|_| Shipped::Spilling))
            .or_else(|| Indexing::of(plan).copied().map(Shipped::Indexing))
            .or_else(|| Receive::of(plan).cloned().map(Shipped::Receive))
    }

    /// Whether a template leaves it out. A `Concat` is the same in every run, and may be compiled.
    pub fn is_filled_in(&self) -> bool {
        !matches!(self, Shipped::Concat)
    }

    /// The operation of `node` with what is worked out only as it is sent.
    pub fn finished(self, node: &Plan) -> Result<Shipped> {
        let Shipped::PerPart(per_part) = &self else { return Ok(self) };
        let fingerprint = Codec::fingerprint(PerPart::partial_beneath(node))?;
        Ok(Shipped::PerPart(per_part.with_fingerprint(Some(fingerprint))))
    }

    pub fn in_place_of(self, placeholder: &Plan, inputs: Vec<Plan>) -> Plan {
        match self {
            Shipped::Concat => Concat.in_place_of(placeholder, inputs),
            Shipped::DistinctBits(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::Foremost(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::IntermediateGather(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::Materialize => Materialize.in_place_of(placeholder, inputs),
            Shipped::MaterializedScan(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::CollectKeys(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::PerPart(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::GatewayBroadcast(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::Scan(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::RuntimeFilter(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::Sink(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::ToFiles(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::Spilling => Spilling.in_place_of(placeholder, inputs),
            Shipped::Indexing(operation) => operation.in_place_of(placeholder, inputs),
            Shipped::Receive(operation) => operation.in_place_of(placeholder, inputs),
        }
    }
}

impl Codec {
    pub fn write(&self, plan: &Plan) -> Result<Bytes> {
        physical_plan_to_bytes_with_proto_converter(plan.clone(), self, &Nester::default())
    }

    pub fn read(&self, encoded: &[u8], functions: &TaskContext) -> Result<Plan> {
        understudy_values::reserve(DECODED_GROWTH * encoded.len())?;
        physical_plan_from_bytes_with_proto_converter(encoded, functions, self, &Nester::default())
    }

    /// Equal only for plans that do the same to the same tables.
    pub fn fingerprint(plan: &Plan) -> Result<u128> {
        Ok(xxh3_128(&Codec::Whole.write(plan)?))
    }
}

/// A hash of all of a plan but its scan, which must be the only one of our nodes in it.
#[derive(Clone, Copy)]
pub struct Outline(u128);

impl Outline {
    pub fn of(plan: &Plan) -> Result<Outline> {
        assert_eq!(
            crate::physical::nodes_of(plan).filter_map(Shipped::of).count(),
            1,
            "it has only a scan"
        );
        Ok(Outline(xxh3_128(&Codec::Template.write(plan)?)))
    }

    /// That of the same plan with these values for its parameters.
    pub fn with_values<'v>(self, values: impl Iterator<Item = &'v ScalarValue>) -> Result<Outline> {
        let encode = |value| Ok(protobuf::ScalarValue::try_from(value)?.encode_to_vec());
        let values = values.map(encode).collect::<Result<Vec<_>>>()?;
        Ok(if values.is_empty() {
            self
        } else {
            Outline(xxh3_128(&codec::encode(&(self.0, values))))
        })
    }

    /// Equal only for plans that do the same to the same rows of the same table.
    pub fn fingerprint(self, scan: &Scan) -> u128 {
        xxh3_128(&codec::encode(&(self.0, scan)))
    }
}

pub(crate) fn garbled(error: impl std::error::Error) -> DataFusionError {
    internal_datafusion_err!("a plan is garbled: {error}")
}

impl PhysicalExtensionCodec for Codec {
    fn try_encode(
        &self,
        plan: Plan,
        out: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let Some(shipped) = Shipped::of(&plan) else {
            return not_impl_err!("sending {} to a worker", plan.name());
        };
        let is_written = *self == Codec::Whole || !shipped.is_filled_in();
        let shipped = is_written.then(|| shipped.finished(&plan)).transpose()?;
        let schema = Bytes::from(protobuf::Schema::try_from(plan.schema())?.encode_to_vec());
        out.extend_from_slice(&codec::encode(&(shipped, schema)));
        Ok(())
    }

    fn try_decode(
        &self,
        encoded: &[u8],
        inputs: &[Plan],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Plan> {
        let (shipped, schema): (Option<Shipped>, Bytes) =
            codec::decode(encoded).map_err(garbled)?;
        let schema = Schema::try_from(&protobuf::Schema::decode(schema).map_err(garbled)?)?;
        let placeholder = Placeholder.plan(Arc::new(schema), inputs.to_vec());
        Ok(shipped.map_or_else(
            || placeholder.clone(),
            |shipped| shipped.in_place_of(&placeholder, inputs.to_vec()),
        ))
    }
}
