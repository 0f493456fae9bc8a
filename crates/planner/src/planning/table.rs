//! A stored table, as the planner sees it.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::DefaultTableSource;
use datafusion::logical_expr::{
    Expr, LogicalPlan, TableProviderFilterPushDown, TableScan, TableType,
};
use datafusion::physical_plan::ExecutionPlan;
use understudy_operators::{Operation, Scan, ScanOrigin, WEIGHT_NAME};
use understudy_rewrite::{has_parameter, with_any_values, within_subplans};
use understudy_rows::{Column, ColumnId, Filter, TableShape, Value};

use super::conditions::{Translation, filter_of, translate};
use super::materialized::with_materializations;
use super::views::{IncrementalView, Views};

/// A table whose rows are on the workers. It holds no snapshot, so plans over it can be kept and
/// run again.
#[derive(Clone, Debug)]
pub struct StoredTable {
    name: String,
    shape: Arc<TableShape>,
    schema: SchemaRef,
    indexed: Vec<ColumnId>,
    pub(super) views: Views,
    /// In a copy whose scan may give a view's groups: that view, and the share of the rows left.
    grouped_by: Option<(Arc<IncrementalView>, f64)>,
    /// Present in a copy that stands for one of a query's reads.
    pub(super) read: Option<usize>,
}

impl StoredTable {
    /// `schema` has a field for each column of `shape`, in its order and of its Arrow type. `name`
    /// is only shown in plans.
    pub fn new(name: impl Into<String>, shape: Arc<TableShape>, schema: SchemaRef) -> StoredTable {
        let stored = shape.columns.iter().map(|column| column.column_type.arrow());
        assert!(stored.eq(schema.fields().iter().map(|field| field.data_type().clone())));
        let (indexed, views, grouped_by, read) = Default::default();
        StoredTable { name: name.into(), shape, schema, indexed, views, grouped_by, read }
    }

    /// Aggregates of the table may be answered from these.
    pub fn with_views(self, views: Views) -> StoredTable {
        StoredTable { views, ..self }
    }

    /// The table with a column more for each of the view's totals.
    pub(super) fn giving_groups_of(&self, view: &Arc<IncrementalView>, share: f64) -> StoredTable {
        let (mut shape, mut fields) =
            (TableShape::clone(&self.shape), self.schema.fields().to_vec());
        for (nth, &column_type) in view.totals_types.iter().enumerate() {
            let id = IncrementalView::column_of_total(nth);
            shape.columns.push(Column { id, column_type, missing: Value::Null });
            let mut name = if nth == 0 { WEIGHT_NAME.into() } else { format!("group_total{nth}") };
            while self.column_named(&name).is_some() {
                name.push('_');
            }
            fields.push(Field::new(name, column_type.arrow(), true).into());
        }
        let (shape, schema) = (Arc::new(shape), Arc::new(Schema::new(fields)));
        StoredTable { shape, schema, grouped_by: Some((view.clone(), share)), ..self.clone() }
    }

    /// If both are one table `AS OF` some time, this one's side of a comparison of the two. It has
    /// a column more.
    pub fn compared_with(&self, other: &StoredTable) -> Option<StoredTable> {
        let times = self.shape.as_of.zip(other.shape.as_of);
        let (own, other) = times.filter(|_| self.shape.id == other.shape.id)?;
        let (shape, mut fields) = (self.shape.compared(own, other), self.schema.fields().to_vec());
        // No column's name has this character.
        fields.push(Field::new("\0", shape.columns.last()?.column_type.arrow(), true).into());
        let (shape, schema) = (Arc::new(shape), Arc::new(Schema::new(fields)));
        Some(StoredTable { shape, schema, ..self.clone() })
    }

