//! Tells progress from copying the same bytes again and again, as with a damaged file.

/// A copier may begin again so many times, as after a restart, and still count as progressing.
const MAX_SETBACKS: u32 = 3;

#[derive(Default)]
pub struct Headway {
    /// The moves that are left, and the bytes that are to be copied. The rest is counted afresh
    /// when these change.
    work: (usize, u64),
    last_bytes: u64,
    most_bytes: u64,
    /// How often the count has fallen since it was highest.
    setbacks: u32,
}

impl Headway {
    /// Whether this round shows progress since the last.
    pub fn is_made(&mut self, moves: usize, copied_bytes: u64, total_bytes: u64) -> bool {
        let (work, last_bytes) = ((moves, total_bytes), self.last_bytes);
        let has_changed = (moves, copied_bytes) != (self.work.0, last_bytes);
        if work != self.work || copied_bytes > self.most_bytes {
            (self.work, self.most_bytes, self.setbacks) = (work, copied_bytes, 0);
        } else if copied_bytes < last_bytes {
            self.setbacks += 1;
        }
        self.last_bytes = copied_bytes;
        has_changed && self.setbacks <= MAX_SETBACKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_are_taken_back_again_and_again_are_no_progress() {
        let mut headway = Headway::default();
        let mut pass = || [50, 40].map(|copied| headway.is_made(1, copied, 100));
        (0..MAX_SETBACKS).for_each(|_| assert_eq!(pass(), [true, true]));
        assert_eq!([pass(), pass()], [[true, false], [false, false]]);
        assert!(headway.is_made(1, 51, 100));
        assert!(!headway.is_made(1, 51, 100));
        assert!(headway.is_made(0, 51, 100));
    }
}
