//! Describing a relation to the planner. A view is bound here, by the names that it was made with,
//! and handed over as a plan that the optimizer then inlines.
//!
//! A view that may hide rows from its reader is put under a [`Barrier`]. PostgreSQL does that only
//! for a `security_barrier` view. Here any view gets one if it filters or joins a relation that the
//! reader could not read directly, because a grant on such a view is nearly always meant to hide
//! the rest.

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use understudy_dialect::{
    self as dialect, Barrier, Binder, RelationColumn, Result, SqlState, SqlType,
};
use understudy_placement::Timestamp;
use understudy_rows::ColumnId;

use super::sql_functions::{BodyScope, written_call};
use super::{Concealment, Scope, computed};
use crate::access::{Actor, RoleId};
use crate::catalog::{Binding, Body, Relation, Table, ViewDefinition, ViewOptions, as_known};

/// This limit also stops a view that was replaced by one that selects from itself.
const MAX_VIEW_DEPTH: usize = 24;

impl Scope {
    /// A relation, with its columns named as in `known`. `owners` are those of the views through
    /// which it is being read, outermost first. With `as_of`, all its tables are read then.
    pub fn describe(
        &self,
        relation: Relation,
        known: &[(ColumnId, String)],
        owners: &[RoleId],
        as_of: Option<Timestamp>,
    ) -> Result<dialect::Relation> {
        let ids = relation.column_names().into_iter().map(|(id, _)| id);
        match &relation.body {
            Body::View(view) => {
                let within = [owners, &[self.owner_of(&relation)?]].concat();
                let (mut plan, columns) = self.bind_view(&relation.name, view, &within, as_of)?;
                // The owners count too: one may have put a function over this view for another user
                // to run.
                let is_restricted = !self.could_read_directly(view, owners)?;
                let is_barrier =
                    ViewOptions::of(self, relation.oid)?.security_barrier == Some(true);
                if is_barrier || (is_restricted && may_drop_rows(&plan)?) {
                    plan = Barrier::over(plan);
                    if !self.could_read_directly(view, &[])? {
                        let needed = if is_barrier {
                            Concealment::Everything
                        } else {
                            Concealment::Execution
                        };
                        let concealment = &mut self.notes.lock().dependencies.concealment;
                        *concealment = needed.max(*concealment);
                    }
                }
                Ok(computed(plan, as_known(columns, ids, known)))
            }
            Body::Function(_) => {
                Err(SqlState::WRONG_OBJECT_TYPE.error(format!("{} is a function", relation.name)))
            }
            Body::Sequence(_) => self.sequence_as_table(&relation),
            Body::Table(table) if !table.is_populated => {
                Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error(format!(
                    "materialized view \"{}\" has not been populated",
                    relation.name
                )))
            }
            Body::Table(_) => {
                let table = Table::new(relation)?;
                let primary_key =
                    if table.row_id().is_none() { table.shape.key.clone() } else { Vec::new() };
                let columns = as_known(table.columns.clone(), ids, known);
                if let Some(timestamp) = as_of {
                    return self.table_as_of(&table, columns, timestamp);
                }
                Ok(dialect::Relation::Table { source: table.source(), columns, primary_key })
            }
        }
    }

    /// Fails unless the view still gives the columns that it was made with.
    pub fn bind_view(
        &self,
        name: &str,
        view: &ViewDefinition,
        owners: &[RoleId],
        as_of: Option<Timestamp>,
    ) -> Result<(LogicalPlan, Vec<RelationColumn>)> {
        if owners.len() > MAX_VIEW_DEPTH {
            return Err(SqlState::new("42P17")
                .error(format!("view \"{name}\" is recursive, or nested too deeply")));
        }
        let bindings = &view.bindings;
        let bodies = BodyScope { scope: self, bindings, owners, as_of };
        let names = ViewScope { scope: self, bindings, owners, as_of, bodies };
        let mut binder = Binder::new(&names, self.context, &[]);
        if self.notes.lock().leaves_now_open {
            binder = binder.leaving_now_open();
        }
        let planned = binder.query(&*view.query.query()?)?;
        self.notes.lock().dependencies.is_single_use |= binder.is_momentary();
        if !planned
            .columns
            .iter()
            .map(|column| column.sql_type)
            .eq(view.columns.iter().map(|column| column.1))
        {
            return Err(SqlState::UNDEFINED_COLUMN
                .error(format!("a column of view \"{name}\" no longer exists")));
        }
        let fields = planned.plan.schema().columns().into_iter().zip(&view.columns);
        let named: Vec<_> =
            fields.map(|(field, (name, _))| Expr::Column(field).alias(name)).collect();
        let column = |(name, sql_type): &(String, SqlType)| RelationColumn {
            name: name.clone(),
            sql_type: *sql_type,
            hidden: false,
        };
        let plan = LogicalPlanBuilder::new(planned.plan).project(named)?.build()?;
        Ok((plan, view.columns.iter().map(column).collect()))
    }
}

