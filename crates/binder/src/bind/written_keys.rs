//! Matching results with the keys of `GROUP BY`, where their bound forms do not tell enough.
//!
//! Binding loses distinctions: `mod(i, 2)` becomes `i % 2`, a cast between text types vanishes, and
//! `nullif(i, 1)` gains an `i = 1`. Under grouping sets that matters, since one key may be null
//! where another is not. So if two keys share a column, each form is *labelled* with its spelling
//! as it is bound. Once the results are matched, only the keys keep their labels.
//!
//! Binding also makes a distinction: each mention of a volatile subquery has a value of its own. So
//! a key that has one is bound only once.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Expr;
use understudy_functions::{EXTRACT, EXTRACT_TO_COMPARE};
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, text};
use understudy_values::{Result, SqlType, identifier};

use super::doubtful_keys::TypesMet;
use super::expression::unparenthesized;
use super::grouping::{GROUP_BY, has_sets, is_aggregate, written_keys};
use super::scope::Clause;
use super::{Binder, Typed};

/// PostgreSQL keeps these forms whole, so no part that we spell them out with is one of its keys.
/// An implicit cast or a half of `BETWEEN` is.
pub const KEPT_WHOLE: &str = "case distinct nullif coalesce greatest least concat concat_ws format";
pub const CAST: &str = "::";
/// Begins the spelling of a call of a function in SQL.
const INLINED: &str = "inlined ";
/// PostgreSQL has these for integers of any two sizes, and likewise for floats.
pub const MIXES_SIZES: &str = "+ - * / = <> < <= > >= AND OR ANY ALL";
/// With one argument, each of these functions is the cast to its type.
const CASTS: &str = "date timestamptz int2 int4 int8 float4 float8 numeric text varchar name bool";

/// What is known of a query's keys before anything is bound.
#[derive(Clone, Default)]
pub struct WrittenKeys {
    with_subqueries: Vec<ast::Expr>,
    need_labels: bool,
    /// Noted only if the keys need labels.
    pub types_met: TypesMet,
}

impl WrittenKeys {
    pub fn of(select: &ast::Select) -> Result<WrittenKeys> {
        let ast::GroupByExpr::Expressions(items, _) = &select.group_by else {
            return Ok(WrittenKeys::default());
        };
        let (mut found, mut spellings) = (WrittenKeys::default(), HashMap::new());
        // A name may be that of a column as well as of a result.
        let keys = written_keys(items)?;
        for key in keys.iter().flat_map(|key| [Some(key), named_result(key, select)]).flatten() {
            let (own, mut has_subquery) = (spelling_of(key), false);
            let _ = ast::visit_expressions(key, |part| {
                use ast::Expr::{CompoundIdentifier, Exists, Identifier, InSubquery, Subquery};
                has_subquery |= matches!(part, Subquery(_) | Exists { .. } | InSubquery { .. });
                let column = match part {
                    Identifier(name) => Some(name),
                    CompoundIdentifier(parts) => parts.last(),
                    _ => None,
                };
                found.need_labels |= column.is_some_and(|column| {
                    *spellings.entry(identifier(column)).or_insert_with(|| own.clone()) != own
                });
                ControlFlow::<()>::Continue(())
            });
            found.with_subqueries.extend(has_subquery.then(|| key.clone()));
        }
        // After a `*`, a position may stand for any result.
        let is_star = |item: &ast::SelectItem| {
            matches!(item, ast::SelectItem::Wildcard(_) | ast::SelectItem::QualifiedWildcard(..))
        };
        found.need_labels |= select.projection.iter().any(is_star)
            && keys.iter().any(|key| matches!(key, ast::Expr::Value(_)));
        found.need_labels &= has_sets(items) && found.with_subqueries.is_empty();
        Ok(found)
    }
}

/// The result that a key may stand for, by its position or its alias.
fn named_result<'s>(key: &ast::Expr, select: &'s ast::Select) -> Option<&'s ast::Expr> {
    (1..).zip(&select.projection).find_map(|(position, item): (usize, _)| {
        let (expr, alias) = match item {
            ast::SelectItem::UnnamedExpr(expr) => (expr, None),
            ast::SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias)),
            _ => return None,
        };
        let is_named = match key {
            ast::Expr::Value(number) => number.to_string().parse() == Ok(position),
            ast::Expr::Identifier(name) => {
                alias.is_some_and(|it| identifier(it) == identifier(name))
            }
            _ => false,
        };
        is_named.then(|| unparenthesized(expr))
    })
}

