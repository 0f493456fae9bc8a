//! Subqueries that do not become joins, but are run at the gateway when a row needs them.
//!
//! A [`Subplan`] is a volatile function whose arguments are the outer values that its plan refers
//! to. So it is called when any other function would be, and no rule looks inside. A call in an
//! expression gives the value of the only row. An [`Apply`] joins all the rows to the outer one.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef, Result as EngineResult, internal_err};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Extension, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, TypeSignature, UserDefinedLogicalNodeCore, Volatility,
};
use understudy_functions::{Declared, Effects};
use understudy_values::Result;

use crate::lists::map_named;
use crate::shared::{Shared, new_id};
use crate::{Parameters, nodes};

/// How often a subplan is run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Runs {
    EachTime,
    /// Likewise, as a function's body is. What is run once within it is run once for each call.
    EachCall,
    /// Only as far as some reader has asked for its rows. If it has arguments, they are values of
    /// the subplan around it, and it is run once for each run of that.
    Once,
    /// Likewise, but to its end before it gives a row.
    OnceWhole,
}

#[derive(Debug)]
pub struct Subplan {
    /// The subplans with one id that are run once give the same rows.
    pub id: u64,
    pub runs: Runs,
    /// Not optimized. The nth argument is the placeholder `$n`.
    pub plan: LogicalPlan,
    /// The plan for any arguments, once the plan around it has been optimized.
    pub(crate) generic: OnceLock<(LogicalPlan, Parameters)>,
    name: String,
    signature: Signature,
}

impl Subplan {
    /// A call whose arguments are the plan's outer references, and these `others`.
    pub fn call(plan: LogicalPlan, runs: Runs, others: &[Expr]) -> Result<Expr> {
        let mut references = nodes::outer_references(&plan);
        references.extend_from_slice(others);
        let is_reference = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(..));
        let references = nodes::find_all(&references, is_reference);
        let replace = |part: Expr| {
            let Expr::OuterReferenceColumn(field, _) = &part else {
                return Ok(Transformed::no(part));
            };
            let number = 1 + references.iter().take_while(|it| **it != part).count();
            let field = Arc::new(Field::new("", field.data_type().clone(), true));
            let placeholder = Placeholder::new_with_field(format!("${number}"), Some(field));
            Ok(Transformed::yes(Expr::Placeholder(placeholder)))
        };
        let plan =
            plan.transform_up(|it| map_named(it, is_reference, |it| it.transform_up(replace)));
        Ok(Subplan::with_id(new_id(), plan?.data, runs, references))
    }

    pub(crate) fn with_id(id: u64, plan: LogicalPlan, runs: Runs, arguments: Vec<Expr>) -> Expr {
        let effects = Effects { is_volatile: true, ..effects_of_statement(&plan) };
        let types = vec![TypeSignature::VariadicAny, TypeSignature::Nullary];
        let signature = Signature::one_of(types, Volatility::Volatile);
        let (name, generic) = (format!("subplan_{id}"), OnceLock::new());
        let function = Arc::new(Subplan { id, runs, plan, generic, name, signature }.into());
        Declared { function, effects }.call(arguments)
    }

    pub fn of(function: &ScalarUDF) -> Option<&Subplan> {
        function.inner().downcast_ref::<Declared>()?.function.inner().downcast_ref()
    }

    pub fn called_by(part: &Expr) -> Option<&Subplan> {
        let Expr::ScalarFunction(call) = part else { return None };
        Subplan::of(&call.func)
    }

    pub fn generic(&self) -> &(LogicalPlan, Parameters) {
        self.generic.get().expect("optimizing a plan optimizes its subplans")
    }
}

pub fn is_subplan(part: &Expr) -> bool {
    Subplan::called_by(part).is_some()
}

/// The calls of subplans in a node's own expressions, even in each other's arguments.
pub fn subplan_calls(node: &LogicalPlan) -> Vec<Expr> {
    let mut calls = Vec::new();
    let visited = node.apply_expressions(|expr| {
        expr.apply(|part| {
            calls.extend(is_subplan(part).then(|| part.clone()));
            Ok(TreeNodeRecursion::Continue)
        })
    });
    visited.expect("the visitor does not fail");
    calls
}

