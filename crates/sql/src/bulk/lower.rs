//! From `INSERT`, `UPDATE`, `DELETE` and `MERGE` to one `SELECT`.
//!
//! All but a plain `INSERT` are taken as a `MERGE`: a join that finds the table's rows, and a list
//! of arms of which each row takes the first that applies. `UPDATE` and `DELETE` have a single arm.
//! `ON CONFLICT` joins the proposed rows to the table by key, and adds an arm that inserts those
//! with no match. The query selects the old row, the number of its arm, and each arm's new values,
//! which are computed only for its own rows.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use understudy_binder::{RelationColumn, RowTable, has_written_order, is_list, without_table};
use understudy_parser::ast::{self, BinaryOperator, Expr, SelectItem};
use understudy_parser::name_parts;
use understudy_values::{Result, ResultColumn, SqlError, SqlState, SqlType, identifier};

use super::conflicts::{Conflicts, KeyColumn, numbered, with_firsts_marked};
use super::layout::{Lowered, RepeatedKey, Selected, SelectedArm, checked, whole_rows};
use super::modifying_with::inserted_earlier;
use super::own_numbers::with_numbers_carried;
use super::policies::Enforcer;
use super::returning::Returning;
use crate::catalog::Table;
use crate::error::UPSERT;
use crate::expression::Compiler;
use crate::scope::{GUARDED_TARGET, Guard, Scope};
use crate::syntax::{
    Action, Arm, Assignment, Change, ConflictTarget, Effect, Privileges, ReferentialAction, build,
};
use crate::targets::{self, Arbiter, RowPattern};

/// What `RETURNING` calls the columns that it takes from other tables than the target.
const CARRIED: &str = "carried columns";

const EXCLUDED: &str = "excluded";
/// The hidden column of `excluded` that gives the order of the proposed rows.
const ORDINAL: &str = "ordinal";
/// The one that says whether a row is the first with its key, where [that matters](sets_once).
const IS_FIRST: &str = "is first";

pub fn lower(compiler: &mut Compiler, change: &Change) -> Result<Lowered> {
    let (table, mut guard) = compiler.scope.target_of(change)?;
    // The policies for `SELECT` apply if it reads a column, and only binding can tell that.
    if let Some(blind) = guard.as_ref().filter(|it| it.has_policies()).map(Guard::blind) {
        let mut trial = Compiler { scope: compiler.scope, binder: compiler.binder.for_trial() };
        match lower_guarded(&mut trial, change, table.clone(), Some(blind.clone())) {
            Ok(_) => guard = Some(blind),
            Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => {}
            Err(error) => return Err(error),
        }
    }
    lower_guarded(compiler, change, table, guard)
}

fn lower_guarded(
    compiler: &mut Compiler,
    change: &Change,
    table: Arc<Table>,
    guard: Option<Guard>,
) -> Result<Lowered> {
    // An upsert is bound in two parts, which must see the same rows in each `WITH` query.
    let outer_tables = compiler.binder.begin_with(change.with.as_ref())?;
    guard.iter().try_for_each(|it| it.provide_target(compiler.scope, &table, &change.action))?;
    let guard = guard.map(Arc::new);
    let mut lowered = lower_within_with(compiler, change, table, guard.as_ref())?;
    if let Some((guard, returning)) = guard.zip(lowered.returning.as_ref()) {
        guard.may_read(|position| returning.reads(position))?;
    }
    compiler.binder.end_with(outer_tables)?;
    let is_one_row = |source| build::rows_of_values(source).is_some_and(|rows| rows.len() == 1);
    let has_one_row = matches!(&change.action, Action::Insert { source, .. }
        if source.as_deref().is_none_or(is_one_row));
    if let Some(returning) = lowered.returning.as_mut().filter(|_| !has_one_row) {
        lowered.plan = returning.with_own_numbers(lowered.plan)?;
    }
    Ok(lowered)
}

