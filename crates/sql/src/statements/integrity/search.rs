//! The statements that look for violations, and those that carry out a foreign key's action.
//!
//! They are built as trees, with values as parameters. A user who may change a table need not be
//! able to read it, nor the tables that refer to it, so each statement carries the privileges that
//! it needs on its own one or two tables. It has no others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use understudy_catalog::{ForeignKey, Index, Oid, Table};
use understudy_compiler::expression::values_of;
use understudy_compiler::plan::{ExecutionPath, Plan};
use understudy_compiler::transition::{NewReferences, TAKEN, Transition, TransitionName, WRITTEN};
use understudy_parser::ast::{self, BinaryOperator, Expr};
use understudy_rows::{ColumnId, Value, array_of};
use understudy_syntax::{
    Action, Assignment, Change, Command, Effect, Privileges, ReferentialAction, build,
};
use understudy_transaction::ReadsFor;
use understudy_values::{Result, SqlError, SqlType};

use super::repeatable::run_repeatable;
use super::table_change::{Event, TableChange, can_be_bounded};
use super::{redact_detail, write_for_checks};
use crate::context::{Bound, Bounds, StatementContext};
use crate::statements::execute::run_query;

const CHILD: &str = "child";
const PARENT: &str = "parent";

/// An internal query or change.
pub(super) struct Statement {
    command: Command,
    parameters: Parameters,
    /// It runs as the owner of this table, who wrote the defaults and checks that it evaluates.
    table: Oid,
    privileges: Vec<(Oid, Privileges)>,
    /// Those that it reads, each with the table that was changed.
    transitions: Vec<(TransitionName, Transition, Arc<Table>)>,
    purpose: ReadsFor,
}

#[derive(Default)]
struct Parameters {
    types: Vec<Option<SqlType>>,
    values: Vec<ScalarValue>,
}

impl Parameters {
    fn add(&mut self, value: &Value, sql_type: SqlType) -> Result<Expr> {
        self.values
            .push(ScalarValue::try_from_array(&array_of(sql_type.column_type()?, [value])?, 0)?);
        self.types.push(Some(sql_type));
        Ok(build::parameter(self.values.len()))
    }

    fn add_all(&mut self, bound: &Bound) -> Result<Vec<Expr>> {
        bound.values.iter().map(|value| self.add(value, bound.sql_type)).collect()
    }
}

/// Selects the text of `shown` for one row, or with `duplicated` for one group of several.
fn first_row(
    from: Vec<ast::TableWithJoins>,
    shown: Vec<Expr>,
    tests: Vec<Expr>,
    duplicated: bool,
) -> Command {
    let separator = Expr::value(ast::Value::SingleQuotedString(", ".to_owned()));
    let text = build::call("concat_ws", [separator].into_iter().chain(shown.clone()));
    let mut query = build::select(vec![text], from, build::all(tests));
    if duplicated && let ast::SetExpr::Select(select) = query.body.as_mut() {
        // A number in `GROUP BY` would be taken for a position in the select list.
        let group = |key| {
            if matches!(build::unnested(&key), Expr::Value(_)) {
                build::call("concat", [key])
            } else {
                key
            }
        };
        select.group_by =
            ast::GroupByExpr::Expressions(shown.into_iter().map(group).collect(), Vec::new());
        let count = build::call("count", [build::number(1)]);
        select.having = Some(build::binary(count, BinaryOperator::Gt, build::number(1)));
    }
    limited(query, 1)
}

fn limited(mut query: Box<ast::Query>, rows: usize) -> Command {
    query.limit_clause = Some(ast::LimitClause::LimitOffset {
        limit: Some(build::number(rows)),
        offset: None,
        limit_by: Vec::new(),
    });
    Command::Select { query, lock: None, never_waits: false }
}

/// Returns the text of one value that the index would hold twice.
pub(super) fn duplicates(table: &Table, index: &Index, bounds: &Bounds) -> Result<Statement> {
    let (keys, predicate) = table.index_expressions(index, CHILD)?;
    let (mut parameters, mut tests) = (Parameters::default(), Vec::from_iter(predicate));
    tests.extend(keys.iter().filter(|_| index.nulls_are_distinct).cloned().map(build::is_not_null));
    for bound in bounds.within(table) {
        tests.push(build::is_in(
            table.column_with_id(CHILD, bound.column),
            parameters.add_all(bound)?,
        ));
    }
    Ok(Statement {
        command: first_row(vec![table.reference(CHILD)], keys, tests, true),
        parameters,
        table: table.oid,
        privileges: vec![(table.oid, Privileges::SELECT)],
        transitions: Vec::new(),
        purpose: ReadsFor::Constraint,
    })
}

