//! Running the statements that change a table's row-level security.

use std::ops::ControlFlow;

use understudy_catalog::access::{Object, Policy, RoleId, RowSecurity};
use understudy_catalog::{Oid, Relation, ViewDefinition};
use understudy_parser::{SqlText, ast, walk};
use understudy_syntax::{Alteration, Kind, PolicyAction, PolicyChange, PolicyClauses, Privileges};
use understudy_values::{Result, SqlError, SqlState};

use super::create::define_unread_view;
use super::drop::needed_by;
use crate::context::StatementContext;

pub(super) async fn change_policy(
    context: &mut StatementContext<'_>,
    change: &PolicyChange,
) -> Result<()> {
    let (PolicyChange { name, table, action }, scope) = (change, context.scope());
    let may_skip = matches!(action, PolicyAction::Drop { if_exists: true });
    let table = match scope.require(table) {
        Err(missing) if missing.state == SqlState::UNDEFINED_TABLE => {
            return context.client.fail_or_skip(missing, may_skip);
        }
        found => found?,
    };
    let mut security = security_of(context, &table)?;
    let described = |name| format!("policy \"{name}\" for table \"{}\"", table.name);
    let taken = |name| SqlState::DUPLICATE_OBJECT.error(described(name) + " already exists");
    let position = |name: &String| security.policies.iter().position(|it| it.name == *name);
    match (action, position(name)) {
        (PolicyAction::Create { .. }, Some(_)) => return Err(taken(name)),
        (&PolicyAction::Create { is_permissive, commands, ref clauses }, None) => {
            let (name, roles) = (name.clone(), vec![RoleId::PUBLIC]);
            let mut policy =
                Policy { name, is_permissive, commands, roles, using: None, check: None };
            set_clauses(context, &table, &mut policy, clauses).await?;
            security.policies.push(policy);
        }
        (_, None) => {
            let missing = SqlState::UNDEFINED_OBJECT.error(described(name) + " does not exist");
            return context.client.fail_or_skip(missing, may_skip);
        }
        (PolicyAction::Alter(clauses), Some(at)) => {
            set_clauses(context, &table, &mut security.policies[at], clauses).await?
        }
        (PolicyAction::Rename(new), _) if position(new).is_some() => return Err(taken(new)),
        (PolicyAction::Rename(new), Some(at)) => security.policies[at].name.clone_from(new),
        (PolicyAction::Drop { .. }, Some(at)) => drop(security.policies.remove(at)),
    }
    security.store(context.transaction, table.oid);
    Ok(())
}

/// For `ALTER TABLE .. ROW LEVEL SECURITY`.
pub(super) fn switch_policies(
    context: &mut StatementContext<'_>,
    table: &Relation,
    alteration: &Alteration,
) -> Result<()> {
    let mut security = security_of(context, table)?;
    let was_enabled = security.is_enabled;
    match *alteration {
        Alteration::EnablePolicies(is) => security.is_enabled = is,
        Alteration::ForcePolicies(is) => security.is_forced = is,
        _ => unreachable!("the caller found one of these"),
    }
    if was_enabled && !security.is_enabled {
        Object::Relation(table.oid).date_end_of_policies(context.transaction)?;
    }
    security.store(context.transaction, table.oid);
    Ok(())
}

/// That of a table whose policies the user may change.
fn security_of(context: &StatementContext<'_>, table: &Relation) -> Result<RowSecurity> {
    let scope = context.scope();
    scope.may_in_schema(&table.schema, Privileges::USAGE).and(scope.must_own_relation(table))?;
    table.expect_kind(Kind::Table)?;
    match table.is_temporary() {
        true => Err(SqlError::unsupported("row-level security for a temporary table")),
        false => RowSecurity::of(&scope, table.oid),
    }
}

async fn set_clauses(
    context: &mut StatementContext<'_>,
    table: &Relation,
    policy: &mut Policy,
    clauses: &PolicyClauses,
) -> Result<()> {
    if clauses.using.is_some() && policy.commands == Privileges::INSERT {
        return Err(SqlError::syntax("only WITH CHECK expression allowed for INSERT"));
    } else if clauses.check.is_some()
        && matches!(policy.commands, Privileges::SELECT | Privileges::DELETE)
    {
        return Err(SqlError::syntax("WITH CHECK cannot be applied to SELECT or DELETE"));
    }
    if let Some(roles) = &clauses.roles {
        policy.roles = context.scope().grantees(roles)?;
        if policy.roles.contains(&RoleId::PUBLIC) {
            policy.roles = vec![RoleId::PUBLIC];
        }
    }
    for (written, stored) in
        [(&clauses.using, &mut policy.using), (&clauses.check, &mut policy.check)]
    {
        if let Some(condition) = written {
            *stored = Some(define_condition(context, table, condition).await?);
        }
    }
    Ok(())
}

async fn define_condition(
    context: &mut StatementContext<'_>,
    table: &Relation,
    condition: &SqlText,
) -> Result<ViewDefinition> {
    struct PastReads;
    impl ast::Visitor for PastReads {
        type Break = ();

        fn pre_visit_table_factor(&mut self, table: &ast::TableFactor) -> ControlFlow<()> {
            match table {
                ast::TableFactor::Table { version: Some(_), .. } => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            }
        }
    }
    // A policy has no owner of its own to answer for the time, as a view has.
    if walk::visit(&condition.expression()?, &mut PastReads).is_break() {
        return Err(SqlError::unsupported("AS OF in a policy"));
    }
    let from = SqlText::of("SELECT 1 FROM ").name(&table.schema).syntax(".").name(&table.name);
    let (_, view, _) =
        define_unread_view(context, &from.syntax(" WHERE ").text(condition), &[]).await?;
    for binding in &view.bindings {
        if context.scope().relation_of(binding.oid)?.is_temporary() {
            return Err(SqlError::unsupported("a temporary relation in a policy"));
        }
    }
    Ok(view)
}

/// For a relation or a function that has been dropped. A policy that reached it only through a
/// function's body stays, since rows may be hidden by it.
pub(super) fn release_from_policies(
    context: &mut StatementContext<'_>,
    dropped: &Relation,
    cascade: bool,
) -> Result<()> {
    let policies = context.scope().policies_using(dropped.oid, None)?;
    drop_policies(context, policies, &format!("{} {}", dropped.kind(), dropped.name), cascade)?;
    for (table, mut security) in RowSecurity::naming(context.transaction.catalog(), dropped.oid)? {
        for Policy { using, check, .. } in &mut security.policies {
            using.iter_mut().chain(check).try_for_each(|it| it.let_go_of(dropped))?;
        }
        security.store(context.transaction, table);
    }
    Ok(())
}

/// Drops the policies, each with its table's oid, that need `what`. Without `cascade` it fails.
pub(super) fn drop_policies(
    context: &mut StatementContext<'_>,
    policies: Vec<(Oid, String)>,
    what: &str,
    cascade: bool,
) -> Result<()> {
    for (table, name) in policies {
        let scope = context.scope();
        let policy = format!("policy {name} on table {}", scope.relation_of(table)?.name);
        if !cascade {
            return Err(needed_by(what, &policy));
        }
        context.client.notice(format!("drop cascades to {policy}"));
        let mut security = RowSecurity::of(&scope, table)?;
        security.policies.retain(|policy| policy.name != name);
        security.store(context.transaction, table);
    }
    Ok(())
}
