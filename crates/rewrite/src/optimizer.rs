//! What a DataFusion session needs in order to run the planner's plans and keep their meaning.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, FunctionalDependencies, NullEquality, Result, internal_err};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Expr, Filter, Join, JoinType, LogicalPlan, Operator, binary_expr, lit,
};
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::eliminate_join::EliminateJoin;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use understudy_functions::{
    ANY_ARRAY, COUNT_TEXTS, EXCLUDING, Effects, FOLDS, GATHER, GATHER_FRAME, NEXT_PRESENT,
    NTH_PRESENT, ORDER_STATISTICS, UNLESS_IT_FAILS, WITH_VALUE, can_fail, has_effect,
    scalar_functions,
};

use crate::Barrier;
use crate::copied_predicates::copying_only_safe_tests;
use crate::fixed_keys::copy_fixed_keys;
use crate::inlined_depth::LimitInlinedDepth;
use crate::lists::keeping_lists_apart;
use crate::logic::guarded;
use crate::null_safe_keys::NullSafeKeys;
use crate::parameters::test_both_sides;
use crate::text_counts::count_texts_in_small_sets;
use crate::zeros::{node_with_equal_zeros, with_equal_zeros};

/// The rules of DataFusion that run. Each has been read for what it assumes, and
/// `journal/optimizer-rules.md` has the findings. The others serve forms that the binder never
/// makes, such as subqueries.
const RULES: [&str; 16] = [
    "optimize_unions",
    "simplify_expressions",
    "replace_distinct_aggregate",
    "eliminate_join",
    "extract_equijoin_predicate",
    "eliminate_duplicated_expr",
    "eliminate_filter",
    "eliminate_cross_join",
    "eliminate_limit",
    "propagate_empty_relation",
    "eliminate_outer_join",
    "push_down_limit",
    "push_down_filter",
    "single_distinct_aggregation_to_group_by",
    "common_sub_expression_eliminate",
    "optimize_projections",
];

/// Registers the functions and rules that plans from the binder need. Call it after
/// `with_default_features` and `with_config`, on gateways and workers alike.
pub fn install(mut builder: SessionStateBuilder) -> SessionStateBuilder {
    builder.scalar_functions().get_or_insert_default().extend(scalar_functions());
    builder
        .window_functions()
        .get_or_insert_default()
        .extend(EXCLUDING.iter().chain([&*NEXT_PRESENT, &*NTH_PRESENT]).cloned());
    builder
        .higher_order_functions()
        .get_or_insert_default()
        .extend([WITH_VALUE.clone(), UNLESS_IT_FAILS.clone()]);
    builder.aggregate_functions().get_or_insert_default().extend(
        FOLDS
            .iter()
            .chain(&*ORDER_STATISTICS)
            .chain([&*ANY_ARRAY, &*GATHER, &*GATHER_FRAME, &*COUNT_TEXTS])
            .cloned(),
    );
    // The check fails where the logical plan knows, and the physical one does not, that `x IS
    // FALSE` is never null.
    builder
        .config()
        .get_or_insert_default()
        .options_mut()
        .execution
        .skip_physical_aggregate_schema_check = true;
    let corrected: [Arc<dyn OptimizerRule + Send + Sync>; _] = [
        Arc::new(KeepJoinsOfVolatileRows(EliminateJoin::new())),
        Arc::new(KeepScanConditions(SimplifyExpressions::new())),
        Arc::new(KeepVolatileConditions(KeepFiltersAboveTotals(PushDownFilter::new()))),
        Arc::new(KeepRepeatedWindows(CommonSubexprEliminate::new())),
        Arc::new(KeepWideJoinKeys(EliminateCrossJoin::new())),
    ];
    for rule in &mut builder.optimizer().get_or_insert_default().rules {
        if let Some(replacement) =
            corrected.iter().find(|replacement| replacement.name() == rule.name())
        {
            *rule = replacement.clone();
        }
    }
    let rules = &mut builder.optimizer().get_or_insert_default().rules;
    rules.retain(|rule| RULES.contains(&rule.name()));
    assert_eq!(rules.len(), RULES.len(), "one of DataFusion's rules has another name");
    for position in (0..rules.len()).rev() {
        if RULES_THAT_USE_KEYS.contains(&rules[position].name()) {
            rules.insert(position, Arc::new(ForgetKeys));
        } else if rules[position].name() == "push_down_filter" {
            rules.insert(position, Arc::new(EachNode("copy_fixed_keys", copy_fixed_keys)));
        }
    }
    rules.insert(0, Arc::new(NullSafeKeys));
    rules.insert(0, Arc::new(LimitInlinedDepth));
    rules.push(Arc::new(EachNode("count_texts_in_small_sets", count_texts_in_small_sets)));
    *rules = rules.drain(..).map(|rule| Arc::new(Stoppable(rule)) as _).collect();
    builder
}

