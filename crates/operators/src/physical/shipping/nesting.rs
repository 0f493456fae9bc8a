//! Sending plans that are deeper than a protobuf message may be.
//!
//! The decoder stops at a hundred levels, which twenty joins or a key made of thirty columns can
//! reach. So every few levels, [`Nester`] encodes what lies below as bytes, and the count starts
//! again.

use std::cell::Cell;

use datafusion::arrow::datatypes::Schema;
use datafusion::common::{Result, not_impl_err};
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr_with_converter;
use datafusion_proto::physical_plan::{
    PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalPlanNodeExt,
    PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType;
use datafusion_proto::protobuf::{
    PhysicalExprNode, PhysicalExtensionExprNode, PhysicalExtensionNode, PhysicalPlanNode,
};
use prost::Message;

use super::codec::garbled;
use crate::physical::{Expression, Plan};

/// A node or an expression takes two or three levels of a message.
const LEVELS_IN_A_MESSAGE: usize = 24;
/// A plan is run by recursion too, on a stack that does not grow.
const MAX_LEVELS: usize = 600;
/// Starts the bytes of a nested plan, and of none of our own nodes.
const NESTED: u8 = u8::MAX;

#[derive(Default)]
pub(crate) struct Nester {
    depth: Cell<usize>,
}

impl Nester {
    /// Also says whether the result is to be nested.
    #[recursive::recursive]
    fn deeper<T>(&self, convert: impl FnOnce() -> Result<T>) -> Result<(T, bool)> {
        understudy_values::checkpoint()?;
        let depth = self.depth.get() + 1;
        if depth > MAX_LEVELS {
            return not_impl_err!("a plan of more than {MAX_LEVELS} levels");
        }
        self.depth.set(depth);
        let converted = convert();
        self.depth.set(depth - 1);
        Ok((converted?, depth.is_multiple_of(LEVELS_IN_A_MESSAGE)))
    }
}

impl PhysicalProtoConverterExtension for Nester {
    fn execution_plan_to_proto(
        &self,
        plan: &Plan,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalPlanNode> {
        let (node, nests) = self.deeper(|| {
            PhysicalPlanNode::try_from_physical_plan_with_converter(plan.clone(), codec, self)
        })?;
        if !nests {
            return Ok(node);
        }
        let nested = PhysicalExtensionNode {
            node: [vec![NESTED], node.encode_to_vec()].concat(),
            inputs: Vec::new(),
        };
        Ok(PhysicalPlanNode { physical_plan_type: Some(PhysicalPlanType::Extension(nested)) })
    }

    fn proto_to_execution_plan(
        &self,
        node: &PhysicalPlanNode,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Plan> {
        let nested = match &node.physical_plan_type {
            Some(PhysicalPlanType::Extension(extension)) => extension.node.strip_prefix(&[NESTED]),
            _ => None,
        };
        let nested = nested.map(PhysicalPlanNode::decode).transpose().map_err(garbled)?;
        Ok(self
            .deeper(|| {
                self.default_proto_to_execution_plan(nested.as_ref().unwrap_or(node), context)
            })?
            .0)
    }

    fn physical_expr_to_proto(
        &self,
        expression: &Expression,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalExprNode> {
        let (node, nests) =
            self.deeper(|| serialize_physical_expr_with_converter(expression, codec, self))?;
        if !nests {
            return Ok(node);
        }
        let nested = PhysicalExtensionExprNode { expr: node.encode_to_vec(), inputs: Vec::new() };
        Ok(PhysicalExprNode { expr_id: None, expr_type: Some(ExprType::Extension(nested)) })
    }

    fn proto_to_physical_expr(
        &self,
        node: &PhysicalExprNode,
        schema: &Schema,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Expression> {
        let nested = match &node.expr_type {
            Some(ExprType::Extension(extension)) => {
                Some(PhysicalExprNode::decode(&*extension.expr).map_err(garbled)?)
            }
            _ => None,
        };
        Ok(self
            .deeper(|| {
                self.default_proto_to_physical_expr(
                    nested.as_ref().unwrap_or(node),
                    schema,
                    context,
                )
            })?
            .0)
    }
}
