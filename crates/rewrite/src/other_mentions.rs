//! How far PostgreSQL has read a `WITH` query through its other mentions, when a row of one mention
//! reaches `currval`.
//!
//! It computes such a query only as far as some mention has asked. If another has read it to the
//! end, `currval` gives the last number, and if none has read ahead, the row's own. But a mention
//! may be in an arm of `CASE`, or under a `LIMIT`, so that only the order of evaluation could tell.
//! The statement is then refused, if the two numbers turn out to differ.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, FetchType, JoinType, LogicalPlan, lit};

use crate::shared::Shared;

/// How the names begin of the columns that a subquery is joined by, and answers with.
pub const ANSWER: &str = "subquery";

/// A mention of a shared subplan that may read more than its first row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mention {
    pub id: u64,
    /// Whether it is certain to read all the rows.
    pub is_exhaustive: bool,
}

/// How many of a plan's rows are asked for, if it is run at all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Demand {
    First,
    Some,
    All,
}

#[derive(Default)]
pub struct OtherMentions {
    /// The columns that a row cannot pass some filter without reading.
    tested: HashSet<Column>,
}

impl OtherMentions {
    pub fn in_statement(plan: &LogicalPlan) -> Result<OtherMentions> {
        let mut tested = HashSet::new();
        plan.apply(|node| {
            if let LogicalPlan::Filter(filter) = node {
                let tests = split_conjunction(&filter.predicate).into_iter();
                tested.extend(tests.flat_map(columns_always_read));
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(OtherMentions { tested })
    }

    /// Those in a branch of a union, which is read before the next.
    pub fn in_branch(&self, branch: &LogicalPlan) -> Vec<Mention> {
        mentions(branch, &DFSchema::empty(), Demand::All, true)
    }

    /// If `plan` is a join, those on the other side than its `nth`.
    pub fn opposite(&self, plan: &LogicalPlan, nth: usize) -> Vec<Mention> {
        let LogicalPlan::Join(join) = plan else { return Vec::new() };
        let sides = [&join.left, &join.right];
        self.beside(sides[nth].schema(), join.join_type, sides[1 - nth])
    }

    #[recursive::recursive]
    fn beside(&self, ours: &DFSchema, kind: JoinType, theirs: &LogicalPlan) -> Vec<Mention> {
        // Neither side of this join was empty, or there would be no row.
        if let LogicalPlan::Join(join) = theirs
            && [kind, join.join_type] == [JoinType::Inner; 2]
        {
            return [&join.left, &join.right].map(|side| self.beside(ours, kind, side)).concat();
        }
        // A subquery is joined to every row here, but PostgreSQL runs it when it needs the answer.
        let is_run = matches!(kind, JoinType::LeftSemi | JoinType::LeftAnti)
            || !is_subquery(theirs)
            || theirs.schema().columns().iter().any(|answer| self.tested.contains(answer));
        mentions(theirs, ours, Demand::All, is_run)
    }
}

/// The columns of `expr` that no `CASE`, `AND` or `OR` guards.
#[recursive::recursive]
fn columns_always_read(expr: &Expr) -> Vec<Column> {
    match expr {
        Expr::Column(column) => vec![column.clone()],
        Expr::Case(case) => columns_always_read(&case.when_then_expr[0].0),
        Expr::BinaryExpr(both) if both.op.is_logic_operator() => columns_always_read(&both.left),
        _ => {
            let mut columns = Vec::new();
            let visited = expr.apply_children(|child| {
                columns.extend(columns_always_read(child));
                Ok(TreeNodeRecursion::Continue)
            });
            visited.expect("the visitor does not fail");
            columns
        }
    }
}

fn is_answer(column: &Column) -> bool {
    column.name.split_once('#').is_some_and(|(hint, _)| hint == ANSWER)
}

pub fn is_subquery(side: &LogicalPlan) -> bool {
    side.schema().columns().iter().all(is_answer)
}

/// Whether it lists the values of the `outer` rows for a correlated subquery. The query as it is
/// written has no such reader.
fn is_domain(plan: &LogicalPlan, outer: &DFSchema) -> bool {
    let is_outer = |key: &Expr| key.try_as_col().is_some_and(|it| outer.has_column(it));
    match plan {
        LogicalPlan::Aggregate(values) => values.group_expr.iter().any(is_outer),
        LogicalPlan::Projection(renamed) => is_domain(&renamed.input, outer),
        _ => false,
    }
}

/// Whether a test may be the same for every row, and so be made before any is read.
fn may_be_constant(test: &Expr) -> bool {
    let may_decide = |part: &Expr| {
        Ok(part.as_literal().is_some_and(|it| it.is_null() || it.data_type() == DataType::Boolean))
    };
    test.column_refs().into_iter().all(is_answer) || test.exists(may_decide).unwrap_or(true)
}

/// `is_run` says whether the plan is certain to be.
#[recursive::recursive]
fn mentions(plan: &LogicalPlan, outer: &DFSchema, demand: Demand, is_run: bool) -> Vec<Mention> {
    let several = demand.max(Demand::Some);
    let (demand, is_run) = match plan {
        _ if is_domain(plan, outer) => return Vec::new(),
        LogicalPlan::Aggregate(_) | LogicalPlan::Sort(_) => (Demand::All, is_run),
        LogicalPlan::Limit(limit) => match limit.get_fetch_type() {
            Ok(FetchType::Literal(Some(0))) => return Vec::new(),
            Ok(FetchType::Literal(Some(1))) if limit.skip.is_none() => (Demand::First, is_run),
            Ok(FetchType::Literal(Some(_))) => (Demand::Some, is_run),
            Ok(FetchType::Literal(None)) => (several, is_run),
            _ => (Demand::Some, false),
        },
        LogicalPlan::Filter(filter) => {
            let tests = split_conjunction(&filter.predicate);
            if tests.contains(&&lit(false)) {
                return Vec::new();
            }
            (
                several,
                is_run && tests.into_iter().all(|it| *it == lit(true) || !may_be_constant(it)),
            )
        }
        LogicalPlan::Join(join) => {
            // A side need not be read if the other is empty.
            let is_left_run = join.join_type != JoinType::Inner
                || is_subquery(&join.right)
                || is_domain(&join.right, outer);
            let sides = [(&join.left, is_left_run), (&join.right, is_domain(&join.left, outer))];
            return sides
                .map(|(side, is_read)| mentions(side, outer, several, is_run && is_read))
                .concat();
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Extension(_) => {
            (demand, is_run)
        }
        _ => (several, is_run),
    };
    let is_exhaustive = is_run && demand == Demand::All;
    let own = Shared::of(plan).filter(|_| demand > Demand::First);
    let beneath = plan.inputs().into_iter().flat_map(|it| mentions(it, outer, demand, is_run));
    own.map(|shared| Mention { id: shared.id, is_exhaustive }).into_iter().chain(beneath).collect()
}
