//! Putting every table back to the rows that it had at one timestamp, after a salvage.
//!
//! The rows are those that `AS OF` shows, so definitions stay as they are today. A table that has
//! the same key as then gets only the differences: the rows that it did not have are deleted, and
//! then those that it lacks are inserted. Any other gets a new stored table, as from `TRUNCATE`.
//!
//! Nothing is inferred from what is left of a table. No action of a foreign key is taken, and no
//! policy hides a row. The constraints are checked once all tables are back, since they may be
//! younger than the rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::{NullEquality, ScalarValue};
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder, lit};
use understudy_binder::explicit_cast;
use understudy_catalog::error::failed;
use understudy_catalog::sequences::COUNTERS;
use understudy_catalog::{self as catalog, AddedWith, Conversion, Oid, Relation, Table};
use understudy_compiler::bulk::{BulkWrite, Lowered, project};
use understudy_compiler::expression::Compiler;
use understudy_compiler::scope::Scope;
use understudy_council::{CouncilError, Past, PastTable};
use understudy_placement::Timestamp;
use understudy_rows::Filter;
use understudy_syntax::Privileges;
use understudy_transaction::{Audience, CatalogEntry, LockMode};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::create::fill_in_scope;
use super::new_table_id;
use crate::context::StatementContext;
use crate::statements::bulk::run_bulk_write;
use crate::statements::{validate_foreign_key, validate_unique_index};

/// What a rewind has to do. Making it reads no row, so it needs no worker.
pub struct RewindPlan {
    steps: Vec<Step>,
    /// What the entries that have changed since then held, as far as that is known.
    former_entries: BTreeMap<String, Option<CatalogEntry>>,
    knows_all_changes: bool,
}

/// A table of that time, and what it is now unless it has been dropped.
type Fate = (Arc<Table>, Option<Arc<Table>>);

/// A table whose rows may have changed.
#[derive(Clone)]
struct Step {
    relation: Relation,
    table: Arc<Table>,
    /// `None` if it had yet to be made, or to be populated.
    source: Option<Source>,
}

/// Where a table's rows were. Positions are those of today's columns.
#[derive(Clone)]
struct Source {
    former: Arc<Table>,
    at: Timestamp,
    without: Vec<Timestamp>,
    /// The columns that have been added since with values that differ from row to row. They get
    /// their defaults, as if they were added now.
    drawn: Vec<usize>,
    /// The same, but the table's owner may not run the default, so they are left null.
    nulled: Vec<usize>,
    /// Whether a row can be found in both by its key.
    has_same_key: bool,
}

fn name_of(schema: &str, name: &str) -> String {
    format!("{schema}.{name}").escape_debug().to_string()
}

fn with_rows(relation: &Relation) -> bool {
    relation.table().is_some() && !relation.is_temporary() && !relation.is_incremental()
}

fn dropped_columns<'t>(then: &'t Table, now: &'t Table) -> impl Iterator<Item = &'t str> {
    let shown = then.definition.columns.iter().filter(|it| !it.is_hidden());
    let dropped = shown.filter(|it| now.definition.columns.iter().all(|kept| kept.id != it.id));
    dropped.map(|it| it.name.as_str())
}

/// Locks every table, so that no commit comes between the rows that a rewind sees and its own.
pub async fn lock_all_tables(context: &mut StatementContext<'_>) -> Result<()> {
    let catalog = context.transaction.catalog().clone();
    catalog.note_listing("relation/");
    let mut reads = Vec::new();
    for relation in catalog::relations(&catalog)?.into_iter().filter(with_rows) {
        catalog.rely_on(&catalog::relation_key(relation.oid));
        let table = Table::new(relation)?;
        context.lock_table(&table, LockMode::Exclusive).await?;
        reads.push((table.shape.clone(), Filter::default()));
    }
    context.next_statement().await?;
    // A lock alone would let a later fill be backdated to before the rewind.
    context.transaction.view(&reads).await.map(drop).map_err(failed)
}

