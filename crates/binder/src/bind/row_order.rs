//! Keeping the order of a correlated subquery's rows.
//!
//! A limit, `array_agg` or `row_number() OVER ()` takes rows in the order in which they come: that
//! of a sorted derived table, of an array's elements, or of a list of `VALUES`. Once a subquery is
//! [decorrelated](super::decorrelate), the rows for all outer rows are mixed by joins and sorts. So
//! beforehand that order is put into columns, and each node that depends on it sorts by them.
//!
//! The join also mixes the outer rows, although the query has no join as it is written. If they had
//! an order, they are sorted by it again. So are the rows of a lateral subquery, within each outer
//! row.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, JoinType, Limit, LogicalPlan, SortExpr, SubqueryAlias, Unnest, Window,
    WindowFrameUnits, lit,
};
use understudy_functions::{EXCLUDING, GATHER, ROW_TAG};
use understudy_rewrite::markers::{KEPT_ORDER, as_marker, is_single_row};
use understudy_rewrite::nodes::{self, named};
use understudy_rewrite::repeatability::RANKINGS;
use understudy_rewrite::shared::{Shared, reads_last_round};
use understudy_rewrite::{Apply, Barrier};
use understudy_values::{Result, SqlType};

use super::Binder;
use super::comparison::sort_key;
use super::decorrelate::{can_graft, is_correlated, references_in};
use super::from::Source;
use super::query::sorted;
use super::scope::{Scope, ScopeColumn};
use super::subplans::has_endless_recursion;
use super::windows::window_node;

/// A plan with perhaps more columns than it had, and those of its columns that give its rows'
/// order. There are none if its rows come in no particular order.
pub type Ordered = (LogicalPlan, Vec<SortExpr>);

/// How the names begin of the number of an element in its array, or of a branch in its union.
const PLACE: &str = "place in its source";
const TIE_BREAKER: &str = "tie breaker";

pub fn is_tie_breaker(key: &SortExpr) -> bool {
    key.expr.try_as_col().is_some_and(|column| column.name.starts_with(TIE_BREAKER))
}

