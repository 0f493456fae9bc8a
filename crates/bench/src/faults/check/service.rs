//! Which errors the faults excuse, and which refusals they demand.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Breaches, Promise};
use crate::engine::Engine;
use crate::faults::history::{Ending, Fact, Fault, History, Micros, Severity, Transaction, Work};

const REFUSAL_LIMIT: Micros = Duration::from_secs(10).as_micros() as Micros;

pub fn check(history: &History, breaches: &mut Breaches) {
    for transaction in &history.transactions {
        let faults: Vec<_> =
            history.faults.iter().filter(|fault| fault.overlaps(transaction)).collect();
        let stranding =
            faults.iter().find(|fault| strands(history, fault, transaction) == Some(true));
        let is_cut_off = faults.iter().any(|fault| fault.struck_gateway_of(transaction));
        if let Some(complaint) =
            stranding.and_then(|fault| improper_refusal(fault, transaction, is_cut_off))
        {
            breaches.add(
                Promise::Available,
                format!("{transaction} needed rows with no copy up, and {complaint}"),
            );
        }
        let Ending::Failed { code, message, .. } = &transaction.ending else { continue };
        if code != "wrong" && is_excused(history, &faults, transaction, code) {
            continue;
        }
        let promise = if code == "wrong" { Promise::Serializable } else { Promise::Available };
        let sql = transaction.statements.last().map_or("", |statement| &statement.sql);
        let during = faults.last().map_or("no fault", |fault| &fault.kind);
        breaches.add(promise, format!("{transaction}, during {during}: `{sql}`: {message}"));
    }
}

fn is_excused(history: &History, faults: &[&Fault], transaction: &Transaction, code: &str) -> bool {
    let is_conflict = matches!(code, "40001" | "40P01");
    if is_conflict && (may_conflict(transaction.work) || history.setup.engine == Engine::Postgres) {
        return true;
    }
    let is_refusal = is_conflict || matches!(code, "58000" | "40003" | "53100");
    let is_cut_off = matches!(code, "connection" | "timeout");
    if history.setup.is_remote && history.faults.is_empty() {
        return is_refusal || is_cut_off;
    }
    faults.iter().any(|fault| match fault.severity {
        _ if fault.struck_gateway_of(transaction) => is_refusal || is_cut_off,
        Severity::Tolerated => false,
        // The last worker of three has no second disk for a write.
        Severity::TwoDown if code == "58000" && is_write_to_last_of_three(history, transaction) => {
            true
        }
        Severity::TwoDown => is_refusal && strands(history, fault, transaction) != Some(false),
        Severity::Outage => is_refusal,
    })
}

fn is_write_to_last_of_three(history: &History, transaction: &Transaction) -> bool {
    let workers: BTreeSet<_> = history.setup.counter_workers.iter().flatten().collect();
    workers.len() == 3 && transaction.facts().any(|fact| matches!(fact, Fact::Increment(_)))
}

/// Readers never conflict, the batch always wins, and the rest write only rows of their own.
fn may_conflict(work: Work) -> bool {
    use Work::*;
    // A table's last replacement may still be committing, if its client vanished.
    matches!(work, Append | TakeTicket | SwapShift | Transfer | MoveStock | ReplaceTable)
}

/// Whether the fault took both copies of the transaction's rows. That is known only of the
/// counters.
fn strands(history: &History, fault: &Fault, transaction: &Transaction) -> Option<bool> {
    let workers = transaction.facts().find_map(|fact| match fact {
        Fact::Increment(id) | Fact::AskCounter(id) => history.setup.counter_workers.get(*id),
        _ => None,
    })?;
    Some(
        fault.severity == Severity::TwoDown
            && workers.iter().all(|worker| fault.nodes.contains(worker)),
    )
}

/// A request is judged only if the outage began before it, and lasted for all the time that it is
/// allowed. A gateway that is cut off too cannot know which workers are down, and names the council
/// instead.
fn improper_refusal(fault: &Fault, request: &Transaction, is_cut_off: bool) -> Option<String> {
    if request.began < fault.began
        || fault.relieved < request.ended.min(request.began + REFUSAL_LIMIT)
    {
        return None;
    }
    match &request.ending {
        _ if request.ended - request.began > REFUSAL_LIMIT => {
            Some(format!("waited {:.1?}", request.took()))
        }
        Ending::Failed { code, message, .. } if code == "58000" => {
            let names_them = fault.nodes.iter().all(|worker| message.contains(worker));
            let names_council = is_cut_off && message.contains("council");
            (!names_them && !names_council)
                .then(|| format!("was not told of {:?}: {message}", fault.nodes))
        }
        ending => Some(format!("ended as {ending:?}")),
    }
}
