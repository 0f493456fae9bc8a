//! A `MERGE` whose source is a `VALUES` list or `unnest`, joined on the whole key.
//!
//! One call locks the keys, present or absent, and so sorts the source's rows into matched and
//! unmatched. The unusual cases are left to the bulk path: two rows of the source with one key, and
//! an insert under another key than the one that was looked for.

use foldhash::HashSet;
use understudy_catalog::error::{failed, unless_too_large};
use understudy_rows::{Row, Value};
use understudy_syntax::{Action, Change, Effect};
use understudy_transaction::Transaction;
use understudy_values::Result;

use super::KeyedResult;
use super::lookup::{Lookup, Wanted};
use super::row_constraints::RowConstraints;
use super::source::{Source, rows_from};
use super::update::Assignments;
use crate::expression::{Arguments, CompiledExpression, Compiler};
use crate::targets;

#[derive(Debug)]
pub struct Merge {
    pub lookup: Lookup,
    constraints: RowConstraints,
    arms: Vec<Arm>,
}

/// A matched arm is evaluated over the source's row followed by the table's, and any other over
/// the source's alone.
#[derive(Debug)]
struct Arm {
    is_matched: bool,
    condition: Option<CompiledExpression>,
    effect: CompiledEffect,
}

#[derive(Debug)]
enum CompiledEffect {
    /// An expression for every column.
    Insert(Vec<CompiledExpression>),
    Update(Assignments),
    Delete,
    Nothing,
}

impl Merge {
    pub fn compile(compiler: &mut Compiler, change: &Change) -> Result<Option<Merge>> {
        let Action::Merge { source, on, arms: written } = &change.action else { return Ok(None) };
        let table = compiler.scope.writable_table(&change.table, change.privileges())?;
        let source = Source::compile(compiler, source)?
            .filter(|it| it.is_named() && it.name != change.alias);
        if source.is_none() || !change.returning.is_empty() {
            return Ok(None);
        }
        let lookup = Lookup::compile(compiler, (table.clone(), &change.alias), source, Some(on))?;
        let Some(lookup) = lookup.filter(Lookup::depends_only_on_keys) else { return Ok(None) };
        let (both, mut arms) = (lookup.tables(), Vec::new());
        for arm in written {
            let tables = if arm.matched { &both[..] } else { &both[..1] };
            let effect = match &arm.effect {
                Effect::Insert { columns, values } => {
                    let row = targets::RowPattern::new(&table, columns, values.len())?;
                    targets::leave_generated(&table, row.overridden(&[values]))?;
                    let cell = |(at, cell)| compiler.compile(cell, tables, Some(&table.target(at)));
                    let cells = row.complete(values)?.enumerate().map(cell);
                    CompiledEffect::Insert(cells.collect::<Result<_>>()?)
                }
                Effect::Update(written) => {
                    match Assignments::compile(compiler, &table, written, tables)? {
                        moving if moving.may_move(&table.shape) => return Ok(None),
                        assignments => CompiledEffect::Update(assignments),
                    }
                }
                Effect::Delete => CompiledEffect::Delete,
                Effect::Nothing => CompiledEffect::Nothing,
            };
            let condition = arm.condition.as_ref().map(|it| compiler.condition(it, tables));
            arms.push(Arm { is_matched: arm.matched, condition: condition.transpose()?, effect });
        }
        let constraints = RowConstraints::compile(compiler, table)?;
        Ok(Some(Merge { lookup, constraints, arms }))
    }

    pub async fn run(
        &self,
        transaction: &mut Transaction,
        arguments: Arguments<'_>,
    ) -> Result<Option<KeyedResult>> {
        let (table, offset) = (&self.lookup.table, self.lookup.offset());
        let wanted = self.lookup.wanted(arguments)?.filter(has_one_key_for_each_row);
        let Some(Wanted { sources, keys, .. }) = wanted else { return Ok(None) };
        let Some(found) = unless_too_large(transaction.lock(&table.shape, &keys).await)? else {
            return Ok(None);
        };
        let (mut matched, mut unmatched, mut vacant) = (Vec::new(), Vec::new(), HashSet::default());
        for ((source, key), present) in sources.into_iter().zip(&keys).zip(found) {
            match present {
                Some(present) => matched.push([source, present].concat()),
                None => {
                    unmatched.push(source);
                    vacant.insert(key.clone());
                }
            }
        }

        // Nothing is changed until it is certain that this path will not give up.
        let (mut inserted, mut deleted, mut updated) = (Vec::new(), Vec::new(), Vec::new());
        for arm in &self.arms {
            let rows =
                arm.take(if arm.is_matched { &mut matched } else { &mut unmatched }, arguments)?;
            match &arm.effect {
                CompiledEffect::Insert(cells) => {
                    inserted.extend(rows_from(cells, &rows, arguments)?)
                }
                CompiledEffect::Update(assignments) => updated.push((assignments, rows)),
                CompiledEffect::Delete => {
                    deleted.extend(rows.iter().map(|it| it[offset..].to_vec()))
                }
                CompiledEffect::Nothing => {}
            }
        }
        inserted.iter_mut().for_each(|row| table.round(row));
        if !inserted.iter().all(|row| vacant.remove(&table.shape.key_of(row))) {
            return Ok(None);
        }
        self.constraints.enforce(&inserted, arguments)?;
        transaction.require_storable(&table.shape, &inserted).map_err(failed)?;

        let mut count = inserted.len() + deleted.len();
        let mut changed_rows = arguments.lists_changes_of(table).then(|| {
            let deleted = deleted.iter().map(|row| (Some(row.clone()), None));
            deleted.chain(inserted.iter().map(|row| (None, Some(row.clone())))).collect()
        });
        for (assignments, mut rows) in updated {
            let changed_rows = changed_rows.as_mut();
            assignments
                .apply(transaction, &self.constraints, &mut rows, changed_rows, arguments)
                .await?;
            count += rows.len();
        }
        deleted.iter().for_each(|row| transaction.delete(&table.shape, table.shape.key_of(row)));
        inserted.into_iter().for_each(|row| transaction.put(&table.shape, row));
        let changed_rows = super::in_order_of(&keys, table, changed_rows);
        Ok(Some(KeyedResult { count: count as u64, rows: None, changed_rows }))
    }
}

impl Arm {
    /// Removes and gives the rows that satisfy its condition, so that no later arm sees them.
    fn take(&self, rows: &mut Vec<Row>, arguments: Arguments) -> Result<Vec<Row>> {
        let Some(condition) = &self.condition else { return Ok(std::mem::take(rows)) };
        let mut outcomes = condition.values(rows, arguments)?.into_iter();
        Ok(rows.extract_if(.., |_| outcomes.next() == Some(Value::Boolean(true))).collect())
    }
}

/// Whether the keys are distinct, and correspond to the source's rows in order.
fn has_one_key_for_each_row(Wanted { sources, origins, keys }: &Wanted) -> bool {
    origins.iter().copied().eq(0..sources.len()) && HashSet::from_iter(keys).len() == keys.len()
}
