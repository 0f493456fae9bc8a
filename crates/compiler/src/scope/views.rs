//! Describing a relation to the planner. A view is bound here, by the names that it was made with,
//! and handed over as a plan that the optimizer then inlines.
//!
//! A view that may hide rows from its reader is put under a [`Barrier`]. PostgreSQL does that only
//! for a `security_barrier` view. Here any view gets one if it may drop rows of a relation that the
//! reader could not read directly, because a grant on such a view is nearly always meant to hide
//! the rest.

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use foldhash::HashSet;
use understudy_binder::{self as binder, Binder, LockedTables, RelationColumn};
use understudy_catalog::access::{Actor, RoleId};
use understudy_catalog::{
    Binding, Body, Oid, Relation, Table, TableDefinition, ViewDefinition, ViewOptions, as_known,
};
use understudy_placement::Timestamp;
use understudy_rewrite::Barrier;
use understudy_rewrite::subplan::subplan_calls;
use understudy_rows::ColumnId;
use understudy_syntax::Privileges;
use understudy_values::{Result, SqlState, SqlType};

use super::checks::denied_for;
use super::column_uses::outline;
use super::sql_functions::BodyScope;
use super::{Concealment, Needed, Reading, Scope, computed};

/// This limit also stops a view that was replaced by one that selects from itself.
pub(super) const MAX_VIEW_DEPTH: usize = 24;

impl Scope {
    /// A relation, with its columns named as in `known`. `owners` are those of the views through
    /// which it is being read, outermost first. It has only the rows and columns that `reader` may
    /// see.
    pub(super) fn describe(
        &self,
        relation: Relation,
        known: &[(ColumnId, String)],
        (reader, owners): (&RoleId, &[RoleId]),
        reading: Reading,
    ) -> Result<binder::Relation> {
        // A row that is locked is one that may be updated.
        let locks = reading == Reading::Locking;
        if locks {
            self.note_locked(reader, &relation)?;
        }
        let Some(actor) = self.limited_reader(reader)? else {
            return self.describe_whole(relation, known, owners, reading, &[]);
        };
        let denied = self.denied_columns(&actor, &relation)?;
        let mut described =
            self.describe_whole(relation.clone(), known, owners, reading, &denied)?;
        let policies = self.policies_for(&actor, &relation, (reader, owners), reading.time())?;
        if let Some(policies) = policies {
            let commands = [Privileges::SELECT, Privileges::UPDATE];
            described = policies.visible(self, described, &commands[..=usize::from(locks)])?;
        }
        self.notes.lock().has_denied_expressions |=
            relation.live_view().is_some() && !denied.is_empty();
        Ok(described.without(denied, denied_for(&relation)))
    }

    /// The positions of the columns that may not be read.
    pub(super) fn denied_columns(&self, actor: &Actor, relation: &Relation) -> Result<Vec<usize>> {
        let held = actor.holds(self, self.object_of(relation))?;
        // An incremental view is read without the hidden key that it has as a table.
        let width = relation.live_view().map_or(usize::MAX, |view| view.columns.len());
        let columns = relation.column_names().into_iter().take(width).enumerate();
        let denied = columns.filter(|(_, (id, _))| !held.on(Some(*id)).include(Privileges::SELECT));
        Ok(denied.map(|(position, _)| position).collect())
    }

