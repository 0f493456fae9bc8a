//! Whether any rows are refused, and what the operator should do about it first.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use futures::future::join_all;
use understudy_host::Host;
use understudy_placement::{Map, NodeId, Slice, WorkerId};

use crate::admin::{self, Reply, Request};
use crate::polling::{ANSWER_LIMIT, Node, State};

/// One reason why requests are refused.
#[derive(Debug)]
pub enum Outage {
    /// The council has no majority, and these members are not serving.
    Council(Vec<String>),
    /// No gateway is serving.
    Gateways(Vec<String>),
    /// The slices of two workers have no current copy that is up.
    Rows { workers: [WorkerId; 2], start_first: Option<WorkerId> },
}

/// Every outage, given the state of all `nodes` and the map as of the same poll.
pub async fn find(host: &Host, nodes: &[Node], map: &Map) -> Vec<Outage> {
    let of_role = |role| nodes.iter().filter(move |node| node.role == role);
    let not_serving = |role| -> Vec<String> {
        of_role(role)
            .filter(|node| node.state != State::Serving)
            .map(|node| node.name.clone())
            .collect()
    };
    let members = not_serving("council");
    if 2 * members.len() >= of_role("council").count() {
        // Without the council the map is unknown, so nothing can be said about slices.
        return vec![Outage::Council(members)];
    }
    let states: Vec<State> = of_role("worker").map(|node| node.state).collect();
    let mut outages = refused_rows(host, map, |worker| states[worker.0 as usize]).await;
    let gateways = not_serving("gateway");
    if gateways.len() == of_role("gateway").count() {
        outages.push(Outage::Gateways(gateways));
    }
    outages
}

async fn refused_rows(host: &Host, map: &Map, state: impl Fn(WorkerId) -> State) -> Vec<Outage> {
    let copies =
        |slice: &Slice| map.roles(slice.id).copies().map(|copy| copy.worker).collect::<Vec<_>>();
    let is_doubtful =
        |slice: &&Slice| copies(slice).into_iter().all(|it| state(it) != State::Serving);
    let doubtful: Vec<&Slice> = map.layout.slices().iter().filter(is_doubtful).collect();

    // A worker that is catching up serves some of its slices, and only it knows which.
    let holders = doubtful.iter().flat_map(|slice| copies(slice));
    let catching_up: BTreeSet<_> = holders.filter(|&it| state(it) == State::CatchingUp).collect();
    let ask = |worker| admin::ask(host, NodeId::from(worker), Request::CurrentCopies, ANSWER_LIMIT);
    let mut served = BTreeSet::new();
    for reply in join_all(catching_up.into_iter().map(ask)).await {
        if let Some(Reply::CurrentCopies(slices)) = reply {
            served.extend(slices);
        }
    }

    let mut by_pair = BTreeMap::new();
    for slice in doubtful.into_iter().filter(|slice| !served.contains(&slice.id)) {
        // The map names the worker that died last, which has every commit. If its disk is gone, the
        // evicted copy needs the third worker.
        let third = map.roles(slice.id).third_worker.map(|member| member.worker);
        let mut workers = [slice.primary, slice.fallback];
        workers.sort();
        let mut by_usefulness = copies(slice).into_iter().chain(third).chain(workers);
        by_pair.entry(workers).or_insert(by_usefulness.find(|&it| state(it) == State::Down));
    }
    by_pair
        .into_iter()
        .map(|(workers, start_first)| Outage::Rows { workers, start_first })
        .collect()
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Outage::Council(members) => {
                write!(
                    f,
                    "all rows, since the council has no majority. Start {} first.",
                    members.join(", ")
                )
            }
            Outage::Gateways(gateways) => {
                write!(f, "all rows, since no gateway is serving. Start {}.", gateways.join(" or "))
            }
            Outage::Rows { workers: [one, other], start_first } => {
                write!(f, "the rows on {one} and {other}. ")?;
                match start_first {
                    Some(worker) => write!(f, "Start {worker} first."),
                    None => write!(f, "Both are running. If this lasts, see `understudy salvage`."),
                }
            }
        }
    }
}
