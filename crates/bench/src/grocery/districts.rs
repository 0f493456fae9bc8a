//! Chains that are too large to load through a client.
//!
//! Such a chain is made of *districts*, whose stock and history are identical except for the ids of
//! their stores and receipts. Only the first district is sent. The workers make the others from it,
//! with one statement for each table. The feed and the analysts know nothing of districts, and draw
//! from all the stores with one distribution.

use super::Grocery;
use super::schema::Table;

impl Grocery {
    /// The store of the first district that `store` is like, and the number of its own district,
    /// from zero.
    pub fn original(&self, store: i32) -> (i32, i32) {
        let stores = self.size.district_stores();
        ((store - 1) % stores + 1, (store - 1) / stores)
    }

    /// What a district adds to the first one's receipt ids.
    pub fn receipt_offset(&self, district: i32) -> i64 {
        i64::from(district) * self.size.district_lines_loaded() as i64
    }

    /// The statement that adds the other districts' rows, if there are any.
    pub fn multiply(&self, table: Table) -> Option<String> {
        let store = format!("CAST(store_id + district * {} AS int)", self.size.district_stores());
        let receipt = format!("receipt_id + district * CAST({} AS bigint)", self.receipt_offset(1));
        let columns = match table {
            Table::Store | Table::Product => return None,
            Table::SaleLine => {
                format!("{store}, {receipt}, line_no, sold_on, sku, quantity, amount")
            }
            Table::Stock => format!("{store}, sku, aisle, on_hand"),
            Table::DailySummary => format!("sold_on, {store}, line_count, quantity, amount"),
            Table::Delivery => format!("{store}, sku, quantity"),
        };
        let (name, last) = (table.name(), self.size.districts - 1);
        let others = format!("generate_series(1, {last}) AS others (district)");
        (last > 0)
            .then(|| format!("INSERT INTO {name} SELECT {columns} FROM {name} CROSS JOIN {others}"))
    }
}