    pub(super) fn describe_whole(
        &self,
        relation: Relation,
        known: &[(ColumnId, String)],
        owners: &[RoleId],
        reading: Reading,
        denied: &[usize],
    ) -> Result<binder::Relation> {
        let ids = relation.column_names().into_iter().map(|(id, _)| id);
        match &relation.body {
            Body::View(_) | Body::Table(_) if self.is_outlining() => {
                let has_key = self.keyless_table != Some(relation.oid);
                outline(relation, known, has_key)
            }
            Body::View(view)
            | Body::Table(TableDefinition { query: Some(view), is_incremental: true, .. }) => {
                let within = [owners, &[self.owner_of(&relation)?]].concat();
                // The owners count too: one may have put a function over this view for another user
                // to run.
                let is_restricted = !self.could_read_directly(view, owners)?;
                let is_barrier =
                    ViewOptions::of(self, relation.oid)?.security_barrier == Some(true);
                // Such a view may choose its rows by a name in a string, as that of a table in
                // `has_table_privilege`.
                let guarded = (is_barrier || is_restricted) && !relation.is_temporary();
                let own = guarded.then(|| self.within_view(view, Some(&relation.schema)));
                let own = own.transpose()?;
                let (scope, named) =
                    (own.as_ref().unwrap_or(self), (relation.oid, &*relation.name));
                let read = || match scope.read_view(named, view, &within, reading) {
                    // Its former owner may have lost the tables along with the view.
                    Err(denial) if denial.state == SqlState::INSUFFICIENT_PRIVILEGE => {
                        self.owner_of_view(&relation).and(Err(denial))
                    }
                    outcome => outcome,
                };
                let (mut plan, columns) = match is_restricted {
                    true => self.bind_restriction(Some(relation.oid), read)?,
                    false => read()?,
                };
                if is_barrier || (is_restricted && may_drop_rows(&plan)?) {
                    plan = Barrier::over(plan);
                    if !self.could_read_directly(view, &[])? {
                        let needed = if is_barrier {
                            Concealment::Everything
                        } else {
                            Concealment::Execution
                        };
                        self.conceal(needed);
                    }
                }
                Ok(computed(plan, as_known(columns, ids, known)))
            }
            Body::Function(_) | Body::Procedure(_) => Err(SqlState::WRONG_OBJECT_TYPE
                .error(format!("{} is a {}", relation.name, relation.kind()))),
            Body::Sequence(_) => self.sequence_as_table(&relation),
            Body::Table(table) if !table.is_populated && self.needed() == Needed::Rows => {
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
                if let Reading::AsOf(timestamp) = reading {
                    return self.table_as_of(&table, columns, timestamp);
                }
                // `EXPLAIN ANALYZE` counts a view's groups, which tells of the values of its keys.
                let denied = Vec::from_iter(denied.iter().map(|&at| table.shape.columns[at].id));
                let mut offered = self.views_of(table.oid)?;
                offered.views.retain(|view| !denied.iter().any(|&it| view.is_grouped_by(it)));
                let source = table.source_with(offered);
                Ok(binder::Relation::Table { source, columns, primary_key })
            }
        }
    }

    pub(super) fn conceal(&self, needed: Concealment) {
        self.hidden_rows.mark();
        let concealment = &mut self.notes.lock().dependencies.concealment;
        *concealment = needed.max(*concealment);
    }

    /// A scope in which the session has no say in what a bare name means. It is sought in the
    /// schemas of the view's functions, in those of what the view reads, in `own`, and in `public`.
    pub(super) fn within_view(&self, view: &ViewDefinition, own: Option<&str>) -> Result<Scope> {
        let (calls, others): (Vec<_>, Vec<_>) =
            view.bindings.iter().partition(|binding| binding.called_name().is_some());
        let (mut path, mut seen) = (Vec::new(), HashSet::default());
        for binding in calls.into_iter().chain(others).filter(|it| seen.insert(it.oid)) {
            let schema = self.find_oid(binding.oid)?.map(|relation| relation.schema);
            path.extend(schema.filter(|schema| !path.contains(schema)));
        }
        path.extend(view.bindings.iter().filter_map(|binding| Some(binding.place()?.0.clone())));
        path.extend(own.into_iter().chain(["public"]).map(str::to_owned));
        Ok(self.with_view_path(Some(path.into())))
    }

