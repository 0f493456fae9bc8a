//! A client's cache of the council's state. It only ever moves forward.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use roaring::RoaringTreemap;
use tokio::sync::watch;
use understudy_placement::{Epoch, GatewayId, Layout, Map, MapVersion, Roles, SliceId, Timestamp};

use super::clock::Clock;
use super::holds::{Holds, TimestampCalls};
use super::reservations::Reservations;
use super::watched::WatchedTables;
use crate::catalog::Catalog;
use crate::quarantine::Quarantine;
use crate::seats::Seats;
use crate::state::ListCopy;
use crate::state::updates::{Cursor, GatewayStatus, Subscription, Update};

pub(super) struct StateCache {
    pub map: watch::Sender<Arc<Map>>,
    /// For each slice, the last epoch that had a standby or a new acting worker, or that followed
    /// one whose roles this client missed.
    pub maybe_regained: Mutex<BTreeMap<SliceId, Epoch>>,
    pub seats: watch::Sender<Arc<Seats>>,
    pub catalog: RwLock<Catalog>,
    pub holds: Holds,
    pub timestamps: TimestampCalls,
    pub unsettled: RwLock<ListCopy>,
    pub reservations: Mutex<Reservations>,
    pub watched: Mutex<WatchedTables>,
    pub rest: RwLock<OtherState>,
    pub clock: Clock,
}

#[derive(Default)]
pub(super) struct OtherState {
    pub horizon: Timestamp,
    pub history_horizon: Timestamp,
    pub former: BTreeMap<understudy_rows::TableId, (Timestamp, bool)>,
    /// The same tables. None is temporary, so these are their ids too.
    pub former_numbers: RoaringTreemap,
    pub cuts: BTreeMap<understudy_rows::TableId, Timestamp>,
    pub gateways: BTreeMap<GatewayId, GatewayStatus>,
    /// By [`TableId::number`](understudy_rows::TableId::number).
    pub dropped: RoaringTreemap,
    pub quarantine: Quarantine,
    /// How new a worker's own slices are. The map's version speaks for all slices, so it may be
    /// older.
    own_slices: MapVersion,
    gateway_changes: u64,
    dropped_count: usize,
    replacements: u64,
    cut_count: u64,
}

impl OtherState {
    pub fn learn_cuts(&mut self, cuts: Vec<(understudy_rows::TableId, Timestamp)>) {
        for (table, before) in cuts {
            let cut = self.cuts.entry(table).or_default();
            *cut = before.max(*cut);
        }
        let Self { cuts, history_horizon, dropped, .. } = self;
        cuts.retain(|table, cut| cut > history_horizon && !dropped.contains(table.number()));
    }
}

impl StateCache {
    pub fn new(layout: Arc<Layout>) -> StateCache {
        StateCache {
            map: watch::Sender::new(Arc::new(Map::initial(layout))),
            maybe_regained: Mutex::default(),
            seats: watch::Sender::default(),
            catalog: RwLock::default(),
            holds: Holds::default(),
            timestamps: TimestampCalls::default(),
            unsettled: RwLock::default(),
            reservations: Mutex::default(),
            watched: Mutex::default(),
            rest: RwLock::default(),
            clock: Clock::new(),
        }
    }

    pub fn cursor(&self, subscription: Subscription) -> Cursor {
        let whole_map = self.map.borrow().version;
        let catalog = self.catalog.read().version();
        let reservations = self.reservations.lock().version();
        let unsettled = self.unsettled.read().version();
        let rest = self.rest.read();
        let map = if let Subscription::Worker(_) = subscription {
            whole_map.max(rest.own_slices)
        } else {
            whole_map
        };
        let quarantine = rest.quarantine.version;
        Cursor {
            map,
            catalog,
            reservations,
            gateways: rest.gateway_changes,
            dropped: rest.dropped_count,
            replacements: rest.replacements,
            cuts: rest.cut_count,
            quarantine,
            seats: self.seats.borrow().version,
            unsettled,
        }
    }

    pub fn learn(&self, subscription: Subscription, update: Update) {
        let Update { cursor, horizon, roles, catalog, reservations, gateways, .. } = update;
        if let Some(seats) = update.seats {
            seats.publish(&self.seats);
        }
        let whole_map = !matches!(subscription, Subscription::Worker(_));
        self.learn_roles(&roles, whole_map.then_some(cursor.map));
        let mut known = self.catalog.write();
        catalog.into_iter().for_each(|delta| known.learn(delta));
        known.follow_horizon(horizon, self.holds.oldest());
        drop(known);
        if let Some(unsettled) = update.unsettled {
            // After the map: a commit leaves the list without waiting for an evicted copy.
            self.unsettled.write().learn(cursor.unsettled, unsettled);
        }
        if subscription == Subscription::MapAndCatalog {
            // After all of those: a reader that finds a reservation gone needs its commit.
            self.reservations.lock().learn(cursor.reservations, reservations);
        }
        let mut rest = self.rest.write();
        rest.horizon = rest.horizon.max(horizon);
        rest.history_horizon = rest.history_horizon.max(update.history_horizon);
        if cursor.gateways > rest.gateway_changes {
            rest.gateway_changes = cursor.gateways;
            rest.gateways.extend(gateways);
        }
        if let Some(newer) = update.quarantine.filter(|it| it.version > rest.quarantine.version) {
            rest.quarantine = newer;
        }
        if !whole_map {
            rest.own_slices = rest.own_slices.max(cursor.map);
            rest.dropped_count = rest.dropped_count.max(cursor.dropped);
            rest.replacements = rest.replacements.max(cursor.replacements);
            rest.former_numbers.extend(update.former.iter().map(|(table, _)| table.number()));
            rest.former.extend(update.former);
            if let Some(dropped) = update.dropped {
                for number in &rest.former_numbers & &dropped {
                    rest.former_numbers.remove(number);
                    rest.former.remove(&understudy_rows::TableId(number));
                }
                rest.dropped |= dropped;
            }
            rest.cut_count = rest.cut_count.max(cursor.cuts);
            rest.learn_cuts(update.cuts);
        }
    }

    /// `version` is given if these are all of the changes up to it.
    pub fn learn_roles(&self, roles: &[(SliceId, Roles)], version: Option<MapVersion>) {
        self.map.send_if_modified(|map| {
            let version = version.unwrap_or_default().max(map.version);
            if version == map.version
                && roles.iter().all(|(slice, new)| new.epoch <= map.roles(*slice).epoch)
            {
                return false;
            }
            let (map, mut maybe_regained) = (Arc::make_mut(map), self.maybe_regained.lock());
            for &(slice, new) in roles {
                let known = map.roles(slice);
                let is_same_survivor = new.epoch.0 == known.epoch.0 + 1
                    && new.standby.is_none()
                    && new.acting.worker == known.acting.worker;
                if new.epoch > known.epoch && !is_same_survivor {
                    maybe_regained.insert(slice, new.epoch);
                }
                map.learn(slice, new);
            }
            map.version = version;
            true
        });
    }
}
