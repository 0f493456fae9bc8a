//! Spreading out work that comes thousands at a time, such as a cold gateway's handshakes.
//!
//! If all of it began at once, each step of each piece would wait behind a step of every other. All
//! would then pass their time limits together, and begin again.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Work that lasts longer is waiting for another node, which may be dead, and makes room for more.
const TURN: Duration = Duration::from_millis(100);

pub struct Pacer(Semaphore);

impl Pacer {
    pub fn new(at_once: usize) -> Pacer {
        Pacer(Semaphore::new(at_once))
    }

    /// Begins `work` in order of arrival, once few enough others have just begun.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let (turn, mut work) = (self.0.acquire().await, pin!(work));
        if let Ok(outcome) = timeout(TURN, &mut work).await {
            return outcome;
        }
        drop(turn);
        work.await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_waits_for_earlier_work_but_not_for_a_dead_node() {
        let (pacer, began) = (Pacer::new(2), Instant::now());
        let work = |milliseconds| {
            pacer.run(async move {
                let waited = began.elapsed().as_millis();
                sleep(Duration::from_millis(milliseconds)).await;
                waited
            })
        };
        assert_eq!(join_all([3000, 10, 3000, 3000, 10].map(work)).await, [0, 0, 10, 100, 110]);
    }
}
