//! A system table is defined by a closure that lists its rows, and a closure for each column that
//! reads the column's value from a row.
//!
//! ```
//! # use understudy_values::SqlType::{Int4, Text};
//! # use understudy_introspection::Table;
//! let table = Table::awaited("understudy.workers", |_| async { Ok(vec![("worker-0", 0)]) })
//!     .column("name", Text, |worker| worker.0)
//!     .column("cluster", Int4, |worker| worker.1)
//!     .finish();
//! ```
//!
//! The list is made only when a query runs, and only the columns that the query uses are read.
//! A table that has [keys](Key) is listed only for the relations that the query's filters allow.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::datasource::{DefaultTableSource, provider_as_source};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableScan, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::FutureExt;
use futures::future::BoxFuture;
use understudy_binder::{self as binder, RelationColumn};
use understudy_values::{MAX_NAME_BYTES, Result, SqlType, clip_name};

use crate::conditions::{Condition, Key, is_comparable};
use crate::directory::system_oid;
use crate::{Cell, Inventory, cell};

/// A virtual table, whose rows are computed on the gateway when a query reads it.
#[async_trait]
pub trait SystemTable: Send + Sync {
    /// The name of its schema, and its own.
    fn name(&self) -> (&'static str, &'static str);

    fn columns(&self) -> &[RelationColumn];

    fn key(&self, column: usize) -> Option<Key>;

    fn rows(&self) -> RowsAre;

    /// Computes the rows that meet the conditions, with only the columns at these positions.
    async fn read(
        &self,
        inventory: Arc<Inventory>,
        conditions: &[Condition],
        columns: &[usize],
    ) -> Result<RecordBatch>;

    /// What a column has in those rows, unless they must be fetched.
    fn values(
        &self,
        inventory: &Arc<Inventory>,
        conditions: &[Condition],
        column: usize,
    ) -> Option<BTreeSet<String>>;
}

#[derive(PartialEq)]
pub enum RowsAre {
    Absent,
    /// From the inventory alone.
    Computed,
    Fetched,
}

enum List<T> {
    Absent,
    Computed(Compute<T>),
    Fetched(Box<dyn Fn(Arc<Inventory>) -> Fetch<T> + Send + Sync>),
}

type Compute<T> = Box<dyn Fn(&Arc<Inventory>) -> Vec<T> + Send + Sync>;
type Fetch<T> = BoxFuture<'static, Result<Vec<T>>>;
type Reader<T> = Box<dyn Fn(&T) -> Option<String> + Send + Sync>;

/// A system table with a row for each `T`.
pub struct Table<T> {
    name: (&'static str, &'static str),
    list: List<T>,
    keys: Vec<(usize, Key)>,
    columns: Vec<RelationColumn>,
    readers: Vec<Reader<T>>,
}

impl<T: Send + 'static> Table<T> {
    /// Starts one that never has a row.
    pub fn absent(name: &'static str) -> Table<T> {
        Table { list: List::Absent, ..Table::new(name, |_| Vec::new()) }
    }

    /// Starts a table whose rows come from the inventory. A name without a schema is in
    /// `pg_catalog`.
    pub fn new(
        name: &'static str,
        list: impl Fn(&Arc<Inventory>) -> Vec<T> + Send + Sync + 'static,
    ) -> Table<T> {
        Table::of(name, List::Computed(Box::new(list)))
    }

    /// Starts a table whose rows must be fetched from other nodes.
    pub fn awaited<F>(
        name: &'static str,
        list: impl Fn(Arc<Inventory>) -> F + Send + Sync + 'static,
    ) -> Table<T>
    where
        F: Future<Output = Result<Vec<T>>> + Send + 'static,
    {
        Table::of(name, List::Fetched(Box::new(move |inventory| list(inventory).boxed())))
    }

    fn of(name: &'static str, list: List<T>) -> Table<T> {
        let name = name.split_once('.').unwrap_or(("pg_catalog", name));
        Table { name, list, keys: Vec::new(), columns: Vec::new(), readers: Vec::new() }
    }

    /// Makes a key of the column that was added last. It must never be null, and the table must
    /// list no relations but those that the inventory has selected.
    pub(crate) fn key(mut self, key: Key) -> Table<T> {
        assert!(self.columns.last().is_some_and(is_comparable), "a key is an oid or a name");
        self.keys.push((self.columns.len() - 1, key));
        self
    }

    /// Adds a column whose value `read` takes from each row.
    pub fn column<C: Cell>(
        mut self,
        name: &str,
        sql_type: SqlType,
        read: impl Fn(&T) -> C + Send + Sync + 'static,
    ) -> Table<T> {
        self.columns.push(RelationColumn {
            name: name.to_owned(),
            sql_type,
            hidden: false,
            precision: None,
        });
        self.readers.push(Box::new(move |row| read(row).text()));
        self
    }

    /// Adds columns that have the same value in every row. Their names are separated by spaces.
    pub fn fixed(self, names: &str, sql_type: SqlType, value: impl Cell) -> Table<T> {
        names.split_whitespace().fold(self, |table, name| {
            let text = value.text();
            table.column(name, sql_type, move |_| text.clone())
        })
    }

    /// Adds columns that are null in every row. Their names are separated by spaces.
    pub fn null(self, names: &str, sql_type: SqlType) -> Table<T> {
        self.fixed(names, sql_type, ())
    }

    pub fn finish(self) -> Arc<dyn SystemTable> {
        Arc::new(self)
    }
}

