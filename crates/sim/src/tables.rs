//! The clients' tables. All have the same four columns, so that one model can follow them all.

use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_rows::{
    Column, ColumnId, ColumnType, Condition, Filter, Row, TableId, TableShape, Test, Value,
};

/// Stands for the catalog in the history: an item's key names an entry, and its amount is the
/// entry's table.
pub const CATALOG: TableId = TableId(0);

// The council hands out ids from 1 up, and no run gets this far.
pub const LISTS: TableId = TableId(1_001);
pub const ACCOUNTS: TableId = TableId(1_002);
pub const SHIFTS: TableId = TableId(1_003);
pub const SALES: TableId = TableId(1_004);
pub const CANARIES: TableId = TableId(1_005);
pub const TOTALS: [TableId; 2] = [TableId(1_006), TableId(1_007)];
pub const COUNTERS: TableId = TableId(1_008);
pub const FIXED: [TableId; 8] =
    [COUNTERS, LISTS, ACCOUNTS, SHIFTS, SALES, CANARIES, TOTALS[0], TOTALS[1]];

/// A table that exists from the start, and that only the client who drew this number uses.
pub fn unshared_table(unique: i64) -> TableId {
    TableId(2_000 + unique as u64)
}

pub const BANDS: i64 = 3;
pub const LIST_COUNT: i64 = 8;
pub const ACCOUNT_COUNT: i64 = 12;
pub const OPENING_BALANCE: i64 = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Item {
    pub key: i64,
    /// What predicates select by. Segments are in this order, and an update may change it.
    pub band: i64,
    pub amount: i64,
    /// Numbers, each unique in the run and followed by a space.
    pub list: String,
}

impl Item {
    pub fn new(key: i64, band: i64, amount: i64) -> Item {
        Item { key, band, amount, list: String::new() }
    }

    pub fn elements(&self) -> Vec<&str> {
        self.list.split_whitespace().collect()
    }

    pub fn to_row(&self) -> Row {
        let numbers = [self.key, self.band, self.amount].map(Value::Integer);
        numbers.into_iter().chain([Value::Text(self.list.clone())]).collect()
    }

    pub fn from_row(row: Row) -> Item {
        match &row[..] {
            &[
                Value::Integer(key),
                Value::Integer(band),
                Value::Integer(amount),
                Value::Text(ref list),
            ] => Item { key, band, amount, list: list.clone() },
            _ => panic!("no client wrote the row {row:?}"),
        }
    }
}

pub fn shape(id: TableId) -> Arc<TableShape> {
    let types = [ColumnType::Int64, ColumnType::Int64, ColumnType::Int64, ColumnType::Text];
    let column = |(id, column_type)| Column { id: ColumnId(id), column_type, missing: Value::Null };
    let columns = (0..).zip(types).map(column).collect();
    Arc::new(TableShape {
        id,
        columns,
        key: vec![0],
        distribution: vec![0],
        spread: None,
        as_of: None,
        order: vec![1],
    })
}

/// What a read asks for. The model judges it with [`selects`](Self::selects), which shares no code
/// with the system's filters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Selection {
    All,
    Keys(Vec<i64>),
    Band(i64),
}

impl Selection {
    pub fn selects(&self, item: &Item) -> bool {
        match self {
            Selection::All => true,
            Selection::Keys(keys) => keys.contains(&item.key),
            Selection::Band(band) => item.band == *band,
        }
    }

    pub fn filter(&self) -> Filter {
        let (column, test) = match self {
            Selection::All => return Filter::default(),
            Selection::Keys(keys) => {
                (0, Test::one_of(keys.iter().copied().map(Value::Integer).collect()))
            }
            &Selection::Band(band) => (
                1,
                Test::Between(
                    Bound::Included(Value::Integer(band)),
                    Bound::Excluded(Value::Integer(band + 1)),
                ),
            ),
        };
        Filter { conditions: vec![Condition { column: ColumnId(column), test }] }
    }
}
