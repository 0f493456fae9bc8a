//! `DROP` and `TRUNCATE`. Neither touches a row: workers let a table's rows go once no snapshot can
//! see an entry that owns them.

use std::time::Duration;

use foldhash::HashSet;
use understudy_catalog::access::{
    Object, Rights, RoleId, RowSecurity, keep_last_rule, keep_last_rules,
};
use understudy_catalog::error::failed;
use understudy_catalog::{
    self as catalog, BUILT_IN_SCHEMAS, FunctionReads, Oid, Relation, Table, ViewOptions,
};
use understudy_compiler::services::Services;
use understudy_syntax::{Kind, Name, Privileges};
use understudy_transaction::{LockMode, Transaction};
use understudy_values::{Result, SqlError, SqlState};

use super::indexes::{drop_index, drop_reference};
use super::new_table_id;
use super::policies::release_from_policies;
use super::sequences::{drop_defaults_of, restart_sequence, sequences_of};
use crate::context::StatementContext;

const SWEEP_PAUSE: Duration = Duration::from_secs(5);
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) async fn drop_objects(
    context: &mut StatementContext<'_>,
    kind: Kind,
    names: &[Name],
    if_exists: bool,
    cascade: bool,
) -> Result<()> {
    let mut to_drop = Vec::new();
    for name in names {
        if kind == Kind::Schema {
            to_drop.extend(drop_schema(context, &name.join("."), if_exists, cascade)?);
        } else if kind == Kind::Index {
            drop_index(context, name, if_exists, cascade).await?;
        } else if kind.is_routine() {
            let Some(function) = context.scope().function_named(name)? else {
                let message = format!("{kind} {} does not exist", name.join("."));
                context
                    .client
                    .fail_or_skip(SqlState::UNDEFINED_FUNCTION.error(message), if_exists)?;
                continue;
            };
            function.expect_kind(kind).and(context.scope().must_own_relation(&function))?;
            to_drop.push(function);
        } else if let Some(relation) = context.scope().find(name)? {
            relation.expect_kind(kind)?;
            to_drop.push(relation);
        } else {
            let missing = SqlState::UNDEFINED_TABLE
                .error(format!("{kind} \"{}\" does not exist", name.join(".")));
            context.client.fail_or_skip(missing, if_exists)?;
        }
    }
    drop_relations(context, to_drop, cascade).await
}

/// Returns the relations that were in it.
fn drop_schema(
    context: &mut StatementContext<'_>,
    schema: &str,
    if_exists: bool,
    cascade: bool,
) -> Result<Vec<Relation>> {
    if BUILT_IN_SCHEMAS.contains(&schema) {
        return Err(SqlError::unsupported(format!("dropping the schema {schema}")));
    } else if !context.scope().has_schema(schema) {
        let missing =
            SqlState::INVALID_SCHEMA_NAME.error(format!("schema \"{schema}\" does not exist"));
        return context.client.fail_or_skip(missing, if_exists).map(|()| Vec::new());
    }
    catalog::rely_on_members(context.transaction.catalog(), schema);
    let members = catalog::relations_in(context.transaction.catalog(), schema)?;
    if let Some(member) = members.first().filter(|_| !cascade) {
        return Err(still_needed(&format!("schema {schema}"), member));
    }
    let oid = context.scope().schema_oid(schema)?;
    catalog::remove_comments(context.transaction, oid);
    keep_last_rule(context.transaction, &Object::Schema(schema).key());
    Object::Schema(schema).forget(context.transaction);
    let entries = context.transaction.catalog().clone();
    entries.rely_on_all(Object::FUTURE_PREFIX);
    for (key, entry) in entries.scan(Object::FUTURE_PREFIX) {
        let Rights { owner, .. } = catalog::decode(&entry.value)?;
        if let Some(defaults @ Object::Future { schema: theirs, .. }) =
            Object::with_key(key, &owner)
            && theirs == schema
        {
            defaults.forget(context.transaction);
        }
    }
    context.transaction.change_catalog(catalog::schema_key(schema), None);
    Ok(members)
}

