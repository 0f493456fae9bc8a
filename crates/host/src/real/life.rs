//! One run of one node, in a process that may outlive it.
//!
//! To other nodes, the end of a life looks like the death of a process. From that moment the node
//! sends nothing, answers nothing and begins no call to its disk. Its threads may take much longer
//! to notice, and one that waits for a hung disk never does.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Poll;

use tokio_util::sync::CancellationToken;
use understudy_placement::NodeId;

/// The exit status of a node that has halted after a panic.
pub const PANIC_STATUS: i32 = 70;
/// That of one which has halted for another reason, such as a failing disk.
const HALT_STATUS: i32 = 74;

/// Tells a life from every other of this process, even of the same node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LifeId(u64);

thread_local! {
    static CURRENT: Cell<Option<LifeId>> = const { Cell::new(None) };
}

impl LifeId {
    /// The life for which this thread is working, unless it works for the whole process.
    pub fn current() -> Option<LifeId> {
        CURRENT.get()
    }

    /// For a thread that works only for this life.
    pub fn adopt(self) {
        CURRENT.set(Some(self));
    }

    fn during<T>(self, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<LifeId>);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _restore = Restore(CURRENT.replace(Some(self)));
        work()
    }
}

/// Clones share everything.
#[derive(Clone)]
pub struct Life(Arc<Shared>);

struct Shared {
    id: LifeId,
    node: NodeId,
    /// The token's own flag is behind a lock.
    has_ended: AtomicBool,
    ending: CancellationToken,
    on_halt: Box<dyn Fn(LifeId, i32) + Send + Sync>,
}

impl Life {
    /// `on_halt` is given an exit status, if the node ends its life itself. It may be called on any
    /// thread, and must not block.
    pub fn new(node: NodeId, on_halt: impl Fn(LifeId, i32) + Send + Sync + 'static) -> Life {
        static BEGUN: AtomicU64 = AtomicU64::new(0);
        let id = LifeId(BEGUN.fetch_add(1, Ordering::Relaxed));
        let (has_ended, ending) = Default::default();
        Life(Arc::new(Shared { id, node, has_ended, ending, on_halt: Box::new(on_halt) }))
    }

    /// That of a node whose halt ends the process.
    pub fn of_whole_process(node: NodeId) -> Life {
        Life::new(node, |_, status| std::process::exit(status))
    }

    pub fn id(&self) -> LifeId {
        self.0.id
    }

    pub fn node(&self) -> NodeId {
        self.0.node
    }

    /// Gives false if it had ended already.
    pub fn end(&self) -> bool {
        let is_first = !self.0.has_ended.swap(true, Ordering::SeqCst);
        self.0.ending.cancel();
        is_first
    }

    /// A panic in protocol code may have left its state half changed, and a node that limps on with
    /// a dead task is worse than one that its peers can replace.
    pub fn halt(&self, has_panicked: bool) {
        if self.end() {
            (self.0.on_halt)(self.id(), if has_panicked { PANIC_STATUS } else { HALT_STATUS });
        }
    }

    pub fn has_ended(&self) -> bool {
        self.0.has_ended.load(Ordering::SeqCst)
    }

    pub async fn ended(&self) {
        self.0.ending.cancelled().await;
    }

    /// Does the node's `work` on any thread, unless this life ends first. What it gives after the
    /// end is dropped, since it may tell only of the calls that were refused.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut ended) = (pin!(work), pin!(self.ended()));
        std::future::poll_fn(|context| {
            if self.has_ended() {
                return Poll::Ready(None);
            }
            match self.id().during(|| work.as_mut().poll(context)) {
                Poll::Ready(output) => Poll::Ready(Some(output).filter(|_| !self.has_ended())),
                Poll::Pending => ended.as_mut().poll(context).map(|()| None),
            }
        })
        .await
    }
}