/// Returns the values that the rows within `bounds` have in a column, or enough of them to show
/// that there are more than `most`.
pub(super) fn distinct(
    table: &Table,
    column: ColumnId,
    bounds: &Bounds,
    most: usize,
) -> Result<Statement> {
    let (mut parameters, value) = (Parameters::default(), table.column_with_id(CHILD, column));
    let mut tests = vec![build::is_not_null(value.clone())];
    for bound in bounds.within(table) {
        let list = parameters.add_all(bound)?;
        tests.push(build::is_in(table.column_with_id(CHILD, bound.column), list));
    }
    let mut query = build::select(vec![value], vec![table.reference(CHILD)], build::all(tests));
    if let ast::SetExpr::Select(select) = query.body.as_mut() {
        select.distinct = Some(ast::Distinct::Distinct);
    }
    Ok(Statement {
        command: limited(query, most + 1),
        parameters,
        table: table.oid,
        privileges: vec![(table.oid, Privileges::SELECT)],
        transitions: Vec::new(),
        purpose: ReadsFor::Constraint,
    })
}

/// An `ON UPDATE CASCADE` that has been carried out.
pub(super) struct Cascade {
    pub child: Oid,
    pub key: ForeignKey,
    pub parent: Arc<Table>,
    pub transition: Transition,
}

/// What a statement has done before the change whose actions are now due.
#[derive(Default)]
pub(super) struct Progress {
    pub cascades: Vec<Cascade>,
    /// The columns that the changes before that one have assigned, with their tables.
    pub assigned: Vec<(Oid, ColumnId)>,
}

/// Some of the children that an action concerns. No child is in two such groups.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Children {
    /// Those in which this one of the [`Progress::cascades`] has changed a column of the key. They
    /// are matched with their parents by the values that they had before.
    MovedBy(usize),
    Unmoved,
}

/// The rows of `child` that refer to `parent` by `key`, as far as they are within `bounds`.
pub(super) struct References<'r> {
    pub child: &'r Arc<Table>,
    pub key: &'r ForeignKey,
    pub parent: &'r Arc<Table>,
    pub bounds: &'r Bounds,
}

