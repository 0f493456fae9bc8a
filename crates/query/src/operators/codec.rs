//! Our nodes, inside DataFusion's encoding of plans.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::{Result, internal_datafusion_err, not_impl_err};
use datafusion::execution::TaskContext;
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_extension_codec,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use datafusion_proto::protobuf;
use prost::Message;
use serde::{Deserialize, Serialize};
use understudy_host::codec;

use super::{Concat, Operation, PerPart, Plan, Relayed, Scan, Sink, StageHead};
use crate::running::Delegated;

#[derive(Debug)]
pub(crate) struct Codec;

/// The operations that run on workers.
#[derive(Serialize, Deserialize)]
enum Shipped {
    Concat,
    Delegated(Delegated),
    PerPart(PerPart),
    Relayed(Relayed),
    Scan(Scan),
    Sink(Sink),
    StageHead(StageHead),
}

impl Codec {
    pub fn encode(plan: &Plan) -> Result<Bytes> {
        physical_plan_to_bytes_with_extension_codec(plan.clone(), &Codec)
    }

    pub fn decode(encoded: &[u8], functions: &TaskContext) -> Result<Plan> {
        physical_plan_from_bytes_with_extension_codec(encoded, functions, &Codec)
    }
}

impl PhysicalExtensionCodec for Codec {
    fn try_encode(
        &self,
        plan: Plan,
        out: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let shipped = (Concat::of(&plan).map(|_| Shipped::Concat))
            .or_else(|| Delegated::of(&plan).cloned().map(Shipped::Delegated))
            .or_else(|| PerPart::of(&plan).cloned().map(Shipped::PerPart))
            .or_else(|| Relayed::of(&plan).cloned().map(Shipped::Relayed))
            .or_else(|| Scan::of(&plan).cloned().map(Shipped::Scan))
            .or_else(|| Sink::of(&plan).cloned().map(Shipped::Sink))
            .or_else(|| StageHead::of(&plan).cloned().map(Shipped::StageHead));
        let Some(shipped) = shipped else { return not_impl_err!("sending {} to a worker", plan.name()) };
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
        let garbled = |error: &dyn std::error::Error| internal_datafusion_err!("a plan is garbled: {error}");
        let (shipped, schema): (Shipped, Bytes) = codec::decode(encoded).map_err(|error| garbled(&error))?;
        let schema = protobuf::Schema::decode(schema).map_err(|error| garbled(&error))?;
        let (schema, inputs) = (Arc::new(Schema::try_from(&schema)?), inputs.to_vec());
        Ok(match shipped {
            Shipped::Concat => Concat.plan(schema, inputs),
            Shipped::Delegated(operation) => operation.plan(schema, inputs),
            Shipped::PerPart(operation) => operation.plan(schema, inputs),
            Shipped::Relayed(operation) => operation.plan(schema, inputs),
            Shipped::Scan(operation) => operation.plan(schema, inputs),
            Shipped::Sink(operation) => operation.plan(schema, inputs),
            Shipped::StageHead(operation) => operation.plan(schema, inputs),
        })
    }
}