fn lower_within_with(
    compiler: &mut Compiler,
    change: &Change,
    table: Arc<Table>,
    guard: Option<&Arc<Guard>>,
) -> Result<Lowered> {
    let reference = |alias| match guard {
        Some(_) => {
            let name = [&build::provided(GUARDED_TARGET)[..], &table.full_name()].concat();
            build::table(&name, Some(alias))
        }
        None => table.reference(alias),
    };
    let (scope, target) = (compiler.scope, reference(&change.alias));
    let with_policies = guard.filter(|guard| guard.has_policies());
    let enforcer = with_policies.map(|guard| Enforcer { scope, guard, table: &table });
    let lowering = |from, condition, arms, repeated_key| Lowering {
        change,
        guard: guard.cloned(),
        table: table.clone(),
        from,
        condition,
        arms,
        repeated_key,
        arbiters: Vec::new(),
        kept_arbiters: Vec::new(),
        is_source_ordered: false,
    };
    match &change.action {
        Action::Insert { columns, overrides, source, conflict } => {
            let rows = proposed_rows(compiler, &table, columns, *overrides, source.as_deref())?;
            // Clients pair the returned rows with those that they sent by position, whether they
            // sent a list, arrays or a JSON document. An action shows their order too.
            let returns_rows = !change.returning.is_empty();
            let shows_order =
                returns_rows || conflict.as_ref().is_some_and(|it| acts_on_itself(&table, &it.arm));
            let comes_in_order =
                || understudy_query::reads(&rows).is_empty() || has_written_order(&rows);
            let is_source_ordered =
                source.as_deref().is_none_or(has_order) || (shows_order && comes_in_order());
            let Some(targets::Arbitration { arm, arbiters }) = targets::arbitration(
                &mut compiler.binder,
                (&table, &change.alias),
                conflict.as_ref(),
            )?
            else {
                let returning =
                    Returning::bind(compiler, &change.returning, &[table.called(&change.alias)])?;
                let mut lowered = Lowered::inserting(
                    compiler,
                    table.clone(),
                    rows,
                    is_source_ordered,
                    returning,
                )?;
                lowered.plan =
                    enforcer.iter().try_fold(lowered.plan, |rows, it| it.of_inserts(rows))?;
                return Ok(lowered);
            };
            // Whoever names a key learns which row has the proposed one.
            let names_key = conflict.iter().any(|it| !matches!(it.target, ConflictTarget::Any));
            if let Some(guard) = guard.filter(|_| names_key) {
                let ids = Vec::from_iter(arbiters.iter().flat_map(|it| it.columns(&table)));
                guard.may_read(|position| ids.contains(&&table.definition.columns[position].id))?;
            }
            // As in PostgreSQL, a proposed row must be valid even if it is never inserted.
            let mut rows =
                checked(compiler, &table, rows, &Vec::from_iter(0..table.columns.len()))?;
            let (mut columns, does_nothing) =
                (table.columns.clone(), matches!(arm.effect, Effect::Nothing));
            // A slice itself notices two changes of one primary key, but not a row that `WHERE`
            // passes over.
            let compares_rows = does_nothing
                || may_vacate(&table, arm, &arbiters)
                || !matches!(arbiters[..], [Arbiter::PrimaryKey])
                || (is_source_ordered && (arm.condition.is_some() || acts_on_itself(&table, arm)));
            if compares_rows || (returns_rows && is_source_ordered) {
                rows = numbered(compiler.scope.services.engine().state(), rows, is_source_ordered)?;
                let sql_type = if is_source_ordered { SqlType::Int8 } else { SqlType::Bytea };
                columns.push(hidden(ORDINAL.to_owned(), sql_type));
            }
            if sets_once(&table, arm, &arbiters) {
                rows = with_firsts_marked(compiler, &table, &arbiters, (rows, is_source_ordered))?;
                columns.push(hidden(IS_FIRST.to_owned(), SqlType::Bool));
            }
            rows = enforcer.iter().try_fold(rows, |rows, it| it.of_inserts(rows))?;
            compiler.scope.provide(EXCLUDED, rows, columns);

            // A join on `OR` compares every pair of rows. Where no conflicting row is needed, each
            // arbiter but the first gets an anti-join of its own.
            let (joined, others) = arbiters.split_at(if does_nothing { 1 } else { arbiters.len() });
            let tests = joined
                .iter()
                .map(|arbiter| conflicts_with(&table, (&change.alias, guard.is_some()), arbiter));
            let tests = tests.collect::<Result<Vec<_>>>()?.into_iter();
            let on = tests.reduce(|one, other| build::binary(one, BinaryOperator::Or, other));
            let from = build::join(
                build::table(&build::provided(EXCLUDED), None),
                target,
                on.expect("there is an arbiter"),
                true,
            );
            let is_free = |(rows, is_guarded, arbiter)| {
                Ok(build::not_exists(
                    rows,
                    Some(conflicts_with(&table, ("existing", is_guarded), arbiter)?),
                ))
            };
            let mut searches = Vec::from_iter(
                others.iter().map(|arbiter| (reference("existing"), guard.is_some(), arbiter)),
            );
            let inserted = inserted_earlier(&table);
            if compiler.scope.is_provided(&inserted) {
                let rows = build::table(&build::provided(&inserted), Some("existing"));
                searches.extend(arbiters.iter().map(|arbiter| (rows.clone(), false, arbiter)));
            }
            let condition =
                build::all(searches.into_iter().map(is_free).collect::<Result<Vec<_>>>()?);

            let values =
                table.positions(&[])?.into_iter().map(|at| table.column_at(EXCLUDED, at)).collect();
            let insert = Arm {
                matched: false,
                condition: None,
                effect: Effect::Insert { columns: Vec::new(), values },
            };
            let repeated_key =
                if does_nothing { RepeatedKey::InsertOne } else { RepeatedKey::Fail(UPSERT) };
            let keeps_keys = !does_nothing && !may_vacate(&table, arm, &arbiters);
            Lowering {
                kept_arbiters: if keeps_keys { arbiters.clone() } else { Vec::new() },
                arbiters: if compares_rows { arbiters } else { Vec::new() },
                is_source_ordered,
                ..lowering(vec![from], condition, vec![arm.clone(), insert], repeated_key)
            }
        }
        Action::Search { effect, from, condition } => {
            // A parameter takes its type from its first use, and `SET` is read last.
            if from.is_empty() && build::has_parameter(&change.returning) {
                let nothing = vec![Expr::value(ast::Value::Null)];
                let found = build::select(nothing, vec![target.clone()], condition.clone());
                compiler.binder.assignments(change.verb(), &found, &[])?;
                Returning::bind(compiler, &change.returning, &[table.called(&change.alias)])?;
            } else if matches!(effect, Effect::Update(_)) && build::has_parameter(&change.returning)
            {
                let typing = change.returning.iter().filter_map(|item| match item {
                    ast::SelectItem::UnnamedExpr(expr)
                    | ast::SelectItem::ExprWithAlias { expr, .. } => {
                        build::has_parameter(expr).then(|| expr.clone())
                    }
                    _ => None,
                });
                let tables = [&target].into_iter().chain(from).cloned().collect();
                let found = build::select(typing.collect(), tables, condition.clone());
                compiler.binder.assignments(change.verb(), &found, &[])?;
            }
            let arm = Arm { matched: true, condition: None, effect: effect.clone() };
            let repeated_key =
                if from.is_empty() { RepeatedKey::Impossible } else { RepeatedKey::ChangeOnce };
            lowering(
                [target].into_iter().chain(from.clone()).collect(),
                condition.clone(),
                vec![arm],
                repeated_key,
            )
        }
        Action::Merge { source, on, arms } => {
            let from = build::join(
                (**source).clone(),
                target,
                on.clone(),
                arms.iter().any(|arm| !arm.matched),
            );
            for arm in arms {
                if let Effect::Insert { columns, values } = &arm.effect {
                    targets::leave_generated(
                        &table,
                        RowPattern::new(&table, columns, values.len())?.overridden(&[values]),
                    )?;
                }
            }
            lowering(vec![from], None, arms.clone(), RepeatedKey::Fail("MERGE"))
        }
    }
    .finish(compiler)
}

