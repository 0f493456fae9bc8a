//! Which expression goes to which column of a changed table. Both write paths decide it here.

use understudy_dialect::{Result, SqlError, SqlState, ast};

use crate::catalog::{Generated, Table};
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

    /// The positions for which some of `rows` give a value, and not `DEFAULT`.
    pub fn overridden<'r>(&'r self, rows: &'r [&[ast::Expr]]) -> impl Iterator<Item = usize> {
        let cells = rows.iter().flat_map(|row| row.iter().zip(&self.given));
        cells.filter(|(cell, _)| !build::is_default(cell)).map(|(_, &position)| position)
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
        leave_generated(table, (!build::is_default(value)).then_some(position))?;
        Ok((position, if build::is_default(value) { table.default_of(position)? } else { value.clone() }))
    };
    assignments.iter().enumerate().map(resolve).collect()
}

/// `ON CONFLICT`, for a table in which rows can conflict.
pub struct Arbitration<'c> {
    pub arm: &'c Arm,
    /// A proposed row conflicts with one that equals it at all the positions of any of these.
    pub arbiters: Vec<Vec<usize>>,
}

pub fn arbitration<'c>(table: &Table, conflict: Option<&'c Conflict>) -> Result<Option<Arbitration<'c>>> {
    let Some(Conflict { target, arm }) = conflict else { return Ok(None) };
    let definition = &table.definition;
    let named = if let ConflictTarget::Columns(columns) = target { table.ids(columns)? } else { Vec::new() };
    let is_meant = |name: &str, set: Option<&[_]>| match target {
        ConflictTarget::Any => true,
        ConflictTarget::Constraint(wanted) => name == wanted,
        ConflictTarget::Columns(_) => {
            set.is_some_and(|set| set.len() == named.len() && set.iter().all(|id| named.contains(id)))
        }
    };
    for index in definition.indexes.iter().filter(|index| index.is_unique()) {
        let set = index.plain_columns();
        if is_meant(&index.name, set.as_deref()) && (set.is_none() || !index.nulls_are_distinct) {
            return Err(SqlError::unsupported(format!(
                "ON CONFLICT with such an index as \"{}\"",
                index.name
            )));
        }
    }
    let sets = definition.unique_sets().filter(|(name, set)| is_meant(name, Some(set)));
    let arbiters: Vec<_> =
        sets.map(|(_, set)| set.iter().map(|&id| definition.place_of(id)).collect()).collect();
    match target {
        _ if !arbiters.is_empty() => Ok(Some(Arbitration { arm, arbiters })),
        ConflictTarget::Any => Ok(None),
        ConflictTarget::Constraint(name) => Err(SqlState::UNDEFINED_OBJECT
            .error(format!("constraint \"{name}\" for table \"{}\" does not exist", table.name))),
        ConflictTarget::Columns(_) => {
            let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
            Err(SqlState::INVALID_COLUMN_REFERENCE.error(message))
        }
    }
}

/// Fails if an `INSERT` that does not override it gives a value to a column that is `GENERATED ALWAYS`.
pub fn leave_generated(table: &Table, given: impl IntoIterator<Item = usize>) -> Result<()> {
    let mut columns = given.into_iter().map(|position| &table.definition.columns[position]);
    columns.find(|column| column.identity == Some(Generated::Always)).map_or(Ok(()), |column| {
        Err(SqlState::new("428C9")
            .error(format!("column \"{}\" is GENERATED ALWAYS, and takes only DEFAULT", column.name)))
    })
}
