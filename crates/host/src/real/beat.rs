//! Makes a busy thread look at its sockets on a beat, as a network card moderates its interrupts.
//!
//! Most of a small message's cost is in waking the thread that receives it. A thread that is asleep until the next beat
//! needs no waking, and then finds several messages, whose answers and syncs it can share. A thread with little to do
//! keeps no beat, and answers at once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Builder;

const WINDOW: Duration = Duration::from_millis(20);
/// Over a window, the time awake at which a thread counts as busy.
const BUSY: Duration = Duration::from_millis(4);

struct Beat {
    last: Instant,
    woke: Instant,
    window_began: Instant,
    awake_in_window: Duration,
    is_busy: bool,
}

/// For a runtime of one thread.
pub fn keep_a_beat(runtime: &mut Builder) {
    let now = Instant::now();
    let beat =
        Beat { last: now, woke: now, window_began: now, awake_in_window: Duration::ZERO, is_busy: false };
    let beat = Arc::new(Mutex::new(beat));
    let waking = beat.clone();
    runtime.on_thread_unpark(move || waking.lock().woke = Instant::now());
    runtime.on_thread_park(move || {
        let pause = beat.lock().pause(Instant::now());
        std::thread::sleep(pause);
    });
}

impl Beat {
    /// How long to sleep before looking for more work.
    fn pause(&mut self, now: Instant) -> Duration {
        self.awake_in_window += now.saturating_duration_since(self.woke);
        let window = now - self.window_began;
        if window >= WINDOW {
            self.is_busy = std::mem::take(&mut self.awake_in_window).div_duration_f32(window)
                >= BUSY.div_duration_f32(WINDOW);
            self.window_began = now;
        }
        let period = Duration::from_micros(crate::trial!("NAP"));
        self.last = if self.is_busy { now.max(self.last + period) } else { now };
        self.woke = self.last;
        self.last - now
    }
}