impl RewindPlan {
    /// Fails if some table's rows at `to` cannot be had. `past` has the changes after `to`.
    pub async fn of(context: &StatementContext<'_>, past: &Past, to: Timestamp) -> Result<Self> {
        let (former_entries, knows_all_changes) = (past.former_entries(), past.known_from <= to);
        let mut plan = RewindPlan { steps: Vec::new(), former_entries, knows_all_changes };
        for relation in catalog::relations(context.transaction.catalog())? {
            if with_rows(&relation) {
                let table = Table::new(relation.clone())?;
                let is_written = past.last_commit(table.shape.id) > to;
                let step = plan.step_for(context, relation, table.clone(), is_written, to).await;
                plan.steps.extend(step.map_err(|error| concerning(&table, error))?);
            }
        }
        plan.refuse_to_lose_successors(context).map(|()| plan)
    }

    /// Of the tables whose definitions have changed.
    fn fates(&self, context: &StatementContext<'_>) -> Result<Vec<Fate>> {
        let (scope, mut fates) = (context.scope(), Vec::new());
        for (key, entry) in &self.former_entries {
            let (Some(oid), Some(entry)) = (catalog::oid_in_key(key), entry) else { continue };
            let former: Relation = catalog::decode(&entry.value)?;
            if with_rows(&former) {
                let now = scope.find_oid(oid)?.filter(with_rows).map(Table::new).transpose()?;
                fates.push((Table::new(former)?, now));
            }
        }
        Ok(fates)
    }

