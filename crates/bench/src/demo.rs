//! A demonstration: a little data, some queries to try, and a short trading day in which a worker
//! is killed.
//!
//! Everything here works on a running system, named by its directory, and must be called from the
//! `understudy` program, which it runs again for `status` and `start`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::connection::Server;
use crate::error::BenchError;
use crate::feed::Stream;
use crate::grocery::schema::{Layout, Table};
use crate::grocery::sums::DataSet;
use crate::grocery::{Grocery, Size};
use crate::load::{Loading, load};
use crate::plan::{Arrivals, FaultKind, FaultPlan, Plan, Script};
use crate::profile::Profile;
use crate::report::Report;
use crate::target::System;
use crate::{drive, parallel};

const SIZE: Size = Size::new(50, 1_000, 500_000);
const SEED: u64 = 1;

/// A few statements to paste into `psql`, each with a comment.
pub const QUERIES_TO_TRY: &str = "\
-- Today's takings, by region.
SELECT region, sum(amount) FROM sale_line JOIN store USING (store_id)
WHERE sold_on = DATE '2026-12-31' GROUP BY region ORDER BY 2 DESC;

-- The best sellers of the last two years.
SELECT name, sum(quantity) FROM sale_line JOIN product USING (sku)
GROUP BY name ORDER BY 2 DESC LIMIT 5;

-- Which two workers hold one row of stock.
SELECT primary_worker, fallback_worker FROM understudy.locate('stock', 7, 42);

-- Empty every shelf, and think better of it.
BEGIN; UPDATE stock SET on_hand = 0; ROLLBACK; SELECT sum(on_hand) FROM stock;
";

/// A system that holds the demonstration's data, as yet unchanged.
pub struct Demo {
    system: System,
    server: Arc<Server>,
    data: Arc<DataSet>,
}

impl Demo {
    /// Loads a small grocery chain, with a progress bar, replacing the tables of any earlier load.
    pub async fn load(dir: &Path) -> Result<Self, BenchError> {
        let system = System::running(dir, None)?;
        let server = Server::identify(&system.status().await?.sql).await?;
        let data = Arc::new(parallel::blocking(|| DataSet::new(Grocery::new(SIZE, SEED))).await);
        load(
            &server,
            &data,
            Loading {
                tables: &Table::DAY,
                streams: 2,
                reuse: false,
                layout: Layout::default(),
                quiet: false,
            },
        )
        .await?;
        Ok(Self { system, server, data })
    }

    /// What was loaded, as a phrase.
    pub fn description(&self) -> String {
        let [lines, stock] = [SIZE.sale_lines, SIZE.stock_rows()].map(indicatif::HumanCount);
        format!(
            "{} stores, {} products, {lines} sale lines and {stock} rows of stock",
            SIZE.stores, SIZE.products
        )
    }

    /// Trades for `duration`, printing a line each second. A worker is killed a third of the way in
    /// and started again at two thirds, so the system should be running with `--no-restart`.
    ///
    /// Print the report, and ask it for its [`Report::verdict`].
    pub async fn trading_day(self, duration: Duration) -> Result<Report, BenchError> {
        let profile = Profile::SMALL;
        let plan = Plan {
            script: Script::Day,
            warm_up: Duration::from_secs(1),
            duration,
            analysts: profile.analysts,
            arrivals: Arrivals::PerSecond(profile.queries_per_second),
            feed: vec![(Stream::Basket, 1_000.0)],
            feeders: profile.feeders,
            tills: 4,
            dashboard_style: Default::default(),
            feed_style: Default::default(),
            processes: Vec::new(),
            neighbours: Vec::new(),
            heavy_share: 1.0,
            asks_extremes: false,
            request_timeout: Duration::from_secs(60),
            evicts_every: None,
            rollbacks: 0,
            crashes: false,
            overload: None,
            fault: Some(FaultPlan {
                kind: FaultKind::Kill,
                commands: None,
                at: None,
                length: duration / 3,
                victims: Vec::new(),
            }),
        };
        drive::measure(&self.server, &self.data, &plan, Some(&self.system), false).await
    }
}
