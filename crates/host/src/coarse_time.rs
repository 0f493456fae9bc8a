//! Deadlines that wake their thread once.
//!
//! Tokio keeps a distant timer in a slot of 64 ms. It wakes the thread when that slot begins, to
//! sort the slot's timers, and again when the timer is due. Waking is most of what an idle node
//! costs, and a timer that is due just as its slot begins needs only the first. Should Tokio's
//! slots change, only that saving is lost.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

const SLOT: Duration = Duration::from_millis(64);
/// A shorter wait would be cut by too large a part.
const MIN_SLOTS: u32 = 4;

thread_local! {
    /// Just before the runtime of this thread began to count its slots.
    static ORIGIN: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(crate) fn count_slots_from(origin: Instant) {
    ORIGIN.set(Some(origin));
}

/// The deadline, or a cheaper one for this thread that is a little earlier.
pub fn coarsely(deadline: Instant) -> Instant {
    let origin = ORIGIN.get().filter(|_| deadline > Instant::now() + MIN_SLOTS * SLOT);
    let into_slot = origin.map_or(0, |origin| (deadline - origin).as_nanos() % SLOT.as_nanos());
    deadline - Duration::from_nanos(into_slot as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_distant_deadline_moves_to_the_start_of_its_slot() {
        let after = |ms| Instant::now() + Duration::from_millis(ms);
        assert_eq!(coarsely(after(750)), after(750), "the simulator has no slots");
        count_slots_from(after(0));
        assert_eq!([200, 512, 750].map(after).map(coarsely), [200, 512, 704].map(after));
    }
}
