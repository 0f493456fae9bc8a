//! From the result of a lowered query to the rows that are written.
//!
//! The plans here end in the same columns: the new row, checked against the table's constraints;
//! then, as needed, what `RETURNING` carries from other tables, the old key, a flag for each kind
//! of write, what a [`Transition`] needs, and the old values of the unique and foreign keys that it
//! updates.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::{Case, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, ident, lit, when,
};
use understudy_catalog::Table;
use understudy_functions::{packed, unpacked};
use understudy_query::{Output, new_row_id, require};
use understudy_rows::ColumnId;
use understudy_syntax::ReferentialAction;
use understudy_transaction::BulkAction;
use understudy_values::{Result, ResultColumn, SqlError, SqlType};

use super::conflicts::{Conflicts, key_of, numbered};
use super::policies::Enforcer;
use super::returning::{Returning, by_position};
use crate::expression::Compiler;
use crate::key_swaps::{self, UniqueKey};
use crate::scope::{Guard, Scope};
use crate::targets::{Arbiter, RowPattern};
use crate::transition::Transition;

/// A change as a plan that is not yet optimized, and what to do with its rows.
#[derive(Debug)]
pub struct Lowered {
    pub table: Arc<Table>,
    pub plan: LogicalPlan,
    /// Inserts come last.
    pub outputs: Vec<Output>,
    pub repeated_key: RepeatedKey,
    /// Whether rows change their keys, and so are deleted and inserted again.
    pub moves_keys: bool,
    /// Whether it has an arm that deletes rows.
    pub deletes: bool,
    /// The arbiters of a `DO UPDATE` that leaves their keys as they are. The table is searched for
    /// each such key, so a duplicate can only be of a row that the statement itself has written.
    pub kept_arbiters: Vec<Arbiter>,
    pub returning: Option<Returning>,
    /// The column by which the rows of `RETURNING` are sorted, if they were proposed in an order.
    pub ordinal: Option<usize>,
    /// Present if a foreign key has an action to take on the rows that refer to the changed ones.
    pub transition: Option<TransitionLayout>,
    pub updated_keys: Vec<UpdatedKey>,
    /// The columns of the foreign keys that it sets. Each comes with the column of the plan that
    /// holds its old value, unless all the rows are new.
    pub references: Vec<(ColumnId, Option<usize>)>,
    /// The column with each row's place among those proposed, if they have an order and there is a
    /// `transition`.
    pub place: Option<usize>,
}

/// A unique key that a change updates. The expressions are of the staged rows.
#[derive(Debug)]
pub struct UpdatedKey {
    pub name: String,
    /// A row's old and new [entry](UniqueKey::entry).
    pub entries: [Expr; 2],
    /// The old and new value of each column, if the key [is plain](UniqueKey::is_plain).
    pub columns: Option<Vec<[Expr; 2]>>,
}

/// Where the plan has the columns of a [`Transition`].
#[derive(Debug)]
pub struct TransitionLayout {
    columns: Vec<ColumnId>,
    positions: Vec<usize>,
}

impl TransitionLayout {
    /// Whether a staged row has taken away a key, and so may call for an action.
    pub fn takes_key(&self) -> Expr {
        let differs = |pair: &[usize]| {
            let (old, new) = (column_at(pair[0]), column_at(pair[1]));
            old.clone().is_not_null().and(binary_expr(old, Operator::IsDistinctFrom, new))
        };
        self.positions[1..].chunks(2).map(differs).fold(column_at(self.positions[0]), Expr::or)
    }

    /// The old values of these columns in a staged row, if it has them.
    pub fn old_values(&self, columns: &[ColumnId]) -> Option<Vec<Expr>> {
        let old = |id| Some(self.positions[1 + 2 * self.columns.iter().position(|it| it == id)?]);
        columns.iter().map(|id| old(id).map(column_at)).collect()
    }

    /// `staged` scans the table in which the plan's rows were staged.
    pub fn over(&self, staged: LogicalPlan) -> Result<Transition> {
        let rows = project(staged, self.positions.iter().copied().map(column_at).collect())?;
        Ok(Transition { rows, columns: self.columns.clone() })
    }
}

/// What it means when a statement gives two rows for one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepeatedKey {
    /// A plain `INSERT`, which neither reads nor locks its table.
    Duplicate,
    /// `UPDATE` and `DELETE` of a table that is joined to no other.
    Impossible,
    ChangeOnce,
    InsertOne,
    /// It is an error, which names this command.
    Fail(&'static str),
}

