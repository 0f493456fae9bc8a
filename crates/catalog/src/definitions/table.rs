//! A table, in the forms that planning and writing need.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::TableSource;
use understudy_binder::{RelationColumn, RowTable, with_built_ins_qualified};
use understudy_parser::{SqlText, ast};
use understudy_query::{StoredTable, Views};
use understudy_rows::{Column, ColumnId, TableShape, Value};
use understudy_syntax::{Distribution, Kind, Name, build};
use understudy_transaction::TransactionError;
use understudy_values::{Result, ResultColumn, SqlError, SqlState, TimeZone, display_value};

use super::links::{Index, IndexKey};
use super::objects::{Body, Check, ColumnDefinition, Oid, Relation, TableDefinition};

/// `definition.columns`, `shape.columns` and `columns` list the same columns in the same order.
#[derive(Clone, Debug)]
pub struct Table {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub is_temporary: bool,
    pub definition: TableDefinition,
    pub shape: Arc<TableShape>,
    pub columns: Vec<RelationColumn>,
}

impl Table {
    pub fn new(relation: Relation) -> Result<Arc<Table>> {
        if relation.table().is_none() {
            relation.expect_kind(Kind::Table)?;
        }
        let is_temporary = relation.is_temporary();
        let Relation { oid, schema, name, body: Body::Table(definition), .. } = relation else {
            unreachable!("the kind was checked");
        };
        let stored = |column: &ColumnDefinition| {
            Ok(Column {
                id: column.id,
                column_type: column.sql_type.packed().column_type()?,
                missing: column.missing.clone(),
            })
        };
        let positions = |ids: &[ColumnId]| {
            ids.iter()
                .filter_map(|id| definition.columns.iter().position(|column| column.id == *id))
                .collect()
        };
        let shape = Arc::new(TableShape {
            id: definition.id,
            columns: definition.columns.iter().map(stored).collect::<Result<_>>()?,
            key: positions(&definition.key),
            distribution: positions(&definition.distribution),
            spread: definition.spread,
            as_of: None,
            order: positions(&definition.order),
        });
        let described = |column: &ColumnDefinition| RelationColumn {
            name: column.name.clone(),
            sql_type: column.sql_type,
            hidden: column.is_hidden(),
            precision: column.precision,
        };
        let columns = definition.columns.iter().map(described).collect();
        Ok(Arc::new(Table { oid, schema, name, is_temporary, definition, shape, columns }))
    }

    /// The same table, for reading the rows that it had at `timestamp`.
    pub fn as_of(&self, timestamp: understudy_placement::Timestamp) -> Table {
        let shape = TableShape { as_of: Some(timestamp.0), ..TableShape::clone(&self.shape) };
        Table { shape: Arc::new(shape), ..self.clone() }
    }

    pub fn source(&self) -> Arc<dyn TableSource> {
        self.source_with(Views::default())
    }

    pub fn source_with(&self, views: Views) -> Arc<dyn TableSource> {
        let field = |column: &RelationColumn| {
            Field::new(&column.name, column.sql_type.packed().arrow(), true)
        };
        let schema = Arc::new(Schema::new(self.columns.iter().map(field).collect::<Vec<_>>()));
        let keys = self.definition.indexes.iter().flat_map(|index| &index.keys);
        let table = StoredTable::new(&self.name, self.shape.clone(), schema).with_views(views);
        provider_as_source(Arc::new(table.indexed_by(keys.filter_map(IndexKey::column).collect())))
    }

