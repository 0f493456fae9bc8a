//! A gateway's part in a salvage: it [refills](refill) each table that has lately been rewritten.

use understudy_values::Result;

use super::Database;
use super::review::administrator;
use crate::catalog::{self, Copying, Oid, Table};
use crate::error::failed;
use crate::statements::{Salvage, refill};

/// Clients are at work again, and may conflict with it.
const MAX_ATTEMPTS: u32 = 5;

impl Database {
    /// Gives a sentence for each table that has got rows back, or may still lack some.
    pub async fn refill_rewritten(&self, salvage: Salvage) -> Result<Vec<String>> {
        let (catalog, mut report) = (self.begin_reading().await?.catalog().clone(), Vec::new());
        for relation in catalog::relations(&catalog)?.into_iter().filter(|it| it.table().is_some())
        {
            let table = Table::new(relation)?;
            if salvage.relevant(&table, Copying::all_of(&catalog, table.oid)?.items).is_empty() {
                continue;
            }
            let mut outcome = self.refill_table(table.oid, salvage).await;
            for _ in 1..MAX_ATTEMPTS {
                if outcome.as_ref().is_err_and(|error| error.state.code().starts_with("40")) {
                    outcome = self.refill_table(table.oid, salvage).await;
                }
            }
            let name = format!("{}.{}", table.schema, table.name).escape_debug().to_string();
            match outcome {
                Ok(0) => {}
                Ok(rows) => {
                    report.push(format!("{name} has got back {rows} rows from before its rewrite."))
                }
                Err(error) => report.push(format!(
                    "{name} may lack rows from before its rewrite: {}.",
                    error.message.escape_debug()
                )),
            }
        }
        Ok(report)
    }

    async fn refill_table(&self, table: Oid, salvage: Salvage) -> Result<u64> {
        let (mut transaction, mut client) = (self.begin_reading().await?, administrator()?);
        let rows = refill(&mut self.context(&mut transaction, &mut client), table, salvage).await?;
        transaction.commit().await.map_err(failed)?;
        Ok(rows)
    }
}
