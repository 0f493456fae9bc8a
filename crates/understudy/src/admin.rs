//! What a command, or another node on its behalf, may ask of a gateway or a worker.
//!
//! Some of it reads and writes the server's files. Whoever can send it holds the nodes' own
//! credentials.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_council::Seats;
use understudy_fallback::Comparison;
use understudy_host::{Host, Service};
use understudy_jobs::backup::{JobId, Progress};
use understudy_placement::{Layout, NodeId, SliceId, Timestamp};
use understudy_rows::TableId;
use understudy_sql::{Actor, Database, Report, RoleId, Signal};
use understudy_transaction::TableSize;
use understudy_values::SqlError;
use understudy_worker::{SalvageOffer, Worker};

use crate::follower::FollowerStatus;
use crate::jobs::{Job, Jobs};
use crate::lifecycle::{Departure, Lifecycle};
use crate::program;
use crate::settings::{Changes, Settings};
use crate::system::{LaterEdits, System};
use crate::topology::{Machine, Replacements};
use crate::usage::Usage;

pub const SILENCE_LIMIT: Duration = Duration::from_secs(5);
const GATEWAY_WAIT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub enum Request {
    Status,
    /// Asks only for a sign of life.
    Nothing,
    /// A worker is drained first.
    Depart(Departure),
    IsDeparting,
    Adopt(Vec<Machine>),
    /// A node that does not know the layout holds this for so long, in case it learns it.
    Layout(Duration),
    /// Gives a member the operator's word that the system is new.
    Found,
    /// Asks any node for the latest that it has heard of.
    Seats,
    /// Asks any node for the machines that it knows, and the settings that it runs with.
    Topology,

    CompareCopies,
    CurrentCopies,
    /// Only for a slice that has no current copy.
    Assess(SliceId),
    TablesHeld(SliceId),
    Salvage(SalvageOffer),
    TableSizes,
    Rollups,

    Run(JobId, Job),
    Progress(JobId),
    /// With the format from which the system has been upgraded.
    ReviewUpgrade(understudy_formats::Format),
    Report(Actor),
    Plan(i32, Actor),
    /// With the most statements that are wanted of each class.
    History(Actor, usize),
    Signal(Signal),
    CountSessions(RoleId),

    /// Asks any node which settings its machine's topology has changed since it started.
    PendingChanges,
    SaveChanges(Changes),
    Usage,
    Version,
    /// Asks any node whether the program that is installed on its machine could take its place.
    CheckInstalled,
    /// Asks any node for all that a machine needs to find the others.
    Whereabouts,
    /// Asks any node how its topology differs from the notice with this revision.
    EditsSince(u64),
    /// Has a gateway put back the rows that rewritten tables have lost.
    Refill(understudy_sql::Salvage),
    /// Asks a gateway what a rewind would do, perhaps after a salvage of copies that are exact up
    /// to this.
    OfferRewind(Option<Timestamp>),
    Rewind(Timestamp),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Whereabouts {
    pub machines: Vec<Machine>,
    pub replacements: Replacements,
    pub seats: Arc<Seats>,
    /// `None` until the system has been founded.
    pub layout: Option<Layout>,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// Alive, but waiting for the council or reading its disk.
    Starting,
    /// To a request for nothing, or for what another kind of node does.
    Nothing,
    Done(Result<(), String>),
    IsDeparting(bool),
    /// The encoding of a [`Layout`].
    Layout(Bytes),
    /// With the [digest](crate::layout_answers::digest) of the one that the node's topology would
    /// give a new system.
    NoLayoutYet(u64),
    Seats(Arc<Seats>),
    /// The settings are those that differ from the defaults.
    Topology(Vec<Machine>, Changes),

    Worker(understudy_worker::Status),
    Compared(Vec<(SliceId, Result<Comparison, String>)>),
    CurrentCopies(Vec<SliceId>),
    Assessed(Result<SalvageOffer, String>),
    TablesHeld(Vec<TableId>),
    TableSizes(BTreeMap<TableId, TableSize>),
    Rollups(Vec<understudy_worker::ListedRollup>),

    Gateway {
        backup_age_seconds: Option<u64>,
        following: Option<FollowerStatus>,
    },
    Finished(Result<(Progress, Vec<String>), SqlError>),
    Progress(Progress),
    /// For the operator.
    Sentences(Result<Vec<String>, SqlError>),
    Refilled(Result<Vec<(String, bool)>, SqlError>),
    RewindOffer(Result<understudy_sql::RewindOffer, SqlError>),
    Report(Box<Report>),
    Plan(Result<Vec<String>, SqlError>),
    History(Vec<understudy_sql::PastStatement>),
    Signalled(Result<bool, SqlError>),
    SessionCount(usize),

    PendingChanges(Result<Changes, String>),
    Usage(Usage),
    Version(String),
    Whereabouts(Whereabouts),
    Edits(LaterEdits),
}

pub async fn ask(host: &Host, node: NodeId, request: Request, limit: Duration) -> Option<Reply> {
    tokio::time::timeout(limit, host.call(node, Service::Admin, &request)).await.ok()?.ok()
}

/// For work that may take hours: the node is waited for as long as it shows signs of life.
pub async fn ask_while_alive(host: &Host, node: NodeId, request: Request) -> Option<Reply> {
    let fell_silent = async {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            ask(host, node, Request::Nothing, SILENCE_LIMIT).await?;
        }
    };
    tokio::select! {
        reply = ask(host, node, request, Duration::MAX) => reply,
        none = fell_silent => none,
    }
}

