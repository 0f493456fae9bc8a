use std::cell::Cell;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use understudy_host::real;
use understudy_placement::{
    GatewayId, Incarnation, Outcome, SliceId, Statement, TransactionId, WorkerId,
};
use understudy_rows::{Column, ColumnId, ColumnType, Filter, TableId, TableShape, Value};

use super::*;
use crate::{
    Allowance, Attempt, Change, Edit, Few, Lookup, Settings, SliceRows, Store, TableView, Write,
};

thread_local!(static STEPS: Cell<usize> = const { Cell::new(0) });

/// Notes visits to entries and spans.
pub(super) fn count_steps(steps: usize) {
    STEPS.set(STEPS.get() + steps);
}

fn steps_of(work: impl FnOnce()) -> usize {
    let before = STEPS.get();
    work();
    STEPS.get() - before
}

/// A period, from its first timestamp to its second.
impl Entry for (u64, u64) {
    fn at(&self) -> Timestamp {
        Timestamp(self.1)
    }

    fn since(&self) -> Timestamp {
        Timestamp(self.0)
    }
}

#[test]
fn a_timeline_answers_as_a_list_does() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut timeline, mut list) = (Timeline::default(), Vec::<Commit>::new());
    let arrivals = |commits: &mut dyn Iterator<Item = &Commit>| {
        Vec::from_iter(commits.map(|commit| commit.arrival))
    };
    for arrival in 0..6000_u64 {
        let most_lateness = if random.random_bool(0.01) { 2000 } else { 5 };
        let at = Timestamp(arrival.saturating_sub(random.random_range(0..most_lateness)) + 1);
        let first = arrival as u32 * 50;
        let created = (first..first + random.random_range(0..50)).collect();
        let effect = Arc::new(Effect { created, replaced: [first / 2].into() });
        list.push(Commit { at, arrival, effect });
        timeline.push(list[list.len() - 1].clone());
        if random.random_bool(0.002) {
            let horizon = Timestamp(random.random_range(0..=arrival / 2));
            let passed = Vec::from_iter(list.extract_if(.., |commit| commit.at <= horizon));
            assert_eq!(timeline.reaches_back_to(horizon), !passed.is_empty());
            assert_eq!(arrivals(&mut timeline.trim(horizon).iter()), arrivals(&mut passed.iter()));
        }
        if random.random_bool(0.95) {
            continue;
        }
        assert_eq!(arrivals(&mut timeline.iter()), arrivals(&mut list.iter()));
        let after = Timestamp(random.random_range(0..=arrival));
        let upto = Timestamp(random.random_range(after.0..=2 * arrival));
        let later = || list.iter().filter(|commit| commit.at > after);

        let (mut union, mut expected) = (Union::among(None), Effect::default());
        timeline.add_between(after, upto, &mut union);
        later().filter(|commit| commit.at <= upto).for_each(|commit| expected.add(&commit.effect));
        let sum = union.finish();
        assert_eq!((sum.created, sum.replaced), (expected.created, expected.replaced));

        let outline = timeline.outline_after(after);
        let expected = later().map(Outline::of).fold(Outline::EMPTY, Outline::and);
        assert_eq!((outline.len, outline.fingerprint), (expected.len, expected.fingerprint));

        let positions = RoaringBitmap::from_iter((0..9).map(|_| random.random_range(0..=first)));
        let touches = |commit: &&Commit| commit.effect.touches(&positions);
        assert_eq!(
            arrivals(&mut timeline.near(&positions, after).filter(touches)),
            arrivals(&mut later().filter(touches))
        );
    }
}

#[test]
fn the_periods_around_a_moment_are_found_without_a_visit_to_the_others() {
    let timeline = Timeline::from_iter((0..20_000).map(|since| (since, since + 3)));
    let steps = steps_of(|| {
        let found = timeline.overlapping(Timestamp(16), Timestamp(16));
        assert_eq!(Vec::from_iter(found.copied()), [(14, 17), (15, 18), (16, 19)]);
    });
    assert!(steps < 100, "{steps} steps");
}

#[test]
fn a_history_is_stored_as_a_map_from_timestamp_and_arrival_to_effect() {
    let effect = |arrival| Effect { created: [arrival as u32].into(), replaced: [7].into() };
    let map = std::collections::BTreeMap::from_iter((0..200).map(|n| ((n + 9, n), effect(n))));
    let stored = postcard::to_stdvec::<std::collections::BTreeMap<(u64, u64), _>>(&map).unwrap();
    let timeline: Timeline<Commit> = postcard::from_bytes(&stored).unwrap();
    assert_eq!(timeline.outline_after(Timestamp(108)).len, 100);
    assert_eq!(postcard::to_stdvec(&timeline).unwrap(), stored);
}