    /// The position of the hidden column, in a table without a primary key.
    pub fn row_id(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.hidden)
    }

    pub fn keys_to_itself(&self) -> impl Iterator<Item = &super::ForeignKey> {
        self.definition.foreign_keys.iter().filter(|key| key.parent == self.oid)
    }

    /// The columns that tell one row from another. None is ever null.
    pub fn identifying_columns(&self) -> impl Iterator<Item = ColumnId> {
        let key = self.shape.key.iter().filter(|&&at| self.row_id().is_none_or(|id| id == at));
        key.map(|&at| self.definition.columns[at].id)
    }

    /// Whether its key was unique in `former`, whose rows have since been through `conversions`:
    /// it was the key then, and nothing has merged values.
    pub fn had_same_key(&self, former: &Table, conversions: &[super::Conversion]) -> bool {
        let key_of = |table: &Table| {
            let columns = table.shape.key.iter().map(|&at| &table.definition.columns[at]);
            Vec::from_iter(columns.map(|it| (it.id, it.sql_type, it.precision)))
        };
        let mut converted = conversions.iter().flat_map(|it| &it.outputs).map(|(it, _)| it.id);
        key_of(former) == key_of(self) && !converted.any(|it| self.definition.key.contains(&it))
    }

    /// The clause that gives this distribution. One that follows a hidden key names no columns.
    pub fn distribution(&self) -> Distribution {
        let TableShape { distribution, spread, .. } = &*self.shape;
        Distribution {
            by: self.names_unless_hidden(distribution),
            workers: spread.map(|spread| spread.workers),
            per: self.names_unless_hidden(&distribution[..spread.map_or(0, |it| it.leading)]),
        }
    }

    /// The columns of `ORDER BY`, or none if the order follows a hidden key.
    pub fn order_by(&self) -> Vec<String> {
        self.names_unless_hidden(&self.shape.order)
    }

    fn names_unless_hidden(&self, positions: &[usize]) -> Vec<String> {
        let name = |&at: &usize| (!self.columns[at].hidden).then(|| self.columns[at].name.clone());
        positions.iter().map(name).collect::<Option<_>>().unwrap_or_default()
    }

    pub fn find(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name && !column.hidden)
    }

    pub fn position(&self, name: &str) -> Result<usize> {
        self.find(name).ok_or_else(|| {
            SqlState::UNDEFINED_COLUMN
                .error(format!("column \"{name}\" of relation \"{}\" does not exist", self.name))
                .suggesting(
                    "column",
                    name,
                    self.columns.iter().filter(|it| !it.hidden).map(|it| (None, &*it.name)),
                )
                .about(&[name.to_owned()])
        })
    }

    /// The positions of a list of columns, in which none may repeat. An empty list is every visible
    /// column.
    pub fn positions(&self, names: &[String]) -> Result<Vec<usize>> {
        if names.is_empty() {
            return Ok((0..self.columns.len())
                .filter(|&position| !self.columns[position].hidden)
                .collect());
        }
        let position = |(index, name): (usize, &String)| match names[..index].contains(name) {
            true => Err(SqlState::DUPLICATE_COLUMN
                .error(format!("column \"{name}\" specified more than once"))),
            false => self.position(name),
        };
        names.iter().enumerate().map(position).collect()
    }

    pub fn ids(&self, names: &[String]) -> Result<Vec<ColumnId>> {
        Ok(self
            .positions(names)?
            .into_iter()
            .map(|position| self.definition.columns[position].id)
            .collect())
    }

    /// Whether a change to one of its rows can violate a `UNIQUE` constraint or a foreign key.
    pub fn has_cross_row_constraints(&self) -> bool {
        let TableDefinition { indexes, foreign_keys, referrers, .. } = &self.definition;
        indexes.iter().any(Index::is_unique) || !foreign_keys.is_empty() || !referrers.is_empty()
    }

    /// A column as the target of an assignment.
    pub fn target(&self, position: usize) -> ResultColumn {
        ResultColumn {
            name: self.columns[position].name.clone(),
            sql_type: self.columns[position].sql_type,
        }
    }

    /// A name that finds this table whatever the search path, and that no `WITH` query can hide.
    pub fn full_name(&self) -> Name {
        vec![self.schema.clone(), self.name.clone()]
    }

    /// The table as an item of `FROM`.
    pub fn reference(&self, alias: &str) -> ast::TableWithJoins {
        build::table(&self.full_name(), Some(alias))
    }

    /// The table for an expression over single rows, in a statement that calls it `alias`.
    pub fn called<'t>(&'t self, alias: &'t str) -> RowTable<'t> {
        let schema = (alias == self.name).then_some(&*self.schema);
        RowTable { schema, ..RowTable::aliased(alias, &self.columns) }
    }

    /// The table for a check, with the columns that [`condition_of`](Self::condition_of) gave.
    pub fn known_as<'t>(&'t self, columns: &'t [RelationColumn]) -> RowTable<'t> {
        RowTable { columns, ..self.called(&self.name) }
    }

    /// Whether a qualifier names this table, in a statement that calls it `alias`.
    pub fn answers_to(&self, alias: &str, qualifier: &[String]) -> bool {
        let is_its_schema = |schema: &String| {
            alias == self.name
                && (*schema == self.schema || (self.is_temporary && schema == "pg_temp"))
        };
        qualifier.last().is_some_and(|name| name == alias)
            && qualifier.iter().nth_back(1).is_none_or(is_its_schema)
    }

    /// A reference to a column, hidden or not, where the table is called `alias`.
    pub fn column_at(&self, alias: &str, position: usize) -> ast::Expr {
        let RelationColumn { name, hidden, .. } = &self.columns[position];
        if *hidden { build::hidden_column(alias, name) } else { build::column(alias, name) }
    }

    pub fn column_with_id(&self, alias: &str, id: ColumnId) -> ast::Expr {
        self.column_at(alias, self.definition.position_of(id))
    }

    /// An index's keys and its predicate, where the table is called `alias`.
    pub fn index_expressions(
        &self,
        index: &Index,
        alias: &str,
    ) -> Result<(Vec<ast::Expr>, Option<ast::Expr>)> {
        let qualified = |text: &SqlText| {
            let mut expr = with_built_ins_qualified(text.expression()?);
            build::replace_columns(&mut expr, |_, name| Some(build::column(alias, name)));
            Ok(ast::Expr::Nested(Box::new(expr)))
        };
        let key = |key: &IndexKey| match key {
            IndexKey::Column(id) => Ok(self.column_with_id(alias, *id)),
            IndexKey::Expression(text) => qualified(text),
        };
        let keys = index.keys.iter().map(key).collect::<Result<_>>()?;
        Ok((keys, index.predicate.as_ref().map(qualified).transpose()?))
    }

    pub fn default_of(&self, position: usize) -> Result<ast::Expr> {
        self.definition.columns[position]
            .default
            .as_ref()
            .map_or(Ok(build::null()), |text| text.expression().map(with_built_ins_qualified))
    }

    /// A check's condition, and the table's columns by the names that it knows them by.
    pub fn condition_of(&self, check: &Check) -> Result<(ast::Expr, Vec<RelationColumn>)> {
        let mut condition = with_built_ins_qualified(check.condition.expression()?);
        // The table's own name may have changed too.
        build::replace_columns(&mut condition, |qualifier, name| {
            qualifier.map(|_| ast::Expr::Identifier(build::ident(name)))
        });
        let ids = self.definition.columns.iter().map(|column| column.id);
        Ok((condition, as_known(self.columns.clone(), ids, &check.columns)))
    }

    pub fn duplicate_key(&self, key: &[Value], time_zone: TimeZone) -> SqlError {
        let constraint = self.definition.key_name.as_deref().unwrap_or(ColumnDefinition::ROW_ID);
        let values = self.display(self.shape.key.iter().copied().zip(key), time_zone);
        SqlState::UNIQUE_VIOLATION
            .error(format!("duplicate key value violates unique constraint \"{constraint}\""))
            .with_detail(format!("Key ({})=({values}) already exists.", self.key_names()))
    }

    /// An error in writing this table, with names put to its key.
    pub fn failure(&self, error: TransactionError, time_zone: TimeZone) -> SqlError {
        match error {
            TransactionError::DuplicateKey { table, key } if table == self.shape.id => {
                self.duplicate_key(&key, time_zone)
            }
            other => crate::error::failed(other),
        }
    }

    fn key_names(&self) -> String {
        let columns = self.shape.key.iter().map(|&position| &self.columns[position]);
        columns
            .filter(|column| !column.hidden)
            .map(|column| &*column.name)
            .collect::<Vec<_>>()
            .join(", ")
    }

    pub fn null_violation(&self, position: usize) -> SqlError {
        SqlState::NOT_NULL_VIOLATION.error(format!(
            "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
            self.columns[position].name, self.name
        ))
    }

    pub fn check_violation(&self, check: &Check) -> SqlError {
        SqlState::CHECK_VIOLATION.error(format!(
            "new row for relation \"{}\" violates check constraint \"{}\"",
            self.name, check.name
        ))
    }

    /// Values of the visible columns at some positions, as an error shows them.
    pub fn display<'v>(
        &self,
        values: impl Iterator<Item = (usize, &'v Value)>,
        time_zone: TimeZone,
    ) -> String {
        let visible = values.filter(|&(position, _)| !self.columns[position].hidden);
        let shown = visible.map(|(position, value)| {
            display_value(value, self.columns[position].sql_type.packed(), time_zone)
        });
        shown.collect::<Vec<_>>().join(", ")
    }
}

/// Gives columns the names that a stored text knows them by, and hides those that it does not know.
pub fn as_known(
    mut columns: Vec<RelationColumn>,
    ids: impl Iterator<Item = ColumnId>,
    known: &[(ColumnId, String)],
) -> Vec<RelationColumn> {
    for (column, id) in columns.iter_mut().zip(ids) {
        match known.iter().find(|(known, _)| *known == id) {
            Some((_, name)) => column.name.clone_from(name),
            None => (column.name, column.hidden) = (format!("unknown column {}", id.0), true),
        }
    }
    columns
}
