//! The work that statements left for the end of their transaction.

use understudy_values::Result;

use super::ddl::{drop_relations, record_rewrites};
use super::integrity::check_foreign_key;
use crate::context::StatementContext;

pub async fn before_commit(context: &mut StatementContext<'_>) -> Result<()> {
    for check in std::mem::take(&mut context.client.at_commit.foreign_key_checks) {
        check_foreign_key(context, &check).await?;
    }
    for table in std::mem::take(&mut context.client.at_commit.to_drop) {
        let to_drop = context.scope().find_oid(table)?;
        drop_relations(context, Vec::from_iter(to_drop), true).await?;
    }
    for (sequence, counter) in context.client.at_commit.counters.clone() {
        let relation = context.scope().find_oid(sequence)?;
        let definition = relation.as_ref().and_then(|relation| relation.sequence());
        if let Some(definition) = definition.filter(|definition| definition.counter == counter) {
            context.services.counters().publish(context.transaction, definition).await;
        }
    }
    record_rewrites(context)
}