fn transaction(sequence: u64) -> TransactionId {
    TransactionId { gateway: GatewayId(0), incarnation: Incarnation(1), sequence }
}

#[test]
fn no_read_at_an_old_snapshot_visits_every_later_commit() {
    const COMMITS: u64 = 10_000;
    const KEYS: i64 = 1000;
    const OLD: Timestamp = Timestamp(KEYS as u64 + 37);
    let directory = tempfile::tempdir().unwrap();
    let disk = real::disk(directory.path());
    let store = Store::new(disk, WorkerId(0), Incarnation(1), Settings::default());
    let column =
        |id| Column { id: ColumnId(id), column_type: ColumnType::Int64, missing: Value::Null };
    let shape = Arc::new(TableShape {
        id: TableId(1),
        columns: vec![column(0), column(1)],
        key: vec![0],
        distribution: vec![0],
        spread: None,
        as_of: None,
        order: vec![0],
    });
    let mut rows = SliceRows::new(store, SliceId(0));
    for at in 1..=COMMITS {
        let row = vec![Value::Integer(at as i64 % KEYS), Value::Integer(at as i64)];
        let mut write = Write::edits(shape.clone(), vec![(Statement(1), Edit::Put(row))]).unwrap();
        let Ok(Attempt::Ready(planned)) = rows.plan(&mut write, transaction(at), None) else {
            panic!("the rows are in memory")
        };
        rows.apply(&planned.change);
        let outcome = Outcome::Committed(Timestamp(at));
        rows.apply(&Change::Resolve { transaction: transaction(at), outcome });
    }
    // The first reader adds up the spans, for itself and for the others. They still look at each
    // entry of the tail and of one span. At each height they look at the spans that are left over,
    // and at those within one larger span.
    let in_a_span = crate::retired::Event::IN_A_SPAN.max(Commit::IN_A_SPAN);
    let heights = 1 + (COMMITS as usize / in_a_span).ilog(FAN_OUT) as usize;
    let max_steps = 2 * in_a_span + 2 * FAN_OUT * heights;
    let check = |what: &str, read: &dyn Fn()| {
        read();
        let steps = steps_of(read);
        assert!((1..max_steps).contains(&steps), "{what} took {steps} steps");
    };
    let key = vec![Value::Integer(5)];
    let (everything, by_key) = (Filter::default(), Filter::for_key(&shape, &key));
    let view = |at| rows.view(shape.clone(), at, None, |_| false).unwrap();
    let then = [vec![Value::Integer(5), Value::Integer(KEYS + 5)]];
    check("a scan", &|| assert_eq!(view(OLD).rows(&everything).unwrap().len(), KEYS as usize));
    check("a read by key", &|| assert_eq!(view(OLD).rows(&by_key).unwrap(), then));
    check("a validation", &|| assert!(view(Timestamp(COMMITS)).changed(&by_key, OLD).unwrap()));
    check("a writer's search", &|| {
        let mut lookup = Lookup::new(shape.clone(), std::slice::from_ref(&key));
        let Ok(Attempt::Ready(found)) = rows.look_up(&mut lookup, transaction(0), OLD) else {
            panic!("the rows are in memory")
        };
        assert_eq!(found[0].changed_at, Some(Timestamp(COMMITS - KEYS as u64 + 5)));
    });
    assert_eq!(steps_of(|| drop(view(Timestamp(COMMITS)).rows(&everything))), 0);

    let read_in_place = |at| {
        let allowance = &mut Allowance { rows: 1, tests: usize::MAX, may_read_disk: false };
        TableView::read_few(&[view(at)], &[1], &by_key, &[], allowance).unwrap()
    };
    assert!(matches!(read_in_place(OLD), Few::Cold));
    assert!(matches!(read_in_place(Timestamp(COMMITS - 20)), Few::Found { rows: 1, .. }));

    let horizon = Timestamp(COMMITS);
    rows.apply(&Change::AdvanceHorizons { horizon, history_horizon: Timestamp(1) });
    let as_of = Arc::new(TableShape { as_of: Some(OLD.0), ..TableShape::clone(&shape) });
    let view = rows.view(as_of, horizon, None, |_| false).unwrap();
    check("a read as of then", &|| assert_eq!(view.rows(&by_key).unwrap(), then));
}
