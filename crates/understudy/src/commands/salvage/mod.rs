//! `understudy salvage`: bring back slices that have no current copy, from the newest copies that
//! exist.
//!
//! This is the only command that can lose acknowledged commits. So it first says what would be
//! lost, and acts only once that is confirmed. Each worker checks again that its copy is still as
//! it was described. The copy of a worker that is running is never given up undescribed.
//!
//! A lost transaction keeps its writes to other slices, unless the operator chooses a rewind. That
//! goes by what the council has noted of the salvage, so it can also be chosen later, or run again.

mod repairs;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{IsTerminal, Write, stdin, stdout};
use std::time::{Duration, Instant};

use futures::future::join_all;
use indicatif::HumanCount;
use understudy_council::Client;
use understudy_fallback::{Assessment, SET_ASIDE};
use understudy_host::Host;
use understudy_placement::{Map, NodeId, Slice, SliceId, Timestamp, WorkerId};
use understudy_rows::TableId;
use understudy_sql::{RewindOffer, Salvage, table_in_entry};
use understudy_worker::SalvageOffer;

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::error::{Context, Error, Result};
use crate::healing::{Healing, Rebuild};
use crate::polling::ANSWER_LIMIT;
use crate::system::System;
use crate::topology::racks::first_few;

/// How long a worker that is running is given to describe its copy, or to bring its slice back.
const DESCRIPTION_LIMIT: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);

/// A slice that seems to have no current copy, and what its workers have said of it.
struct Stranded {
    slice: Slice,
    offers: BTreeMap<WorkerId, SalvageOffer>,
    /// A worker that answered but made no offer, and why. It may well have every commit.
    undescribed: Option<(WorkerId, String)>,
}

/// The copy that is to serve a slice.
struct Chosen {
    worker: WorkerId,
    offer: SalvageOffer,
    /// Its peer, if that has not answered.
    silent: Option<WorkerId>,
}

/// What the copies that lack commits do have.
struct Reach {
    /// They all have every commit up to this.
    whole_until: Timestamp,
    /// The stored tables that they all have as they were then, with rows or without.
    held: BTreeSet<TableId>,
}

pub async fn run(
    system: &System,
    confirmed: bool,
    preferred: &[NodeId],
    rewinds: bool,
) -> Result<()> {
    let host = system.operator()?;
    let council = Client::new(&host, system.council_config()?);
    let stranded = survey(&host, &council).await?;
    if stranded.is_empty() {
        println!("Every slice has a current copy. There is nothing to salvage.");
        return if rewinds { rewind_later(system, &host, confirmed).await } else { Ok(()) };
    }
    let plan = Vec::from_iter(stranded.iter().filter_map(|it| announce(it, preferred)));
    other_sources(system, &host, &council).await?.iter().for_each(|line| println!("{line}\n"));
    if plan.is_empty() {
        return Err(Error::NotSalvaged(stranded.len()));
    } else if rewinds && plan.len() < stranded.len() {
        return Err(Error::CannotRewind("that needs every slice".to_owned()));
    }

    let reach = reach_of(&host, &council, &plan).await?;
    let (mut rewind, mut has_absent_tables) = (None, false);
    if let Some(reach) = &reach {
        match repairs::offer_rewind(system, &host, Some(reach.whole_until)).await {
            Ok(RewindOffer::Possible { to, time, effects }) if rewinds => {
                repairs::describe_rewind(&time, &effects);
                rewind = Some((to, time));
            }
            Err(reason) if rewinds => return Err(Error::CannotRewind(reason)),
            offer => name_the_choice(offer),
        }
        let (changed, absent) = tables_at_risk(&council, reach).await?;
        has_absent_tables = !absent.is_empty();
        if !rewinds {
            name_tables_at_risk(&changed, &absent);
        }
    } else if rewinds {
        println!("Since no commit would be lost, nothing would be rewound.");
    }
    println!(
        "What is lost stays lost. A newer disk that comes back keeps its rows in {SET_ASIDE}/, and \
         serves none of them."
    );
    confirm(confirmed)?;

    let previous = council.past(Timestamp(u64::MAX)).await?.salvaged();
    let left = stranded.len() - salvage_all(&host, &plan).await;
    let mut flaw = None;
    if let Some((to, time)) = rewind.filter(|_| left == 0) {
        match repairs::rewind(system, &host, to, &time).await {
            Ok(()) => return Ok(()),
            Err(reason) => flaw = Some(not_rewound(&reason)),
        }
    }
    let mut slices = council.past(Timestamp(u64::MAX)).await?.salvages;
    slices.retain(|it| it.at > previous);
    if let Some(Reach { whole_until, held }) = reach.filter(|_| !slices.is_empty()) {
        let salvage = Salvage { whole_until, previous, held, slices };
        if !repairs::refill(system, &host, salvage).await.unwrap_or(!has_absent_tables) {
            let lack = "some tables may lack more rows than those of the lost commits";
            flaw.get_or_insert(Error::Incomplete(lack.to_owned()));
        }
    }
    if left > 0 { Err(Error::NotSalvaged(left)) } else { flaw.map_or(Ok(()), Err) }
}

