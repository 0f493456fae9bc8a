//! `understudy salvage`: bring back slices that have no current copy, from the newest copies that
//! exist.
//!
//! This is the only command that can lose acknowledged commits. So it first says what would be
//! lost, and acts only once that is confirmed. Each worker checks again that its copy is still as
//! it was described. The copy of a worker that is running is never given up undescribed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{IsTerminal, Write, stdin, stdout};
use std::pin::pin;
use std::time::{Duration, Instant};

use futures::future::join_all;
use indicatif::HumanCount;
use understudy_council::Client;
use understudy_fallback::Assessment;
use understudy_host::Host;
use understudy_placement::{Map, NodeId, Slice, SliceId, Timestamp, WorkerId};
use understudy_rows::TableId;
use understudy_sql::{Salvage, table_in_entry};
use understudy_worker::SalvageOffer;

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::error::{Context, Error, Result};
use crate::healing::{Healing, Rebuild};
use crate::polling::ANSWER_LIMIT;
use crate::system::System;
use crate::topology::racks::first_few;

/// How long a worker that is running is given to describe its copy, or to bring its slice back.
const DESCRIPTION_LIMIT: Duration = Duration::from_secs(10);
const QUIET_REFILL: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(200);

/// A slice that seems to have no current copy, and what its workers have said of it.
struct Stranded {
    slice: Slice,
    offers: BTreeMap<WorkerId, SalvageOffer>,
    /// A worker that answered but made no offer, and why. It may well have every commit.
    undescribed: Option<(WorkerId, String)>,
}

pub async fn run(system: &System, confirmed: bool, preferred: &[NodeId]) -> Result<()> {
    let host = system.operator()?;
    let council = Client::new(&host, system.council_config()?);
    let stranded = survey(&host, &council).await?;
    if stranded.is_empty() {
        println!("Every slice has a current copy. There is nothing to salvage.");
        return Ok(());
    }

    let mut plan = Vec::new();
    for Stranded { slice, offers, undescribed } in &stranded {
        if let Some((worker, reason)) = undescribed {
            println!(
                "{} is left alone, since {worker} is running and has not described its copy:\n  \
                 {reason}.\n  Run this again later, or stop {worker} to give its copy up.\n",
                slice.id
            );
            continue;
        }
        let chosen = choose(offers, preferred);
        println!("{}", describe(slice, offers, chosen));
        plan.extend(chosen.map(|worker| {
            let silent = Some(slice.peer_of(worker)).filter(|peer| !offers.contains_key(peer));
            (worker, offers[&worker].assessment, silent)
        }));
    }
    other_sources(system, &host, &council).await?.iter().for_each(|line| println!("{line}\n"));
    if plan.is_empty() {
        return Err(Error::NotSalvaged(stranded.len()));
    }
    let lossy = plan.iter().filter(|(_, assessment, _)| assessment.missing_entries() > 0);
    let lossy = Vec::from_iter(lossy.map(|(worker, assessment, _)| (*worker, assessment.slice)));
    let reaches =
        join_all(lossy.iter().map(|&(worker, slice)| reach_of(&host, worker, slice))).await;
    tables_at_risk(&council, &reaches).await?.iter().for_each(|line| println!("{line}"));
    println!(
        "What is lost stays lost, even if a newer disk comes back: that disk is then overwritten.\n\
         A lost transaction keeps its changes to other slices, so totals, indexes and foreign \
         keys may disagree."
    );
    if !confirmed && !asks_to_go_on()? {
        return Err(Error::NotConfirmed);
    }

    // The operator may have taken minutes to answer.
    let returned = answering(&host, plan.iter().filter_map(|(.., silent)| *silent).collect()).await;
    let previous = council.past(Timestamp(u64::MAX)).await?.salvaged();
    let mut left = stranded.len();
    // All at once, so that a query which starts again for one slice is not ended by the next.
    let salvages = plan.into_iter().map(async |(worker, assessment, silent)| {
        let reply = match silent.filter(|peer| returned.contains(peer)) {
            Some(peer) => Some(Reply::Done(Err(format!("{peer} has come back")))),
            None => {
                admin::ask_while_alive(&host, worker.into(), Request::Salvage(assessment)).await
            }
        };
        (worker, assessment.slice, reply)
    });
    for (worker, slice, reply) in join_all(salvages).await {
        match reply {
            Some(Reply::Done(Ok(()))) => {
                println!("{slice} is served by {worker}.");
                left -= 1;
            }
            Some(Reply::Done(Err(reason))) => println!("{slice} was not salvaged: {reason}."),
            _ => println!("{slice} may not have been salvaged: {worker} does not answer."),
        }
    }
    if let Some(whole_until) = reaches.iter().map(|it| it.0).min().filter(|_| left < stranded.len())
    {
        let held = reaches[0].1.iter().copied().filter(|&id| is_in_all(&reaches, id)).collect();
        let report = refill(system, &host, Salvage { whole_until, previous, held }).await;
        report.iter().for_each(|line| println!("{line}"));
    }
    if left == 0 { Ok(()) } else { Err(Error::NotSalvaged(left)) }
}

