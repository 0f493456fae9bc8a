//! The line of names with which text or CSV may begin.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use understudy_values::primitive::utf8;
use understudy_values::{Result, SqlError};

use super::{Fields, malformed};
use crate::fold_case;

/// How many rows after a header that lacks the columns' names are searched for them.
const MAX_TITLE_ROWS: usize = 1000;
/// Of a field that is compared with names, or quoted in an error.
const MAX_KEPT_BYTES: usize = 4096;

/// The option `HEADER`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Header {
    Absent,
    Present,
    /// It must have the columns' names, in their order.
    Matching,
}

impl Header {
    /// Passes over the header of data that is loaded into `columns`. Unless the statement lists
    /// them, their order is only the table's, and the header must not contradict it. Gives a
    /// warning if it may.
    pub fn read(
        self,
        fields: &mut Fields,
        columns: &[&str],
        are_listed: bool,
        follows_empty_line: bool,
    ) -> Result<Option<SqlError>> {
        let line = fields.rest();
        let (names, count) = read_names(fields, columns.len())?;
        let count = if fields.has_spare_field_after(columns.len()) { columns.len() } else { count };
        // This is all that psql sends of a file that is full of zero bytes.
        let is_scrap = count > 0 && !line.iter().any(|byte| b"\r\n".contains(byte));
        if let [only] = &names[..] {
            ensure_delimiter(only, count, columns.len())?;
        }
        match self {
            Header::Matching => ensure_match(&names, count, columns).map(|()| None),
            _ if is_scrap && count < columns.len() => {
                Err(malformed("the data ends within its header line")
                    .with_hint("If the file is in UTF-16, save it as UTF-8."))
            }
            _ => {
                let folded = Vec::from_iter(columns.iter().map(|column| fold_case(column)));
                if !are_names(&names, &folded) {
                    ensure_no_title(fields.clone(), &folded)?;
                }
                let is_name = |name: &String| folded.contains(&fold_case(name.trim()));
                if follows_empty_line && count > 0 && !names.iter().any(is_name) {
                    return Err(malformed(
                        "the first line is empty, and the next has none of the columns' names",
                    )
                    .with_hint("Remove the empty line, or leave out HEADER if there is none."));
                }
                if are_listed { Ok(None) } else { check_order(&names, columns, &folded) }
            }
        }
    }
}

/// The first fields of the next row, and how many it has in all.
fn read_names(fields: &mut Fields, most: usize) -> Result<(Vec<String>, usize)> {
    let (mut names, mut count, mut is_over) = (Vec::new(), 0, !fields.start_row()?);
    while !is_over {
        let field = fields.next_field()?;
        let name = utf8(field.bytes)?;
        names.extend(
            (count < most).then(|| name[..name.floor_char_boundary(MAX_KEPT_BYTES)].to_owned()),
        );
        (count, is_over) = (count + 1, field.is_last);
    }
    Ok((names, count))
}

fn are_names(names: &[String], folded_columns: &[String]) -> bool {
    let is_name = |(name, column): (&String, &String)| fold_case(name.trim()) == *column;
    names.len() == folded_columns.len() && names.iter().zip(folded_columns).all(is_name)
}

/// Fails if a header of one field would have a field for each column with another delimiter.
fn ensure_delimiter(only: &str, count: usize, columns: usize) -> Result<()> {
    let fits = |&it: &char| count < columns && only.split(it).count() == columns;
    [',', ';', '\t', '|'].into_iter().find(fits).map_or(Ok(()), |delimiter| {
        Err(malformed(format!("the fields of the header are separated by {delimiter:?}"))
            .with_hint("Give that as the option DELIMITER, and FORMAT csv for a CSV file."))
    })
}

/// Fails if the real header, in any order, comes a little later, and so would be loaded as a row. A
/// single column may well have its own name as a value.
fn ensure_no_title(mut fields: Fields, folded_columns: &[String]) -> Result<()> {
    let rows = std::iter::from_fn(|| {
        fields.skip_empty_lines();
        read_names(&mut fields, folded_columns.len()).ok()
    });
    let mut rows = rows.take(MAX_TITLE_ROWS).take_while(|&(_, count)| count > 0);
    let columns = BTreeSet::from_iter(folded_columns.iter().cloned());
    let has_them_all = |(names, _): (Vec<String>, _)| {
        let folded = names.iter().map(|name| fold_case(name.trim()));
        BTreeSet::from_iter(folded.take_while(|name| columns.contains(name))) == columns
    };
    match columns.len() > 1 && rows.any(has_them_all) {
        true => Err(malformed("the names of the columns are not on the first line, but below it")
            .with_hint("Remove the lines above them.")),
        false => Ok(()),
    }
}

fn ensure_match(names: &[String], count: usize, columns: &[&str]) -> Result<()> {
    let expected = columns.len();
    if count != expected {
        return Err(malformed(format!(
            "wrong number of fields in header line: got {count}, expected {expected}"
        )));
    }
    match names.iter().zip(columns).zip(1..).find(|((name, column), _)| name != *column) {
        Some(((name, column), nth)) => Err(malformed(format!(
            "column name mismatch in header line field {nth}: got \"{name}\", expected \"{column}\""
        ))),
        None => Ok(()),
    }
}

/// Fails if two or more of the columns' names stand in other columns' places. One alone may be a
/// namesake, as a category's `name` is when it is loaded into `(category, name)`, and gets a
/// warning.
fn check_order(names: &[String], columns: &[&str], folded: &[String]) -> Result<Option<SqlError>> {
    let given = Vec::from_iter(names.iter().map(|name| fold_case(name.trim())));
    // The export of a join may have a name twice, once in its right place.
    let is_misplaced = |&(at, _): &(usize, &String)| {
        let own_place = folded.iter().position(|column| *column == given[at]);
        given[at] != folded[at] && own_place.is_some_and(|it| given.get(it) != Some(&given[at]))
    };
    let mut misplaced = names.iter().enumerate().filter(is_misplaced);
    let Some((at, name)) = misplaced.next() else { return Ok(None) };
    let column = columns[at];
    let doubt =
        malformed(format!("the header has \"{name}\" where the table has column \"{column}\""))
            .with_hint("List the columns after the table's name, in the order of the file.");
    if misplaced.next().is_some() { Err(doubt) } else { Ok(Some(doubt)) }
}
