//! Which views, policies and functions use a column or a primary key, which must then stay.
//!
//! That a view still binds without the column proves nothing, since the name may then find another
//! column. So the view is bound as it stands, and the binder says what each name meant. Nothing is
//! stored for this, so it holds for a view of any age.
//!
//! The views may be anybody's, and whoever alters the table did not ask to run them. They are bound
//! [in outline](Purpose::Outlining), which evaluates nothing of the session's and needs no
//! privilege.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{Field, Fields, Schema};
use datafusion::logical_expr::LogicalTableSource;
use understudy_binder::{self as binder, Binder, RelationColumn};
use understudy_catalog::access::RowSecurity;
use understudy_catalog::{
    self as catalog, Body, Oid, Relation, Table, ViewDefinition, as_known, is_word,
};
use understudy_rows::ColumnId;
use understudy_values::{Result, SqlState, SqlType, checkpoint};

use super::{Purpose, Scope};

/// A part of a table that a definition may need.
#[derive(Clone, Copy)]
pub enum TablePart {
    Column(ColumnId),
    /// A query that groups by it may select the table's other columns.
    PrimaryKey,
}

/// What a definition is bound for.
enum Sought {
    Field(String),
    KeyOf(Oid),
}

impl TablePart {
    fn of(self, table: Oid) -> Sought {
        match self {
            TablePart::Column(column) => Sought::Field(field_name(table, column)),
            TablePart::PrimaryKey => Sought::KeyOf(table),
        }
    }
}

/// The fields that a definition uses, and whether all of it could be bound.
type Outlined = (BTreeSet<String>, Result<()>);

/// Whether functions' bodies are bound, at first and then if that fails. For what a definition
/// itself uses, they matter only if one must give a constant.
const BODIES_IF_NEEDED: [bool; 2] = [false, true];

impl Scope {
    /// The views, materialized or not, that themselves use a part of a table, and the functions
    /// made with `RETURN` that do.
    pub fn users_of(&self, table: Oid, part: TablePart) -> Result<Vec<Relation>> {
        let (sought, mut found) = (part.of(table), Vec::new());
        for relation in catalog::dependents_of(&self.catalog, table)? {
            let uses_it = match relation.view() {
                Some(view) => {
                    view.depends_on(table)? && self.view_uses(view, &sought, BODIES_IF_NEEDED)?
                }
                None => self.body_uses(&relation, &sought)?,
            };
            found.extend(uses_it.then_some(relation));
        }
        Ok(found)
    }

    /// The table and the name of each policy that itself uses a relation, or this part of it.
    pub fn policies_using(&self, used: Oid, part: Option<TablePart>) -> Result<Vec<(Oid, String)>> {
        let mut found = Vec::new();
        for (table, security) in RowSecurity::naming(&self.catalog, used)? {
            for policy in &security.policies {
                for condition in policy.conditions() {
                    let uses = |part: TablePart| {
                        self.view_uses(condition, &part.of(used), BODIES_IF_NEEDED)
                    };
                    if condition.depends_on(used)? && part.map_or(Ok(true), uses)? {
                        found.push((table, policy.name.clone()));
                        break;
                    }
                }
            }
        }
        Ok(found)
    }

    /// The tables whose primary keys a view needs.
    pub(super) fn keys_used(&self, view: &ViewDefinition) -> Result<Vec<Oid>> {
        let mut found = Vec::new();
        if view.query.tokens()?.iter().any(|token| is_word(token, &["group"])) {
            for oid in foldhash::HashSet::from_iter(view.own_reads()?) {
                let has_key =
                    self.relation_of(oid)?.table().is_some_and(|it| it.key_name.is_some());
                if has_key && self.view_uses(view, &Sought::KeyOf(oid), BODIES_IF_NEEDED)? {
                    found.push(oid);
                }
            }
        }
        Ok(found)
    }

    pub(super) fn uses_field(&self, view: &ViewDefinition, field: &str) -> Result<bool> {
        // A function may have been replaced by one that does not bind. That must hide none of the
        // view's own uses, and is no reason to drop the view.
        self.view_uses(view, &Sought::Field(field.to_owned()), [true, false])
    }

    fn view_uses(&self, view: &ViewDefinition, sought: &Sought, tries: [bool; 2]) -> Result<bool> {
        self.finds(sought, tries, |scope| {
            scope.in_view(None, view, &[], None, |binder| {
                Ok(binder.fields_used(&*view.query.query()?))
            })
        })
    }

    fn body_uses(&self, relation: &Relation, sought: &Sought) -> Result<bool> {
        let Some(function) = relation.function() else { return Ok(false) };
        // The functions that it calls need not be in the path of whoever alters the table.
        let near = [&*relation.schema, "public"].into_iter().chain(self.search_path());
        let path: Arc<[String]> = near.map(str::to_owned).collect();
        self.finds(sought, BODIES_IF_NEEDED, |scope| {
            let scope = scope.with_view_path(Some(path.clone()));
            let function = scope.for_binder(relation.oid, &relation.schema, function)?;
            Ok(Binder::new(&scope, scope.context, &[]).fields_in_body(&function))
        })
    }

    fn finds(
        &self,
        sought: &Sought,
        tries: [bool; 2],
        bind: impl Fn(Scope) -> Result<Outlined>,
    ) -> Result<bool> {
        let keyless_table = if let Sought::KeyOf(table) = sought { Some(*table) } else { None };
        for binds_bodies in tries {
            let scope = Scope { keyless_table, ..self.fork() };
            let (used, outcome) = bind(scope.with_purpose(Purpose::Outlining { binds_bodies }))?;
            checkpoint()?;
            match (sought, outcome) {
                (Sought::Field(field), _) if used.contains(field) => return Ok(true),
                (Sought::KeyOf(_), Err(error)) if error.state == SqlState::GROUPING_ERROR => {
                    return Ok(true);
                }
                (_, Ok(())) => break,
                (_, Err(error)) if error.state == SqlState::OUT_OF_MEMORY => return Err(error),
                (_, Err(_)) => {}
            }
        }
        Ok(false)
    }
}

fn field_name(relation: Oid, column: ColumnId) -> String {
    format!("{} {}", relation.0, column.0)
}

/// A table or a view with no rows behind it, whose fields are named by their ids.
pub(super) fn outline(
    relation: Relation,
    known: &[(ColumnId, String)],
    has_key: bool,
) -> Result<binder::Relation> {
    let oid = relation.oid;
    let ids = Vec::from_iter(relation.column_names().into_iter().map(|(id, _)| id));
    let (columns, primary_key) = if let Body::View(view) = relation.body {
        let column = |(name, sql_type): (String, SqlType)| RelationColumn {
            name,
            sql_type,
            hidden: false,
            precision: None,
        };
        (view.columns.into_iter().map(column).collect(), Vec::new())
    } else {
        let table = Table::new(relation)?;
        let has_key = has_key && table.row_id().is_none();
        (table.columns.clone(), if has_key { table.shape.key.clone() } else { Vec::new() })
    };
    let field = |(column, &id): (&RelationColumn, &ColumnId)| {
        Field::new(field_name(oid, id), column.sql_type.arrow(), true)
    };
    let schema = Schema::new(columns.iter().zip(&ids).map(field).collect::<Fields>());
    Ok(binder::Relation::Table {
        source: Arc::new(LogicalTableSource::new(Arc::new(schema))),
        columns: as_known(columns, ids.into_iter(), known),
        primary_key,
    })
}