/// A lowered query, whose first columns are the old row.
pub struct Selected {
    pub plan: LogicalPlan,
    pub arms: Vec<SelectedArm>,
    pub arm_number: Option<usize>,
    pub first_carried: usize,
    /// Which of the carried columns is [`Lowered::ordinal`].
    pub carried_ordinal: Option<usize>,
    /// Present if the rows of an `ON CONFLICT` must be compared with each other.
    pub conflicts: Option<Conflicts>,
    pub kept_arbiters: Vec<Arbiter>,
    /// Present if policies bind the user.
    pub guard: Option<Arc<Guard>>,
}

/// The lists pair a position in the table with the query's column that holds its new value.
pub enum SelectedArm {
    Insert(Vec<(usize, usize)>),
    Update(Vec<(usize, usize)>),
    Delete,
    Nothing,
}

impl Lowered {
    /// Deletes these whole rows of the table, and takes no action of any foreign key.
    pub fn deleting(table: Arc<Table>, rows: LogicalPlan) -> Result<Lowered> {
        let values = columns_of(&rows);
        let key = Vec::from_iter(table.shape.key.iter().map(|&at| values[at].clone()));
        let columns = (0..key.len()).collect();
        Ok(Lowered {
            table,
            plan: project(rows, key)?,
            outputs: vec![Output { action: BulkAction::Delete, columns, when: None }],
            repeated_key: RepeatedKey::ChangeOnce,
            moves_keys: false,
            deletes: true,
            kept_arbiters: Vec::new(),
            returning: None,
            ordinal: None,
            transition: None,
            updated_keys: Vec::new(),
            references: Vec::new(),
            place: None,
        })
    }

    /// `rows` is from [`whole_rows`]. If they `are_ordered`, they are returned in that order.
    pub fn inserting(
        compiler: &mut Compiler,
        table: Arc<Table>,
        mut rows: LogicalPlan,
        are_ordered: bool,
        returning: Option<Returning>,
    ) -> Result<Lowered> {
        let row: Vec<usize> = (0..table.columns.len()).collect();
        let ordinal = (are_ordered && returning.is_some()).then_some(row.len());
        if ordinal.is_some() {
            rows = numbered(compiler.scope.services.engine().state(), rows, true)?;
        }
        Ok(Lowered {
            plan: checked(compiler, &table, rows, &row)?,
            references: referring(&table, &row).into_iter().map(|id| (id, None)).collect(),
            table,
            outputs: vec![Output { action: BulkAction::Insert, columns: row, when: None }],
            repeated_key: RepeatedKey::Duplicate,
            moves_keys: false,
            deletes: false,
            kept_arbiters: Vec::new(),
            transition: None,
            place: None,
            updated_keys: Vec::new(),
            returning,
            ordinal,
        })
    }

