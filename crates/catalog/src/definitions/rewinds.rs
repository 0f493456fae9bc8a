//! The rewinds that have followed salvages, so that none is done twice.

use serde::{Deserialize, Serialize};
use understudy_council::SalvagedSlice;
use understudy_placement::Timestamp;
use understudy_transaction::Transaction;
use understudy_values::Result;

use super::dated::{Dated, UNCOMMITTED};
use super::{Entries, Relying};

/// A commit that put every table back to a timestamp.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Rewind {
    pub to: Timestamp,
}

impl Rewind {
    /// The oldest comes first.
    pub fn all(catalog: &impl Entries) -> Result<Dated<Rewind>> {
        Dated::of(catalog, "rewinds")
    }

    /// Also forgets those that no readable time is before.
    pub fn record(self, transaction: &mut Transaction, horizon: Timestamp) -> Result<()> {
        let mut all = Rewind::all(&Relying(transaction.catalog()))?;
        all.items.retain(|(_, date)| *date > horizon);
        all.items.push((self, UNCOMMITTED));
        all.store(transaction);
        Ok(())
    }

    /// The latest timestamp up to `limit` that shows no half of a transaction by one of these
    /// salvages. One that was followed by a rewind left its halves until then.
    pub fn latest_whole(
        limit: Timestamp,
        salvages: &[SalvagedSlice],
        rewinds: &[(Rewind, Timestamp)],
    ) -> Rewind {
        let spans = salvages.iter().map(|it| (it.whole_until, it.at));
        let spans = spans.chain(rewinds.iter().map(|(it, date)| (it.to, *date)));
        let mut to = limit;
        while let Some((earlier, _)) = spans.clone().find(|&(from, end)| from < to && to < end) {
            to = earlier;
        }
        Rewind { to }
    }
}
