//! What is left to one user while others take all the threads that they can.

use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use understudy_budget::{Budget, MemoryLimit, Stopped, check, set_memory_limit, threads};

const PATIENCE: Duration = Duration::from_secs(300);

/// Each of the two pools has 128 threads.
fn small_gateway() -> Runtime {
    let (node, setting) = ("node".into(), "memory");
    set_memory_limit(MemoryLimit { bytes: 256 << 20, node, setting, trim_above: drop });
    threads::throttle_to(0.25);
    Builder::new_multi_thread().worker_threads(2).enable_time().build().unwrap()
}

fn of_user(user: u64, budget: Budget) -> Budget {
    budget.share_threads_of(user);
    budget
}

#[test]
fn a_user_with_many_long_turns_leaves_a_worker_to_the_others() {
    let (runtime, stop) = (small_gateway(), Budget::until_dropped());
    let (started, has_started) = mpsc::channel();
    let flood = |count, work: Arc<dyn Fn() + Send + Sync>| {
        for (started, work) in vec![(started.clone(), work); count] {
            runtime.spawn(of_user(0, stop.budget()).attach_session(async move {
                _ = started.send(());
                work();
            }));
        }
    };
    flood(70, Arc::new(|| while check().is_ok() {}));
    (0..70).for_each(|_| has_started.recv().unwrap());

    // These have not yet shown themselves to be slow, and keep whatever workers they get.
    let gate = Arc::new(RwLock::new(()));
    let (closed, gate) = (gate.write().unwrap(), gate.clone());
    flood(4, Arc::new(move || drop(gate.read())));
    has_started.recv().unwrap();
    let (served, is_served) = mpsc::channel();
    runtime.spawn(of_user(1, Budget::watched(|_| None)).attach_session(async move {
        for _ in 0..100 {
            tokio::task::yield_now().await;
        }
        served.send(())
    }));
    is_served.recv_timeout(PATIENCE).unwrap();
    drop(closed);
}

#[test]
fn an_endless_plan_gives_up_the_last_thread_to_another_user() {
    let runtime = small_gateway();
    let thread_for = |user| {
        let budget = of_user(user, Budget::watched(|_| None));
        let waiting = async { tokio::time::timeout(PATIENCE, budget.wait_to_plan()).await };
        (runtime.block_on(waiting).unwrap().0, budget)
    };
    let mut taken = Vec::from_iter((1000..1256).map(thread_for));
    let (last, budget) = taken.pop().unwrap();
    let endless = || std::iter::repeat_with(check).find_map(Result::err);
    let planning = std::thread::spawn(move || last.run(|| budget.run(endless)));
    thread_for(2000);
    assert!(matches!(planning.join().unwrap(), Some(Stopped::OutOfThreads)));
}
