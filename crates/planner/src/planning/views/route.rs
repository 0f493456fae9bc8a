//! The way that a table's rows take from their scan up to an aggregate.
//!
//! An expression is *traced* by writing it over the table's own columns, named by their ids. Those
//! of a query and of a view can then be compared, whatever each calls the table and its columns.

use std::sync::Arc;

use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, JoinType, Result, ScalarValue, internal_err};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, Join, LogicalPlan, LogicalPlanBuilder, Projection, SubqueryAlias,
    TableScan, build_join_schema, lit,
};
use understudy_functions::Effects;
use understudy_rewrite::nodes;
use understudy_rows::{ColumnId, ColumnType, TableId};

use super::IncrementalView;
use crate::planning::{Estimator, StoredTable, filter_of};

/// Each projection that uses a column twice doubles a traced expression.
const MAX_TRACED_NODES: usize = 1000;

/// Begins the traced name of a column. No SQL name is so long, so none is mistaken for it.
const OWN: &str = "a column of the table that an incremental view groups, which has the id ";
/// The traced name of every column of any other table.
const FOREIGN: &str = "foreign";

pub(super) fn column(id: ColumnId) -> Expr {
    Expr::Column(Column::new_unqualified(name_of(id)))
}

pub(super) fn name_of(id: ColumnId) -> String {
    format!("{OWN}{}", id.0)
}

pub(super) fn id_of(column: &Column) -> Option<ColumnId> {
    column.name.strip_prefix(OWN)?.parse().ok().map(ColumnId)
}

/// The table's columns in a traced expression, in order.
pub(super) fn columns_of(traced: &Expr) -> Vec<ColumnId> {
    let mut columns = Vec::from_iter(traced.column_refs().into_iter().filter_map(id_of));
    columns.sort_unstable();
    columns
}

/// Whether a traced expression uses no column of another table.
pub(super) fn is_own(traced: &Expr) -> bool {
    !nodes::contains(traced, |part| matches!(part, Expr::Column(it) if id_of(it).is_none()))
}

/// A traced expression, over the columns that a [rebuilt](Route::rebuilt) plan carries.
pub(super) fn carried(traced: Expr, schema: &DFSchema) -> Result<Expr> {
    let qualify = |part: Expr| match &part {
        Expr::Column(column) => {
            Ok(Transformed::yes(schema.qualified_field_with_unqualified_name(&column.name)?.into()))
        }
        _ => Ok(Transformed::no(part)),
    };
    traced.transform_up(qualify).data()
}

/// Whether one call with these effects may stand for those of all a group's rows.
pub(super) fn may_share_calls(effects: Effects) -> bool {
    !effects.is_volatile && !effects.acts
}

/// What a join finds by one column of integers, in a table that it only filters and projects.
#[derive(Clone, Debug)]
pub(super) struct Labels {
    pub column: ColumnId,
    /// The other table, its column that must equal that one, and the others that it reads.
    pub table: TableId,
    pub key: ColumnId,
    pub columns: Vec<ColumnId>,
    pub is_by_primary_key: bool,
    pub description: String,
}

impl Labels {
    /// About how many different ones there are, if the table has been sampled.
    pub fn count(&self, estimator: &Estimator) -> Option<f64> {
        let each = self.columns.iter().map(|&it| estimator.distinct(self.table, it));
        estimator.size(self.table).map(|_| each.product())
    }

    pub fn include(&self, other: &Labels) -> bool {
        (self.column, self.table, self.key) == (other.column, other.table, other.key)
            && other.columns.iter().all(|it| self.columns.contains(it))
    }
}

pub(super) struct Route<'p> {
    pub scan: &'p TableScan,
    pub table: &'p StoredTable,
    /// The conditions of the filters on the way, traced.
    pub tests: Vec<Expr>,
    /// The joins that only find labels.
    pub lookups: Vec<Labels>,
    /// The keys and conditions of the other joins, traced.
    pub join_terms: Vec<Expr>,
    /// The side that it takes at each join, from the scan up.
    sides: Vec<usize>,
    /// The columns at its top, and each of them traced.
    schema: &'p DFSchema,
    columns: Vec<Expr>,
}

impl<'p> Route<'p> {
    /// One for each scan whose rows reach the top of `plan` one by one.
    pub fn all_to(plan: &'p LogicalPlan) -> Vec<Route<'p>> {
        use JoinType::*;
        // A side for which a join makes up nulls, or that it only searches, does not qualify.
        let sides: &[usize] = match plan {
            LogicalPlan::TableScan(scan) => return Vec::from_iter(Route::starting_at(scan)),
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
                &[0]
            }
            LogicalPlan::Join(join) => match join.join_type {
                Inner => &[0, 1],
                Left | LeftSemi | LeftAnti | LeftMark => &[0],
                Right | RightSemi | RightAnti | RightMark => &[1],
                Full => &[],
            },
            _ => &[],
        };
        let effects = Effects::of_node(plan);
        let through = |&side: &usize| {
            let below = Route::all_to(plan.inputs()[side]);
            below.into_iter().filter_map(move |route| route.through(plan, side))
        };
        sides.iter().filter(|_| may_share_calls(effects)).flat_map(through).collect()
    }

