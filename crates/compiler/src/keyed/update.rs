//! An `UPDATE` or `DELETE` of rows that are found by key.
//!
//! One call locks the rows and returns their latest versions. The new values are computed at the
//! gateway, and are buffered in the transaction. An update that only adds known amounts, and
//! shows nothing of its rows, first tries to send the amounts instead.

use foldhash::HashSet;
use understudy_binder::looks_immutable;
use understudy_catalog::Table;
use understudy_catalog::error::failed;
use understudy_rows::{Key, Row, TableShape};
use understudy_syntax::{Action, Assignment, Change, Effect};
use understudy_transaction::{LockMode, Operation, Operations, StatementHistory, Transaction};
use understudy_values::Result;

use super::additions::Additions;
use super::lookup::{Access, Lookup, Wanted};
use super::projection::Projection;
use super::row_constraints::RowConstraints;
use super::source::Source;
use super::{ChangedRows, KeyedResult};
use crate::expression::{Arguments, CompiledExpression, Compiler, Inputs, Tables};
use crate::key_swaps::{self, Moves, UniqueKey};
use crate::targets;

#[derive(Debug)]
pub struct Update {
    pub lookup: Lookup,
    /// `None` for a `DELETE`.
    assignments: Option<(Assignments, RowConstraints)>,
    additions: Option<Additions>,
    pub returning: Option<Projection>,
}

/// New values for the columns at some positions of a table.
#[derive(Debug)]
pub struct Assignments {
    values: Vec<(usize, CompiledExpression)>,
    /// Which of them are computed even if no row gets them, as in PostgreSQL.
    constants: Vec<usize>,
    /// The name and the [entry](UniqueKey::entry) of each unique key that they change.
    unique: Vec<(String, CompiledExpression)>,
}

impl Update {
    pub fn compile(compiler: &mut Compiler, change: &Change) -> Result<Option<Update>> {
        let Action::Search { effect, from, condition } = &change.action else { return Ok(None) };
        let table = compiler.scope.writable_table(&change.table, change.privileges())?;
        let source = match from.as_slice() {
            [] => None,
            [from] => match Source::compile(compiler, from)? {
                Some(source) if source.is_named() && source.name != change.alias => Some(source),
                _ => return Ok(None),
            },
            _ => return Ok(None),
        };
        let Some(lookup) =
            Lookup::compile(compiler, (table.clone(), &change.alias), source, condition.as_ref())?
        else {
            return Ok(None);
        };
        // A parameter takes its type from its first use, and `RETURNING` is read before `SET`.
        let returning = Projection::compile(compiler, &change.returning, &lookup.tables())?;
        let assignments = match effect {
            Effect::Update(written) => Some((
                Assignments::compile(compiler, &table, written, &lookup.tables())?,
                RowConstraints::compile(compiler, table)?,
            )),
            _ => None,
        };
        let additions = match effect {
            Effect::Update(written) if returning.is_none() && lookup.has_whole_key => {
                Additions::compile(
                    compiler,
                    &lookup.table,
                    written,
                    &lookup.conditions_on_rows,
                    &lookup.tables(),
                )
            }
            _ => None,
        };
        Ok(Some(Update { lookup, assignments, additions, returning }))
    }

    pub async fn run(
        &self,
        transaction: &mut Transaction,
        arguments: Arguments<'_>,
    ) -> Result<Option<KeyedResult>> {
        let access = Access::Lock(LockMode::Exclusive);
        let found =
            if let Some(additions) = self.additions.as_ref().filter(|_| !arguments.lists_changes) {
                let Some(wanted) = self.lookup.wanted(arguments)? else { return Ok(None) };
                if let Some(operations) = self.operations_on(additions, &wanted, arguments)
                    && let Some(applied) = additions.send(transaction, operations).await?
                {
                    return Ok(Some(KeyedResult {
                        count: applied.existing,
                        rows: None,
                        changed_rows: None,
                    }));
                }
                self.lookup.fetch(transaction, access, wanted, arguments).await?
            } else {
                self.lookup.run(transaction, access, arguments).await?
            };
        let Some(mut rows) = found else { return Ok(None) };
        let (shape, offset) = (&self.lookup.table.shape, self.lookup.offset());
        let mut changed_rows = arguments.lists_changes_of(&self.lookup.table).then(Vec::new);
        match &self.assignments {
            Some((assignments, constraints)) => {
                assignments
                    .apply(transaction, constraints, &mut rows, changed_rows.as_mut(), arguments)
                    .await?
            }
            None => {
                for row in rows.iter().map(|row| &row[offset..]) {
                    changed_rows
                        .iter_mut()
                        .for_each(|changed_rows| changed_rows.push((Some(row.to_vec()), None)));
                    transaction.delete(shape, shape.key_of(row));
                }
            }
        }
        let shown = self.returning.as_ref().map(|list| list.batch(Inputs::Rows(&rows), arguments));
        Ok(Some(KeyedResult { count: rows.len() as u64, rows: shown.transpose()?, changed_rows }))
    }

    /// See [`Keyed::operations`](super::Keyed::operations).
    pub fn operations(
        &self,
        arguments: Arguments,
    ) -> Result<Option<(Operations, &StatementHistory)>> {
        let Some(additions) = &self.additions else { return Ok(None) };
        let Some(wanted) = self.lookup.wanted(arguments)? else { return Ok(None) };
        Ok(self.operations_on(additions, &wanted, arguments).zip(Some(&additions.history)))
    }