impl Binder<'_> {
    /// The same plan, in which no node that refers to `outer` relies on the order of its input.
    pub(super) fn with_explicit_order(
        &mut self,
        plan: LogicalPlan,
        outer: &DFSchema,
    ) -> Result<LogicalPlan> {
        let rewrite = |node: LogicalPlan| {
            if !relies_on_order(&node) || !is_correlated(&node, outer) {
                return Ok(Transformed::no(node));
            }
            let (input, order) = self.ordered(node.inputs()[0])?;
            if order.is_empty() {
                return Ok(Transformed::no(node));
            }
            let explicit = match &node {
                LogicalPlan::Aggregate(aggregate) => {
                    return Ok(Transformed::yes(gathering_in_order(aggregate, input, &order)?));
                }
                LogicalPlan::Window(window) => window_in_order(window, input, &order)?,
                LogicalPlan::Limit(limit) => limited(limit, sorted(input, order)?),
                _ => unreachable!("no other node relies on an order"),
            };
            Ok(Transformed::yes(nodes::project(explicit, nodes::columns_of(&node))?))
        };
        Ok(plan.transform_up(rewrite)?.data)
    }

    /// For rows to which the subqueries of `exprs` are about to be joined: the keys by which they
    /// must then be sorted again.
    pub(super) fn order_to_restore(
        &mut self,
        plan: LogicalPlan,
        exprs: &[Expr],
    ) -> Result<Ordered> {
        let markers = nodes::find_all(exprs, |part| as_marker(part).is_some());
        let is_reference = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(..));
        // Rows that are themselves correlated get their order when they are decorrelated.
        let mixes = |it: &Expr| self.depends_on(it, plan.schema());
        let is_needed = markers.iter().any(mixes) && !nodes::plan_contains(&plan, is_reference);
        if is_needed && has_written_order(&plan) {
            self.ordered(&plan)
        } else if is_needed && has_finite_elements(&plan) {
            self.tagged(&plan, true)
        } else {
            Ok((plan, Vec::new()))
        }
    }

    /// The keys that put rows which tie in `ORDER BY` in the order of their lateral subquery, or of
    /// their arrays. PostgreSQL keeps that if it reads the outer rows in order.
    pub(super) fn tie_breakers(&mut self, plan: LogicalPlan) -> Result<Ordered> {
        let (plan, mut keys) = match self.scope().lateral_order.clone() {
            keys if keys.is_empty() && has_finite_elements(&plan) => {
                // Without the tags, the query can still be resumed after a worker fails.
                let (plan, keys) = self.tagged(&plan, true)?;
                (plan, keys[1..].to_vec())
            }
            keys => (plan, keys),
        };
        let mut copies = Vec::new();
        for key in &mut keys {
            let column = self.fresh(TIE_BREAKER);
            copies.push(named(std::mem::replace(&mut key.expr, column.clone().into()), &column));
        }
        Ok((nodes::extend(plan, copies)?, keys))
    }

    /// For two parts of `FROM` that are about to be joined: gives the left one's scope the
    /// [order](Scope::lateral_order) of the join, and both plans the columns that it needs.
    pub(super) fn note_lateral_order(
        &mut self,
        (left, ours): &mut Source,
        (right, theirs): &mut Source,
        kind: JoinType,
    ) -> Result<()> {
        let mut inner = std::mem::take(&mut theirs.lateral_order);
        // A subplan keeps the order, and a sort would never end.
        if has_endless_recursion(left, self.is_read_in_part) {
            return Ok(());
        }
        // A graft keeps the order by itself, unless its rows are going to be sorted.
        let is_mixed =
            || kind != JoinType::Inner || !can_graft(right) || !ours.lateral_order.is_empty();
        if inner.is_empty() && is_correlated(right, left.schema()) && is_mixed() {
            if has_lateral_order(right) {
                (*right, inner) = self.ordered(right)?;
            } else if has_finite_elements(right) {
                (*right, inner) = self.tagged(right, true)?;
            }
        }
        if inner.is_empty() {
            return Ok(());
        }
        if ours.lateral_order.is_empty() && has_written_order(left) {
            (*left, ours.lateral_order) = self.ordered(left)?;
        } else if matches!(left, LogicalPlan::TableScan(_)) && reads_last_round(left) {
            (*left, ours.lateral_order) = self.by_position(left.clone(), Vec::new())?;
        }
        // The elements of a graft must keep their places, and not be sorted by their values.
        let is_grafted = ours.lateral_order.is_empty() && has_elements(left);
        let used = if is_grafted { Vec::new() } else { references_in(right, left.schema())? };
        let is_free = |column: &Column| {
            used.iter().any(|it| it.try_as_col() == Some(column)) || is_given(column, left)
        };
        let identity = identity_of(ours, is_free).map(ascending);
        // Only a table's rows are sure to differ in those columns.
        let mut places = Vec::new();
        if !matches!(left, LogicalPlan::TableScan(_)) {
            (*left, places) = self.tagged(left, is_grafted)?;
        }
        ours.lateral_order.extend(identity.into_iter().chain(places).chain(inner));
        Ok(())
    }

    /// Gives keys in which no two rows tie, and which hold back no condition. They can keep the
    /// elements that were made of one row together, and in order.
    #[recursive::recursive]
    fn tagged(&mut self, plan: &LogicalPlan, keeps_elements: bool) -> Result<Ordered> {
        if !(keeps_elements && has_elements(plan)) {
            let mut plan = plan.clone();
            let tag = self.add_column(&mut plan, understudy_functions::call(ROW_TAG, []))?;
            return Ok((plan, vec![ascending(tag)]));
        }
        let (input, order) = self.tagged(plan.inputs()[0], true)?;
        let plan = match plan {
            LogicalPlan::Unnest(unnest) => return self.with_ordinals(unnest, (input, order)),
            LogicalPlan::Filter(_) => nodes::filter(input, plan.expressions())?,
            _ => {
                let keys = order.iter().map(|key| key.expr.clone());
                nodes::project(input, plan.expressions().into_iter().chain(keys).collect())?
            }
        };
        Ok((plan, order))
    }

    /// Gives rows the order that they would have kept in PostgreSQL. The plan gets further columns.
    pub(super) fn sorted_again(
        &mut self,
        plan: LogicalPlan,
        keys: &[SortExpr],
    ) -> Result<LogicalPlan> {
        let (plan, mut keys) = self.by_columns(plan, keys)?;
        let Some(first) = keys.first_mut() else { return Ok(plan) };
        let column = self.fresh(KEPT_ORDER);
        let copy = named(std::mem::replace(&mut first.expr, column.clone().into()), &column);
        sorted(nodes::extend(plan, vec![copy])?, keys)
    }

    #[recursive::recursive]
    pub(super) fn ordered(&mut self, plan: &LogicalPlan) -> Result<Ordered> {
        let unordered = || Ok((plan.clone(), Vec::new()));
        let input = match (plan, plan.inputs().as_slice()) {
            (LogicalPlan::Sort(sort), _) => return self.by_columns(plan.clone(), &sort.expr),
            (LogicalPlan::Window(window), _) if !arrangement(window).is_empty() => {
                return self.by_columns(plan.clone(), &arrangement(window));
            }
            (LogicalPlan::Unnest(unnest), _) => return self.ordered_elements(unnest),
            (LogicalPlan::Union(_), inputs) => return self.ordered_union(plan, inputs),
            // These are made at the gateway, in order.
            (LogicalPlan::Values(values), _) if values.values.len() > 1 => {
                return self.by_position(plan.clone(), Vec::new());
            }
            (LogicalPlan::TableScan(scan), _) if super::series::is_streamed(scan) => {
                return self.by_position(plan.clone(), Vec::new());
            }
            (LogicalPlan::RecursiveQuery(_), _) => {
                return self.by_position(plan.clone(), Vec::new());
            }
            _ if Apply::of(plan).is_some() => return self.by_position(plan.clone(), Vec::new()),
            (LogicalPlan::SubqueryAlias(view), _) => return self.ordered_view(view),
            // Its copies must stay alike, so no column can be added within it.
            (_, [input]) if Shared::of(plan).is_some() => {
                return match self.ordered(input)?.1.is_empty() {
                    true => unordered(),
                    false => self.by_position(plan.clone(), Vec::new()),
                };
            }
            // Subqueries are joined on the right, and must not disturb the order.
            (LogicalPlan::Join(join), _)
                if !matches!(join.join_type, JoinType::Right | JoinType::Full) =>
            {
                &*join.left
            }
            (LogicalPlan::Aggregate(_), _) => return unordered(),
            (_, [input]) => input,
            _ => return unordered(),
        };
        let (input, mut order) = self.ordered(input)?;
        let plan = match plan {
            _ if order.is_empty() => return unordered(),
            LogicalPlan::Projection(projection) => {
                let mut exprs = projection.expr.clone();
                for key in &mut order {
                    let column = self.fresh("order");
                    exprs.push(named(key.expr.clone(), &column));
                    key.expr = Expr::Column(column);
                }
                nodes::project(input, exprs)?
            }
            LogicalPlan::Filter(filter) => nodes::filter(input, vec![filter.predicate.clone()])?,
            LogicalPlan::Limit(limit) if matches!(input, LogicalPlan::Sort(_)) => {
                limited(limit, input)
            }
            LogicalPlan::Limit(limit) => limited(limit, self.sorted_again(input, &order)?),
            LogicalPlan::Window(window) => window_in_order(window, input, &order)?,
            LogicalPlan::Join(join) => {
                let conditions = Vec::from_iter(join.filter.clone());
                nodes::join(input, join.right.as_ref().clone(), join.join_type, conditions)?
            }
            _ if Barrier::of(plan).is_some() => Barrier::over(input),
            _ => return unordered(),
        };
        Ok((plan, order))
    }

    fn by_columns(&mut self, plan: LogicalPlan, keys: &[SortExpr]) -> Result<Ordered> {
        let (mut keys, mut computed) = (keys.to_vec(), Vec::new());
        for key in keys.iter_mut().filter(|key| key.expr.try_as_col().is_none()) {
            let column = self.fresh("order");
            computed.push(named(key.expr.clone(), &column));
            key.expr = Expr::Column(column);
        }
        Ok((nodes::extend(plan, computed)?, keys))
    }

    /// Gives a single key, in which no two rows tie.
    fn by_position(&mut self, plan: LogicalPlan, order: Vec<SortExpr>) -> Result<Ordered> {
        let (plan, position) = self.numbered_as(KEPT_ORDER, plan, Vec::new(), order)?;
        Ok((plan, vec![ascending(Expr::Column(position))]))
    }

    /// Another binder has named a view's columns, and no new name within it may be one of those.
    pub(super) fn avoid_names_in(&mut self, view: &SubqueryAlias) -> Result<()> {
        view.input.apply(|node| {
            let names = node.schema().fields().iter().map(|field| field.name());
            let numbers = names.filter_map(|name| name.rsplit_once('#')?.1.parse::<u32>().ok());
            self.names_made = self.names_made.max(numbers.max().unwrap_or(0) as usize);
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(())
    }

    fn ordered_view(&mut self, view: &SubqueryAlias) -> Result<Ordered> {
        self.avoid_names_in(view)?;
        let (input, mut order) = self.ordered(&view.input)?;
        let view = SubqueryAlias::try_new(input.into(), view.alias.clone())?;
        for key in &mut order {
            let column = key.expr.try_as_col().expect("an order is made of columns");
            let position = view.input.schema().index_of_column(column)?;
            key.expr = view.schema.qualified_field(position).into();
        }
        Ok((LogicalPlan::SubqueryAlias(view), order))
    }

    /// Each row's elements stay together, in the order of its arrays.
    fn ordered_elements(&mut self, unnest: &Unnest) -> Result<Ordered> {
        let rows = match self.ordered(&unnest.input)? {
            _ if is_single_row(&unnest.input) => (unnest.input.as_ref().clone(), Vec::new()),
            (input, order) => self.by_position(input, order)?,
        };
        self.with_ordinals(unnest, rows)
    }

    /// The same elements, made of these rows in place of its input.
    fn with_ordinals(&mut self, unnest: &Unnest, (input, mut order): Ordered) -> Result<Ordered> {
        let (mut arrays, mut computed) = (unnest.exec_columns.clone(), Vec::new());
        for array in &unnest.exec_columns {
            let (column, array) = (self.fresh(PLACE), Expr::Column(array.clone()));
            computed.push(named(understudy_functions::call("array_ordinals", [array]), &column));
            order.push(ascending(Expr::Column(column.clone())));
            arrays.push(column);
        }
        Ok((nodes::unnest(nodes::extend(input, computed)?, arrays)?, order))
    }

    /// Gives each row's position, or zero for all if they have no order.
    pub(super) fn number_in_order(&mut self, plan: &mut LogicalPlan) -> Result<Expr> {
        let (rows, order) = self.ordered(plan)?;
        if order.is_empty() {
            return Ok(lit(0u64));
        }
        let position;
        (*plan, position) = self.numbered(rows, Vec::new(), order)?;
        Ok(Expr::Column(position))
    }

    /// The branches come one after another.
    fn ordered_union(&mut self, union: &LogicalPlan, inputs: &[&LogicalPlan]) -> Result<Ordered> {
        let (keys, mut branches) = ([self.fresh(PLACE), self.fresh("position")], Vec::new());
        for (number, input) in inputs.iter().enumerate() {
            let mut branch = (*input).clone();
            let position = self.number_in_order(&mut branch)?;
            let place = vec![named(lit(number as u64), &keys[0]), named(position, &keys[1])];
            branches.push(nodes::project(branch, [nodes::columns_of(union), place].concat())?);
        }
        Ok((nodes::union_all(branches)?, keys.map(|key| ascending(Expr::Column(key))).into()))
    }
}

/// Whether the rows come from a sort, a list or a series. The order of a join or a union of tables
/// would cost too much to keep, and a recursion may have no end.
#[recursive::recursive]
pub fn has_written_order(plan: &LogicalPlan) -> bool {
    match (plan, plan.inputs().as_slice()) {
        (LogicalPlan::Sort(_), _) => true,
        (LogicalPlan::Values(values), _) => values.values.len() > 1,
        (LogicalPlan::TableScan(scan), _) => super::series::is_streamed(scan),
        (LogicalPlan::Unnest(_), [input]) => {
            let mut firsts = std::iter::successors(Some(*input), |it| it.inputs().first().copied());
            firsts.any(|it| matches!(it, LogicalPlan::EmptyRelation(_))) || has_written_order(input)
        }
        (LogicalPlan::Window(window), _) if !arrangement(window).is_empty() => false,
        (LogicalPlan::Aggregate(_), _) => false,
        // That of a subquery which has one value.
        (LogicalPlan::Join(join), [left, right]) if join.join_type == JoinType::Inner => {
            is_single_row(right) && has_written_order(left)
        }
        (_, [input]) => has_written_order(input),
        _ => false,
    }
}

/// Whether the rows are the elements of arrays, and nothing has mixed them since.
fn has_elements(mut plan: &LogicalPlan) -> bool {
    while let LogicalPlan::Projection(_) | LogicalPlan::Filter(_) = plan {
        plan = plan.inputs()[0];
    }
    matches!(plan, LogicalPlan::Unnest(_))
}

/// A recursion may have no end, so a sort must not wait for its elements.
fn has_finite_elements(plan: &LogicalPlan) -> bool {
    let recurs = |node: &LogicalPlan| Ok(matches!(node, LogicalPlan::RecursiveQuery(_)));
    has_elements(plan) && matches!(plan.exists(recurs), Ok(false))
}

/// Whether a lateral subquery may give an outer row several rows, in an order that is written.
#[recursive::recursive]
fn has_lateral_order(plan: &LogicalPlan) -> bool {
    match (plan, plan.inputs().as_slice()) {
        (LogicalPlan::Limit(limit), _) if limit.fetch.as_deref() == Some(&lit(1i64)) => false,
        (LogicalPlan::Limit(_), [input]) if has_finite_elements(input) => true,
        // That is how `VALUES` is bound if it refers to the outer row.
        (LogicalPlan::Union(_), inputs) => inputs.iter().all(|input| is_single_row(input)),
        (LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Limit(_), [input]) => {
            has_lateral_order(input)
        }
        _ => has_written_order(plan),
    }
}

/// A key that puts the outer rows in a steady order. It is made of the tables' keys or row ids, and
/// the other sources' columns, since numbering the rows would keep conditions from their scans.
/// A column must be `free` to use: one that the query would not have computed may fail.
fn identity_of(scope: &Scope, is_free: impl Fn(&Column) -> bool) -> Option<Expr> {
    let is_row_id = |known: &ScopeColumn| known.hidden && known.sql_type == SqlType::Bytea;
    let row_ids = Vec::from_iter(scope.columns.iter().filter(|known| is_row_id(known)));
    let identifies =
        |known: &&ScopeColumn| match scope.keys.iter().find(|(_, all)| all.contains(&known.column))
        {
            Some((key, _)) => key.contains(&known.column),
            None => {
                is_row_id(known)
                    || (!known.hidden
                        && row_ids.iter().all(|id| id.table != known.table)
                        && is_free(&known.column))
            }
        };
    let parts = scope.columns.iter().filter(identifies);
    let parts = Vec::from_iter(parts.filter_map(|known| sort_key(&known.value()).ok()));
    (!parts.is_empty()).then(|| understudy_functions::call("row_key", parts))
}

/// Whether the plan has this column without computing anything for its sake, or any elements.
#[recursive::recursive]
fn is_given(column: &Column, plan: &LogicalPlan) -> bool {
    let Some(at) = plan.schema().maybe_index_of_column(column) else { return false };
    let inputs = plan.inputs();
    match plan {
        LogicalPlan::Projection(projection) => match unaliased(&projection.expr[at]) {
            Expr::Column(source) => is_given(source, inputs[0]),
            other => other.as_literal().is_some(),
        },
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            inputs.iter().all(|input| is_given(&input.schema().qualified_field(at).into(), input))
        }
        LogicalPlan::Aggregate(grouped) => {
            at + grouped.aggr_expr.len() < plan.schema().fields().len()
        }
        LogicalPlan::Unnest(unnest) if unnest.exec_columns.contains(column) => false,
        LogicalPlan::RecursiveQuery(_) => true,
        _ => inputs.is_empty() || inputs.iter().any(|input| is_given(column, input)),
    }
}

