//! `understudy salvage`: bring back slices that have no current copy, from the newest copies that
//! exist.
//!
//! This is the only command that can lose acknowledged commits. So it first says what would be
//! lost, and acts only once that is confirmed. Each worker checks again that its copy is still as
//! it was described.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{IsTerminal, Write, stdin, stdout};

use futures::future::join_all;
use indicatif::HumanCount;
use understudy_council::Client;
use understudy_host::Host;
use understudy_placement::{Map, Slice, SliceId, WorkerId};
use understudy_worker::SalvageOffer;

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::error::{Context, Error, Result};
use crate::system::System;

pub async fn run(system: &System, confirmed: bool) -> Result<()> {
    let host = system.operator()?;
    let map = Client::new(&host, system.council_config()?).refresh_map().await?;
    let stranded = stranded_slices(&host, &map).await;
    if stranded.is_empty() {
        println!("Every slice has a current copy. There is nothing to salvage.");
        return Ok(());
    }

    let mut plan = Vec::new();
    for (slice, offers) in
        stranded.iter().zip(join_all(stranded.iter().map(|slice| offers(&host, slice))).await)
    {
        // A copy that lacks files cannot read the tables that they belong to, which is worse than
        // being behind.
        let newest = offers
            .iter()
            .max_by_key(|(_, it)| (it.assessment.missing_files == 0, it.assessment.last));
        println!("{}", describe(slice, &offers, newest));
        plan.extend(newest.map(|(worker, offer)| (*worker, offer.assessment)));
    }
    if plan.is_empty() {
        return Err(Error::NotSalvaged(stranded.len()));
    }
    println!(
        "What is lost stays lost, even if a newer disk comes back: that disk is then overwritten.\n\
         A lost transaction keeps its changes to other slices, so totals, indexes and foreign \
         keys may disagree."
    );
    if !confirmed && !asks_to_go_on()? {
        return Err(Error::NotConfirmed);
    }

    let mut left = stranded.len();
    for (worker, assessment) in plan {
        let slice = assessment.slice;
        match admin::ask_while_alive(&host, worker.into(), Request::Salvage(assessment)).await {
            Some(Reply::Done(Ok(()))) => {
                println!("{slice} is served by {worker}.");
                left -= 1;
            }
            Some(Reply::Done(Err(reason))) => println!("{slice} was not salvaged: {reason}."),
            _ => println!("{slice} may not have been salvaged: {worker} does not answer."),
        }
    }
    if left == 0 { Ok(()) } else { Err(Error::NotSalvaged(left)) }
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

async fn offers(host: &Host, slice: &Slice) -> BTreeMap<WorkerId, SalvageOffer> {
    let ask = async |worker: WorkerId| match admin::ask_while_alive(
        host,
        worker.into(),
        Request::Assess(slice.id),
    )
    .await
    {
        Some(Reply::Assessed(Ok(offer))) => Some((worker, offer)),
        _ => None,
    };
    join_all([slice.primary, slice.fallback].map(ask)).await.into_iter().flatten().collect()
}

fn describe(
    slice: &Slice,
    offers: &BTreeMap<WorkerId, SalvageOffer>,
    newest: Option<(&WorkerId, &SalvageOffer)>,
) -> String {
    let Slice { id, primary, fallback, .. } = *slice;
    let mut lines =
        vec![format!("{id}, the rows on {primary} and {fallback}, has no current copy.")];
    let Some((worker, SalvageOffer { assessment, rows })) = newest else {
        lines.push(
            "Neither worker answers. Start one, on an empty directory if its disk is gone."
                .to_owned(),
        );
        return lines.join("\n  ") + "\n";
    };
    lines.push(format!(
        "The newest copy is on {worker}. It has {} rows, and its log ends at entry {}.",
        HumanCount(*rows),
        assessment.last.index
    ));
    lines.push(match assessment.missing_entries() {
        0 => "No commit would be lost.".to_owned(),
        missing => format!(
            "WOULD BE LOST: every commit to these rows since then, about {} log entries.",
            HumanCount(missing)
        ),
    });
    if assessment.missing_files > 0 {
        lines.push(format!(
            "WOULD BE LOST: {} segment files. The tables that they belong to must be truncated or \
             dropped.",
            assessment.missing_files
        ));
    }
    let other = slice.peer_of(*worker);
    if !offers.contains_key(&other) {
        lines.push(format!(
            "{other} does not answer. If its disk still exists, start it instead of salvaging."
        ));
    }
    lines.join("\n  ") + "\n"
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