/// No optimizer moves an expression beneath a `LIMIT`, and an aggregate hides none of its keys.
fn may_drop_rows(plan: &LogicalPlan) -> Result<bool> {
    Ok(plan.exists(|node| Ok(matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_))))?)
}

/// What names mean inside one view.
struct ViewScope<'s> {
    scope: &'s Scope,
    bindings: &'s [Binding],
    owners: &'s [RoleId],
    as_of: Option<Timestamp>,
    bodies: BodyScope<'s>,
}

impl ViewScope<'_> {
    fn read(&self, name: &[String], as_of: Option<Timestamp>) -> Result<Option<dialect::Relation>> {
        let Some(binding) = self.bindings.iter().find(|binding| binding.written == name) else {
            return match (self.scope.system_table(name)?, as_of) {
                (Some(_), Some(_)) => {
                    Err(dialect::SqlError::unsupported("AS OF for a system table"))
                }
                (found, _) => Ok(found),
            };
        };
        let relation = self.scope.find_oid(binding.oid)?;
        relation
            .map(|relation| self.scope.describe(relation, &binding.columns, self.owners, as_of))
            .transpose()
    }
}

impl dialect::Catalog for ViewScope<'_> {
    fn relation(&self, name: &[String]) -> Result<Option<dialect::Relation>> {
        self.read(name, self.as_of)
    }

    fn relation_as_of(&self, name: &[String], time: &Expr) -> Result<Option<dialect::Relation>> {
        let found = self.read(name, Some(self.scope.timestamp_at(time)?))?;
        if let Some(binding) = self.bindings.iter().find(|binding| binding.written == name) {
            // It is the view's owner who chose the time.
            let owner = self.owners.last().unwrap_or(&self.scope.identity.role);
            let (owner, read) = (Actor::of(self.scope, owner)?, self.scope.find_oid(binding.oid)?);
            read.map_or(Ok(()), |read| self.scope.may_read_history(&owner, &read))?;
        }
        Ok(found)
    }

    fn table_function(
        &self,
        name: &[String],
        arguments: &[(ScalarValue, SqlType)],
    ) -> Result<Option<dialect::Relation>> {
        self.scope.table_function(name, arguments)
    }

    fn session_function(
        &self,
        name: &str,
        arguments: &[ScalarValue],
    ) -> Result<Option<(ScalarValue, SqlType)>> {
        self.scope.session_function(name, arguments)
    }

    fn sql_function(
        &self,
        name: &[String],
        arguments: usize,
    ) -> Result<Option<dialect::SqlFunction<'_>>> {
        let written = written_call(name, arguments);
        let binding = self.bindings.iter().find(|binding| binding.written == written);
        let function = binding.map(|binding| self.scope.relation_of(binding.oid)).transpose()?;
        let function = function.map_or(Ok(None), |function| self.scope.callable(&function))?;
        Ok(function.map(|function| self.bodies.adopt(function)))
    }

    fn function(&self, name: &str, arguments: usize) -> Result<Option<dialect::ForeignFunction>> {
        self.scope.function(name, arguments)
    }
}
