//! A gateway's part in a salvage: it [refills](refill) each table that has lately been rewritten.

use understudy_catalog::error::failed;
use understudy_catalog::{self as catalog, Copying, Oid, Table};
use understudy_values::Result;

use super::Database;
use super::review::administrator;
use crate::statements::{Refilled, Salvage, refill};

/// Clients are at work again, and may conflict with it.
const MAX_ATTEMPTS: u32 = 5;

impl Database {
    /// Gives a sentence for each table that has got rows back, or may lack more than lost changes,
    /// and says whether it may.
    pub async fn refill_rewritten(&self, salvage: &Salvage) -> Result<Vec<(String, bool)>> {
        let (catalog, mut report) = (self.begin_reading().await?.catalog().clone(), Vec::new());
        let relations = catalog::relations(&catalog)?.into_iter();
        for relation in relations.filter(|it| it.table().is_some() && !it.is_temporary()) {
            let table = Table::new(relation)?;
            let copyings = salvage.relevant(&table, Copying::all_of(&catalog, table.oid)?.items);
            let mut outcome = match copyings.is_empty() {
                true => {
                    let may_lack_others = !salvage.holds(table.shape.id);
                    Ok(Refilled { rows: 0, may_lack_others })
                }
                false => self.refill_table(table.oid, salvage).await,
            };
            for _ in 1..MAX_ATTEMPTS {
                if outcome.as_ref().is_err_and(|error| error.state.code().starts_with("40")) {
                    outcome = self.refill_table(table.oid, salvage).await;
                }
            }
            let name = format!("{}.{}", table.schema, table.name).escape_debug().to_string();
            let may_lack_rows = !outcome.as_ref().is_ok_and(|it| !it.may_lack_others);
            let sentence = match outcome {
                Ok(Refilled { rows: 0, may_lack_others: false }) => continue,
                Ok(Refilled { rows: 0, .. }) => {
                    format!("{name} may lack rows, of which none could be put back.")
                }
                Ok(Refilled { rows, may_lack_others }) => format!(
                    "{name} has got back {rows} rows from before its rewrite{}.",
                    if may_lack_others { ", but may lack rows besides" } else { "" }
                ),
                Err(error) => format!(
                    "{name} may lack rows from before its rewrite: {}.",
                    error.message.escape_debug()
                ),
            };
            report.push((sentence, may_lack_rows));
        }
        Ok(report)
    }

    async fn refill_table(&self, table: Oid, salvage: &Salvage) -> Result<Refilled> {
        let (mut transaction, mut client) = (self.begin_reading().await?, administrator()?);
        let context = &mut self.context(&mut transaction, &mut client);
        let refilled = refill(context, table, salvage).await?;
        transaction.commit().await.map_err(failed)?;
        Ok(refilled)
    }
}