    /// Scans look up values of these columns in secondary indexes.
    pub fn indexed_by(self, indexed: Vec<ColumnId>) -> StoredTable {
        StoredTable { indexed, ..self }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn shape(&self) -> &Arc<TableShape> {
        &self.shape
    }

    /// The stored table that a scan reads, unless it reads some other kind.
    pub fn scanned_by(scan: &TableScan) -> Option<&StoredTable> {
        scan.source.downcast_ref::<DefaultTableSource>()?.table_provider.downcast_ref()
    }

    /// What storage can do of a condition that may hold parameters. That rarely depends on their
    /// values, and [binding](super::GenericPlan::bind) them checks that it does not.
    pub(super) fn translate(&self, condition: &Expr) -> Translation {
        with_any_values(condition.clone()).map(|it| translate(self, &it)).unwrap_or_default()
    }

    /// Whether a view groups by a function of this column, and could not answer a scan of a range
    /// of it.
    pub(super) fn would_lose_view(&self, column: ColumnId) -> bool {
        let is_leading = self.shape.order.first().copied() == self.shape.position_of(column);
        let is_lost = |view: &Arc<IncrementalView>| {
            let (plain, computed) = view.groups.key_sources.split_at(view.groups.plain_keys);
            let uses = |keys: &[Vec<ColumnId>]| keys.iter().any(|key| key.contains(&column));
            let is_tested = view.groups.filter.conditions.iter().any(|it| it.column == column);
            uses(computed) && !uses(plain) && !is_tested
        };
        !is_leading && self.views.views.iter().any(is_lost)
    }

    /// A filter that passes just the rows that meet all the `conditions`, if there is one.
    pub fn exact_filter(&self, conditions: &[Expr]) -> Option<Filter> {
        conditions.iter().all(|it| translate(self, it).exact).then(|| filter_of(self, conditions))
    }

    pub(super) fn name_of(&self, column: ColumnId) -> &str {
        self.shape.position_of(column).map_or("", |position| self.schema.field(position).name())
    }

    pub fn column_named(&self, name: &str) -> Option<&Column> {
        self.schema.column_with_name(name).map(|(position, _)| &self.shape.columns[position])
    }
}

#[async_trait]
impl TableProvider for StoredTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        conditions: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        let support = |condition: &&Expr| match self.translate(condition) {
            translation if translation.exact => TableProviderFilterPushDown::Exact,
            translation if translation.conditions.is_empty() => {
                TableProviderFilterPushDown::Unsupported
            }
            _ => TableProviderFilterPushDown::Inexact,
        };
        Ok(conditions.iter().map(support).collect())
    }

    async fn scan(
        &self,
        _session: &dyn Session,
        projection: Option<&Vec<usize>>,
        conditions: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let projection =
            projection.cloned().unwrap_or_else(|| (0..self.shape.columns.len()).collect());
        let schema = Arc::new(self.schema.project(&projection)?);
        let names = Some((self.name.clone(), self.schema.clone()));
        let scan = Scan {
            table: self.shape.clone(),
            projection,
            filter: filter_of(self, conditions),
            indexed: self.indexed.clone(),
            is_large: false,
            groups: self.grouped_by.as_ref().map(|(view, _)| view.groups.clone()),
            rollup: Default::default(),
            view: self.grouped_by.as_ref().map(|(view, share)| (view.to_string(), *share)),
            names,
            origin: ScanOrigin { read: self.read, restrictions: Vec::new() },
        };
        Ok(scan.plan(schema, Vec::new()))
    }
}

/// What an optimized plan reads, subqueries and materializations included: a filter for each scan
/// of a stored table. Its result cannot change unless a row that passes one of them does.
pub fn reads(plan: &LogicalPlan) -> Vec<(Arc<TableShape>, Filter)> {
    let mut reads = Vec::new();
    let mut visit = |node: &LogicalPlan| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(table) = StoredTable::scanned_by(scan)
        {
            let read = (table.shape.clone(), filter_of(table, &scan.filters));
            if !reads.contains(&read) {
                reads.push(read);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    };
    for plan in with_materializations(plan) {
        plan.apply_with_subqueries(&mut visit).expect("the visitor never fails");
    }
    for scan in scans_of_subplans(plan) {
        visit(&LogicalPlan::TableScan(scan)).expect("the visitor never fails");
    }
    reads
}

/// The scans of stored tables in an optimized plan's subplans, with those of their conditions that
/// hold for all arguments.
pub(super) fn scans_of_subplans(plan: &LogicalPlan) -> Vec<TableScan> {
    let mut scans = Vec::new();
    for plan in within_subplans(plan) {
        let visited = plan.apply(|node| {
            if let LogicalPlan::TableScan(scan) = node
                && StoredTable::scanned_by(scan).is_some()
            {
                let filters = scan.filters.iter().filter(|it| !has_parameter(it)).cloned();
                scans.push(TableScan { filters: filters.collect(), ..scan.clone() });
            }
            Ok(TreeNodeRecursion::Continue)
        });
        visited.expect("the visitor never fails");
    }
    scans
}