    pub fn changing(
        compiler: &mut Compiler,
        table: Arc<Table>,
        selected: Selected,
        repeated_key: RepeatedKey,
        returning: Option<Returning>,
    ) -> Result<Lowered> {
        let key = &table.shape.key;
        let old = columns_of(&selected.plan);
        let moves = |arm: &SelectedArm| {
            matches!(arm, SelectedArm::Update(set)
                if set.iter().any(|(at, _)| key.contains(at)))
        };
        let needs_row =
            returning.is_some() || selected.arms.iter().any(|arm| !arm.values().is_empty());
        let width = if needs_row { table.columns.len() } else { 0 };
        let mut columns: Vec<Expr> =
            (0..width).map(|position| selected.new_value(&table, &old, position)).collect();
        let row: Vec<usize> = (0..width).collect();
        columns.extend(old[selected.first_carried..].iter().cloned());
        let old_key = append(&mut columns, key.iter().map(|&position| old[position].clone()));

        let mut outputs = Vec::new();
        for action in [BulkAction::Delete, BulkAction::Replace, BulkAction::Insert] {
            let takes = |arm: &SelectedArm| match arm {
                SelectedArm::Update(_) => moves(arm) != (action == BulkAction::Replace),
                SelectedArm::Insert(_) => action == BulkAction::Insert,
                SelectedArm::Delete => action == BulkAction::Delete,
                SelectedArm::Nothing => false,
            };
            if selected.arms.iter().any(takes) {
                let when = selected.is_in(&old, takes).map(|flag| append(&mut columns, [flag])[0]);
                let columns =
                    if action == BulkAction::Delete { old_key.clone() } else { row.clone() };
                outputs.push(Output { action, columns, when });
            }
        }

        let referenced = selected.columns_acted_on(compiler.scope, &table)?;
        let transition = (!referenced.is_empty()).then(|| {
            let is_delete = |arm: &SelectedArm| matches!(arm, SelectedArm::Delete);
            let is_deleted =
                selected.is_in(&old, is_delete).unwrap_or(lit(is_delete(&selected.arms[0])));
            let mut positions = append(&mut columns, [is_deleted]);
            for position in referenced.iter().map(|&id| table.definition.position_of(id)) {
                let value = packed(old[position].clone(), table.columns[position].sql_type);
                let before = append(&mut columns, [value])[0];
                positions.extend([before, if needs_row { position } else { before }]);
            }
            TransitionLayout { columns: referenced, positions }
        });

        let is_updated = |position| {
            let updates = selected.arms.iter().filter(|arm| matches!(arm, SelectedArm::Update(_)));
            updates.flat_map(SelectedArm::values).any(|&(at, _)| at == position)
        };
        let mut updated_keys = Vec::new();
        for key in UniqueKey::all(&table, is_updated)? {
            let before = |&at: &usize| packed(old[at].clone(), table.columns[at].sql_type);
            let before = append(&mut columns, key.positions.iter().map(before));
            let tables = [table.called(key_swaps::ALIAS)];
            let entry = compiler.binder.expression(&key.entry, &tables, None)?.expr;
            let entry_in = |staged: &[usize]| {
                by_position(entry.clone(), &tables, |at| {
                    let nth = key.positions.iter().position(|&it| it == at);
                    let held = staged[nth.expect("an index lists the columns that it uses")];
                    unpacked(column_at(held), table.columns[at].sql_type)
                })
            };
            let pairs = before.iter().zip(&key.positions);
            let pairs = pairs.map(|(&old, &new)| [old, new].map(column_at));
            // An inserted row has no old entry, though its old values, all null, may make one.
            let was_there = column_at(*old_key.last().expect("a key has columns")).is_not_null();
            updated_keys.push(UpdatedKey {
                entries: [when(was_there, entry_in(&before)?).end()?, entry_in(&key.positions)?],
                columns: key.is_plain.then(|| pairs.collect()),
                name: key.name,
            });
        }

        let assigned: Vec<_> =
            selected.arms.iter().flat_map(SelectedArm::values).map(|&(at, _)| at).collect();
        let mut references = Vec::new();
        for id in referring(&table, &assigned) {
            let at = table.definition.position_of(id);
            let before = packed(old[at].clone(), table.columns[at].sql_type);
            references.push((id, append(&mut columns, [before]).pop()));
        }

        let ordered =
            selected.conflicts.as_ref().filter(|it| it.are_ordered && transition.is_some());
        let place = ordered.map(|it| append(&mut columns, [old[it.ordinal].clone()])[0]);

        let staged_width = columns.len();
        // An `UPDATE` or a `DELETE` has no such number, and has left out the rows that it may not
        // change.
        if let Some(number) = selected.arm_number.filter(|_| selected.guard.is_some()) {
            columns.extend(old[..table.columns.len()].iter().chain([&old[number]]).cloned());
        }

        let scope = compiler.scope;
        let (mut plan, state) = (selected.plan.clone(), scope.services.engine().state());
        if let Some(acts) = selected.is_in(&old, |arm| !matches!(arm, SelectedArm::Nothing)) {
            let acting = |plan| LogicalPlanBuilder::new(plan).filter(acts.clone())?.build();
            plan = match &selected.conflicts {
                Some(conflicts) if repeated_key == RepeatedKey::InsertOne => {
                    conflicts.keep_first(state, acting(plan)?)?
                }
                Some(conflicts) => {
                    let (mut takes_key, arm) =
                        (acts.clone(), selected.arm_number.expect("two arms"));
                    let mut new_row = columns[..width].to_vec();
                    round(&table, &mut new_row);
                    let new_key = |arbiter| key_of(compiler, &table, arbiter, &new_row);
                    let new_keys: Vec<_> =
                        conflicts.vacated.iter().map(new_key).collect::<Result<_>>()?;
                    if let Some(it) = conflicts.vacates((&old, arm), &new_keys)? {
                        plan = conflicts.insert_where_vacated(
                            state,
                            &table,
                            (plan, arm),
                            it.clone(),
                        )?;
                        takes_key = takes_key.and(!it);
                    }
                    let plan = acting(conflicts.refuse_repeats(state, plan, takes_key)?)?;
                    conflicts.refuse_moved_keys(state, (plan, arm), &new_keys)?
                }
                None => acting(plan)?,
            };
        }
        let mut plan = project(plan, columns)?;
        let moves_keys = selected.arms.iter().any(moves);
        // A slice ignores a second change of a row, which is enough unless the rows are used for
        // more.
        if repeated_key == RepeatedKey::ChangeOnce
            && (moves_keys
                || returning.is_some()
                || transition.is_some()
                || !updated_keys.is_empty())
        {
            plan = one_for_each(state, plan, &old_key)?;
        }
        if let Some(guard) = &selected.guard {
            let enforcer = Enforcer { scope, guard, table: &table };
            let shows_inserts = returning.is_some() && guard.reads;
            plan = enforcer.of_arms(plan, &selected.arms, staged_width, shows_inserts)?;
        }
        Ok(Lowered {
            plan: checked(compiler, &table, plan, &assigned)?,
            moves_keys,
            deletes: selected.arms.iter().any(|arm| matches!(arm, SelectedArm::Delete)),
            kept_arbiters: selected.kept_arbiters,
            transition,
            updated_keys,
            references,
            place,
            table,
            outputs,
            repeated_key,
            returning,
            ordinal: selected.carried_ordinal.map(|nth| width + nth),
        })
    }
}