    /// Calls `bind` with a binder for the view's query. Without the view's `oid` no privilege is
    /// checked, so the plan must not be run.
    pub(super) fn in_view<T>(
        &self,
        oid: Option<Oid>,
        view: &ViewDefinition,
        owners: &[RoleId],
        as_of: Option<Timestamp>,
        bind: impl FnOnce(Binder) -> Result<T>,
    ) -> Result<T> {
        let bindings = &view.bindings;
        let has_calls = bindings.iter().any(|binding| binding.called_name().is_some());
        let own = has_calls.then(|| self.within_view(view, None)).transpose()?;
        let bodies = BodyScope { scope: own.as_ref().unwrap_or(self), bindings, owners, as_of };
        let names = ViewScope { scope: self, oid, bindings, owners, as_of, bodies };
        let statement = self.notes.lock().effects;
        bind(Binder::new(&names, self.context, &[]).knowing(statement))
    }

    /// Fails unless the view still gives the columns that it was made with.
    pub fn bind_view(
        &self,
        oid_and_name: (Oid, &str),
        view: &ViewDefinition,
        owners: &[RoleId],
        as_of: Option<Timestamp>,
    ) -> Result<(LogicalPlan, Vec<RelationColumn>)> {
        self.read_view(oid_and_name, view, owners, Reading::at(as_of))
    }

    fn read_view(
        &self,
        (oid, name): (Oid, &str),
        view: &ViewDefinition,
        owners: &[RoleId],
        reading: Reading,
    ) -> Result<(LogicalPlan, Vec<RelationColumn>)> {
        if owners.len() > MAX_VIEW_DEPTH {
            return Err(SqlState::new("42P17")
                .error(format!("view \"{name}\" is recursive, or nested too deeply")));
        }
        let planned = self.in_view(Some(oid), view, owners, reading.time(), |mut binder| {
            if self.notes.lock().leaves_now_open {
                binder = binder.leaving_now_open();
            }
            let query = view.query.query()?;
            if reading == Reading::Locking {
                binder = binder.locking(LockedTables::all_of(&query));
            }
            let planned = binder.view_query(&query)?;
            self.notes.lock().dependencies.is_single_use |= binder.is_momentary();
            Ok(planned)
        })?;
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
        let column = |((name, sql_type), precision): (&(String, SqlType), _)| RelationColumn {
            name: name.clone(),
            sql_type: *sql_type,
            hidden: false,
            precision,
        };
        let plan = LogicalPlanBuilder::new(planned.plan).project(named)?.build()?;
        Ok((plan, view.columns.iter().zip(planned.precisions).map(column).collect()))
    }
}

/// True unless each of its nodes is known to keep every row. An aggregate hides none of its keys.
fn may_drop_rows(plan: &LogicalPlan) -> Result<bool> {
    let keeps_rows = |node: &LogicalPlan| match node {
        LogicalPlan::TableScan(scan) => scan.source.get_logical_plan().is_none(),
        LogicalPlan::Sort(sort) => sort.fetch.is_none(),
        LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Aggregate(_)
        | LogicalPlan::Values(_)
        | LogicalPlan::EmptyRelation(_) => true,
        _ => false,
    };
    Ok(plan.exists(|node| Ok(!keeps_rows(node) || !subplan_calls(node).is_empty()))?)
}

/// What names mean inside one view.
struct ViewScope<'s> {
    scope: &'s Scope,
    oid: Option<Oid>,
    bindings: &'s [Binding],
    owners: &'s [RoleId],
    as_of: Option<Timestamp>,
    bodies: BodyScope<'s>,
}

/// What names mean in the condition of a policy. `scope` is [within](Scope::within_view) that.
pub(super) fn names_in_policy<'s>(
    scope: &'s Scope,
    bindings: &'s [Binding],
    owners: &'s [RoleId],
    as_of: Option<Timestamp>,
) -> impl binder::Catalog {
    let bodies = BodyScope { scope, bindings, owners, as_of };
    ViewScope { scope, oid: None, bindings, owners, as_of, bodies }
}

