//! Which expression goes to which column of a changed table. Both write paths decide it here.

use datafusion::logical_expr::Expr;
use datafusion::logical_expr::utils::split_conjunction_owned;
use understudy_binder::Binder;
use understudy_catalog::{Index, Table};
use understudy_parser::ast;
use understudy_rows::ColumnId;
use understudy_syntax::{Arm, Assignment, Conflict, ConflictTarget, Generated, IndexKind, build};
use understudy_values::{Result, ResultColumn, SqlError, SqlState, SqlType};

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
        let defaults = (0..table.columns.len())
            .map(|position| table.default_of(position))
            .collect::<Result<_>>()?;
        Ok(RowPattern { given, defaults })
    }

    /// The positions for which some of `rows` give a value, and not `DEFAULT`.
    pub fn overridden<'r>(&'r self, rows: &'r [&[ast::Expr]]) -> impl Iterator<Item = usize> {
        let cells = rows.iter().flat_map(|row| row.iter().zip(&self.given));
        cells.filter(|(cell, _)| !build::is_default(cell)).map(|(_, &position)| position)
    }

    /// Whether a row of these values leaves the column at `position` to its default.
    pub fn takes_default(&self, values: &[ast::Expr], position: usize) -> bool {
        let index = self.given.iter().position(|&given| given == position);
        index.and_then(|index| values.get(index)).is_none_or(build::is_default)
    }

    /// An expression for every column of the table.
    pub fn complete<'e>(
        &'e self,
        values: &'e [ast::Expr],
    ) -> Result<impl Iterator<Item = &'e ast::Expr>> {
        if values.len() != self.given.len() {
            return Err(SqlError::syntax("VALUES lists must all be the same length"));
        }
        Ok(self.defaults.iter().enumerate().map(|(position, default)| {
            let given =
                self.given.iter().position(|&given| given == position).map(|index| &values[index]);
            given.filter(|value| !build::is_default(value)).unwrap_or(default)
        }))
    }
}

/// The positions that a `SET` list assigns, and their new values.
pub fn assigned(table: &Table, assignments: &[Assignment]) -> Result<Vec<(usize, ast::Expr)>> {
    let resolve = |(index, Assignment { column, value }): (usize, &Assignment)| {
        let position = table.position(column)?;
        if assignments[..index].iter().any(|earlier| earlier.column == *column) {
            return Err(SqlError::syntax(format!(
                "multiple assignments to same column \"{column}\""
            )));
        }
        leave_generated(table, (!build::is_default(value)).then_some(position))?;
        Ok((
            position,
            if build::is_default(value) { table.default_of(position)? } else { value.clone() },
        ))
    };
    assignments.iter().enumerate().map(resolve).collect()
}

/// `ON CONFLICT`, for a table in which rows can conflict.
pub struct Arbitration<'c> {
    pub arm: &'c Arm,
    /// A proposed row conflicts with one that has the same key under any of these.
    pub arbiters: Vec<Arbiter>,
}

/// A constraint whose violation `ON CONFLICT` averts.
#[derive(Clone, Debug)]
pub enum Arbiter {
    PrimaryKey,
    Index(Index),
}

impl Arbiter {
    fn expressions(
        &self,
        table: &Table,
        alias: &str,
    ) -> Result<(Vec<ast::Expr>, Option<ast::Expr>)> {
        match self {
            Arbiter::PrimaryKey => {
                Ok((table.shape.key.iter().map(|&at| table.column_at(alias, at)).collect(), None))
            }
            Arbiter::Index(index) => table.index_expressions(index, alias),
        }
    }

    /// The columns that decide a row's key.
    pub fn columns<'t>(&'t self, table: &'t Table) -> &'t [ColumnId] {
        match self {
            Arbiter::PrimaryKey => &table.definition.key,
            Arbiter::Index(index) => &index.columns,
        }
    }

    /// Whether `DO UPDATE` with these assignments may take a row's key from it.
    pub fn may_be_vacated(&self, table: &Table, assignments: &[Assignment]) -> bool {
        let is_plain = match self {
            Arbiter::PrimaryKey => true,
            Arbiter::Index(Index { keys, predicate, .. }) => {
                predicate.is_none() && keys.iter().all(|key| key.column().is_some())
            }
        };
        assignments.iter().any(|assignment| {
            self.columns(table).iter().any(|&id| table.definition.name_of(id) == assignment.column)
                && !(is_plain && assignment.keeps_proposed_value())
        })
    }

    /// The parts of the key of the row called `alias`, each with whether its nulls are distinct. A
    /// row that is outside a partial index gets a distinct null, and so conflicts with nothing.
    pub fn key(&self, table: &Table, alias: &str) -> Result<Vec<(ast::Expr, bool)>> {
        let (keys, predicate) = self.expressions(table, alias)?;
        let nulls_are_distinct =
            !matches!(self, Arbiter::Index(Index { nulls_are_distinct: false, .. }));
        let keys = keys.into_iter().map(|key| (key, nulls_are_distinct));
        let Some(predicate) = predicate else { return Ok(keys.collect()) };
        let guarded = |(key, nulls_are_distinct)| {
            (build::case([(predicate.clone(), key)]), nulls_are_distinct)
        };
        Ok(keys.chain([(build::number(1), true)]).map(guarded).collect())
    }
}

