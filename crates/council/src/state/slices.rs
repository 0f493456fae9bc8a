//! The authoritative map: each slice's roles, changed only by compare-and-swap on its epoch.
//!
//! Only a worker that holds a copy may change a slice, and only from its newest incarnation. So a
//! promotion that was delayed past a restart is refused. A copy that was removed cannot put itself
//! back beside the survivor. It may claim the survivor's place, if it passes the same test as any
//! restarted copy: see `positions`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_placement::{Epoch, Layout, Map, MapVersion, Member, Roles, SliceId, WorkerId};

use super::positions::RecordedPositions;
use super::{Change, ChangeResult, Nodes, Refusal};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slices {
    map: Map,
    last_changed: BTreeMap<SliceId, MapVersion>,
    /// The same pairs by version, so that the cost of an update depends only on what has changed.
    by_version: BTreeSet<(MapVersion, SliceId)>,
    pub positions: RecordedPositions,
}

impl Slices {
    pub fn initial(layout: Arc<Layout>) -> Slices {
        let map = Map::initial(layout);
        Slices {
            map,
            last_changed: BTreeMap::new(),
            by_version: BTreeSet::new(),
            positions: RecordedPositions::default(),
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.map.layout
    }

    pub fn version(&self) -> MapVersion {
        self.map.version
    }

    pub fn advance_version(&mut self) {
        self.map.version = self.map.version.next();
    }

    pub fn roles(&self, slice: SliceId) -> Option<Roles> {
        ((slice.0 as usize) < self.layout().slices().len()).then(|| *self.map.roles(slice))
    }

    /// Of all slices, or of those that `worker` holds.
    pub fn changed_since(
        &self,
        known: MapVersion,
        worker: Option<WorkerId>,
    ) -> Vec<(SliceId, Roles)> {
        let concerns = |slice: SliceId, worker: WorkerId| {
            let home = self.layout().slice(slice);
            home.primary == worker || home.fallback == worker
        };
        let changed = self.by_version.range((MapVersion(known.0.saturating_add(1)), SliceId(0))..);
        changed
            .filter(|&&(_, slice)| worker.is_none_or(|worker| concerns(slice, worker)))
            .map(|&(_, slice)| (slice, *self.map.roles(slice)))
            .collect()
    }

    /// A change to a slice that does not exist gets no result.
    pub fn reconfigure(
        &mut self,
        nodes: &Nodes,
        from: Member,
        changes: &[Change],
    ) -> Vec<ChangeResult> {
        changes.iter().filter_map(|change| self.compare_and_swap(nodes, from, change)).collect()
    }

    fn compare_and_swap(
        &mut self,
        nodes: &Nodes,
        from: Member,
        change: &Change,
    ) -> Option<ChangeResult> {
        let (slice, old) = (change.slice, self.roles(change.slice)?);
        let new = Roles { epoch: Epoch(change.from_epoch.0.saturating_add(1)), ..change.roles };
        if old == new {
            return Some(ChangeResult { roles: old, refusal: None });
        }
        if let Err(refusal) = self.admit(nodes, from, change, &old) {
            return Some(ChangeResult { roles: old, refusal: Some(refusal) });
        }
        assert_eq!(
            old.epoch, change.from_epoch,
            "roles change only from the epoch that the sender saw"
        );
        // Nothing was written before the first epoch, so nothing can be lost.
        if is_claim(&old, from) && old.epoch != Epoch::default() {
            self.positions.grant(slice, change.claim.unwrap_or_default(), new.epoch);
        }
        self.map.learn(slice, new);
        self.advance_version();
        if let Some(before) = self.last_changed.insert(slice, self.map.version) {
            self.by_version.remove(&(before, slice));
        }
        self.by_version.insert((self.map.version, slice));
        Some(ChangeResult { roles: new, refusal: None })
    }

    fn admit(
        &self,
        nodes: &Nodes,
        from: Member,
        change: &Change,
        old: &Roles,
    ) -> Result<(), Refusal> {
        let (home, new) = (self.layout().slice(change.slice), &change.roles);
        if old.epoch != change.from_epoch {
            return Err(Refusal::Epoch);
        }
        if !nodes.is_newest(from) || !new.copies().all(|copy| nodes.is_newest(copy)) {
            return Err(Refusal::StaleIncarnation);
        }
        let well_formed = [home.primary, home.fallback].contains(&new.acting.worker)
            && new.standby.is_none_or(|standby| standby.worker == home.peer_of(new.acting.worker));
        let is_named = old.copies().any(|copy| copy.worker == from.worker);
        let rescues = new.copies().eq([from]);
        if !well_formed || !(is_named || rescues) {
            return Err(Refusal::NotCurrent);
        }
        let claim = change.claim.unwrap_or_default();
        if is_claim(old, from) && !self.positions.admits(change.slice, claim) {
            return Err(Refusal::OldDisk);
        }
        Ok(())
    }
}

/// Whether the sender of a change is stale, because it has restarted or was evicted.
fn is_claim(old: &Roles, from: Member) -> bool {
    old.copies().all(|copy| copy != from)
}
