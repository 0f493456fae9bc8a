use tokio::task::unconstrained;

use super::super::costs::Basis;
use super::*;
use understudy_dispatch::Setbacks;

fn application(demand: Demand) -> Application {
    let (cost, memory_mode) = Default::default();
    Application { line: 0, demand, cost, memory_mode, is_retry: false }
}

impl Admission {
    /// As a query of the next line in rotation.
    async fn enter_next(
        &self,
        demand: Demand,
        memory_mode: MemoryMode,
        by: &Queueing,
    ) -> AdmissionSlot {
        thread_local!(static NEXT: std::cell::Cell<usize> = Default::default());
        let line = NEXT.replace(NEXT.get() + 1);
        self.enter(Application { line, memory_mode, ..application(demand) }, by).await.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_one_shape_holds_up_large_queries_but_no_other_short_one() {
    let (admission, queueing) =
        (Admission::for_workers(4, 1 << 30, 2.0, Sharing::default()), Queueing::default());
    let enter = |shape, demand| {
        unconstrained(
            admission.enter(Application { line: shape, ..application(demand) }, &queueing),
        )
    };
    let mut slow = Vec::from_iter((0..100).map(|_| enter(1, Demand::Short(4)).boxed()));
    let running = Vec::from_iter(slow.iter_mut().filter_map(|it| it.now_or_never()));
    assert_eq!(running.len(), 48);
    assert!(enter(2, Demand::Short(4)).now_or_never().is_some());
    assert!(enter(3, Demand::Scanning).now_or_never().is_none());
}

#[tokio::test]
async fn long_readers_hold_up_neither_short_ones_nor_a_holder_of_locks() {
    let admission = Admission::for_workers(1, 64 << 20, 1.0, Sharing::default());
    let try_to_enter = |demand, memory_mode, holds_locks| {
        admission
            .enter_next(demand, memory_mode, &Queueing::default().holding_locks(holds_locks))
            .now_or_never()
    };
    let scans = Vec::from_iter(std::iter::from_fn(|| {
        try_to_enter(Demand::Scanning, MemoryMode::InMemory, false)
    }));
    assert_eq!(scans.len(), 4);
    assert!(try_to_enter(Demand::Short(1), MemoryMode::InMemory, false).is_some());
    assert!(try_to_enter(Demand::Scanning, MemoryMode::InMemory, true).is_some());
    let alone = MemoryMode::Exclusive(Round::default());
    assert!(try_to_enter(Demand::Heavy, alone, false).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_query_that_is_crowded_out_again_is_left_alone_twice_as_long() {
    let (admission, queueing) = (Admission::default(), Queueing::default());
    for (setbacks, slots) in [(0, 1), (1, 2), (3, 8)] {
        let _alone = admission
            .enter_next(
                Demand::Steady,
                MemoryMode::Exclusive(Round { setbacks: Setbacks(setbacks), ..Round::default() }),
                &queueing,
            )
            .await;
        let began = tokio::time::Instant::now();
        admission.enter_next(Demand::Steady, MemoryMode::InMemory, &queueing).await;
        assert_eq!(began.elapsed().as_secs() / SLOT_TIMEOUT.as_secs(), slots);
    }
}

#[tokio::test]
async fn a_query_that_is_crowded_out_has_its_turn_among_those_that_have_grown() {
    let (admission, queueing) = (Admission::default(), Queueing::default());
    let grow = |user| admission.enter_as_grown(&queueing.clone().of_user(user)).now_or_never();
    let round = Round { setbacks: Setbacks(SETBACKS_BESIDE_GROWN), ..Round::default() };
    let alone = admission.enter_next(Demand::Negligible, MemoryMode::Exclusive(round), &queueing);
    let (earlier, mut alone) = (grow(queueing.user), unconstrained(alone).boxed());
    assert!(earlier.is_some() && (&mut alone).now_or_never().is_none());
    assert!(grow(queueing.user).is_none() && grow(UserId(7)).is_some());
    drop(earlier);
    assert!(alone.now_or_never().is_some() && grow(queueing.user).is_some());
}

#[tokio::test]
async fn short_queries_share_slots_by_the_workers_that_they_visit() {
    for (visited, admitted) in [(400, 8), (4, 800)] {
        let (admission, queueing) =
            (Admission::for_workers(400, 1 << 30, 0.25, Sharing::default()), Queueing::default());
        let enter =
            || admission.enter_next(Demand::Short(visited), MemoryMode::InMemory, &queueing);
        let running = std::iter::from_fn(|| unconstrained(enter()).now_or_never());
        assert_eq!(Vec::from_iter(running).len(), admitted);
    }
}

#[tokio::test]
async fn more_wide_queries_run_at_once_where_workers_share_their_tasks() {
    for (gateways, workers_per_process, admitted) in [(1, 1, 4), (1, 32, 64), (8, 32, 8)] {
        let sharing = Sharing { gateways, workers_per_process };
        let (admission, queueing) =
            (Admission::for_workers(128, 1 << 30, 0.125, sharing), Queueing::default());
        let enter = || admission.enter_next(Demand::Short(128), MemoryMode::InMemory, &queueing);
        let running = std::iter::from_fn(|| unconstrained(enter()).now_or_never());
        assert_eq!(Vec::from_iter(running).len(), admitted);
    }
}

#[tokio::test]
async fn each_gateway_has_its_share_of_the_large_slots_but_enough_to_wait_for_messages() {
    let short = (Demand::Short(16), 0);
    let [cheap, costly, costliest] = [0, 1, 100].map(|seconds| (Demand::Scanning, seconds));
    for (gateways, slots) in [(1, [64, 24, 6, 3]), (2, [64, 12, 3, 2]), (16, [64, 6, 2, 1])] {
        let admitted = |(demand, seconds)| {
            let admission = Admission::for_workers(
                16,
                1 << 30,
                2.0,
                Sharing { gateways, workers_per_process: 1 },
            );
            let cost = Cost { time: Duration::from_secs(seconds), ..Cost::default() };
            let enter = |line| {
                let application = Application { line, cost, ..application(demand) };
                unconstrained(admission.enter(application, &Queueing::default())).now_or_never()
            };
            Vec::from_iter((0..).map_while(enter)).len()
        };
        assert_eq!([short, cheap, costly, costliest].map(admitted), slots);
    }
}

#[tokio::test]
async fn a_query_of_a_few_workers_does_not_wait_for_a_backlog_of_wide_ones() {
    let (admission, queueing) =
        (Admission::for_workers(400, 1 << 30, 0.25, Sharing::default()), Queueing::default());
    let enter = |visited| {
        unconstrained(admission.enter_next(Demand::Short(visited), MemoryMode::InMemory, &queueing))
    };
    let mut running = Vec::from_iter(std::iter::from_fn(|| enter(400).now_or_never()));
    let mut waiting = Vec::from_iter([400; 50].into_iter().chain([4]).map(|it| enter(it).boxed()));
    assert!(waiting.iter_mut().all(|entering| entering.now_or_never().is_none()));
    running.pop();
    assert!(waiting.pop().and_then(FutureExt::now_or_never).is_some());
}

#[tokio::test]
async fn one_large_query_starts_for_each_backlog_of_short_ones() {
    let (admission, queueing) = (Admission::default(), Queueing::default());
    let enter =
        |demand| unconstrained(admission.enter_next(demand, MemoryMode::InMemory, &queueing));
    let everywhere = Demand::Short(2 * SHORT_TASKS_PER_CORE as usize);
    let running = enter(everywhere).await;
    let mut waiting = [Demand::Scanning, Demand::Scanning, everywhere].map(|it| enter(it).boxed());
    assert!(waiting.iter_mut().all(|entering| entering.now_or_never().is_none()));
    drop(running);
    let [first, mut second, short] = waiting;
    let (_first, short) = (first.await, short.await);
    assert!((&mut second).now_or_never().is_none());
    drop(short);
    second.await;
}

#[tokio::test]
async fn only_a_large_reader_behind_thousands_of_its_own_users_is_refused() {
    let (admission, crowd) = (Admission::default(), Queueing::default());
    let (mut running, mut waiting) = (Vec::new(), Vec::new());
    loop {
        let mut entering =
            unconstrained(admission.enter(application(Demand::Heavy), &crowd)).boxed();
        match (&mut entering).now_or_never() {
            Some(Ok(slot)) => running.push(slot),
            Some(Err(_)) => break,
            None => waiting.push(entering),
        }
    }
    assert_eq!((running.len(), waiting.len()), (3, MAX_BACKLOG));
    let refusal =
        |application, by: &Queueing| admission.enter(application, by).now_or_never()?.err();
    assert_eq!(refusal(application(Demand::Scanning), &crowd).unwrap().state.code(), "53000");
    let heavy = application(Demand::Heavy);
    assert!(refusal(application(Demand::Short(1)), &crowd).is_none());
    assert!(refusal(Application { is_retry: true, ..heavy }, &crowd).is_none());
    assert!(refusal(heavy, &crowd.holding_locks(true)).is_none());
    assert!(refusal(heavy, &crowd.clone().of_user(UserId(7))).is_none());
}

#[tokio::test]
async fn costly_queries_leave_most_slots_to_the_cheaper_ones() {
    let (admission, queueing) = (Admission::default(), Queueing::default());
    let admit_all = |time| {
        let cost = Cost { time, ..Cost::default() };
        let enter =
            || admission.enter(Application { cost, ..application(Demand::Scanning) }, &queueing);
        Vec::from_iter(std::iter::from_fn(|| unconstrained(enter()).now_or_never()))
    };
    let running = [1000, 20, 1].map(Duration::from_millis).map(admit_all);
    assert_eq!(running.map(|slots| slots.len()), [3, 3, 18]);
}

#[tokio::test(start_paused = true)]
async fn a_short_report_makes_way_for_its_own_users_crowd_but_not_for_long() {
    let (admission, queueing) = (Admission::default(), Queueing::default());
    let enter = || admission.enter_next(Demand::Short(1), MemoryMode::InMemory, &queueing);
    let cost = Cost { time: Duration::from_millis(5), basis: Basis::RecentRuns, is_brief: true };
    let report = Application { cost, ..application(Demand::Short(1)) };
    let waits = |by| unconstrained(admission.enter(report, by)).now_or_never().is_none();
    let mut running = join_all((0..15).map(|_| enter())).await;
    assert!(!waits(&queueing));
    running.push(enter().await);
    let other = Queueing::default().of_user(UserId(7));
    assert!(waits(&queueing) && !waits(&other));
    assert!(unconstrained(enter()).now_or_never().is_some());
    let patience = Duration::from_secs(1);
    assert!(tokio::time::timeout(patience, admission.enter(report, &queueing)).await.is_ok());
}
