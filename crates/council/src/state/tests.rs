//! The state must stay small while a snapshot holds the horizon still.

use understudy_placement::Watermark;

use super::*;

fn state() -> State {
    State::initial(Arc::new(Layout::even(2, 2).unwrap()))
}

fn transaction(sequence: u64) -> TransactionId {
    TransactionId { gateway: GatewayId(0), incarnation: Incarnation::default(), sequence }
}

fn resources(names: std::ops::Range<u64>) -> impl Iterator<Item = Resource> {
    names.map(|name| Resource::catalog_key(&name.to_string()))
}

fn reserve(state: &mut State, sequence: u64, resources: impl Iterator<Item = Resource>) {
    let (transaction, resources) = (transaction(sequence), resources.collect());
    state.apply(Command::Reserve(Reservation { transaction, since: Timestamp(1), resources }));
}

#[test]
fn the_reservations_of_finished_transactions_do_not_pile_up() {
    let mut state = state();
    let by = (GatewayId(0), Incarnation::default());
    state.decisions.decide(transaction(9_999), None);
    reserve(&mut state, 1, resources(0..1));
    for sequence in 2..2_000 {
        reserve(&mut state, sequence, resources(1..11));
        state.decisions.forget(by, &[transaction(sequence)], &Watermark::default());
    }
    assert!(encode(&state).len() < 40 << 10, "{}", encode(&state).len());
    assert!(state.usage.can_backdate(transaction(1), Timestamp(1)));
    // A late copy of a request does not bring one back.
    reserve(&mut state, 2, resources(1..11));
    assert!(!state.usage.can_backdate(transaction(2), Timestamp(1)));
}

#[test]
fn uses_of_resources_do_not_pile_up_and_still_prevent_backdating() {
    let mut state = state();
    reserve(&mut state, 1, resources(0..1));
    reserve(&mut state, 2, resources(1_000..1_001));
    for nth in 1..200 {
        let used = Vec::from_iter(resources(nth * 1_000..(nth + 1) * 1_000));
        state.usage.note_commit(transaction(10 + nth), &used, Timestamp(1 + nth));
    }
    assert!(encode(&state).len() < 512 << 10, "{}", encode(&state).len());
    reserve(&mut state, 3, resources(1_001..1_002));
    let can_backdate = |sequence| state.usage.can_backdate(transaction(sequence), Timestamp(1));
    assert_eq!([1, 2, 3].map(can_backdate), [true, false, false]);
}

#[test]
fn dropped_tables_take_little_room_and_a_worker_hears_of_all_after_any_absence() {
    let mut state = state();
    let table = |nth| TableId::temporary(2 * nth, 1 + nth % 7);
    state.apply(Command::DiscardTables((0..200_000).map(table).collect()));
    assert!(encode(&state).len() < 80 << 10, "{}", encode(&state).len());
    for known in [0, 100_000, 199_990] {
        let cursor = Cursor { dropped: known, ..Cursor::default() };
        let heard = state.update(Subscription::Worker(WorkerId(0)), cursor).dropped.unwrap();
        assert!((known as u64..200_000).all(|nth| heard.contains(table(nth).number())));
        assert!(heard.iter().all(|number| number % 2 == 0));
    }
}

#[test]
fn a_late_proposal_does_not_replace_a_copy_whose_use_the_horizon_has_passed() {
    let (mut state, copy) = (state(), Resource::table(TableId(7)));
    state.usage.note_commit(transaction(1), &[copy], Timestamp(20));
    state.apply(Command::AdvanceHorizon(Timestamp(30)));
    let refresh = |read_at| Proposal {
        transaction: transaction(2),
        participants: Vec::new(),
        positions: Positions::default(),
        recorded: Positions::default(),
        used: Vec::new(),
        replaced: vec![(copy, Timestamp(read_at))],
        when: When::Now {
            snapshot: Timestamp(read_at),
            catalog_keys: vec!["view".to_owned()],
            catalog_changes: Vec::new(),
            author: None,
            written: Vec::new(),
        },
    };
    assert_eq!(state.validate(&refresh(10)), Err(CouncilError::OldCopyUsed));
    assert_eq!(state.validate(&refresh(30)), Ok(()));
}
