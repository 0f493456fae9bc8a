//! `understudy status`.

use std::collections::HashMap;

use bytesize::ByteSize;
use comfy_table::{Table, presets};

use crate::by_machine::{self, MachineSummary};
use crate::error::{Error, Result};
use crate::follower::FollowerStatus;
use crate::outage;
use crate::polling::{CatchUp, Node, State, StatusPoller, usage_of};
use crate::releases::Programs;
use crate::system::System;

/// The table is followed by an error if any rows are refused. The JSON never is.
pub async fn run(system: &System, json: bool) -> Result<()> {
    let host = system.operator()?;
    let poller = StatusPoller::new(system, host.clone())?;
    let usage = usage_of(&host, system.locations().iter().map(|it| it.node).collect());
    let (mut statuses, programs, usage) =
        tokio::join!(poller.everything(), Programs::of(system, &host), usage);
    let machines = by_machine::summarize(system, &statuses.nodes, &usage);
    let programs = programs?;
    for (node, location) in statuses.nodes.iter_mut().zip(system.locations()) {
        node.version = programs.versions.get(&location.node).cloned();
    }
    let backup_age = crate::polling::backup_age_seconds(&statuses.nodes);
    let following = crate::polling::following(&statuses.nodes);
    if json {
        let mut report = serde_json::json!(statuses);
        report["machines"] = serde_json::json!(machines);
        report["other_release"] = programs.other_release().map(|it| it.to_string()).into();
        report["backup_age_seconds"] = backup_age.into();
        report["following"] = following.as_ref().map(|it| &*it.from).into();
        report["following_lag_seconds"] = following.as_ref().and_then(|it| it.lag_seconds).into();
        report["following_problem"] = following.and_then(|it| it.problem).into();
        println!("{report:#}");
        return Ok(());
    }
    programs.require_this_release()?;
    println!(
        "{}\n\nSQL:      {}\nConsole:  {}",
        table(&statuses.nodes, &machines),
        statuses.sql.join(" "),
        statuses.console
    );
    if let Some(age) = backup_age.map(std::time::Duration::from_secs) {
        println!("Backup:   {} ago", humantime::format_duration(age));
    }
    if let Some(FollowerStatus { from, lag_seconds, problem }) = following {
        let lag =
            lag_seconds.map(|it| humantime::format_duration(std::time::Duration::from_secs(it)));
        println!("Follows:  {from}, {}", lag.map_or("loading".into(), |it| format!("{it} behind")));
        problem.iter().for_each(|it| println!("Alert:    the next backup is not applied: {it}"));
    }
    programs.lines().iter().for_each(|line| println!("{line}"));
    statuses.nodes.iter().filter_map(warn_of_one_disk).for_each(|warning| println!("{warning}"));
    statuses.rack_warnings.iter().for_each(|warning| println!("Warning:  {warning}"));
    statuses.healing.lines().iter().for_each(|line| println!("{line}"));
    let outages = outage::find(&host, &statuses.nodes, &poller.map()).await;
    outages.iter().for_each(|outage| println!("Refused:  {outage}"));
    if outages.is_empty() { Ok(()) } else { Err(Error::RowsRefused) }
}

/// The nodes of each machine, under a line about it.
fn table(nodes: &[Node], machines: &[MachineSummary]) -> String {
    let by_name = HashMap::<_, _>::from_iter(nodes.iter().map(|node| (&node.name, node)));
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.set_header([
        "node",
        "state",
        "pid",
        "cluster",
        "rows",
        "stored",
        "undo journal",
        "missed changes",
    ]);
    table.add_rows(machines.iter().flat_map(|it| &it.nodes).map(|name| row(by_name[name])));
    let mut rows = table.lines().map(|line| line.trim_end().to_owned());
    let mut lines = Vec::from_iter(rows.next());
    for machine in machines {
        lines.push(heading(machine));
        lines.extend(rows.by_ref().take(machine.nodes.len()));
    }
    lines.join("\n")
}

fn heading(machine: &MachineSummary) -> String {
    let rack = machine.rack.as_ref().map(|rack| format!(" in rack {rack}")).unwrap_or_default();
    let leaving = if machine.leaving { ", leaving" } else { "" };
    let facts = match machine.free_disk_bytes.map(ByteSize) {
        Some(free) => format!("{} stored, {free} free", ByteSize(machine.stored_bytes)),
        None if machine.nodes.is_empty() => "no nodes".to_owned(),
        None => "no answer".to_owned(),
    };
    format!("{}{rack}{leaving}: {facts}", machine.host)
}

fn warn_of_one_disk(node: &Node) -> Option<String> {
    let slices = &node.worker.as_ref()?.slices_on_one_disk;
    (!slices.is_empty()).then(|| {
        format!(
            "Warning:  the latest commits to {} are on one disk only, {}'s",
            slices.join(", "),
            node.name
        )
    })
}

fn row(node: &Node) -> Vec<String> {
    let state = match (node.state, node.worker.as_ref().and_then(|worker| worker.catch_up.as_ref()))
    {
        (State::Serving, _) if node.leader == Some(true) => "serving, leader".to_owned(),
        (State::Serving, _) => "serving".to_owned(),
        (State::CatchingUp, Some(CatchUp { copied_bytes, total_bytes, seconds_left })) => {
            let left =
                seconds_left.map(|seconds| format!(", {seconds:.0} s left")).unwrap_or_default();
            format!("catching up, {} of {}{left}", ByteSize(*copied_bytes), ByteSize(*total_bytes))
        }
        (State::CatchingUp, None) => "catching up".to_owned(),
        (State::Down, _) => "down".to_owned(),
    };
    let is_quarantined = node.worker.as_ref().is_some_and(|worker| worker.quarantined);
    let state = if is_quarantined { format!("{state}, quarantined") } else { state };
    let mut cells =
        vec![node.name.clone(), state, node.pid.map(|pid| pid.to_string()).unwrap_or_default()];
    if let Some(worker) = &node.worker {
        cells.push(worker.cluster.to_string());
        if node.state != State::Down {
            cells.push(indicatif::HumanCount(worker.rows).to_string());
            let sizes = [worker.stored_bytes, worker.undo_bytes, worker.missed_change_bytes];
            cells.extend(sizes.map(|bytes| ByteSize(bytes).to_string()));
        }
    }
    cells
}
