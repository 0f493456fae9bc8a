//! The constraints that concern more than one row: `UNIQUE` and foreign keys.
//!
//! Rows that could clash lie on different workers, and no index brings them together. So a statement first writes, and
//! then a query in the same transaction looks for a violation. That query is a read like any other, which is all that
//! concurrency needs: of two transactions that would break a constraint only together, one gets `40001`.
//!
//! After a keyed statement the query is narrowed to the values that it wrote or removed. After a bulk one it covers the table.

mod search;
mod touch;

use std::collections::VecDeque;

use understudy_dialect::{Result, SqlError, SqlState, SqlText};
use understudy_transaction::LockMode;

use search::{References, first_text, run_action};
pub use touch::Touch;

use crate::catalog::{Index, Oid, Table};
use crate::context::{Bounds, Doubt, StatementContext};
use crate::syntax::{Privileges, Reaction};

/// Past this many, a transaction's deferred searches give up their bounds, so that those of one key become one.
const MOST_DEFERRED: usize = 256;

/// Before a bulk write. The search after it locks the whole table, so two that both wrote first would deadlock.
pub async fn prepare_for(context: &mut StatementContext<'_>, touch: Option<Touch>) -> Result<()> {
    match touch.filter(Touch::adds_doubt) {
        Some(touch) => context.lock_table(&touch.table, LockMode::Exclusive).await,
        None => Ok(()),
    }
}

/// Carries a statement's changes on to the rows that refer to them, and fails if any constraint is then broken.
pub async fn uphold(
    context: &mut StatementContext<'_>,
    touches: impl IntoIterator<Item = Touch>,
) -> Result<()> {
    let (mut touches, mut doubts) = (VecDeque::from_iter(touches), Vec::<(Doubt, bool)>::new());
    while let Some(touch) = touches.pop_front() {
        let table = &touch.table;
        for index in table.definition.indexes.iter().filter(|index| index.is_unique()) {
            if let Some(bounds) = touch.new_in_index(index) {
                ensure_unique(context, table, index, &bounds).await?;
            }
        }
        for key in &table.definition.foreign_keys {
            let doubt = |bounds| Doubt {
                child: table.oid,
                constraint: key.name.clone(),
                bounds,
                blames_parent: false,
            };
            doubts.extend(touch.new_references(key).map(|bounds| (doubt(bounds), key.is_deferred)));
        }
        for (child, key) in context.scope().references_to(table)? {
            let Some(bounds) = touch.lost_referents(&key) else { continue };
            let references = References { child: &child, key: &key, parent: table, bounds: &bounds };
            for (event, reaction) in touch.events(&key) {
                if reaction != Reaction::NoAction {
                    // Looking first spares the usual case, of no such rows, a write and its locks.
                    let transition = touch.transition(&key)?;
                    let search = references.affected(&transition, event, Reaction::Restrict)?;
                    let Some(values) = first_text(context, search).await? else { continue };
                    if reaction == Reaction::Restrict {
                        return Err(still_referenced(context, &references, &values));
                    }
                    touches.push_back(
                        run_action(context, references.affected(&transition, event, reaction)?).await?,
                    );
                }
                // A default may be the very key that was taken away.
                if matches!(reaction, Reaction::NoAction | Reaction::SetDefault) {
                    let (constraint, bounds) = (key.name.clone(), bounds.clone());
                    let doubt = Doubt { child: child.oid, constraint, bounds, blames_parent: true };
                    doubts.push((doubt, key.is_deferred && reaction == Reaction::NoAction));
                }
            }
        }
    }
    for (doubt, may_wait) in doubts {
        if may_wait { defer(context, doubt) } else { settle(context, &doubt).await? }
    }
    Ok(())
}

fn defer(context: &mut StatementContext<'_>, doubt: Doubt) {
    let deferred = &mut context.client.at_commit.doubts;
    deferred.push(doubt);
    if deferred.len() > MOST_DEFERRED {
        deferred.iter_mut().for_each(|doubt| doubt.bounds = Bounds::default());
        deferred
            .sort_by(|one, other| (one.child.0, &one.constraint).cmp(&(other.child.0, &other.constraint)));
        deferred.dedup();
    }
}

pub async fn settle(context: &mut StatementContext<'_>, doubt: &Doubt) -> Result<()> {
    let Some(child) = context.scope().find_oid(doubt.child)?.map(Table::new).transpose()? else {
        return Ok(());
    };
    let Some(key) = child.definition.foreign_keys.iter().find(|key| key.name == doubt.constraint) else {
        return Ok(());
    };
    let parent = context.scope().table_of(key.parent)?;
    let references = References { child: &child, key, parent: &parent, bounds: &doubt.bounds };
    let Some(values) = first_text(context, references.orphans()?).await? else { return Ok(()) };
    if doubt.blames_parent {
        return Err(still_referenced(context, &references, &values));
    }
    let (name, ours, theirs) = (&key.name, &child.name, &parent.name);
    let columns = child.definition.list(&key.columns);
    let error = SqlState::new("23503")
        .error(format!("insert or update on table \"{ours}\" violates foreign key constraint \"{name}\""))
        .with_detail(format!("Key ({columns})=({values}) is not present in table \"{theirs}\"."));
    Err(quoting(context, &child, error))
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
    quoting(context, parent, SqlState::new("23503").error(message).with_detail(detail))
}

/// Removes the detail of an error that quotes a row of `table`, unless the user may read the table.
fn quoting(context: &StatementContext<'_>, table: &Table, error: SqlError) -> SqlError {
    let scope = context.scope();
    match scope.relation_of(table.oid).and_then(|table| scope.may_use(&table, Privileges::SELECT)) {
        Ok(()) => error,
        Err(_) => SqlError { detail: None, ..error },
    }
}

/// Tests a new foreign key on every row.
pub async fn prove_reference(
    context: &mut StatementContext<'_>,
    child: Oid,
    constraint: String,
) -> Result<()> {
    settle(context, &Doubt { child, constraint, bounds: Bounds::default(), blames_parent: false }).await
}

/// Tests a new index on every row.
pub async fn prove_unique(context: &mut StatementContext<'_>, table: &Table, index: &Index) -> Result<()> {
    ensure_unique(context, table, index, &Bounds::default()).await
}

async fn ensure_unique(
    context: &mut StatementContext<'_>,
    table: &Table,
    index: &Index,
    bounds: &Bounds,
) -> Result<()> {
    let Some(values) = first_text(context, search::duplicates(table, index, bounds)?).await? else {
        return Ok(());
    };
    let keys = SqlText::default().list(table.definition.keys_of(index));
    let error = SqlState::UNIQUE_VIOLATION
        .error(format!("duplicate key value violates unique constraint \"{}\"", index.name))
        .with_detail(format!("Key ({keys})=({values}) already exists."));
    Err(quoting(context, table, error))
}
