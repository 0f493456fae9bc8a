//! Reading a reply into exact integers.
//!
//! This is all the checking that is done during a run, and it catches what no timing could excuse:
//! a null, a fraction of a cent, an unknown name, and rows that are repeated or out of order.

use chrono::NaiveDate;
use rust_decimal::Decimal;
use tokio_postgres::types::Type;
use tokio_postgres::{Row, SimpleQueryRow};

use crate::error::Failure;
use crate::grocery::{CATEGORIES, REGIONS, calendar, digest};
use crate::totals::{Rows, Totals};

/// What a column holds, and so how it becomes an integer.
#[derive(Clone, Copy, Debug)]
pub enum Cell {
    Number,
    Money,
    Date,
    Region,
    Category,
    Text,
}

#[derive(Clone, Copy)]
pub enum Shape {
    /// The first column is a key, ascending.
    Grouped(&'static [Cell]),
    /// Rows are keyed by their position.
    Listed(&'static [Cell]),
    /// Lines in order, added into one row because a transaction changes them together.
    Receipt,
}

/// A row in either of the protocol's formats.
pub trait ReplyRow {
    fn width(&self) -> usize;
    fn text(&self, column: usize) -> Result<Option<String>, String>;
}

impl ReplyRow for SimpleQueryRow {
    fn width(&self) -> usize {
        self.len()
    }

    fn text(&self, column: usize) -> Result<Option<String>, String> {
        self.try_get(column).map(|text| text.map(str::to_owned)).map_err(|error| error.to_string())
    }
}

impl ReplyRow for Row {
    fn width(&self) -> usize {
        self.len()
    }

    fn text(&self, column: usize) -> Result<Option<String>, String> {
        fn written(value: Option<impl ToString>) -> Option<String> {
            value.map(|value| value.to_string())
        }
        let text = match *self.columns()[column].type_() {
            Type::INT4 => self.try_get::<_, Option<i32>>(column).map(written),
            Type::INT8 => self.try_get::<_, Option<i64>>(column).map(written),
            Type::NUMERIC => self.try_get::<_, Option<Decimal>>(column).map(written),
            Type::DATE => self.try_get::<_, Option<NaiveDate>>(column).map(written),
            Type::TEXT | Type::VARCHAR => self.try_get(column),
            ref other => return Err(format!("a column of type {other}")),
        };
        text.map_err(|error| error.to_string())
    }
}

impl Cell {
    fn read(self, text: &str) -> Option<i64> {
        let scaled = |factor: i64| {
            let value = Decimal::from_str_exact(text).ok()?.checked_mul(factor.into())?;
            if value.is_integer() { i64::try_from(value).ok() } else { None }
        };
        let position = |names: &[&str]| {
            names.iter().position(|name| *name == text).map(|position| position as i64)
        };
        match self {
            Self::Number => scaled(1),
            Self::Money => scaled(100),
            Self::Date => text.parse().ok().map(|date| calendar::day(date).into()),
            Self::Region => position(&REGIONS),
            Self::Category => position(&CATEGORIES),
            Self::Text => Some(digest::text(text)),
        }
    }
}

impl Shape {
    pub fn read(self, reply: &[impl ReplyRow]) -> Result<Rows, Failure> {
        let mut rows = Rows::new();
        let mut previous = None;
        for (position, row) in reply.iter().enumerate() {
            let wrong = |what: String| Failure::Wrong(format!("row {} has {what}", position + 1));
            let [first, second, third, fourth] = self.numbers(row).map_err(wrong)?;
            let (key, totals) = match self {
                Self::Grouped(_) => (first, Totals([second, third, fourth])),
                Self::Listed(_) => (position as i64, Totals([first, second, third])),
                Self::Receipt => (0, digest::receipt_line(first, second, third, fourth)),
            };
            if !matches!(self, Self::Listed(_)) && previous.replace(first) >= Some(first) {
                return Err(wrong("a key that is repeated or out of order".into()));
            }
            // No query has such a row, and adding would hide it.
            if totals == Totals::ZERO {
                return Err(wrong("nothing but zeros".into()));
            }
            *rows.entry(key).or_default() += totals;
        }
        Ok(rows)
    }

    fn numbers(self, row: &impl ReplyRow) -> Result<[i64; 4], String> {
        let cells = match self {
            Self::Grouped(cells) | Self::Listed(cells) => cells,
            Self::Receipt => &[Cell::Number, Cell::Number, Cell::Number, Cell::Money],
        };
        if row.width() != cells.len() {
            return Err(format!("{} columns instead of {}", row.width(), cells.len()));
        }
        let mut numbers = [0; 4];
        for (column, cell) in cells.iter().enumerate() {
            let text =
                row.text(column)?.ok_or_else(|| format!("a null in column {}", column + 1))?;
            numbers[column] =
                cell.read(&text).ok_or_else(|| format!("{text:?} where {cell:?} belongs"))?;
        }
        Ok(numbers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl ReplyRow for &str {
        fn width(&self) -> usize {
            self.split(',').count()
        }

        fn text(&self, column: usize) -> Result<Option<String>, String> {
            Ok(self.split(',').nth(column).filter(|text| !text.is_empty()).map(str::to_owned))
        }
    }

    const BY_REGION: Shape = Shape::Grouped(&[Cell::Region, Cell::Number, Cell::Money]);

    #[test]
    fn numbers_are_read_exactly_whatever_their_scale() {
        let rows = BY_REGION.read(&["Borders,3,10.5", "Coast,4.00,0.0700"]).unwrap();
        assert_eq!(rows, Rows::from([(0, Totals([3, 1050, 0])), (2, Totals([4, 7, 0]))]));
    }

    #[test]
    fn malformed_replies_are_wrong() {
        let replies: [&[&str]; 7] = [
            &["Coast,1,1.00", "Borders,1,1.00"],
            &["Coast,1,1.00", "Coast,1,1.00"],
            &["Coast,1,1.001"],
            &["Coast,1,"],
            &["Coast,0,0.00"],
            &["Atlantis,1,1.00"],
            &["Coast,1"],
        ];
        for reply in replies {
            assert!(matches!(BY_REGION.read(reply), Err(Failure::Wrong(_))), "{reply:?}");
        }
    }
}
