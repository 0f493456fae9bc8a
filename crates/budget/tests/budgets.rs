//! Budgets under the real allocator, in a process whose limit is 256 MiB.

use std::alloc::System;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, mpsc};
use std::task::{Context, Poll, Waker};
use std::thread;
use std::time::Duration;

use understudy_budget::{
    Budget, Counting, MemoryLimit, Stopped, blame, catch_stop, check, heap_bytes, measured,
    or_unwind, reserve, set_memory_limit, uncounted,
};

#[global_allocator]
static ALLOCATOR: Counting<System> = Counting(System);

const MIB: usize = 1 << 20;

/// The tests share one heap, so they take turns.
fn alone() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    set_memory_limit(MemoryLimit {
        bytes: 256 * MIB,
        node: "node".into(),
        setting: "memory",
        trim_above: drop,
    });
    TURN.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
}

fn unwatched() -> Budget {
    Budget::watched(|_| None)
}

#[test]
fn a_block_is_charged_to_its_maker_until_anybody_frees_it() {
    let (_alone, maker, other) = (alone(), unwatched(), unwatched());
    let (mut kept, shared) = maker.run(|| (vec![0u8; MIB], uncounted(|| vec![0u8; MIB])));
    assert_eq!(maker.bytes() / MIB, 1);
    other.run(|| kept.reserve_exact(2 * MIB));
    assert_eq!((maker.bytes(), other.bytes() / MIB), (0, 3));
    thread::spawn(move || drop((kept, shared))).join().unwrap();
    assert_eq!(other.bytes(), 0);
}

#[test]
fn a_budget_that_takes_the_heap_past_its_limit_is_reported_until_it_lets_go() {
    static RUNAWAY: AtomicU64 = AtomicU64::new(0);
    let runaway = || RUNAWAY.load(Ordering::Relaxed);
    let (_alone, modest, greedy) = (alone(), unwatched(), unwatched());
    blame::report_runaways(|owner| RUNAWAY.store(owner.unwrap_or(0), Ordering::Relaxed));
    modest.set_owner(1);
    greedy.set_owner(2);
    let room = |bytes| std::hint::black_box(Vec::<u8>::with_capacity(bytes));
    let (_first, unowned) = (greedy.run(|| room(140 * MIB)), room(100 * MIB));
    let _last_straw = modest.run(|| room(20 * MIB));
    assert_eq!(runaway(), 0);
    let _second = greedy.run(|| room(20 * MIB));
    assert_eq!(runaway(), 2);
    drop(unowned);
    assert_eq!(runaway(), 0);
}

#[test]
fn what_is_measured_outlives_its_budget_and_is_not_charged_to_it() {
    let (_alone, budget) = (alone(), unwatched());
    let (boxes, bytes) =
        budget.run(|| measured(|| Vec::from_iter((0..10_000).map(|_| Box::new([0u8; 100])))));
    assert!((1_000_000..1_300_000).contains(&bytes), "{bytes}");
    assert_eq!(budget.bytes(), 0);
    drop(budget);
    drop(boxes);
}

#[test]
fn the_heap_does_not_drift_as_threads_come_and_go() {
    let (_alone, before) = (alone(), heap_bytes());
    for _ in 0..500 {
        let block = vec![0u8; 30_000];
        thread::spawn(move || drop(block)).join().unwrap();
    }
    assert!(heap_bytes().abs_diff(before) < MIB);
}

#[test]
fn greedy_statements_leave_room_for_a_small_one() {
    let _alone = alone();
    let take_all = |_| {
        let (budget, mut blocks) = (unwatched(), Vec::new());
        budget.run(|| {
            while reserve(MIB).is_ok() {
                blocks.push(vec![0u8; MIB]);
            }
        });
        (budget, blocks)
    };
    let greedy = Vec::from_iter((0..8).map(take_all));
    let (first, blocks) = &greedy[0];
    assert!((128..160).contains(&blocks.len()) && heap_bytes() <= 256 * MIB);
    assert!(unwatched().run(|| reserve(MIB / 4)).is_ok());
    // The first now holds more than its share.
    assert!(matches!(first.run(check), Err(Stopped::OutOfMemory(_))));
}