pub async fn drop_relations(
    context: &mut StatementContext<'_>,
    mut to_drop: Vec<Relation>,
    cascade: bool,
) -> Result<()> {
    let mut seen: HashSet<Oid> = to_drop.iter().map(|relation| relation.oid).collect();
    let mut dropped = Vec::new();
    while let Some(relation) = to_drop.pop() {
        let dependents = catalog::dependents_of(context.transaction.catalog(), relation.oid)?;
        for mut user in dependents {
            if seen.contains(&user.oid) {
                continue;
            } else if let Some(view) = user.view_mut()
                && !view.depends_on(relation.oid)?
            {
                view.let_go_of(&relation)?;
                catalog::store(context.transaction, &user);
                continue;
            } else if !cascade {
                return Err(still_needed(&format!("{} {}", relation.kind(), relation.name), &user));
            }
            context.client.notice(format!("drop cascades to {} {}", user.kind(), user.name));
            seen.insert(user.oid);
            to_drop.push(user);
        }
        let owned = sequences_of(context, relation.oid, None)?;
        to_drop.extend(owned.into_iter().filter(|sequence| seen.insert(sequence.oid)));
        keep_last_rules(context.transaction, &relation);
        if !relation.is_temporary() {
            RowSecurity::default().store(context.transaction, relation.oid);
            dropped.push(relation.clone());
        }
        catalog::remove_comments(context.transaction, relation.oid);
        ViewOptions::default().store(context.transaction, relation.oid);
        catalog::remove(context.transaction, &relation);
        if relation.kind() == Kind::MaterializedView {
            catalog::set_time_of_rows(context.transaction, relation.oid, None);
        }
        Object::of(&relation, &context.client.identity.login).forget(context.transaction);
        catalog::forget_dates(context.transaction, &catalog::relation_key(relation.oid));
        catalog::Copying::forget_all(context.transaction, relation.oid);
        if relation.function().is_some() {
            FunctionReads::default().store(context.transaction, relation.oid)?;
        } else if relation.sequence().is_some() {
            drop_defaults_of(context.transaction, &relation, &to_drop, cascade)?;
        } else if relation.table().is_some() {
            let table = Table::new(relation)?;
            context.lock_table(&table, LockMode::Exclusive).await?;
            for (child, key) in context.scope().references_to(&table)? {
                if to_drop.iter().all(|other| other.oid != child.oid) {
                    drop_reference(
                        context,
                        child.oid,
                        &key,
                        &format!("table {}", table.name),
                        cascade,
                    )?;
                }
            }
        }
    }
    // The policies that remain are those of the tables that do.
    dropped.iter().try_for_each(|relation| release_from_policies(context, relation, cascade))
}

pub(super) async fn truncate(
    context: &mut StatementContext<'_>,
    names: &[Name],
    restart: bool,
    cascade: bool,
) -> Result<()> {
    let mut emptied = names
        .iter()
        .map(|name| Ok(context.scope().require(name)?.oid))
        .collect::<Result<Vec<_>>>()?;
    for nth in 0.. {
        let Some(&oid) = emptied.get(nth) else { break };
        let mut relation = context.scope().relation_of(oid)?;
        relation
            .expect_kind(Kind::Table)
            .and(context.scope().may_use(&relation, Privileges::TRUNCATE))?;
        let table = Table::new(relation.clone())?;
        context.lock_table(&table, LockMode::Exclusive).await?;
        for (child, _) in context.scope().references_to(&table)? {
            if emptied.contains(&child.oid) {
                continue;
            } else if !cascade {
                return Err(SqlState::FEATURE_NOT_SUPPORTED
                    .error("cannot truncate a table referenced in a foreign key constraint")
                    .with_hint(format!(
                        "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                        child.name
                    )));
            }
            context.client.notice(format!("truncate cascades to table \"{}\"", child.name));
            emptied.push(child.oid);
        }
        relation.table_mut()?.id = new_table_id(context, &table.schema).await?;
        catalog::store_new_rows(context.transaction, &relation);
        for mut sequence in if restart { sequences_of(context, oid, None)? } else { Vec::new() } {
            context.scope().must_own_relation(&relation)?;
            restart_sequence(context, &mut sequence, None).await?;
        }
    }
    Ok(())
}

pub fn drop_temporary_relations(context: &mut StatementContext<'_>) -> Result<()> {
    remove_within(context.transaction, |schema| {
        *schema == *context.client.identity.temporary_schema
    })
}

pub(super) fn still_needed(what: &str, by: &Relation) -> SqlError {
    needed_by(what, &format!("{} {}", by.kind(), by.name))
}

pub(super) fn needed_by(what: &str, by: &str) -> SqlError {
    SqlState::DEPENDENT_OBJECTS_STILL_EXIST
        .error(format!("cannot drop {what} because other objects depend on it"))
        .with_detail(format!("{by} depends on {what}"))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}

/// Drops, in the background, what is in the temporary schemas of sessions that have ended. If
/// `session` has left a commit running, that may yet add to them.
pub fn sweep_schemas(
    services: &Services,
    session: Option<i32>,
    is_abandoned: impl Fn(&str) -> bool + Send + Sync + 'static,
) {
    let coordinator = services.coordinator().clone();
    services.host().spawn(async move {
        while session.is_some_and(|session| coordinator.may_yet_commit(session)) {
            tokio::time::sleep(COMMIT_POLL_INTERVAL).await;
        }
        loop {
            let mut transaction = coordinator.begin();
            let swept = async {
                transaction.next_statement().await.map_err(failed)?;
                remove_within(&mut transaction, &is_abandoned)?;
                transaction.commit().await.map_err(failed)
            };
            match swept.await {
                Ok(_) => return,
                Err(error) => tracing::warn!(%error, "temporary tables could not be dropped yet"),
            }
            tokio::time::sleep(SWEEP_PAUSE).await;
        }
    });
}

/// Removes everything in those temporary schemas that `is_abandoned` accepts.
pub fn remove_within(
    transaction: &mut Transaction,
    is_abandoned: impl Fn(&str) -> bool,
) -> Result<()> {
    let abandoned = catalog::temporary_relations(transaction.catalog(), is_abandoned)?;
    for relation in &abandoned {
        if relation.sequence().is_some() {
            drop_defaults_of(transaction, relation, &abandoned, true)?;
        }
        catalog::remove_comments(transaction, relation.oid);
        ViewOptions::default().store(transaction, relation.oid);
        catalog::remove(transaction, relation);
        Object::of(relation, &RoleId::administrator()).forget(transaction);
    }
    Ok(())
}
