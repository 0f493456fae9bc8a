//! Sending plans that are deeper than a protobuf message may be.
//!
//! The decoder stops at a hundred levels, which twenty joins or a key made of thirty columns can
//! reach. So every few levels, [`Nester`] encodes what lies below as bytes, and the count starts
//! again. The library that sends stages has an encoder of its own, and is given a deep stage
//! already [`Sealed`].

use std::cell::Cell;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, internal_datafusion_err, not_impl_err};
use datafusion::execution::TaskContext;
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
use serde::{Deserialize, Serialize};

use super::codec::garbled;
use super::{
    Codec, Exchange, Expression, Operation, Plan, RunningTask, for_this_worker, with_like_inputs,
};
use crate::batches::Batches;
use crate::node::provided;

/// A node or an expression takes two or three levels of a message.
const LEVELS_IN_A_MESSAGE: usize = 24;
/// A plan is run by recursion too, on a stack that does not grow.
const MAX_LEVELS: usize = 600;
/// Starts the bytes of a nested plan, and of none of our own nodes.
const NESTED: u8 = u8::MAX;

#[derive(Default)]
pub(super) struct Nester {
    depth: Cell<usize>,
}

impl Nester {
    /// Also says whether the result is to be nested.
    #[recursive::recursive]
    fn deeper<T>(&self, convert: impl FnOnce() -> Result<T>) -> Result<(T, bool)> {
        understudy_dialect::checkpoint()?;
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

/// An encoded fragment. Its inputs are the fragment's exchanges, in the order of the [`Socket`]s
/// that stand for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sealed(Bytes);

#[derive(Debug)]
pub(super) struct Socket;

impl Sealed {
    /// The same fragment, if it is shallow enough.
    pub fn if_deep(fragment: &Plan) -> Result<Plan> {
        if levels(fragment)? <= LEVELS_IN_A_MESSAGE {
            return Ok(fragment.clone());
        }
        let mut exchanges = Vec::new();
        let unplug = |node: Plan| {
            if Exchange::of(&node).is_none() {
                return Ok(Transformed::no(node));
            }
            exchanges.push(node.clone());
            Ok(Transformed::yes(Socket.in_place_of(&node, Vec::new())))
        };
        let encoded = Codec::Whole.write(&fragment.clone().transform_up(unplug).data()?)?;
        Ok(Sealed(encoded).in_place_of(fragment, exchanges))
    }
}

fn levels(plan: &Plan) -> Result<usize> {
    fn of_expression(expression: &Expression) -> usize {
        1 + expression.children().into_iter().map(of_expression).max().unwrap_or(0)
    }
    let mut below = 0;
    plan.apply_expressions(&mut |expression| {
        below = below.max(of_expression(expression));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(1 + plan
        .children()
        .into_iter()
        .try_fold(below, |most, input| levels(input).map(|it| most.max(it)))?)
}

fn plug_in<'p>(plan: &Plan, inputs: &mut impl Iterator<Item = &'p Plan>) -> Result<Plan> {
    if Socket::of(plan).is_some() {
        return inputs
            .next()
            .cloned()
            .ok_or_else(|| internal_datafusion_err!("a stage has more sockets than inputs"));
    }
    with_like_inputs(
        plan,
        plan.children().into_iter().map(|input| plug_in(input, inputs)).collect::<Result<_>>()?,
    )
}

impl Operation for Sealed {
    const NAME: &str = "Sealed";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let fragment = Codec::Whole
            .read(&self.0, provided::<RunningTask>(&context)?.caller.node.functions())?;
        Ok(Box::pin(for_this_worker(plug_in(&fragment, &mut inputs.iter())?)?.execute(0, context)?))
    }
}

impl Operation for Socket {
    const NAME: &str = "Socket";

    fn run(self: Arc<Self>, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<Batches> {
        Err(internal_datafusion_err!("a socket is plugged before its stage runs"))
    }
}

impl fmt::Display for Sealed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Display for Socket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