    /// A table or a column is often changed by copying it, dropping it and giving the copy its
    /// name. The copy is then the only place where the older values are left.
    fn refuse_to_lose_successors(&self, context: &StatementContext<'_>) -> Result<()> {
        let mut successors = Vec::new();
        for (then, now) in self.fates(context)? {
            // A materialized view can be refreshed.
            for Step { table, source, .. } in
                self.steps.iter().filter(|it| it.table.definition.query.is_none())
            {
                let name = || name_of(&table.schema, &table.name);
                let has_name = table.schema == then.schema && table.name == then.name;
                if now.is_none() && source.is_none() && has_name {
                    successors.push(name());
                } else if table.oid == then.oid {
                    let is_taken = |it: &&str| table.columns.iter().any(|own| own.name == **it);
                    let taken = dropped_columns(&then, table).filter(is_taken);
                    successors.extend(taken.map(|it| format!("{}.{}", name(), it.escape_debug())));
                }
            }
        }
        if successors.is_empty() {
            return Ok(());
        }
        Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error(format!(
            "these have taken the names of tables or columns that were dropped since that time, \
             and would lose all their values: {}. After a plain salvage, export what you need of \
             them, rename or drop them, and then rewind",
            successors.join(", ")
        )))
    }

    async fn step_for(
        &self,
        context: &StatementContext<'_>,
        relation: Relation,
        table: Arc<Table>,
        is_written: bool,
        to: Timestamp,
    ) -> Result<Option<Step>> {
        let key = catalog::relation_key(table.oid);
        let is_filled_view = table.definition.query.is_some() && table.definition.is_populated;
        let is_same = |entry: &CatalogEntry| !is_written && entry.table == Some(table.shape.id);
        match self.former_entries.get(&key) {
            Some(None) => {
                let step = Step { relation, table, source: None };
                return Ok((is_written || is_filled_view).then_some(step));
            }
            None if self.knows_all_changes && !is_written => return Ok(None),
            _ => {}
        }
        let seen_at = context.transaction.catalog().snapshot();
        let past = context.services.council().table_entry_at(key, to, seen_at).await;
        let PastTable { entry, at, without, .. } = past.map_err(|error| match error {
            CouncilError::HistoryCut { .. } | CouncilError::SnapshotTooOld { .. } => {
                SqlState::SNAPSHOT_TOO_OLD.error("its history no longer reaches that time")
            }
            error => failed(error),
        })?;
        if entry.as_ref().is_some_and(is_same) {
            return Ok(None);
        }
        let former = entry.map(|it| Table::new(catalog::decode(&it.value)?)).transpose()?;
        let Some(former) = former.filter(|it| it.definition.is_populated) else {
            return Ok(Some(Step { relation, table, source: None }));
        };
        let (scope, own) = (context.scope().as_owner_of(&relation)?, table.clone());
        let find = move || Source::of(&scope, &own, former, at, without);
        let source = Some(context.services.on_planning_thread(find).await?);
        Ok(Some(Step { relation, table, source }))
    }

    /// A sentence for each kind of thing that it changes, or cannot put back.
    pub fn describe(&self, context: &StatementContext<'_>) -> Result<Vec<String>> {
        let mut lists: [Vec<String>; 8] = Default::default();
        let [changed, made, drawn, nulled, dropped, altered, renamed, sequences] = &mut lists;
        for Step { table, source, .. } in &self.steps {
            let name = name_of(&table.schema, &table.name);
            let Some(source) = source else {
                made.push(name);
                continue;
            };
            let column = |&at: &usize| format!("{name}.{}", table.columns[at].name.escape_debug());
            drawn.extend(source.drawn.iter().filter(|&&at| !table.columns[at].hidden).map(column));
            nulled.extend(source.nulled.iter().map(column));
            changed.push(name);
        }
        for (then, now) in self.fates(context)? {
            let name = name_of(&then.schema, &then.name);
            let Some(now) = now else {
                dropped.push(name);
                continue;
            };
            let column = |it: &str| format!("{name}.{}", it.escape_debug());
            altered.extend(dropped_columns(&then, &now).map(column));
            let new = name_of(&now.schema, &now.name);
            renamed.extend((new != name).then(|| format!("{name} to {new}")));
        }
        let catalog = context.transaction.catalog();
        for relation in catalog::sequences(catalog)? {
            let Some(counter) = relation.sequence().map(|it| it.counter) else { continue };
            let former = |key: String| self.former_entries.get(&key).and_then(Option::as_ref);
            let then = former(catalog::relation_key(relation.oid));
            let then = then.map(|it| catalog::decode::<Relation>(&it.value)).transpose()?;
            if former(format!("{COUNTERS}{}", counter.0)).is_some()
                || then.is_some_and(|it| it.sequence().is_some_and(|it| it.counter != counter))
            {
                sequences.push(name_of(&relation.schema, &relation.name));
            }
        }
        let copies = "Whatever was copied from those that were dropped is LOST too. To keep it, \
                      export it between a plain salvage and the rewind.";
        let copies = (!dropped.is_empty() || !altered.is_empty()).then(|| copies.to_owned());
        let headings = [
            "These tables get back the rows of that time",
            "These tables have been made or populated since, and are EMPTIED",
            "These columns have been added since, and get new values from their defaults",
            "These columns have been added since with defaults that their owners may not run, and \
             are left null",
            "These tables have been dropped since, and STAY DROPPED",
            "These columns have been dropped since, and STAY DROPPED",
            "These tables have been renamed since, and keep their new names",
            "These sequences have been set or restarted since, and may give numbers that rows have",
        ];
        let listed = headings.into_iter().zip(lists).filter(|(_, names)| !names.is_empty());
        let unknown = "It is no longer known what has been made or dropped since.".to_owned();
        let sentences = listed.map(|(heading, names)| format!("{heading}: {}.", names.join(", ")));
        Ok(sentences.chain(copies).chain((!self.knows_all_changes).then_some(unknown)).collect())
    }

    /// The transaction must have [locked the tables](lock_all_tables) before the plan was made.
    /// Gives a sentence for each table that it has changed.
    pub async fn run(&self, context: &mut StatementContext<'_>) -> Result<Vec<String>> {
        let (mut report, mut changed) = (Vec::new(), Vec::new());
        for step in &self.steps {
            let outcome = match &step.source {
                Some(source) if source.has_same_key && step.table.definition.query.is_none() => {
                    step.write_differences(context, source).await
                }
                _ => self.replace(context, step).await.map(Some),
            };
            if let Some(what) = outcome.map_err(|error| concerning(&step.table, error))? {
                report.push(format!("{} {what}.", name_of(&step.table.schema, &step.table.name)));
                changed.push(step.table.oid);
            }
        }
        context.next_statement().await?;
        check_constraints(context, &changed).await.map(|()| report)
    }

    async fn replace(&self, context: &mut StatementContext<'_>, step: &Step) -> Result<String> {
        let mut relation = step.relation.clone();
        let table = relation.table_mut()?;
        table.id = new_table_id(context, &step.table.schema).await?;
        table.is_populated = table.query.is_none() || step.source.is_some();
        if table.query.is_some() {
            let key = catalog::refreshed_key(relation.oid);
            let time = self.former_entries.get(&key).filter(|_| self.knows_all_changes);
            context.transaction.change_catalog_for(Audience::Users, key, time.cloned().flatten());
        }
        catalog::store(context.transaction, &relation);
        let Some(source) = &step.source else { return Ok("has been emptied".to_owned()) };
        let step = Step { table: Table::new(relation)?, ..step.clone() };
        let rows = step.insert(context, source, false).await?;
        Ok(format!("has been filled anew with {rows} rows"))
    }
}

