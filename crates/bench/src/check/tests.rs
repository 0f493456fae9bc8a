//! Planted wrong answers, which the checker must catch, and awkward right ones, which it must not.
//!
//! The "server" here keeps rows in plain vectors and answers by scanning them, so it shares none of
//! the checker's sums or effects.

use std::sync::LazyLock;
use std::time::Duration;

use super::{Checked, answers, tables};
use crate::feed::{Change, Stream, Transactions};
use crate::grocery::calendar::{Period, TODAY};
use crate::grocery::history::Line;
use crate::grocery::schema::Table;
use crate::grocery::sums::DataSet;
use crate::grocery::{Grocery, Size, digest, region};
use crate::query::Query;
use crate::random::{Purpose, Random};
use crate::record::{Answer, Commit, NEVER, Tally, Work};
use crate::totals::{Rows, Totals, grouped, listed};

static DATA: LazyLock<DataSet> =
    LazyLock::new(|| DataSet::new(Grocery::new(Size::new(12, 60, 50_000), 9)));

/// The answer from a snapshot that holds exactly these changes.
fn scan(query: Query, visible: &[&Change]) -> Rows {
    let grocery = &DATA.grocery;
    let mut today: Vec<(i32, Line)> = grocery
        .stores()
        .flat_map(|store| grocery.lines(TODAY, store).map(move |line| (store, line)))
        .collect();
    let mut taken: Vec<(i32, i32, i64)> = Vec::new();
    for change in visible {
        today.retain(|(_, line)| !change.removed.contains(line));
        today.extend(change.added.iter().map(|line| (change.store, *line)));
        let lines = change.signed_lines().filter(|_| change.adjusts_stock);
        taken.extend(
            lines.map(|(sign, line)| (change.store, line.sku, sign * i64::from(line.quantity))),
        );
    }
    let on_hand = |store, sku| {
        let taken: i64 =
            taken.iter().filter(|row| (row.0, row.1) == (store, sku)).map(|row| row.2).sum();
        i64::from(grocery.stock(store, sku).on_hand) - taken
    };
    let of_store = |store| today.iter().filter(move |row| row.0 == store).map(|row| row.1);
    let by_region = |(store, line): &(i32, Line)| (region(*store), line.totals());
    match query {
        Query::ChainToday => grouped(today.iter().map(by_region)),
        Query::ProductToday { sku } => {
            grouped(today.iter().filter(|row| row.1.sku == sku).map(by_region))
        }
        Query::StoreDays { store, .. } => {
            grouped(of_store(store).map(|line| (TODAY, line.totals())))
        }
        Query::Receipt { store, receipt } => {
            let lines = of_store(store).filter(|line| line.receipt == receipt);
            listed([lines.map(|line| digest::of_receipt_line(&line)).sum()])
        }
        Query::StockLevel { store, sku } => {
            listed([Totals([grocery.stock(store, sku).aisle.into(), on_hand(store, sku), 0])])
        }
        Query::Reconciliation { store } => {
            let sold: Totals = of_store(store).map(|line| line.totals()).sum();
            listed([Totals([
                sold.lines(),
                sold.quantity(),
                grocery.skus().map(|sku| on_hand(store, sku)).sum(),
            ])])
        }
        _ => unreachable!("the tests ask nothing else"),
    }
}

fn queries_showing(change: &Change) -> [Query; 6] {
    let (store, sku) = (change.store, change.signed_lines().next().unwrap().1.sku);
    [
        Query::ChainToday,
        Query::ProductToday { sku },
        Query::StoreDays { store, period: Period::ending(TODAY, 1) },
        Query::Receipt { store, receipt: change.receipt() },
        Query::StockLevel { store, sku },
        Query::Reconciliation { store },
    ]
}

fn feed() -> impl Iterator<Item = Change> {
    let transactions = Transactions::new(&DATA.grocery, Stream::Basket, 1000.0, 4);
    transactions.filter(|transaction| !transaction.rolls_back).map(|transaction| transaction.change)
}

fn sale(store: i32, skip: usize) -> Change {
    feed().filter(|change| change.store == store && !change.amends()).nth(skip).unwrap()
}

fn commit(change: &Change, sent: u64, acknowledged: u64) -> Commit {
    let (sent, acknowledged) = (Duration::from_millis(sent), Duration::from_millis(acknowledged));
    Commit { work: Work::Feed(change.clone()), sent, acknowledged }
}