#[async_trait]
impl<T: Send> SystemTable for Table<T> {
    fn name(&self) -> (&'static str, &'static str) {
        self.name
    }

    fn columns(&self) -> &[RelationColumn] {
        &self.columns
    }

    fn key(&self, column: usize) -> Option<Key> {
        self.keys.iter().find(|(at, _)| *at == column).map(|(_, key)| *key)
    }

    fn rows(&self) -> RowsAre {
        match self.list {
            List::Absent => RowsAre::Absent,
            List::Computed(_) => RowsAre::Computed,
            List::Fetched(_) => RowsAre::Fetched,
        }
    }

    fn values(
        &self,
        inventory: &Arc<Inventory>,
        conditions: &[Condition],
        column: usize,
    ) -> Option<BTreeSet<String>> {
        let List::Computed(list) = &self.list else { return None };
        let rows = self.meeting(conditions, list(inventory));
        Some(rows.iter().filter_map(|row| self.name_or_oid(row, column)).collect())
    }

    async fn read(
        &self,
        inventory: Arc<Inventory>,
        conditions: &[Condition],
        columns: &[usize],
    ) -> Result<RecordBatch> {
        let rows = match &self.list {
            List::Absent => Vec::new(),
            List::Computed(list) => list(&inventory),
            List::Fetched(fetch) => fetch(inventory).await?,
        };
        let rows = self.meeting(conditions, rows);
        let array = |&position: &usize| {
            cell::array(
                self.columns[position].sql_type,
                rows.iter().map(&self.readers[position]).map(Ok),
            )
        };
        let arrays = columns.iter().map(array).collect::<Result<_>>()?;
        let schema = Arc::new(arrow_schema(&self.columns).project(columns)?);
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        Ok(RecordBatch::try_new_with_options(schema, arrays, &options)?)
    }
}

impl<T> Table<T> {
    fn name_or_oid(&self, row: &T, column: usize) -> Option<String> {
        let mut text = self.readers[column](row)?;
        text.truncate(clip_name(&text, MAX_NAME_BYTES).len());
        Some(text)
    }

    fn meeting(&self, conditions: &[Condition], mut rows: Vec<T>) -> Vec<T> {
        for it in conditions {
            rows.retain(|row| {
                self.name_or_oid(row, it.column).is_some_and(|text| it.admits(&text))
            });
        }
        rows
    }
}

fn arrow_schema(columns: &[RelationColumn]) -> Schema {
    let field = |column: &RelationColumn| Field::new(&column.name, column.sql_type.arrow(), true);
    Schema::new(columns.iter().map(field).collect::<Vec<_>>())
}

/// A system table as one statement sees it.
pub(crate) struct Source {
    pub table: Arc<dyn SystemTable>,
    pub inventory: Arc<Inventory>,
}