/// The operator or function at the top of a form, unless it only names a value.
pub fn spelling_of(form: &ast::Expr) -> Option<String> {
    use ast::Expr as Form;
    Some(match form {
        Form::Identifier(_) | Form::CompoundIdentifier(_) => return None,
        Form::Nested(_) | Form::Collate { .. } | Form::Named { .. } => return None,
        Form::BinaryOp { op, .. } => op.to_string(),
        Form::InList { negated, .. } => if *negated { "<>" } else { "=" }.to_owned(),
        Form::Between { negated, .. } => if *negated { "OR" } else { "AND" }.to_owned(),
        Form::AnyOp { .. } => "ANY".to_owned(),
        Form::AllOp { .. } => "ALL".to_owned(),
        Form::Function(function) => {
            let name = super::calls::function_name(&function.name);
            let is_cast = CASTS.split(' ').any(|it| it == name)
                && super::calls::plain_arguments(function).is_ok_and(|all| all.len() == 1);
            if is_cast { CAST.to_owned() } else { name }
        }
        Form::Like { negated, .. } => if *negated { "!~~" } else { "~~" }.to_owned(),
        Form::ILike { negated, .. } => if *negated { "!~~*" } else { "~~*" }.to_owned(),
        Form::Trim { .. }
        | Form::Substring { .. }
        | Form::Position { .. }
        | Form::Overlay { .. }
        | Form::Extract { .. }
        | Form::AtTimeZone { .. } => super::column_name(form),
        Form::Cast { .. } => CAST.to_owned(),
        Form::Case { .. } => "case".to_owned(),
        Form::IsDistinctFrom(..) | Form::IsNotDistinctFrom(..) => "distinct".to_owned(),
        other => format!("{:?}", std::mem::discriminant(other)),
    })
}

/// `label` is a spelling and a type.
pub fn labelled(value: Expr, label: &[Expr]) -> Expr {
    understudy_functions::named("unchanged").unfolded([&[value], label].concat())
}

pub fn split_label(part: &Expr) -> Option<(&Expr, &[Expr])> {
    let Expr::ScalarFunction(call) = part else { return None };
    call.args.split_first().filter(|(_, label)| call.name() == "unchanged" && label.len() == 2)
}

/// Whether it is labelled as the call of a function in SQL. PostgreSQL, too, puts the body in place
/// of the call before it matches keys, so any spelling of that body can match.
pub fn is_inlined(part: &Expr) -> bool {
    let spelling = split_label(part).and_then(|(_, label)| label[0].as_literal()?.try_as_str()?);
    spelling.is_some_and(|it| it.starts_with(INLINED))
}

pub fn without_labels(expr: &Expr) -> Result<Expr> {
    nodes::replace(expr.clone(), |part| {
        split_label(part).map(|it| without_labels(it.0)).transpose()
    })
}

/// The form in which an expression is a key: with no label but its own.
pub fn as_key(expr: &Expr) -> Result<Expr> {
    let bare = without_labels(expr)?;
    Ok(match split_label(expr) {
        Some((_, label)) => labelled(bare, label),
        None => bare,
    })
}

struct Key<'k> {
    labelled: &'k Expr,
    bare: Expr,
    /// Whether it casts an integer or a float, which is a key too, to another size.
    is_resized: bool,
}

impl Key<'_> {
    fn of<'k>(key: &'k Typed, all: &[Typed]) -> Result<Key<'k>> {
        let kind = |it: &Typed| (it.sql_type.is_integer(), it.sql_type.is_float());
        let is_source = |other: &Typed| {
            kind(other) == kind(key)
                && other.expr.try_as_col().is_some_and(|it| key.expr.column_refs().contains(it))
        };
        let is_resized = kind(key) != (false, false)
            && split_label(&key.expr).is_some_and(|(_, label)| label[0] == text(CAST))
            && all.iter().any(is_source);
        Ok(Key { labelled: &key.expr, bare: without_labels(&key.expr)?, is_resized })
    }
}

/// Puts the `keys` in place of the parts that mean them. `form` is the spelling in the nearest
/// label above `part`.
#[recursive::recursive]
fn with_keys(part: Expr, keys: &[Key], form: Option<&Expr>) -> Result<Expr> {
    understudy_values::checkpoint()?;
    let (whole, bare) = (as_key(&part)?, without_labels(&part)?);
    let is_key = |part: &Expr| keys.iter().any(|key| key.labelled == part);
    let is_within = |forms: &str| forms.split(' ').any(|it| form == Some(&text(it)));
    let is_only_ours = |key: &Key| {
        is_within(KEPT_WHOLE) || (key.is_resized && (is_within(MIXES_SIZES) || is_within(CAST)))
    };
    let alike = keys.iter().find(|key| key.bare == bare);
    let (value, form) = match (split_label(&part), alike, &part) {
        _ if is_key(&whole) => return Ok(whole),
        (_, _, Expr::AggregateFunction(call)) if call.func.name() != "grouping" => return Ok(bare),
        (label, Some(key), _) if is_inlined(&part) || (label.is_none() && !is_only_ours(key)) => {
            return Ok(key.labelled.clone());
        }
        (Some(_), Some(key), _) if *key.labelled == bare || is_inlined(key.labelled) => {
            return Ok(key.labelled.clone());
        }
        (None, ..) => (part.clone(), form),
        (Some((value, label)), ..) => (value.clone(), label.first()),
    };
    let rewrite = |part| with_keys(part, keys, form);
    let computed = match split_label(&value) {
        Some(_) => rewrite(value)?,
        None => value.map_children(|child| Ok(Transformed::yes(rewrite(child)?)))?.data,
    };
    // What cannot be computed from other keys may mean only the one that is bound alike.
    let is_leaf = |it: &Expr| is_key(it) || is_aggregate(it) || matches!(it, Expr::Column(_));
    let is_grouped =
        || nodes::find_all([&computed], is_leaf).iter().all(|it| is_key(it) || is_aggregate(it));
    Ok(alike.filter(|_| !is_grouped()).map_or(computed, |key| key.labelled.clone()))
}