/// Whether the expression has an aggregate or a window that takes rows in the order they come in.
pub fn takes_rows_as_given(expr: &Expr) -> bool {
    nodes::contains(expr, |part| gathers_as_given(part) || counts_rows_as_given(part))
}

fn relies_on_order(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Limit(limit) => !matches!(*limit.input, LogicalPlan::Sort(_)),
        LogicalPlan::Aggregate(aggregate) => aggregate.aggr_expr.iter().any(gathers_as_given),
        LogicalPlan::Window(window) => window.window_expr.iter().any(counts_rows_as_given),
        _ => false,
    }
}

fn unaliased(expr: &Expr) -> &Expr {
    if let Expr::Alias(alias) = expr { &alias.expr } else { expr }
}

fn gathers_as_given(call: &Expr) -> bool {
    matches!(unaliased(call), Expr::AggregateFunction(call)
        if call.func == *GATHER && !call.params.distinct && call.params.order_by.is_empty())
}

fn window_call(call: &Expr) -> Option<&WindowFunction> {
    if let Expr::WindowFunction(call) = unaliased(call) { Some(call) } else { None }
}

/// Without an order all rows are peers, and must remain so for a function that looks at peers.
fn counts_rows_as_given(call: &Expr) -> bool {
    window_call(call).is_some_and(|WindowFunction { fun, params }| {
        params.order_by.is_empty()
            && params.window_frame.units == WindowFrameUnits::Rows
            && !RANKINGS.contains(&fun.name())
            && EXCLUDING.iter().all(|function| function.name() != fun.name())
    })
}

