//! What a worker must know of a table. The shape travels with each request, so workers hold no catalog
//! and a change of columns rewrites nothing.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, SchemaRef, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::{Key, Value};

/// Names a table's stored rows. Never reused: truncating a table gives it a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u64);

impl TableId {
    /// The low bits are a number from the council. The rest are zero unless the table is temporary.
    const NUMBER_BITS: u32 = 36;
    const OWNERS: u64 = 1 << (u64::BITS - Self::NUMBER_BITS);

    /// The id of a temporary table, which also says whose quota its rows count against. `owner` is
    /// not zero. Owners that are 2^28 - 1 apart share a quota.
    pub fn temporary(number: u64, owner: u64) -> TableId {
        let owner = (owner - 1) % (Self::OWNERS - 1) + 1;
        TableId(owner << Self::NUMBER_BITS | TableId(number).number())
    }

    /// The part that the council handed out, which alone is unique.
    pub fn number(self) -> u64 {
        self.0 & ((1 << Self::NUMBER_BITS) - 1)
    }

    /// `None` for a table that is not temporary.
    pub fn temporary_owner(self) -> Option<u64> {
        Some(self.0 >> Self::NUMBER_BITS).filter(|&owner| owner != 0)
    }
}

impl fmt::Display for TableId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "table-{}", self.0)
    }
}

/// Names a column within its table, through renames. Never reused after a drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u32);

/// How a column is stored. Several SQL types may share one: `varchar(n)` is stored as `Text`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    Boolean,
    Int16,
    Int32,
    Int64,
    Float32,
    Float64,
    Numeric {
        precision: u8,
        scale: i8,
    },
    Text,
    Bytes,
    /// Days since 1970.
    Date,
    /// Microseconds since midnight.
    Time,
    /// Microseconds since 1970.
    Timestamp,
    /// Microseconds since 1970, UTC.
    TimestampTz,
    Interval,
}

impl ColumnType {
    /// The one Arrow type in which columns of this type are read and written.
    pub fn arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Int16 => DataType::Int16,
            Self::Int32 => DataType::Int32,
            Self::Int64 => DataType::Int64,
            Self::Float32 => DataType::Float32,
            Self::Float64 => DataType::Float64,
            Self::Numeric { precision, scale } => DataType::Decimal128(precision, scale),
            Self::Text => DataType::Utf8View,
            Self::Bytes => DataType::BinaryView,
            Self::Date => DataType::Date32,
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub column_type: ColumnType,
    /// What rows written before the column was added hold in it.
    pub missing: Value,
}

/// A table's columns and physical arrangement. The three lists hold positions in `columns`, and name the
/// same columns for as long as the table keeps its id.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TableShape {
    pub id: TableId,
    pub columns: Vec<Column>,
    /// The primary key: never empty and never null. A table declared without one has a hidden key.
    pub key: Vec<usize>,
    /// The columns whose hash places a row. Part of the key, so that a key alone finds its slice.
    /// (A table with a hidden key has its distribution columns added to it, and only those may be null.)
    pub distribution: Vec<usize>,
    /// The order of rows in a segment; ties are broken by the key.
    pub order: Vec<usize>,
}

crate::checked_when_decoded!(TableShape);

impl TableShape {
    fn flaw(&self) -> Option<&'static str> {
        if self.key.is_empty() {
            Some("a table has no key")
        } else if self.key.iter().chain(&self.order).any(|&position| position >= self.columns.len()) {
            Some("a table's key or order names a column that it lacks")
        } else if !self.distribution.iter().all(|position| self.key.contains(position)) {
            Some("a table is distributed by a column outside its key")
        } else {
            None
        }
    }

    pub fn position_of(&self, id: ColumnId) -> Option<usize> {
        self.columns.iter().position(|column| column.id == id)
    }

    pub fn key_of(&self, row: &[Value]) -> Key {
        self.key.iter().map(|&position| row[position].clone()).collect()
    }

    /// The value that `key` gives the column at `position`, if that is a key column.
    pub fn key_value<'k>(&self, key: &'k [Value], position: usize) -> Option<&'k Value> {
        self.key.iter().position(|&part| part == position).map(|index| &key[index])
    }

    /// An Arrow schema of the columns at `positions`, named by their ids.
    pub fn schema_of(&self, positions: impl IntoIterator<Item = usize>) -> SchemaRef {
        let field = |position: usize| {
            let column = &self.columns[position];
            Field::new(format!("c{}", column.id.0), column.column_type.arrow(), true)
        };
        Arc::new(Schema::new(positions.into_iter().map(field).collect::<Vec<_>>()))
    }

    pub fn schema(&self) -> SchemaRef {
        self.schema_of(0..self.columns.len())
    }
}
