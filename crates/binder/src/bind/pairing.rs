//! Whether a volatile call over a table or a series is [made again](super::volatile_lists) for each
//! outer row of a correlated subquery.
//!
//! PostgreSQL always makes it again, unless a step above it may keep its rows: a join or a grouping
//! that hashes them, or an `EXISTS` that is hashed or becomes a join. Its answer then depends on
//! its plan, and ours is the one for which the call is made once.
//!
//! A call that is made again is made for pairs of an outer and an inner row. An equality between
//! the two is copied beneath the call, so that a hash join still finds the pairs. Where it cannot
//! be, as past `ORDER BY random() LIMIT 500`, every pair would be made, and the call is left alone.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, Expr, GroupingSet, JoinType, LogicalPlan, Operator};
use understudy_functions::{can_fail, is_large, is_volatile_call};
use understudy_rewrite::nodes;
use understudy_rewrite::other_mentions::is_subquery;
use understudy_rewrite::repeatability::{Positions, used_columns};
use understudy_rewrite::shared::Shared;
use understudy_values::Result;

use super::decorrelate::is_correlated;
use super::limits::is_sampling;
use super::volatile_lists::is_run_apart;

/// What the outer query does with a subquery's rows.
#[derive(Clone, Copy, PartialEq)]
pub enum Usage {
    /// It takes their values, or joins them laterally.
    Values,
    /// It compares them with a value of its own, as `IN` does.
    Compared,
    /// It asks whether there are any. PostgreSQL may hash those that only equalities pick.
    Tested,
    /// PostgreSQL may make the subquery a join.
    Joined,
}

/// How the nodes above one node of a subquery read its rows.
pub struct Reading {
    usage: Usage,
    columns: Positions,
    /// The equalities with the outer row, over this node's columns. `None` if its rows are computed
    /// once.
    keys: Option<Vec<Expr>>,
    /// Whether one of those nodes is [run apart](is_run_apart) from the outer query.
    is_apart: bool,
}

impl Reading {
    pub fn of(plan: &LogicalPlan, usage: Usage, is_apart: bool) -> Reading {
        let keys = matches!(usage, Usage::Values | Usage::Tested).then(Vec::new);
        Reading { usage, columns: (0..plan.schema().fields().len()).collect(), keys, is_apart }
    }

    pub fn keys(&self) -> Option<Vec<Expr>> {
        self.keys.clone().filter(|_| self.is_apart)
    }

    /// Whether a volatile call of `node` matters to its readers. PostgreSQL takes the same
    /// `TABLESAMPLE` each time.
    pub fn sees_call_of(&self, node: &LogicalPlan) -> bool {
        let calls = |expr: &Expr| nodes::contains(expr, is_volatile_call);
        match node {
            LogicalPlan::Projection(it) => self.columns.iter().any(|&at| calls(&it.expr[at])),
            _ => !nodes::node_contains(node, is_sampling),
        }
    }

