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

use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::FutureExt;
use futures::future::BoxFuture;
use understudy_binder::{self as binder, RelationColumn};
use understudy_values::{Result, SqlType};

use crate::{Cell, Inventory, cell};

/// A virtual table, whose rows are computed on the gateway when a query reads it.
#[async_trait]
pub trait SystemTable: Send + Sync {
    /// The name of its schema, and its own.
    fn name(&self) -> (&'static str, &'static str);

    fn columns(&self) -> &[RelationColumn];

    /// Computes all of its rows, with only the columns at these positions.
    async fn read(&self, inventory: Arc<Inventory>, columns: &[usize]) -> Result<RecordBatch>;
}

type List<T> = Box<dyn Fn(Arc<Inventory>) -> BoxFuture<'static, Result<Vec<T>>> + Send + Sync>;
type Reader<T> = Box<dyn Fn(&T) -> Option<String> + Send + Sync>;

/// A system table with a row for each `T`.
pub struct Table<T> {
    name: (&'static str, &'static str),
    list: List<T>,
    columns: Vec<RelationColumn>,
    readers: Vec<Reader<T>>,
}

impl<T: Send + 'static> Table<T> {
    /// Starts a table whose rows come from the inventory. A name without a schema is in
    /// `pg_catalog`.
    pub fn new(
        name: &'static str,
        list: impl Fn(&Arc<Inventory>) -> Vec<T> + Send + Sync + 'static,
    ) -> Table<T> {
        Table::awaited(name, move |inventory| std::future::ready(Ok(list(&inventory))))
    }

    /// Starts a table whose rows must be fetched from other nodes.
    pub fn awaited<F>(
        name: &'static str,
        list: impl Fn(Arc<Inventory>) -> F + Send + Sync + 'static,
    ) -> Table<T>
    where
        F: Future<Output = Result<Vec<T>>> + Send + 'static,
    {
        Table {
            name: name.split_once('.').unwrap_or(("pg_catalog", name)),
            list: Box::new(move |inventory| list(inventory).boxed()),
            columns: Vec::new(),
            readers: Vec::new(),
        }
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

    async fn read(&self, inventory: Arc<Inventory>, columns: &[usize]) -> Result<RecordBatch> {
        let rows = (self.list)(inventory).await?;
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

    fn table_type(&self) -> TableType {
        TableType::View
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        let last = self.table.columns().len();
        let wanted = projection.cloned().unwrap_or_else(|| (0..=last).collect());
        let own = Vec::from_iter(wanted.iter().copied().filter(|&column| column != last));
        let (_, mut arrays, rows) =
            self.table.read(self.inventory.clone(), &own).await?.into_parts();
        if let Some(position) = wanted.iter().position(|&column| column == last) {
            let (schema, name) = self.table.name();
            let oid = self.inventory.find(&[schema.to_owned(), name.to_owned()]);
            arrays.insert(position, cell::array(SqlType::Oid, (0..rows).map(|_| Ok(oid.text())))?);
        }
        let schema = Arc::new(self.schema().project(&wanted)?);
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?;
        Ok(MemorySourceConfig::try_new_exec(&[vec![batch]], schema, None)?)
    }
}
