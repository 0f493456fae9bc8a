//! The standard sizes. Figures are comparable only within one profile, so these numbers do not
//! change.

use std::time::Duration;

use crate::grocery::Size;

/// The size of a system and of its data, and the load that is put on it.
#[derive(Clone, Copy)]
pub struct Profile {
    pub size: Size,
    pub workers: u32,
    /// That setting of a temporary system, if not its default.
    pub workers_per_process: Option<u32>,
    pub analysts: u32,
    pub queries_per_second: u32,
    pub changes_per_second: u32,
    /// Connections for each stream of the feed.
    pub feeders: u32,
    pub loaders: u32,
    /// How long the feed has already been running today.
    pub fed_for: Duration,
    /// The `worker_memory` of a temporary system, if not its default.
    pub worker_memory: Option<&'static str>,
    /// How often the workers' files are dropped from the page cache.
    pub evicts_every: Option<Duration>,
}

impl Profile {
    /// For a machine of two cores.
    pub const SMALL: Self = Self {
        size: Size::new(100, 2_000, 1_000_000),
        workers: 8,
        workers_per_process: None,
        analysts: 50,
        queries_per_second: 20,
        changes_per_second: 2_000,
        feeders: 16,
        loaders: 2,
        fed_for: Duration::ZERO,
        worker_memory: None,
        evicts_every: None,
    };

    /// For a machine of 32 cores.
    pub const BOX: Self = Self {
        size: Size::new(1_000, 20_000, 100_000_000),
        workers: 16,
        analysts: 1_500,
        queries_per_second: 300,
        changes_per_second: 50_000,
        feeders: 128,
        loaders: 16,
        ..Self::SMALL
    };

    /// The box, eight hours into the day.
    pub const LATE: Self = Self { fed_for: Duration::from_secs(8 * 3600), ..Self::BOX };

    /// The box, with each worker storing about ten times its memory.
    pub const DEEP: Self = Self {
        size: Size { sale_lines: 1_000_000_000, ..Self::BOX.size },
        worker_memory: Some("256MiB"),
        evicts_every: Some(Duration::from_secs(3)),
        ..Self::BOX
    };

    /// The box's rows on eight times the workers, with the full chain's stores and products.
    pub const WIDE: Self = Self {
        size: Size { stores: 20_000, products: 200_000, carried: Some(1_000), ..Self::BOX.size },
        workers: 128,
        workers_per_process: Some(32),
        ..Self::BOX
    };

    /// For 400 machines, with a district's worth of rows for each.
    pub const FULL: Self = Self {
        size: Size { districts: 400, ..Size::new(20_000, 200_000, 3_200_000_000) },
        workers: 3_200,
        workers_per_process: Some(16),
        feeders: 256,
        loaders: 8,
        ..Self::BOX
    };
}
