//! The values of [lifted](crate::Lifter) constants, which are bound anew at each execution.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;

use super::scope::{Clause, Scope};
use super::{Binder, NoTables, Typed};
use crate::{Context, Numeric, SqlType, ast};

impl<'a> Binder<'a> {
    /// A binder that knows no table and no function of the catalog, for constants that may use
    /// these parameters.
    pub fn for_constants(
        context: Context,
        parameter_types: &[Option<SqlType>],
        values: &'a [ScalarValue],
    ) -> Binder<'a> {
        Binder::new(&NoTables, context, parameter_types).with_values(values)
    }

    /// The value and the type of a constant. `None` if it has none that a parameter can stand for:
    /// it fails, is null, or holds a word such as `'today'`, whose value belongs to the moment at
    /// which the statement was prepared. A bare string is of unknown type.
    ///
    /// Every decimal is given as a plain `numeric`, so that `9.99` and `10.5` share a plan.
    pub fn constant(&mut self, expr: &ast::Expr) -> Option<(ScalarValue, SqlType)> {
        let bound = match expr {
            ast::Expr::Value(literal) => self.literal(&literal.value),
            _ => {
                self.within(Scope::default(), Clause::SingleRow, |it| it.bind(expr)).map(|it| it.0)
            }
        };
        match self.as_parameter(bound.ok()?)? {
            (ScalarValue::Decimal128(Some(unscaled), _, scale), _) => {
                let exact = Numeric::new(unscaled, u32::try_from(scale).ok()?);
                Some((ScalarValue::BinaryView(Some(exact.to_bytes())), SqlType::Numeric))
            }
            other => Some(other),
        }
    }

    /// A string of unknown type as a value of the type that its parameter was found to have.
    pub fn read_as(&mut self, string: ScalarValue, sql_type: SqlType) -> Option<ScalarValue> {
        let typed = self.coerce(Typed::constant(string, SqlType::Unknown), sql_type).ok()?;
        self.as_parameter(typed).map(|(value, _)| value)
    }

    fn as_parameter(&self, bound: Typed) -> Option<(ScalarValue, SqlType)> {
        let Expr::Literal(value, _) = bound.expr else { return None };
        (!value.is_null() && !self.has_relative_literals).then_some((value, bound.sql_type))
    }
}