/// The rewind of a salvage that has been done without one, or whose own did not commit.
async fn rewind_later(system: &System, host: &Host, confirmed: bool) -> Result<()> {
    match repairs::offer_rewind(system, host, None).await.map_err(Error::CannotRewind)? {
        RewindOffer::Needless => println!("No salvage has lost a commit, so nothing is rewound."),
        RewindOffer::Done => println!("The tables have been rewound since the last salvage."),
        RewindOffer::Possible { to, time, effects } => {
            repairs::describe_rewind(&time, &effects);
            confirm(confirmed)?;
            repairs::rewind(system, host, to, &time).await.map_err(|it| not_rewound(&it))?;
        }
    }
    Ok(())
}

fn not_rewound(reason: &str) -> Error {
    Error::Incomplete(format!(
        "the tables may still have halves of transactions, since the rewind has failed: {reason}. \
         Remove the cause, and run `salvage --rewind` again"
    ))
}

/// Says what would become of a slice, and gives the copy that would serve it.
fn announce(stranded: &Stranded, preferred: &[NodeId]) -> Option<Chosen> {
    let Stranded { slice, offers, undescribed } = stranded;
    if let Some((worker, reason)) = undescribed {
        println!(
            "{} is left alone, since {worker} is running and has not described its copy:\n  \
             {reason}.\n  Run this again later, or stop {worker} to give its copy up.\n",
            slice.id
        );
        return None;
    }
    let chosen = choose(offers, preferred);
    println!("{}", describe(slice, offers, chosen));
    chosen.map(|worker| {
        let silent = Some(slice.peer_of(worker)).filter(|peer| !offers.contains_key(peer));
        Chosen { worker, offer: offers[&worker], silent }
    })
}

fn name_the_choice(offer: std::result::Result<RewindOffer, String>) {
    println!(
        "A lost transaction keeps its changes to other slices, so totals, indexes and foreign \
         keys may disagree."
    );
    match offer {
        Ok(RewindOffer::Possible { time, .. }) => println!(
            "  With --rewind, now or later, every table is instead put back to {time},\n  the \
             latest time at which all copies are exact."
        ),
        Ok(_) => {}
        Err(reason) => println!("  --rewind cannot undo that: {reason}."),
    }
}

/// Gives how many of the slices are now served.
async fn salvage_all(host: &Host, plan: &[Chosen]) -> usize {
    // The operator may have taken minutes to answer.
    let returned = answering(host, plan.iter().filter_map(|it| it.silent).collect()).await;
    // All at once, so that a query which starts again for one slice is not ended by the next.
    let replies = join_all(plan.iter().map(async |Chosen { worker, offer, silent }| {
        let request = Request::Salvage(*offer);
        match silent.filter(|peer| returned.contains(peer)) {
            Some(peer) => Some(Reply::Done(Err(format!("{peer} has come back")))),
            None => admin::ask_while_alive(host, (*worker).into(), request).await,
        }
    }))
    .await;
    for (Chosen { worker, offer, .. }, reply) in plan.iter().zip(&replies) {
        let slice = offer.assessment.slice;
        match reply {
            Some(Reply::Done(Ok(()))) => println!("{slice} is served by {worker}."),
            Some(Reply::Done(Err(reason))) => println!("{slice} was not salvaged: {reason}."),
            _ => println!("{slice} may not have been salvaged: {worker} does not answer."),
        }
    }
    replies.iter().filter(|it| matches!(it, Some(Reply::Done(Ok(()))))).count()
}