/// One on this machine if possible, since the path was typed here. Those that are starting or slow
/// are waited for, and perhaps those that are not running either.
pub async fn a_gateway(system: &System, host: &Host, awaits_restart: bool) -> Option<NodeId> {
    let (mut locations, began) = (system.locations(), std::time::Instant::now());
    locations.retain(|location| matches!(location.node, NodeId::Gateway(_)));
    locations.sort_by_key(|location| !system.is_local(location));
    loop {
        let mut may_come = awaits_restart;
        for location in &locations {
            let asking = ask(host, location.node, Request::Status, Duration::MAX);
            match tokio::time::timeout(SILENCE_LIMIT, asking).await {
                Ok(Some(Reply::Gateway { .. })) => return Some(location.node),
                Ok(None) => {}
                Ok(Some(_)) | Err(_) => may_come = true,
            }
        }
        if !may_come || began.elapsed() > GATEWAY_WAIT {
            return None;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// Answers what any node can, and leaves the rest to `role`, which may also refuse a departure.
fn serve<Replying: Future<Output = Reply> + Send + 'static>(
    host: &Host,
    lifecycle: Arc<Lifecycle>,
    role: impl Fn(Request) -> Replying + Send + Sync + 'static,
) {
    let (role, disk) = (Arc::new(role), host.disk.clone());
    host.serve(Service::Admin, move |_, request| {
        let (lifecycle, role, disk) = (lifecycle.clone(), role.clone(), disk.clone());
        async move {
            match request {
                Request::IsDeparting => Reply::IsDeparting(lifecycle.is_departing()),
                Request::Adopt(machines) => {
                    Reply::Done(blocking(move || lifecycle.adopt(machines)).await)
                }
                Request::Layout(hold) => layout(lifecycle, hold).await,
                Request::Found => {
                    Reply::Done(blocking(move || lifecycle.system.settle_layout()).await)
                }
                Request::PendingChanges => Reply::PendingChanges(
                    blocking(move || lifecycle.unedited.pending(lifecycle.system.clone())).await,
                ),
                Request::SaveChanges(changes) => Reply::Done(
                    blocking(move || lifecycle.unedited.save(&lifecycle.system, &changes)).await,
                ),
                Request::Seats => Reply::Seats(lifecycle.seating.seats.borrow().clone()),
                Request::Topology => {
                    let settings =
                        Settings::default().changes_to(&lifecycle.system.topology.settings);
                    blocking(move || Ok(lifecycle.latest().topology.machines))
                        .await
                        .map_or(Reply::Nothing, |machines| Reply::Topology(machines, settings))
                }
                Request::Whereabouts => whereabouts(move || lifecycle.latest()).await,
                Request::EditsSince(revision) => {
                    let edits = blocking(move || Ok(lifecycle.edits_since(revision))).await;
                    edits.map_or(Reply::Nothing, Reply::Edits)
                }
                Request::Version => Reply::Version(program::VERSION.clone()),
                Request::CheckInstalled => Reply::Done(blocking(program::check_installed).await),
                Request::Usage => blocking(move || Ok(Usage::measure(&*disk)))
                    .await
                    .map_or(Reply::Nothing, Reply::Usage),
                Request::Depart(departure) => match role(request).await {
                    refusal @ Reply::Done(Err(_)) => refusal,
                    _ => {
                        lifecycle.depart_soon(departure);
                        Reply::Done(Ok(()))
                    }
                },
                _ => role(request).await,
            }
        }
    });
}

async fn layout(lifecycle: Arc<Lifecycle>, hold: Duration) -> Reply {
    let reader = lifecycle.clone();
    match blocking(move || reader.layout_answers.look_up(&reader.system)).await {
        Ok(Ok(known)) => Reply::Layout(known),
        Ok(Err(proposed)) => {
            let known = lifecycle.layout_answers.known_within(hold).await;
            known.map_or(Reply::NoLayoutYet(proposed), Reply::Layout)
        }
        Err(_) => Reply::Nothing,
    }
}

pub async fn whereabouts(latest: impl FnOnce() -> System + Send + 'static) -> Reply {
    let read = move || {
        let system = latest();
        let (layout, seats) = (system.known_layout()?, system.seats);
        let (machines, replacements) = (system.topology.machines, system.topology.replacements);
        Ok(Whereabouts { machines, replacements, seats, layout })
    };
    blocking(read).await.map_or(Reply::Nothing, Reply::Whereabouts)
}

/// Runs work that touches files, away from the threads that carry commits.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> crate::error::Result<T> + Send + 'static,
) -> Result<T, String> {
    tokio::task::spawn_blocking(work).await.map_err(words)?.map_err(words)
}

fn words(error: impl ToString) -> String {
    error.to_string()
}

/// A council member goes on answering this way, and is asked for its status through the council's
/// own service.
pub fn serve_starting(host: &Host, lifecycle: Arc<Lifecycle>) {
    let is_worker = matches!(host.node, NodeId::Worker(_));
    serve(host, lifecycle, move |request| async move {
        match request {
            Request::Depart(Departure::Stop) if is_worker => Reply::Done(Err(words(
                "it is still starting, and may have the only current copy of a slice",
            ))),
            _ => Reply::Starting,
        }
    });
}

pub fn serve_gateway(host: &Host, lifecycle: Arc<Lifecycle>, database: Database) {
    let jobs = Arc::new(Jobs::start(&database));
    serve(host, lifecycle, move |request| {
        let (database, jobs) = (database.clone(), jobs.clone());
        async move {
            match request {
                Request::Status => Reply::Gateway {
                    backup_age_seconds: database.backup_age(),
                    following: jobs.follower.status(),
                },
                Request::Run(id, job) => Reply::Finished(jobs.run(&database, id, job).await),
                Request::Progress(id) => Reply::Progress(jobs.progress(id)),
                Request::Report(viewer) => Reply::Report(Box::new(database.report(&viewer))),
                Request::Plan(process_id, viewer) => {
                    Reply::Plan(database.plan_of(process_id, &viewer).await)
                }
                Request::ReviewUpgrade(from) => {
                    Reply::Sentences(database.review_upgrade(from).await)
                }
                Request::Refill(salvage) => {
                    Reply::Refilled(database.refill_rewritten(&salvage).await)
                }
                Request::OfferRewind(coming) => {
                    Reply::RewindOffer(database.offer_rewind(coming).await)
                }
                Request::Rewind(to) => Reply::Sentences(database.rewind(to).await),
                Request::History(viewer, most) => Reply::History(database.history(&viewer, most)),
                Request::CountSessions(role) => Reply::SessionCount(database.count_sessions(&role)),
                Request::Signal(signal) => Reply::Signalled(database.apply_signal(signal)),
                _ => Reply::Nothing,
            }
        }
    });
}

pub fn serve_worker(host: &Host, lifecycle: Arc<Lifecycle>, worker: Worker) {
    serve(host, lifecycle, move |request| {
        let worker = worker.clone();
        async move {
            match request {
                Request::Status => Reply::Worker(worker.status_aside().await),
                Request::Depart(Departure::Move) => {
                    Reply::Done(worker.drain_for_move().await.map_err(words))
                }
                Request::Depart(_) => Reply::Done(worker.drain().await.map_err(words)),
                Request::CurrentCopies => Reply::CurrentCopies(worker.current_copies()),
                Request::Assess(slice) => {
                    Reply::Assessed(worker.assess(slice).await.map_err(words))
                }
                Request::TablesHeld(slice) => Reply::TablesHeld(worker.tables_held(slice)),
                Request::Salvage(agreed) => {
                    Reply::Done(worker.salvage(agreed).await.map_err(words))
                }
                Request::CompareCopies => {
                    let compared = worker.compare_copies().await.into_iter();
                    Reply::Compared(
                        compared.map(|(slice, result)| (slice, result.map_err(words))).collect(),
                    )
                }
                Request::Rollups => {
                    let host = worker.host().clone();
                    Reply::Rollups(host.compute(move || worker.rollups().list()).await)
                }
                Request::TableSizes => Reply::TableSizes(worker.table_sizes()),
                _ => Reply::Nothing,
            }
        }
    });
}
