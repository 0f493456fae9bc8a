//! `understudy check`: each acting primary digests its own copy and its standby's at one log
//! position.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use understudy_fallback::Comparison;
use understudy_host::Host;
use understudy_placement::{SliceId, WorkerId};

use crate::admin::{self, Reply, Request};
use crate::error::{Error, Result};
use crate::system::System;

const ROUNDS: usize = 2;

pub async fn run(system: &System) -> Result<()> {
    let (host, layout) = (system.operator()?, system.layout()?);
    let mut findings = BTreeMap::new();
    // A slice that is being handed back may be missed by both its workers.
    for _ in 0..ROUNDS {
        let missed = layout.slices().iter().filter(|slice| !findings.contains_key(&slice.id));
        let workers: BTreeSet<_> =
            missed.flat_map(|slice| [slice.primary, slice.fallback]).collect();
        let found = join_all(workers.into_iter().map(|worker| compare(&host, worker))).await;
        found
            .into_iter()
            .flatten()
            .for_each(|(slice, finding)| _ = findings.entry(slice).or_insert(finding));
    }
    let mut failures = 0;
    for slice in layout.slices() {
        let complaint = match findings.get(&slice.id) {
            Some(Ok(comparison)) if comparison.acting_digest == comparison.standby_digest => {
                continue;
            }
            Some(Ok(comparison)) => {
                format!("the copies differ at log entry {}", comparison.position.index)
            }
            Some(Err(reason)) => reason.clone(),
            None => "no acting primary answered".to_owned(),
        };
        println!("{} ({} and {}): {complaint}", slice.id, slice.primary, slice.fallback);
        failures += 1;
    }
    if failures > 0 {
        return Err(Error::CopiesDiffer(failures));
    }
    println!("The two copies of all {} slices agree.", layout.slices().len());
    Ok(())
}

async fn compare(
    host: &Host,
    worker: WorkerId,
) -> Vec<(SliceId, std::result::Result<Comparison, String>)> {
    match admin::ask_while_alive(host, worker.into(), Request::CompareCopies).await {
        Some(Reply::Compared(findings)) => findings,
        _ => Vec::new(),
    }
}
