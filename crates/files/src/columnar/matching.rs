//! Finding in a Parquet file the columns that a load wants.

use percent_encoding::percent_decode_str;
use understudy_values::primitive::utf8;
use understudy_values::{Result, SqlError, SqlState};

use super::ParquetReader;
use super::habits::Habits;
use crate::text::malformed;
use crate::{Location, fold_case};

const LIST_THEM: &str = "List the columns to load after the table's name.";

/// Where the values of a column come from.
#[derive(Debug, PartialEq, Eq)]
pub enum ColumnSource {
    /// An index among the file's columns.
    Stored(usize),
    /// The value for all its rows, from a folder named like `store=1`.
    Partition(Option<String>),
}

/// The columns that a load fills.
pub struct WantedColumns<'w> {
    pub names: &'w [&'w str],
    /// Whether the statement lists them, so that a file may have others too, or other names.
    pub are_listed: bool,
    /// Whether the table has a column of exactly this name.
    pub is_in_table: &'w dyn Fn(&str) -> bool,
}

impl WantedColumns<'_> {
    /// They are matched by name. Listed ones are matched by position if the file has none of them,
    /// unless its folders give them all.
    pub fn find_in(&self, file: &Location, reader: &ParquetReader) -> Result<Vec<ColumnSource>> {
        let (fields, habits) = (reader.fields(), &reader.habits);
        if self.names.is_empty() {
            return Err(SqlError::unsupported("loading a table without columns"));
        }
        let stored = Vec::from_iter(fields.iter().map(|field| field.name().as_str()));
        let data = Vec::from_iter((0..stored.len()).filter(|&at| !is_pandas_index(stored[at])));
        let found = self.positions_among(&stored)?;
        let are_partitions =
            || self.names.iter().all(|name| self.partition(file, name, habits).is_ok());
        if found.iter().all(Option::is_none) && (stored.is_empty() || !are_partitions()) {
            return match self.are_listed && data.len() == found.len() {
                true => Ok(data.into_iter().map(ColumnSource::Stored).collect()),
                false => Err(no_match(&stored)),
            };
        }
        let source = |(name, found): (&&str, &Option<usize>)| match found {
            Some(index) => Ok(ColumnSource::Stored(*index)),
            None => self.partition(file, name, habits),
        };
        let sources = self.names.iter().zip(&found).map(source).collect::<Result<_>>()?;
        match data.into_iter().find(|&index| !self.are_listed && !found.contains(&Some(index))) {
            Some(extra) => Err(malformed(format!("extra data in column \"{}\"", stored[extra]))
                .with_hint(LIST_THEM)),
            None => Ok(sources),
        }
    }

    fn positions_among(&self, stored: &[&str]) -> Result<Vec<Option<usize>>> {
        let ambiguous = |message: String| Err(SqlState::AMBIGUOUS_COLUMN.error(message));
        let folded = Vec::from_iter(stored.iter().map(|name| fold_case(name)));
        let mut found = Vec::new();
        for name in self.names {
            let (wanted, is_exact) = (fold_case(name), stored.contains(name));
            let mut alike = (0..stored.len()).filter(|&at| match is_exact {
                true => stored[at] == *name,
                false => folded[at] == wanted && !(self.is_in_table)(stored[at]),
            });
            let first = alike.next();
            if alike.next().is_some() {
                return ambiguous(format!("column \"{name}\" matches several of the file's"));
            } else if let Some(name) = first.filter(|_| found.contains(&first)).map(|at| stored[at])
            {
                return ambiguous(format!(
                    "the file's column \"{name}\" matches several of the table's"
                ));
            }
            found.push(first);
        }
        Ok(found)
    }

    /// The innermost folder that gives the column a value decides.
    fn partition(&self, file: &Location, name: &str, habits: &Habits) -> Result<ColumnSource> {
        let decoded = |text| utf8(&Vec::from_iter(percent_decode_str(text))).map(str::to_owned);
        let is_wanted = |key: String| {
            key == name || (fold_case(&key) == fold_case(name) && !(self.is_in_table)(&key))
        };
        let mut pairs = file.components.iter().rev().skip(1).filter_map(|it| it.split_once('='));
        match pairs.find(|(key, _)| decoded(key).is_ok_and(is_wanted)) {
            Some((_, value)) if habits.is_null_partition(value) => {
                Ok(ColumnSource::Partition(None))
            }
            Some((_, value)) => Ok(ColumnSource::Partition(Some(decoded(value)?))),
            None => {
                Err(malformed(format!("missing data for column \"{name}\"")).with_hint(LIST_THEM))
            }
        }
    }
}

/// pandas stores the row labels of a filtered or sorted frame under such a name.
fn is_pandas_index(name: &str) -> bool {
    let level = name.strip_prefix("__index_level_").and_then(|rest| rest.strip_suffix("__"));
    level.is_some_and(|level| level.parse::<u8>().is_ok())
}

fn no_match(stored: &[&str]) -> SqlError {
    const SHOWN: usize = 8;
    let mut names = Vec::from_iter(stored.iter().take(SHOWN).map(|name| format!("\"{name:.63}\"")));
    names.extend((stored.len() > SHOWN).then(|| "..".to_owned()));
    malformed(format!(
        "none of the file's columns ({}) is named like one to load",
        names.join(", ")
    ))
    .with_hint("List as many columns after the table's name, in the order of the file.")
}