/// Has a gateway put back the rows of the tables that were rewritten since the copies were whole.
async fn refill(system: &System, host: &Host, salvage: Salvage) -> Vec<String> {
    let reply = match admin::a_gateway(system, host, false).await {
        Some(gateway) => {
            let mut asking = pin!(admin::ask_while_alive(host, gateway, Request::Refill(salvage)));
            match tokio::time::timeout(QUIET_REFILL, &mut asking).await {
                Ok(reply) => reply,
                Err(_) => {
                    println!(
                        "Putting back the rows of rewritten tables. This waits for transactions \
                         that have locks on them: see understudy.lock_waits."
                    );
                    asking.await
                }
            }
        }
        None => None,
    };
    let reason = match reply {
        Some(Reply::Sentences(Ok(report))) => return report,
        Some(Reply::Sentences(Err(error))) => error.message,
        _ => "no gateway answers".to_owned(),
    };
    vec![format!("Any rewritten table may have its earlier rows only in its history: {reason}.")]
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

/// A timestamp up to which a copy has every commit, and the tables that are in it.
type Reach = (Timestamp, Vec<TableId>);

fn is_in_all(reaches: &[Reach], table: TableId) -> bool {
    reaches.iter().all(|(_, tables)| tables.binary_search(&table).is_ok())
}

async fn reach_of(host: &Host, worker: WorkerId, slice: SliceId) -> Reach {
    match admin::ask(host, worker.into(), Request::Reach(slice), SILENCE_LIMIT).await {
        Some(Reply::Reach(Some(reach))) => reach,
        _ => Default::default(),
    }
}

/// Names the tables that have been written since one of these copies was whole.
async fn tables_at_risk(council: &Client, reaches: &[Reach]) -> Result<Vec<String>> {
    let Some(whole_until) = reaches.iter().map(|it| it.0).min() else { return Ok(Vec::new()) };
    let (now, catalog) = (council.timestamp().await?.timestamp, council.latest_catalog());
    let (mut changed, mut absent) = (Vec::new(), Vec::new());
    for (_, entry) in catalog.scan("") {
        if let Some(id) = entry.table
            && let Ok(table) = table_in_entry(&entry.value)
            && council.last_changed(id, now).await? > whole_until
        {
            let list = if is_in_all(reaches, id) { &mut changed } else { &mut absent };
            list.push(format!("{}.{}", table.schema, table.name).escape_debug().to_string());
        }
    }
    let changed = (!changed.is_empty())
        .then(|| format!("These tables may lose changes: {}.", changed.join(", ")));
    let absent = (!absent.is_empty()).then(|| {
        format!(
            "These tables may lose ALL their rows in such a slice: {}.\n  They have been filled \
             or rewritten since, as by ALTER TABLE. Those that were only\n  rewritten get their \
             earlier rows back, if a gateway is running and their history lasts.",
            absent.join(", ")
        )
    });
    Ok(changed.into_iter().chain(absent).collect())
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

/// The copy to serve from. The other is then overwritten, so if each may have rows that the other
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
        let SalvageOffer { assessment, rows } = offer;
        lines.push(format!(
            "The {which} copy is on {worker}. It has {} rows, and its log ends at entry {}.",
            HumanCount(rows),
            assessment.last.index
        ));
        if chosen.is_some_and(|chosen| chosen != worker) {
            lines.push("It would be overwritten.".to_owned());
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
fn asks_to_go_on() -> Result<bool> {
    if !stdin().is_terminal() {
        return Ok(false);
    }
    print!("Type \"salvage\" to go on: ");
    let mut answer = String::new();
    stdout().flush().and_then(|()| stdin().read_line(&mut answer)).doing("read the answer")?;
    Ok(answer.trim() == "salvage")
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
