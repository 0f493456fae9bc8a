//! Small histories with known anomalies, so that each checker is shown to work by itself.

use understudy_placement::{NodeId, Timestamp};

use super::{cycles, serial};
use crate::history::{Ending, Kind, Record, Step};
use crate::tables::{Item, LISTS, Selection};

fn list(key: i64, elements: &str) -> Item {
    Item { list: elements.to_owned(), ..Item::new(key, 0, 0) }
}

fn read(key: i64, elements: &str) -> Step {
    let items = (!elements.is_empty()).then(|| list(key, elements)).into_iter().collect();
    Step::Read { table: LISTS, selection: Selection::Keys(vec![key]), items }
}

fn put(key: i64, elements: &str) -> Step {
    Step::Put { table: LISTS, item: list(key, elements) }
}

fn at(timestamp: u64) -> Ending {
    Ending::Committed(Some(Timestamp(timestamp)))
}

const READ_ONLY: Ending = Ending::Committed(None);

/// Whether the replay and the search for cycles accept transactions given as (began, ended, steps,
/// ending).
fn accepted<const N: usize>(transactions: [(u64, u64, Vec<Step>, Ending); N]) -> (bool, bool) {
    let record = |(number, (began, ended, steps, ending))| Record {
        number,
        kind: Kind::Contended,
        gateway: NodeId::Operator,
        id: None,
        began,
        ended: Some(ended),
        steps,
        ending,
    };
    let history: Vec<_> = transactions.into_iter().enumerate().map(record).collect();
    (serial::check(&history, &[], |_| None).is_ok(), cycles::check(&history).is_ok())
}

#[test]
fn a_read_may_miss_a_commit_only_while_they_overlap() {
    let writer = || (1, 3, vec![read(0, ""), put(0, "1 ")], at(1));
    assert_eq!(accepted([writer(), (2, 5, vec![read(0, "")], READ_ONLY)]), (true, true));
    assert_eq!(accepted([writer(), (4, 5, vec![read(0, "")], READ_ONLY)]), (false, false));
}

#[test]
fn a_later_read_never_sees_less_than_an_earlier_one() {
    let writer = (1, 9, vec![read(0, ""), put(0, "1 ")], at(1));
    let (earlier, later) =
        ((2, 3, vec![read(0, "1 ")], READ_ONLY), (4, 5, vec![read(0, "")], READ_ONLY));
    assert_eq!(accepted([writer, earlier, later]), (false, false));
}

#[test]
fn write_skew_is_refused() {
    let first = (1, 3, vec![read(1, ""), read(0, ""), put(0, "1 ")], at(1));
    let second = (2, 4, vec![read(0, ""), read(1, ""), put(1, "2 ")], at(2));
    assert_eq!(accepted([first, second]), (false, false));
}

#[test]
fn a_read_of_an_abandoned_write_is_refused() {
    let writer = (1, 3, vec![read(0, ""), put(0, "1 ")], Ending::Abandoned);
    assert_eq!(accepted([writer, (2, 4, vec![read(0, "1 ")], READ_ONLY)]), (false, false));
}

#[test]
fn half_a_commit_is_refused() {
    let writer = (1, 3, vec![read(0, ""), put(0, "1 "), read(1, ""), put(1, "2 ")], at(1));
    let (torn, whole) = (vec![read(0, "1 "), read(1, "")], vec![read(1, "2 ")]);
    assert_eq!(
        accepted([writer, (2, 4, torn, READ_ONLY), (5, 6, whole, READ_ONLY)]),
        (false, false)
    );
}