/// The rules without which a plan is too deep to be safe, or compares every pair of a join's rows.
const REQUIRED_RULES: [&str; 2] = ["limit_inlined_depth", "extract_equijoin_predicate"];

/// For tests, which expect the same answers of it as of the [installed](install) `state`.
pub fn without_optional_rules(state: &SessionState) -> SessionState {
    let mut builder = SessionStateBuilder::new_from_existing(state.clone());
    let rules = &mut builder.optimizer().get_or_insert_default().rules;
    rules.retain(|rule| REQUIRED_RULES.contains(&rule.name()));
    builder.build()
}

/// A rule of this name, which applies a function to each node from the bottom up.
#[derive(Debug)]
struct EachNode(&'static str, fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>);

impl OptimizerRule for EachNode {
    fn name(&self) -> &str {
        self.0
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        self.1(plan)
    }
}

/// A rule with a checkpoint before each node that it is applied to.
#[derive(Debug)]
struct Stoppable(Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for Stoppable {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        understudy_values::checkpoint()?;
        if RULES_THAT_INLINE.contains(&self.name()) && grows_too_much(&plan)? {
            return Ok(Transformed::no(plan));
        }
        understudy_budget::catch_stop(|| self.0.rewrite(plan, config))
            .map_err(understudy_values::SqlError::from)?
    }
}

/// These replace each column of a filter by the expression that computes it, in one step that
/// cannot be stopped.
const RULES_THAT_INLINE: [&str; 2] = ["eliminate_outer_join", "push_down_filter"];
/// How much a filter may grow by that, in nodes of expressions.
const MAX_INLINED_NODES: usize = 20_000;
/// A constant of this size counts as one more node.
const BYTES_PER_NODE: usize = 128;

/// Whether `plan` is a filter that is better left where it is. Each projection that uses a column
/// twice doubles it.
fn grows_too_much(plan: &LogicalPlan) -> Result<bool> {
    let LogicalPlan::Filter(filter) = plan else { return Ok(false) };
    // How often the filter would name each column of `input`, and how many nodes it would have.
    let (mut input, mut uses, mut nodes) = (&*filter.input, HashMap::new(), 0);
    count_uses(&filter.predicate, 1, input.schema(), &mut uses, &mut nodes)?;
    let most_nodes = nodes + MAX_INLINED_NODES;
    while nodes <= most_nodes {
        input = match input {
            LogicalPlan::SubqueryAlias(alias) => &alias.input,
            LogicalPlan::Filter(lower) => {
                count_uses(&lower.predicate, 1, lower.input.schema(), &mut uses, &mut 0)?;
                &lower.input
            }
            LogicalPlan::Projection(projection) => {
                for (position, times) in std::mem::take(&mut uses) {
                    let (expr, schema) = (&projection.expr[position], projection.input.schema());
                    count_uses(expr, times, schema, &mut uses, &mut nodes)?;
                }
                &projection.input
            }
            LogicalPlan::Union(union) => return Ok(nodes * union.inputs.len() > 16 * most_nodes),
            _ => return Ok(false),
        };
    }
    Ok(true)
}

/// Adds what `times` copies of `expr` have: columns, by their positions in `schema`, and other
/// nodes.
fn count_uses(
    expr: &Expr,
    times: usize,
    schema: &DFSchema,
    uses: &mut HashMap<usize, usize>,
    nodes: &mut usize,
) -> Result<()> {
    let count = |part: &Expr| {
        match part {
            Expr::Column(column) => schema
                .maybe_index_of_column(column)
                .into_iter()
                .for_each(|at| *uses.entry(at).or_default() += times),
            Expr::Alias(_) => {}
            Expr::Literal(value, _) => *nodes += times * (1 + value.size() / BYTES_PER_NODE),
            _ => *nodes += times,
        }
        Ok(TreeNodeRecursion::Continue)
    };
    expr.apply(count).map(drop)
}

const RULES_THAT_USE_KEYS: [&str; 4] = [
    "replace_distinct_aggregate",
    "eliminate_join",
    "eliminate_duplicated_expr",
    "optimize_projections",
];

/// Clears every functional dependency. DataFusion infers that a column is unique, or determines
/// others, and goes on believing it after a join, an unnest or a grouping set has repeated its
/// rows. It then removes joins, and keys of `ORDER BY` and `GROUP BY`. Any rule that makes a node
/// infers them afresh, so this runs before each rule that uses them.
#[derive(Debug)]
struct ForgetKeys;

impl OptimizerRule for ForgetKeys {
    fn name(&self) -> &str {
        "forget_keys"
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let has_keys = |plan: &LogicalPlan| !plan.schema().functional_dependencies().is_empty();
        if !plan.exists(|node| Ok(has_keys(node)))? {
            return Ok(Transformed::no(plan));
        }
        plan.transform_up(|mut node| {
            if !has_keys(&node) {
                return Ok(Transformed::no(node));
            }
            let schema = match &mut node {
                LogicalPlan::Aggregate(node) => &mut node.schema,
                LogicalPlan::EmptyRelation(node) => &mut node.schema,
                LogicalPlan::Join(node) => &mut node.schema,
                LogicalPlan::Projection(node) => &mut node.schema,
                LogicalPlan::RecursiveQuery(node) => &mut node.schema,
                LogicalPlan::SubqueryAlias(node) => &mut node.schema,
                LogicalPlan::TableScan(node) => &mut node.projected_schema,
                LogicalPlan::Union(node) => &mut node.schema,
                LogicalPlan::Unnest(node) => &mut node.schema,
                LogicalPlan::Values(node) => &mut node.schema,
                LogicalPlan::Window(node) => &mut node.schema,
                // The others have the schema of their input, or are never made.
                _ => return internal_err!("{} has keys of its own", node.display()),
            };
            let none = FunctionalDependencies::empty();
            *schema = Arc::new(DFSchema::clone(schema).with_functional_dependencies(none)?);
            Ok(Transformed::yes(node))
        })
    }
}

/// Removes joins as DataFusion does, unless the plan makes a volatile call. Repeated rows matter
/// even beneath a `DISTINCT` if each of them gets a value of its own.
#[derive(Debug)]
struct KeepJoinsOfVolatileRows(EliminateJoin);

impl OptimizerRule for KeepJoinsOfVolatileRows {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if Effects::of_plan(&plan).is_volatile {
            Ok(Transformed::no(plan))
        } else {
            self.0.rewrite(plan, config)
        }
    }
}

