//! Checking strict serializability from appends to lists and reads of them.
//!
//! All the reads of a list must be prefixes of one sequence, which is then the order of its
//! writers. That gives three kinds of edge: a writer precedes the next writer, a writer precedes
//! those who read its append, and a reader precedes the first writer that it missed. Understudy
//! promises a consistent state even to a transaction that fails, so on Understudy failed
//! transactions count too, as readers.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;

use super::cycles::{Graph, Reason};
use super::{Breaches, Promise};
use crate::engine::Engine;
use crate::faults::history::{Fact, History, ListId, TransactionId};

/// What one transaction, by its place in the history, found that others had written.
struct Read<'h> {
    reader: usize,
    list: ListId,
    elements: &'h [TransactionId],
}

pub fn check(history: &History, breaches: &mut Breaches) {
    let transactions = &history.transactions;
    let (reads, appends) = reads_and_appends(history, breaches);
    let mut orders: BTreeMap<ListId, &Read> = BTreeMap::new();
    for read in &reads {
        let longest = orders.entry(read.list).or_insert(read);
        if read.elements.starts_with(longest.elements) {
            *longest = read;
        } else if !longest.elements.starts_with(read.elements) {
            let [one, other] = [*longest, read]
                .map(|read| format!("{:?} to {}", read.elements, transactions[read.reader]));
            breaches.add(Promise::Serializable, format!("{:?} was {one}, but {other}", read.list));
        }
    }

    let mut graph = Graph::new(transactions);
    let mut committed: Vec<bool> =
        transactions.iter().map(|transaction| transaction.is_acknowledged()).collect();
    for (&list, longest) in &orders {
        let mut writers = Vec::new();
        for element in longest.elements {
            match appends.get(&(list, *element)) {
                Some(&writer)
                    if transactions[writer].may_have_committed() && !writers.contains(&writer) =>
                {
                    committed[writer] = true;
                    writers.push(writer);
                }
                _ => {
                    let reader = &transactions[longest.reader];
                    let evidence =
                        format!("{reader} read {element} in {list:?}, repeated or never committed");
                    breaches.add(Promise::Serializable, evidence);
                }
            }
        }
        writers.windows(2).for_each(|pair| graph.add(pair[0], pair[1], Reason::WroteBefore(list)));
    }
    for read in reads
        .iter()
        .filter(|read| committed[read.reader] || history.setup.engine == Engine::Understudy)
    {
        let writer = |element: &TransactionId| appends.get(&(read.list, *element)).copied();
        if let Some(writer) = read.elements.last().and_then(writer) {
            graph.add(writer, read.reader, Reason::WasReadBy(read.list));
        }
        if let Some(missed) = orders[&read.list].elements.get(read.elements.len()).and_then(writer)
        {
            graph.add(read.reader, missed, Reason::Missed(read.list));
        }
    }
    if let Some(cycle) = graph.cycle() {
        breaches.add(Promise::Serializable, cycle);
    }

    let Some(audit) = history.audit() else { return };
    let mut present = BTreeSet::new();
    for fact in audit.facts() {
        if let Fact::List(list, elements) = fact {
            present.extend(elements.iter().map(|element| (*list, *element)));
        }
    }
    let lost =
        appends.iter().filter(|(append, writer)| committed[**writer] && !present.contains(append));
    for ((list, _), writer) in lost.collect::<BTreeMap<_, _>>() {
        breaches.add(
            Promise::Durable,
            format!("{} committed, but is not in {list:?}", transactions[*writer]),
        );
    }
}

/// A transaction's own append must end whatever it reads afterwards, and is left out: it is no
/// evidence of a commit.
fn reads_and_appends<'h>(
    history: &'h History,
    breaches: &mut Breaches,
) -> (Vec<Read<'h>>, HashMap<(ListId, TransactionId), usize>) {
    let (mut reads, mut appends) = (Vec::new(), HashMap::default());
    for (place, transaction) in history.transactions.iter().enumerate() {
        for fact in transaction.facts() {
            match fact {
                Fact::Append(list) => drop(appends.insert((*list, transaction.id), place)),
                Fact::List(list, elements) => {
                    let own =
                        appends.contains_key(&(*list, transaction.id)).then_some(transaction.id);
                    match elements
                        .strip_suffix(own.as_slice())
                        .filter(|others| !others.contains(&transaction.id))
                    {
                        Some(elements) => reads.push(Read { reader: place, list: *list, elements }),
                        None => breaches.add(
                            Promise::Serializable,
                            format!(
                                "{transaction} read {elements:?} in {list:?}, \
                                 at odds with its own writes"
                            ),
                        ),
                    }
                }
                _ => {}
            }
        }
    }
    (reads, appends)
}
