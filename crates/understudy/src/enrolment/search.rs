//! Asks a topology's other machines whether they run its system.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use understudy_host::real::{self, Peers};
use understudy_host::{NetworkError, Service};
use understudy_placement::NodeId;

use crate::admin::{Reply, Request, Whereabouts};
use crate::error::Result;
use crate::system::System;
use crate::topology::Machine;

/// Besides those that have members of the council.
const MACHINES_ASKED: usize = 16;
const PORTS_TRIED: u32 = 4;
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// The first port usually answers, and the others are then spared.
const BETWEEN_PORTS: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Findings {
    /// From a machine that knows the layout.
    pub latest: Option<Whereabouts>,
    pub asked: usize,
    /// The hosts that cannot be reached, or whose processes are stuck.
    pub silent: Vec<String>,
    /// Those that run another system or release, or have other credentials.
    pub refusing: Vec<String>,
}

enum Finding {
    /// Connections are refused, so nothing runs there.
    Idle,
    Silent,
    Refusing,
    Answer(Whereabouts),
}

pub async fn ask_around(wanted: &System) -> Result<Findings> {
    let (machines, peers) = (&wanted.topology.machines, wanted.peers()?);
    let step = machines.len().div_ceil(MACHINES_ASKED);
    let asked = machines.iter().enumerate().filter(|(nth, it)| nth % step == 0 || it.councils > 0);
    let asked = Vec::from_iter(asked.map(|it| it.1).filter(|it| it.host != wanted.machine.host));
    let each = try_join_all(asked.iter().map(|it| ask_machine(wanted, &peers, it))).await?;
    let (mut findings, mut answers) = (Findings::default(), Vec::new());
    for (machine, finding) in asked.iter().zip(each) {
        match finding {
            Finding::Answer(answer) if is_foreign(wanted, &answer) => {
                findings.refusing.push(machine.host.clone())
            }
            Finding::Answer(answer) if answer.layout.is_some() => answers.push(answer),
            Finding::Answer(_) | Finding::Idle => {}
            Finding::Silent => findings.silent.push(machine.host.clone()),
            Finding::Refusing => findings.refusing.push(machine.host.clone()),
        }
    }
    // A `replace` that named this machine may not have reached every node.
    let lists_it = |all: &[Machine]| all.iter().any(|it| it.host == wanted.machine.host);
    let latest = answers.into_iter().max_by_key(|it| (it.seats.version, lists_it(&it.machines)));
    Ok(Findings { latest, asked: asked.len(), ..findings })
}

/// A machine that has data must not take the roster of another system that has the same name.
fn is_foreign(own: &System, answer: &Whereabouts) -> bool {
    let owners =
        Vec::from_iter(own.node_directories().into_iter().filter_map(|it| own.owner_of(it)));
    answer.seats.system.is_some_and(|it| !owners.is_empty() && !owners.contains(&it))
}

/// Tries only ports that the topology gives to the machine. A node or the
/// [signpost](super::signpost) has the first, unless that node is down.
async fn ask_machine(wanted: &System, peers: &Peers, machine: &Machine) -> Result<Finding> {
    let ask = async |(nth, port): (u32, u16)| {
        sleep(nth * BETWEEN_PORTS).await;
        let asking = ask_at(wanted, peers, machine.node_address(port));
        timeout(ANSWER_LIMIT, asking).await.unwrap_or(Ok(Finding::Silent))
    };
    let ports = (0..machine.node_count().clamp(1, PORTS_TRIED)).zip(machine.node_ports());
    let (mut findings, mut so_far) = (FuturesUnordered::from_iter(ports.map(ask)), Finding::Idle);
    while let Some(finding) = findings.next().await {
        match finding? {
            answer @ Finding::Answer(_) => return Ok(answer),
            Finding::Idle => {}
            doubt => so_far = doubt,
        }
    }
    Ok(so_far)
}

async fn ask_at(wanted: &System, peers: &Peers, address: String) -> Result<Finding> {
    match TcpStream::connect(&address).await {
        Ok(_) => {}
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Ok(Finding::Idle),
        Err(_) => return Ok(Finding::Silent),
    }
    let addresses = Arc::new([(NodeId::Operator, address)].into());
    let host = real::operator(&wanted.directory, Peers { addresses, ..peers.clone() })?;
    Ok(match host.call(NodeId::Operator, Service::Admin, &Request::Whereabouts).await {
        Ok(Reply::Whereabouts(answer)) => Finding::Answer(answer),
        Ok(_) | Err(NetworkError::Starting(_)) => Finding::Silent,
        Err(_) => Finding::Refusing,
    })
}
