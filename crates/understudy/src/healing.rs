//! What an operator is shown of the council's healing.

use serde::Serialize;
use understudy_council::{Findings, Seat};
use understudy_placement::NodeId;

use crate::system::System;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Healing {
    /// The machines none of whose nodes answer, and that still have workers or members.
    pub silent: Vec<SilentMachine>,
    pub rebuilds: Vec<Rebuild>,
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

impl Healing {
    pub fn of(system: &System, Findings { silent, alerts }: Findings) -> Healing {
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
        Healing { silent: silent.collect(), rebuilds, alerts }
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
        silent.chain(rebuilds).chain(alerts).collect()
    }
}
