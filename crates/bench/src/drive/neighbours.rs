//! Noisy neighbours: clients that misbehave for the whole run, to show what they cost the others.
//!
//! The server may refuse or disconnect any of them. That does not count as a failure, and the
//! neighbour starts again.

use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::sleep;

use super::run::Run;
use crate::error::Failure;
use crate::plan::Neighbour;

const PAUSE: Duration = Duration::from_millis(100);

pub async fn disturb(run: &Run) -> Infallible {
    let keep_on = async |neighbour: &Neighbour| {
        loop {
            _ = neighbour.misbehave(run).await;
            sleep(PAUSE).await;
        }
    };
    join_all(run.plan.neighbours.iter().map(keep_on)).await;
    pending().await
}

impl Neighbour {
    async fn misbehave(self, run: &Run) -> Result<(), Failure> {
        let mut connection = run.server.connect_later();
        let script = match self {
            Self::Hostile => return super::hostile::attack(run).await,
            Self::HeldSnapshot => "BEGIN; SELECT count(*) FROM store",
            Self::IdleTransaction => {
                "BEGIN; UPDATE store SET name = name WHERE store_id = 1; UPDATE product \
                 SET price = price WHERE sku = 1; SELECT count(*) FROM store \
                 JOIN product ON sku = store_id"
            }
            Self::SlowReader => {
                let rows =
                    connection.client().await?.simple_query_raw("SELECT * FROM sale_line").await?;
                let mut rows = pin!(rows);
                while rows.try_next().await?.is_some() {
                    sleep(PAUSE).await;
                }
                return Ok(());
            }
            Self::RunawayJoin => {
                let join = "SELECT count(*) FROM sale_line a \
                            JOIN sale_line b ON a.sku = b.sku AND a.amount < b.amount";
                return connection.query_text(join).await.map(drop);
            }
        };
        connection.query_text(script).await?;
        pending().await
    }
}