fn may_vacate(table: &Table, arm: &Arm, arbiters: &[Arbiter]) -> bool {
    matches!(&arm.effect, Effect::Update(assignments)
        if arbiters.iter().any(|arbiter| arbiter.may_be_vacated(table, assignments)))
}

/// Whether `DO UPDATE` may call for an action on its own table, which makes the order of the rows
/// matter.
fn acts_on_itself(table: &Table, arm: &Arm) -> bool {
    let Effect::Update(assignments) = &arm.effect else { return false };
    let keys = table.keys_to_itself().filter(|key| key.on_update != ReferentialAction::NoAction);
    let mut referenced = keys.flat_map(|key| &key.referenced);
    referenced.any(|&id| assignments.iter().any(|it| it.column == table.definition.name_of(id)))
}

/// Whether `SET` must be computed only for the first row with each key. Unless `WHERE` can tell
/// them apart, a later one is inserted in the place that the first has vacated, or is an error, or
/// is passed over like the first.
fn sets_once(table: &Table, arm: &Arm, arbiters: &[Arbiter]) -> bool {
    let computes = |it: &Assignment| {
        !it.keeps_proposed_value() && !matches!(build::unnested(&it.value), Expr::Value(_))
    };
    arm.condition.as_ref().is_none_or(tests_only_existing_row)
        && may_vacate(table, arm, arbiters)
        && matches!(&arm.effect, Effect::Update(assignments) if assignments.iter().any(computes))
}

