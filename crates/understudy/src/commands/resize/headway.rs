//! Tells progress from copying the same bytes again and again, as with a damaged file.

use std::time::Duration;

use tokio::time::Instant;

pub struct Headway {
    moves: usize,
    copied_bytes: u64,
    progressed: Instant,
    /// How many bytes were lacking when the count last fell, and when it first fell to that.
    setback: Option<(u64, Instant)>,
}

impl Headway {
    pub fn new(now: Instant) -> Headway {
        Headway { moves: 0, copied_bytes: 0, progressed: now, setback: None }
    }

    /// Takes what is left after a round, and gives for how long there has been no progress.
    pub fn note(&mut self, now: Instant, moves: usize, copied: u64, total: u64) -> Duration {
        let lacking = total.saturating_sub(copied);
        if moves != self.moves {
            (self.progressed, self.setback) = (now, None);
        } else if copied < self.copied_bytes && lacking > 0 {
            // Whatever was copied between two falls to the same point was in vain.
            self.setback.take_if(|(before, _)| *before != lacking);
            self.progressed = self.setback.get_or_insert((lacking, now)).1;
        } else if copied != self.copied_bytes {
            self.progressed = now;
        }
        (self.moves, self.copied_bytes) = (moves, copied);
        now - self.progressed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds without progress after each count, of which there is one a second.
    fn stalls<const N: usize>(counts: [u64; N]) -> [u64; N] {
        let mut now = Instant::now();
        let mut headway = Headway::new(now);
        counts.map(|copied| {
            now += Duration::from_secs(1);
            headway.note(now, 1, copied, 100).as_secs()
        })
    }

    #[test]
    fn bytes_that_are_taken_back_again_and_again_are_no_progress() {
        assert_eq!(stalls([50, 40, 40, 45, 40, 50, 40]), [0, 0, 1, 0, 3, 0, 5]);
        // A destination may begin again, and a file may be compacted away as it is copied.
        assert_eq!(stalls([50, 0, 20, 10, 30, 25, 60]), [0; 7]);
    }
}
