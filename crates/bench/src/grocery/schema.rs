//! The tables, and how each kind of server is told to lay them out.
//!
//! Columns and keys are the same everywhere. Understudy is told how to distribute and order rows;
//! PostgreSQL gets the indexes and free space that its administrator would give it.

use crate::engine::Engine;

/// An empty table whose presence says that the others are the bench's to drop.
pub const MARKER: &str = "grocery_bench";

/// How Understudy is told to distribute the tables. The default is the standard schema.
#[derive(Clone, Copy, Debug, Default)]
pub struct Layout {
    pub stock_by_store: bool,
    pub workers_per_store: Option<u32>,
    pub has_summaries: bool,
}

/// The incremental views of `--summaries`, and their groups.
const SUMMARIES: [(&str, &str); 3] = [
    ("sales_by_day_and_store", "sold_on, store_id"),
    ("sales_by_store", "store_id"),
    ("sales_by_product", "sku"),
];

pub fn drop_summaries() -> [String; 3] {
    SUMMARIES.map(|(name, _)| format!("DROP MATERIALIZED VIEW IF EXISTS {name}"))
}

pub fn create_summaries() -> [String; 3] {
    SUMMARIES.map(|(name, groups)| {
        format!(
            "CREATE MATERIALIZED VIEW {name} WITH (incremental) AS SELECT {groups}, \
             count(*) AS line_count, sum(quantity) AS quantity, sum(amount) AS amount \
             FROM sale_line GROUP BY {groups}"
        )
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Store,
    Product,
    SaleLine,
    Stock,
    DailySummary,
    /// Staged for the nightly batch: what arrived for each row of `stock`.
    Delivery,
}

impl Table {
    pub const DAY: [Self; 5] =
        [Self::Store, Self::Product, Self::SaleLine, Self::Stock, Self::DailySummary];
    pub const NIGHT: [Self; 6] = [
        Self::Store,
        Self::Product,
        Self::SaleLine,
        Self::Stock,
        Self::DailySummary,
        Self::Delivery,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::Product => "product",
            Self::SaleLine => "sale_line",
            Self::Stock => "stock",
            Self::DailySummary => "daily_summary",
            Self::Delivery => "delivery",
        }
    }

    pub fn columns(self) -> &'static str {
        match self {
            Self::Store => "store_id int PRIMARY KEY, name text NOT NULL, region text NOT NULL",
            Self::Product => {
                "sku int PRIMARY KEY, name text NOT NULL, category text NOT NULL, \
                 price numeric(8,2) NOT NULL"
            }
            Self::SaleLine => {
                "store_id int, receipt_id bigint, line_no int, sold_on date NOT NULL, \
                 sku int NOT NULL, quantity int NOT NULL, amount numeric(12,2) NOT NULL, \
                 PRIMARY KEY (store_id, receipt_id, line_no)"
            }
            Self::Stock => {
                "store_id int, sku int, aisle int NOT NULL, on_hand int NOT NULL, \
                 PRIMARY KEY (store_id, sku)"
            }
            Self::DailySummary => {
                "sold_on date, store_id int, line_count bigint NOT NULL, quantity bigint NOT NULL, \
                 amount numeric(16,2) NOT NULL, PRIMARY KEY (sold_on, store_id)"
            }
            Self::Delivery => {
                "store_id int, sku int, quantity int NOT NULL, PRIMARY KEY (store_id, sku)"
            }
        }
    }

    pub fn create(self, engine: Engine, layout: Layout) -> String {
        let per_store = (layout.workers_per_store)
            .map_or(String::new(), |count| format!(" OVER {count} WORKERS PER (store_id)"));
        let layout = match (engine, self) {
            (Engine::Understudy, Self::SaleLine) => &format!(
                " DISTRIBUTED BY (store_id, receipt_id){per_store} ORDER BY (sold_on, store_id)"
            ),
            (Engine::Understudy, Self::Stock | Self::Delivery) if layout.stock_by_store => {
                " DISTRIBUTED BY (store_id)"
            }
            (Engine::Understudy, Self::Stock | Self::Delivery) => {
                &format!(" DISTRIBUTED BY (store_id, sku){per_store}")
            }
            (Engine::Understudy, Self::Store | Self::Product) if !per_store.is_empty() => {
                " DISTRIBUTED OVER 4 WORKERS"
            }
            // Room for a second version of every row on its own page, so that no update touches the
            // index.
            (Engine::Postgres, Self::Stock) => " WITH (fillfactor = 50)",
            _ => "",
        };
        format!("CREATE TABLE {} ({}){layout}", self.name(), self.columns())
    }

    /// What to run once the rows are in.
    pub fn finish(self, engine: Engine) -> Vec<String> {
        let indexes: &[&str] = match (engine, self) {
            (Engine::Understudy, _) => return Vec::new(),
            (Engine::Postgres, Self::SaleLine) => &[
                "sale_line_by_store ON sale_line (store_id, sold_on) \
                 INCLUDE (sku, quantity, amount)",
                "sale_line_by_day ON sale_line (sold_on, sku) INCLUDE (store_id, quantity, amount)",
            ],
            (Engine::Postgres, _) => &[],
        };
        let indexes = indexes.iter().map(|index| format!("CREATE INDEX IF NOT EXISTS {index}"));
        indexes.chain([format!("VACUUM (FREEZE, ANALYZE) {}", self.name())]).collect()
    }
}