fn answer(query: Query, rows: Rows, asked: u64, answered: u64) -> Answer {
    let (asked, answered) = (Duration::from_millis(asked), Duration::from_millis(answered));
    Answer { query, asked, answered, rows: rows.into_iter().collect() }
}

fn check(given: Vec<Answer>, commit_log: &[Commit]) -> Checked {
    answers(&DATA, given, commit_log, Tally::default())
}

/// Whether these rows pass as the answer to a query that ran from 100 ms to 200 ms.
fn passes(query: Query, rows: Rows, commit_log: &[Commit]) -> bool {
    check(vec![answer(query, rows, 100, 200)], commit_log).wrong.count == 0
}

#[test]
fn a_commit_in_flight_may_be_seen_or_not() {
    let change = sale(1, 0);
    let mut unknown = commit(&change, 10, 10);
    unknown.acknowledged = NEVER;
    for commit in
        [commit(&change, 90, 110), commit(&change, 150, 160), commit(&change, 190, 300), unknown]
    {
        for query in queries_showing(&change) {
            assert!(passes(query, scan(query, &[]), std::slice::from_ref(&commit)));
            assert!(passes(query, scan(query, &[&change]), std::slice::from_ref(&commit)));
        }
    }
}

#[test]
fn a_stale_answer_is_caught() {
    let change = sale(1, 0);
    for query in queries_showing(&change) {
        assert!(!passes(query, scan(query, &[]), &[commit(&change, 90, 99)]), "{query:?}");
    }
}

#[test]
fn a_stale_answer_is_caught_even_when_a_later_commit_makes_up_the_numbers() {
    let (lost, later) = (sale(1, 0), [sale(1, 1), sale(1, 2), sale(1, 3)]);
    let mut commit_log = vec![commit(&lost, 90, 99)];
    commit_log.extend(later.iter().map(|change| commit(change, 120, 180)));
    assert!(!passes(Query::ChainToday, scan(Query::ChainToday, &later.each_ref()), &commit_log));
}

#[test]
fn uncommitted_and_rolled_back_rows_are_caught() {
    let change = sale(1, 0);
    for query in queries_showing(&change) {
        assert!(!passes(query, scan(query, &[&change]), &[commit(&change, 201, 210)]), "{query:?}");
        assert!(!passes(query, scan(query, &[&change]), &[]), "{query:?}");
    }
}

#[test]
fn part_of_a_transaction_is_caught() {
    let change = sale(1, 0);
    let commit_log = [commit(&change, 150, 160)];
    let some_lines = Change { added: change.added[1..].to_vec(), ..change.clone() };
    let [chain, _, store, receipt, _, reconciliation] = queries_showing(&change);
    for query in [chain, store, receipt, reconciliation] {
        assert!(!passes(query, scan(query, &[&some_lines]), &commit_log), "{query:?}");
    }
    let lines_without_stock = Change { adjusts_stock: false, ..change.clone() };
    assert!(!passes(reconciliation, scan(reconciliation, &[&lines_without_stock]), &commit_log));
}

#[test]
fn a_transaction_seen_twice_is_caught() {
    let change = sale(1, 0);
    for query in queries_showing(&change) {
        assert!(
            !passes(query, scan(query, &[&change, &change]), &[commit(&change, 150, 160)]),
            "{query:?}"
        );
    }
}

#[test]
fn rows_read_at_different_instants_are_caught() {
    let (earlier, later) = (sale(1, 0), sale(2, 0));
    let only_later = || scan(Query::ChainToday, &[&later]);
    assert!(!passes(
        Query::ChainToday,
        only_later(),
        &[commit(&earlier, 110, 120), commit(&later, 130, 140)]
    ));
    assert!(passes(
        Query::ChainToday,
        only_later(),
        &[commit(&earlier, 110, 135), commit(&later, 130, 140)]
    ));
}