/// Pushes filters down as the rule within does, but leaves volatile conditions where they were
/// written. DataFusion would test `random() < 0.5` before a join or a grouping instead of after it,
/// and would derive further conditions from one, each with its own call.
#[derive(Debug)]
struct KeepVolatileConditions(KeepFiltersAboveTotals);

impl OptimizerRule for KeepVolatileConditions {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let (mut conditions, mut filtered) = (Vec::new(), &plan);
        while let LogicalPlan::Filter(filter) = filtered {
            // A condition with an effect must see all of its rows, whatever is tested after it.
            if !conditions.is_empty() && filter.predicate.exists(|part| Ok(has_effect(part)))? {
                return Ok(Transformed::no(plan));
            }
            conditions.splice(0..0, split_conjunction(&filter.predicate));
            filtered = &filter.input;
        }
        let filter = |tests: Vec<&Expr>, input| match conjunction(tests.into_iter().cloned()) {
            Some(test) => Filter::try_new(test, Arc::new(input)).map(LogicalPlan::Filter),
            None => Ok(input),
        };
        let (repeatable, volatile): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition(|test| !test.is_volatile());
        if !volatile.is_empty() {
            // The lower filter is the next node that this rule is applied to.
            let separated = filter(volatile, filter(repeatable, filtered.clone())?)?;
            return Ok(Transformed::new_transformed(separated.clone(), separated != plan));
        }
        let LogicalPlan::Join(join @ Join { filter: Some(on), .. }) = filtered else {
            return self.0.rewrite(plan, config);
        };
        let (on, volatile): (Vec<_>, Vec<_>) =
            split_conjunction(on).into_iter().cloned().partition(|test| !test.is_volatile());
        if volatile.is_empty() {
            return self.0.rewrite(plan, config);
        }
        let without = LogicalPlan::Join(Join { filter: conjunction(on), ..join.clone() });
        let restore = |mut node: LogicalPlan| {
            let LogicalPlan::Join(join) = &mut node else { return Ok(Transformed::no(node)) };
            join.filter =
                conjunction(join.filter.take().into_iter().chain(volatile.iter().cloned()));
            Ok(Transformed::new(node, true, TreeNodeRecursion::Stop))
        };
        let pushed = self
            .0
            .rewrite(filter(repeatable, without)?, config)?
            .data
            .transform_down(restore)?
            .data;
        Ok(Transformed::new_transformed(pushed.clone(), pushed != plan))
    }
}

