//! What the catalog stores of a table or a view.
//!
//! Expressions and queries are stored as text, beside the names that their columns and tables had
//! when they were written. They are bound by those names ever after, so a rename rewrites nothing,
//! and a column added later never appears in an old view's `*`. Their literals are fixed too
//! (`scope/stored_sql.rs`).

use std::ops::ControlFlow;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use understudy_parser::{SqlText, ast, walk};
use understudy_rows::{ColumnId, Spread, TableId, Value};
use understudy_syntax::{
    FunctionDefinition, Generated, IndexKind, Kind, Name, Privileges, ProcedureDefinition,
};
use understudy_values::{Result, SqlError, SqlState, SqlType, identifier, quote_identifier};

use super::TEMPORARY_PREFIX;
use super::links::{ForeignKey, Index, IndexKey, SequenceDefinition};

/// Names a schema or a relation for its whole life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Oid(pub u64);

impl Oid {
    /// Clients take the numbers below this for PostgreSQL's own objects.
    const FIRST: u64 = 16384;

    /// From a number that the council handed out.
    pub fn numbered(id: u64) -> Oid {
        Oid(Oid::FIRST + id)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relation {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredBody", into = "StoredBody")]
#[expect(clippy::large_enum_variant, reason = "most relations are tables")]
pub enum Body {
    Table(TableDefinition),
    View(ViewDefinition),
    Sequence(SequenceDefinition),
    Function(FunctionDefinition),
    Procedure(ProcedureDefinition),
}

/// A function without defaults has the bytes that it had before there were any.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Body")]
enum StoredBody {
    Table(TableDefinition),
    View(ViewDefinition),
    Sequence(SequenceDefinition),
    Function(FunctionDefinition),
    Procedure(ProcedureDefinition),
    FunctionWithDefaults(FunctionDefinition, Vec<SqlText>),
}

impl From<Body> for StoredBody {
    fn from(body: Body) -> StoredBody {
        match body {
            Body::Table(table) => StoredBody::Table(table),
            Body::View(view) => StoredBody::View(view),
            Body::Sequence(sequence) => StoredBody::Sequence(sequence),
            Body::Procedure(procedure) => StoredBody::Procedure(procedure),
            Body::Function(mut function) => match std::mem::take(&mut function.defaults) {
                none if none.is_empty() => StoredBody::Function(function),
                defaults => StoredBody::FunctionWithDefaults(function, defaults),
            },
        }
    }
}

impl From<StoredBody> for Body {
    fn from(stored: StoredBody) -> Body {
        match stored {
            StoredBody::Table(table) => Body::Table(table),
            StoredBody::View(view) => Body::View(view),
            StoredBody::Sequence(sequence) => Body::Sequence(sequence),
            StoredBody::Procedure(procedure) => Body::Procedure(procedure),
            StoredBody::Function(function) => Body::Function(function),
            StoredBody::FunctionWithDefaults(function, defaults) => {
                Body::Function(FunctionDefinition { defaults, ..function })
            }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableDefinition {
    pub id: TableId,
    pub columns: Vec<ColumnDefinition>,
    pub next_column: ColumnId,
    /// The name of the primary key's constraint. A table without one has a hidden column in its
    /// key.
    pub key_name: Option<String>,
    pub key: Vec<ColumnId>,
    pub distribution: Vec<ColumnId>,
    pub order: Vec<ColumnId>,
    pub checks: Vec<Check>,
    pub indexes: Vec<Index>,
    pub foreign_keys: Vec<ForeignKey>,
    /// The tables whose foreign keys refer to this one, and perhaps some whose keys no longer do.
    pub referrers: Vec<Oid>,
    /// What fills a materialized view.
    pub query: Option<ViewDefinition>,
    pub is_populated: bool,
    #[serde(deserialize_with = "crate::old_formats::spread")]
    pub spread: Option<Spread>,
    /// For the columns whose `missing` no longer says what they were added with.
    #[serde(deserialize_with = "crate::old_formats::added_with")]
    pub added_with: Vec<(ColumnId, AddedWith)>,
    /// Marks a materialized view that is read through its query, and never has rows under its `id`.
    #[serde(deserialize_with = "crate::old_formats::is_incremental")]
    pub is_incremental: bool,
}

/// What `AS OF` shows in a column for the time before it was added.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AddedWith {
    /// As a column of this type stores it.
    Value(Value, SqlType),
    /// The default was volatile, or too long to keep.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColumnDefinition {
    pub id: ColumnId,
    pub name: String,
    pub sql_type: SqlType,
    pub not_null: bool,
    pub default: Option<SqlText>,
    pub identity: Option<Generated>,
    /// The decimals of a second that a time keeps, if not all.
    pub precision: Option<u8>,
    /// What the rows that are older than the column hold in it.
    pub missing: Value,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    pub name: String,
    pub condition: SqlText,
    /// The columns that the condition uses, by the names that it uses for them.
    pub columns: Vec<(ColumnId, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewDefinition {
    pub query: SqlText,
    pub columns: Vec<(String, SqlType)>,
    pub bindings: Vec<Binding>,
}

/// What one name in a view's query meant when the view was made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Binding {
    /// Empty for a relation that is named only in a literal, such as a sequence. For a function, it
    /// is the name, an empty part and the number of arguments.
    pub written: Name,
    pub oid: Oid,
    pub columns: Vec<(ColumnId, String)>,
}

impl Binding {
    /// Marks a view that was made without the bodies of its functions, of which this is one.
    pub fn skipped_body(function: Oid) -> Binding {
        Binding { written: vec![String::new()], oid: function, columns: Vec::new() }
    }

    pub fn is_skipped_body(&self) -> bool {
        self.written == [""]
    }

    /// Whether the view reads the relation's rows.
    pub fn is_read(&self) -> bool {
        !self.written.is_empty() && self.written.iter().all(|part| !part.is_empty())
    }

    /// See [`understudy_binder::Catalog::dropped_columns`].
    pub fn dropped_columns(&self, relation: &Relation) -> Vec<(usize, String)> {
        let present = HashSet::from_iter(relation.column_names().into_iter().map(|(id, _)| id));
        let visible = self.columns.iter().filter(|(_, name)| name != ColumnDefinition::ROW_ID);
        let dropped = visible.enumerate().filter(|(_, (id, _))| !present.contains(id));
        dropped.map(|(place, (_, name))| (place, name.clone())).collect()
    }

    /// See [`understudy_binder::Catalog::new_column_names`].
    pub fn new_column_names(&self, relation: &Relation) -> Vec<(usize, String)> {
        let known = HashSet::from_iter(&self.columns);
        let present = relation.column_names().into_iter().enumerate();
        let new = present.filter(|(_, it)| !known.contains(it) && it.1 != ColumnDefinition::ROW_ID);
        new.map(|(position, (_, name))| (position, name)).collect()
    }

    /// A function from an old backup does not keep its columns from being dropped. A newer one of
    /// the same name then takes the place of each.
    pub fn with_successors(mut self, relation: &Relation) -> Binding {
        let present = relation.column_names();
        let ids = |columns: &[(ColumnId, _)]| HashSet::from_iter(columns.iter().map(|it| it.0));
        let (known, remaining) = (ids(&self.columns), ids(&present));
        for (id, name) in self.columns.iter_mut().filter(|it| !remaining.contains(&it.0)) {
            let successor = present.iter().find(|it| it.1 == *name && !known.contains(&it.0));
            *id = successor.map_or(*id, |it| it.0);
        }
        self
    }
}

impl Relation {
    pub fn index_names(&self) -> impl Iterator<Item = &String> {
        self.table().into_iter().flat_map(TableDefinition::index_names)
    }

    pub fn kind(&self) -> Kind {
        match self.body {
            Body::Table(TableDefinition { query: None, .. }) => Kind::Table,
            Body::Table(_) => Kind::MaterializedView,
            Body::View(_) => Kind::View,
            Body::Sequence(_) => Kind::Sequence,
            Body::Function(_) => Kind::Function,
            Body::Procedure(_) => Kind::Procedure,
        }
    }

    /// The definition of a table or a materialized view. The next two methods also accept a
    /// materialized view.
    pub fn table(&self) -> Option<&TableDefinition> {
        if let Body::Table(table) = &self.body { Some(table) } else { None }
    }

    pub fn table_mut(&mut self) -> Result<&mut TableDefinition> {
        match (self.kind(), &mut self.body) {
            (_, Body::Table(table)) => Ok(table),
            (kind, _) => Err(SqlError::unsupported(format!("this change to a {kind}"))),
        }
    }

    pub fn view(&self) -> Option<&ViewDefinition> {
        if let Body::View(view) = &self.body { Some(view) } else { self.table()?.query.as_ref() }
    }

    pub fn view_mut(&mut self) -> Option<&mut ViewDefinition> {
        match &mut self.body {
            Body::View(view) => Some(view),
            Body::Table(table) => table.query.as_mut(),
            Body::Sequence(_) | Body::Function(_) | Body::Procedure(_) => None,
        }
    }

    pub fn is_incremental(&self) -> bool {
        self.table().is_some_and(|table| table.is_incremental)
    }

    /// The query that is run whenever the relation is read.
    pub fn live_view(&self) -> Option<&ViewDefinition> {
        self.view().filter(|_| self.table().is_none_or(|table| table.is_incremental))
    }

    pub fn sequence(&self) -> Option<&SequenceDefinition> {
        if let Body::Sequence(sequence) = &self.body { Some(sequence) } else { None }
    }

    pub fn function(&self) -> Option<&FunctionDefinition> {
        if let Body::Function(function) = &self.body { Some(function) } else { None }
    }

    pub fn procedure(&self) -> Option<&ProcedureDefinition> {
        if let Body::Procedure(procedure) = &self.body { Some(procedure) } else { None }
    }

    /// The name by which a function or a procedure is called.
    pub fn routine_name(&self) -> Option<&String> {
        self.function().map(|it| &it.name).or(self.procedure().map(|it| &it.name))
    }

    /// The privileges that can be granted on it.
    pub fn known_privileges(&self) -> &'static [(&'static str, Privileges)] {
        match self.body {
            Body::Sequence(_) => Privileges::OF_SEQUENCES,
            Body::Procedure(_) => Privileges::OF_PROCEDURES,
            _ => Privileges::OF_TABLES,
        }
    }

    pub fn is_temporary(&self) -> bool {
        self.schema.starts_with(TEMPORARY_PREFIX)
    }

    pub fn expect_kind(&self, kind: Kind) -> Result<()> {
        match self.kind() == kind {
            true => Ok(()),
            false => {
                Err(SqlState::WRONG_OBJECT_TYPE.error(format!("\"{}\" is not a {kind}", self.name)))
            }
        }
    }

    /// A view's columns can only be added to, so their positions serve as ids.
    pub fn column_names(&self) -> Vec<(ColumnId, String)> {
        match &self.body {
            Body::Table(table) => {
                table.columns.iter().map(|column| (column.id, column.name.clone())).collect()
            }
            Body::Sequence(_) | Body::Function(_) | Body::Procedure(_) => Vec::new(),
            Body::View(view) => {
                (0..).map(ColumnId).zip(view.columns.iter().map(|(name, _)| name.clone())).collect()
            }
        }
    }
}

impl ColumnDefinition {
    /// The column that tells apart the rows of a table without a primary key.
    pub const ROW_ID: &str = "understudy_row_id";

    pub fn is_hidden(&self) -> bool {
        self.name == ColumnDefinition::ROW_ID
    }
}

impl TableDefinition {
    /// That of its primary key too.
    pub fn index_names(&self) -> impl Iterator<Item = &String> {
        self.indexes.iter().map(|index| &index.name).chain(&self.key_name)
    }

    /// The position of a column that the table has.
    pub fn position_of(&self, id: ColumnId) -> usize {
        self.columns
            .iter()
            .position(|column| column.id == id)
            .expect("whatever names a column is dropped with it")
    }

    /// What one of its columns holds in the rows that are older than the column.
    pub fn first_value_of(&self, column: &ColumnDefinition) -> AddedWith {
        match self.added_with.iter().find(|(id, _)| *id == column.id) {
            Some((_, noted)) => noted.clone(),
            None => AddedWith::Value(column.missing.clone(), column.sql_type),
        }
    }

    pub fn name_of(&self, id: ColumnId) -> &str {
        &self.columns[self.position_of(id)].name
    }

    /// The columns' names, as a statement lists them.
    pub fn list(&self, ids: &[ColumnId]) -> String {
        ids.iter().map(|&id| quote_identifier(self.name_of(id))).collect::<Vec<_>>().join(", ")
    }

    pub fn keys_of(&self, index: &Index) -> Vec<SqlText> {
        let text = |key: &IndexKey| match key {
            IndexKey::Column(id) => SqlText::default().name(self.name_of(*id)),
            IndexKey::Expression(text) => text.clone(),
        };
        index.keys.iter().map(text).collect()
    }

    /// A check's condition, with its columns' present names.
    pub fn current_condition(&self, check: &Check) -> Result<SqlText> {
        rename_columns(&check.condition, |known| {
            check.columns.iter().find(|(_, name)| name == known).map(|&(id, _)| self.name_of(id))
        })
    }

    /// Each set of columns in which no two rows are equal, after the name of what makes it so.
    pub fn unique_sets(&self) -> impl Iterator<Item = (&str, Vec<ColumnId>)> {
        let unique = self.indexes.iter().filter(|index| index.is_unique());
        let key = self.key_name.as_deref().map(|name| (name, self.key.clone()));
        key.into_iter()
            .chain(unique.filter_map(|index| Some((&*index.name, index.plain_columns()?))))
    }

    pub fn has_constraint(&self, name: &str) -> bool {
        self.key_name.as_deref() == Some(name)
            || self.checks.iter().any(|check| check.name == name)
            || self.foreign_keys.iter().any(|key| key.name == name)
            || self
                .indexes
                .iter()
                .any(|index| index.kind == IndexKind::UniqueConstraint && index.name == name)
    }
}

/// Returns an expression over one table with each column under the name that `new_name` gives it.
/// The table's own name is left out, since it may change.
pub fn rename_columns<'n>(
    text: &SqlText,
    new_name: impl Fn(&str) -> Option<&'n str>,
) -> Result<SqlText> {
    let mut edits = Vec::new();
    let _ = walk::visit_expressions(&text.expression()?, |expr| {
        let parts = match expr {
            // An unquoted `user` or `current_date` is a function, whatever columns there are.
            ast::Expr::Identifier(word) if is_reserved(word) => &[],
            ast::Expr::Identifier(name) => std::slice::from_ref(name),
            ast::Expr::CompoundIdentifier(parts) => &parts[..],
            _ => &[],
        };
        if let (Some(first), Some(last)) = (parts.first(), parts.last()) {
            let old = identifier(last);
            let new = new_name(&old).map_or(old.clone(), str::to_owned);
            if new != old || parts.len() > 1 {
                edits.push((first.span.union(&last.span), SqlText::default().name(&new)));
            }
        }
        ControlFlow::<()>::Continue(())
    });
    // The parser repeats an operand where it spells one form as several.
    edits.sort_by_key(|(span, _)| span.start);
    edits.dedup();
    text.replace(edits)
}

fn is_reserved(word: &ast::Ident) -> bool {
    word.quote_style.is_none()
        && understudy_parser::reserved_words().any(|it| word.value.eq_ignore_ascii_case(it))
}
