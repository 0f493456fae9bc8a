//! Which views and functions use a column, so that it cannot be dropped or given another type.
//!
//! That a view still binds without the column proves nothing, since the name may then find another
//! column. So the view is bound as it stands, and the binder says what each name meant. Nothing is
//! stored for this, so it holds for a view of any age.
//!
//! The views may be anybody's, and whoever alters the table did not ask to run them. They are bound
//! [in outline](Purpose::Outlining), which evaluates nothing of the session's and needs no
//! privilege.

use std::sync::Arc;

use arrow::datatypes::{Field, Fields, Schema};
use datafusion::logical_expr::LogicalTableSource;
use understudy_binder::{self as binder, Binder, RelationColumn};
use understudy_rows::ColumnId;
use understudy_values::{Result, SqlState, SqlType, checkpoint};

use super::{Purpose, Scope};
use crate::access::RowSecurity;
use crate::catalog::{self, Body, Oid, Relation, Table, ViewDefinition, as_known};

impl Scope {
    /// The views, materialized or not, that themselves use a column of a table, and the functions
    /// made with `RETURN` that do.
    pub fn users_of_column(&self, table: Oid, column: ColumnId) -> Result<Vec<Relation>> {
        let (field, mut found) = (field_name(table, column), Vec::new());
        for relation in catalog::dependents_of(&self.catalog, table)? {
            let uses_it = match relation.view() {
                Some(view) => {
                    view.depends_on(table)? && self.is_used(view, &field, [false, true])?
                }
                None => self.body_uses_field(&relation, &field)?,
            };
            found.extend(uses_it.then_some(relation));
        }
        Ok(found)
    }

    /// The table and the name of each policy that itself uses a relation, or this column of it.
    pub fn policies_using(
        &self,
        used: Oid,
        column: Option<ColumnId>,
    ) -> Result<Vec<(Oid, String)>> {
        let mut found = Vec::new();
        for (table, security) in RowSecurity::naming(&self.catalog, used)? {
            for policy in &security.policies {
                for condition in policy.conditions() {
                    // Its functions' bodies matter only if one must give a constant.
                    let uses =
                        |column| self.is_used(condition, &field_name(used, column), [false, true]);
                    if condition.depends_on(used)? && column.map_or(Ok(true), uses)? {
                        found.push((table, policy.name.clone()));
                        break;
                    }
                }
            }
        }
        Ok(found)
    }

    fn body_uses_field(&self, relation: &Relation, field: &str) -> Result<bool> {
        let Some(function) = relation.function() else { return Ok(false) };
        // The functions that it calls need not be in the path of whoever alters the table.
        let near = [&*relation.schema, "public"].into_iter().chain(self.search_path());
        let path: Arc<[String]> = near.map(str::to_owned).collect();
        // Their bodies matter only if one must give a constant.
        for binds_bodies in [false, true] {
            let scope = (self.fork().with_purpose(Purpose::Outlining { binds_bodies }))
                .with_view_path(Some(path.clone()));
            let function = scope.for_binder(relation.oid, &relation.schema, function)?;
            let (used, outcome) = Binder::new(&scope, scope.context, &[]).fields_in_body(&function);
            checkpoint()?;
            match outcome {
                _ if used.contains(field) => return Ok(true),
                Ok(()) => break,
                Err(error) if error.state == SqlState::OUT_OF_MEMORY => return Err(error),
                Err(_) => {}
            }
        }
        Ok(false)
    }

    pub(super) fn uses_field(&self, view: &ViewDefinition, field: &str) -> Result<bool> {
        // A function may have been replaced by one that does not bind. That must hide none of the
        // view's own uses, and is no reason to drop the view.
        self.is_used(view, field, [true, false])
    }

    /// `tries` says whether functions' bodies are bound: at first, and then if that fails.
    fn is_used(&self, view: &ViewDefinition, field: &str, tries: [bool; 2]) -> Result<bool> {
        for binds_bodies in tries {
            let scope = self.fork().with_purpose(Purpose::Outlining { binds_bodies });
            let (used, outcome) = scope.in_view(None, view, &[], None, |binder| {
                Ok(binder.fields_used(&*view.query.query()?))
            })?;
            checkpoint()?;
            match outcome {
                _ if used.contains(field) => return Ok(true),
                Ok(()) => break,
                Err(error) if error.state == SqlState::OUT_OF_MEMORY => return Err(error),
                Err(_) => {}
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
        (table.columns.clone(), table.row_id().map_or(table.shape.key.clone(), |_| Vec::new()))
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
