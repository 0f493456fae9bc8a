//! Matching results with the keys of `GROUP BY`, where their bound forms do not tell enough.
//!
//! Binding loses distinctions: `mod(i, 2)` becomes `i % 2`, a cast between text types vanishes, and
//! `nullif(i, 1)` gains an `i = 1`. Under grouping sets that matters, since one key may be null
//! where another is not. So if two keys share a column, each form is *labelled* with its spelling
//! as it is bound. Once the results are matched, only the keys keep their labels. Two keys are one
//! if their labels are equal, so a call of a function in SQL is labelled with that function's oid.
//! [Implicit casts](super::implicit_casts) are labelled as if they had been written.
//!
//! Binding also makes a distinction: each mention of a volatile subquery has a value of its own. So
//! a key that has one is bound only once.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Expr;
use understudy_functions::{EXTRACT, EXTRACT_TO_COMPARE};
use understudy_parser::{ast, walk};
use understudy_rewrite::nodes::{self, text};
use understudy_values::{Result, SqlType, identifier};

use super::catalog::SqlFunction;
use super::expression::unparenthesized;
use super::grouping::{GROUP_BY, has_sets, is_aggregate, written_keys};
use super::implicit_casts::{ImplicitCasts, cast_type};
use super::scope::{Clause, Scope};
use super::{Binder, Typed};

/// PostgreSQL keeps these forms whole, so no part that we spell them out with is one of its keys.
/// An implicit cast or a half of `BETWEEN` is.
const KEPT_WHOLE: &str = "case distinct nullif coalesce greatest least concat concat_ws format";
pub const CAST: &str = "::";
/// Begins the spelling of a call of a function in SQL.
const INLINED: &str = "inlined ";
/// With one argument, each of these functions is the cast to its type.
const CASTS: &str = "date timestamptz int2 int4 int8 float4 float8 numeric text varchar name bool";

/// What is known of a query's keys before anything is bound.
#[derive(Clone, Default)]
pub struct WrittenKeys {
    with_subqueries: Vec<ast::Expr>,
    need_labels: bool,
    pub implicit_casts: ImplicitCasts,
    /// The function in SQL that the form being bound has called.
    pub called: Option<Called>,
    /// Whether what is bound is computed from the keys, although its clause does not say so.
    is_over_groups: bool,
}

#[derive(Clone)]
pub struct Called {
    oid: u64,
    pub parameters: Vec<SqlType>,
    /// Whether its body is a query, and so is not labelled.
    pub is_query: bool,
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
            let (own, mut has_subquery) =
                ((spelling_of(key), calls_in(key), cast_type(key)), false);
            found.implicit_casts.targets.extend(cast_type(key));
            let _ = walk::visit_expressions(key, |part| {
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
        found.implicit_casts.targets.retain(|_| found.need_labels);
        Ok(found)
    }
}

/// The spellings of the functions that an expression calls, each with its position.
fn calls_in(expr: &ast::Expr) -> Vec<(usize, String)> {
    let (mut calls, mut position) = (Vec::new(), 0);
    let _ = walk::visit_expressions(expr, |part| {
        calls.extend(spelling_of(part).filter(|it| is_call(it)).map(|it| (position, it)));
        position += 1;
        ControlFlow::<()>::Continue(())
    });
    calls
}

/// Operators and casts can be written in too many ways for their spellings to tell keys apart.
fn is_call(spelling: &str) -> bool {
    spelling.starts_with(char::is_lowercase)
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
    spelling_in_label(part).is_some_and(|it| it.starts_with(INLINED))
}

fn spelling_in_label(part: &Expr) -> Option<&str> {
    split_label(part)?.1[0].as_literal()?.try_as_str()?
}

pub fn without_labels(expr: &Expr) -> Result<Expr> {
    nodes::replace(expr.clone(), |part| {
        split_label(part).map(|it| without_labels(it.0)).transpose()
    })
}

/// The form in which an expression is a key: with no labels but its own, those of its calls, and
/// that of a cast which it casts again.
pub fn as_key(expr: &Expr) -> Result<Expr> {
    let is_cast = |it: &Expr| spelling_in_label(it) == Some(CAST);
    Ok(match split_label(expr) {
        Some((value, label)) if is_cast(expr) && is_cast(value) => labelled(as_key(value)?, label),
        Some((value, label)) => labelled(with_labels_of_calls(value)?, label),
        None => with_labels_of_calls(expr)?,
    })
}

fn with_labels_of_calls(expr: &Expr) -> Result<Expr> {
    nodes::replace(expr.clone(), |part| match split_label(part) {
        Some(_) if spelling_in_label(part).is_some_and(is_call) => as_key(part).map(Some),
        Some((value, _)) => with_labels_of_calls(value).map(Some),
        None => Ok(None),
    })
}

struct Key<'k> {
    labelled: &'k Expr,
    bare: Expr,
}

