//! Tells each scan of a system table which relations the rest of its query can use.
//!
//! Clients ask for one table by its name in `pg_class`, and join its columns, indexes and comments
//! by its oid. The catalog is at hand while the query is planned. So the values that one side of a
//! join can have are looked up, and become a filter of the scans on the other side.
//!
//! Two things are known of a column, and neither says anything about its nulls:
//!
//! - Its *values*: no row has any other.
//! - What is *wanted* of it: a row with any other value cannot change the query's answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Aggregate, Expr, Join, JoinType, LogicalPlan, TableScan, lit};
use foldhash::HashMap;
use understudy_rewrite::Materialization;
use understudy_values::SqlType;

use crate::conditions::{argument_of, constant};
use crate::table::Source;

/// How many relations may be looked up to learn a column's values. The few come first, so that no
/// scan is read for a whole schema that a join would narrow to one table.
const LOOKUP_LIMITS: [usize; 2] = [16, 4096];
/// Each takes what is known a step further through the joins.
const MAX_ROUNDS: usize = 8;

type Values = Arc<BTreeSet<String>>;
/// By the positions of a node's columns.
type Wanted = Vec<(usize, Values)>;

/// Takes an optimized plan.
pub fn narrow_system_scans(mut plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_keyed = |node: &LogicalPlan| {
        let LogicalPlan::TableScan(scan) = node else { return Ok(false) };
        Ok(Source::scanned_by(scan).is_some_and(|source| source.has_keys()))
    };
    let has_keyed = |plan: &LogicalPlan| plan.exists(is_keyed).unwrap_or_default();
    if !has_keyed(&plan) && !Materialization::all_in(&plan).iter().any(|it| has_keyed(it.plan())) {
        return Ok(plan);
    }
    for limit in LOOKUP_LIMITS {
        let mut pass = Pass { limit, ..Pass::default() };
        for _ in 0..MAX_ROUNDS {
            pass.materializations.clear();
            plan = pass.narrow(plan, Vec::new())?;
            if !std::mem::take(&mut pass.has_changed) {
                break;
            }
        }
    }
    Ok(plan)
}

#[derive(Default)]
struct Pass {
    limit: usize,
    has_changed: bool,
    /// Those that this round has narrowed, by their ids.
    materializations: HashMap<u64, Arc<Materialization>>,
    /// By the address of a scan's source, its filters and a column of its table.
    looked_up: HashMap<(usize, Vec<Expr>, usize), Option<Values>>,
}

/// The column whose value an expression has, unless that is null.
fn column_in(schema: &DFSchema, expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Column(column) => schema.maybe_index_of_column(column),
        Expr::Alias(alias) => column_in(schema, &alias.expr),
        _ => column_in(schema, argument_of("or_default", expr)?),
    }
}

fn column_of_table(scan: &TableScan, column: usize) -> usize {
    scan.projection.as_ref().map_or(column, |projection| projection[column])
}

/// Empty if it has grouping sets, whose totals count the rows of every key.
fn plain_keys(aggregate: &Aggregate) -> &[Expr] {
    let has_sets = aggregate.group_expr.iter().any(|it| matches!(it, Expr::GroupingSet(_)));
    if has_sets { &[] } else { &aggregate.group_expr }
}

/// The side, from zero, and the column of that side which a join gives at this position.
fn origin(join: &Join, column: usize) -> Option<(usize, usize)> {
    use JoinType::{LeftMark, RightAnti, RightMark, RightSemi};
    let [left, right] = [&join.left, &join.right].map(|side| side.schema().fields().len());
    match join.join_type {
        RightSemi | RightAnti | RightMark => (column < right).then_some((1, column)),
        _ if column < left => Some((0, column)),
        LeftMark => None,
        _ => Some((1, column - left)),
    }
}

impl Pass {
    #[recursive::recursive]
    fn narrow(&mut self, mut plan: LogicalPlan, wanted: Wanted) -> Result<LogicalPlan> {
        let through = |exprs: &[Expr], input: &LogicalPlan| {
            let passed = |(at, values): &(usize, Values)| {
                Some((column_in(input.schema(), exprs.get(*at)?)?, values.clone()))
            };
            Vec::from_iter(wanted.iter().filter_map(passed))
        };
        let below = match &mut plan {
            LogicalPlan::TableScan(scan) => return self.narrow_scan(scan, wanted).map(|()| plan),
            LogicalPlan::Join(join) => return self.narrow_join(join, wanted).map(|()| plan),
            LogicalPlan::Projection(projection) => through(&projection.expr, &projection.input),
            LogicalPlan::Aggregate(aggregate) => through(plain_keys(aggregate), &aggregate.input),
            LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                wanted
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => wanted,
            _ => Vec::new(),
        };
        let narrow = |input| self.narrow(input, below.clone()).map(Transformed::yes);
        Ok(plan.map_children(narrow)?.data)
    }

    fn narrow_scan(&mut self, scan: &mut TableScan, wanted: Wanted) -> Result<()> {
        if let Some(table) = Materialization::scanned_by(scan) {
            // Its other readers may want other rows.
            if !self.materializations.contains_key(&table.id()) {
                let narrowed = table.with_plan(self.narrow(table.plan().clone(), Vec::new())?);
                self.materializations.insert(table.id(), Arc::new(narrowed));
            }
            scan.source = self.materializations[&table.id()].clone();
        } else if let Some(source) = Source::scanned_by(scan).filter(|_| scan.fetch.is_none()) {
            let mut filters = scan.filters.clone();
            for (at, values) in wanted {
                let at = column_of_table(scan, at);
                let known = source.conditions(&filters);
                if source.table.key(at).is_none()
                    || known.iter().any(|it| it.column == at && it.is_within(&values))
                {
                    continue;
                }
                let column = &source.table.columns()[at];
                let literal = |text: &String| match column.sql_type {
                    SqlType::Oid => text.parse::<i64>().ok().map(lit),
                    _ => Some(lit(ScalarValue::Utf8View(Some(text.clone())))),
                };
                let column = Expr::Column(Column::new(Some(scan.table_name.clone()), &column.name));
                filters.push(column.in_list(values.iter().filter_map(literal).collect(), false));
                self.has_changed = true;
            }
            scan.filters = filters;
        }
        Ok(())
    }

