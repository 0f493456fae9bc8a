//! Replays the commits one at a time on a plain map, and demands that this explains every read.
//!
//! The system supplies the order, as commit timestamps. They are a hint and are not trusted:
//! whatever order explains all reads and agrees with real time proves that the history is strictly
//! serializable, and a wrong hint can only fail the check.
//!
//! A transaction that committed writes must have read the state just before its own. Any other,
//! even one that failed, must have read some one state, no older than what was known to anybody
//! before it began.

use std::collections::BTreeMap;

use imbl::OrdMap;
use understudy_placement::{Timestamp, TransactionId};
use understudy_rows::TableId;

use super::Violation;
use crate::history::{Count, Moment, PastRead, Record, Step};
use crate::tables::{CATALOG, Item, Selection};

type State = OrdMap<(TableId, i64), Item>;

/// `commit_of` tells the outcomes that clients did not hear.
pub fn check(
    history: &[Record],
    past_reads: &[PastRead],
    commit_of: impl Fn(TransactionId) -> Option<Timestamp>,
) -> Result<(), Violation> {
    let timestamp = |record: &Record| record.timestamp(&commit_of);
    let mut commits: Vec<_> = history.iter().filter(|record| timestamp(record).is_some()).collect();
    commits.sort_by_key(|record| timestamp(record));

    // `states[n]` follows the first n commits, and a commit's place is the state that it made.
    let mut states = vec![State::new()];
    let mut places = BTreeMap::new();
    for record in &commits {
        let (after, misread) = replay(record, &states[states.len() - 1]);
        if let Some(misread) = misread {
            return Err(wrong(record, &format!("where it committed, {misread}")));
        }
        places.insert(record.number, states.len());
        states.push(after);
    }

    for PastRead { table, as_of, items } in past_reads {
        let place = commits.partition_point(|record| timestamp(record) <= Some(*as_of));
        if let Some(misread) = difference(&states[place], 0, *table, &Selection::All, items) {
            return Err(Violation::WrongAnswer(format!("as of {as_of:?}, {misread}")));
        }
    }

    // The place of each transaction that has ended, by the moment at which it did.
    let mut ended: BTreeMap<Moment, usize> = BTreeMap::new();
    let mut floor = 0;
    for record in history {
        while let Some(earlier) =
            ended.first_entry().filter(|earlier| *earlier.key() < record.began)
        {
            floor = floor.max(earlier.remove());
        }
        let place = match places.get(&record.number) {
            Some(&place) if place <= floor => {
                return Err(wrong(
                    record,
                    "it is ordered before something that ended before it began",
                ));
            }
            Some(&place) => place,
            None => snapshot(record, &states, floor)?,
        };
        // A commit in doubt may take effect after its client has given up.
        ended.extend(record.ended.filter(|_| !record.is_in_doubt()).map(|moment| (moment, place)));
    }
    Ok(())
}

/// The earliest state, from `floor` on, that explains all of the transaction's reads.
fn snapshot(record: &Record, states: &[State], floor: usize) -> Result<usize, Violation> {
    let explains = |&place: &usize| replay(record, &states[place]).1.is_none();
    (floor..states.len()).find(explains).ok_or_else(|| match (0..floor).rfind(explains) {
        Some(place) => {
            wrong(record, &format!("it missed the last {} commits before it began", floor - place))
        }
        None => {
            let misread = replay(record, &states[floor]).1.unwrap_or_default();
            wrong(record, &format!("no one state explains its reads; when it began, {misread}"))
        }
    })
}

/// The state after the transaction, and the first of its reads that this state would not have
/// given.
fn replay(record: &Record, before: &State) -> (State, Option<String>) {
    let (mut state, mut savepoint, mut misread) = (before.clone(), before.clone(), None);
    for (nth, step) in record.steps.iter().enumerate() {
        match step {
            Step::Read { table, selection, items } => {
                misread = misread.or_else(|| difference(&state, nth, *table, selection, items));
            }
            Step::Operated(statement, count) => {
                let stored = |item: &Item| state.get(&(statement.table, item.key)).cloned();
                let found = Vec::from_iter(statement.items.iter().map(stored));
                let written = statement.apply(&found);
                let has_count = |written: &Vec<Item>| match *count {
                    Count::Existing(rows) => found.iter().flatten().count() as u64 == rows,
                    Count::Changed(rows) => written.len() as u64 == rows,
                };
                if !written.as_ref().is_some_and(has_count) {
                    misread.get_or_insert_with(|| format!("step {nth} should have met {found:?}"));
                }
                for item in written.into_iter().flatten() {
                    state.insert((statement.table, item.key), item);
                }
            }
            Step::Listed(items) => {
                misread =
                    misread.or_else(|| difference(&state, nth, CATALOG, &Selection::All, items));
            }
            Step::Vacant { table, keys } => {
                misread = misread.or_else(|| difference(&state, nth, *table, keys, &[]));
            }
            Step::Taken { table, key } => {
                if !state.contains_key(&(*table, *key)) {
                    misread.get_or_insert_with(|| format!("step {nth} on {table} met no {key}"));
                }
            }
            Step::Put { table, item } => drop(state.insert((*table, item.key), item.clone())),
            Step::Delete { table, key } => drop(state.remove(&(*table, *key))),
            Step::Savepoint => savepoint = state.clone(),
            Step::RollBack => state = savepoint.clone(),
        }
    }
    (state, misread)
}

fn difference(
    state: &State,
    nth: usize,
    table: TableId,
    selection: &Selection,
    items: &[Item],
) -> Option<String> {
    let rows = state.range((table, i64::MIN)..=(table, i64::MAX)).map(|(_, item)| item);
    let expected: Vec<_> = rows.filter(|item| selection.selects(item)).collect();
    (!expected.iter().copied().eq(items)).then(|| {
        let missing: Vec<_> =
            expected.iter().filter(|item| !items.contains(item)).take(3).collect();
        let extra: Vec<_> = items.iter().filter(|item| !expected.contains(item)).take(3).collect();
        format!("step {nth} on {table} lacked {missing:?} and should not have seen {extra:?}")
    })
}

fn wrong(record: &Record, problem: &str) -> Violation {
    Violation::WrongAnswer(format!(
        "transaction {} ({:?}): {problem}",
        record.number, record.ending
    ))
}
