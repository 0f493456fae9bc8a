//! The old and new values of the referenced columns in the rows that a statement changed.
//!
//! `NO ACTION` asks only whether every reference still has a referent when the statement ends. The
//! other actions concern each key that was taken away, even if another row has taken its place, as
//! in `SET id = id + 1`. That cannot be learned from the table afterwards, so the statement keeps a
//! *transition table*, as a trigger would have. A bulk statement's lies among its staged rows.
//!
//! A table of the same form finds the rows to which a statement has given a reference. It has the
//! columns that refer and those that identify a row, and it has the inserted rows too.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use understudy_binder::RelationColumn;
use understudy_catalog::Table;
use understudy_parser::ast;
use understudy_rows::{ColumnId, Row, Value, array_of};
use understudy_syntax::build;
use understudy_values::{Result, SqlType};

use crate::scope::Scope;

/// What an internal statement calls a transition table.
#[derive(Clone, Copy)]
pub struct TransitionName(&'static str, usize);

/// The table with the keys that were taken away.
pub const TAKEN: TransitionName = TransitionName("taken", 0);
/// The table with the references that were written.
pub const WRITTEN: TransitionName = TransitionName("written", 0);

/// A row for each row that was deleted or updated.
#[derive(Clone)]
pub struct Transition {
    /// Whether the row was deleted, and then the old and the new value of each of `columns`.
    pub rows: LogicalPlan,
    pub columns: Vec<ColumnId>,
}

/// The rows to which a statement may have given a reference.
#[derive(Clone)]
pub struct NewReferences {
    pub rows: Transition,
    /// Whether the statement gave its rows an order, which PostgreSQL would follow too.
    pub are_ordered: bool,
}

impl Transition {
    /// From one or more rows of a keyed statement.
    pub fn of_rows<'c>(
        table: &Table,
        changes: impl IntoIterator<Item = &'c (Option<Row>, Option<Row>)>,
        columns: &[ColumnId],
    ) -> Result<Transition> {
        let mut rows = Vec::new();
        for (old, new) in changes {
            let mut values = vec![lit(new.is_none())];
            for position in columns.iter().map(|&id| table.definition.position_of(id)) {
                let pair =
                    [old, new].map(|row| row.as_ref().map_or(&Value::Null, |row| &row[position]));
                let pair = array_of(table.shape.columns[position].column_type, pair)?;
                for nth in 0..2 {
                    values.push(Expr::Literal(ScalarValue::try_from_array(&pair, nth)?, None));
                }
            }
            rows.push(values);
        }
        Ok(Transition {
            rows: LogicalPlanBuilder::values(rows)?.build()?,
            columns: columns.to_vec(),
        })
    }

    /// Without the rows that are marked as deleted.
    pub fn unmarked(self) -> Result<Transition> {
        let is_marked = Expr::Column(self.rows.schema().qualified_field(0).into());
        let rows = LogicalPlanBuilder::new(self.rows).filter(is_marked.is_not_true())?.build()?;
        Ok(Transition { rows, ..self })
    }

    /// Lets statements that are planned in `scope` read it. `table` is the one that was changed.
    pub fn provide(&self, scope: &Scope, name: TransitionName, table: &Table) {
        let column =
            |name, sql_type| RelationColumn { name, sql_type, hidden: false, precision: None };
        let pairs = self.columns.iter().flat_map(|&id| {
            let sql_type = table.columns[table.definition.position_of(id)].sql_type;
            ["old", "new"].map(|age| column(name_of(age, id), sql_type))
        });
        let columns = [column("deleted".to_owned(), SqlType::Bool)].into_iter().chain(pairs);
        scope.provide(&name.text(), self.rows.clone(), columns.collect());
    }
}

fn name_of(age: &str, id: ColumnId) -> String {
    format!("{age} {}", id.0)
}

impl TransitionName {
    /// The table with the keys that one of the statement's earlier cascades has followed.
    pub fn followed(nth: usize) -> TransitionName {
        TransitionName("followed", nth)
    }

    fn text(self) -> String {
        format!("{} {}", self.0, self.1)
    }

    /// The table as an item of `FROM`. The next three methods name its columns.
    pub fn reference(self) -> ast::TableWithJoins {
        build::table(&build::provided(&self.text()), None)
    }

    pub fn is_deleted(self) -> ast::Expr {
        build::column(&self.text(), "deleted")
    }

    pub fn old_value(self, id: ColumnId) -> ast::Expr {
        build::column(&self.text(), &name_of("old", id))
    }

    pub fn new_value(self, id: ColumnId) -> ast::Expr {
        build::column(&self.text(), &name_of("new", id))
    }
}