/// Visits the nodes of a plan that is not optimized, and those of its subplans.
#[recursive::recursive]
pub fn visit_with_subplans(
    plan: &LogicalPlan,
    visit: &mut dyn FnMut(&LogicalPlan) -> EngineResult<TreeNodeRecursion>,
) -> EngineResult<TreeNodeRecursion> {
    plan.apply(|node| {
        let next = visit(node)?;
        for subplan in subplan_calls(node).iter().filter_map(Subplan::called_by) {
            visit_with_subplans(&subplan.plan, visit)?;
        }
        Ok(next)
    })
}

/// As [`Effects::of_plan`], but the copies of a [`Shared`] subplan make their calls only once.
pub fn effects_of_statement(plan: &LogicalPlan) -> Effects {
    let mut seen = HashSet::new();
    effects_outside(plan, |shared| !seen.insert(shared.id))
}

/// Those of a plan, without the shared parts that `is_left_out`.
pub fn effects_outside(
    plan: &LogicalPlan,
    mut is_left_out: impl FnMut(&Shared) -> bool,
) -> Effects {
    let mut effects = Effects::default();
    let visited = plan.apply(|node| {
        effects = effects | Effects::of_node(node);
        Ok(match Shared::of(node).is_some_and(&mut is_left_out) {
            true => TreeNodeRecursion::Jump,
            false => TreeNodeRecursion::Continue,
        })
    });
    visited.expect("the visitor does not fail");
    effects
}

impl PartialEq for Subplan {
    fn eq(&self, other: &Subplan) -> bool {
        self.id == other.id
    }
}

impl Eq for Subplan {}

impl Hash for Subplan {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

impl ScalarUDFImpl for Subplan {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> EngineResult<DataType> {
        let first = self.plan.schema().fields().first();
        Ok(first.map_or(DataType::Boolean, |field| field.data_type().clone()))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> EngineResult<ColumnarValue> {
        internal_err!("a subplan was called by a step that cannot wait for it")
    }
}

/// Each row of the input, beside each of the rows that a subplan gives for it.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Apply {
    input: LogicalPlan,
    pub call: Expr,
    /// Whether a row for which it gives none is kept, beside nulls.
    pub is_outer: bool,
    schema: DFSchemaRef,
}

impl Apply {
    pub fn over(input: LogicalPlan, call: Expr, is_outer: bool) -> Result<LogicalPlan> {
        let node = Arc::new(Apply::new(input, call, is_outer)?);
        Ok(LogicalPlan::Extension(Extension { node }))
    }

    fn new(input: LogicalPlan, call: Expr, is_outer: bool) -> EngineResult<Apply> {
        let Some(subplan) = Subplan::called_by(&call) else {
            return internal_err!("{call} is no subplan");
        };
        let added = subplan.plan.schema().iter().map(|(table, field)| {
            (table.cloned(), Arc::new(field.as_ref().clone().with_nullable(true)))
        });
        let own = input.schema().iter().map(|(table, field)| (table.cloned(), field.clone()));
        let schema = DFSchema::new_with_metadata(own.chain(added).collect(), Default::default())?;
        Ok(Apply { input, call, is_outer, schema: Arc::new(schema) })
    }

    pub fn of(plan: &LogicalPlan) -> Option<&Apply> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }
}

impl PartialOrd for Apply {
    fn partial_cmp(&self, other: &Apply) -> Option<Ordering> {
        let ours = (&self.input, &self.call, self.is_outer);
        ours.partial_cmp(&(&other.input, &other.call, other.is_outer))
    }
}

impl UserDefinedLogicalNodeCore for Apply {
    fn name(&self) -> &str {
        "Apply"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        vec![self.call.clone()]
    }

    fn fmt_for_explain(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Apply {}", self.call)
    }

    fn with_exprs_and_inputs(
        &self,
        mut exprs: Vec<Expr>,
        mut inputs: Vec<LogicalPlan>,
    ) -> EngineResult<Apply> {
        Apply::new(inputs.remove(0), exprs.remove(0).unalias_nested().data, self.is_outer)
    }

    fn prevent_predicate_push_down_columns(&self) -> HashSet<String> {
        let added = self.schema.fields().iter().skip(self.input.schema().fields().len());
        added.map(|field| field.name().clone()).collect()
    }

    fn necessary_children_exprs(&self, wanted: &[usize]) -> Option<Vec<Vec<usize>>> {
        let width = self.input.schema().fields().len();
        Some(vec![wanted.iter().copied().filter(|&at| at < width).collect()])
    }
}