impl References<'_> {
    fn ours(&self, id: ColumnId) -> Expr {
        self.child.column_with_id(CHILD, id)
    }

    /// Whether one column of a pair is a `character(n)`, and the other is another type of text.
    fn mixes_padding(&self, (id, other): (ColumnId, ColumnId)) -> bool {
        let is_padded = |table: &Table, id| {
            matches!(table.columns[table.definition.position_of(id)].sql_type, SqlType::Char(_))
        };
        is_padded(self.child, id) != is_padded(self.parent, other)
    }

    /// Whether equal values of a pair of columns are also stored alike.
    fn is_stored_alike(&self, (id, other): (ColumnId, ColumnId)) -> bool {
        let stored =
            |table: &Table, id| match table.columns[table.definition.position_of(id)].sql_type {
                SqlType::Int2 | SqlType::Int4 => SqlType::Int8,
                SqlType::Varchar(_) => SqlType::Text,
                other => other,
            };
        let ours = stored(self.child, id);
        can_be_bounded(ours) && ours == stored(self.parent, other)
    }

    /// A referring value is compared in the type of the column that it refers to. Converting text
    /// to or from `character(n)` makes its trailing spaces count for nothing.
    fn referring(&self, pair: (ColumnId, ColumnId)) -> Expr {
        self.compared(self.ours(pair.0), pair)
    }

    fn compared(&self, value: Expr, pair: (ColumnId, ColumnId)) -> Expr {
        if self.mixes_padding(pair) { build::call("rtrim", [value]) } else { value }
    }

    /// The bounds that hold for both tables. Values that differ in their padding may still match.
    fn usable_bounds(&self) -> impl Iterator<Item = &Bound> {
        let is_exact = |bound: &&Bound| {
            !self.pairs().any(|pair| pair.0 == bound.column && self.mixes_padding(pair))
        };
        self.bounds.within(self.child).filter(is_exact)
    }

    /// Each referring column, with the column that it refers to.
    fn pairs(&self) -> impl Iterator<Item = (ColumnId, ColumnId)> {
        self.key.columns.iter().copied().zip(self.key.referenced.iter().copied())
    }

    fn first(
        &self,
        other: impl IntoIterator<Item = ast::TableWithJoins>,
        tests: Vec<Expr>,
    ) -> Command {
        let shown = self.key.columns.iter().map(|&id| self.ours(id)).collect();
        first_row(
            [self.child.reference(CHILD)].into_iter().chain(other).collect(),
            shown,
            tests,
            false,
        )
    }

    /// Whether no row of the parent has the key that a child within the bounds refers to.
    fn has_no_parent(&self, parameters: &mut Parameters) -> Result<Expr> {
        let theirs = |id| self.parent.column_with_id(PARENT, id);
        let mut matches: Vec<_> = self
            .pairs()
            .map(|pair| build::binary(theirs(pair.1), BinaryOperator::Eq, self.referring(pair)))
            .collect();
        for bound in self.usable_bounds() {
            for (_, other) in self.pairs().filter(|(id, _)| *id == bound.column) {
                matches.push(build::is_in(theirs(other), parameters.add_all(bound)?));
            }
        }
        Ok(build::not_exists(self.parent.reference(PARENT), build::all(matches)))
    }

    /// The tests that a row of [`WRITTEN`] gave the child the reference that it now has.
    fn is_newly_written(&self) -> impl Iterator<Item = Expr> {
        let same = |id| build::binary(self.ours(id), BinaryOperator::Eq, WRITTEN.new_value(id));
        let columns = self.key.columns.iter().copied().chain(self.child.identifying_columns());
        let differs = any_differs(WRITTEN, &self.key.columns);
        BTreeSet::from_iter(columns).into_iter().map(same).chain(differs)
    }

    /// Whether an action may reach a child, after a change that also wrote references.
    ///
    /// By the standard it reaches only those that were there before. PostgreSQL has no such rule,
    /// and is followed only where the reference would otherwise be an error, and the outcome does
    /// not depend on the order in which a table is scanned.
    fn is_within_reach(
        &self,
        written: &NewReferences,
        event: Event,
        parameters: &mut Parameters,
    ) -> Result<Expr> {
        let is_old = build::not_exists(WRITTEN.reference(), build::all(self.is_newly_written()));
        let mut follows = Vec::new();
        // The rows that come before their parent have been checked, if they could be told by their
        // stored values.
        let is_ordered = written.are_ordered && self.pairs().all(|it| self.is_stored_alike(it));
        if !is_ordered && !self.key.is_deferred {
            if event == Event::Delete {
                return Ok(is_old);
            }
            // A row's own action comes before its check, in any order of the rows.
            let same = |&id| build::binary(self.ours(id), BinaryOperator::Eq, TAKEN.new_value(id));
            follows.extend(self.key.referenced.iter().map(same));
        }
        follows.push(self.has_no_parent(parameters)?);
        Ok(build::binary(is_old, BinaryOperator::Or, build::all(follows).expect("there is a test")))
    }

    /// The columns of the key that another key's cascade may have changed, each with the column of
    /// that one's parent.
    fn shared_with(&self, cascade: &Cascade, progress: &Progress) -> BTreeMap<ColumnId, ColumnId> {
        if cascade.child != self.child.oid || cascade.key.name == self.key.name {
            return BTreeMap::new();
        }
        let other = References { key: &cascade.key, parent: &cascade.parent, ..*self };
        // Where the parent's own column has moved already, its old keys match the moved children.
        let lags = |(_, theirs): &(_, _)| !progress.assigned.contains(&(self.parent.oid, *theirs));
        other.pairs().filter(|pair| self.pairs().filter(lags).any(|it| it.0 == pair.0)).collect()
    }

    /// Whether a row of the `nth` cascade's transition table has changed a child's shared column.
    /// `None` if the two keys share none.
    fn was_moved_by(&self, nth: usize, progress: &Progress) -> Option<Expr> {
        let (cascade, name) = (&progress.cascades[nth], TransitionName::followed(nth));
        let other = References { key: &cascade.key, parent: &cascade.parent, ..*self };
        let shared = Vec::from_iter(self.shared_with(cascade, progress).into_values());
        let same =
            |pair| build::binary(other.referring(pair), BinaryOperator::Eq, name.new_value(pair.1));
        build::all(other.pairs().map(same).chain([any_differs(name, &shared)?]))
    }

    /// The groups of children that may need the action for an event of `change`, in order. A moved
    /// child needs none if its parent has changed only in the shared columns.
    pub fn groups(&self, change: &TableChange, event: Event, progress: &Progress) -> Vec<Children> {
        let may_lag = |&nth: &usize| {
            let shared = self.shared_with(&progress.cascades[nth], progress);
            let mut own = self.pairs().filter(|pair| !shared.contains_key(&pair.0));
            !shared.is_empty()
                && (event == Event::Delete || own.any(|pair| change.assigned.contains(&pair.1)))
        };
        let moved = (0..progress.cascades.len()).filter(may_lag).map(Children::MovedBy);
        moved.chain([Children::Unmoved]).collect()
    }

    /// Returns the text of one reference to a row that does not exist. With `written`, which is of
    /// the child's own columns, it must be one that a row has newly been given.
    pub fn orphans(&self, written: Option<&Transition>) -> Result<Statement> {
        let mut parameters = Parameters::default();
        let mut tests: Vec<_> =
            self.pairs().map(|(id, _)| build::is_not_null(self.ours(id))).collect();
        for bound in self.usable_bounds() {
            tests.push(build::is_in(self.ours(bound.column), parameters.add_all(bound)?));
        }
        tests.push(self.has_no_parent(&mut parameters)?);
        if written.is_some() {
            tests.extend(self.is_newly_written());
        }
        let is_by_key = self.child.oid != self.parent.oid
            && self.key.referenced.iter().all(|id| self.parent.definition.key.contains(id));
        Ok(Statement {
            purpose: if is_by_key {
                ReadsFor::KeysOf(self.parent.shape.id)
            } else {
                ReadsFor::Constraint
            },
            command: self.first(written.map(|_| WRITTEN.reference()), tests),
            parameters,
            table: self.child.oid,
            privileges: vec![
                (self.child.oid, Privileges::SELECT),
                (self.parent.oid, Privileges::SELECT),
            ],
            transitions: Vec::from_iter(
                written.map(|it| (WRITTEN, it.clone(), self.child.clone())),
            ),
        })
    }

    /// Finds the references to keys that `event` took away. With `RESTRICT` the statement gives the
    /// text of one, and otherwise it carries out the action. It passes over those of `written` that
    /// are not [within reach](Self::is_within_reach).
    pub fn affected(
        &self,
        transition: &Transition,
        written: Option<&NewReferences>,
        (progress, children): (&Progress, Children),
        event: Event,
        reaction: ReferentialAction,
    ) -> Result<Statement> {
        let mut parameters = Parameters::default();
        let mover = if let Children::MovedBy(nth) = children { Some(nth) } else { None };
        let moved = mover.map(|nth| self.shared_with(&progress.cascades[nth], progress));
        let moved = moved.unwrap_or_default();
        let unmoved = Vec::from_iter(self.pairs().filter(|pair| !moved.contains_key(&pair.0)));
        let same = |pair: (ColumnId, ColumnId)| {
            let former = match mover.zip(moved.get(&pair.0)) {
                Some((nth, &id)) => TransitionName::followed(nth).old_value(id),
                None => self.ours(pair.0),
            };
            build::binary(self.compared(former, pair), BinaryOperator::Eq, TAKEN.old_value(pair.1))
        };
        let mut tests: Vec<_> = self.pairs().map(same).collect();
        for bound in self.usable_bounds().filter(|it| !moved.contains_key(&it.column)) {
            tests.push(build::is_in(self.ours(bound.column), parameters.add_all(bound)?));
        }
        if event == Event::Delete {
            tests.push(TAKEN.is_deleted());
        } else {
            tests.push(Expr::IsFalse(Box::new(TAKEN.is_deleted())));
            tests.extend(any_differs(TAKEN, &Vec::from_iter(unmoved.iter().map(|it| it.1))));
        }
        let mut transitions = vec![(TAKEN, transition.clone(), self.parent.clone())];
        if let Some(written) = written {
            tests.push(self.is_within_reach(written, event, &mut parameters)?);
            transitions.push((WRITTEN, written.rows.clone(), self.child.clone()));
        }
        let mut from = Vec::new();
        for (nth, cascade) in progress.cascades.iter().enumerate() {
            let Some(was_moved) = self.was_moved_by(nth, progress) else { continue };
            let (name, shared) =
                (TransitionName::followed(nth), self.shared_with(cascade, progress));
            // A child that several have moved goes with the first of those that share most.
            let yields = shared.keys().all(|id| moved.contains_key(id))
                && (shared.len() < moved.len() || mover < Some(nth));
            if mover == Some(nth) {
                tests.push(was_moved);
                from.push(name.reference());
            } else if yields {
                continue;
            } else {
                tests.push(build::not_exists(name.reference(), Some(was_moved)));
            }
            transitions.push((name, cascade.transition.clone(), cascade.parent.clone()));
        }
        from.push(TAKEN.reference());
        let assign = |pairs: &[(ColumnId, ColumnId)], value: fn(ColumnId) -> Expr| {
            let column = |id| self.child.definition.name_of(id).to_owned();
            let assignment = |&(id, other)| Assignment { column: column(id), value: value(other) };
            Some(Effect::Update(pairs.iter().map(assignment).collect()))
        };
        let all = Vec::from_iter(self.pairs());
        let effect = match (reaction, event) {
            (ReferentialAction::NoAction | ReferentialAction::Restrict, _) => None,
            (ReferentialAction::Cascade, Event::Delete) => Some(Effect::Delete),
            (ReferentialAction::Cascade, Event::Update) => {
                assign(&unmoved, |id| TAKEN.new_value(id))
            }
            (ReferentialAction::SetNull, _) => assign(&all, |_| build::null()),
            (ReferentialAction::SetDefault, _) => assign(&all, |_| build::default()),
        };
        let command = match effect {
            None => self.first(from, tests),
            Some(effect) => Command::Change(Box::new(Change {
                with: None,
                table: self.child.full_name(),
                alias: CHILD.to_owned(),
                action: Action::Search { effect, from, condition: build::all(tests) },
                returning: Vec::new(),
            })),
        };
        Ok(Statement {
            privileges: vec![(
                self.child.oid,
                command.change().map_or(Privileges::SELECT, Change::privileges),
            )],
            command,
            parameters,
            table: self.child.oid,
            transitions,
            purpose: ReadsFor::Constraint,
        })
    }
}