fn gathering_in_order(
    aggregate: &Aggregate,
    input: LogicalPlan,
    order: &[SortExpr],
) -> Result<LogicalPlan> {
    // The nodes above know an aggregate by its derived name.
    let in_order = |written: &Expr| match unaliased(written).clone() {
        Expr::AggregateFunction(mut call) if gathers_as_given(written) => {
            call.params.order_by = order.to_vec();
            Expr::AggregateFunction(call).alias(written.schema_name().to_string())
        }
        _ => written.clone(),
    };
    let calls = aggregate.aggr_expr.iter().map(in_order).collect();
    nodes::aggregate(input, aggregate.group_expr.clone(), calls)
}

/// The calls of one node must have the same order, so this may make two.
fn window_in_order(window: &Window, input: LogicalPlan, order: &[SortExpr]) -> Result<LogicalPlan> {
    let (mut in_order, others): (Vec<_>, Vec<_>) =
        window.window_expr.iter().cloned().partition(counts_rows_as_given);
    for call in &mut in_order {
        if let Expr::Alias(alias) = call
            && let Expr::WindowFunction(call) = &mut *alias.expr
        {
            call.params.order_by = order.to_vec();
        }
    }
    [others, in_order].into_iter().filter(|calls| !calls.is_empty()).try_fold(input, window_node)
}

/// The keys by which a window sorts its rows.
fn arrangement(window: &Window) -> Vec<SortExpr> {
    let Some(call) = window.window_expr.first().and_then(window_call) else { return Vec::new() };
    let partition = call.params.partition_by.iter().cloned().map(ascending);
    partition.chain(call.params.order_by.iter().cloned()).collect()
}

fn ascending(key: Expr) -> SortExpr {
    key.sort(true, false)
}

fn limited(limit: &Limit, input: LogicalPlan) -> LogicalPlan {
    LogicalPlan::Limit(Limit { input: input.into(), ..limit.clone() })
}
