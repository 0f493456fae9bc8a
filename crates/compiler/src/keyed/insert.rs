//! `INSERT .. VALUES`, or a [select](super::selected) that amounts to it, with or without `ON
//! CONFLICT`.
//!
//! The rows are first sent to their slices as they are. If that does not settle the statement,
//! their keys are locked, which also tells whether they are taken.

use std::sync::Arc;

use foldhash::HashSet;
use understudy_binder::RowTable;
use understudy_catalog::Table;
use understudy_catalog::error::{UPSERT, affected_twice, failed, unless_too_large};
use understudy_catalog::sequences::Drawn;
use understudy_query::row_ids;
use understudy_rows::{Key, Row, TableShape, Value, value_at};
use understudy_syntax::{Action, Change, Effect, build};
use understudy_transaction::{Operation, Operations, Transaction};
use understudy_values::{Context, Result, SqlState};

use super::additions::Additions;
use super::projection::Projection;
use super::row_constraints::RowConstraints;
use super::selected::Selected;
use super::serials::{Serial, SerialSource};
use super::source::{rows_from, rows_of};
use super::update::Assignments;
use super::{Evaluated, KeyedResult};
use crate::expression::{Arguments, CompiledExpression, Compiler, Inputs};
use crate::services::run_blocking;
use crate::targets;

#[derive(Debug)]
pub struct Insert {
    pub constraints: RowConstraints,
    /// If present, `rows` is one row, which is evaluated for each that this gives.
    pub selected: Option<Selected>,
    /// For each row, an expression for every column. A hidden row id or a serial is null here, and
    /// is filled in later.
    pub rows: Arc<Vec<Vec<CompiledExpression>>>,
    serials: Vec<Serial>,
    /// Whether the expressions call a sequence, and so may have to wait for the council.
    may_wait: bool,
    /// The positions of the columns that it lists, and then of the others.
    listed_first: Arc<[usize]>,
    on_conflict: OnConflict,
    /// What it adds to a row that is there, unless it has to see such a row.
    additions: Option<Additions>,
    pub returning: Option<Projection>,
}

#[derive(Debug)]
enum OnConflict {
    Fail,
    Skip,
    /// Evaluated over the proposed row followed by the one that is there.
    Update {
        condition: Option<CompiledExpression>,
        assignments: Assignments,
    },
}