    /// `None` if that needs a value which cannot be computed. Locking the rows then shows whether
    /// the error matters.
    fn operations_on(
        &self,
        additions: &Additions,
        wanted: &Wanted,
        arguments: Arguments,
    ) -> Option<Operations> {
        let matches = self.lookup.matches(wanted, arguments).ok()?;
        let (columns, amounts) = additions.evaluate(&wanted.sources, arguments)?;
        let addition = |index: usize| {
            Operation::Add(wanted.keys[index].clone(), amounts[wanted.origins[index]].clone())
        };
        let rows = matches.into_iter().map(addition).collect();
        Some(Operations { table: self.lookup.table.shape.clone(), columns, rows })
    }
}

impl Assignments {
    pub fn compile(
        compiler: &mut Compiler,
        table: &Table,
        written: &[Assignment],
        tables: &Tables,
    ) -> Result<Assignments> {
        let (mut values, mut constants) = (Vec::new(), Vec::new());
        for (position, value) in targets::assigned(table, written)? {
            let compiled = compiler.compile(&value, tables, Some(&table.target(position)))?;
            if looks_immutable(&value)
                && !compiler.binder.expression(&value, &[], None)?.sql_type.has_text_by_session()
            {
                constants.push(values.len());
            }
            values.push((position, compiled));
        }
        let mut unique = Vec::new();
        for key in UniqueKey::all(table, |position| values.iter().any(|(at, _)| *at == position))? {
            let tables = [table.called(key_swaps::ALIAS)];
            unique.push((key.name, compiler.compile(&key.entry, &tables, None)?));
        }
        Ok(Assignments { values, constants, unique })
    }

    pub fn may_move(&self, shape: &TableShape) -> bool {
        self.values.iter().any(|(position, _)| shape.key.contains(position))
    }

    /// Computes the new values in place, checks `NOT NULL` and `CHECK`, and gives the table's new
    /// rows.
    fn assign(
        &self,
        constraints: &RowConstraints,
        rows: &mut [Row],
        arguments: Arguments,
    ) -> Result<Vec<Row>> {
        let offset =
            rows.first().map_or(0, |row| row.len() - constraints.table.shape.columns.len());
        // All the values are computed before any is assigned, so each expression sees the old row.
        let values: Vec<_> = self
            .values
            .iter()
            .map(|(_, compiled)| compiled.values(rows, arguments))
            .collect::<Result<_>>()?;
        for ((position, _), values) in self.values.iter().zip(values) {
            rows.iter_mut().zip(values).for_each(|(row, value)| row[offset + position] = value);
        }
        rows.iter_mut().for_each(|row| constraints.table.round(&mut row[offset..]));
        let changed: Vec<Row> = rows.iter().map(|row| row[offset..].to_vec()).collect();
        constraints.enforce(&changed, arguments)?;
        Ok(changed)
    }

    /// Changes rows that are locked. Each of `rows` ends with the table's columns, which are
    /// changed in place too. Keys need only be unique once all have changed, so `SET k = k + 1`
    /// works.
    pub async fn apply(
        &self,
        transaction: &mut Transaction,
        constraints: &RowConstraints,
        rows: &mut [Row],
        changed_rows: Option<&mut ChangedRows>,
        arguments: Arguments<'_>,
    ) -> Result<()> {
        let shape = &constraints.table.shape;
        let Some(offset) = rows.first().map(|row| row.len() - shape.columns.len()) else {
            let mut constants = self.constants.iter().map(|&nth| &self.values[nth].1);
            return constants.try_for_each(|constant| constant.value(arguments).map(drop));
        };
        let may_move = self.may_move(shape);
        let old_keys: Vec<Key> =
            rows.iter().filter(|_| may_move).map(|row| shape.key_of(&row[offset..])).collect();
        let unique = if rows.len() > 1 { &self.unique[..] } else { &[] };
        let old_rows: Vec<Row> = rows
            .iter()
            .filter(|_| changed_rows.is_some() || !unique.is_empty())
            .map(|row| row[offset..].to_vec())
            .collect();
        let changed = self.assign(constraints, rows, arguments)?;
        transaction.require_storable(shape, &changed).map_err(failed)?;
        for (constraint, entry) in unique {
            // The search for duplicates reports an entry that cannot be computed, and knows how
            // much of the error this user may see.
            let entries = [&old_rows, &changed].map(|rows| entry.values(rows, arguments));
            let [Ok(old), Ok(new)] = entries else { continue };
            let mut moves = Moves::default();
            for (old, new) in old.iter().zip(&new).filter(|(old, new)| old != new) {
                moves.add(old, new);
            }
            moves.refuse_cycles(constraint)?;
        }
        if let Some(changed_rows) = changed_rows {
            changed_rows.extend(
                old_rows.into_iter().zip(&changed).map(|(old, new)| (Some(old), Some(new.clone()))),
            );
        }
        if may_move {
            old_keys.into_iter().for_each(|key| transaction.delete(shape, key));
            let new_keys: Vec<Key> = changed.iter().map(|row| shape.key_of(row)).collect();
            let present = transaction.lock(shape, &new_keys).await.map_err(failed)?;
            let mut taken = HashSet::default();
            if let Some((key, _)) =
                new_keys.iter().zip(present).find(|(key, row)| row.is_some() || !taken.insert(*key))
            {
                return Err(constraints.table.duplicate_key(key, arguments.context.time_zone));
            }
        }
        changed.into_iter().for_each(|row| transaction.put(shape, row));
        Ok(())
    }
}
