//! A table's physical schema, which is called its *shape*.
//!
//! The shape travels with each request. Workers therefore hold no catalog, and adding or dropping a
//! column rewrites no rows: a column that older rows lack is filled in as they are read.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, SchemaRef, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::{Key, Value};

/// Names a table's stored rows. Never reused: truncating a table gives it a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u64);

impl TableId {
    /// The low bits of an id are a number issued by the council. The high bits name the owner of a
    /// temporary table, and are zero for any other table.
    const NUMBER_BITS: u32 = 36;
    const OWNERS: u64 = 1 << (u64::BITS - Self::NUMBER_BITS);

    /// The id of a temporary table, which also says whose quota its rows count against. `owner`
    /// must not be zero. Owners that are 2^28 - 1 apart share a quota.
    pub fn temporary(number: u64, owner: u64) -> TableId {
        let owner = (owner - 1) % (Self::OWNERS - 1) + 1;
        TableId(owner << Self::NUMBER_BITS | TableId(number).number())
    }

    /// The number that the council issued, which is unique by itself.
    pub fn number(self) -> u64 {
        self.0 & ((1 << Self::NUMBER_BITS) - 1)
    }

    /// The owner whose quota the table counts against, or `None` if it is not temporary.
    pub fn temporary_owner(self) -> Option<u64> {
        Some(self.0 >> Self::NUMBER_BITS).filter(|&owner| owner != 0)
    }
}

impl fmt::Display for TableId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "table-{}", self.0)
    }
}

/// Identifies a column within its table. It survives a rename, and is not reused after the column
/// is dropped.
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

/// A stored column. Its name and its SQL type are known only to the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub column_type: ColumnType,
    /// The value that the column has in rows that were written before it was added.
    pub missing: Value,
}

/// Two-level hashing: the rows that agree on the first few distribution columns lie on a few
/// workers, and the other distribution columns divide them among those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spread {
    /// How many distribution columns choose the workers. With none, the whole table lies on them.
    pub leading: usize,
    /// How many workers they choose, if the system has that many.
    pub workers: u32,
}

/// A table's columns and physical arrangement. The three lists hold positions in `columns`, and
/// name the same columns for as long as the table keeps its id.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TableShape {
    pub id: TableId,
    pub columns: Vec<Column>,
    /// The primary key, which is never empty. A table declared without one has a hidden key.
    pub key: Vec<usize>,
    /// The columns whose hash decides a row's slice. They are part of the key, so that a key alone
    /// is enough to find its slice. A hidden key has the distribution columns added to it, and
    /// those are the only key columns that may be null.
    pub distribution: Vec<usize>,
    /// Without one, the distribution columns scatter the rows over all the workers.
    pub spread: Option<Spread>,
    /// The columns by which a segment's rows are sorted. Ties are broken by the key.
    pub order: Vec<usize>,
    /// For `FOR SYSTEM_TIME AS OF`: the timestamp at which the rows are read, in place of the
    /// reader's snapshot. Such rows cannot change, so they are neither locked nor validated.
    pub as_of: Option<u64>,
}

crate::checked_when_decoded!(TableShape);

impl TableShape {
    fn flaw(&self) -> Option<&'static str> {
        if self.key.is_empty() {
            Some("a table has no key")
        } else if self.key.iter().chain(&self.order).any(|&position| position >= self.columns.len())
        {
            Some("a table's key or order names a column that it lacks")
        } else if !self.distribution.iter().all(|position| self.key.contains(position)) {
            Some("a table is distributed by a column outside its key")
        } else if self
            .spread
            .is_some_and(|it| it.workers == 0 || it.leading >= self.distribution.len())
        {
            Some("a table is spread over no workers, or by no columns")
        } else {
            None
        }
    }

    /// The position of a column in a row, or `None` if this shape lacks it.
    pub fn position_of(&self, id: ColumnId) -> Option<usize> {
        self.columns.iter().position(|column| column.id == id)
    }

    /// Whether no row can have a null at `position`. Being in the key is not enough, since a hidden
    /// key is the distribution columns, which may be null, and then a row id. A declared key of
    /// that form cannot be told from it, and is given the same doubt.
    pub fn is_never_null(&self, position: usize) -> bool {
        let (&last, others) = self.key.split_last().expect("a key has columns");
        let may_be_hidden = self.columns[last].column_type == ColumnType::Bytes
            && others.iter().all(|other| self.distribution.contains(other));
        position == last || (others.contains(&position) && !may_be_hidden)
    }

    /// The primary key of a whole row.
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

    /// The Arrow schema of whole rows.
    pub fn schema(&self) -> SchemaRef {
        self.schema_of(0..self.columns.len())
    }
}