#[test]
fn one_cent_and_one_row_are_caught_in_every_query_of_the_mix() {
    let mut mix = crate::query::mix::Mix::new(&DATA.grocery, 0, false);
    let queries: Vec<Query> = (0..3000).map(|_| mix.draw(None)).collect();
    let with = |spoil: fn(&mut Rows)| {
        let answer = |query: &Query| {
            let mut rows = super::loaded::answer(&DATA, *query);
            spoil(&mut rows);
            answer(*query, rows, 100, 200)
        };
        check(queries.iter().map(answer).collect(), &[]).wrong.count
    };
    assert_eq!(with(|_| {}), 0);
    assert_eq!(
        with(|rows| rows.entry(rows.keys().next().copied().unwrap_or(0)).or_default().0[2] += 1),
        3000
    );
    assert_eq!(
        with(|rows| _ =
            rows.pop_last().or_else(|| rows.insert(0, Totals([1; 3])).map(|row| (0, row)))),
        3000
    );
}

#[test]
fn part_of_the_batch_is_caught() {
    let query = Query::BatchProgress { store: 3 };
    let commit_log = [Commit { work: Work::Batch, ..commit(&sale(1, 0), 150, 160) }];
    let before = super::loaded::answer(&DATA, query)[&0];
    let (_, whole) = super::Window::BatchProgress(3).effect(&DATA, &Work::Batch).unwrap();
    for tables in 0..8 {
        let part = Totals(std::array::from_fn(|table| whole.0[table] * (tables >> table & 1)));
        assert_eq!(passes(query, listed([before + part]), &commit_log), tables == 0 || tables == 7);
    }
}

#[test]
fn a_busy_history_passes_exactly_and_fails_once_any_snapshot_lacks_one_old_commit() {
    // A transaction becomes visible each millisecond, and is in flight for up to 25 ms on either
    // side.
    let mut random = Random::new(1, Purpose::Arrivals, 0);
    let changes: Vec<Change> = feed().take(600).collect();
    let commit_log: Vec<Commit> = (changes.iter().zip(100..))
        .map(|(change, visible)| {
            commit(change, visible - random.below(25), visible + random.below(25))
        })
        .collect();
    let (mut right, mut stale) = (Vec::new(), Vec::new());
    for seen in (100..600).step_by(5) {
        let (asked, answered) =
            (99 + seen as u64 - random.below(40), 100 + seen as u64 + random.below(40));
        let mut visible: Vec<&Change> = changes[..seen].iter().collect();
        right.extend(
            queries_showing(&changes[seen - 1])
                .map(|query| answer(query, scan(query, &visible), asked, answered)),
        );
        // Losing a sale that was later deleted would leave the answer right.
        let is_deleted = |sale: &Change| visible.iter().any(|change| change.removed == sale.added);
        let lost = (0..seen - 69).rfind(|index| !is_deleted(visible[*index])).unwrap();
        visible.remove(lost);
        stale.push(answer(Query::ChainToday, scan(Query::ChainToday, &visible), asked, answered));
    }
    let checked = check(right, &commit_log);
    assert_eq!((checked.wrong.examples, checked.within_bounds_only), (Vec::new(), 0));
    assert!(checked.racing > 500);
    assert_eq!(check(stale, &commit_log).wrong.count, 100);
}

#[test]
fn a_stall_too_wide_to_search_is_still_held_to_its_bounds() {
    let changes: Vec<Change> = (0..60).map(|skip| sale(1, skip)).collect();
    let commit_log: Vec<Commit> = changes.iter().map(|change| commit(change, 50, 900)).collect();
    let every_other: Vec<&Change> = changes.iter().step_by(2).collect();
    assert!(passes(Query::ChainToday, scan(Query::ChainToday, &every_other), &commit_log));
    let too_many: Vec<&Change> = changes.iter().chain(&changes[..1]).collect();
    assert!(!passes(Query::ChainToday, scan(Query::ChainToday, &too_many), &commit_log));
}

#[test]
fn tables_that_lost_a_commit_or_swapped_two_values_are_caught() {
    let change = sale(1, 0);
    let mut swapped = change.clone();
    (swapped.added[0].sku, swapped.added[1].sku) = (change.added[1].sku, change.added[0].sku);
    let commit_log = [commit(&change, 1, 2)];
    let differences = |table, stored: &[Commit]| {
        tables::compare(
            table,
            &tables::expected(&DATA, &commit_log, table),
            Ok(tables::expected(&DATA, stored, table)),
        )
        .len()
    };
    assert_eq!(differences(Table::SaleLine, &commit_log), 0);
    assert_eq!(differences(Table::SaleLine, &[]), 1);
    assert_eq!(differences(Table::Stock, &[]), 1);
    assert_eq!(differences(Table::SaleLine, &[commit(&swapped, 1, 2)]), 1);
}
