//! Enforcing the constraints that span rows: `UNIQUE` and foreign keys.
//!
//! Rows that could conflict lie on different workers, and no index brings them together. So a
//! statement first writes, and then a query in the same transaction looks for a violation. That
//! query is a serializable read like any other, so nothing more is needed for concurrency: of two
//! transactions that would break a constraint only together, one gets `40001`.
//!
//! After a keyed statement the query is limited to the values that were written or removed. After a
//! bulk statement it covers the whole table. But if the statement lists its distribution values, or
//! some slices are down, it is limited to the distribution values that were written, if they are
//! few. While slices are down, a foreign key's is also limited to the references that were written.

mod referred;
mod repeatable;
mod search;
mod table_change;

use std::collections::VecDeque;
use std::sync::Arc;

use understudy_catalog::error::{UPSERT, affected_twice, failed};
use understudy_catalog::{ForeignKey, Index, Oid, Table};
use understudy_compiler::targets::Arbiter;
use understudy_parser::SqlText;
use understudy_rows::{Filter, TableShape};
use understudy_syntax::ReferentialAction;
use understudy_transaction::LockMode;
use understudy_values::{Result, SqlError, SqlState};

pub use referred::{note_referred, write_for_checks};
use search::{Cascade, Children, Progress, References, all_values, first_text, run_action};
pub use table_change::TableChange;
use table_change::{Event, MAX_VALUES, MAX_VALUES_IN_OUTAGE, Turn, can_be_bounded, useful_bound};

use super::outage::is_outage;
use crate::context::{Bounds, ForeignKeyCheck, StatementContext};

/// Beyond this many deferred checks, each is widened to its whole table, so that duplicates can be
/// merged.
const MAX_DEFERRED: usize = 256;

/// Locks the table before a bulk write that will need a check. The check locks the whole table, so
/// two statements that both wrote first would deadlock. That risk is taken if the lock would be
/// refused because some slices are down, and the check may not need those.
pub async fn lock_for_checks(
    context: &mut StatementContext<'_>,
    table_change: Option<TableChange>,
) -> Result<()> {
    match table_change {
        Some(it) if !watch_during_outage(context, &it.table) && it.needs_check() => {
            context.lock_table(&it.table, LockMode::Exclusive).await
        }
        _ => Ok(()),
    }
}

/// The same for a change that reads `reads`. If it keeps to a few distribution values, and so will
/// its checks, then only those are locked. So it needs no other slice, even one that is not yet
/// known to be down.
pub async fn lock_for_checks_within(
    context: &mut StatementContext<'_>,
    table_change: Option<TableChange>,
    reads: &[(Arc<TableShape>, Filter)],
) -> Result<()> {
    if let Some(it) = table_change.as_ref().filter(|it| it.needs_check() && !it.table.is_temporary)
        && let shape = &it.table.shape
        && let [(_, search)] = Vec::from_iter(reads.iter().filter(|it| it.0.id == shape.id))[..]
        && let Some(rows) = it.checked_rows(search)
    {
        context.transaction.watch_writes(shape.id);
        let locking = context.transaction.lock_where(shape, &rows, LockMode::Exclusive);
        return locking.await.map_err(failed);
    }
    lock_for_checks(context, table_change).await
}

/// If some slices seem to be down, has the next bulk writes to the table say where their rows are.
pub fn watch_during_outage(context: &mut StatementContext<'_>, table: &Table) -> bool {
    let is_needed = table.has_cross_row_constraints() && is_outage(context.services);
    if is_needed {
        context.transaction.watch_writes(table.shape.id);
    }
    is_needed
}