impl Insert {
    pub fn compile(compiler: &mut Compiler, change: &Change) -> Result<Option<Insert>> {
        let Action::Insert { columns, overrides, source, conflict } = &change.action else {
            return Ok(None);
        };
        let (selected, items) = match source.as_deref() {
            Some(query) => Selected::compile(compiler, query)?.unzip(),
            None => (None, Some(Vec::new())),
        };
        let written = items.as_deref().map(|items| vec![items]);
        let Some(written) = written.or_else(|| build::rows_of_values(source.as_deref()?)) else {
            return Ok(None);
        };
        let inputs = Vec::from_iter(selected.iter().map(|it| it.source.table()));
        let table = compiler.scope.writable_table(&change.table, change.privileges())?;
        let row = targets::RowPattern::new(&table, columns, written[0].len())?;
        targets::leave_generated(&table, row.overridden(&written).filter(|_| !overrides))?;
        let scope = compiler.scope;
        let assigned: Vec<_> =
            (0..table.columns.len()).map(|position| table.target(position)).collect();
        let mut serials = Vec::new();
        for position in 0..table.columns.len() {
            let is_drawn = written.iter().map(|cells| row.takes_default(cells, position)).collect();
            serials.extend(Serial::compile(scope, &table, position, is_drawn)?);
        }
        let null = build::null();
        let mut compile_rows = |serials: &[Serial]| {
            let mut compile = |(nth, cells): (usize, &&[_])| -> Result<Vec<CompiledExpression>> {
                let mut cells = Vec::from_iter(row.complete(cells)?);
                let drawn = serials.iter().filter(|serial| serial.is_drawn_in(nth));
                drawn.for_each(|serial| cells[serial.position] = &null);
                let cells = cells.into_iter().zip(&assigned);
                cells.map(|(cell, target)| compiler.compile(cell, &inputs, Some(target))).collect()
            };
            let rows = || written.iter().enumerate().map(&mut compile).collect::<Result<_>>();
            scope.with_waiting(inputs.is_empty(), rows).map(Arc::new)
        };
        let mut rows = compile_rows(&serials)?;
        let may_wait = scope.notes.lock().uses_sequences;
        if may_wait && !serials.is_empty() {
            // The other calls may depend on these, so all are made in the order of the cells.
            serials.clear();
            rows = compile_rows(&serials)?;
        }
        let omitted = (0..table.columns.len()).filter(|position| !row.given.contains(position));
        let listed_first = row.given.iter().copied().chain(omitted).collect();
        let both = [RowTable::aliased("excluded", &table.columns), table.called(&change.alias)];
        let mut additions = Some(Additions::default());
        let on_conflict = match targets::arbitration(
            &mut compiler.binder,
            (&table, &change.alias),
            conflict.as_ref(),
        )? {
            None => OnConflict::Fail,
            Some(targets::Arbitration { arbiters, .. })
                if !matches!(arbiters[..], [targets::Arbiter::PrimaryKey]) =>
            {
                return Ok(None);
            }
            Some(targets::Arbitration { arm, .. }) => match &arm.effect {
                Effect::Update(written) => {
                    let assignments = Assignments::compile(compiler, &table, written, &both)?;
                    let condition = arm.condition.as_ref().map(|it| compiler.condition(it, &both));
                    additions = Additions::compile(compiler, &table, written, &[], &both);
                    additions.take_if(|_| condition.is_some());
                    OnConflict::Update { assignments, condition: condition.transpose()? }
                }
                _ => OnConflict::Skip,
            },
        };
        let returning = Projection::compile(compiler, &change.returning, &both[1..])?;
        let shows_conflicts = returning.is_some() && !matches!(on_conflict, OnConflict::Fail);
        // Rows that refer to each other may pass their checks together, and fail them in turn.
        let may_share_checks =
            matches!(on_conflict, OnConflict::Fail) && table.keys_to_itself().next().is_none();
        additions.take_if(|_| {
            shows_conflicts || (table.has_cross_row_constraints() && !may_share_checks)
        });
        Ok(Some(Insert {
            constraints: RowConstraints::compile(compiler, table.clone())?,
            selected,
            rows,
            serials,
            may_wait,
            listed_first,
            on_conflict,
            additions,
            returning,
        }))
    }

    /// `None` if it has too many rows for the keyed path, conflicts with some that are too large,
    /// or repeats a key that it may vacate.
    pub async fn run(
        &self,
        transaction: &mut Transaction,
        arguments: Arguments<'_>,
        serials: SerialSource<'_>,
    ) -> Result<Option<KeyedResult>> {
        let proposed = self.proposed(arguments, serials, &mut Vec::new()).await?;
        let Some(proposed) = proposed else { return Ok(None) };
        self.write(transaction, proposed, arguments).await
    }

    /// Inserts whole rows that have been checked against `constraints`, as a small `COPY` does. It
    /// gives up as [`run`](Self::run) does.
    pub async fn load(
        transaction: &mut Transaction,
        table: Arc<Table>,
        rows: Vec<Row>,
        context: Context,
    ) -> Result<Option<KeyedResult>> {
        let plain = Insert {
            additions: Some(Additions::default()),
            constraints: RowConstraints { table, checks: Vec::new() },
            selected: None,
            rows: Arc::default(),
            serials: Vec::new(),
            may_wait: false,
            listed_first: Arc::default(),
            on_conflict: OnConflict::Fail,
            returning: None,
        };
        plain.write(transaction, rows, Arguments::none(context)).await
    }

