//! Asks a topology's other machines whether they run its system.

use std::io::ErrorKind;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use understudy_host::real::Peers;
use understudy_host::{NetworkError, Service};
use understudy_placement::NodeId;

use super::signpost;
use crate::admin::{Reply, Request, Whereabouts};
use crate::error::{Error, Result};
use crate::system::System;
use crate::topology::Machine;
use crate::topology::racks::first_few;

/// The first batch has so many machines, besides those that have members of the council.
const MACHINES_SAMPLED: usize = 16;
const MACHINES_AT_ONCE: usize = 64;
const PORTS_TRIED: u32 = 4;
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// The first port usually answers, and the others are then spared.
const BETWEEN_PORTS: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Findings {
    /// The host of a machine that knows the layout, and its answer.
    pub latest: Option<(String, Whereabouts)>,
    /// The host of one that shows more of a system than a new one could inherit.
    pub keeper: Option<String>,
    pub asked: usize,
    /// The hosts on which nothing runs.
    pub idle: Vec<String>,
    /// Those that cannot be reached, or whose processes are stuck.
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

impl Findings {
    /// The rule for founding. A machine that is silent or runs nothing may have the system's data,
    /// so every one must have answered that it has none.
    pub fn require_all_new(&self) -> Result<()> {
        let unheard = first_few(self.refusing.iter().chain(&self.silent).chain(&self.idle));
        match &self.latest {
            Some((host, _)) if self.keeper.is_none() && unheard.is_empty() => {
                Err(Error::Remembered(host.clone()))
            }
            Some((host, _)) => Err(Error::Exists(self.keeper.as_ref().unwrap_or(host).clone())),
            None if unheard.is_empty() => Ok(()),
            None => Err(Error::NotAllNew(unheard)),
        }
    }
}

/// Asks the machines in batches, until none is left or the findings are enough.
pub async fn ask_around(
    wanted: &System,
    is_enough: impl Fn(&Findings) -> bool,
) -> Result<Findings> {
    let (machines, peers) = (&wanted.topology.machines, wanted.peers()?);
    let step = machines.len().div_ceil(MACHINES_SAMPLED);
    let others = machines.iter().enumerate().filter(|(_, it)| it.host != wanted.machine.host);
    let (sample, rest): (Vec<_>, Vec<_>) =
        others.partition(|(nth, it)| nth % step == 0 || it.councils > 0);
    // A `replace` that named this machine may not have reached every node.
    let rank = |it: &Whereabouts| {
        (it.seats.version, it.machines.iter().any(|it| it.host == wanted.machine.host))
    };
    let mut findings = Findings::default();
    for batch in [&sample[..]].into_iter().chain(rest.chunks(MACHINES_AT_ONCE)) {
        let asking = Vec::from_iter(batch.iter().map(|it| ask_machine(wanted, &peers, it.1)));
        findings.asked += batch.len();
        for (finding, (_, machine)) in try_join_all(asking).await?.into_iter().zip(batch) {
            let host = machine.host.clone();
            match finding {
                Finding::Answer(it) if is_foreign(wanted, &it) => findings.refusing.push(host),
                Finding::Answer(it) if it.layout.is_none() => {}
                Finding::Answer(it) => {
                    if !can_be_inherited(wanted, &host, &it) {
                        findings.keeper.get_or_insert(host.clone());
                    }
                    findings.latest.take_if(|(_, latest)| rank(latest) < rank(&it));
                    findings.latest.get_or_insert((host, it));
                }
                Finding::Idle => findings.idle.push(host),
                Finding::Silent => findings.silent.push(host),
                Finding::Refusing => findings.refusing.push(host),
            }
        }
        if is_enough(&findings) {
            break;
        }
    }
    Ok(findings)
}

/// Whether the machine has no node but gateways, and knows of no other place where data might be.
fn can_be_inherited(wanted: &System, host: &str, answer: &Whereabouts) -> bool {
    let mut holders = answer.machines.iter().filter(|it| it.councils > 0 || it.workers > 0);
    answer.seats.version == 0
        && holders.all(|it| it.host != host && wanted.topology.machine(&it.host).is_ok())
}

/// A machine that has data must not take the roster of another system that has the same name.
fn is_foreign(own: &System, answer: &Whereabouts) -> bool {
    let owners =
        Vec::from_iter(own.node_directories().into_iter().filter_map(|it| own.owner_of(it)));
    answer.seats.system.is_some_and(|it| !owners.is_empty() && !owners.contains(&it))
}

/// Tries only ports that the topology gives to the machine. A node or the
/// [signpost] has the first, unless that node is down.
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
    let host = signpost::caller_of(wanted, peers, address)?;
    Ok(match host.call(NodeId::Operator, Service::Admin, &Request::Whereabouts).await {
        Ok(Reply::Whereabouts(answer)) => Finding::Answer(answer),
        Ok(_) | Err(NetworkError::Starting(_)) => Finding::Silent,
        Err(_) => Finding::Refusing,
    })
}