async fn survey(host: &Host, council: &Client) -> Result<Vec<Stranded>> {
    let mut deadline = None;
    loop {
        let slices = stranded_slices(host, &*council.refresh_map().await?).await;
        let stranded = join_all(slices.into_iter().map(|slice| assess(host, slice))).await;
        let deadline = *deadline.get_or_insert_with(|| Instant::now() + DESCRIPTION_LIMIT);
        if stranded.iter().all(|it| it.undescribed.is_none()) || Instant::now() > deadline {
            return Ok(stranded);
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// `None` if no commit would be lost.
async fn reach_of(host: &Host, council: &Client, plan: &[Chosen]) -> Result<Option<Reach>> {
    let lossy = plan.iter().filter(|it| it.offer.assessment.missing_entries() > 0);
    let Some(whole_until) = lossy.clone().map(|it| it.offer.whole_until).min() else {
        return Ok(None);
    };
    let with_rows = lossy.clone().map(async |Chosen { worker, offer, .. }| {
        let request = Request::TablesHeld(offer.assessment.slice);
        match admin::ask(host, (*worker).into(), request, SILENCE_LIMIT).await {
            Some(Reply::TablesHeld(tables)) => BTreeSet::from_iter(tables),
            _ => BTreeSet::new(),
        }
    });
    let with_rows = join_all(with_rows).await.into_iter();
    let mut held = with_rows.reduce(|all, own| &all & &own).unwrap_or_default();

    // This brings the catalog up to date.
    council.timestamp().await?;
    let (catalog, past) = (council.latest_catalog(), council.past(whole_until).await?);
    // A table that existed then can lose only its changes since. An empty disk has lost them all.
    if past.known_from <= whole_until && lossy.clone().all(|it| it.offer.assessment.last.index > 0)
    {
        let former = past.former_entries();
        let unchanged = catalog.scan("").filter(|(key, _)| !former.contains_key(*key));
        let then = unchanged.map(|(_, entry)| entry).chain(former.values().flatten());
        held.extend(then.filter_map(|entry| entry.table));
    }
    Ok(Some(Reach { whole_until, held }))
}

/// The tables that have been written since the copies were whole: those that they hold, and the
/// others.
async fn tables_at_risk(council: &Client, reach: &Reach) -> Result<(Vec<String>, Vec<String>)> {
    let (past, catalog) = (council.past(Timestamp(u64::MAX)).await?, council.latest_catalog());
    let (mut changed, mut absent) = (Vec::new(), Vec::new());
    for (_, entry) in catalog.scan("") {
        if let Some(id) = entry.table
            && let Ok(table) = table_in_entry(&entry.value)
            && past.last_commit(id) > reach.whole_until
        {
            let list = if reach.held.contains(&id) { &mut changed } else { &mut absent };
            list.push(format!("{}.{}", table.schema, table.name).escape_debug().to_string());
        }
    }
    Ok((changed, absent))
}

fn name_tables_at_risk(changed: &[String], absent: &[String]) {
    if !changed.is_empty() {
        println!("These tables may lose changes: {}.", changed.join(", "));
    }
    if !absent.is_empty() {
        println!(
            "These tables may lose ALL their rows in such a slice: {}.\n  They have been made \
             or rewritten since, as by ALTER TABLE. Those that were only\n  rewritten get their \
             earlier rows back, if a gateway is running and their history lasts.",
            absent.join(", ")
        );
    }
}

/// A sentence for each place, besides the slices' own workers, that may have what would be lost.
/// Any worker may have been a third worker.
async fn other_sources(system: &System, host: &Host, council: &Client) -> Result<Vec<String>> {
    let workers = BTreeSet::from_iter(council.map().layout.workers());
    let silent = first_few(workers.difference(&answering(host, workers.clone()).await));
    let mut lines = Vec::from_iter((!silent.is_empty()).then(|| {
        format!("These workers are down, and may have the commits. Start them first: {silent}")
    }));
    let (seats, findings) = council.healing().await?;
    let Healing { rebuilds, alerts, .. } = Healing::of(&system.with_seats(seats.into()), findings);
    lines.extend(rebuilds.iter().map(|Rebuild { node, from, .. }| {
        format!("{node} has a former directory on {from}. If that is down, start it first.")
    }));
    lines.extend(alerts.iter().map(|alert| format!("Alert: {alert}.")));
    Ok(lines)
}

async fn answering(host: &Host, workers: BTreeSet<WorkerId>) -> BTreeSet<WorkerId> {
    let ask = async |worker: WorkerId| {
        admin::ask(host, worker.into(), Request::Nothing, ANSWER_LIMIT).await.map(|_| worker)
    };
    join_all(workers.into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// The slices for which no worker that the council names says that it has a current copy.
async fn stranded_slices(host: &Host, map: &Map) -> Vec<Slice> {
    let current = async |worker: WorkerId| {
        match admin::ask(host, worker.into(), Request::CurrentCopies, SILENCE_LIMIT).await {
            Some(Reply::CurrentCopies(slices)) => slices,
            _ => Vec::new(),
        }
        .into_iter()
        .filter(move |slice| map.roles(*slice).copies().any(|copy| copy.worker == worker))
    };
    let served: BTreeSet<SliceId> =
        join_all(map.layout.workers().map(current)).await.into_iter().flatten().collect();
    map.layout.slices().iter().filter(|slice| !served.contains(&slice.id)).copied().collect()
}

async fn assess(host: &Host, slice: Slice) -> Stranded {
    let ask = async |worker: WorkerId| {
        (worker, admin::ask_while_alive(host, worker.into(), Request::Assess(slice.id)).await)
    };
    let (mut offers, mut undescribed) = (BTreeMap::new(), None);
    for (worker, reply) in join_all([slice.primary, slice.fallback].map(ask)).await {
        match reply {
            Some(Reply::Assessed(Ok(offer))) => _ = offers.insert(worker, offer),
            Some(Reply::Assessed(Err(reason))) => undescribed = Some((worker, reason)),
            Some(_) => undescribed = Some((worker, "it is still starting".to_owned())),
            None => {}
        }
    }
    Stranded { slice, offers, undescribed }
}

/// The copy with the longer log comes first. One that lacks a file can still read its other tables.
fn newest_first(offers: &BTreeMap<WorkerId, SalvageOffer>) -> Vec<(WorkerId, SalvageOffer)> {
    let mut ranked: Vec<_> = offers.iter().map(|(worker, offer)| (*worker, *offer)).collect();
    ranked.sort_by_key(|(_, it)| (Reverse(it.assessment.last), it.assessment.missing_files));
    ranked
}

/// The copy to serve from. The other is then replaced, so if each may have rows that the other
/// lacks, only the operator can choose.
fn choose(offers: &BTreeMap<WorkerId, SalvageOffer>, preferred: &[NodeId]) -> Option<WorkerId> {
    let ranked = newest_first(offers);
    let mut workers = ranked.iter().map(|(worker, _)| *worker);
    workers.find(|worker| preferred.contains(&(*worker).into())).or(match ranked[..] {
        [(_, newer), (_, older)]
            if newer.assessment.missing_files > 0
                && older.assessment.last < newer.assessment.last
                && older.rows > 0 =>
        {
            None
        }
        _ => ranked.first().map(|(worker, _)| *worker),
    })
}

fn describe(
    slice: &Slice,
    offers: &BTreeMap<WorkerId, SalvageOffer>,
    chosen: Option<WorkerId>,
) -> String {
    let Slice { id, primary, fallback, .. } = *slice;
    let mut lines =
        vec![format!("{id}, the rows on {primary} and {fallback}, has no current copy.")];
    for (which, (worker, offer)) in ["newest", "other"].into_iter().zip(newest_first(offers)) {
        let SalvageOffer { assessment, rows, .. } = offer;
        lines.push(format!(
            "The {which} copy is on {worker}. It has {} rows, and its log ends at entry {}.",
            HumanCount(rows),
            assessment.last.index
        ));
        if chosen.is_some_and(|chosen| chosen != worker) {
            lines.push("It would be replaced.".to_owned());
        } else {
            lines.extend(losses(assessment));
        }
    }
    match chosen.map(|worker| slice.peer_of(worker)) {
        Some(other) if offers.contains_key(&other) => {}
        Some(other) => lines.push(format!(
            "{other} does not answer. If its disk still exists, start it instead of salvaging."
        )),
        None if offers.is_empty() => lines.push(
            "Neither worker answers. Start one, on an empty directory if its disk is gone."
                .to_owned(),
        ),
        None => lines.push(
            "Each copy may have rows that the other lacks. Choose one with --prefer WORKER."
                .to_owned(),
        ),
    }
    lines.join("\n  ") + "\n"
}

/// What serving from a copy would lose.
fn losses(assessment: Assessment) -> Vec<String> {
    let mut lines = vec![match assessment.missing_entries() {
        0 => "No commit would be lost.".to_owned(),
        missing => format!(
            "WOULD BE LOST: any commits to these rows since then, in about {} log entries,\n  \
             and, if its disk is old or damaged, those from just before that it has not settled.",
            HumanCount(missing)
        ),
    }];
    if assessment.missing_files > 0 {
        lines.push(format!(
            "WOULD BE LOST: {} segment files. The tables that they belong to must be truncated or \
             dropped.",
            assessment.missing_files
        ));
    }
    lines
}

/// Only a person is asked. A script must pass `--yes`.
fn confirm(is_confirmed: bool) -> Result<()> {
    let mut answer = String::new();
    if !is_confirmed && stdin().is_terminal() {
        print!("Type \"salvage\" to go on: ");
        stdout().flush().and_then(|()| stdin().read_line(&mut answer)).doing("read the answer")?;
    }
    if is_confirmed || answer.trim() == "salvage" { Ok(()) } else { Err(Error::NotConfirmed) }
}

#[cfg(test)]
mod tests {
    use understudy_placement::{Epoch, Position};

    use super::*;

    /// Chooses between the copies of workers 0 and 1, each given by the end of its log, its rows
    /// and its missing files.
    fn chosen(copies: [(u64, u64, usize); 2], preferred: &[NodeId]) -> Option<u32> {
        let offer = |(index, rows, missing_files)| {
            let (slice, epoch) = (SliceId(0), Epoch(1));
            let (last, known) = (Position { epoch, index }, Position { epoch, index: 99 });
            SalvageOffer {
                assessment: Assessment { slice, epoch, last, known, missing_files },
                rows,
                whole_until: Timestamp(0),
            }
        };
        let offers = (0..).map(WorkerId).zip(copies.map(offer)).collect();
        choose(&offers, preferred).map(|worker| worker.0)
    }

    #[test]
    fn a_copy_that_lacks_a_file_is_better_than_an_empty_one() {
        assert_eq!(chosen([(50, 1_000, 1), (0, 0, 0)], &[]), Some(0));
        assert_eq!(chosen([(50, 1_000, 1), (50, 1_000, 0)], &[]), Some(1));
    }

    #[test]
    fn only_the_operator_chooses_between_a_newer_copy_and_a_whole_one() {
        let copies = [(50, 1_000, 1), (40, 900, 0)];
        assert_eq!(chosen(copies, &[]), None);
        assert_eq!(chosen(copies, &[WorkerId(1).into()]), Some(1));
    }
}