/// Puts the `keys` in place of the parts that mean them. `form` is the spelling in the nearest
/// label above `part`.
#[recursive::recursive]
fn with_keys(part: Expr, keys: &[Key], form: Option<&str>) -> Result<Expr> {
    understudy_values::checkpoint()?;
    let (whole, bare) = (as_key(&part)?, without_labels(&part)?);
    let is_key = |part: &Expr| keys.iter().any(|key| key.labelled == part);
    if is_key(&whole) {
        return Ok(whole);
    } else if matches!(&part, Expr::AggregateFunction(call) if call.func.name() != "grouping") {
        return Ok(bare);
    }
    let spelling = spelling_in_label(&part);
    let value = split_label(&part).map_or(&part, |(value, _)| value).clone();
    let has_body = |it: &Expr| nodes::contains(it, is_inlined);
    let is_meant = |key: &&Key| match (spelling, spelling_in_label(key.labelled)) {
        (None, _) if KEPT_WHOLE.split(' ').any(|it| form == Some(it)) => false,
        // A cast without a label is ours alone.
        (None, Some(CAST)) => false,
        (None, _) => true,
        // A label within it may be that of another key.
        (_, None) => split_label(&value).is_none(),
        (own, other) if own == other => has_body(&part) || has_body(key.labelled),
        _ => is_inlined(&part) || is_inlined(key.labelled),
    };
    let mut alike = keys.iter().filter(|key| key.bare == bare);
    if let Some(key) = alike.clone().find(is_meant) {
        return Ok(key.labelled.clone());
    }
    let rewrite = |part| with_keys(part, keys, spelling.or(form));
    let computed = match split_label(&value) {
        Some(_) => rewrite(value)?,
        None => value.map_children(|child| Ok(Transformed::yes(rewrite(child)?)))?.data,
    };
    // What cannot be computed from other keys may mean only the one that is bound alike.
    let is_leaf = |it: &Expr| is_key(it) || is_aggregate(it) || matches!(it, Expr::Column(_));
    let is_grouped =
        || nodes::find_all([&computed], is_leaf).iter().all(|it| is_key(it) || is_aggregate(it));
    Ok(alike.next().filter(|_| !is_grouped()).map_or(computed, |key| key.labelled.clone()))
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
    pub(super) fn keys_to_match(&self) -> Option<&WrittenKeys> {
        let is_of_groups = |clause| matches!(clause, Clause::Results | Clause::Having | GROUP_BY);
        let scope = self.scopes.last()?;
        (is_of_groups(scope.clause) || scope.written_keys.is_over_groups)
            .then_some(&scope.written_keys)
    }

    /// Calls `bind` for a part of an aggregate, which may be computed once for each group.
    pub(super) fn over_groups_if<T>(
        &mut self,
        is_so: bool,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let keys = &mut self.scope().written_keys;
        let before = std::mem::replace(&mut keys.is_over_groups, is_so && keys.need_labels);
        let bound = bind(self);
        self.scope().written_keys.is_over_groups = before;
        bound
    }

    /// In which to bind a body that is only an expression, so that its parts can be keys too.
    pub(super) fn scope_for_body(&self) -> Scope {
        let mut scope = Scope::default();
        if let Some(keys) = self.keys_to_match().filter(|keys| keys.need_labels) {
            let own = &mut scope.written_keys;
            (own.need_labels, own.is_over_groups) = (true, true);
            own.implicit_casts.targets.clone_from(&keys.implicit_casts.targets);
        }
        scope
    }

    /// Has the call that is being bound labelled as one of this function. `body` is the scope in
    /// which that was bound, unless it is a query.
    pub(super) fn note_called(&mut self, function: &SqlFunction, body: Option<Scope>) {
        if self.keys_to_match().is_some_and(|keys| keys.need_labels) {
            let parameters = function.parameters.iter().map(|it| it.1.unconstrained()).collect();
            let own = &mut self.scope().written_keys;
            own.called = Some(Called { oid: function.oid, parameters, is_query: body.is_none() });
            let in_doubt = body.into_iter().flat_map(|it| it.written_keys.implicit_casts.in_doubt);
            own.implicit_casts.in_doubt.extend(in_doubt);
        }
    }

    /// To PostgreSQL a `BETWEEN` is its two comparisons, so it must get the labels and casts that
    /// they would. A value that is costly to repeat is left as it is.
    pub(super) fn between_as_comparisons(&self, form: &ast::Expr) -> Option<Box<ast::Expr>> {
        use ast::BinaryOperator::{And, Gt, GtEq, Lt, LtEq, Or};
        use ast::Expr::{Between, BinaryOp, Exists, InSubquery, Subquery};
        let Between { expr: value, negated, low, high } = form else { return None };
        self.keys_to_match().filter(|keys| keys.need_labels)?;
        let costly = walk::visit_expressions(value, |part| match part {
            Between { .. } | Exists { .. } | InSubquery { .. } | Subquery(_) => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        });
        costly.continue_value()?;
        let (with_low, both, with_high) = if *negated { (Lt, Or, Gt) } else { (GtEq, And, LtEq) };
        let test = |op, right| Box::new(BinaryOp { left: value.clone(), op, right });
        let (left, right) = (test(with_low, low.clone()), test(with_high, high.clone()));
        Some(Box::new(BinaryOp { left, op: both, right }))
    }

    /// Binds a form by means of `bind`, so that it can be matched with the keys of its query.
    pub(super) fn matchable(
        &mut self,
        form: &ast::Expr,
        bind: impl Fn(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let Some(keys) = self.keys_to_match() else { return bind(self) };
        if keys.with_subqueries.contains(form) {
            let whole = |binder: &mut Self| binder.with_operands_once(form, bind);
            return self.bound_once(form, |binder| binder.apart_from_form(whole));
        }
        if !keys.need_labels {
            return bind(self);
        }
        let bound = self.with_implicit_casts(form, bind);
        let called = self.scope().written_keys.called.take();
        let (bound, inlined) = (bound?, called.map(|it| format!("{INLINED}{}", it.oid)));
        let Some(spelling) = inlined.or_else(|| spelling_of(form)) else { return Ok(bound) };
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
        self.refuse_folded_casts(keys, exprs)?;
        let forms = keys.iter().map(|key| &key.expr);
        let forms = forms.map(|labelled| Ok(Key { labelled, bare: without_labels(labelled)? }));
        let forms = forms.collect::<Result<Vec<_>>>()?;
        nodes::rewrite_each(exprs.iter_mut(), |expr| with_keys(expr, &forms, None))?;
        self.refuse_doubtful_keys(keys, exprs)
    }
}