/// Whether the `WHERE` of `DO UPDATE` is sure to give the same for all the rows that meet one row.
fn tests_only_existing_row(condition: &Expr) -> bool {
    let visit = |part: &Expr| match part {
        Expr::CompoundIdentifier(parts) if identifier(&parts[0]) != EXCLUDED => {
            ControlFlow::Continue(())
        }
        Expr::Value(_)
        | Expr::Nested(_)
        | Expr::Cast { .. }
        | Expr::UnaryOp { .. }
        | Expr::BinaryOp { .. }
        | Expr::Between { .. }
        | Expr::InList { .. }
        | Expr::IsNull(_)
        | Expr::IsNotNull(_) => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
    };
    ast::visit_expressions(condition, visit).is_continue()
}

fn hidden(name: String, sql_type: SqlType) -> RelationColumn {
    RelationColumn { name, sql_type, hidden: true, precision: None }
}

/// Whether a query lists its rows, or sorts them.
fn has_order(query: &ast::Query) -> bool {
    query.order_by.is_some() || is_list(&query.body)
}

/// The condition that the proposed row and the table's row called `alias` have the same key.
fn conflicts_with(
    table: &Table,
    (alias, is_guarded): (&str, bool),
    arbiter: &Arbiter,
) -> Result<Expr> {
    let mut existing = arbiter.key(table, alias)?;
    for (part, _) in existing.iter_mut().filter(|_| is_guarded) {
        build::replace_columns(part, |_, name| Some(build::hidden_column(alias, name)));
    }
    let pairs = arbiter.key(table, EXCLUDED)?.into_iter().zip(existing);
    let same = |((proposed, nulls_are_distinct), (existing, _))| match nulls_are_distinct {
        true => build::binary(proposed, BinaryOperator::Eq, existing),
        false => Expr::IsNotDistinctFrom(Box::new(proposed), Box::new(existing)),
    };
    Ok(build::all(pairs.map(same)).expect("a key has parts"))
}

