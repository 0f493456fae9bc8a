//! What a backup keeps of the [history](super::history), so that it can be read as `AS OF` would
//! read the system that it came from.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::chronology::Chronology;
use super::{Backdated, State};
use crate::catalog::CatalogEntry;

/// All that the council knows of the past.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Past {
    /// What each time means.
    pub times: PastTimes,
    horizon: Timestamp,
    cuts: BTreeMap<String, Timestamp>,
    former: BTreeMap<String, Vec<(CatalogEntry, Timestamp)>>,
}

/// Turns a time of day into the commits that `AS OF` shows for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastTimes {
    chronology: Chronology,
    backdated: Vec<Backdated>,
}

impl State {
    /// See [`Client::past`](crate::Client::past).
    pub fn past(&self, snapshot: Timestamp) -> Past {
        let history = &self.history;
        let mut former = BTreeMap::<_, Vec<_>>::new();
        for it in history.former() {
            former.entry(it.account.key.clone()).or_default().push((it.entry.clone(), it.until));
        }
        for it in self.catalog.replacements().filter(|it| it.until <= snapshot) {
            match it.has_successor {
                true => former.entry(it.key).or_default().push((it.entry, it.until)),
                false => _ = former.remove(&it.key),
            }
        }
        let (chronology, backdated) = (history.chronology.clone(), history.backdated.clone());
        let times = PastTimes { chronology, backdated };
        Past { times, horizon: history.horizon, cuts: history.cuts.clone(), former }
    }
}

impl Past {
    /// The first timestamp for which it is known where the rows of this catalog key are.
    pub fn earliest(&self, key: &str) -> Timestamp {
        self.cuts.get(key).map_or(self.horizon, |cut| self.horizon.max(*cut))
    }

    /// The key's entries that owned other rows, oldest first, each with when it was replaced.
    pub fn former(&self, key: &str) -> &[(CatalogEntry, Timestamp)] {
        self.former.get(key).map_or(&[], Vec::as_slice)
    }
}

impl PastTimes {
    /// The timestamp of a time that was final when this was taken, unless it has none or several.
    pub fn timestamp_at(&self, time: i64) -> Option<Timestamp> {
        let mut chronology = self.chronology.clone();
        chronology.note_asked(time);
        chronology.at(time)
    }

    /// The first time that stands for `timestamp` or for a later one.
    pub fn first_from(&self, timestamp: Timestamp) -> Option<i64> {
        self.chronology.first_from(timestamp)
    }

    /// See [`Backdated::hide`].
    pub fn hide_undecided(
        &self,
        table: TableId,
        asked: Timestamp,
        snapshot: Timestamp,
    ) -> Result<Vec<Timestamp>, Timestamp> {
        Backdated::hide(&self.backdated, Some(table), asked, snapshot)
    }
}
