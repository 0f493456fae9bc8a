//! A system in miniature, in which a table of some hundred rows takes the paths of a large one.
//!
//! Storage and queries pass each threshold that counts rows through [`scaled`], and note each
//! [`Shortcut`] that they take. No answer may depend on either.

use std::ops::Div;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

/// No threshold that is scaled may be less than this.
const SCALE: u16 = 256;

/// It lets the fuzzer reach every cache, and is off because tiny blocks make everything slow. The
/// fuzzer turns it on for its own system. See `journal/fuzzing-in-miniature.md`.
static IS_ON: LazyLock<bool> = LazyLock::new(|| {
    let is_on = std::env::var_os("UNDERSTUDY_MINIATURE").is_some();
    if is_on {
        // From these lines the log's reader learns which shortcuts there are.
        Shortcut::ALL.iter().for_each(|shortcut| shortcut.log(0));
    }
    is_on
});

/// The value that a threshold of so many rows has in this process.
pub fn scaled<T: Div<Output = T> + From<u16> + PartialOrd>(rows: T) -> T {
    debug_assert!(rows >= T::from(SCALE), "it would be scaled to nothing");
    if *IS_ON { rows / T::from(SCALE) } else { rows }
}

macro_rules! shortcuts {
    ($($name:ident),* $(,)?) => {
        /// A cache, or another way to an answer that does not take every row through every
        /// operator.
        #[derive(Clone, Copy, Debug)]
        pub enum Shortcut {
            $($name),*
        }

        impl Shortcut {
            const ALL: &[Shortcut] = &[$(Shortcut::$name),*];
        }
    };
}

shortcuts! {
    AdaptiveIndex,
    CoveringCopy,
    Window,
    ZoneMapAsAnswer,
    TopRowsInScan,
    CachedAggregate,
    CorrectedAggregate,
    MergedAggregate,
    Rollup,
    FiledRollup,
    CorrectedRollup,
    RollupLevel,
    CorrectedRollupLevel,
    RollupBand,
    CorrectedRollupBand,
    LabelledRollup,
    RollupOfOtherLabels,
    AutomaticRollup,
    UngroupedStates,
    ReusedPlan,
    CompiledPlan,
    Glance,
    Pushback,
    TableCache,
    CachedBroadcast,
    KeptHashTable,
    Labelling,
    Tally,
    RuntimeFilter,
    ForemostRows,
    RangedJoin,
    DistinctBits,
    SearchingJoin,
    JoinBySlice,
    MergedJoin,
    HoistedJoinFilter,
    MergedBitmaps,
    PartitionTotals,
    RecountedSide,
    NearestMatches,
    WholeSegmentDeleted,
}

impl Shortcut {
    /// Counts a use, in a miniature. The log gets a line whenever the count has doubled, so its
    /// lines add up to at least half of the uses even if the node is killed.
    pub fn note(self) {
        static COUNTS: [AtomicU64; Shortcut::ALL.len()] = [const { AtomicU64::new(0) }; _];
        if *IS_ON {
            let count = COUNTS[self as usize].fetch_add(1, Ordering::Relaxed) + 1;
            if count.is_power_of_two() {
                self.log(count.div_ceil(2));
            }
        }
    }

    fn log(self, uses: u64) {
        tracing::info!(shortcut = ?self, uses);
    }
}