/// Whether a row of a transition table has a new value in one of the columns.
fn any_differs(table: TransitionName, columns: &[ColumnId]) -> Option<Expr> {
    let differs =
        |&id| Expr::IsDistinctFrom(Box::new(table.old_value(id)), Box::new(table.new_value(id)));
    columns.iter().map(differs).reduce(|one, other| build::binary(one, BinaryOperator::Or, other))
}

async fn plan_internal(
    context: &mut StatementContext<'_>,
    statement: Statement,
) -> Result<(Command, Option<ExecutionPath>)> {
    let Statement {
        command,
        parameters: Parameters { types, values },
        table,
        privileges,
        transitions,
        ..
    } = statement;
    context.next_statement().await?;
    let scope = context.scope();
    let changed = transitions.iter().map(|(.., changed)| changed.oid);
    privileges.iter().map(|(oid, _)| *oid).chain(changed).for_each(|oid| scope.note_access_to(oid));
    let scope = scope.as_owner_of(&scope.relation_of(table)?)?.confined_to(privileges);
    for (name, transition, changed) in transitions {
        transition.provide(&scope, name, &changed);
    }
    let planning = move || Ok((Plan::general(&scope, &command, &types, Some(&values))?, command));
    let (plan, command) = context.services.on_planning_thread(planning).await?;
    plan.dependencies.declare_private(context.transaction);
    Ok((command, plan.path))
}

