//! Making a change fail on a row that its table's policies do not allow.

use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use understudy_catalog::Table;
use understudy_query::require;
use understudy_syntax::Privileges;
use understudy_values::{Result, SqlState};

use super::layout::{SelectedArm, columns_of, project, round, wrapped_column};
use crate::scope::{Guard, RowTest, Scope};

/// A guard that has policies, and the table that they are of.
pub struct Enforcer<'e> {
    pub scope: &'e Scope,
    pub guard: &'e Guard,
    pub table: &'e Table,
}

impl Enforcer<'_> {
    /// For a plan that starts with rows to be inserted.
    pub fn of_inserts(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        let width = rows.schema().fields().len();
        self.of_arms(rows, &[SelectedArm::Insert(Vec::new())], width, self.guard.reads)
    }

    /// For a plan that starts with the new row, unless every arm deletes. Only its first `width`
    /// columns are kept. If it has more, they are the old row and the number of its arm, and the
    /// old row is tested too. `shows_inserts` if the user reads the rows that are inserted.
    pub fn of_arms(
        &self,
        rows: LogicalPlan,
        arms: &[SelectedArm],
        width: usize,
        shows_inserts: bool,
    ) -> Result<LogicalPlan> {
        let has_row =
            arms.iter().any(|it| matches!(it, SelectedArm::Insert(_) | SelectedArm::Update(_)));
        let mut rounded = columns_of(&rows);
        if has_row {
            round(self.table, &mut rounded);
        }
        let rows = project(rows, rounded)?;
        let (held, mut tests, mut tested_arms) = (rows.schema().columns(), Vec::new(), Vec::new());
        let (number, old) = held[width..].split_last().unzip();
        for (nth, arm) in (0i32..).zip(arms) {
            let (command, is_shown) = match arm {
                SelectedArm::Insert(_) => (Privileges::INSERT, shows_inserts),
                SelectedArm::Update(_) => (Privileges::UPDATE, self.guard.reads),
                SelectedArm::Delete => (Privileges::DELETE, false),
                SelectedArm::Nothing => continue,
            };
            let old = old.filter(|_| command != Privileges::INSERT).map(|row| (row, false));
            let new =
                (command != Privileges::DELETE).then(|| (&held[..self.table.columns.len()], true));
            for (row, is_new) in old.into_iter().chain(new) {
                tests.push(RowTest { row: row.to_vec(), command, is_new });
                if is_shown {
                    tests.push(RowTest {
                        row: row.to_vec(),
                        command: Privileges::SELECT,
                        is_new: false,
                    });
                }
            }
            tested_arms.resize(tests.len(), nth);
        }
        let (rows, verdicts) = self.guard.verdicts(self.scope, rows, &tests)?;
        let name = &self.table.name;
        let error = SqlState::INSUFFICIENT_PRIVILEGE
            .error(format!("new row violates row-level security policy for table \"{name}\""));
        let required = verdicts.into_iter().zip(tested_arms).map(|(verdict, nth)| {
            let is_other = number.map(|number| Expr::Column(number.clone()).not_eq(lit(nth)));
            (is_other.into_iter().fold(verdict, Expr::or), error.clone())
        });
        // The table's constraints wrap the same column later, and so are tested after these.
        let wrapped = if has_row { wrapped_column(self.table) } else { 0 };
        let mut columns = Vec::from_iter(held[..width].iter().cloned().map(Expr::Column));
        columns[wrapped] = require(columns[wrapped].clone(), required.collect(), Vec::new());
        project(rows, columns)
    }
}
