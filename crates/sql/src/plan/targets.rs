//! Which expression goes to which column of a changed table. Both write paths decide it here.

use understudy_dialect::{Result, SqlError, SqlState, ast};

use crate::catalog::Table;
use crate::syntax::{Arm, Assignment, Conflict, ConflictTarget, build};

/// How the values that an `INSERT` gives make a whole row.
pub struct RowPattern {
    /// The position of the column that each given value goes to.
    pub given: Vec<usize>,
    pub defaults: Vec<ast::Expr>,
}

impl RowPattern {
    /// For rows of `width` values. Without a list of `columns`, they go to the table's first ones.
    pub fn new(table: &Table, columns: &[String], width: usize) -> Result<RowPattern> {
        let mut given = table.positions(columns)?;
        if width > given.len() {
            return Err(SqlError::syntax("INSERT has more expressions than target columns"));
        } else if width < columns.len() {
            return Err(SqlError::syntax("INSERT has more target columns than expressions"));
        }
        given.truncate(width);
        let defaults =
            (0..table.columns.len()).map(|position| table.default_of(position)).collect::<Result<_>>()?;
        Ok(RowPattern { given, defaults })
    }

    /// An expression for every column of the table.
    pub fn complete<'e>(&'e self, values: &'e [ast::Expr]) -> Result<impl Iterator<Item = &'e ast::Expr>> {
        if values.len() != self.given.len() {
            return Err(SqlError::syntax("VALUES lists must all be the same length"));
        }
        Ok(self.defaults.iter().enumerate().map(|(position, default)| {
            let given = self.given.iter().position(|&given| given == position).map(|index| &values[index]);
            given.filter(|value| !build::is_default(value)).unwrap_or(default)
        }))
    }
}

/// The positions that a `SET` list assigns, and their new values.
pub fn assigned(table: &Table, assignments: &[Assignment]) -> Result<Vec<(usize, ast::Expr)>> {
    let resolve = |(index, Assignment { column, value }): (usize, &Assignment)| {
        let position = table.position(column)?;
        if assignments[..index].iter().any(|earlier| earlier.column == *column) {
            return Err(SqlError::syntax(format!("multiple assignments to same column \"{column}\"")));
        }
        Ok((position, if build::is_default(value) { table.default_of(position)? } else { value.clone() }))
    };
    assignments.iter().enumerate().map(resolve).collect()
}

/// What is done with a row whose key is taken. Only the primary key is unique, so only it can be the target.
pub fn conflict_arm<'c>(table: &Table, conflict: Option<&'c Conflict>) -> Result<Option<&'c Arm>> {
    let Some(Conflict { target, arm }) = conflict else { return Ok(None) };
    let key_name = table.definition.key_name.as_ref();
    match target {
        ConflictTarget::Any => Ok(key_name.map(|_| arm)),
        ConflictTarget::Constraint(name) if key_name == Some(name) => Ok(Some(arm)),
        ConflictTarget::Constraint(name) => Err(SqlState::UNDEFINED_OBJECT
            .error(format!("constraint \"{name}\" for table \"{}\" does not exist", table.name))),
        ConflictTarget::Columns(columns) => {
            let (named, key) = (table.positions(columns)?, &table.shape.key);
            if named.len() == key.len() && key.iter().all(|position| named.contains(position)) {
                return Ok(Some(arm));
            }
            let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
            Err(SqlState::INVALID_COLUMN_REFERENCE.error(message))
        }
    }
}
