//! Finding, in a change's optimized plan, which values a row of its table must have in order to
//! matter.
//!
//! Where the table is joined on `table.column = source.value`, and its rows without a partner go no
//! further, only rows whose column is among the source's values matter. The source itself may be
//! costly, or give other rows each time that it is run. So the value is followed down to a part of
//! the plan that is cheap to repeat: it gives the same rows at every run, in one pass. That part
//! has all of the source's values, and perhaps more.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, Result};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, JoinType, LogicalPlan, TableScan, TableType,
};
use understudy_query::{StoredTable, required_value};
use understudy_rewrite::{is_repeatable, is_repeatable_expression};
use understudy_rows::TableId;

/// A row of `scan` matters only if its `column` equals `value` for some row of `source`.
pub struct Match<'p> {
    scan: &'p TableScan,
    pub column: Column,
    pub source: &'p LogicalPlan,
    pub value: Expr,
    pub value_type: DataType,
}

pub fn is_scan_of(scan: &TableScan, table: TableId) -> bool {
    StoredTable::scanned_by(scan)
        .is_some_and(|stored| stored.shape().id == table && stored.shape().as_of.is_none())
}

/// Those of each scan of the table, from left to right. There are none unless every scan has some,
/// since the locks must cover them all.
pub fn matches(plan: &LogicalPlan, table: TableId) -> Result<Vec<Vec<Match<'_>>>> {
    let (mut scans, mut found) = (Vec::new(), Vec::new());
    plan.apply(|node| {
        match node {
            LogicalPlan::TableScan(scan) if is_scan_of(scan, table) => scans.push(scan),
            LogicalPlan::Join(join) => {
                for it in matches_of(join, table) {
                    if count_scans(it.source, table)? == 0 {
                        found.push(it);
                    }
                }
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    // A node that the plan has twice finds none the second time.
    let own =
        |scan: &TableScan| Vec::from_iter(found.extract_if(.., |it| std::ptr::eq(it.scan, scan)));
    let by_scan = Vec::from_iter(scans.into_iter().map(own).filter(|own| !own.is_empty()));
    Ok(if by_scan.len() == count_scans(plan, table)? { by_scan } else { Vec::new() })
}

fn count_scans(plan: &LogicalPlan, table: TableId) -> Result<usize> {
    let mut scans = 0;
    plan.apply_with_subqueries(|node| {
        scans +=
            usize::from(matches!(node, LogicalPlan::TableScan(scan) if is_scan_of(scan, table)));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(scans)
}

fn matches_of(join: &Join, table: TableId) -> impl Iterator<Item = Match<'_>> {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
    let may_restrict = match join.join_type {
        _ if join.null_aware || join.null_equality == NullEquality::NullEqualsNull => {
            [false, false]
        }
        Inner | LeftSemi | RightSemi => [true, true],
        Left | LeftAnti => [false, true],
        Right | RightAnti => [true, false],
        _ => [false, false],
    };
    join.on.iter().flat_map(move |(left, right)| {
        let sides = [(&*join.left, left), (&*join.right, right)];
        [0, 1].into_iter().filter(move |&side| may_restrict[side]).filter_map(move |side| {
            let ((ours, key), (theirs, value)) = (sides[side], sides[1 - side]);
            let ((scan, column), (source, value)) =
                (stored_column(ours, key, table)?, repeatable_origin(theirs, value)?);
            let value_type = value.get_type(source.schema()).ok().filter(is_equal_by_order)?;
            Some(Match { scan, column, source, value, value_type })
        })
    })
}

/// The table's column that `expr` is, if leaving out rows of the table only leaves out the rows
/// made from them.
fn stored_column<'p>(
    plan: &'p LogicalPlan,
    expr: &Expr,
    table: TableId,
) -> Option<(&'p TableScan, Column)> {
    let column = bare(plan, expr).try_as_col()?;
    match plan {
        LogicalPlan::TableScan(scan) => {
            return is_scan_of(scan, table).then(|| (scan, column.clone()));
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => {}
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {}
        _ => return None,
    }
    let (input, expr) = one_step_down(plan, column)?;
    stored_column(input, &expr, table)
}

fn repeatable_origin<'p>(plan: &'p LogicalPlan, expr: &Expr) -> Option<(&'p LogicalPlan, Expr)> {
    let expr = bare(plan, expr);
    if is_cheap_to_repeat(plan) {
        return is_repeatable_expression(expr).then(|| (plan, expr.clone()));
    }
    let (input, expr) = match plan {
        // With a limit, its input could have far more values than are used.
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => (&*sort.input, expr.clone()),
        _ => one_step_down(plan, expr.try_as_col()?)?,
    };
    repeatable_origin(input, &expr)
}

/// The input and expression from which a column takes all its values, other than null.
fn one_step_down<'p>(plan: &'p LogicalPlan, column: &Column) -> Option<(&'p LogicalPlan, Expr)> {
    let index = plan.schema().maybe_index_of_column(column)?;
    match plan {
        LogicalPlan::Projection(projection) => {
            Some((&projection.input, projection.expr[index].clone()))
        }
        LogicalPlan::SubqueryAlias(alias) => {
            Some((&alias.input, alias.input.schema().qualified_field(index).into()))
        }
        LogicalPlan::Aggregate(aggregate)
            if !matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) =>
        {
            Some((&aggregate.input, aggregate.group_expr.get(index)?.clone()))
        }
        LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Window(_) => {
            let mut holders =
                plan.inputs().into_iter().filter(|input| input.schema().has_column(column));
            let only = holders.next().filter(|_| holders.next().is_none())?;
            Some((only, Expr::Column(column.clone())))
        }
        _ => None,
    }
}

/// Takes off whatever leaves the value as it is.
fn bare<'e>(plan: &LogicalPlan, expr: &'e Expr) -> &'e Expr {
    let is_integer =
        |expr: &Expr| expr.get_type(plan.schema()).is_ok_and(|given| given.is_integer());
    match expr {
        Expr::Alias(alias) => bare(plan, &alias.expr),
        Expr::Cast(cast) if is_integer(expr) && is_integer(&cast.expr) => bare(plan, &cast.expr),
        _ => required_value(expr).map_or(expr, |value| bare(plan, value)),
    }
}

fn is_cheap_to_repeat(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Aggregate, Join, RecursiveQuery, Sort, TableScan, Window};
    let is_costly = |node: &_| {
        Ok(matches!(node, Aggregate(_) | Join(_) | RecursiveQuery(_) | Sort(_) | Window(_)))
    };
    // The rows of a recursion's last round exist only within that recursion.
    let is_last_round = |node: &_| {
        Ok(matches!(node, TableScan(scan) if scan.source.table_type() == TableType::Temporary))
    };
    matches!(plan.exists(is_costly), Ok(false))
        && matches!(plan.exists(is_last_round), Ok(false))
        && is_repeatable(plan)
}

/// Whether joins, `min` and `max`, and storage all compare values of this type alike. Floats have
/// two zeros.
fn is_equal_by_order(data_type: &DataType) -> bool {
    use DataType::{BinaryView, Date32, Decimal128, Int16, Int32, Int64, Timestamp, Utf8View};
    matches!(
        data_type,
        Int16 | Int32 | Int64 | Date32 | Timestamp(..) | Decimal128(..) | Utf8View | BinaryView
    )
}
