//! Loops that are compiled for each width of vector instructions, and chosen at run time.

use fearless_simd::{Level, dispatch};

/// Runs `work` as it is compiled for this processor. Only what is inlined into it gains.
#[inline]
pub fn with_vectors<T>(work: impl FnOnce() -> T) -> T {
    dispatch!(Level::new(), _ => work())
}

/// The least and the greatest of some values.
#[inline]
pub(crate) fn ends_of<T: Copy + Ord>(values: &[T]) -> Option<[T; 2]> {
    let first = *values.first()?;
    dispatch!(Level::new(), _ => {
        let [mut least, mut greatest] = [first; 2];
        for &value in values {
            (least, greatest) = (least.min(value), greatest.max(value));
        }
        Some([least, greatest])
    })
}

/// Collects `items` in that way. Its closures should take what they use by value, so that the
/// compiler knows that writing the result changes none of it.
#[inline]
pub fn vectorized<T>(items: impl ExactSizeIterator<Item = T>) -> Vec<T> {
    let mut all = Vec::with_capacity(items.len());
    extend(&mut all, items);
    all
}

/// The same, at the end of a list.
#[inline]
#[expect(
    unsafe_code,
    reason = "`Vec::extend` may not be inlined, and then has no wide instructions"
)]
pub(crate) fn extend<T>(all: &mut Vec<T>, items: impl ExactSizeIterator<Item = T>) {
    all.reserve(items.len());
    let room = all.spare_capacity_mut();
    let written = dispatch!(Level::new(), _ => {
        let mut written = 0;
        for (slot, item) in room.iter_mut().zip(items) {
            slot.write(item);
            written += 1;
        }
        written
    });
    // SAFETY: so many slots after the end have just been written.
    unsafe { all.set_len(all.len() + written) };
}
