//! Keys of grouping sets that are casts of one text.
//!
//! PostgreSQL folds the casts that change no bytes after it has chosen the keys, and before it
//! matches results with them. Which of two such keys a result then takes depends on its release,
//! so the pairs that a fold can confuse are refused. They only repeat the same groups.

use datafusion::logical_expr::Expr;
use understudy_parser::ast;
use understudy_values::{Result, SqlError, SqlType, identifier};

use super::calls::plain_arguments;
use super::expression::unparenthesized;
use super::grouping::GROUP_BY;
use super::implicit_casts::cast_type;
use super::query::Output;
use super::written_keys::without_labels;
use super::{Binder, Typed};

/// A key of a text type, as the casts to such types that it makes of some operand.
#[derive(Clone, PartialEq)]
pub struct TextKey {
    operand: Expr,
    /// Innermost first, without those to the type that the value already has.
    casts: Vec<SqlType>,
    /// Those of the casts that may cut or pad the value.
    fittings: Vec<SqlType>,
    /// Whether it is a cast of a cast, or a cast to `bpchar` or to a longer `varchar`.
    may_be_folded: bool,
}

/// The operand and the type, if the form is a cast to a text type.
fn text_cast(form: &ast::Expr) -> Option<(&ast::Expr, SqlType)> {
    let form = unparenthesized(form);
    let to = cast_type(form).filter(|it| it.is_text())?;
    match form {
        ast::Expr::Cast { expr, .. } => Some((expr, to)),
        ast::Expr::Function(call) => Some((plain_arguments(call).ok()?.pop()?, to)),
        _ => None,
    }
}

fn max_length(sql_type: SqlType) -> u32 {
    match sql_type {
        SqlType::Varchar(Some(length)) | SqlType::Char(Some(length)) => length,
        _ => u32::MAX,
    }
}

/// The item of the select list that gives a result, unless that lies among the columns of a `*`.
fn item_for(at: usize, results: usize, select: &ast::Select) -> Option<&ast::Expr> {
    let items = select.projection.iter().map(|item| match item {
        ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => {
            Some(expr)
        }
        _ => None,
    });
    let from_end = || items.clone().rev().map_while(|it| it).nth(results - 1 - at);
    items.clone().map_while(|it| it).nth(at).or_else(from_end)
}

/// Fails if a fold may confuse two of the `keys`, and one of the `sets` has only one of them.
pub fn refuse_foldable_keys(keys: &[(usize, Option<TextKey>)], sets: &[Vec<usize>]) -> Result<()> {
    let texts = keys.iter().enumerate().filter_map(|(at, (_, key))| Some((at, key.as_ref()?)));
    for (one, key) in texts.clone().filter(|(_, key)| key.may_be_folded) {
        understudy_values::checkpoint()?;
        for (other, twin) in texts.clone() {
            if (&key.operand, &key.fittings) == (&twin.operand, &twin.fittings)
                && (keys[one].0, &key.casts) != (keys[other].0, &twin.casts)
                && sets.iter().any(|set| set.contains(&one) != set.contains(&other))
            {
                let what = "grouping sets that have one text twice, once as a cast of a cast or as \
                    a cast to bpchar or to a longer varchar,";
                return Err(SqlError::unsupported(what).with_hint("Cast it in a subquery."));
            }
        }
    }
    Ok(())
}

impl Binder<'_> {
    /// For a key that has been `written` in `GROUP BY`, and then `bound`.
    pub(super) fn text_key(
        &mut self,
        (written, bound): (&ast::Expr, &Typed),
        results: &[Output],
        select: &ast::Select,
    ) -> Result<Option<TextKey>> {
        if !bound.sql_type.is_text() || !bound.expr.any_column_refs() || self.is_outlining() {
            return Ok(None);
        }
        let result = match written {
            ast::Expr::Value(position) => position.to_string().parse().ok().map(|it: usize| it - 1),
            ast::Expr::Identifier(name)
                if self.scope().find(None, &identifier(name))?.is_none() =>
            {
                results.iter().position(|result| result.name == identifier(name))
            }
            _ => None,
        };
        let item = result.and_then(|at| item_for(at, results.len(), select));
        let (mut form, mut types) = (item.unwrap_or(written), Vec::new());
        while let Some((operand, to)) = text_cast(form) {
            form = operand;
            types.insert(0, to);
        }
        let operand = match types.is_empty() {
            true => bound.clone(),
            false => self.in_clause(GROUP_BY, |binder| binder.bind(form))?,
        };
        let mut key = TextKey {
            operand: without_labels(super::grouping::unmarked(&operand.expr))?,
            casts: Vec::new(),
            fittings: Vec::new(),
            may_be_folded: types.len() > 1,
        };
        let (mut from, mut longest) = (operand.sql_type, max_length(operand.sql_type));
        for to in types {
            match (std::mem::replace(&mut from, to), to) {
                (from, to) if from == to => continue,
                (_, SqlType::Text | SqlType::Varchar(None)) => {}
                (_, SqlType::Char(None)) => key.may_be_folded = true,
                (from, SqlType::Varchar(_)) if longest <= max_length(to) => {
                    key.may_be_folded |= matches!(from, SqlType::Varchar(_));
                }
                _ => {
                    longest = longest.min(max_length(to));
                    key.fittings.push(to);
                }
            }
            key.casts.push(to);
        }
        Ok(Some(key))
    }
}
