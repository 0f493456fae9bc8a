//! `INSERT .. VALUES`, with or without `ON CONFLICT`. Locking a key also tells whether it is taken.

use std::sync::Arc;

use foldhash::HashSet;
use understudy_dialect::Result;
use understudy_query::row_ids;
use understudy_rows::{Key, Row, Value, value_at};
use understudy_transaction::Transaction;

use super::Effected;
use super::projection::Projection;
use super::rules::Rules;
use super::source::rows_of;
use super::update::Assignments;
use crate::error::{UPSERT, affected_twice, unless_too_large};
use crate::expression::{Arguments, Compiler, Formula, Inputs};
use crate::services::run_blocking;
use crate::syntax::{Action, Change, Effect, build};
use crate::targets;

#[derive(Debug)]
pub struct Insert {
    pub rules: Rules,
    /// A formula for every column, but for a hidden one, which is null here.
    pub rows: Arc<Vec<Vec<Formula>>>,
    /// Whether those call a sequence, and so may have to wait for the council.
    may_wait: bool,
    on_conflict: OnConflict,
    pub returning: Option<Projection>,
}

#[derive(Debug)]
enum OnConflict {
    Fail,
    Skip,
    /// Evaluated over the proposed row followed by the one that is there.
    Update {
        condition: Option<Formula>,
        assignments: Assignments,
    },
}

impl Insert {
    pub fn compile(compiler: &mut Compiler, change: &Change) -> Result<Option<Insert>> {
        let Action::Insert { columns, overrides, source, conflict } = &change.action else { return Ok(None) };
        let Some(written) = source.as_deref().map_or(Some(vec![&[][..]]), build::rows_of_values) else {
            return Ok(None);
        };
        let table = compiler.scope.writable_table(&change.table, change.privileges())?;
        let row = targets::RowPattern::new(&table, columns, written[0].len())?;
        targets::leave_generated(&table, row.overridden(&written).filter(|_| !overrides))?;
        let scope = compiler.scope;
        let assigned: Vec<_> = (0..table.columns.len()).map(|position| table.target(position)).collect();
        let mut compile = |cells| -> Result<Vec<Formula>> {
            row.complete(cells)?
                .zip(&assigned)
                .map(|(cell, target)| compiler.formula(cell, &[], Some(target)))
                .collect()
        };
        let rows =
            Arc::new(scope.waiting(true, || written.into_iter().map(&mut compile).collect::<Result<_>>())?);
        let may_wait = scope.notes.lock().uses_sequences;
        let both = [("excluded", &*table.columns), (&*change.alias, &*table.columns)];
        let on_conflict =
            match targets::arbitration(&mut compiler.planner, (&table, &change.alias), conflict.as_ref())? {
                None => OnConflict::Fail,
                Some(targets::Arbitration { arbiters, .. })
                    if !matches!(arbiters[..], [targets::Arbiter::PrimaryKey]) =>
                {
                    return Ok(None);
                }
                Some(targets::Arbitration { arm, .. }) => match &arm.effect {
                    Effect::Update(written) => OnConflict::Update {
                        assignments: Assignments::compile(compiler, &table, written, &both)?,
                        condition: arm
                            .condition
                            .as_ref()
                            .map(|condition| compiler.condition(condition, &both))
                            .transpose()?,
                    },
                    _ => OnConflict::Skip,
                },
            };
        let returning = Projection::compile(compiler, &change.returning, &both[1..])?;
        Ok(Some(Insert {
            rules: Rules::compile(compiler, table.clone())?,
            rows,
            may_wait,
            on_conflict,
            returning,
        }))
    }

    /// `None` if the rows that it conflicts with are too large for the keyed path.
    pub async fn run(
        &self,
        transaction: &mut Transaction,
        arguments: Arguments<'_>,
    ) -> Result<Option<Effected>> {
        let (table, shape) = (&self.rules.table, &self.rules.table.shape);
        let proposed = self.proposed(arguments).await?;
        let mut touched = table.is_linked().then(Vec::new);
        let keys: Vec<Key> = proposed.iter().map(|row| shape.key_of(row)).collect();
        let Some(present) = unless_too_large(transaction.lock(shape, &keys).await)? else { return Ok(None) };
        let (mut taken, mut count, mut shown, mut conflicts) =
            (HashSet::default(), 0, Vec::new(), Vec::new());
        for ((row, key), present) in proposed.into_iter().zip(&keys).zip(present) {
            match (&self.on_conflict, present, taken.insert(key)) {
                (_, None, true) => {
                    count += 1;
                    shown.extend(self.returning.is_some().then(|| row.clone()));
                    touched.iter_mut().for_each(|touched| touched.push((None, Some(row.clone()))));
                    transaction.put(shape, row);
                }
                (OnConflict::Fail, ..) => return Err(table.duplicate_key(key, arguments.context.time_zone)),
                (OnConflict::Skip, ..) => {}
                (OnConflict::Update { .. }, None, false) => return Err(affected_twice(UPSERT)),
                (OnConflict::Update { .. }, Some(present), _) => conflicts.push([row, present].concat()),
            }
        }
        if let OnConflict::Update { condition, assignments } = &self.on_conflict {
            let verdicts = condition.as_ref().map(|it| it.values(&conflicts, arguments)).transpose()?;
            let (mut updated, mut verdicts) = (HashSet::default(), verdicts.into_iter().flatten());
            for pair in std::mem::take(&mut conflicts) {
                // A row that has been updated may not be met again, even if `WHERE` would pass over it.
                let key = shape.key_of(&pair);
                if updated.contains(&key) {
                    return Err(affected_twice(UPSERT));
                } else if verdicts.next().is_none_or(|verdict| verdict == Value::Boolean(true)) {
                    updated.insert(key);
                    conflicts.push(pair);
                }
            }
            assignments.apply(transaction, &self.rules, &mut conflicts, touched.as_mut(), arguments).await?;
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
        Ok(Some(Effected { count, rows: rows.transpose()?, touched }))
    }

    async fn proposed(&self, arguments: Arguments<'_>) -> Result<Vec<Row>> {
        let mut rows = if self.may_wait {
            let (formulas, values, context) =
                (self.rows.clone(), arguments.values.to_vec(), arguments.context);
            run_blocking(move || rows_of(&formulas, Arguments { values: &values, context })).await?
        } else {
            rows_of(&self.rows, arguments)?
        };
        rows.iter_mut().for_each(|row| self.rules.table.round(row));
        if let Some(position) = self.rules.table.row_id() {
            let ids = row_ids(rows.len());
            for (index, row) in rows.iter_mut().enumerate() {
                row[position] = value_at(&ids, index)?;
            }
        }
        self.rules.enforce(&rows, arguments)?;
        Ok(rows)
    }
}