/// Pushes filters down as DataFusion does, except beneath a grand total. That has a row even with
/// no input, so a test that names no column and fails would stop every row but the one that it
/// should. A [`Barrier`] decides for itself what may pass.
#[derive(Debug)]
struct KeepFiltersAboveTotals(PushDownFilter);

impl OptimizerRule for KeepFiltersAboveTotals {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let mut filtered = &plan;
        while let LogicalPlan::Filter(filter) = filtered {
            filtered = &filter.input;
        }
        if let Some(barrier) =
            Barrier::of(filtered).filter(|_| matches!(plan, LogicalPlan::Filter(_)))
        {
            return barrier.admit(&plan);
        }
        match filtered {
            LogicalPlan::Aggregate(aggregate)
                if matches!(aggregate.group_expr.as_slice(), [] | [Expr::GroupingSet(_)]) =>
            {
                Ok(Transformed::no(plan))
            }
            // Its other copies must stay the same.
            _ if crate::Shared::of(filtered).is_some() => Ok(Transformed::no(plan)),
            _ => {
                let plan = test_both_sides(with_plain_comparisons(with_guards(plan))?)?;
                copying_only_safe_tests(plan, |plan| self.0.rewrite(plan, config))
            }
        }
    }
}

/// Filters that lie on one another are about to become one, whose tests are all made of every row.
/// A subquery's `b <> 0` must still protect the `a / b > 1` of the query around it.
fn with_guards(plan: LogicalPlan) -> LogicalPlan {
    let LogicalPlan::Filter(mut upper) = plan else { return plan };
    if matches!(*upper.input, LogicalPlan::Filter(_)) {
        upper.input = Arc::new(with_guards(Arc::unwrap_or_clone(upper.input)));
        let (mut earlier, mut node) = (Vec::new(), &*upper.input);
        while let LogicalPlan::Filter(lower) = node {
            earlier.extend(split_conjunction(&lower.predicate));
            node = &lower.input;
        }
        if upper.predicate.exists(|part| Ok(can_fail(part))).unwrap_or(false) {
            let tests = split_conjunction_owned(upper.predicate).into_iter();
            upper.predicate = conjunction(tests.map(|it| guarded(&earlier, Operator::And, it)))
                .expect("it had a test");
        }
    }
    LogicalPlan::Filter(upper)
}

/// Of several comparisons of one column with constants DataFusion keeps the strictest, which it
/// gets wrong if a constant is null or `-0`, or comes first. Such are left where a filter has just
/// moved beneath a constant column.
fn with_plain_comparisons(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(mut filter) = plan else { return Ok(plan) };
    filter.predicate = with_equal_zeros(filter.predicate)?.data;
    if split_conjunction(&filter.predicate).into_iter().any(|test| plain_comparison(test).is_some())
    {
        let tests = split_conjunction_owned(filter.predicate).into_iter();
        filter.predicate = conjunction(tests.map(|test| plain_comparison(&test).unwrap_or(test)))
            .expect("it had a test");
    }
    if matches!(*filter.input, LogicalPlan::Filter(_)) {
        filter.input = Arc::new(with_plain_comparisons(Arc::unwrap_or_clone(filter.input))?);
    }
    Ok(LogicalPlan::Filter(filter))
}

