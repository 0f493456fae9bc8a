//! What an operator is shown of the council's healing, and of a resize.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use serde::Serialize;
use understudy_council::{Findings, PlannedMove, Seat, SeedProgress};
use understudy_placement::NodeId;

use crate::system::System;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Healing {
    /// The machines none of whose nodes answer, and that still have workers or members.
    pub silent: Vec<SilentMachine>,
    pub rebuilds: Vec<Rebuild>,
    /// What a running `resize` has yet to do.
    pub moves: Vec<PendingMove>,
    /// Each reason why healing needs an operator.
    pub alerts: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SilentMachine {
    pub machine: String,
    pub seconds: u64,
    /// Until its nodes are due to be moved. `None` if they never are.
    pub seconds_left: Option<u64>,
}

/// A node that has been moved, and is not yet whole.
#[derive(Clone, Debug, Serialize)]
pub struct Rebuild {
    pub node: String,
    pub from: String,
    pub to: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct PendingMove {
    pub node: String,
    pub from: String,
    pub to: String,
    /// Both are zero until its turn comes.
    pub copied_bytes: u64,
    pub total_bytes: u64,
}

impl Healing {
    pub fn of(system: &System, Findings { silent, mut alerts, moves, .. }: Findings) -> Healing {
        let host = |place: u32| {
            let machine = system.topology.machines.get(place as usize);
            machine.map(|machine| machine.host.clone()).unwrap_or_default()
        };
        let heal_after = Some(system.topology.settings.heal_after()).filter(|it| !it.is_zero());
        let silent = silent.into_iter().map(|(place, silence)| SilentMachine {
            machine: host(place),
            seconds: silence.as_secs(),
            seconds_left: heal_after.map(|after| after.saturating_sub(silence).as_secs()),
        });
        let rebuild = |(node, seat): (NodeId, &Seat)| {
            let from = host(seat.former.last()?.machine);
            Some(Rebuild { node: node.to_string(), from, to: host(seat.machine) })
        };
        let rebuilds = system.seats.rebuilding().filter_map(rebuild).collect();
        if moves.is_none() && system.seats.roster.as_ref().is_some_and(|it| it.is_resizing) {
            alerts.push("a resize is not finished; run `understudy resize` again".to_owned());
        }
        let places = BTreeMap::from_iter(system.locations().iter().map(|it| (it.node, it.place)));
        let pending = |(PlannedMove { node, to, .. }, seed): (_, Option<SeedProgress>)| {
            let SeedProgress { copied_bytes, total_bytes, .. } = seed.unwrap_or_default();
            let from = host(*places.get(&node).filter(|place| **place != to)?);
            Some(PendingMove {
                node: node.to_string(),
                from,
                to: host(to),
                copied_bytes,
                total_bytes,
            })
        };
        let moves = moves.into_iter().flatten().filter_map(pending).collect();
        Healing { silent: silent.collect(), rebuilds, moves, alerts }
    }

    /// For the foot of `status`.
    pub fn lines(&self) -> Vec<String> {
        let silent = self.silent.iter().map(|SilentMachine { machine, seconds, seconds_left }| {
            let outlook = match seconds_left {
                None => "; heal_after is 0, so its nodes stay".to_owned(),
                Some(0) => String::new(),
                Some(left) => format!("; its nodes are due to move in {left} s"),
            };
            format!("Silent:   {machine}, for {seconds} s{outlook}")
        });
        let rebuilds = (self.rebuilds.iter())
            .map(|Rebuild { node, from, to }| format!("Rebuild:  {node}, from {from} to {to}"));
        let alerts = self.alerts.iter().map(|alert| format!("Alert:    {alert}"));
        let begun = Vec::from_iter(self.moves.iter().filter(|it| it.total_bytes > 0));
        let queued = Some(self.moves.len() - begun.len()).filter(|count| *count > 0);
        let queued = queued.map(|count| format!("Move:     {count} not yet begun"));
        let moves =
            begun.iter().map(|PendingMove { node, from, to, copied_bytes, total_bytes }| {
                let (copied, total) = (ByteSize(*copied_bytes), ByteSize(*total_bytes));
                format!("Move:     {node}, from {from} to {to}, {copied} of {total}")
            });
        silent.chain(rebuilds).chain(moves).chain(queued).chain(alerts).collect()
    }
}
