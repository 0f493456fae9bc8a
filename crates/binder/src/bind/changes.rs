//! `understudy.changes(table, from, to)`: the rows that a table had at one time and not at the
//! other.
//!
//! It is `EXCEPT ALL` both ways round, in one aggregation. Values that are equal in SQL but are
//! shown differently, as `1.0` and `1.00` are, count as different.

use datafusion::logical_expr::lit;
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, text};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::casts::Coercion;
use super::from::Source;
use super::query::{Output, Rows};
use super::scope::{Clause, Scope};
use super::{Binder, Typed};

impl Binder<'_> {
    pub(super) fn changes(&mut self, arguments: &[&ast::Expr]) -> Result<Source> {
        let [table, from, to] = arguments else {
            return Err(SqlState::UNDEFINED_FUNCTION
                .error("understudy.changes needs a table's name and two times"));
        };
        let (table, _) = self.within(Scope::default(), Clause::SingleRow, |it| it.bind(table))?;
        // The columns must be known before any parameter's value is.
        let name = table.expr.as_literal().and_then(|it| it.try_as_str().flatten());
        let name = understudy_parser::parse_name(name.ok_or_else(|| {
            SqlError::unsupported("understudy.changes of a table whose name is not a string")
        })?)?;
        let times = [self.moment(from)?, self.moment(to)?];
        let sides = self.catalog.relation_at_two_times(&name, &times)?;
        let sides = sides
            .ok_or_else(|| SqlError::no_relation(&name, &self.catalog.relations_beside(&name)))?;

        let (mut compared, mut shown) = (Vec::new(), Vec::new());
        for side in sides {
            let (plan, scope) = self.relation(side, name.last().map_or("", String::as_str))?;
            shown = Vec::from_iter(scope.columns.into_iter().filter(|it| !it.hidden));
            let mut columns = Vec::new();
            for column in &shown {
                self.use_column(column)?;
                let value = match column.sql_type.can_be_key() {
                    true => column.value(),
                    false => Typed::new(self.padded(column.value())?, SqlType::Text),
                };
                let (name, declared) = (column.name.clone(), column.declared);
                columns.push(Output { name, value, declared, precision: column.precision });
            }
            compared.push(Rows { plan, columns });
        }
        let (mut rows, [old, new]) = self.counted_on_each_side(compared, "understudy.changes")?;
        for (output, column) in rows.columns.iter_mut().zip(shown) {
            output.value = self.cast(output.value.clone(), column.sql_type, Coercion::Explicit)?;
        }
        let gained = new - old;
        let if_gained = |yes, no| nodes::case(vec![(gained.clone().gt(lit(0i64)), yes)], no);
        let value = Typed::new(if_gained(text("insert"), text("delete")), SqlType::Text);
        let change = Output { name: "change".to_owned(), value, declared: false, precision: None };
        rows.columns.insert(0, change);
        rows.plan = nodes::filter(rows.plan, vec![gained.clone().not_eq(lit(0i64))])?;
        let rows = self.with_copies(rows, if_gained(gained.clone(), lit(0i64) - gained.clone()))?;
        self.derived(rows, Some("changes"))
    }
}
