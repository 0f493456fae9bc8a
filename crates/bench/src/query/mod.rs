//! What analysts ask.
//!
//! A [`Query`] is a value: [`mix`] draws one, [`text`] writes its SQL, [`answer`] reads the reply,
//! and the checker works out what the reply should have been.

pub mod answer;
pub mod mix;
pub mod text;
mod tools;

use crate::class::Class;
use crate::grocery::calendar::Period;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Query {
    Receipt {
        store: i32,
        receipt: i64,
    },
    StockLevel {
        store: i32,
        sku: i32,
    },
    /// One store's day or week, by day.
    StoreDays {
        store: i32,
        period: Period,
    },
    ProductToday {
        sku: i32,
    },
    ChainToday,

    /// Sales by category, over closed days.
    Categories {
        period: Period,
    },
    /// One category's sales by region, perhaps up to this moment.
    CategoryByRegion {
        category: i32,
        period: Period,
    },
    /// One store's ten best products, over closed days.
    BestSellers {
        store: i32,
        period: Period,
    },
    /// Sales by region, from summaries that are final.
    Summaries {
        period: Period,
    },
    /// One store's sales today beside its stock: two tables that must show the same transactions.
    Reconciliation {
        store: i32,
    },
    /// One number from each table that the nightly batch changes, so it shows all of the batch or
    /// none.
    BatchProgress {
        store: i32,
    },
    /// One product's least and greatest sale yesterday.
    Extremes {
        sku: i32,
    },
    /// A scan of all stock, timed before the batch and just after its rollback.
    AllStock,

    /// One category over all history, by year.
    AllHistory {
        category: i32,
    },
    /// Distinct receipts and products by region, over closed days.
    Breadth {
        period: Period,
    },
    /// Each region's three best stores over closed days, by a window function.
    StoreRanking {
        period: Period,
    },
    /// Sales by aisle over closed days. Lines and stock are distributed differently, so rows must
    /// move.
    Aisles {
        period: Period,
    },
    /// Sales by region up to this moment, through a scratch table.
    Scratch {
        period: Period,
    },
}

impl Query {
    pub fn class(&self) -> Class {
        use Query::*;
        match self {
            Receipt { .. }
            | StockLevel { .. }
            | StoreDays { .. }
            | ProductToday { .. }
            | ChainToday => Class::Dashboard,
            Categories { .. }
            | CategoryByRegion { .. }
            | BestSellers { .. }
            | Summaries { .. }
            | Reconciliation { .. }
            | BatchProgress { .. }
            | Extremes { .. }
            | AllStock => Class::Report,
            AllHistory { .. }
            | Breadth { .. }
            | StoreRanking { .. }
            | Aisles { .. }
            | Scratch { .. } => Class::AdHoc,
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::Receipt { .. } => "receipt",
            Self::StockLevel { .. } => "stock level",
            Self::StoreDays { period, .. } if period.first == period.last => "store day",
            Self::StoreDays { .. } => "store week",
            Self::ProductToday { .. } => "product today",
            Self::ChainToday => "chain today",
            Self::Categories { .. } => "categories",
            Self::CategoryByRegion { .. } => "category by region",
            Self::BestSellers { .. } => "best sellers",
            Self::Summaries { .. } => "summaries",
            Self::Reconciliation { .. } => "reconciliation",
            Self::BatchProgress { .. } => "batch progress",
            Self::Extremes { .. } => "extremes",
            Self::AllStock => "all stock",
            Self::AllHistory { .. } => "all history",
            Self::Breadth { .. } => "distinct counts",
            Self::StoreRanking { .. } => "store ranking",
            Self::Aisles { .. } => "aisles",
            Self::Scratch { .. } => "scratch table",
        }
    }
}
