//! Describing a relation to the planner. A view is bound here, by the names that it was made with, and handed
//! over as a plan that the optimizer then inlines.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder};
use understudy_dialect::{self as dialect, Planner, RelationColumn, Result, SqlState, SqlType};
use understudy_rows::ColumnId;

use super::scope::computed;
use super::table::as_known;
use super::{Binding, Body, Relation, Scope, Table, ViewDefinition};

/// Also what stops a view that was replaced by one that selects from itself.
const DEEPEST_VIEW: usize = 24;

impl Scope {
    /// A relation, with its columns named as in `known`.
    pub fn describe(
        &self,
        relation: Relation,
        known: &[(ColumnId, String)],
        depth: usize,
    ) -> Result<dialect::Relation> {
        let ids = relation.column_names().into_iter().map(|(id, _)| id);
        match &relation.body {
            Body::View(view) => {
                let (plan, columns) = self.bind_view(&relation.name, view, depth)?;
                Ok(computed(plan, as_known(columns, ids, known)))
            }
            Body::Sequence(_) => Err(dialect::SqlError::unsupported("a sequence as a table")),
            Body::Table(table) if !table.is_populated => Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                .error(format!("materialized view \"{}\" has not been populated", relation.name))),
            Body::Table(_) => {
                let table = Table::new(relation)?;
                let primary_key = if table.row_id().is_none() { table.shape.key.clone() } else { Vec::new() };
                let columns = as_known(table.columns.clone(), ids, known);
                Ok(dialect::Relation::Table { source: table.source(), columns, primary_key })
            }
        }
    }

    /// Fails unless the view still gives the columns that it was made with.
    pub fn bind_view(
        &self,
        name: &str,
        view: &ViewDefinition,
        depth: usize,
    ) -> Result<(datafusion::logical_expr::LogicalPlan, Vec<RelationColumn>)> {
        if depth > DEEPEST_VIEW {
            return Err(
                SqlState::new("42P17").error(format!("view \"{name}\" is recursive, or nested too deeply"))
            );
        }
        let names = ViewScope { scope: self, bindings: &view.bindings, depth };
        let mut planner = Planner::new(&names, self.context, &[]);
        let planned = planner.query(&*view.query.query()?)?;
        self.notes.lock().dependencies.is_momentary |= planner.is_momentary();
        if !planned
            .columns
            .iter()
            .map(|column| column.sql_type)
            .eq(view.columns.iter().map(|column| column.1))
        {
            return Err(
                SqlState::UNDEFINED_COLUMN.error(format!("a column of view \"{name}\" no longer exists"))
            );
        }
        let fields = planned.plan.schema().columns().into_iter().zip(&view.columns);
        let named: Vec<_> = fields.map(|(field, (name, _))| Expr::Column(field).alias(name)).collect();
        let column = |(name, sql_type): &(String, SqlType)| RelationColumn {
            name: name.clone(),
            sql_type: *sql_type,
            hidden: false,
        };
        let plan = LogicalPlanBuilder::new(planned.plan).project(named)?.build()?;
        Ok((plan, view.columns.iter().map(column).collect()))
    }
}

/// What names mean inside one view.
struct ViewScope<'s> {
    scope: &'s Scope,
    bindings: &'s [Binding],
    depth: usize,
}

impl dialect::Catalog for ViewScope<'_> {
    fn relation(&self, name: &[String]) -> Result<Option<dialect::Relation>> {
        let Some(binding) = self.bindings.iter().find(|binding| binding.written == name) else {
            return self.scope.system_table(name);
        };
        let relation = self.scope.find_oid(binding.oid)?;
        relation.map(|relation| self.scope.describe(relation, &binding.columns, self.depth + 1)).transpose()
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

    fn function(&self, name: &str, arguments: usize) -> Result<Option<dialect::ForeignFunction>> {
        self.scope.function(name, arguments)
    }
}
