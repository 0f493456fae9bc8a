//! Running `GRANT`, `REVOKE` and `ALTER DEFAULT PRIVILEGES`.

use understudy_catalog::access::{Actor, Grant, Object, Rights, RoleId, denied};
use understudy_catalog::{self as catalog, ColumnDefinition, Oid, Relation};
use understudy_rows::ColumnId;
use understudy_syntax::{Granting, Kind, Name, Privileges, Target, invalid_grant};
use understudy_values::{Result, SqlError, SqlState};

use crate::context::StatementContext;

/// One of the objects that a statement names.
pub(super) struct Named<'n> {
    pub object: Object<'n>,
    /// Its kind and its name, for errors.
    pub what: String,
    pub relation: Option<&'n Relation>,
}

pub(super) fn change_privileges(
    context: &mut StatementContext<'_>,
    granting: &Granting,
) -> Result<()> {
    let &Granting { grant, option, cascade, .. } = granting;
    let scope = context.scope();
    let (actor, roles) = (scope.actor()?, scope.grantees(&granting.roles)?);
    if grant && option && roles.contains(&RoleId::PUBLIC) {
        return Err(invalid_grant("grant options can only be granted to roles"));
    }
    for_each_object(context, &granting.on, |context, named| {
        let mut rights = named.object.rights(&scope)?;
        // Up to format 9, a sequence could be granted the privileges of a table.
        if let Some(relation) = named.relation {
            rights.limit_to(Privileges::all_of(relation.known_privileges()));
        }
        for (wanted, columns) in &granting.privileges {
            let ids = column_ids(named.relation, columns)?;
            let wanted = suited_to(context, named.relation, *wanted)?;
            for column in ids.into_iter().filter(|_| wanted != Privileges::NONE) {
                let (by, privileges) = best_grantor(&actor, &rights, column, wanted)
                    .filter(|&(_, allowed)| granting.is_all || allowed == wanted)
                    .ok_or_else(|| {
                        denied(format_args!("for {}", named.what))
                            .with_hint("Only its owner may do this, or one with the grant option.")
                    })?;
                let if_so = |is_so| if is_so { privileges } else { Privileges::NONE };
                for &to in &roles {
                    let whole = Grant { to, by, column, privileges, grantable: privileges };
                    match grant {
                        true if option && rights.closes_circle(whole) => {
                            let message =
                                "grant options cannot be granted back to your own grantor";
                            return Err(invalid_grant(message));
                        }
                        true => rights.add(Grant { grantable: if_so(option), ..whole }),
                        false => rights.revoke(Grant { privileges: if_so(!option), ..whole }),
                    }
                }
            }
        }
        // The defaults for one schema only add to those for all.
        let only_adds = matches!(named.object, Object::Future { schema, .. } if !schema.is_empty());
        if !grant && !only_adds && roles.contains(&rights.owner.oid) {
            return Err(SqlError::unsupported("revoking privileges from an object's owner"));
        } else if rights.revoke_abandoned() && !cascade {
            return Err(SqlState::DEPENDENT_OBJECTS_STILL_EXIST
                .error("dependent privileges exist")
                .with_hint("Use CASCADE to revoke them too."));
        }
        named.object.set_rights(context.transaction, &rights)
    })
}

/// Those of `wanted` that the object has. `ON TABLE` may also name a sequence.
fn suited_to(
    context: &mut StatementContext<'_>,
    relation: Option<&Relation>,
    wanted: Privileges,
) -> Result<Privileges> {
    let Some(relation) = relation else { return Ok(wanted) };
    let suited = wanted.among(Privileges::all_of(relation.known_privileges()));
    if suited == Privileges::NONE && relation.sequence().is_none() {
        return Err(invalid_grant("invalid privilege type USAGE for table"));
    } else if suited == Privileges::NONE {
        let name = &relation.name;
        let message = format!("sequence \"{name}\" only supports USAGE, SELECT and UPDATE");
        context.client.warn(invalid_grant(message));
    }
    Ok(suited)
}

/// The role in whose name the actor grants or revokes, and how much of `wanted` that one may.
fn best_grantor(
    actor: &Actor,
    rights: &Rights,
    column: Option<ColumnId>,
    wanted: Privileges,
) -> Option<(Option<Oid>, Privileges)> {
    if actor.is_superuser {
        return Some((None, wanted));
    }
    // Its own role comes first, even if it is a member of the owner, so that it can revoke what it
    // granted before it became one.
    let options = |&role: &Oid| match role == rights.owner.oid {
        true => (None, wanted),
        false => (Some(role), rights.options_of(role, column).among(wanted)),
    };
    let able = actor.roles().iter().map(options).filter(|(_, some)| *some != Privileges::NONE);
    able.min_by_key(|(_, some)| *some != wanted)
}

