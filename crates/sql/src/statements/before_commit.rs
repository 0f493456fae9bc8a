//! The work that statements left for the end of their transaction.

use understudy_dialect::Result;

use super::ddl::drop_relations;
use super::integrity::settle;
use crate::context::StatementContext;

pub async fn before_commit(context: &mut StatementContext<'_>) -> Result<()> {
    for doubt in std::mem::take(&mut context.client.at_commit.doubts) {
        settle(context, &doubt).await?;
    }
    for table in std::mem::take(&mut context.client.at_commit.doomed) {
        let doomed = context.scope().find_oid(table)?;
        drop_relations(context, Vec::from_iter(doomed), true).await?;
    }
    for (sequence, counter) in context.client.at_commit.counters.clone() {
        if context
            .scope()
            .find_oid(sequence)?
            .is_some_and(|it| it.sequence().is_some_and(|it| it.counter == counter))
        {
            context.services.counters().publish(context.transaction, counter);
        }
    }
    Ok(())
}
