//! The aggregates that describe a distribution: variances, percentiles and the mode.

use datafusion::functions_aggregate::approx_distinct::approx_distinct_udaf;
use datafusion::logical_expr::{Expr, SortExpr, cast, lit};
use understudy_functions::{GATHER, OrderStatistic, call, fold};
use understudy_parser::ast;
use understudy_values::{Result, SqlError, SqlType};

use super::aggregates::{Gathering, refuse_distinct};
use super::casts::{decimal, digits};
use super::comparison::{is_constant, literal_elements, sort_key};
use super::literals::array_of;
use super::{Binder, Typed};

/// The aggregate with this name, from the moments of its floats.
pub fn statistic(name: &str, moments: Expr) -> Typed {
    Typed::new(call("statistic_bytea_text", [moments, super::nodes::text(name)]), SqlType::Float8)
}

fn sorts_by_bytes(sql_type: SqlType) -> bool {
    sql_type.sorts_as_stored() || sql_type == SqlType::Numeric
}

impl Binder<'_> {
    /// `approx_count_distinct (value)` and `approx_percentile (value, fraction)`.
    pub(super) fn approximate(
        &mut self,
        name: &str,
        value: Typed,
        others: &[Typed],
        gathering: &Gathering,
    ) -> Result<Option<Typed>> {
        refuse_distinct(name, gathering)?;
        super::query::refuse(&[(gathering.is_window(), "an approximate aggregate over a window")])?;
        Ok(Some(match (name, others) {
            ("approx_count_distinct", []) => {
                // DataFusion's HyperLogLog takes no floats or arrays.
                let key = match value.sql_type {
                    SqlType::Array(_) => call("row_key", [sort_key(&value)?]),
                    float if float.is_float() => {
                        let key = Typed::new(sort_key(&value)?, float);
                        self.call("float_rank", &[key])?.expr
                    }
                    _ => sort_key(&value)?,
                };
                let present = gathering.without_nulls(&value.expr);
                let estimate = present.of(approx_distinct_udaf(), vec![key]);
                Typed::new(cast(estimate, SqlType::Int8.arrow()), SqlType::Int8)
            }
            ("approx_percentile", [fraction]) if sorts_by_bytes(value.sql_type) => {
                let fraction = self.coerce(fraction.clone(), SqlType::Float8)?;
                super::query::refuse(&[(
                    !is_constant(&fraction),
                    "an approximate percentile whose fraction is not a constant",
                )])?;
                let arguments = vec![value.expr, fraction.expr, lit(false)];
                let function = OrderStatistic::Approximate.function();
                Typed::new(gathering.of(function, arguments), value.sql_type)
            }
            _ => return Ok(None),
        }))
    }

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
        gathering: &Gathering,
    ) -> Result<Option<Typed>> {
        refuse_distinct(name, gathering)?;
        let mut value = self.bind_known(&order.expr)?;
        if name == "percentile_cont" && value.sql_type != SqlType::Interval {
            let Ok(float) = self.coerce(value, SqlType::Float8) else { return Ok(None) };
            value = float;
        }
        let order = super::select::sort_by(&value, order)?;
        self.order_statistic(name, arguments, value, order, gathering)
    }

    pub(super) fn order_statistic(
        &mut self,
        name: &str,
        arguments: &[Typed],
        value: Typed,
        order: SortExpr,
        gathering: &Gathering,
    ) -> Result<Option<Typed>> {
        let present = gathering.without_nulls(&value.expr);
        let of_histogram = |statistic: OrderStatistic, value: Expr, fraction: Expr| {
            gathering.of(statistic.function(), vec![value, fraction, lit(!order.asc)])
        };
        let (statistic, function) = match name {
            "percentile_cont" => (OrderStatistic::Continuous, "continuous_percentile"),
            _ => (OrderStatistic::Discrete, "discrete_percentile"),
        };
        // A fraction that depends on the group is known only after the aggregation, so it is taken
        // of a sorted array, as it is for the few types that do not sort by their bytes.
        let percentile = |fraction: Typed| {
            if sorts_by_bytes(value.sql_type) && is_constant(&fraction) {
                return of_histogram(statistic, value.expr.clone(), fraction.expr);
            }
            let mut sorted = present.clone();
            sorted.order = vec![order.clone()];
            call(function, [sorted.of(GATHER.clone(), vec![value.expr.clone()]), fraction.expr])
        };
        let finished = match (name, arguments) {
            ("mode", []) if value.sql_type.can_be_key() => {
                let key = of_histogram(OrderStatistic::Mode, order.expr.clone(), lit(0.0));
                match value.sql_type {
                    SqlType::Letter => call("letter_of_rank_text", [key]),
                    _ => key,
                }
            }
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
                    understudy_values::checkpoint()?;
                    let percentile = Typed::new(percentile(fraction), value.sql_type);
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
                percentile(self.coerce(fraction.clone(), SqlType::Float8)?)
            }
            _ => return Ok(None),
        };
        Ok(Some(Typed::new(finished, value.sql_type)))
    }
}