    /// How the `nth` input of `node` is read.
    pub fn beneath(&self, node: &LogicalPlan, nth: usize, outer: &DFSchema) -> Result<Reading> {
        let input = node.inputs()[nth];
        let own = nodes::columns_of(node);
        let (sources, others) = match node {
            LogicalPlan::Projection(it) => (it.expr.clone(), Vec::new()),
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
                (nodes::columns_of(input), Vec::new())
            }
            // Its other copies, or its later rounds, may read any column.
            _ if Shared::of(node).is_some() || matches!(node, LogicalPlan::RecursiveQuery(_)) => {
                (own.clone(), nodes::columns_of(input))
            }
            _ => (own.clone(), node.expressions()),
        };
        let read = self.columns.iter().map(|&at| &sources[at]).chain(&others);
        let columns = used_columns(input.schema(), read);
        let pairs = Vec::from_iter(own.into_iter().zip(sources.into_iter().map(Expr::unalias)));
        let mut keys = self.keys.clone();
        nodes::rewrite_each(keys.iter_mut().flatten(), |key| nodes::substitute(key, &pairs))?;
        if let LogicalPlan::Filter(filter) = node {
            let mut tests = split_conjunction(&filter.predicate);
            tests.retain(|test| test.contains_outer());
            let own = Vec::from_iter(tests.iter().copied().filter(|it| is_key(it)).cloned());
            let is_hashed = self.usage == Usage::Tested && own.len() == tests.len();
            if !own.is_empty() {
                let all = [own, keys.unwrap_or_default()].concat();
                keys = (self.usage != Usage::Joined && !is_hashed).then_some(all);
            }
        }
        let can_move = |key: &Expr| {
            !(key.is_volatile() || is_large(key) || nodes::contains(key, can_fail))
                && key.column_refs().iter().all(|it| input.schema().has_column(it))
        };
        let keys = keys.filter(|keys| keys.iter().all(can_move) && passes(node, nth, keys, outer));
        let is_apart = self.is_apart || (is_run_apart(node) && is_correlated(node, outer));
        Ok(Reading { usage: self.usage, columns, keys, is_apart })
    }
}

/// Whether the node always reads its `nth` input again, and the `keys` may be tested beneath it.
fn passes(node: &LogicalPlan, nth: usize, keys: &[Expr], outer: &DFSchema) -> bool {
    let mut columns = keys.iter().flat_map(Expr::column_refs);
    match node {
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::SubqueryAlias(_) => true,
        LogicalPlan::Unnest(unnest) => columns.all(|it| !unnest.exec_columns.contains(it)),
        LogicalPlan::Window(window) => columns.all(|column| {
            window.window_expr.iter().all(|call| match call.clone().unalias() {
                Expr::WindowFunction(call) => {
                    call.params.partition_by.iter().any(|key| key.try_as_col() == Some(column))
                }
                _ => false,
            })
        }),
        // A hashed grouping is kept, unless a condition on the outer row has moved beneath it.
        LogicalPlan::Aggregate(grouped) if keys.is_empty() => {
            has_total(grouped) || is_correlated(node, outer)
        }
        LogicalPlan::Aggregate(grouped) => {
            columns.all(|it| grouped.group_expr.iter().any(|key| key.try_as_col() == Some(it)))
        }
        LogicalPlan::Join(join) => {
            let (input, other) = (node.inputs()[nth], node.inputs()[1 - nth]);
            // A call in its own condition is made again once a side refers to the outer rows.
            let calls = matches!(join.join_type, JoinType::Inner | JoinType::Left)
                && nodes::node_contains(node, is_volatile_call);
            let is_streamed =
                is_correlated(input, outer) || (nth == 0 && (calls || is_subquery(other)));
            let is_padded = match join.join_type {
                JoinType::Inner => false,
                JoinType::Right | JoinType::Full => true,
                _ => nth == 1,
            };
            // The pairs may be found through the other side.
            let has_key = |node: &LogicalPlan| nodes::node_contains(node, is_key);
            let is_keyed = || has_key(node) || other.exists(|it| Ok(has_key(it))).unwrap_or(true);
            if keys.is_empty() { is_streamed && !is_keyed() } else { !is_padded }
        }
        _ => keys.is_empty(),
    }
}

/// Whether it gives a row for all its input together.
fn has_total(grouped: &Aggregate) -> bool {
    match &grouped.group_expr[..] {
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => sets.iter().any(Vec::is_empty),
        keys => keys.is_empty(),
    }
}

/// Whether the test sets something of the inner row equal to something of the outer one.
fn is_key(test: &Expr) -> bool {
    let Expr::BinaryExpr(test) = test else { return false };
    let is_split = |inner: &Expr, outer: &Expr| {
        inner.any_column_refs()
            && !inner.contains_outer()
            && outer.contains_outer()
            && !outer.any_column_refs()
    };
    test.op == Operator::Eq
        && (is_split(&test.left, &test.right) || is_split(&test.right, &test.left))
}