/// The columns of the foreign keys that have a column among `assigned`.
fn referring(table: &Table, assigned: &[usize]) -> BTreeSet<ColumnId> {
    let is_assigned = |&id: &ColumnId| assigned.contains(&table.definition.position_of(id));
    let keys = table.definition.foreign_keys.iter();
    let keys = keys.filter(|key| key.columns.iter().any(is_assigned));
    keys.flat_map(|key| key.columns.iter().copied()).collect()
}

impl SelectedArm {
    fn values(&self) -> &[(usize, usize)] {
        match self {
            SelectedArm::Insert(values) | SelectedArm::Update(values) => values,
            SelectedArm::Delete | SelectedArm::Nothing => &[],
        }
    }
}

impl Selected {
    /// The referenced columns of the foreign keys that have an action for what the arms do.
    fn columns_acted_on(&self, scope: &Scope, table: &Table) -> Result<Vec<ColumnId>> {
        let mut columns = Vec::new();
        for (_, key) in scope.references_to(table)? {
            let acts = |arm: &SelectedArm| match arm {
                SelectedArm::Delete => key.on_delete != ReferentialAction::NoAction,
                SelectedArm::Update(set) => {
                    key.on_update != ReferentialAction::NoAction
                        && set.iter().any(|&(at, _)| {
                            key.referenced.contains(&table.definition.columns[at].id)
                        })
                }
                SelectedArm::Insert(_) | SelectedArm::Nothing => false,
            };
            if self.arms.iter().any(acts) {
                columns.extend(&key.referenced);
            }
        }
        columns.sort();
        columns.dedup();
        Ok(columns)
    }

    /// Whether a row's arm is one of those wanted; `None` where there is only one arm.
    fn is_in(&self, columns: &[Expr], wanted: impl Fn(&SelectedArm) -> bool) -> Option<Expr> {
        let number = &columns[self.arm_number?];
        let numbers = (0..).zip(&self.arms).filter(|(_, arm)| wanted(arm));
        Some(
            numbers
                .map(|(wanted, _): (i32, _)| number.clone().eq(lit(wanted)))
                .reduce(Expr::or)
                .unwrap_or(lit(false)),
        )
    }

    fn new_value(&self, table: &Table, columns: &[Expr], position: usize) -> Expr {
        let value_in = |arm: &SelectedArm| match arm {
            SelectedArm::Insert(_) if table.row_id() == Some(position) => Some(new_row_id()),
            _ => arm
                .values()
                .iter()
                .find(|(at, _)| *at == position)
                .map(|&(_, column)| columns[column].clone()),
        };
        let old = columns[position].clone();
        let Some(number) = self.arm_number else { return value_in(&self.arms[0]).unwrap_or(old) };
        let branch = |(own, arm): (i32, _)| {
            Some((Box::new(columns[number].clone().eq(lit(own))), Box::new(value_in(arm)?)))
        };
        match (0..).zip(&self.arms).filter_map(branch).collect::<Vec<_>>() {
            branches if branches.is_empty() => old,
            branches => Expr::Case(Case::new(None, branches, Some(Box::new(old)))),
        }
    }
}