fn concerning(table: &Table, mut error: SqlError) -> SqlError {
    let name = name_of(&table.schema, &table.name);
    error.message = format!("{name} cannot be put back: {}", error.message.escape_debug());
    error
}

async fn check_constraints(context: &mut StatementContext<'_>, changed: &[Oid]) -> Result<()> {
    for relation in catalog::relations(context.transaction.catalog())?.into_iter().filter(with_rows)
    {
        let table = Table::new(relation)?;
        let (definition, is_changed) = (&table.definition, changed.contains(&table.oid));
        let checking = async {
            for index in definition.indexes.iter().filter(|it| is_changed && it.is_unique()) {
                validate_unique_index(context, &table, index).await?;
            }
            for key in &definition.foreign_keys {
                if is_changed || changed.contains(&key.parent) {
                    validate_foreign_key(context, table.oid, key.name.clone()).await?;
                }
            }
            Ok(())
        };
        checking.await.map_err(|error| concerning(&table, error))?;
    }
    Ok(())
}

/// A sequence's privileges are otherwise checked only as it is drawn from.
fn may_run_default(scope: &Scope, table: &Table, position: usize) -> Result<()> {
    let Some(text) = &table.definition.columns[position].default else { return Ok(()) };
    let (default, target) = (table.default_of(position)?, table.target(position));
    Compiler::new(scope, &[]).binder.expression(&default, &[], Some(&target))?;
    let may_draw = |oid: Oid| scope.usable_sequence(&oid.0.to_string(), Privileges::INSERT);
    catalog::sequences_called(text).try_for_each(|oid| may_draw(oid).map(drop))
}

impl Source {
    /// `scope` is that of the table's owner.
    fn of(
        scope: &Scope,
        table: &Table,
        former: Arc<Table>,
        at: Timestamp,
        without: Vec<Timestamp>,
    ) -> Result<Source> {
        let conversions = Conversion::after(scope, table.oid, at)?;
        let (mut drawn, mut nulled) = (Vec::new(), Vec::new());
        for (position, column) in table.definition.columns.iter().enumerate() {
            let is_new = former.definition.columns.iter().all(|it| it.id != column.id);
            let is_unknown = matches!(table.definition.first_value_of(column), AddedWith::Unknown);
            let mut outputs = conversions.iter().flat_map(|it| &it.outputs);
            if is_new && (is_unknown || column.is_hidden()) {
                match may_run_default(scope, table, position) {
                    Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => {
                        nulled.push((!column.not_null).then_some(position).ok_or(error)?)
                    }
                    allowed => drawn.push(allowed.map(|()| position)?),
                }
            } else if outputs.any(|(it, using)| it.id == column.id && using.is_none()) {
                let message = format!("the change of type of {} cannot be repeated", column.name);
                return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error(message));
            }
        }
        // With a new value in every row, the differences would be the whole table twice.
        let has_same_key =
            drawn.is_empty() && nulled.is_empty() && table.had_same_key(&former, &conversions);
        Ok(Source { former, at, without, drawn, nulled, has_same_key })
    }

    fn rows(&self, scope: &Scope, table: &Table) -> Result<LogicalPlan> {
        scope.past_rows(table, &self.former, self.at, &self.without)
    }
}

