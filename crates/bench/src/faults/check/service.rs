//! Which errors the faults excuse, and which refusals they demand.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Breaches, Promise};
use crate::engine::Engine;
use crate::faults::history::{Ending, Fact, Fault, History, Micros, Severity, Transaction, Work};

const REFUSAL_LIMIT: Micros = Duration::from_secs(10).as_micros() as Micros;
const AFTER_A_KILL: Duration = Duration::from_secs(1);
const AFTER_SILENCE: Duration = Duration::from_secs(3);
/// So many conflicts without one commit are no longer bad luck.
const MAX_CONFLICTS_WITHOUT_A_COMMIT: usize = 50;

pub fn check(history: &History, breaches: &mut Breaches) {
    check_progress(history, breaches);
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
        if code != "wrong" && is_excused(history, &faults, transaction, code, message) {
            continue;
        }
        let promise = if code == "wrong" { Promise::Serializable } else { Promise::Available };
        let sql = transaction.statements.last().map_or("", |statement| &statement.sql);
        let during = faults.last().map_or("no fault", |fault| &fault.kind);
        breaches.add(promise, format!("{transaction}, during {during}: `{sql}`: {message}"));
    }
}

/// Any one conflict may be fair, but not that a kind of work never commits.
fn check_progress(history: &History, breaches: &mut Breaches) {
    let mut conflicts = BTreeMap::<Work, usize>::new();
    for transaction in &history.transactions {
        if matches!(&transaction.ending, Ending::Failed { code, .. } if is_conflict(code)) {
            *conflicts.entry(transaction.work).or_default() += 1;
        }
    }
    for transaction in history.transactions.iter().filter(|it| it.is_acknowledged()) {
        conflicts.remove(&transaction.work);
    }
    conflicts.retain(|_, count| *count > MAX_CONFLICTS_WITHOUT_A_COMMIT);
    for (work, count) in conflicts {
        let evidence = format!("{work:?} never committed, and conflicted {count} times");
        breaches.add(Promise::Available, evidence);
    }
}

/// Holds the smallest reads and writes to the promised limits on waiting.
pub fn check_waits(history: &History, breaches: &mut Breaches) {
    let is_small = |it: &&Transaction| matches!(it.work, Work::Increment | Work::ReadCounter);
    for request in history.transactions.iter().filter(is_small) {
        let limit_during = |fault: &Fault| match fault.kind.as_str() {
            _ if fault.severity != Severity::Tolerated || fault.struck_gateway_of(request) => {
                Duration::MAX
            }
            "kill-worker" | "restart-worker" | "kill-gateway" => AFTER_A_KILL,
            _ => AFTER_SILENCE,
        };
        let faults = history.faults.iter().filter(|fault| fault.overlaps(request));
        let limit = faults.map(limit_during).max().unwrap_or(AFTER_A_KILL);
        if request.took() >= limit {
            let evidence = format!("{request} took {:.1?}, over {limit:?}", request.took());
            breaches.add(Promise::Available, evidence);
        }
    }
}

fn is_conflict(code: &str) -> bool {
    matches!(code, "40001" | "40P01")
}

/// A message about `worker-10` does not name `worker-1`.
fn names(message: &str, node: &str) -> bool {
    message.split(|letter: char| !letter.is_alphanumeric() && letter != '-').any(|it| it == node)
}

fn is_excused(
    history: &History,
    faults: &[&Fault],
    transaction: &Transaction,
    code: &str,
    message: &str,
) -> bool {
    let is_conflict = is_conflict(code);
    if is_conflict && (may_conflict(transaction.work) || history.setup.engine == Engine::Postgres) {
        return true;
    }
    let is_refusal = is_conflict || matches!(code, "58000" | "40003" | "53100");
    let is_cut_off = matches!(code, "connection" | "timeout");
    if history.lacks_its_faults() {
        return is_refusal || is_cut_off;
    }
    faults.iter().any(|fault| match fault.severity {
        _ if fault.struck_gateway_of(transaction) => is_refusal || is_cut_off,
        Severity::Tolerated => false,
        Severity::TwoDown if code == "58000" && is_write_to_last_of_three(history, transaction) => {
            true
        }
        Severity::TwoDown => match strands(history, fault, transaction) {
            Some(is_stranded) => is_stranded && is_refusal,
            // Its slices are not known, so a refusal must itself name a pair that is down. A slice
            // whose copies have both stopped also forgets its locks.
            None => {
                let named = fault.nodes.iter().filter(|node| names(message, node)).count();
                code == "40001" || code == "58000" && named >= 2
            }
        },
        Severity::Outage => is_refusal,
    })
}

/// The last worker of three has no second disk for a write.
fn is_write_to_last_of_three(history: &History, transaction: &Transaction) -> bool {
    use Work::*;
    let workers: BTreeSet<_> = history.setup.counter_workers.iter().flatten().collect();
    let only_reads = matches!(
        transaction.work,
        ReadLists | ReadAccounts | ReadStock | StreamStock | ReadTable | ReadCounter | Audit
    );
    workers.len() == 3 && !only_reads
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
            let names_them = fault.nodes.iter().all(|worker| names(message, worker));
            let names_council = is_cut_off && message.contains("council");
            (!names_them && !names_council)
                .then(|| format!("was not told of {:?}: {message}", fault.nodes))
        }
        ending => Some(format!("ended as {ending:?}")),
    }
}