#[test]
fn work_unwinds_only_where_it_is_caught() {
    let (_alone, stopped) = (alone(), Budget::until_dropped().budget());
    stopped.run(|| or_unwind(check()));
    assert!(matches!(stopped.run(|| catch_stop(|| or_unwind(check()))), Err(Stopped::Abandoned)));
}

#[test]
fn a_task_that_never_yields_gives_up_its_runtimes_only_thread() {
    let _alone = alone();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
    let (stop, (started, has_started)) = (Budget::until_dropped(), mpsc::channel());
    let endless = runtime.spawn(stop.budget().attach(async move {
        started.send(()).unwrap();
        while check().is_ok() {}
    }));
    has_started.recv().unwrap();
    runtime.spawn(async move { drop(stop) });
    runtime.block_on(endless).unwrap();
}

#[test]
fn few_plans_are_begun_at_once_and_one_user_cannot_keep_another_from_beginning() {
    let _alone = alone();
    let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let _entered = timers.enter();
    let begin = |user| {
        let budget = Budget::watched(|_| None);
        budget.share_threads_of(user);
        let waiting = std::pin::pin!(budget.wait_for_thread());
        let Poll::Ready(places) = waiting.poll(&mut Context::from_waker(Waker::noop())) else {
            return None;
        };
        Some((budget.clone(), places))
    };
    let mut begun = Vec::from_iter((0..100).map_while(|_| begin(1)));
    assert_eq!(begun.len(), 5);
    assert!(begin(2).is_some());
    begun.swap_remove(0);
    assert!(begin(1).is_some());
}

#[test]
fn while_memory_is_short_a_run_of_slow_plans_delays_only_its_own_users_next_plans() {
    let _alone = alone();
    let [slow, other] = [11, 12].map(|user| {
        let budget = unwatched();
        budget.share_threads_of(user);
        budget
    });
    // The seconds for which so many pieces of work wait in all, if each takes one.
    let waited = async |budget: &Budget, is_planning: bool, count: usize| {
        let mut waited = Duration::ZERO;
        for _ in 0..count {
            let asked = tokio::time::Instant::now();
            let (_thread, newcomer) = match is_planning {
                true => budget.wait_to_plan().await,
                false => budget.wait_for_thread().await,
            };
            waited += asked.elapsed();
            newcomer.during(tokio::time::sleep(Duration::from_secs(1))).await;
        }
        waited.as_secs()
    };
    let fill_memory = || std::hint::black_box(vec![0u8; 200 * MIB]);
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let held = fill_memory();
        assert_eq!(waited(&slow, false, 50).await, 0, "other work leaves no plan behind");
        assert_eq!(waited(&slow, true, 8).await, 0, "a few slow plans make no pile");
        drop(held);
        assert_eq!(waited(&slow, true, 50).await, 0);
        let _held = fill_memory();
        assert_eq!([waited(&other, true, 1).await, waited(&slow, false, 1).await], [0, 0]);
        assert_eq!(waited(&slow, true, 1).await, 18, "the rest of the longest pause");
        assert_eq!(waited(&slow, true, 10).await, 10, "then one in 2 s");
    });
}

#[test]
fn work_within_anothers_turn_stops_when_that_must() {
    let (_alone, inner) = (alone(), Budget::until_dropped());
    let cancelled = Budget::watched(|_| Some(Stopped::Cancelled));
    assert!(inner.budget().run(|| reserve(MIB)).is_ok());
    let within = cancelled.run(|| inner.budget().run(|| reserve(MIB)));
    assert!(matches!(within, Err(Stopped::Cancelled)));
}