    async fn write(
        &self,
        transaction: &mut Transaction,
        proposed: Vec<Row>,
        arguments: Arguments<'_>,
    ) -> Result<Option<KeyedResult>> {
        let (table, shape) = (&self.constraints.table, &self.constraints.table.shape);
        transaction.require_storable(shape, &proposed).map_err(failed)?;
        if let Some(count) = self.send(transaction, &proposed, arguments).await? {
            let rows =
                self.returning.as_ref().map(|it| it.batch(Inputs::Rows(&proposed), arguments));
            return Ok(Some(KeyedResult { count, rows: rows.transpose()?, changed_rows: None }));
        }
        let mut changed_rows = arguments.lists_changes_of(table).then(Vec::new);
        let keys: Vec<Key> = proposed.iter().map(|row| shape.key_of(row)).collect();
        if matches!(&self.on_conflict, OnConflict::Update { assignments, .. }
            if assignments.may_move(shape) && HashSet::from_iter(&keys).len() < keys.len())
        {
            return Ok(None);
        }
        let present = match self.on_conflict {
            OnConflict::Update { .. } => transaction.lock(shape, &keys).await,
            OnConflict::Fail | OnConflict::Skip => transaction.lock_to_insert(shape, &keys).await,
        };
        let Some(present) = unless_too_large(present)? else { return Ok(None) };
        let (mut taken, mut count, mut shown, mut conflicts) =
            (HashSet::default(), 0, Vec::new(), Vec::new());
        for ((row, key), present) in proposed.into_iter().zip(&keys).zip(present) {
            match (&self.on_conflict, present, taken.insert(key)) {
                (_, None, true) => {
                    count += 1;
                    shown.extend(self.returning.is_some().then(|| row.clone()));
                    changed_rows
                        .iter_mut()
                        .for_each(|changed_rows| changed_rows.push((None, Some(row.clone()))));
                    transaction.put(shape, row);
                }
                (OnConflict::Fail, ..) => {
                    return Err(table.duplicate_key(key, arguments.context.time_zone));
                }
                (OnConflict::Skip, ..) => {}
                (OnConflict::Update { .. }, None, false) => return Err(affected_twice(UPSERT)),
                (OnConflict::Update { .. }, Some(present), _) => {
                    conflicts.push([row, present].concat())
                }
            }
        }
        if let OnConflict::Update { condition, assignments } = &self.on_conflict {
            let outcomes =
                condition.as_ref().map(|it| it.values(&conflicts, arguments)).transpose()?;
            let (mut updated, mut outcomes) = (HashSet::default(), outcomes.into_iter().flatten());
            for pair in std::mem::take(&mut conflicts) {
                // A row that has been updated may not be met again, even if `WHERE` would pass over
                // it.
                let key = shape.key_of(&pair);
                if updated.contains(&key) {
                    return Err(affected_twice(UPSERT));
                } else if outcomes.next().is_none_or(|outcome| outcome == Value::Boolean(true)) {
                    updated.insert(key);
                    conflicts.push(pair);
                }
            }
            let applied = assignments
                .apply(
                    transaction,
                    &self.constraints,
                    &mut conflicts,
                    changed_rows.as_mut(),
                    arguments,
                )
                .await;
            applied.map_err(|error| match error.state {
                SqlState::UNIQUE_VIOLATION if meets_moved_row(shape, &keys, &conflicts) => {
                    affected_twice(UPSERT)
                }
                _ => error,
            })?;
            count += conflicts.len() as u64;
            if self.returning.is_some() {
                // Clients match what is returned to what they sent by its order.
                let inserted = shown.into_iter().map(|row| (shape.key_of(&row), row));
                let updated = conflicts
                    .into_iter()
                    .map(|pair| (shape.key_of(&pair), pair[shape.columns.len()..].to_vec()));
                let mut by_key: foldhash::HashMap<Key, Row> = inserted.chain(updated).collect();
                shown = keys.iter().filter_map(|key| by_key.remove(key)).collect();
            }
        }
        let rows = self.returning.as_ref().map(|list| list.batch(Inputs::Rows(&shown), arguments));
        let changed_rows = super::in_order_of(&keys, table, changed_rows);
        Ok(Some(KeyedResult { count, rows: rows.transpose()?, changed_rows }))
    }

    /// Tries the statement in one visit to each slice, and gives its count if that has worked.
    async fn send(
        &self,
        transaction: &mut Transaction,
        proposed: &[Row],
        arguments: Arguments<'_>,
    ) -> Result<Option<u64>> {
        let needs_rows = arguments.lists_changes_of(&self.constraints.table);
        let Some(additions) = self.additions.as_ref().filter(|_| !needs_rows) else {
            return Ok(None);
        };
        let Some(operations) = self.operations_on(additions, proposed, arguments) else {
            return Ok(None);
        };
        let applied = additions.send(transaction, operations).await?;
        let updates = matches!(self.on_conflict, OnConflict::Update { .. });
        Ok(applied.map(|applied| applied.inserted + if updates { applied.existing } else { 0 }))
    }

