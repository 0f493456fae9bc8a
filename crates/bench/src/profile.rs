//! The standard sizes. Figures are comparable only within one profile, so these numbers do not
//! change.

use crate::grocery::Size;

/// The size of a system and of its data, and the load that is put on it.
#[derive(Clone, Copy)]
pub struct Profile {
    pub size: Size,
    pub workers: u32,
    pub analysts: u32,
    pub queries_per_second: u32,
    pub changes_per_second: u32,
    /// Connections for each stream of the feed.
    pub feeders: u32,
    pub loaders: u32,
}

impl Profile {
    /// For a machine of two cores.
    pub const SMALL: Self = Self {
        size: Size { stores: 100, products: 2_000, sale_lines: 1_000_000, skew: 1.0, districts: 1 },
        workers: 8,
        analysts: 50,
        queries_per_second: 20,
        changes_per_second: 2_000,
        feeders: 16,
        loaders: 2,
    };

    /// For a machine of 32 cores.
    pub const BOX: Self = Self {
        size: Size {
            stores: 1_000,
            products: 20_000,
            sale_lines: 100_000_000,
            skew: 1.0,
            districts: 1,
        },
        workers: 16,
        analysts: 1_500,
        queries_per_second: 300,
        changes_per_second: 50_000,
        feeders: 128,
        loaders: 16,
    };

    /// For 400 machines, with a district's worth of rows for each.
    pub const FULL: Self = Self {
        size: Size {
            stores: 20_000,
            products: 200_000,
            sale_lines: 3_200_000_000,
            skew: 1.0,
            districts: 400,
        },
        workers: 3_200,
        feeders: 256,
        loaders: 8,
        ..Self::BOX
    };
}
