//! Dropping a primary key, as the output of `pg_dump --clean` does before it drops the table.

use understudy_catalog::{Relation, Table};
use understudy_compiler::scope::TablePart;
use understudy_syntax::Distribution;
use understudy_values::Result;

use super::alter::{policies_using, rewrite, users_of};
use super::drop::{drop_relations, still_needed};
use super::indexes::drop_broken_references;
use super::policies::drop_policies;
use crate::context::StatementContext;

/// Rows are stored by their keys, so the table is copied with a hidden one.
pub(super) async fn drop_primary_key(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    cascade: bool,
) -> Result<()> {
    let users = users_of(context, relation.oid, TablePart::PrimaryKey).await?;
    let policies = policies_using(context, relation.oid, TablePart::PrimaryKey).await?;
    let (old, table) = (Table::new(relation.clone())?, relation.table_mut()?);
    let what =
        format!("constraint {} on table {}", table.key_name.take().unwrap_or_default(), old.name);
    // What was left to the default followed the key, and now follows the hidden one.
    let is_default = table.distribution == table.key && table.spread.is_none();
    let distribution = if is_default { Distribution::default() } else { old.distribution() };
    let order = if table.order == table.key { Vec::new() } else { old.order_by() };
    table.arrange(None, &distribution, &order)?;
    rewrite(context, relation, &old).await?;
    drop_broken_references(context, relation, &what, cascade)?;
    drop_policies(context, policies, &what, cascade)?;
    match users.first() {
        Some(user) if !cascade => Err(still_needed(&what, user)),
        _ => drop_relations(context, users, true).await,
    }
}
