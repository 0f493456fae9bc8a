//! Replacements in a system whose machines are still those of its topology.
//!
//! `replace` logs the machines' new addresses as a roster that has no homes, here called a
//! *notice*. So every machine hears of them in the end. A notice numbers no nodes, and does not
//! take the topology's place. Each machine edits its own topology by it, once, and later edits
//! prevail. Those may be made while the council is stopped, or has lost its majority.
//!
//! A machine that was away, or has an empty disk, may start with such an edit and only then hear of
//! the notice. So it first asks the others which [edits](LaterEdits) they have made since.

use std::collections::BTreeSet;

use understudy_council::{Roster, Seats};

use super::System;
use crate::error::Result;
use crate::topology::{FormerHost, Machine, Topology};

/// The place and the host of each machine whose entry has been edited since a notice.
pub type LaterEdits = BTreeSet<(usize, String)>;

/// The roster, if it has taken the place of every topology's machines.
pub fn ruling_roster(seats: &Seats) -> Option<&Roster> {
    seats.roster.as_ref().filter(|roster| roster.machines.iter().any(|it| !it.homes.is_empty()))
}

impl System {
    /// Whether the council keeps the list of machines, as it does from the first join or resize on.
    pub fn has_roster(&self) -> bool {
        ruling_roster(&self.seats).is_some()
    }

    /// That of the latest notice, or zero.
    pub fn notice_revision(&self) -> u64 {
        self.notice().map_or(0, |notice| notice.revision)
    }

    fn notice(&self) -> Option<&Roster> {
        self.seats.roster.as_ref().filter(|_| !self.has_roster())
    }

    /// The notice that would give every machine the addresses that this one has.
    pub fn to_notice(&self) -> Roster {
        let mut notice = self.roster();
        notice.machines.iter_mut().for_each(|entry| entry.homes.clear());
        notice
    }

    /// The revision of the notice in `seats`, if it would edit this topology.
    pub fn unheeded_notice(&self, seats: &Seats) -> Option<u64> {
        let notice = seats.roster.as_ref().filter(|_| ruling_roster(seats).is_none())?;
        Some(notice.revision).filter(|it| *it > self.topology.replacements.revision)
    }

    /// None, unless the latest notice has this revision.
    pub fn edits_since(&self, revision: u64) -> LaterEdits {
        let notice = self.notice().filter(|it| it.revision == revision);
        let logged = notice.into_iter().flat_map(|it| &it.machines).map(Machine::from);
        let entries = self.topology.machines.iter().zip(logged).enumerate();
        let edited = entries.filter(|(_, (own, logged))| logged.with_shares_of(own) != **own);
        edited.map(|(place, (own, _))| (place, own.host.clone())).collect()
    }

    /// Edits the topology by the notice in the seats, unless that has been done.
    pub(super) fn heed_notice(&mut self, edits: &LaterEdits) {
        let is_news = |it: &&Roster| it.revision > self.topology.replacements.revision;
        let Some(notice) = self.notice().filter(is_news).cloned() else { return };
        // The file of a new machine is later than a notice that lacks it.
        let is_outdated = notice.place_of(&self.machine.host).is_none()
            && matches!(self.known_layout(), Ok(None));
        let saved = self.saved_topology().ok();
        if let Some(saved) = saved.filter(|it| it.replacements.revision >= notice.revision) {
            // Another of the machine's processes has decided already.
            self.take_addresses(&saved.machines);
            self.topology.replacements = saved.replacements;
            return;
        } else if !is_outdated {
            let entries = self.topology.machines.iter().zip(&notice.machines).enumerate();
            let latest = entries.map(|(place, (own, logged))| {
                if edits.contains(&(place, own.host.clone())) { own.clone() } else { logged.into() }
            });
            self.take_addresses(&Vec::from_iter(latest));
        }
        self.topology.replacements.revision = notice.revision;
    }

    fn take_addresses(&mut self, successors: &[Machine]) {
        let Topology { machines, replacements, .. } = &mut self.topology;
        for (place, (machine, successor)) in machines.iter_mut().zip(successors).enumerate() {
            if machine.host != successor.host {
                replacements.former.insert(FormerHost { place, host: machine.host.clone() });
            }
            *machine = successor.with_shares_of(machine);
        }
    }

    /// Saves the topology as the notice has edited it. A machine that has been replaced keeps the
    /// last one that lists it.
    pub fn save_replacements(&self) -> Result<()> {
        if !self.has_unsaved_notice()? {
            return Ok(());
        }
        let saved = System { topology: self.saved_topology()?, ..self.clone() };
        let edits = self.edits_since(self.notice_revision());
        let latest = saved.with_seats_and_edits(self.seats.clone(), &edits);
        if latest.is_replaced() { Ok(()) } else { latest.save() }
    }

    pub(super) fn has_unsaved_notice(&self) -> Result<bool> {
        Ok(self.notice().is_some()
            && self.saved_topology()?.replacements.revision < self.notice_revision())
    }

    /// Where this machine is in the topology's list, or was until it was replaced.
    pub fn last_place(&self) -> usize {
        let saved = self.saved_topology().ok().filter(|_| self.is_replaced());
        saved.map_or(self.place(), |topology| System { topology, ..self.clone() }.place())
    }

    fn saved_topology(&self) -> Result<Topology> {
        Ok(Topology::read(&self.directory.join("topology.toml"))?)
    }
}
