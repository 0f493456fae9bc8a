//! The aggregates that describe a distribution: variances, percentiles and the mode.

use datafusion::logical_expr::{Expr, lit};

use super::aggregates::{Gathering, refuse_distinct};
use super::casts::{decimal, digits};
use super::comparison::literal_elements;
use super::literals::array_of;
use super::{Binder, Typed};
use crate::functions::{GATHER, call, fold};
use crate::{Result, SqlError, SqlType, ast};

/// The aggregate with this name, from the moments of its floats.
pub fn statistic(name: &str, moments: Expr) -> Typed {
    Typed::new(call("statistic_bytea_text", [moments, super::nodes::text(name)]), SqlType::Float8)
}

impl Binder<'_> {
    /// A variance, or its `root`.
    pub(super) fn variance(
        &mut self,
        value: Typed,
        sample: bool,
        root: bool,
        gathering: &Gathering,
    ) -> Result<Typed> {
        refuse_distinct("a variance", gathering)?;
        if value.sql_type.is_float() {
            let name = format!(
                "{}_{}",
                if root { "stddev" } else { "var" },
                if sample { "samp" } else { "pop" }
            );
            return Ok(statistic(
                &name,
                gathering.of(fold("moments"), vec![self.coerce(value, SqlType::Float8)?.expr]),
            ));
        }
        let exact =
            digits(value.sql_type).map_or(SqlType::Numeric, |(whole, scale)| decimal(whole, scale));
        let value = self.coerce(value, exact)?;
        let fits = digits(exact).is_some_and(|(whole, scale)| whole + scale < 18);
        let operands = vec![value.clone(), value.clone()];
        let square = if fits {
            self.operator("multiply", "*", operands)?
        } else {
            self.call("multiply", &operands)?
        };
        let totals =
            [gathering.count(&value)?, self.sum(value, gathering)?, self.sum(square, gathering)?];
        self.call(
            "variance_of",
            &[totals.as_slice(), &[Typed::boolean(lit(sample)), Typed::boolean(lit(root))]]
                .concat(),
        )
    }

    pub(super) fn ordered_set(
        &mut self,
        name: &str,
        arguments: &[Typed],
        order: &ast::OrderByExpr,
        gathering: Gathering,
    ) -> Result<Option<Typed>> {
        refuse_distinct(name, &gathering)?;
        let mut value = self.bind_known(&order.expr)?;
        if name == "percentile_cont" && value.sql_type != SqlType::Interval {
            let Ok(float) = self.coerce(value, SqlType::Float8) else { return Ok(None) };
            value = float;
        }
        let order = vec![super::select::sort_by(&value, order)?];
        let mut present = gathering.without_nulls(&value.expr);
        present.order = order;
        let sorted = present.of(GATHER.clone(), vec![value.expr]);
        let function =
            if name == "percentile_cont" { "continuous_percentile" } else { "discrete_percentile" };
        let finished = match (name, arguments) {
            ("mode", []) if value.sql_type.can_be_key() => call("commonest", [sorted]),
            ("mode", []) => {
                return Err(SqlError::unsupported(format!(
                    "the mode of values of type {}",
                    value.sql_type
                )));
            }
            (
                "percentile_cont" | "percentile_disc",
                [fractions @ Typed { sql_type: SqlType::Array(_), .. }],
            ) => {
                let fractions =
                    literal_elements(&self.coerce(fractions.clone(), SqlType::Float8.array())?)?;
                let fractions = fractions.ok_or_else(|| {
                    SqlError::unsupported("an array of percentiles that is not a constant")
                })?;
                let mut values = Vec::new();
                for fraction in fractions {
                    let percentile =
                        Typed::new(call(function, [sorted.clone(), fraction.expr]), value.sql_type);
                    values.push(self.element(percentile)?.expr);
                }
                let Typed { expr, sql_type } = array_of(values, value.sql_type);
                let has_rows =
                    present.count(&Typed::new(lit(1i64), SqlType::Int8))?.expr.gt(lit(0i64));
                return Ok(Some(Typed::new(
                    super::nodes::case(vec![(has_rows, expr)], lit(sql_type.null())),
                    sql_type,
                )));
            }
            ("percentile_cont" | "percentile_disc", [fraction]) => {
                call(function, [sorted, self.coerce(fraction.clone(), SqlType::Float8)?.expr])
            }
            _ => return Ok(None),
        };
        Ok(Some(Typed::new(finished, value.sql_type)))
    }
}