impl Source {
    pub fn scanned_by(scan: &TableScan) -> Option<&Source> {
        scan.source.downcast_ref::<DefaultTableSource>()?.table_provider.downcast_ref()
    }

    pub fn has_keys(&self) -> bool {
        (0..self.table.columns().len()).any(|column| self.table.key(column).is_some())
    }

    pub fn conditions(&self, filters: &[Expr]) -> Vec<Condition> {
        filters.iter().filter_map(|filter| Condition::of(filter, self.table.columns())).collect()
    }

    /// The inventory of the relations that the conditions allow, if those are at `most` so many.
    fn narrowed(&self, conditions: &[Condition], most: usize) -> Option<Arc<Inventory>> {
        let keyed = conditions.iter().filter_map(|it| Some((self.table.key(it.column)?, it)));
        let relations = self.inventory.relations_meeting(&Vec::from_iter(keyed), most)?;
        Some(Arc::new(self.inventory.selecting(relations)))
    }

    /// What a column has in a scan with these filters, if that takes at `most` so many relations.
    pub fn values(
        &self,
        filters: &[Expr],
        column: usize,
        most: usize,
    ) -> Result<Option<BTreeSet<String>>> {
        let conditions = self.conditions(filters);
        if self.table.rows() == RowsAre::Absent {
            return Ok(Some(BTreeSet::new()));
        } else if conditions.is_empty()
            || !self.table.columns().get(column).is_some_and(is_comparable)
        {
            return Ok(None);
        }
        let inventory = match self.has_keys() {
            true => self.narrowed(&conditions, most),
            false => Some(self.inventory.clone()),
        };
        let values = inventory.and_then(|it| self.table.values(&it, &conditions, column));
        self.inventory.check().map(|()| values)
    }

    /// The table's own columns, and then the hidden one that holds the table's oid in every row.
    fn columns(&self) -> Vec<RelationColumn> {
        let oid = RelationColumn {
            name: "tableoid".into(),
            sql_type: SqlType::Oid,
            hidden: true,
            precision: None,
        };
        [self.table.columns(), &[oid]].concat()
    }

    pub fn into_relation(self) -> binder::Relation {
        let columns = self.columns();
        binder::Relation::Table {
            source: provider_as_source(Arc::new(self)),
            columns,
            primary_key: Vec::new(),
        }
    }
}

impl fmt::Debug for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.table.name().1)
    }
}

#[async_trait]
impl TableProvider for Source {
    fn schema(&self) -> SchemaRef {
        Arc::new(arrow_schema(&self.columns()))
    }

    /// A base table gives the same rows each time, so each of its scans keeps its own filters.
    fn table_type(&self) -> TableType {
        match self.table.rows() {
            RowsAre::Absent => TableType::Base,
            RowsAre::Computed if self.has_keys() => TableType::Base,
            _ => TableType::View,
        }
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> datafusion::common::Result<Vec<TableProviderFilterPushDown>> {
        let support = |filter: &&Expr| match Condition::of(filter, self.table.columns()) {
            Some(_) => TableProviderFilterPushDown::Inexact,
            None => TableProviderFilterPushDown::Unsupported,
        };
        Ok(filters.iter().map(support).collect())
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _: Option<usize>,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        let last = self.table.columns().len();
        let wanted = projection.cloned().unwrap_or_else(|| (0..=last).collect());
        let own = Vec::from_iter(wanted.iter().copied().filter(|&column| column != last));
        let conditions = self.conditions(filters);
        let inventory = self.narrowed(&conditions, usize::MAX).unwrap_or(self.inventory.clone());
        let (_, mut arrays, rows) =
            self.table.read(inventory, &conditions, &own).await?.into_parts();
        self.inventory.check()?;
        if let Some(position) = wanted.iter().position(|&column| column == last) {
            let oid = system_oid(self.table.name());
            arrays.insert(position, cell::array(SqlType::Oid, (0..rows).map(|_| Ok(oid.text())))?);
        }
        let schema = Arc::new(self.schema().project(&wanted)?);
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?;
        Ok(MemorySourceConfig::try_new_exec(&[vec![batch]], schema, None)?)
    }
}
