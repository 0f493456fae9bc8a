//! Refusing the expressions of which it cannot be told which key of grouping sets they use.
//!
//! If both `id` and `id::numeric` are keys, PostgreSQL takes the second for the operand of `id +
//! 0.5`, which it casts. Our operators need other casts than its do. So each form notes the types
//! that a column meets in it, and those bound the casts that PostgreSQL can have made.

use datafusion::logical_expr::Expr;
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, text};
use understudy_values::{Result, SqlError, SqlType};

use super::calls::function_name;
use super::casts::Coercion;
use super::grouping::is_aggregate;
use super::written_keys::{
    CAST, KEPT_WHOLE, MIXES_SIZES, is_inlined, spelling_of, split_label, without_labels,
};
use super::{Binder, Typed};

/// Like an operator, these cast an argument only to the type of another or of their result.
const LIKE_OPERATORS: &str =
    "abs mod grouping row_number rank dense_rank lag lead count sum min max";

#[derive(Clone, Default)]
pub struct TypesMet {
    /// Those so far of the form that is being bound.
    operands: Vec<Typed>,
    /// A column and a type, or `None` where a function's parameter may have any.
    pairs: Vec<(Expr, Option<SqlType>)>,
}

impl TypesMet {
    fn note(&mut self, form: &ast::Expr, operands: &[Typed], result: SqlType) {
        use ast::Expr as Form;
        let spelling = spelling_of(form).unwrap_or_default();
        let has_parameters = match form {
            // A written cast is matched by its label, unless it also applies a length or a scale.
            _ if spelling == CAST && result == result.unconstrained() => return,
            Form::Function(call) => {
                let name = function_name(&call.name);
                !KEPT_WHOLE.split(' ').chain(LIKE_OPERATORS.split(' ')).any(|it| it == name)
            }
            Form::BinaryOp { op, .. } => *op == ast::BinaryOperator::Overlaps,
            Form::AtTimeZone { .. } | Form::InSubquery { .. } => true,
            Form::Position { .. } | Form::Substring { .. } | Form::Overlay { .. } => true,
            Form::AnyOp { .. } | Form::AllOp { .. } => operands.len() < 2,
            _ => matches!(form, Form::CompoundFieldAccess { .. }),
        };
        let mut types = Vec::from_iter(has_parameters.then_some(None));
        for met in operands.iter().map(|it| it.sql_type).chain([result]) {
            let met = met.element().or(Some(met));
            types.extend((!types.contains(&met)).then_some(met));
        }
        for column in operands.iter().filter(|it| it.expr.try_as_col().is_some()) {
            let own = column.sql_type;
            let needs_no_cast = |met: SqlType| {
                ((own.is_integer() && met.is_integer()) || (own.is_float() && met.is_float()))
                    && MIXES_SIZES.split(' ').any(|it| it == spelling)
            };
            let others = types.iter().filter(|met| !met.is_some_and(needs_no_cast));
            self.pairs.extend(others.map(|&met| (column.expr.clone(), met)));
        }
    }

    fn may_cast(&self, column: &Typed, to: SqlType) -> bool {
        let leads_there = |met: SqlType| match met.unconstrained() {
            met if met == column.sql_type.unconstrained() => false,
            SqlType::Unknown | SqlType::Bool => false,
            met if met.is_float() => to.is_float(),
            met if met.is_text() => to.is_text(),
            met => !met.is_number() || met == to.unconstrained(),
        };
        self.pairs.iter().any(|(known, met)| *known == column.expr && met.is_none_or(leads_there))
    }
}

impl Binder<'_> {
    /// Binds a form by means of `bind`, and notes the types that its columns meet.
    pub(super) fn noting_types(
        &mut self,
        form: &ast::Expr,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let siblings = std::mem::take(&mut self.scope().written_keys.types_met.operands);
        let bound = bind(self);
        let met = &mut self.scope().written_keys.types_met;
        let (operands, bound) = (std::mem::replace(&mut met.operands, siblings), bound?);
        met.note(form, &operands, bound.sql_type);
        let column = bound.expr.try_as_col().cloned().map(Expr::Column);
        met.operands.push(Typed::new(column.unwrap_or_default(), bound.sql_type));
        Ok(bound)
    }

    /// Fails if one of `exprs` is computed from a key for which PostgreSQL may take another.
    pub(super) fn refuse_doubtful_keys(&mut self, keys: &[Typed], exprs: &[Expr]) -> Result<()> {
        let is_leaf = |it: &Expr| is_aggregate(it) || keys.iter().any(|key| key.expr == *it);
        let operands = nodes::find_all(exprs.iter().filter(|it| !is_leaf(it)), is_leaf);
        for call in keys.iter().map(|key| &key.expr).filter(|it| is_inlined(it)) {
            for other in keys.iter().map(|key| &key.expr).filter(|&it| it != call) {
                if (operands.contains(call) || operands.contains(other))
                    && without_labels(call)? == without_labels(other)?
                {
                    return Err(refusal("a value", "as a function's call and otherwise"));
                }
            }
        }
        for bare in keys.iter().filter(|key| key.expr.try_as_col().is_some()) {
            for other in keys {
                let Some((value, label)) = split_label(&other.expr) else { continue };
                if operands.contains(&bare.expr)
                    && label[0] == text(CAST)
                    && !matches!(bare.sql_type, SqlType::Varchar(_) | SqlType::Text)
                    && other.sql_type != bare.sql_type
                    && self.scope().written_keys.types_met.may_cast(bare, other.sql_type)
                    && (self.cast(bare.clone(), other.sql_type, Coercion::Implicit))
                        .is_ok_and(|cast| cast.expr == *value)
                {
                    return Err(refusal("a column", "bare and cast"));
                }
            }
        }
        Ok(())
    }
}

fn refusal(what: &str, ways: &str) -> SqlError {
    SqlError::unsupported(format!("an expression of {what} that grouping sets have both {ways}"))
        .with_hint("Compute the expression in an outer query.")
}