/// Runs the foreign key actions that a statement's changes call for, and fails if any constraint is
/// then violated. The checks of deferred constraints are left for the commit.
pub async fn enforce_constraints(
    context: &mut StatementContext<'_>,
    table_changes: impl IntoIterator<Item = TableChange>,
) -> Result<()> {
    let (mut table_changes, mut foreign_key_checks) =
        (VecDeque::from_iter(table_changes), Vec::<(ForeignKeyCheck, bool)>::new());
    if table_changes.len() == 1 {
        locate(context, &mut table_changes[0]).await?;
    }
    // These come first, since an action could remove a duplicate and so hide it.
    for table_change in &table_changes {
        enforce_unique(context, table_change).await?;
    }
    // A reference that is not yet checked may have been written with a parent's new key, and would
    // then pass for one that a cascade has moved there.
    let deferred = &context.client.at_commit.foreign_key_checks;
    let mut unchecked = Vec::from_iter(deferred.iter().map(|check| check.child));
    unchecked.extend(table_changes.iter().filter(|it| it.may_refer_anew()).map(|it| it.table.oid));
    let (mut moved, mut progress) = (Vec::new(), Progress::default());
    while let Some(table_change) = table_changes.pop_front() {
        let (table, mut immediate) = (&table_change.table, Vec::new());
        table_change.tell(&context.client.open_rows);
        if table_change.overwrites() {
            context.transaction.note_overwrite(table.shape.id);
        }
        for key in &table.definition.foreign_keys {
            let Some(mut bounds) = table_change.new_references(key) else { continue };
            if !table_change.written.0.is_empty()
                && !bound_references(context, table, key, &mut bounds).await?
            {
                continue;
            }
            immediate.extend((!key.is_deferred).then(|| (key, bounds.clone())));
            foreign_key_checks.push((ForeignKeyCheck::new(table, key, bounds), key.is_deferred));
        }
        // An action could remove or change a row that has no parent, and so hide it from the checks
        // at the end. So wherever PostgreSQL checks a row before some action, it is checked here.
        if !immediate.is_empty() && table_change.has_early_rows() {
            check_written(context, &table_change, &immediate, Turn::BeforeActions).await?;
        }
        for (child, key) in context.scope().references_to(table)? {
            let Some(bounds) = table_change.lost_referents(&key) else { continue };
            let references =
                References { child: &child, key: &key, parent: table, bounds: &bounds };
            let written = || match child.oid == table.oid {
                true => table_change.references_to_itself(&key),
                false => Ok(None),
            };
            for (event, reaction) in table_change.events(&key) {
                if reaction != ReferentialAction::NoAction {
                    let (transition, mut has_acted) = (table_change.transition(&key)?, false);
                    for children in references.groups(&table_change, event, &progress) {
                        let affected = |written: Option<&_>, reaction| {
                            let group = (&progress, children);
                            references.affected(&transition, written, group, event, reaction)
                        };
                        // Looking first spares the usual case, of no such rows, a write and locks.
                        let search = affected(None, ReferentialAction::Restrict)?;
                        let Some(values) = first_text(context, search).await? else { continue };
                        if children != Children::Unmoved && unchecked.contains(&child.oid) {
                            return Err(doubtful_parent(&child));
                        } else if reaction == ReferentialAction::Restrict {
                            return Err(still_referenced(context, &references, &values));
                        }
                        watch_during_outage(context, &child);
                        let action = affected(written()?.as_ref(), reaction)?;
                        let mut action = run_action(context, action).await?;
                        locate(context, &mut action).await?;
                        enforce_unique(context, &action).await?;
                        if action.moves_rows() {
                            moved.push(child.oid);
                            // The rows of changes that are still to be checked may be among them.
                            (table_changes.iter_mut().filter(|it| it.table.oid == child.oid))
                                .for_each(|it| it.written = Bounds::default());
                        }
                        table_changes.push_back(action);
                        has_acted = true;
                    }
                    if !has_acted {
                        continue;
                    } else if (event, reaction) == (Event::Update, ReferentialAction::Cascade) {
                        let (child, key, parent) = (child.oid, key.clone(), table.clone());
                        progress.cascades.push(Cascade { child, key, parent, transition });
                    }
                }
                let may_wait = match reaction {
                    ReferentialAction::NoAction => key.is_deferred,
                    // A default may be the very key that was taken away. As in PostgreSQL, that is
                    // an error at once. Any other default is a new reference, with its own check.
                    ReferentialAction::SetDefault if key.is_deferred => {
                        let transition = table_change.transition(&key)?;
                        let search = references.affected(
                            &transition,
                            written()?.as_ref(),
                            (&progress, Children::Unmoved),
                            event,
                            ReferentialAction::Restrict,
                        )?;
                        first_text(context, search).await?.is_none()
                    }
                    ReferentialAction::SetDefault => false,
                    _ => continue,
                };
                let check = ForeignKeyCheck::new(&child, &key, bounds.clone());
                foreign_key_checks
                    .push((ForeignKeyCheck { parent_changed: true, ..check }, may_wait));
            }
        }
        if !immediate.is_empty() && any_calls_for_action(context, &table_changes)? {
            check_written(context, &table_change, &immediate, Turn::AfterActions).await?;
        }
        progress.assigned.extend(table_change.assigned.iter().map(|&column| (table.oid, column)));
    }
    for (mut check, may_wait) in foreign_key_checks {
        if moved.contains(&check.child) {
            // An action may have given the rows in question other keys.
            check.bounds.0.retain(|bound| check.columns.contains(&bound.column));
        }
        if may_wait { defer(context, check) } else { check_foreign_key(context, &check).await? }
    }
    Ok(())
}