/// Makes whole rows of the table from `given`, whose columns already have their targets' types.
pub fn whole_rows(
    compiler: &mut Compiler,
    table: &Table,
    given: LogicalPlan,
    pattern: &RowPattern,
) -> Result<LogicalPlan> {
    let values = columns_of(&given);
    let column = |position: usize| match pattern.given.iter().position(|&given| given == position) {
        Some(index) => Ok(values[index].clone()),
        None if table.row_id() == Some(position) => Ok(new_row_id()),
        None => Ok(compiler
            .binder
            .expression(&pattern.defaults[position], &[], Some(&table.target(position)))?
            .expr),
    };
    project(given, (0..table.columns.len()).map(column).collect::<Result<_>>()?)
}

/// Makes a plan that starts with a row of the table fail where the values at `assigned` break a
/// constraint.
///
/// The tests wrap a column instead of being a filter, which the optimizer could move below a join,
/// to rows that would never have been written.
pub fn checked(
    compiler: &mut Compiler,
    table: &Table,
    rows: LogicalPlan,
    assigned: &[usize],
) -> Result<LogicalPlan> {
    if assigned.is_empty() {
        return Ok(rows);
    }
    let mut columns = columns_of(&rows);
    round(table, &mut columns);
    let not_null = (0..table.columns.len())
        .filter(|at| table.definition.columns[*at].not_null && assigned.contains(at));
    let mut tests: Vec<(Expr, SqlError)> = not_null
        .map(|position| (columns[position].clone().is_not_null(), table.null_violation(position)))
        .collect();
    for check in &table.definition.checks {
        let (condition, named) = table.condition_of(check)?;
        let boolean = ResultColumn { name: check.name.clone(), sql_type: SqlType::Bool };
        let tables = [table.known_as(&named)];
        let bound = compiler.binder.expression(&condition, &tables, Some(&boolean))?;
        tests.push((
            by_position(bound.expr, &tables, |at| columns[at].clone())?,
            table.check_violation(check),
        ));
    }
    // A table without a key has no better way to name a row than by all of it.
    let naming = if table.row_id().is_some() {
        Vec::from_iter(0..table.columns.len())
    } else {
        table.shape.key.clone()
    };
    let naming = naming
        .into_iter()
        .filter(|&at| !table.columns[at].hidden && table.columns[at].sql_type.can_be_key());
    let naming: Vec<_> = naming.map(|at| (&*table.columns[at].name, columns[at].clone())).collect();
    let wrapped = wrapped_column(table);
    columns[wrapped] = require(columns[wrapped].clone(), tests, naming);
    project(rows, columns)
}

/// The column that carries a row's tests. The planner can only tell where rows already are from
/// distribution columns that are left as they were.
pub(super) fn wrapped_column(table: &Table) -> usize {
    (0..table.columns.len()).find(|at| !table.shape.distribution.contains(at)).unwrap_or(0)
}

/// Rounds the times in a row of the table to the precision of their columns.
pub(super) fn round(table: &Table, row: &mut [Expr]) {
    for (own, column) in table.definition.columns.iter().zip(row) {
        *column = own.precision.into_iter().fold(column.clone(), understudy_functions::rounded);
    }
}

fn one_for_each(state: &SessionState, rows: LogicalPlan, key: &[usize]) -> Result<LogicalPlan> {
    let columns = columns_of(&rows);
    let row_number = state
        .window_functions()
        .get("row_number")
        .ok_or_else(|| SqlError::internal("no row_number"))?;
    let place = Expr::from(WindowFunction::new(row_number.clone(), Vec::new()))
        .partition_by(key.iter().map(|&position| columns[position].clone()).collect())
        .build()?;

    let first = LogicalPlanBuilder::new(rows)
        .window([place.alias("place")])?
        .filter(ident("place").eq(lit(1)))?;
    Ok(first.project(columns)?.build()?)
}

pub(super) fn columns_of(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

/// Returns the positions of what was appended.
fn append(columns: &mut Vec<Expr>, more: impl IntoIterator<Item = Expr>) -> Vec<usize> {
    let start = columns.len();
    columns.extend(more);
    (start..columns.len()).collect()
}

pub fn name_at(position: usize) -> String {
    format!("w{position}")
}

/// A column of a plan from [`project`].
pub(super) fn column_at(position: usize) -> Expr {
    ident(name_at(position))
}

pub fn project(input: LogicalPlan, columns: Vec<Expr>) -> Result<LogicalPlan> {
    let named =
        columns.into_iter().enumerate().map(|(position, column)| column.alias(name_at(position)));
    Ok(LogicalPlanBuilder::new(input).project(named)?.build()?)
}
