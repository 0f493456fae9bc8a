//! What a call does besides giving a value, and so when and how often it must be made.
//!
//! Each function declares its [`Effects`]: ours in their kernels, and the catalog's through
//! [`Declared`]. Those of an expression or a plan are the sum of its calls'. Nothing else decides
//! whether something may be copied, moved, dropped or computed early.

use std::ops::{BitAnd, BitOr};
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion_common::Result;
use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_expr::{
    ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Effects {
    /// Another call with the same arguments may give another value.
    pub is_volatile: bool,
    /// It changes something other than by drawing a next number, as `setval` and `set_config` do,
    /// or it is there to raise an error.
    pub acts: bool,
    /// The sequences whose last number it changes.
    pub draws: Sequences,
    /// Those of them that more than one call changes.
    pub draws_twice: Sequences,
    /// The sequences whose last number it gives.
    pub reads: Sequences,
    pub failure: Failure,
}

/// Whether a function refuses some values of its arguments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Failure {
    #[default]
    Never,
    /// As by an overflow. It is not worth changing the shape of a plan for.
    Rare,
    /// `Common`, unless its second argument is a constant.
    ByDivisor,
    /// In a way that people write a test against.
    Common,
}

/// A set of sequences, which may hold more than were put in it. Two that are taken for one cost
/// only speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sequences(u128);

impl Sequences {
    pub const ALL: Sequences = Sequences(u128::MAX);

    pub fn one(oid: u64) -> Sequences {
        Sequences(1 << (oid % u64::from(u128::BITS)))
    }

    pub fn any(self) -> bool {
        self.0 != 0
    }
}

impl BitOr for Sequences {
    type Output = Sequences;

    fn bitor(self, other: Sequences) -> Sequences {
        Sequences(self.0 | other.0)
    }
}

impl BitAnd for Sequences {
    type Output = Sequences;

    fn bitand(self, other: Sequences) -> Sequences {
        Sequences(self.0 & other.0)
    }
}

impl BitOr for Effects {
    type Output = Effects;

    fn bitor(self, other: Effects) -> Effects {
        Effects {
            is_volatile: self.is_volatile || other.is_volatile,
            acts: self.acts || other.acts,
            draws: self.draws | other.draws,
            draws_twice: self.draws_twice | other.draws_twice | (self.draws & other.draws),
            reads: self.reads | other.reads,
            failure: self.failure.max(other.failure),
        }
    }
}

impl std::iter::Sum for Effects {
    fn sum<I: Iterator<Item = Effects>>(all: I) -> Effects {
        all.fold(Effects::default(), Effects::bitor)
    }
}

impl Effects {
    /// Those of one node of an expression, without its arguments'.
    pub fn of_call(part: &Expr) -> Effects {
        let Expr::ScalarFunction(call) = part else { return Effects::default() };
        let is_by_constant = call.args.get(1).is_some_and(|it| it.as_literal().is_some());
        Effects::of_function(&call.func).divided(is_by_constant)
    }

    /// Settles a failure that depends [on the divisor](Failure::ByDivisor).
    pub fn divided(mut self, is_by_constant: bool) -> Effects {
        if self.failure == Failure::ByDivisor {
            self.failure = if is_by_constant { Failure::Rare } else { Failure::Common };
        }
        self
    }

    pub fn of(expr: &Expr) -> Effects {
        let mut effects = Effects::default();
        let visited = expr.apply(|part| {
            effects = effects | Effects::of_call(part);
            Ok(TreeNodeRecursion::Continue)
        });
        visited.expect("the visitor does not fail");
        effects
    }

    /// Those of a node's own expressions, without its inputs'.
    pub fn of_node(node: &LogicalPlan) -> Effects {
        let mut effects = Effects::default();
        let visited = node.apply_expressions(|expr| {
            effects = effects | Effects::of(expr);
            Ok(TreeNodeRecursion::Continue)
        });
        visited.expect("the visitor does not fail");
        effects
    }

    pub fn of_plan(plan: &LogicalPlan) -> Effects {
        let mut effects = Effects::default();
        let visited = plan.apply(|node| {
            effects = effects | Effects::of_node(node);
            Ok(TreeNodeRecursion::Continue)
        });
        visited.expect("the visitor does not fail");
        effects
    }

    pub fn uses_sequences(self) -> bool {
        (self.draws | self.reads).any()
    }

    /// Whether it can show if and when the calls are made, even if nobody uses their values.
    pub fn is_observable(self) -> bool {
        self.acts || self.uses_sequences()
    }

    /// Whether the calls of either can read a number that those of the other draw.
    pub fn meets(self, other: Effects) -> bool {
        ((self.draws & other.reads) | (self.reads & other.draws)).any()
    }

    /// Whether the order of the calls among themselves shows in their values.
    pub fn depends_on_order(self) -> bool {
        self.meets(self) || self.draws_twice.any()
    }
}

/// Whether this node of an expression is a call that can give another value for the same row.
pub fn is_volatile_call(part: &Expr) -> bool {
    Effects::of_call(part).is_volatile
}

/// Whether it is a call that is [observable](Effects::is_observable).
pub fn has_effect(part: &Expr) -> bool {
    Effects::of_call(part).is_observable()
}

/// Whether it is a call whose failure is [common](Failure::Common).
pub fn can_fail(part: &Expr) -> bool {
    Effects::of_call(part).failure == Failure::Common
}

/// A function that is not one of ours, with the effects of one call of it.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Declared {
    pub function: Arc<ScalarUDF>,
    pub effects: Effects,
}

impl Declared {
    pub fn call(self, arguments: Vec<Expr>) -> Expr {
        ScalarUDF::new_from_impl(self).call(arguments)
    }
}

impl ScalarUDFImpl for Declared {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.function.invoke_with_args(call)
    }
}
