//! Looks for a cycle of dependencies among the transactions on the lists, believing nothing but the
//! clients.
//!
//! Every element is appended once, so a list spells out the order of its writers. From that follow
//! the edges: a writer precedes the next writer and its readers, a reader precedes the writer that
//! it missed, and a transaction that has ended precedes any that begins later. Strict
//! serializability means no cycle.

use std::collections::{BTreeMap, BTreeSet};

use super::Violation;
use crate::history::{Ending, Record, Step};
use crate::tables::{Item, LIST_COUNT, LISTS};

type Graph = BTreeMap<usize, BTreeSet<usize>>;

pub fn check(history: &[Record]) -> Result<(), Violation> {
    let mut writers = BTreeMap::new();
    for record in history {
        writers.extend(appends(record).filter_map(|item| Some((item.elements().pop()?, record))));
    }
    let mut orders: BTreeMap<i64, Vec<&str>> = BTreeMap::new();
    for record in history {
        let mut lists = reads(record);
        // Its own appends are evidence of the order only once they have been acknowledged.
        let is_own = |element: &str| {
            writers.get(element).is_some_and(|writer| writer.number == record.number)
        };
        lists.iter_mut().for_each(|(_, seen)| seen.retain(|element| !is_own(element)));
        lists.extend(
            appends(record)
                .filter(|_| is_acknowledged(record))
                .map(|item| (item.key, item.elements())),
        );
        for (key, seen) in lists {
            let order = orders.entry(key).or_default();
            if seen.starts_with(order) {
                *order = seen;
            } else if !order.starts_with(&seen) {
                return Err(Violation::WrongAnswer(format!(
                    "list {key} was both {order:?} and {seen:?}"
                )));
            }
        }
    }

    let mut committed: BTreeSet<_> =
        history.iter().filter(|record| is_acknowledged(record)).map(|r| r.number).collect();
    for element in orders.values().flatten() {
        match writers.get(element) {
            Some(writer) if is_acknowledged(writer) || writer.is_in_doubt() => {
                committed.insert(writer.number)
            }
            _ => {
                return Err(Violation::WrongAnswer(format!(
                    "element {element} was read and never committed"
                )));
            }
        };
    }
    let records: Vec<_> = committed
        .into_iter()
        .map(|number| &history[number])
        .filter(|record| !reads(record).is_empty())
        .collect();

    let mut graph = Graph::new();
    let mut precede = |earlier: &Record, later: &Record| {
        if earlier.number != later.number {
            graph.entry(earlier.number).or_default().insert(later.number);
        }
    };
    for &record in &records {
        // Every append reads the list first, so the edges between writers are among these.
        for (key, seen) in reads(record) {
            seen.last().inspect(|last| precede(writers[*last], record));
            orders[&key].get(seen.len()).inspect(|missed| precede(record, writers[*missed]));
        }
        let ended = record.ended.filter(|_| is_acknowledged(record));
        records
            .iter()
            .filter(|later| ended.is_some_and(|end| end < later.began))
            .for_each(|later| precede(record, later));
    }
    let mut cleared = BTreeSet::new();
    graph.keys().try_for_each(|&start| search(&graph, start, &mut Vec::new(), &mut cleared))
}

fn is_acknowledged(record: &Record) -> bool {
    matches!(record.ending, Ending::Committed(_))
}

fn appends(record: &Record) -> impl Iterator<Item = &Item> {
    record.steps.iter().filter_map(|step| match step {
        Step::Put { table: LISTS, item } => Some(item),
        _ => None,
    })
}

/// Each list that the transaction read, with what it held.
fn reads(record: &Record) -> Vec<(i64, Vec<&str>)> {
    let mut reads = Vec::new();
    for step in &record.steps {
        if let Step::Read { table: LISTS, selection, items } = step {
            for key in (0..LIST_COUNT).filter(|&key| selection.selects(&Item::new(key, 0, 0))) {
                reads.push((
                    key,
                    items
                        .iter()
                        .find(|item| item.key == key)
                        .map(Item::elements)
                        .unwrap_or_default(),
                ));
            }
        }
    }
    reads
}

fn search(
    graph: &Graph,
    at: usize,
    path: &mut Vec<usize>,
    cleared: &mut BTreeSet<usize>,
) -> Result<(), Violation> {
    if cleared.contains(&at) {
        return Ok(());
    }
    if let Some(start) = path.iter().position(|&earlier| earlier == at) {
        return Err(Violation::Cycle(format!(
            "transactions {:?} each precede the next",
            &path[start..]
        )));
    }
    path.push(at);
    graph
        .get(&at)
        .into_iter()
        .flatten()
        .try_for_each(|&next| search(graph, next, path, cleared))?;
    cleared.extend(path.pop());
    Ok(())
}