/// An `extract` that is compared with an integer is bound to another function. Where it is one of
/// the `keys`, this puts the key's own function back.
pub fn match_extracts(keys: &mut [Typed], exprs: &mut [Expr]) -> Result<()> {
    let mut fields =
        keys.iter().map(|key| without_labels(&key.expr)).collect::<Result<Vec<_>>>()?;
    fields.retain(|key| matches!(key, Expr::ScalarFunction(call) if call.name() == EXTRACT));
    if fields.is_empty() {
        return Ok(());
    }
    let as_key = |part: &Expr| match part {
        Expr::ScalarFunction(call) if call.name() == EXTRACT_TO_COMPARE => {
            let plain = understudy_functions::call(EXTRACT, call.args.clone());
            Ok(fields.contains(&without_labels(&plain)?).then_some(plain))
        }
        _ => Ok(None),
    };
    let all = exprs.iter_mut().chain(keys.iter_mut().map(|key| &mut key.expr));
    nodes::rewrite_each(all, |expr| nodes::replace(expr, as_key))
}

impl Binder<'_> {
    /// The query's keys, if what is being bound is one of them or is computed from them.
    fn keys_to_match(&self) -> Option<&WrittenKeys> {
        let is_of_groups = |clause| matches!(clause, Clause::Results | Clause::Having | GROUP_BY);
        self.scopes.last().filter(|it| is_of_groups(it.clause)).map(|it| &it.written_keys)
    }

    /// Labels a value whose implicit cast would otherwise leave no trace.
    pub(super) fn before_coercion(&self, mut value: Typed, to: SqlType) -> Typed {
        if matches!((value.sql_type, to), (SqlType::Varchar(_), SqlType::Text))
            && self.keys_to_match().is_some_and(|keys| keys.need_labels)
            && value.expr.try_as_col().is_some()
        {
            value.expr = labelled(value.expr, &[text(CAST), text(to.to_string())]);
        }
        value
    }

    /// Binds a form by means of `bind`, so that it can be matched with the keys of its query.
    pub(super) fn matchable(
        &mut self,
        form: &ast::Expr,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let Some(keys) = self.keys_to_match() else { return bind(self) };
        if keys.with_subqueries.contains(form) {
            let whole = |binder: &mut Self| binder.with_operands_once(form, bind);
            return self.bound_once(form, |binder| binder.apart_from_form(whole));
        }
        if !keys.need_labels {
            return bind(self);
        }
        let bound = self.noting_types(form, bind)?;
        let Some(mut spelling) = spelling_of(form) else { return Ok(bound) };
        if matches!(form, ast::Expr::Function(call) if self.has_namesake(call)?) {
            spelling.insert_str(0, INLINED);
        }
        let label = [text(spelling.as_str()), text(bound.sql_type.to_string())];
        let has_type = split_label(&bound.expr).is_some_and(|(_, inner)| inner[1] == label[1])
            || self.scope().columns.iter().any(|column| column.value() == bound);
        let is_idle_cast = has_type && spelling == CAST;
        if is_idle_cast
            || !bound.expr.any_column_refs()
            || super::volatility::is_plan_step(&bound.expr)
        {
            return Ok(bound);
        }
        Ok(Typed::new(labelled(bound.expr, &label), bound.sql_type))
    }

    /// Leaves labels in `exprs` only on the parts that are `keys`.
    pub(super) fn match_labels(&mut self, keys: &[Typed], exprs: &mut [Expr]) -> Result<()> {
        if !self.scope().written_keys.need_labels {
            return Ok(());
        }
        let forms = keys.iter().map(|key| Key::of(key, keys));
        let forms = forms.collect::<Result<Vec<_>>>()?;
        nodes::rewrite_each(exprs.iter_mut(), |expr| with_keys(expr, &forms, None))?;
        self.refuse_doubtful_keys(keys, exprs)
    }
}