/// The values in the first column of a search.
pub(super) async fn all_values(
    context: &mut StatementContext<'_>,
    statement: Statement,
) -> Result<Vec<Value>> {
    let (purpose, is_repeatable) = (statement.purpose, statement.transitions.is_empty());
    let (_, Some(ExecutionPath::Query(query))) = plan_internal(context, statement).await? else {
        return Err(SqlError::internal("a search for violations is not a query"));
    };
    let purpose = context.transaction.read_for(purpose);
    let batches: Vec<_> = match is_repeatable {
        true => run_repeatable(context, query.as_custom()).await?,
        false => run_query(context, query.as_custom(), None).await?.try_collect().await?,
    };
    context.transaction.read_for(purpose);
    let values = batches.iter().map(|batch| values_of(batch.column(0)));
    Ok(values.collect::<Result<Vec<_>>>()?.concat())
}

pub(super) async fn first_text(
    context: &mut StatementContext<'_>,
    statement: Statement,
) -> Result<Option<String>> {
    match all_values(context, statement).await?.pop() {
        Some(Value::Text(text)) => Ok(Some(text)),
        Some(_) => Err(SqlError::internal("a search for violations gave no text")),
        None => Ok(None),
    }
}

pub(super) async fn run_action(
    context: &mut StatementContext<'_>,
    statement: Statement,
) -> Result<TableChange> {
    let (command, path) = plan_internal(context, statement).await?;
    let (Some(change), Some(ExecutionPath::Bulk(write))) = (command.change(), path) else {
        return Err(SqlError::internal("a foreign key's action is not a change"));
    };
    let table = Arc::clone(write.table());
    let mut table_change = TableChange::of(table.clone(), change, None);
    table_change.is_action = true;
    let purpose = context.transaction.read_for(ReadsFor::Constraint);
    let written = write_for_checks(context, &write, Some(&mut table_change))
        .await
        .map_err(|error| redact_detail(context, &table, error))?;
    context.transaction.read_for(purpose);
    Ok(table_change.with(written.transition).searching(&write.query.reads))
}