    fn narrow_join(&mut self, join: &mut Join, wanted: Wanted) -> Result<()> {
        use JoinType::{Full, Inner, Left, LeftSemi, Right, RightSemi};
        use JoinType::{LeftAnti, LeftMark, RightAnti, RightMark};
        // For each side, whether its rows matter only if they match, and whether nulls can take
        // the place of one that is left out.
        let (must_match, is_filled) = match join.join_type {
            _ if join.null_aware => ([false, false], [false, false]),
            Inner | LeftSemi | RightSemi => ([true, true], [false, false]),
            Left | LeftAnti | LeftMark => ([false, true], [false, true]),
            Right | RightAnti | RightMark => ([true, false], [true, false]),
            Full => ([false, false], [true, true]),
        };
        for side in if must_match == [true, false] { [1, 0] } else { [0, 1] } {
            let is_ours = |(at, values): &(usize, Values)| {
                let (_, at) = origin(join, *at).filter(|it| it.0 == side && !is_filled[side])?;
                Some((at, values.clone()))
            };
            let mut wanted = Vec::from_iter(wanted.iter().filter_map(is_ours));
            let inputs = [&join.left, &join.right];
            for (left, right) in join.on.iter().filter(|_| must_match[side]) {
                let keys = [left, right];
                if let Some(at) = column_in(inputs[side].schema(), keys[side])
                    && let Some(values) = self.values_of(inputs[1 - side], keys[1 - side])?
                {
                    wanted.push((at, values));
                }
            }
            let input = if side == 0 { &mut join.left } else { &mut join.right };
            *input = Arc::new(self.narrow(Arc::unwrap_or_clone(std::mem::take(input)), wanted)?);
        }
        Ok(())
    }

    fn values_of(&mut self, input: &LogicalPlan, expr: &Expr) -> Result<Option<Values>> {
        Ok(match expr {
            Expr::Alias(alias) => self.values_of(input, &alias.expr)?,
            Expr::Column(column) => match input.schema().maybe_index_of_column(column) {
                Some(at) => self.values_at(input, at)?,
                None => None,
            },
            Expr::Case(case)
                if let ([(_, value)], None) = (&case.when_then_expr[..], &case.else_expr) =>
            {
                self.values_of(input, value)?
            }
            _ if let Some(value) = argument_of("or_default", expr) => {
                let defaults = BTreeSet::from(["0", ""].map(str::to_owned));
                self.values_of(input, value)?.map(|values| Arc::new(&*values | &defaults))
            }
            _ => constant(expr).map(|value| Arc::new(value.into_iter().collect())),
        })
    }

    #[recursive::recursive]
    fn values_at(&mut self, plan: &LogicalPlan, at: usize) -> Result<Option<Values>> {
        let united = |each: Vec<Option<Values>>| {
            let each = each.into_iter().collect::<Option<Vec<_>>>()?;
            Some(Arc::new(each.iter().flat_map(|values| values.iter().cloned()).collect()))
        };
        match plan {
            LogicalPlan::TableScan(scan) => self.look_up(scan, column_of_table(scan, at)),
            LogicalPlan::Projection(it) => self.values_of(&it.input, &it.expr[at]),
            LogicalPlan::Aggregate(it) if let Some(key) = plain_keys(it).get(at) => {
                self.values_of(&it.input, key)
            }
            LogicalPlan::Join(join) if let Some((side, at)) = origin(join, at) => {
                self.values_at(plan.inputs()[side], at)
            }
            LogicalPlan::Window(it) if at < it.input.schema().fields().len() => {
                self.values_at(&it.input, at)
            }
            LogicalPlan::Unnest(it) => {
                let origin = it.dependency_indices[at];
                let is_unnested = it.list_type_columns.iter().any(|(list, _)| *list == origin);
                match is_unnested || !it.struct_type_columns.is_empty() {
                    true => Ok(None),
                    false => self.values_at(&it.input, origin),
                }
            }
            LogicalPlan::Values(list) => {
                let each = list.values.iter().map(|row| constant(&row[at]));
                Ok(each
                    .collect::<Option<Vec<_>>>()
                    .map(|it| Arc::new(it.into_iter().flatten().collect())))
            }
            LogicalPlan::Filter(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Union(_) => {
                let each = plan.inputs().into_iter().map(|input| self.values_at(input, at));
                Ok(united(each.collect::<Result<_>>()?))
            }
            _ => Ok(None),
        }
    }

    fn look_up(&mut self, scan: &TableScan, column: usize) -> Result<Option<Values>> {
        if let Some(table) = Materialization::scanned_by(scan) {
            return self.values_at(table.plan(), table.position_of(column));
        }
        let Some(source) = Source::scanned_by(scan) else { return Ok(None) };
        let key = (std::ptr::from_ref(source).addr(), scan.filters.clone(), column);
        if let Some(known) = self.looked_up.get(&key) {
            return Ok(known.clone());
        }
        let values = source.values(&scan.filters, column, self.limit)?.map(Arc::new);
        self.looked_up.insert(key, values.clone());
        Ok(values)
    }
}
