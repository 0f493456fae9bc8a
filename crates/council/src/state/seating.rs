//! The commands that change the [`Seats`].
//!
//! The leader decides on them from pings, which may be wrong or out of date. So whatever safety
//! needs is tested here, against the map as it is when the command is applied.

use std::collections::BTreeSet;
use std::sync::Arc;

use understudy_formats::{DecodeError, Encoded};
use understudy_placement::{Member, NodeId, Roles, SliceId, WorkerId};

use super::State;
use crate::roster::Roster;
use crate::seats::{FormerSeat, Move, Seats};

impl State {
    /// The seats follow the rest, and only if there are any, as there never were in a snapshot of
    /// an earlier release.
    pub fn to_snapshot(&self) -> Encoded {
        let rest = Encoded::of(self);
        if self.seats.version == 0 { rest } else { rest.followed_by(&*self.seats) }
    }

    pub fn from_snapshot(snapshot: &Encoded) -> Result<State, DecodeError> {
        let (mut state, seats): (State, _) = snapshot.decode_first()?;
        if !seats.bytes().is_empty() {
            state.seats = Arc::new(Seats::from_stored(&seats)?);
        }
        Ok(state)
    }

    /// Gives whether the node was moved.
    pub(super) fn reseat(&mut self, Move { node, generation, from, to, port }: Move) -> bool {
        let can_be_spared = match node {
            NodeId::Worker(worker) => (self.slices_of(node))
                .all(|(_, roles)| roles.copies().any(|copy| copy.worker != worker)),
            // Recovery survives one empty disk at a time.
            NodeId::Council(_) => (self.seats.rebuilding())
                .all(|(other, _)| other == node || !matches!(other, NodeId::Council(_))),
            NodeId::Gateway(_) | NodeId::Operator => false,
        };
        if !can_be_spared || from == to || generation != self.seats.generation(node) {
            return false;
        }
        let mut slices = BTreeSet::from_iter(self.slices_of(node).map(|(slice, _)| slice));
        let seats = Arc::make_mut(&mut self.seats);
        (seats.system, seats.version) = (self.lineage.system(), seats.version + 1);
        let seat = seats.moved.entry(node).or_default();
        slices.retain(|slice| seat.former.iter().all(|it| !it.slices.contains(slice)));
        seat.former.retain(|it| it.machine != to);
        seat.former.push(FormerSeat { machine: from, slices });
        (seat.machine, seat.port, seat.generation) = (to, port, generation + 1);
        self.nodes.end_incarnation(node);
        tracing::debug!(reseated = %node);
        true
    }

    /// Whether a worker has been relieved of every role, even as a third worker, and is the only
    /// one of its cluster that is not whole.
    pub(super) fn is_free_to_move(&self, node: NodeId) -> bool {
        let NodeId::Worker(worker) = node else { return true };
        let layout = self.slices.layout();
        let Some(cluster) = layout.clusters().iter().find(|it| it.contains(&worker)) else {
            return false;
        };
        let is_whole = |&peer: &WorkerId| {
            let is_current = |it: Member| it.worker == peer && self.nodes.is_newest(it);
            !self.seats.is_rebuilding(peer.into())
                && self.slices_of(peer.into()).all(|(_, roles)| roles.copies().any(is_current))
        };
        let roles = layout.slices().iter().filter_map(|slice| self.slices.roles(slice.id));
        cluster.iter().filter(|it| **it != worker).all(is_whole)
            && roles
                .into_iter()
                .all(|roles| roles.copies().chain(roles.third_worker).all(|it| it.worker != worker))
    }

    /// Gives whether it was taken. No machine may lose its place, since seats name it by that.
    pub(super) fn set_roster(&mut self, roster: Roster) -> bool {
        let last = self.seats.roster.as_ref();
        let (revision, machines) = last.map_or((0, 0), |it| (it.revision, it.machines.len()));
        if roster.revision != revision + 1 || roster.machines.len() < machines {
            return false;
        }
        let seats = Arc::make_mut(&mut self.seats);
        (seats.system, seats.version) = (self.lineage.system(), seats.version + 1);
        seats.roster = Some(roster);
        true
    }

    /// Gives whether it was done. A seat's new generation fences its old process, as after a move.
    pub(super) fn replace(&mut self, roster: Roster, renewed: Vec<Move>) -> bool {
        let is_listed = |node: &NodeId| renewed.iter().any(|it| it.node == *node);
        let is_replaced = |place| renewed.iter().any(|it| it.to == place);
        if renewed.iter().any(|it| it.generation != self.seats.generation(it.node))
            || self.seats.moved.iter().any(|(it, seat)| is_replaced(seat.machine) && !is_listed(it))
            || !self.set_roster(roster)
        {
            return false;
        }
        for Move { node, generation, to, port, .. } in renewed {
            let seat = Arc::make_mut(&mut self.seats).moved.entry(node).or_default();
            (seat.machine, seat.port, seat.generation) = (to, port, generation + 1);
            self.nodes.end_incarnation(node);
        }
        true
    }

    /// Notes which of the slice's copies have become current at new seats. A move ends the worker's
    /// incarnation, so the newest is always at the present seat.
    pub(super) fn note_rebuilt(&mut self, slice: SliceId) {
        let copies = self.slices.roles(slice).into_iter().flat_map(|roles| roles.copies());
        for copy in copies.filter(|&copy| self.nodes.is_newest(copy)) {
            let node = copy.worker.into();
            if self.seats.is_rebuilding(node)
                && let Some(seat) = Arc::make_mut(&mut self.seats).moved.get_mut(&node)
            {
                seat.former.iter_mut().for_each(|former| _ = former.slices.remove(&slice));
            }
        }
    }

    /// Whether each of the node's slices has two copies, and its own is at its present seat. Once
    /// that has been so, no former directory has anything that the present one lacks.
    pub fn has_two_copies_of_all(&self, node: NodeId) -> bool {
        self.seats.former(node).iter().all(|former| former.slices.is_empty())
            && self.slices_of(node).all(|(_, roles)| roles.standby.is_some())
    }

    pub(super) fn release_former_seats(&mut self, node: NodeId, generation: u64) {
        if self.seats.is_rebuilding(node) && generation == self.seats.generation(node) {
            let seats = Arc::make_mut(&mut self.seats);
            seats.moved.entry(node).and_modify(|seat| seat.former.clear());
            seats.version += 1;
        }
    }

    /// None, unless the node is one of the layout's workers.
    pub fn slices_of(&self, node: NodeId) -> impl Iterator<Item = (SliceId, Roles)> {
        let layout = self.slices.layout();
        let worker = match node {
            NodeId::Worker(worker) if (worker.0 as usize) < layout.worker_count() => Some(worker),
            _ => None,
        };
        let slices = worker.into_iter().flat_map(|worker| layout.slices_on(worker));
        slices.filter_map(|slice| Some((slice.id, self.slices.roles(slice.id)?)))
    }
}