fn doubtful_parent(child: &Table) -> SqlError {
    SqlError::unsupported(format!(
        "following two foreign keys that share a column, beside new references in table \"{}\",",
        child.name
    ))
    .with_hint("Change the shared column in a statement of its own.")
}

fn any_calls_for_action(
    context: &StatementContext<'_>,
    changes: &VecDeque<TableChange>,
) -> Result<bool> {
    for change in changes {
        let keys = context.scope().references_to(&change.table)?;
        if keys.iter().any(|(_, key)| change.calls_for_action(key)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails if a row is still as the change wrote it, and has no parent under one of `keys`.
async fn check_written(
    context: &mut StatementContext<'_>,
    change: &TableChange,
    keys: &[(&ForeignKey, Bounds)],
    turn: Turn,
) -> Result<()> {
    for (key, bounds) in keys {
        let Some(written) = change.written_references(key, turn)? else { continue };
        let parent = &context.scope().table_of(key.parent)?;
        let references = References { child: &change.table, key, parent, bounds };
        if let Some(values) = first_text(context, references.orphans(Some(&written))?).await? {
            return Err(not_present(context, &references, &values));
        }
    }
    Ok(())
}

/// Adds where the rows of a bulk change are, if it was watched. Only the last change can have been.
pub async fn locate(context: &mut StatementContext<'_>, change: &mut TableChange) -> Result<()> {
    let table = &change.table;
    if change.is_bulk() && context.transaction.watches_writes(table.shape.id) {
        context.next_statement().await?;
        let bound = |(at, values): (usize, _)| {
            useful_bound(
                table.definition.columns[at].id,
                table.columns[at].sql_type,
                values,
                MAX_VALUES_IN_OUTAGE,
            )
        };
        let listed = context.transaction.take_written_values(&table.shape);
        change.written = Bounds(listed.into_iter().filter_map(bound).collect());
    }
    Ok(())
}

/// Adds the values that the rows within `bounds` refer to, so that only those are read of the
/// parent. Gives false if they refer to none.
async fn bound_references(
    context: &mut StatementContext<'_>,
    table: &Table,
    key: &ForeignKey,
    bounds: &mut Bounds,
) -> Result<bool> {
    let most = if is_outage(context.services) { MAX_VALUES_IN_OUTAGE } else { MAX_VALUES };
    for &column in &key.columns {
        let sql_type = table.columns[table.definition.position_of(column)].sql_type;
        if can_be_bounded(sql_type) && bounds.0.iter().all(|bound| bound.column != column) {
            let values =
                all_values(context, search::distinct(table, column, bounds, most)?).await?;
            if values.is_empty() {
                return Ok(false);
            }
            bounds.0.extend(useful_bound(column, sql_type, values, most));
        }
    }
    Ok(true)
}

/// Fails if the change has given two rows the same value under a unique index.
pub async fn enforce_unique(
    context: &mut StatementContext<'_>,
    table_change: &TableChange,
) -> Result<()> {
    let table = &table_change.table;
    for index in table.definition.indexes.iter().filter(|index| index.is_unique()) {
        if let Some(bounds) = table_change.new_in_index(index) {
            ensure_unique(context, table, index, &bounds).await?;
        }
    }
    Ok(())
}

/// Fails if an upsert has inserted a row that conflicts, under one of these of its arbiters, with
/// one from an earlier part of its statement. The slices themselves watch the primary key.
pub async fn refuse_own_conflicts(
    context: &mut StatementContext<'_>,
    upsert: &TableChange,
    arbiters: &[Arbiter],
) -> Result<()> {
    for arbiter in arbiters {
        if let Arbiter::Index(index) = arbiter
            && let Some(bounds) = upsert.new_in_index(index)
        {
            match ensure_unique(context, &upsert.table, index, &bounds).await {
                Err(error) if error.state == SqlState::UNIQUE_VIOLATION => {
                    return Err(affected_twice(UPSERT));
                }
                other => other?,
            }
        }
    }
    Ok(())
}

fn defer(context: &mut StatementContext<'_>, check: ForeignKeyCheck) {
    let deferred = &mut context.client.at_commit.foreign_key_checks;
    deferred.push(check);
    if deferred.len() > MAX_DEFERRED {
        for mut check in std::mem::take(deferred) {
            check.bounds = Bounds::default();
            if !deferred.contains(&check) {
                deferred.push(check);
            }
        }
    }
}

pub async fn check_foreign_key(
    context: &mut StatementContext<'_>,
    check: &ForeignKeyCheck,
) -> Result<()> {
    let Some(child) = context.scope().find_oid(check.child)?.map(Table::new).transpose()? else {
        return Ok(());
    };
    let Some(key) = child.definition.foreign_keys.iter().find(|key| check.is_of(key)) else {
        return Ok(());
    };
    let parent = context.scope().table_of(key.parent)?;
    let bounds = if child.shape.id == check.rows { &check.bounds } else { &Bounds::default() };
    let references = References { child: &child, key, parent: &parent, bounds };
    let Some(values) = first_text(context, references.orphans(None)?).await? else { return Ok(()) };
    let error = if check.parent_changed { still_referenced } else { not_present };
    Err(error(context, &references, &values))
}

fn not_present(
    context: &StatementContext<'_>,
    References { child, key, parent, .. }: &References,
    values: &str,
) -> SqlError {
    let (name, ours, theirs) = (&key.name, &child.name, &parent.name);
    let columns = child.definition.list(&key.columns);
    let error = SqlState::new("23503")
        .error(format!(
            "insert or update on table \"{ours}\" violates foreign key constraint \"{name}\""
        ))
        .with_detail(format!("Key ({columns})=({values}) is not present in table \"{theirs}\"."));
    redact_detail(context, child, error)
}

fn still_referenced(
    context: &StatementContext<'_>,
    References { child, key, parent, .. }: &References,
    values: &str,
) -> SqlError {
    let (name, ours, theirs) = (&key.name, &child.name, &parent.name);
    let columns = parent.definition.list(&key.referenced);
    let message = format!(
        "update or delete on table \"{theirs}\" violates foreign key constraint \"{name}\" \
         on table \"{ours}\""
    );
    let detail = format!("Key ({columns})=({values}) is still referenced from table \"{ours}\".");
    redact_detail(context, parent, SqlState::new("23503").error(message).with_detail(detail))
}

/// Removes from an error what may quote a row of `table`, unless the user may read the table.
fn redact_detail(context: &StatementContext<'_>, table: &Table, error: SqlError) -> SqlError {
    match context.scope().sees_all_of(table.oid) {
        true => error,
        // A cast or a function names the value that it fails on in the message itself.
        false if error.state.code().starts_with("22") => error.state.error(format!(
            "a value of table \"{}\" is invalid, and is not shown to this user",
            table.name
        )),
        false => SqlError { detail: None, ..error },
    }
}

/// Tests a new foreign key on every row.
pub async fn validate_foreign_key(
    context: &mut StatementContext<'_>,
    child: Oid,
    constraint: String,
) -> Result<()> {
    let child = context.scope().table_of(child)?;
    for key in child.definition.foreign_keys.iter().filter(|key| key.name == constraint) {
        check_foreign_key(context, &ForeignKeyCheck::new(&child, key, Bounds::default())).await?;
    }
    Ok(())
}

/// Tests a new index on every row. A view that has not been filled has none, and cannot be read.
pub async fn validate_unique_index(
    context: &mut StatementContext<'_>,
    table: &Table,
    index: &Index,
) -> Result<()> {
    if !table.definition.is_populated {
        return Ok(());
    }
    ensure_unique(context, table, index, &Bounds::default()).await
}

async fn ensure_unique(
    context: &mut StatementContext<'_>,
    table: &Table,
    index: &Index,
    bounds: &Bounds,
) -> Result<()> {
    let found = first_text(context, search::duplicates(table, index, bounds)?).await;
    let Some(values) = found.map_err(|error| redact_detail(context, table, error))? else {
        return Ok(());
    };
    let keys = SqlText::default().list(table.definition.keys_of(index));
    let error = SqlState::UNIQUE_VIOLATION
        .error(format!("duplicate key value violates unique constraint \"{}\"", index.name))
        .with_detail(format!("Key ({keys})=({values}) already exists."));
    Err(redact_detail(context, table, error))
}