impl Step {
    /// Gives `None` if there are no differences.
    async fn write_differences(
        &self,
        context: &mut StatementContext<'_>,
        source: &Source,
    ) -> Result<Option<String>> {
        let (scope, table, past) = (context.scope(), self.table.clone(), source.clone());
        let deleting = context.services.on_planning_thread(move || {
            let (present, all) = (table.scan("present")?, Vec::from_iter(0..table.columns.len()));
            let rows = unmatched(&scope, &table, present, past.rows(&scope, &table)?, &all)?;
            BulkWrite::new(scope.services.engine().state(), Lowered::deleting(table, rows)?)
        });
        let deleted = run_bulk_write(context, &deleting.await?, false).await?.count;
        let inserted = self.insert(context, source, true).await?;
        Ok((deleted + inserted > 0)
            .then(|| format!("has had {deleted} rows taken out, and {inserted} put back")))
    }

    /// Inserts the rows of `source`, or only those whose keys the table `lacks`.
    async fn insert(
        &self,
        context: &mut StatementContext<'_>,
        source: &Source,
        lacks: bool,
    ) -> Result<u64> {
        context.next_statement().await?;
        let given = (0..self.table.columns.len()).filter(|at| !source.drawn.contains(at));
        let given = Vec::from_iter(given);
        let (scope, table, past, wanted) =
            (context.scope(), self.table.clone(), source.clone(), given.clone());
        let rows = context.services.on_planning_thread(move || {
            let mut rows = past.rows(&scope, &table)?;
            if lacks {
                rows = unmatched(&scope, &table, rows, table.scan("present")?, &table.shape.key)?;
            }
            let columns = rows.schema().columns();
            let value = |&at: &usize| match past.nulled.contains(&at) {
                true => Ok(lit(ScalarValue::try_from(rows.schema().field(at).data_type())?)),
                false => Ok(Expr::Column(columns[at].clone())),
            };
            let values = wanted.iter().map(value).collect::<Result<_>>()?;
            project(rows, values)
        });
        // The owner wrote the defaults and the checks that this evaluates.
        let (rows, scope) = (rows.await?, context.scope().as_owner_of(&self.relation)?);
        fill_in_scope(scope, context, self.table.clone(), Some(given), rows).await
    }
}

/// Those of `rows` that no row of `others` is the same as in the `compared` columns. Both have the
/// table's columns.
fn unmatched(
    scope: &Scope,
    table: &Table,
    rows: LogicalPlan,
    others: LogicalPlan,
    compared: &[usize],
) -> Result<LogicalPlan> {
    let width = table.columns.len();
    let with_identity = |rows: LogicalPlan, alias: &str| {
        let mut values = Vec::from_iter(rows.schema().columns().into_iter().map(Expr::Column));
        for &at in compared {
            let (value, sql_type) = (values[at].clone(), table.columns[at].sql_type);
            // Not every type has an equality, and equal values need not be the same.
            values.push(match sql_type.can_be_key() && !sql_type.is_float() {
                true => value,
                false => explicit_cast(value, sql_type, SqlType::Text, scope.context)?,
            });
        }
        Ok::<_, SqlError>(LogicalPlanBuilder::new(project(rows, values)?).alias(alias)?)
    };
    let (rows, others) = (with_identity(rows, "kept")?, with_identity(others, "other")?);
    let identity = |rows: &LogicalPlanBuilder| rows.schema().columns().split_off(width);
    let (keys, nulls) = ((identity(&rows), identity(&others)), NullEquality::NullEqualsNull);
    let kept = rows.join_detailed(others.build()?, JoinType::LeftAnti, keys, None, nulls)?;
    Ok(kept.select(0..width)?.build()?)
}
