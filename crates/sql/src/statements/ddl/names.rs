//! Names for the constraints, indexes and sequences that a statement does not name.

use understudy_values::{MAX_NAME_BYTES, Result, checkpoint, clip_name};

/// `TABLE_COLUMNS_LABEL`, with a number after the label if that is taken. `columns` may be empty.
///
/// As in PostgreSQL, a name that would be too long keeps its label, and the longer of the other two
/// parts gives way first.
pub fn invented_name(
    table: &str,
    columns: &str,
    label: &str,
    is_taken: impl Fn(&str) -> Result<bool>,
) -> Result<String> {
    let numbered = |number: u32| {
        let label = if number == 0 { label.to_owned() } else { format!("{label}{number}") };
        let room = MAX_NAME_BYTES - label.len() - 1 - usize::from(!columns.is_empty());
        let table_bytes = table.len().min(room.saturating_sub(columns.len()).max(room.div_ceil(2)));
        let parts = [clip_name(table, table_bytes), clip_name(columns, room - table_bytes), &label];
        Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty())).join("_")
    };
    for name in (0..).map(numbered) {
        checkpoint()?;
        if !is_taken(&name)? {
            return Ok(name);
        }
    }
    unreachable!("there is no end of numbers")
}
