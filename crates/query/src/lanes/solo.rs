//! The quick lane's threads, each with a runtime to itself.
//!
//! Threads that share a runtime wake each other in case there is work to steal. For a task of half a millisecond
//! that added a fifth to its cost. Here a task wakes one thread, the least busy, and stays on it.

use std::sync::{Arc, OnceLock};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::{Lane, STACK_BYTES};

pub struct Solo(Vec<Seat>);

#[derive(Default)]
struct Seat {
    /// Each of its tasks holds a clone.
    load: Arc<()>,
    /// The thread ends when the sender is dropped.
    thread: OnceLock<(Handle, oneshot::Sender<()>)>,
}

impl Solo {
    pub fn new(threads: usize) -> Solo {
        Solo(std::iter::repeat_with(Seat::default).take(threads).collect())
    }

    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        let seat =
            self.0.iter().min_by_key(|seat| Arc::strong_count(&seat.load)).expect("a lane has a thread");
        let load = seat.load.clone();
        seat.thread.get_or_init(start_thread).0.spawn(async move {
            work.await;
            drop(load);
        });
    }
}

fn start_thread() -> (Handle, oneshot::Sender<()>) {
    // Work arrives from other threads, and must not wait while earlier work takes turn after turn.
    let runtime =
        Builder::new_current_thread().global_queue_interval(1).event_interval(4).enable_time().build();
    let runtime = runtime.expect("a runtime without sockets needs nothing from the system");
    let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
    let run = move || {
        Lane::Quick.adopt();
        _ = runtime.block_on(stopped);
        runtime.shutdown_background();
    };
    let thread = std::thread::Builder::new().name("quick-lane".into()).stack_size(STACK_BYTES);
    thread.spawn(run).expect("the process can start threads");
    (handle, stop)
}