    /// See [`Keyed::operations`](super::Keyed::operations).
    pub async fn operations(
        &self,
        transaction: &Transaction,
        arguments: Arguments<'_>,
        (serials, drawn): (SerialSource<'_>, &mut Vec<Drawn>),
    ) -> Result<Option<Evaluated<'_>>> {
        let Some(additions) = self.additions.as_ref().filter(|_| !self.may_wait) else {
            return Ok(None);
        };
        let Some(proposed) = self.proposed(arguments, serials, drawn).await? else {
            return Ok(None);
        };
        transaction.require_storable(&self.constraints.table.shape, &proposed).map_err(failed)?;
        let shown = self.returning.as_ref().map(|it| it.batch(Inputs::Rows(&proposed), arguments));
        let (shown, history) = (shown.transpose()?, &additions.history);
        let operations = self.operations_on(additions, &proposed, arguments);
        Ok(operations.map(|operations| Evaluated { operations, history, shown }))
    }

    fn operations_on(
        &self,
        additions: &Additions,
        proposed: &[Row],
        arguments: Arguments,
    ) -> Option<Operations> {
        let (columns, amounts) = additions.evaluate(proposed, arguments)?;
        let operation = |(row, amounts): (&Row, _)| match self.on_conflict {
            OnConflict::Fail => Operation::Insert(row.clone()),
            _ => Operation::InsertOrAdd(row.clone(), amounts),
        };
        let rows = proposed.iter().zip(amounts).map(operation).collect();
        Some(Operations { table: self.constraints.table.shape.clone(), columns, rows })
    }

    pub fn has_serials(&self) -> bool {
        !self.serials.is_empty()
    }

    async fn proposed(
        &self,
        arguments: Arguments<'_>,
        serials: SerialSource<'_>,
        drawn: &mut Vec<Drawn>,
    ) -> Result<Option<Vec<Row>>> {
        let mut rows = if let Some(selected) = &self.selected {
            let Some(inputs) = selected.rows(arguments)? else { return Ok(None) };
            rows_from(&self.rows[0], &inputs, arguments)?
        } else if self.may_wait {
            let (expressions, values) = (self.rows.clone(), arguments.values.to_vec());
            let repetitions = arguments.repetitions;
            let order = self.listed_first.clone();
            run_blocking(move || {
                let arguments = Arguments { values: &values, ..arguments };
                match expressions.len() * repetitions {
                    1 => rows_of(&expressions, arguments),
                    _ => rows_computed_in(&order, &expressions, arguments),
                }
            })
            .await?
        } else {
            rows_of(&self.rows, arguments)?
        };
        serials.fill(&mut rows, &self.serials, arguments.context, drawn).await?;
        rows.iter_mut().for_each(|row| self.constraints.table.round(row));
        if let Some(position) = self.constraints.table.row_id() {
            let ids = row_ids(rows.len());
            for (index, row) in rows.iter_mut().enumerate() {
                row[position] = value_at(&ids, index)?;
            }
        }
        self.constraints.enforce(&rows, arguments)?;
        Ok(Some(rows))
    }
}

/// PostgreSQL computes a single row in the table's order. Of several rows, it computes what each
/// lists before its other defaults, and `currval` can tell the difference.
fn rows_computed_in(
    order: &[usize],
    expressions: &[Vec<CompiledExpression>],
    arguments: Arguments,
) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for arguments in arguments.repeated() {
        for cells in expressions {
            let mut row = vec![Value::Null; cells.len()];
            for &position in order {
                row[position] = cells[position].value(arguments)?;
            }
            rows.push(row);
        }
    }
    Ok(rows)
}

/// Whether one of the proposed `keys` is new, and an earlier row has moved the one that it met
/// there. Each of `updates` is a proposed row, followed by what it has made of that one.
fn meets_moved_row(shape: &TableShape, keys: &[Key], updates: &[Row]) -> bool {
    let moves: foldhash::HashMap<Key, Key> = (updates.iter())
        .map(|pair| (shape.key_of(pair), shape.key_of(&pair[shape.columns.len()..])))
        .collect();
    let mut moved_to = HashSet::default();
    keys.iter().any(|key| {
        moved_to.extend(moves.get(key));
        !moves.contains_key(key) && moved_to.contains(key)
    })
}