    fn starting_at(scan: &'p TableScan) -> Option<Route<'p>> {
        let table = StoredTable::scanned_by(scan).filter(|_| scan.fetch.is_none())?;
        let schema = &*scan.projected_schema;
        let columns =
            schema.fields().iter().map(|it| Some(column(table.column_named(it.name())?.id)));
        let (columns, (tests, lookups, join_terms, sides)) =
            (columns.collect::<Option<_>>()?, Default::default());
        Some(Route { scan, table, tests, lookups, join_terms, sides, schema, columns })
    }

    fn through(mut self, node: &'p LogicalPlan, side: usize) -> Option<Route<'p>> {
        match node {
            LogicalPlan::Projection(projection) => {
                let columns = projection.expr.iter().map(|it| self.traced(it));
                self.columns = columns.collect::<Option<_>>()?;
            }
            LogicalPlan::Filter(filter) => {
                for test in split_conjunction(&filter.predicate) {
                    self.tests.push(self.traced(test)?);
                }
            }
            LogicalPlan::Join(join) => {
                let (lookup, keys) = (self.lookup(join, side), join.on.iter());
                let terms = keys.flat_map(|(one, other)| [one, other]).chain(&join.filter);
                for term in terms.filter(|_| lookup.is_none()) {
                    self.join_terms.push(self.traced(term)?);
                }
                let columns = node.schema().iter().map(|field| self.traced(&field.into()));
                self.columns = columns.collect::<Option<_>>()?;
                if let Some((labels, key)) = lookup {
                    // The other table's key has the value of ours.
                    if let Some(position) = node.schema().maybe_index_of_column(key) {
                        self.columns[position] = column(labels.column);
                    }
                    self.lookups.push(labels);
                }
                self.sides.push(side);
            }
            _ => {}
        }
        Some(Route { schema: node.schema(), ..self })
    }

    /// What a join above its top looks up, if that is all it does, with the other side's key.
    fn lookup<'j>(&self, join: &'j Join, side: usize) -> Option<(Labels, &'j Column)> {
        use ColumnType::{Date, Int16, Int32, Int64};
        use JoinType::{Inner, LeftSemi, RightSemi};
        let [(Expr::Column(left), Expr::Column(right))] = &join.on[..] else { return None };
        let (theirs, rows) = [(right, &join.right), (left, &join.left)][side];
        let is_plain = matches!(join.join_type, Inner | LeftSemi | RightSemi)
            && join.filter.is_none()
            && !rows.exists(|node| Ok(node.inputs().len() > 1)).ok()?;
        let other = is_plain.then(|| Route::all_to(rows))?.pop()?;
        let (column, column_type) = self.stored_as([left, right][side])?;
        let (key, key_type) = other.stored_as(theirs)?;
        if column_type != key_type || !matches!(key_type, Int16 | Int32 | Int64 | Date) {
            return None;
        }
        let (table, fields) = (other.table, other.scan.projected_schema.fields());
        let read = fields.iter().filter_map(|it| Some(table.column_named(it.name())?.id));
        let tested = filter_of(table, &other.scan.filters).conditions;
        let mut columns = Vec::from_iter(read.chain(tested.iter().map(|it| it.column)));
        columns.retain(|it| *it != key);
        columns.sort_unstable();
        columns.dedup();
        let names = Vec::from_iter(columns.iter().map(|&it| table.name_of(it))).join(", ");
        let description = format!("{} to {}({names})", self.table.name_of(column), table.name());
        let (id, primary_key) = (table.shape().id, &table.shape().key[..]);
        let is_by_primary_key = primary_key == table.shape().position_of(key).as_slice();
        Some((Labels { column, table: id, key, columns, is_by_primary_key, description }, theirs))
    }

    /// The table's column that one at its top is.
    fn stored_as(&self, column: &Column) -> Option<(ColumnId, ColumnType)> {
        let Expr::Column(traced) = &self.columns[self.schema.maybe_index_of_column(column)?] else {
            return None;
        };
        let stored = &self.table.shape().columns[self.table.shape().position_of(id_of(traced)?)?];
        Some((stored.id, stored.column_type))
    }

    /// How many joins it passes.
    pub fn joins(&self) -> usize {
        self.sides.len()
    }

    /// The table's columns, under their traced names.
    pub fn traced_schema(&self) -> Result<DFSchema> {
        let columns = self.table.shape().columns.iter();
        let fields = columns.map(|it| Field::new(name_of(it.id), it.column_type.arrow(), true));
        DFSchema::try_from(Schema::new(Vec::from_iter(fields)))
    }

    /// Traces an expression over its top. `None` if that would be too large.
    pub fn traced(&self, expr: &Expr) -> Option<Expr> {
        let mut nodes = 0;
        let trace = |part: Expr| {
            let traced = match part {
                Expr::Alias(alias) => return Ok(Transformed::yes(*alias.expr)),
                Expr::Column(column) => match self.schema.maybe_index_of_column(&column) {
                    Some(position) => self.columns[position].clone(),
                    None => Expr::Column(Column::new_unqualified(FOREIGN)),
                },
                other => return Ok(Transformed::no(other)),
            };
            traced.apply(|_| {
                nodes += 1;
                if nodes > MAX_TRACED_NODES {
                    return internal_err!("too large");
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
            Ok(Transformed::yes(traced))
        };
        expr.clone().transform_up(trace).data().ok()
    }

    /// The plan that it was found in, with a scan that may give the view's groups, and with the
    /// `wanted` columns carried up from there under their traced names.
    pub fn rebuilt(
        &self,
        top: &LogicalPlan,
        view: &Arc<IncrementalView>,
        share: f64,
        wanted: &[ColumnId],
    ) -> Result<LogicalPlan> {
        let (mut steps, mut node, mut sides) = (Vec::new(), top, self.sides.clone());
        while !matches!(node, LogicalPlan::TableScan(_)) {
            let side = if matches!(node, LogicalPlan::Join(_)) { sides.pop() } else { None };
            steps.push((node, side.unwrap_or(0)));
            node = node.inputs()[side.unwrap_or(0)];
        }
        let found_before = "the route has been followed before";
        let mut route = Route::starting_at(self.scan).expect(found_before);
        let mut plan = self.scan_of_groups(view, share, wanted)?;
        for (node, side) in steps.into_iter().rev() {
            route = route.through(node, side).expect(found_before);
            let input = Arc::new(plan);
            plan = match node {
                LogicalPlan::Projection(projection) => {
                    let mut items = Vec::new();
                    for (item, traced) in projection.expr.iter().zip(&route.columns) {
                        // Only the calls that are replaced can have used any other, and it might
                        // fail on the nulls of a group's row.
                        items.push(if view.can_compute(traced) {
                            item.clone()
                        } else {
                            let null = ScalarValue::try_from(item.get_type(input.schema())?)?;
                            let (qualifier, name) = item.qualified_name();
                            lit(null).alias_qualified(qualifier, name)
                        });
                    }
                    for &id in wanted {
                        items.push(carried(column(id), input.schema())?);
                    }
                    LogicalPlan::Projection(Projection::try_new(items, input)?)
                }
                LogicalPlan::Filter(filter) => {
                    LogicalPlan::Filter(Filter::try_new(filter.predicate.clone(), input)?)
                }
                LogicalPlan::SubqueryAlias(alias) => {
                    LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input, alias.alias.clone())?)
                }
                LogicalPlan::Join(join) => {
                    let mut inputs = [join.left.clone(), join.right.clone()];
                    inputs[side] = input;
                    let [left, right] = inputs;
                    let schema = build_join_schema(left.schema(), right.schema(), &join.join_type)?;
                    LogicalPlan::Join(Join { left, right, schema: schema.into(), ..join.clone() })
                }
                _ => unreachable!("a route has no other nodes"),
            };
        }
        Ok(plan)
    }

    fn scan_of_groups(
        &self,
        view: &Arc<IncrementalView>,
        share: f64,
        wanted: &[ColumnId],
    ) -> Result<LogicalPlan> {
        let TableScan { table_name, projection, filters, projected_schema, .. } = self.scan;
        let table = self.table.giving_groups_of(view, share);
        let all = || Vec::from_iter(0..self.table.shape().columns.len());
        let (mut projection, mut places) = (projection.clone().unwrap_or_else(all), Vec::new());
        for &id in wanted {
            let position = table.shape().position_of(id).expect("it has the view's columns");
            places.push(projection.iter().position(|it| *it == position).unwrap_or_else(|| {
                projection.push(position);
                projection.len() - 1
            }));
        }
        let (name, source) = (table_name.clone(), provider_as_source(Arc::new(table)));
        let scan =
            LogicalPlanBuilder::scan_with_filters(name, source, Some(projection), filters.clone())?;
        let scan = Arc::new(scan.build()?);
        let field = |place| Expr::from(scan.schema().qualified_field(place));
        let carried = wanted.iter().zip(places).map(|(&id, place)| field(place).alias(name_of(id)));
        let items = (0..projected_schema.fields().len()).map(field).chain(carried).collect();
        Projection::try_new(items, scan).map(LogicalPlan::Projection)
    }
}