impl ViewScope<'_> {
    /// Whose privileges and policies count for what the view reads.
    fn reader(&self) -> Result<&RoleId> {
        let options = self.oid.map(|view| ViewOptions::of(self.scope, view)).transpose()?;
        let is_invoker = options.is_some_and(|it| it.security_invoker == Some(true));
        Ok(self.owners.last().filter(|_| !is_invoker).unwrap_or(&self.scope.identity.role))
    }

    fn read(&self, name: &[String], reading: Reading) -> Result<Option<binder::Relation>> {
        let Some(binding) = self.bindings.iter().find(|binding| binding.written == name) else {
            return match (self.scope.system_table(name)?, reading.time()) {
                (Some(_), Some(_)) => {
                    Err(understudy_values::SqlError::unsupported("AS OF for a system table"))
                }
                (found, _) => Ok(found),
            };
        };
        let (relation, roles) = (self.scope.find_oid(binding.oid)?, (self.reader()?, self.owners));
        relation
            .map(|relation| self.scope.describe(relation, &binding.columns, roles, reading))
            .transpose()
    }
}

impl binder::Catalog for ViewScope<'_> {
    fn relation(&self, name: &[String]) -> Result<Option<binder::Relation>> {
        self.read(name, Reading::at(self.as_of))
    }

    fn relation_to_lock(&self, name: &[String]) -> Result<Option<binder::Relation>> {
        self.read(name, Reading::Locking)
    }

    fn dropped_columns(&self, name: &[String]) -> Result<Vec<(usize, String)>> {
        let Some(binding) = self.bindings.iter().find(|binding| binding.written == name) else {
            return Ok(Vec::new());
        };
        Ok(binding.dropped_columns(&self.scope.relation_of(binding.oid)?))
    }

    fn new_column_names(&self, name: &[String]) -> Result<Vec<(usize, String)>> {
        let Some(binding) = self.bindings.iter().find(|binding| binding.written == name) else {
            return Ok(Vec::new());
        };
        Ok(binding.new_column_names(&self.scope.relation_of(binding.oid)?))
    }

    fn is_same_relation(&self, written: &[String], qualifier: &[String]) -> Result<bool> {
        let oid = |name| self.bindings.iter().find(|it| it.written == name).map(|it| it.oid);
        Ok(match oid(qualifier) {
            Some(meant) => oid(written) == Some(meant),
            // It was valid when the view was made, so it means a table that is written otherwise.
            None => written
                .iter()
                .nth_back(1)
                .is_none_or(|schema| qualifier.iter().nth_back(1) == Some(schema)),
        })
    }

    fn relation_as_of(&self, name: &[String], time: &Expr) -> Result<Option<binder::Relation>> {
        let timestamp = self.scope.timestamp_at(time)?;
        let binding = self.bindings.iter().find(|binding| binding.written == name);
        if let Some((view, binding)) = self.oid.zip(binding).filter(|_| !self.scope.is_outlining())
            && let Some(read) = self.scope.find_oid(binding.oid)?
        {
            let owner = self.owners.last().unwrap_or(&self.scope.identity.role);
            self.scope.view_may_read_past((view, owner), &read, timestamp)?;
        }
        self.read(name, Reading::AsOf(timestamp))
    }

    fn session(&self) -> &dyn binder::Session {
        self.scope
    }

    fn sql_functions(
        &self,
        name: &[String],
        arguments: usize,
        _: binder::BuiltInRival,
    ) -> Result<Vec<binder::SqlFunction<'_>>> {
        self.bodies.bound_functions(name, arguments)
    }

    fn use_body(&self, function: u64, body: &LogicalPlan) -> Result<()> {
        self.scope.note_volatile_reads(Oid(function), body, true)
    }

    fn function(&self, name: &str, arguments: usize) -> Result<Option<binder::ForeignFunction>> {
        self.scope.function(name, arguments)
    }
}
