//! `OWNER TO`, `REASSIGN OWNED` and `DROP OWNED`.

use understudy_catalog::access::{ADMINISTRATOR, Object, Rights, RoleId, RowSecurity};
use understudy_catalog::{self as catalog, Oid};
use understudy_compiler::scope::Scope;
use understudy_syntax::{Kind, Privileges, Target};
use understudy_transaction::Catalog;
use understudy_values::{Result, SqlError, SqlState};

use super::drop::{drop_objects, drop_relations};
use super::grants::for_each_object;
use super::sequences::sequences_of;
use crate::context::StatementContext;

pub(super) fn change_owner(
    context: &mut StatementContext<'_>,
    target: &Target,
    owner: &RoleId,
) -> Result<()> {
    for_each_object(context, target, |context, named| {
        context.scope().must_own(named.object, &named.what)?;
        ensure_stays_with_table(&context.scope(), named.object, owner)?;
        give_away(context, named.object, owner)
    })
}

/// A column's sequence has its table's owner, or a dump's `OWNED BY` would be refused. An earlier
/// release may have parted the two, so the sequence can still be given to that owner.
fn ensure_stays_with_table(scope: &Scope, object: Object, owner: &RoleId) -> Result<()> {
    let (Object::Relation(oid) | Object::Temporary { oid, .. }) = object else { return Ok(()) };
    let relation = scope.relation_of(oid)?;
    let Some((table, _)) = relation.sequence().and_then(|it| it.owner) else { return Ok(()) };
    let table = scope.relation_of(table)?;
    if scope.owner_of(&table)?.oid == owner.oid {
        return Ok(());
    }
    let refused = SqlError::unsupported("changing the owner of a column's sequence");
    Err(refused.with_hint(format!("Change the owner of table \"{}\".", table.name)))
}

fn give_away(context: &mut StatementContext<'_>, object: Object, owner: &RoleId) -> Result<()> {
    let scope = context.scope();
    object.set_rights(context.transaction, &object.rights(&scope)?.with_owner(owner))?;
    let (Object::Relation(oid) | Object::Temporary { oid, .. }) = object else { return Ok(()) };
    let relation = scope.relation_of(oid)?;
    // Otherwise a role could be given what it could not have made.
    if !scope.actor()?.is_superuser {
        scope.as_role(owner.clone()).may_in_schema(&relation.schema, Privileges::CREATE)?;
    }
    if relation.view().is_some() && !relation.is_temporary() {
        let earlier = object.authored_since(&scope)?;
        object.date_author(context.transaction, &scope.identity.session, earlier)?;
    }
    // The former owner must not keep the power to reset or drop the table's sequences.
    for sequence in sequences_of(context, oid, None)? {
        let object = scope.object_of(&sequence);
        object.set_rights(context.transaction, &object.rights(&scope)?.with_owner(owner))?;
    }
    Ok(())
}

/// The rights that are stored, by their keys. The transaction relies on there being no others.
pub(super) fn all_rights(catalog: &Catalog) -> Result<Vec<(String, Rights)>> {
    catalog.rely_on_all(Object::PREFIX);
    let entries = catalog.scan(Object::PREFIX);
    entries.map(|(key, entry)| Ok((key.to_owned(), catalog::decode(&entry.value)?))).collect()
}

/// The roles of `OWNED BY`, which the user must act for.
fn leaving(scope: &Scope, names: &[String]) -> Result<Vec<Oid>> {
    let oid = |name: &String| match scope.new_owner(name)? {
        role if role.name == ADMINISTRATOR => Err(SqlState::DEPENDENT_OBJECTS_STILL_EXIST
            .error(format!("the system needs the objects owned by role {ADMINISTRATOR}"))),
        role => Ok(role.oid),
    };
    names.iter().map(oid).collect()
}

/// As in PostgreSQL, the roles keep their privileges and their default privileges.
pub(super) fn reassign_owned(
    context: &mut StatementContext<'_>,
    names: &[String],
    owner: &str,
) -> Result<()> {
    let scope = context.scope();
    let (roles, owner) = (leaving(&scope, names)?, scope.new_owner(owner)?);
    for (key, rights) in all_rights(&scope.catalog)? {
        understudy_values::checkpoint()?;
        match Object::with_key(&key, &rights.owner).filter(|_| roles.contains(&rights.owner.oid)) {
            None | Some(Object::Future { .. }) => {}
            Some(object) => give_away(context, object, &owner)?,
        }
    }
    Ok(())
}

/// Leaves nothing that would keep the roles from being dropped.
pub(super) async fn drop_owned(
    context: &mut StatementContext<'_>,
    names: &[String],
    cascade: bool,
) -> Result<()> {
    let scope = context.scope();
    let (roles, mut relations, mut schemas) = (leaving(&scope, names)?, Vec::new(), Vec::new());
    for (table, mut security) in RowSecurity::all(&scope.catalog)? {
        let names_them = |named: &[Oid]| named.iter().any(|role| roles.contains(role));
        if security.policies.iter().any(|policy| names_them(&policy.roles)) {
            // Otherwise a role could shed a restrictive policy.
            scope.must_own_relation(&scope.relation_of(table)?)?;
            security.policies.retain_mut(|policy| {
                policy.roles.retain(|role| !roles.contains(role));
                !policy.roles.is_empty()
            });
            security.store(context.transaction, table);
        }
    }
    for (key, old) in all_rights(&scope.catalog)? {
        understudy_values::checkpoint()?;
        let Some(object) = Object::with_key(&key, &old.owner) else { continue };
        let mut rights = old.clone();
        rights.grants.retain(|grant| !roles.contains(&grant.to));
        rights.revoke_abandoned();
        match (object, roles.contains(&old.owner.oid)) {
            (Object::Relation(oid), true) => relations.push(scope.relation_of(oid)?),
            (Object::Schema(name), true) => schemas.push(vec![name.to_owned()]),
            (_, true) => object.forget(context.transaction),
            _ if rights != old => object.set_rights(context.transaction, &rights)?,
            _ => {}
        }
    }
    // A column's sequence goes with its table.
    relations.retain(|it| it.sequence().is_none_or(|sequence| sequence.owner.is_none()));
    drop_relations(context, relations, cascade).await?;
    drop_objects(context, Kind::Schema, &schemas, false, cascade).await
}