/// `alias` is what the statement calls the table.
pub fn arbitration<'c>(
    binder: &mut Binder,
    (table, alias): (&Table, &str),
    conflict: Option<&'c Conflict>,
) -> Result<Option<Arbitration<'c>>> {
    let Some(Conflict { target, arm }) = conflict else { return Ok(None) };
    let definition = &table.definition;
    let unique =
        definition.indexes.iter().filter(|index| index.is_unique()).cloned().map(Arbiter::Index);
    let mut all = definition.key_name.iter().map(|_| Arbiter::PrimaryKey).chain(unique);
    let arbiters = match target {
        ConflictTarget::Any => all.collect(),
        ConflictTarget::Inferred { keys, predicate } => {
            infer(binder, (table, alias), all, keys, predicate.as_deref())?
        }
        ConflictTarget::Constraint(name) => {
            let is_named = |arbiter: &Arbiter| match arbiter {
                Arbiter::PrimaryKey => definition.key_name.as_ref() == Some(name),
                Arbiter::Index(index) => {
                    index.kind == IndexKind::UniqueConstraint && index.name == *name
                }
            };
            let missing = || match definition.has_constraint(name) {
                true => SqlState::WRONG_OBJECT_TYPE
                    .error("constraint in ON CONFLICT clause has no associated index"),
                false => SqlState::UNDEFINED_OBJECT.error(format!(
                    "constraint \"{name}\" for table \"{}\" does not exist",
                    table.name
                )),
            };
            vec![all.find(is_named).ok_or_else(missing)?]
        }
    };
    Ok((!arbiters.is_empty()).then_some(Arbitration { arm, arbiters }))
}

/// The candidates that have these keys, in any order, and whose predicates are among the conditions
/// that `predicate` joins by `AND`. Expressions are compared once bound, so spelling does not
/// matter.
fn infer(
    binder: &mut Binder,
    (table, alias): (&Table, &str),
    candidates: impl Iterator<Item = Arbiter>,
    keys: &[ast::Expr],
    predicate: Option<&ast::Expr>,
) -> Result<Vec<Arbiter>> {
    let tables = [table.called(alias)];
    let boolean = ResultColumn { name: "condition".to_owned(), sql_type: SqlType::Bool };
    let mut bind =
        |keys: &[ast::Expr], predicate: Option<&ast::Expr>| -> Result<(Vec<Expr>, Vec<Expr>)> {
            let keys = keys
                .iter()
                .map(|key| Ok(binder.expression(key, &tables, None)?.expr))
                .collect::<Result<_>>()?;
            let predicate =
                predicate.map(|it| binder.expression(it, &tables, Some(&boolean))).transpose()?;
            Ok((keys, predicate.map_or_else(Vec::new, |it| split_conjunction_owned(it.expr))))
        };
    let includes = |some: &[Expr], others: &[Expr]| others.iter().all(|expr| some.contains(expr));
    let (named, given) = bind(keys, predicate)?;
    let is_constrained =
        |column| given.iter().any(|condition| condition.column_refs().contains(&column));
    let (mut arbiters, mut is_undecided) = (Vec::new(), false);
    for candidate in candidates {
        let (keys, predicate) = candidate.expressions(table, alias)?;
        let (keys, needed) = bind(&keys, predicate.as_ref())?;
        if !includes(&keys, &named) || !includes(&named, &keys) {
            continue;
        } else if includes(&given, &needed) {
            arbiters.push(candidate);
        } else if needed
            .iter()
            .flat_map(Expr::column_refs)
            .all(|column| is_constrained(column.clone()))
            && !given.is_empty()
        {
            // PostgreSQL can prove some such implications, as that `n > 5` implies `n > 0`.
            is_undecided = true;
        }
    }
    if !arbiters.is_empty() {
        Ok(arbiters)
    } else if is_undecided {
        Err(SqlError::unsupported(
            "ON CONFLICT .. WHERE that does not repeat a partial index's predicate",
        ))
    } else {
        let message =
            "there is no unique or exclusion constraint matching the ON CONFLICT specification";
        Err(SqlState::INVALID_COLUMN_REFERENCE.error(message))
    }
}

/// Fails if an `INSERT` that does not override it gives a value to a column that is `GENERATED
/// ALWAYS`.
pub fn leave_generated(table: &Table, given: impl IntoIterator<Item = usize>) -> Result<()> {
    let mut columns = given.into_iter().map(|position| &table.definition.columns[position]);
    columns.find(|column| column.identity == Some(Generated::Always)).map_or(Ok(()), |column| {
        Err(SqlState::new("428C9").error(format!(
            "column \"{}\" is GENERATED ALWAYS, and takes only DEFAULT",
            column.name
        )))
    })
}