/// With no names, the one item stands for the whole object.
fn column_ids(relation: Option<&Relation>, names: &[String]) -> Result<Vec<Option<ColumnId>>> {
    let Some(relation) = relation.filter(|_| !names.is_empty()) else { return Ok(vec![None]) };
    let columns = relation.column_names();
    let id = |name: &String| {
        let found = columns.iter().find(|it| it.1 == *name && name != ColumnDefinition::ROW_ID);
        found.map(|it| Some(it.0)).ok_or_else(|| {
            let table = &relation.name;
            SqlState::UNDEFINED_COLUMN
                .error(format!("column \"{name}\" of relation \"{table}\" does not exist"))
        })
    };
    names.iter().map(id).collect()
}

/// For a column that is being dropped.
pub(super) fn forget_column(
    context: &mut StatementContext<'_>,
    table: Oid,
    column: ColumnId,
) -> Result<()> {
    let scope = context.scope();
    let object = scope.object_of(&scope.relation_of(table)?);
    let mut rights = object.rights(&scope)?;
    match rights.grants.extract_if(.., |grant| grant.column == Some(column)).count() {
        0 => Ok(()),
        _ => object.set_rights(context.transaction, &rights),
    }
}

pub(super) fn for_each_object(
    context: &mut StatementContext<'_>,
    target: &Target,
    change: impl Fn(&mut StatementContext<'_>, Named) -> Result<()>,
) -> Result<()> {
    let scope = context.scope();
    let mut apply = |object: Object, what: String, relation: Option<&Relation>| {
        understudy_values::checkpoint()?;
        change(context, Named { object, what, relation })
    };
    let relations = match target {
        Target::Database(name) if *name == scope.identity.database => {
            return apply(Object::Database, format!("database {name}"), None);
        }
        Target::Database(name) => return Err(no_database(name)),
        Target::Schemas(names) => {
            scope.require_schemas(names)?;
            return names
                .iter()
                .try_for_each(|name| apply(Object::Schema(name), format!("schema {name}"), None));
        }
        Target::Future { owners, schemas, kind } => {
            scope.require_schemas(schemas)?;
            let or = |names: &[String], default: &str| {
                if names.is_empty() { vec![default.to_owned()] } else { names.to_vec() }
            };
            for owner in or(owners, "current_user") {
                let owner = &scope.new_owner(&owner)?;
                for schema in &or(schemas, "") {
                    apply(Object::Future { owner, kind: *kind, schema }, String::new(), None)?;
                }
            }
            return Ok(());
        }
        Target::Relations(names) => {
            names.iter().map(|name| scope.require(name)).collect::<Result<Vec<_>>>()?
        }
        Target::Sequences(names) => {
            let sequence = |name: &Name| {
                scope.require(name).and_then(|it| it.expect_kind(Kind::Sequence).map(|()| it))
            };
            names.iter().map(sequence).collect::<Result<_>>()?
        }
        Target::Procedures(names) => {
            names.iter().map(|name| scope.routine(Kind::Procedure, name)).collect::<Result<_>>()?
        }
        Target::AllIn(schemas)
        | Target::AllSequencesIn(schemas)
        | Target::AllProceduresIn(schemas) => {
            let kinds: &[Kind] = match target {
                Target::AllSequencesIn(_) => &[Kind::Sequence],
                Target::AllProceduresIn(_) => &[Kind::Procedure],
                _ => &[Kind::Table, Kind::View, Kind::MaterializedView],
            };
            scope.require_schemas(schemas)?;
            let mut all = Vec::new();
            for schema in std::collections::BTreeSet::from_iter(schemas) {
                catalog::rely_on_members(&scope.catalog, schema);
                all.extend(catalog::relations_in(&scope.catalog, schema)?);
            }
            all.retain(|relation| kinds.contains(&relation.kind()));
            all
        }
    };
    relations.iter().try_for_each(|relation| {
        scope.may_in_schema(&relation.schema, Privileges::USAGE)?;
        let what = format!("{} {}", relation.kind(), relation.name);
        apply(scope.object_of(relation), what, Some(relation))
    })
}

pub(super) fn no_database(name: &str) -> SqlError {
    SqlState::INVALID_CATALOG_NAME.error(format!("database \"{name}\" does not exist"))
}