/// A plan of whole rows for the table, with defaults filled in.
fn proposed_rows(
    compiler: &mut Compiler,
    table: &Table,
    columns: &[String],
    overrides: bool,
    source: Option<&ast::Query>,
) -> Result<LogicalPlan> {
    let Some(source) = source else {
        let one_row = datafusion::logical_expr::LogicalPlanBuilder::empty(true).build()?;
        return whole_rows(compiler, table, one_row, &RowPattern::new(table, &[], 0)?);
    };
    let positions = table.positions(columns)?;
    let written = build::rows_of_values(source);
    let mut source = source.clone();
    if let ast::SetExpr::Values(values) = source.body.as_mut() {
        let cells = values.rows.iter_mut().flat_map(|row| row.content.iter_mut().zip(&positions));
        for (cell, &position) in cells.filter(|(cell, _)| build::is_default(cell)) {
            *cell = table.default_of(position)?;
        }
    }
    let assigned: Vec<_> = positions.iter().map(|&position| Some(table.target(position))).collect();
    let planned = compiler.binder.query_into(&source, &assigned)?;
    let pattern = RowPattern::new(table, columns, planned.columns.len())?;
    compiler.scope.may_assign(table, Privileges::INSERT, pattern.given.iter().copied())?;
    match &written {
        _ if overrides => {}
        Some(rows) => targets::leave_generated(table, pattern.overridden(rows))?,
        None => targets::leave_generated(table, pattern.given.clone())?,
    }
    let rows = whole_rows(compiler, table, planned.plan.clone(), &pattern)?;
    if compiler.scope.notes.lock().sequence_reads == 0 {
        return Ok(rows);
    }
    // PostgreSQL computes a single row in the table's order, with the defaults in their places.
    if let (Some([row]), ast::SetExpr::Values(values)) = (written.as_deref(), &mut *source.body) {
        let is_given = |position: &usize| table.row_id() != Some(*position);
        let cells = pattern.complete(row)?.enumerate().filter(|(position, _)| is_given(position));
        let given: Vec<usize>;
        (given, values.rows[0].content) = cells.map(|(at, cell)| (at, cell.clone())).unzip();
        let assigned = Vec::from_iter(given.iter().map(|&at| Some(table.target(at))));
        let row = compiler.binder.query_into(&source, &assigned)?.plan;
        return whole_rows(compiler, table, row, &RowPattern { given, ..pattern });
    }
    // The optimizer would merge the two projections, and so make the calls in the table's order.
    whole_rows(compiler, table, understudy_binder::with_effects_kept(planned.plan)?, &pattern)
}

struct Lowering<'c> {
    change: &'c Change,
    guard: Option<Arc<Guard>>,
    table: Arc<Table>,
    from: Vec<ast::TableWithJoins>,
    condition: Option<Expr>,
    arms: Vec<Arm>,
    repeated_key: RepeatedKey,
    /// The unique indexes under which the proposed rows must be compared with each other.
    arbiters: Vec<Arbiter>,
    /// See [`Lowered::kept_arbiters`].
    kept_arbiters: Vec<Arbiter>,
    is_source_ordered: bool,
}

/// The query's list, and the column that each item is assigned to.
#[derive(Default)]
struct List {
    items: Vec<Expr>,
    targets: Vec<Option<ResultColumn>>,
}

impl List {
    fn push(&mut self, item: Expr, target: Option<ResultColumn>) -> usize {
        self.items.push(item);
        self.targets.push(target);
        self.items.len() - 1
    }

    /// Has the query fail if a reference to the target's column could also mean another table's.
    /// `RETURNING` cannot tell, since it is bound without them.
    fn check(&mut self, column: Expr) {
        self.push(build::is_not_null(column), None);
    }
}