fn plain_comparison(test: &Expr) -> Option<Expr> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq};
    let Expr::BinaryExpr(test) = test else { return None };
    match (&*test.left, &*test.right) {
        _ if !matches!(test.op, Eq | Lt | LtEq | Gt | GtEq) => None,
        (Expr::Literal(value, _), Expr::Column(_)) | (Expr::Column(_), Expr::Literal(value, _))
            if value.is_null() =>
        {
            Some(lit(understudy_values::SqlType::Bool.null()))
        }
        (Expr::Literal(..), Expr::Column(_)) => {
            Some(binary_expr(*test.right.clone(), test.op.swap()?, *test.left.clone()))
        }
        _ => None,
    }
}

/// Shares common expressions as DataFusion does, unless one window repeats a call of the window
/// beneath it, or uses its result. The call would be replaced by a column, which a window cannot
/// hold, and an expression of the result would be computed beneath both windows.
#[derive(Debug)]
struct KeepRepeatedWindows(CommonSubexprEliminate);

impl OptimizerRule for KeepRepeatedWindows {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let repeats = |mut node: &LogicalPlan| {
            let mut calls: Vec<Expr> = Vec::new();
            while let LogicalPlan::Window(window) = node {
                calls.extend(window.window_expr.iter().map(|call| call.clone().unalias()));
                node = &window.input;
            }
            let mut used = calls.iter().flat_map(Expr::column_refs);
            Ok(used.any(|column| !node.schema().has_column(column))
                || (0..calls.len()).any(|at| calls[..at].contains(&calls[at])))
        };
        if plan.exists(repeats)? { Ok(Transformed::no(plan)) } else { self.0.rewrite(plan, config) }
    }
}

/// Simplifies as DataFusion does, except the conditions that a table has agreed to apply. It might
/// not understand their new form, and nothing else is left to apply them.
#[derive(Debug)]
struct KeepScanConditions(SimplifyExpressions);

impl OptimizerRule for KeepScanConditions {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if matches!(plan, LogicalPlan::TableScan(_)) {
            Ok(Transformed::no(plan))
        } else {
            // The simplifier both compares constants, and makes new constants and lists.
            let plan = node_with_equal_zeros(plan)?;
            let simplified = keeping_lists_apart(plan, |plan| self.0.rewrite(plan, config))?;
            simplified.map_data(|it| Ok(without_constant_keys(node_with_equal_zeros(it)?)))
        }
    }
}

/// A join's key that has become a constant is named by its value, and two of one name cannot be
/// planned.
fn without_constant_keys(mut plan: LogicalPlan) -> LogicalPlan {
    if let LogicalPlan::Join(join) = &mut plan {
        let operator = match join.null_equality {
            NullEquality::NullEqualsNothing => Operator::Eq,
            NullEquality::NullEqualsNull => Operator::IsNotDistinctFrom,
        };
        let constant = join
            .on
            .extract_if(.., |(left, right)| !left.any_column_refs() || !right.any_column_refs());
        let tests = constant.map(|(left, right)| binary_expr(left, operator, right));
        join.filter = conjunction(join.filter.take().into_iter().chain(tests));
    }
    plan
}

/// Rearranges inner joins as DataFusion does, unless a key such as `a.x + b.y` spans tables that it
/// might pull apart. It would then find no join to put that key on, and drop it.
#[derive(Debug)]
struct KeepWideJoinKeys(EliminateCrossJoin);

impl OptimizerRule for KeepWideJoinKeys {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let has_wide_key = |node: &LogicalPlan| match node {
            LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {
                Ok(join.on.iter().any(|(left, right)| {
                    spans_tables(left, &join.left) || spans_tables(right, &join.right)
                }))
            }
            _ => Ok(false),
        };
        if plan.exists(has_wide_key)? {
            Ok(Transformed::no(plan))
        } else {
            self.0.rewrite(plan, config)
        }
    }
}

fn spans_tables(key: &Expr, mut side: &LogicalPlan) -> bool {
    let columns = key.column_refs();
    while let LogicalPlan::Join(join) = side
        && join.join_type == JoinType::Inner
    {
        match side
            .inputs()
            .into_iter()
            .find(|input| columns.iter().all(|column| input.schema().has_column(column)))
        {
            Some(input) => side = input,
            None => return true,
        }
    }
    false
}
