//! The system's identity, and the test by which a council finds that it has gone back.
//!
//! A council whose members have all come back on old disks looks healthy to itself. It would give
//! out timestamps, epochs and table ids a second time. But the other nodes have seen what it has
//! lost. So every answer carries a [`Mark`], which names a point in the council's history, and
//! every question brings the latest mark that its sender has, as a [`Witness`].
//!
//! A count would not do for a mark, since a council that has gone back counts up again. So each
//! leader begins its *tenure* by logging a random number, and the state keeps the count at which
//! every tenure ended. A council can lose entries only by restarting, and so by ending a tenure
//! early. A mark from the lost entries then lies past the end of its tenure, or in one that is not
//! known at all, and that stays so however long the council runs on. The first tenure's number is
//! the system's identity.
//!
//! The invariants are these:
//!
//! 1. A mark is only ever taken from committed state. So a council that has lost nothing has every
//!    mark, and there is no false alarm.
//! 2. A witness whose mark the council lacks gets no answer.
//! 3. While there is evidence that the council has gone back, nobody gets one. The evidence is a
//!    *dissenter*, whose mark is of this system, or that half of the workers are *strangers*, which
//!    have another system's mark and have never registered here. Fewer are stray directories.
//! 4. A node's evidence stands until it starts again with a mark that the council has, or none.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use understudy_host::SystemId;
use understudy_placement::NodeId;

use super::{Command, State};
use crate::CouncilError;

/// A point in the history of one system's council.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub(crate) system: SystemId,
    pub(crate) tenure: u64,
    /// Counts the commands since the founding whose loss would matter.
    pub(crate) changes: u64,
}

/// Who is asking, and the latest that it has heard from the council.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub node: NodeId,
    pub mark: Option<Mark>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// `None` until the first tenure begins.
    pub now: Option<Mark>,
    /// For each earlier tenure, the count of changes at its end.
    ended: BTreeMap<u64, u64>,
    dissenters: BTreeMap<NodeId, Witness>,
    strangers: BTreeSet<NodeId>,
}

impl Lineage {
    pub fn system(&self) -> Option<SystemId> {
        self.now.map(|now| now.system)
    }

    pub fn begin_tenure(&mut self, tenure: u64) {
        let last = self.now.inspect(|last| _ = self.ended.insert(last.tenure, last.changes));
        self.now = Some(match last {
            Some(last) => Mark { tenure, changes: last.changes + 1, ..last },
            None => Mark { system: SystemId(tenure), tenure, changes: 0 },
        });
    }

    /// An idle system logs nothing but the advance of its horizons, which a council would simply
    /// make again. If that counted, every node would keep writing new marks to its disk.
    pub fn count(&mut self, command: &Command) {
        let is_routine = matches!(
            command,
            Command::AdvanceHorizon(..)
                | Command::AdvanceHorizonOfFormat11(..)
                | Command::NoteTime { .. }
                | Command::DateEntry(..)
                | Command::ForgetHistory(..)
        );
        // That counts itself, once the tenure before it has ended.
        let begins_tenure = matches!(command, Command::BeginTenure(_));
        if let Some(now) = self.now.as_mut().filter(|_| !is_routine && !begins_tenure) {
            now.changes += 1;
        }
    }

    /// Whether this history holds all that the witness has seen.
    pub fn agrees_with(&self, witness: Witness) -> bool {
        witness.mark.is_none_or(|mark| self.holds(mark))
    }

    pub fn holds(&self, mark: Mark) -> bool {
        let current = self.now.filter(|now| now.tenure == mark.tenure).map(|now| now.changes);
        let end = current.or_else(|| self.ended.get(&mark.tenure).copied());
        end.is_some_and(|end| mark.changes <= end)
    }

    pub fn is_foreign(&self, witness: Witness) -> bool {
        witness.mark.is_some_and(|mark| Some(mark.system) != self.system())
    }

    /// Whether this history holds something that `other` has been shown to have lost.
    pub fn has_what_is_lost_from(&self, other: &Lineage) -> bool {
        other.dissenters.values().any(|&dissenter| self.agrees_with(dissenter))
    }

    pub fn has_evidence_from(&self, node: NodeId) -> bool {
        self.dissenters.contains_key(&node) || self.strangers.contains(&node)
    }
}

impl State {
    /// Records what the witness shows, in place of whatever its node has shown before.
    pub(super) fn hear(&mut self, witness: Witness) -> Result<(), CouncilError> {
        let (lineage, node) = (&mut self.lineage, witness.node);
        if lineage.agrees_with(witness) {
            lineage.dissenters.remove(&node);
            lineage.strangers.remove(&node);
            Ok(())
        } else if lineage.is_foreign(witness) {
            if matches!(node, NodeId::Worker(_)) && !self.nodes.has_registered(node) {
                lineage.strangers.insert(node);
            }
            self.check_lineage().and(Err(CouncilError::OtherSystem(node)))
        } else {
            // A command keeps no mark, so it could never withdraw its evidence.
            lineage.dissenters.extend((node != NodeId::Operator).then_some((node, witness)));
            Err(CouncilError::WentBack(node))
        }
    }

    /// Fails while there is evidence that the council has gone back.
    pub fn check_lineage(&self) -> Result<(), CouncilError> {
        let Lineage { dissenters, strangers, .. } = &self.lineage;
        let is_outnumbered = 2 * strangers.len() >= self.slices.layout().worker_count();
        match (dissenters.keys().next(), strangers.first()) {
            (Some(&dissenter), _) => Err(CouncilError::WentBack(dissenter)),
            (_, Some(&stranger)) if is_outnumbered => Err(CouncilError::FoundedAgain(stranger)),
            _ => Ok(()),
        }
    }

    /// Whether this is a gateway that has served another system, and never this one. It has no data
    /// to bring along, so it may change sides once [most workers have](Self::has_most_workers).
    pub fn is_inherited_gateway(&self, witness: Witness) -> bool {
        matches!(witness.node, NodeId::Gateway(_))
            && self.lineage.is_foreign(witness)
            && !self.nodes.has_registered(witness.node)
    }

    /// Whether so many workers have registered that the rest could not outnumber them as strangers.
    pub fn has_most_workers(&self) -> bool {
        2 * self.nodes.registered_workers() > self.slices.layout().worker_count()
    }
}