impl Lowering<'_> {
    fn finish(self, compiler: &mut Compiler) -> Result<Lowered> {
        let (table, alias, mut list) = (&self.table, &self.change.alias, List::default());
        for position in 0..table.columns.len() {
            list.push(self.target_column(position), None);
        }
        for arm in &self.arms {
            self.check_assigned_columns(compiler.scope, &arm.effect)?;
        }
        let arm_number = self.arm_number();
        let arms = (self.arms.iter().enumerate())
            .map(|(number, arm)| {
                self.select_arm(arm, arm_number.as_ref().map(|chosen| (chosen, number)), &mut list)
            })
            .collect::<Result<_>>()?;
        let arm_number = arm_number.map(|number| list.push(number, None));
        let conflicts = self.select_conflicts(&mut list)?;
        let first_carried = list.items.len();
        let returning = super::stars::written_out(compiler, self.change, table)?;
        let returning = returning.iter().map(|item| self.carry(item, first_carried, &mut list));
        let returning: Vec<_> = returning.collect::<Result<_>>()?;
        let carried_ordinal = (self.is_source_ordered && !returning.is_empty())
            .then(|| list.push(build::hidden_column(EXCLUDED, ORDINAL), None) - first_carried);

        let query = build::select(list.items, self.from, self.condition);
        let mut planned = compiler.binder.assignments(self.change.verb(), &query, &list.targets)?;
        if sets_once(table, &self.arms[0], &self.arbiters) {
            planned.plan = with_numbers_carried(planned.plan)?;
        }
        let carried = planned.columns[first_carried..].iter().enumerate();
        let carried: Vec<_> =
            carried.map(|(index, column)| hidden(index.to_string(), column.sql_type)).collect();
        let tables = [table.called(alias), RowTable::aliased(CARRIED, &carried)];
        let returning = Returning::bind(compiler, &returning, &tables)?;
        let plan = match &conflicts {
            Some(conflicts) => conflicts.with_comparable_keys(planned)?,
            None => planned.plan,
        };
        let selected = Selected {
            plan,
            arms,
            arm_number,
            first_carried,
            carried_ordinal,
            conflicts,
            kept_arbiters: self.kept_arbiters,
            guard: self.guard.filter(|guard| guard.has_policies()),
        };
        Lowered::changing(compiler, self.table, selected, self.repeated_key, returning)
    }

    fn check_assigned_columns(&self, scope: &Scope, effect: &Effect) -> Result<()> {
        match (effect, &self.change.action) {
            (Effect::Update(written), _) => {
                let assigned = targets::assigned(&self.table, written)?.into_iter();
                scope.may_assign(&self.table, Privileges::UPDATE, assigned.map(|(at, _)| at))
            }
            // The columns of an `INSERT` are checked with its proposed rows.
            (Effect::Insert { columns, values }, Action::Merge { .. }) => {
                let given = RowPattern::new(&self.table, columns, values.len())?.given;
                scope.may_assign(&self.table, Privileges::INSERT, given)
            }
            _ => Ok(()),
        }
    }

    /// It has the table's schema where it can, since a joined table may have the same name.
    fn target_column(&self, position: usize) -> Expr {
        if self.guard.is_some() {
            return build::hidden_column(&self.change.alias, &self.table.columns[position].name);
        }
        let mut column = self.table.column_at(&self.change.alias, position);
        let schema = self.table.called(&self.change.alias).schema;
        if let (Expr::CompoundIdentifier(parts), Some(schema)) = (&mut column, schema) {
            parts.insert(0, build::ident(schema));
        }
        column
    }

    /// Selects what is needed to find the proposed rows that conflict with each other.
    fn select_conflicts(&self, list: &mut List) -> Result<Option<Conflicts>> {
        if self.arbiters.is_empty() {
            return Ok(None);
        }
        let ordinal = list.push(build::hidden_column(EXCLUDED, ORDINAL), None);
        let may_vacate = may_vacate(&self.table, &self.arms[0], &self.arbiters);
        let mut conflicts = Conflicts {
            arbiters: Vec::new(),
            ordinal,
            are_ordered: self.is_source_ordered,
            vacated: if may_vacate { self.arbiters.clone() } else { Vec::new() },
        };
        for arbiter in &self.arbiters {
            let select = |(part, nulls_are_distinct)| KeyColumn {
                position: list.push(part, None),
                nulls_are_distinct,
            };
            conflicts
                .arbiters
                .push(arbiter.key(&self.table, EXCLUDED)?.into_iter().map(select).collect());
        }
        Ok(Some(conflicts))
    }

    /// Null for a row that no arm takes. Not needed where one arm takes all.
    fn arm_number(&self) -> Option<Expr> {
        // The policies test a `MERGE`'s old rows by their arms.
        let is_tested = self.guard.is_some() && matches!(self.change.action, Action::Merge { .. });
        if let [Arm { matched: true, condition: None, effect }] = &self.arms[..]
            && matches!(effect, Effect::Update(_) | Effect::Delete)
            && !is_tested
        {
            return None;
        }
        let never_null = *self.table.shape.key.last().expect("a key has columns");
        let key_column = Box::new(self.target_column(never_null));
        let branch = |(number, arm): (usize, &Arm)| {
            let side = if arm.matched {
                Expr::IsNotNull(key_column.clone())
            } else {
                Expr::IsNull(key_column.clone())
            };
            let applies = match arm.condition.clone() {
                Some(condition) => build::case([(side, self.as_seen_by(arm, condition))]),
                None => side,
            };
            (applies, build::number(number))
        };
        // Each of the arms' values asks for it again.
        Some(understudy_binder::computed_once(build::case(
            self.arms.iter().enumerate().map(branch),
        )))
    }

    /// An arm for rows with no match cannot see the target.
    fn as_seen_by(&self, arm: &Arm, expr: Expr) -> Expr {
        let is_literal = matches!(build::unnested(&expr), Expr::Value(_));
        if arm.matched || is_literal { expr } else { without_table(&self.change.alias, expr) }
    }

    fn select_arm(
        &self,
        arm: &Arm,
        number: Option<(&Expr, usize)>,
        list: &mut List,
    ) -> Result<SelectedArm> {
        let table = &self.table;
        let is_first =
            sets_once(table, arm, &self.arbiters).then(|| build::hidden_column(EXCLUDED, IS_FIRST));
        let mut select = |(position, value): (usize, Expr)| {
            // Each value gets a copy of all the arms' conditions.
            understudy_values::checkpoint()?;
            // A literal or parameter must stay bare to take the column's type. Even a column can
            // fail to convert, but an upsert's proposed row has been converted already.
            let is_proposed = !arm.matched && matches!(self.change.action, Action::Insert { .. });
            let is_bare = is_proposed || matches!(build::unnested(&value), Expr::Value(_));
            let guarded = match number.filter(|_| !is_bare) {
                Some((chosen, number)) => {
                    let is_chosen =
                        build::binary(chosen.clone(), BinaryOperator::Eq, build::number(number));
                    let applies = build::all([is_chosen].into_iter().chain(is_first.clone()));
                    build::case([(applies.expect("there is a test"), self.as_seen_by(arm, value))])
                }
                None => value,
            };
            Ok((position, list.push(guarded, Some(table.target(position)))))
        };
        Ok(match &arm.effect {
            Effect::Nothing => SelectedArm::Nothing,
            Effect::Delete => SelectedArm::Delete,
            Effect::Update(written) => {
                // PostgreSQL computes the values in the table's order, which a sequence can show.
                let mut assigned = targets::assigned(table, written)?;
                assigned.sort_by_key(|&(position, _)| position);
                SelectedArm::Update(assigned.into_iter().map(select).collect::<Result<_>>()?)
            }
            Effect::Insert { columns, values } => {
                let pattern = RowPattern::new(table, columns, values.len())?;
                let row = pattern.complete(values)?.cloned().enumerate();
                SelectedArm::Insert(
                    row.filter(|(position, _)| Some(*position) != table.row_id())
                        .map(&mut select)
                        .collect::<Result<_>>()?,
                )
            }
        })
    }

    /// `RETURNING` sees the new row, so it is computed after the query. This adds to the query's
    /// list the columns that an item takes from the other tables, and makes the item take them from
    /// there.
    fn carry(
        &self,
        item: &SelectItem,
        first_carried: usize,
        list: &mut List,
    ) -> Result<SelectItem> {
        let has_others = match &self.change.action {
            Action::Insert { .. } => false,
            Action::Search { from, .. } => !from.is_empty(),
            Action::Merge { .. } => true,
        };
        let (mut expr, alias) = match item.clone() {
            item if !has_others => return Ok(item),
            SelectItem::UnnamedExpr(expr) => {
                (expr.clone(), build::ident(&understudy_binder::column_name(&expr)))
            }
            SelectItem::ExprWithAlias { expr, alias } => (expr, alias),
            SelectItem::QualifiedWildcard(
                ast::SelectItemQualifiedWildcardKind::ObjectName(name),
                _,
            ) if self.is_target(&name_parts(&name)) => {
                self.check_row(&name_parts(&name), list)?;
                return Ok(item.clone());
            }
            _ => return Err(SqlError::unsupported("RETURNING all the columns of a joined table")),
        };
        if has_subquery(&expr) {
            return Err(SqlError::unsupported("a subquery here"));
        }
        whole_rows_in(&expr).iter().try_for_each(|table| self.check_row(table, list))?;
        let _ = ast::visit_expressions_mut(&mut expr, |part| {
            let is_other = match &*part {
                Expr::Identifier(name) => self.table.find(&identifier(name)).is_none(),
                Expr::CompoundIdentifier(parts) => !self
                    .is_target(&Vec::from_iter(parts[..parts.len() - 1].iter().map(identifier))),
                _ => return ControlFlow::<()>::Continue(()),
            };
            if is_other {
                let position = list.push(part.clone(), None) - first_carried;
                *part = build::hidden_column(CARRIED, &position.to_string());
            } else {
                list.check(part.clone());
            }
            ControlFlow::Continue(())
        });
        Ok(SelectItem::ExprWithAlias { expr, alias })
    }

    /// Fails unless this can only be the target's whole row, since only columns are carried.
    fn check_row(&self, table: &[String], list: &mut List) -> Result<()> {
        if !self.is_target(table) {
            return Err(SqlError::unsupported("RETURNING the whole row of a joined table"));
        }
        let visible = self.table.columns.iter().find(|column| !column.hidden);
        visible.iter().for_each(|column| list.check(build::qualified_column(table, &column.name)));
        Ok(())
    }

    /// Whether a column's qualifier names the table that is changed.
    fn is_target(&self, qualifier: &[String]) -> bool {
        self.table.answers_to(&self.change.alias, qualifier)
    }
}

fn has_subquery(expr: &Expr) -> bool {
    struct Finder;
    impl ast::Visitor for Finder {
        type Break = ();

        fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            ControlFlow::Break(())
        }
    }
    ast::Visit::visit(expr, &mut Finder).is_break()
}

/// The qualifier of each `t.*` in an expression.
fn whole_rows_in(expr: &Expr) -> Vec<Vec<String>> {
    use ast::{FunctionArg::Unnamed, FunctionArgExpr::QualifiedWildcard};
    let mut found = Vec::new();
    let _ = ast::visit_expressions(expr, |part| {
        match part {
            Expr::QualifiedWildcard(name, _) => found.push(name_parts(name)),
            Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) => found
                .extend(list.args.iter().filter_map(|argument| match argument {
                    Unnamed(QualifiedWildcard(name)) => Some(name_parts(name)),
                    _ => None,
                })),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    found
}
