//! PostgreSQL's implicit casts, for a query whose grouping sets have a cast as a key.
//!
//! If both `id` and `id::numeric` are keys, PostgreSQL takes the second for the operand of `id +
//! 0.5`, which it casts. Our operators need other casts than its do, so ours never match a key.
//! Instead each form is resolved against PostgreSQL's signatures. If an operand would be cast to
//! the type of such a key, the form is bound again as if that cast had been written.
//!
//! Where an operand has several uses that disagree, or one that cannot be seen from here, it is *in
//! doubt*, and the query is refused if that could matter.

use std::collections::VecDeque;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, text};
use understudy_values::{Result, SqlError, SqlType};

use super::calls::function_name;
use super::casts::Coercion;
use super::expression::unparenthesized;
use super::grouping::is_aggregate;
use super::postgres_signatures::{operand_lists, parameter_lists, spelled};
use super::resolution::{wanted_types, widest};
use super::written_keys::{CAST, is_inlined, labelled, spelling_of, split_label, without_labels};
use super::{Binder, Typed};

#[derive(Clone, Default)]
pub struct ImplicitCasts {
    /// The types that keys are cast to.
    pub targets: Vec<SqlType>,
    /// Those so far of the form that is being bound.
    operands: Vec<(ast::Expr, Typed)>,
    /// The operands that are still to come, if that form is being bound again.
    known: VecDeque<(ast::Expr, Typed)>,
    pub in_doubt: Vec<Typed>,
}

/// The type, if the form is a cast.
pub fn cast_type(form: &ast::Expr) -> Option<SqlType> {
    match form {
        ast::Expr::Cast { data_type, .. } => Some(SqlType::with_precision(data_type).ok()?.0),
        ast::Expr::Function(call) if spelling_of(form)? == CAST => {
            SqlType::from_name(&function_name(&call.name)).ok()
        }
        _ => None,
    }
}

/// The types that PostgreSQL needs one form's operands to have.
struct Uses<'o> {
    operands: &'o [Typed],
    /// For each operand, the name of a type for each use, or `None` for a use that is not known.
    wanted: Vec<Vec<Option<String>>>,
}

impl Uses<'_> {
    fn type_at(&self, at: usize) -> SqlType {
        self.operands[at].sql_type.unconstrained()
    }

    fn want(&mut self, positions: impl IntoIterator<Item = usize>, wanted: Option<SqlType>) {
        let name = wanted.map(|it| spelled(it.unconstrained()));
        positions.into_iter().for_each(|at| self.wanted[at].push(name.clone()));
    }

    /// Each of the `given` types is that of the operand at some position, or of another value.
    fn resolve(&mut self, lists: Vec<Vec<&str>>, given: &[(Option<usize>, SqlType)]) {
        let types = Vec::from_iter(given.iter().map(|it| it.1));
        for (&(at, _), wanted) in given.iter().zip(wanted_types(lists, &types)) {
            at.into_iter().for_each(|at| self.wanted[at].push(wanted.clone()));
        }
    }

    fn function(&mut self, name: &str, count: usize) {
        let given = Vec::from_iter((0..count).map(|at| (Some(at), self.type_at(at))));
        self.resolve(parameter_lists(name, count).collect(), &given);
    }

    fn operator(&mut self, symbol: &str, positions: &[usize]) {
        let given = Vec::from_iter(positions.iter().map(|&at| (Some(at), self.type_at(at))));
        self.resolve(operand_lists(symbol, given.len()).collect(), &given);
    }

    fn compared_with(&mut self, symbol: &str, at: usize, element: SqlType) {
        let given = [(Some(at), self.type_at(at)), (None, element.unconstrained())];
        self.resolve(operand_lists(symbol, 2).collect(), &given);
    }

    /// The operands are `sides` values or rows, of which the first meets each of the others.
    fn first_with_others(&mut self, symbol: &str, sides: usize) -> Result<()> {
        let width = self.operands.len() / sides;
        for at in width..width * sides {
            understudy_values::checkpoint()?;
            self.operator(symbol, &[at % width, at]);
        }
        Ok(())
    }

    /// Several constants become one array, of the type that they have in common with the value.
    fn list(&mut self) {
        let (varying, constants): (Vec<_>, Vec<_>) =
            (1..self.operands.len()).partition(|&at| self.operands[at].expr.any_column_refs());
        varying.into_iter().for_each(|at| self.operator("=", &[0, at]));
        match constants[..] {
            [] => {}
            [only] => self.operator("=", &[0, only]),
            _ => {
                let types = [0].into_iter().chain(constants).map(|at| self.type_at(at));
                self.compared_with("=", 0, widest(types));
            }
        }
    }

    fn of_call(&mut self, call: &ast::Function, result: SqlType) {
        use ast::{FunctionArg::Unnamed, FunctionArgExpr};
        let (name, all) = (function_name(&call.name), 0..self.operands.len());
        let written = match &call.args {
            ast::FunctionArguments::List(list) => &list.args[..],
            _ => &[],
        };
        // The operands after the arguments are a window's keys, which are never cast.
        let count = written.iter().filter(|it| matches!(it, Unnamed(FunctionArgExpr::Expr(_))));
        match (name.as_str(), count.count()) {
            ("grouping" | "count", _) => {}
            ("coalesce" | "greatest" | "least", _) => self.want(all, Some(result)),
            // PostgreSQL writes this one in SQL, with a cast.
            ("date_part", 2) if all.len() == 2 && self.type_at(1) == SqlType::Date => {
                self.want([1], Some(SqlType::Timestamp));
            }
            ("nullif", 2) if all.len() == 2 => self.operator("=", &[0, 1]),
            (_, count) if count == written.len() && count <= all.len() => {
                self.function(&name, count);
            }
            _ => self.want(all, None),
        }
    }

    fn of_form(&mut self, form: &ast::Expr, result: SqlType) -> Result<()> {
        use ast::Expr as Form;
        let (all, count) = (0..self.operands.len(), self.operands.len());
        let spelling = spelling_of(form).unwrap_or_default();
        let is_scalar = |it: &Typed| it.sql_type.element().is_none();
        match form {
            Form::Cast { expr, .. } if matches!(unparenthesized(expr), Form::Array(_)) => {
                self.want(all, result.element());
            }
            // A length, a scale or a precision is applied to the result of a plain cast.
            Form::Cast { data_type, .. } => {
                let has_precision = matches!(SqlType::with_precision(data_type), Ok((_, Some(_))));
                if has_precision || result != result.unconstrained() {
                    self.want(all, Some(result));
                }
            }
            Form::Function(_) if spelling == CAST => {}
            Form::Function(call) => self.of_call(call, result),
            Form::BinaryOp { op: ast::BinaryOperator::And | ast::BinaryOperator::Or, .. } => {}
            Form::BinaryOp { op: ast::BinaryOperator::Overlaps, .. } => {
                self.function("overlaps", count);
            }
            Form::BinaryOp { op: ast::BinaryOperator::StringConcat, .. }
                if result.is_text() && self.operands.iter().all(is_scalar) =>
            {
                self.want(all, Some(SqlType::Text));
            }
            Form::BinaryOp { .. } | Form::Like { .. } | Form::ILike { .. } => {
                self.first_with_others(&spelling, 2)?;
            }
            Form::SimilarTo { .. } => self.first_with_others("~", 2)?,
            Form::IsDistinctFrom(..) | Form::IsNotDistinctFrom(..) => {
                self.first_with_others("=", 2)?;
            }
            Form::Between { .. } => self.first_with_others("<=", 3)?,
            Form::InList { list, .. } if count == list.len() + 1 => self.list(),
            Form::InList { list, .. } => self.first_with_others("=", list.len() + 1)?,
            Form::AnyOp { compare_op, .. } | Form::AllOp { compare_op, .. }
                if let [value, array] = self.operands
                    && is_scalar(value)
                    && (!is_scalar(array) || array.sql_type == SqlType::Unknown) =>
            {
                let element = array.sql_type.element().unwrap_or(SqlType::Unknown);
                self.compared_with(&compare_op.to_string(), 0, element);
            }
            Form::AnyOp { .. } | Form::AllOp { .. } | Form::InSubquery { .. } => {
                self.want(all, None);
            }
            Form::UnaryOp { op: ast::UnaryOperator::Not, .. } => {}
            Form::UnaryOp { op, .. } => self.operator(&op.to_string(), &Vec::from_iter(all)),
            Form::Array(_) => self.want(all, result.element()),
            // Its own operand is compared by way of a placeholder, which takes any cast.
            Form::Case { operand, conditions, .. } => {
                let tests = usize::from(operand.is_some()) + conditions.len();
                for at in (1..tests.min(count)).filter(|_| operand.is_some()) {
                    self.compared_with("=", at, self.type_at(0));
                }
                self.want(tests..count, Some(result));
            }
            Form::CompoundFieldAccess { .. } => {
                let subscripts = all.filter(|&at| self.operands[at].sql_type.is_number());
                self.want(Vec::from_iter(subscripts), Some(SqlType::Int4));
            }
            Form::Trim { .. }
            | Form::Substring { .. }
            | Form::Position { .. }
            | Form::Overlay { .. }
            | Form::AtTimeZone { .. } => self.function(&spelling, count),
            _ => {}
        }
        Ok(())
    }
}

impl Binder<'_> {
    fn implicit_casts(&mut self) -> &mut ImplicitCasts {
        &mut self.scope().written_keys.implicit_casts
    }

    fn has_cast_keys(&self) -> bool {
        self.keys_to_match().is_some_and(|keys| !keys.implicit_casts.targets.is_empty())
    }

    /// Binds an operand by means of `bind`, unless its form is being bound again.
    pub(super) fn as_operand(
        &mut self,
        written: &ast::Expr,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        if !self.has_cast_keys() {
            return bind(self);
        }
        let known = &mut self.implicit_casts().known;
        let at = known.iter().position(|(other, _)| other == written);
        if let Some((_, value)) = at.and_then(|at| known.remove(at)) {
            return Ok(value);
        }
        let value = bind(self)?;
        self.implicit_casts().operands.push((written.clone(), value.clone()));
        Ok(value)
    }

    /// Binds a form by means of `bind`, with those of PostgreSQL's casts that may be keys.
    pub(super) fn with_implicit_casts(
        &mut self,
        form: &ast::Expr,
        bind: impl Fn(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        if !self.has_cast_keys() {
            return bind(self);
        }
        let state = self.implicit_casts();
        let outer = (std::mem::take(&mut state.operands), std::mem::take(&mut state.known));
        let bound = bind(self).and_then(|first| {
            let operands = std::mem::take(&mut self.implicit_casts().operands);
            let (written, given): (Vec<_>, Vec<_>) = operands.into_iter().unzip();
            let given = Vec::from_iter(given.into_iter().map(|it| self.refreshed(it)));
            let cast = self.cast_operands(form, &given, first.sql_type)?;
            if cast == given {
                return Ok(first);
            }
            self.implicit_casts().known = written.into_iter().zip(cast).collect();
            bind(self)
        });
        let state = self.implicit_casts();
        (state.operands, state.known) = outer;
        bound
    }

    fn cast_operands(
        &mut self,
        form: &ast::Expr,
        operands: &[Typed],
        result: SqlType,
    ) -> Result<Vec<Typed>> {
        let targets = self.implicit_casts().targets.clone();
        let mut uses = Uses { operands, wanted: vec![Vec::new(); operands.len()] };
        if let Some(called) = &self.scope().written_keys.called {
            for (at, &parameter) in called.parameters.iter().enumerate().take(operands.len()) {
                uses.want([at], Some(parameter).filter(|_| !called.is_query));
            }
        } else {
            uses.of_form(form, result)?;
        }
        let mut cast = operands.to_vec();
        for (operand, wanted) in cast.iter_mut().zip(uses.wanted) {
            if !operand.expr.any_column_refs() {
                continue;
            }
            let own = operand.sql_type.unconstrained();
            let target = |name: &String| {
                let is_named = |it: &&SqlType| **it == it.unconstrained() && spelled(**it) == *name;
                targets.iter().find(is_named).copied().filter(|&it| it != own)
            };
            // `Some(None)` is a use that needs no cast, or none that a key has.
            let mut casts = Vec::from_iter(wanted.iter().map(|it| it.as_ref().map(target)));
            casts.dedup();
            match casts[..] {
                [] | [Some(None)] => {}
                [Some(Some(to))] => {
                    let value = self.cast(operand.clone(), to, Coercion::Explicit)?.expr;
                    *operand = Typed::new(labelled(value, &[text(CAST), text(to.to_string())]), to);
                }
                _ => self.implicit_casts().in_doubt.push(operand.clone()),
            }
        }
        Ok(cast)
    }

    /// PostgreSQL folds casts between `text` and `varchar` into one before it matches keys, so
    /// `upper(v::varchar)` takes the key `v::text`. This fails if one of `exprs`, which still have
    /// their labels, may have such a fold of a value that is more than one of the `keys`.
    pub(super) fn refuse_folded_casts(&mut self, keys: &[Typed], exprs: &[Expr]) -> Result<()> {
        let is_text = |key: &&Typed| matches!(key.sql_type, SqlType::Text | SqlType::Varchar(_));
        let texts = keys.iter().filter(is_text);
        let texts = texts.map(|key| without_labels(&key.expr)).collect::<Result<Vec<_>>>()?;
        let columns = &self.scope().columns;
        let has_type = |part: &Expr, wanted: SqlType| match split_label(part) {
            Some((_, label)) => (label[1].as_literal().and_then(|it| it.try_as_str()?))
                .is_some_and(|name| name.split('(').next() == Some(&wanted.to_string())),
            None => columns.iter().any(|it| {
                part.try_as_col() == Some(&it.column) && it.sql_type.unconstrained() == wanted
            }),
        };
        let is_varchar = |part: &Expr| has_type(part, SqlType::Varchar(None));
        let is_string = |part: &Expr| is_varchar(part) || has_type(part, SqlType::Text);
        let can_fold = |part: &Expr| -> Result<bool> {
            match split_label(part) {
                Some((value, label)) if label[0] == text(CAST) && is_string(part) => {
                    let is_twice = |bare| texts.iter().filter(|&it| *it == bare).count() > 1;
                    Ok(is_string(value) && is_twice(without_labels(value)?))
                }
                _ => Ok(false),
            }
        };
        // Nearly every use of a `varchar` casts it to `text`.
        let check = |user: &Expr| {
            if is_aggregate(user) {
                return Ok(TreeNodeRecursion::Jump);
            }
            user.apply_children(|operand| {
                match can_fold(operand)? && (is_varchar(operand) || can_fold(user)?) {
                    true => Err(refusal("a value", "as one text type and as another").into()),
                    false => Ok(TreeNodeRecursion::Continue),
                }
            })
        };
        Ok(exprs.iter().try_for_each(|expr| expr.apply(check).map(drop))?)
    }

    /// Fails if one of `exprs` is computed from a key for which PostgreSQL may take another.
    pub(super) fn refuse_doubtful_keys(&mut self, keys: &[Typed], exprs: &[Expr]) -> Result<()> {
        let is_leaf = |it: &Expr| is_aggregate(it) || keys.iter().any(|key| key.expr == *it);
        let mut used = nodes::find_all(exprs.iter().filter(|it| !is_leaf(it)), is_leaf);
        used.retain(|it| !is_aggregate(it));
        for call in keys.iter().map(|key| &key.expr).filter(|it| nodes::contains(it, is_inlined)) {
            for other in keys.iter().map(|key| &key.expr).filter(|&it| it != call) {
                if (used.contains(call) || used.contains(other))
                    && without_labels(call)? == without_labels(other)?
                {
                    return Err(refusal("a value", "as a function's call and otherwise"));
                }
            }
        }
        let used = used.iter().map(without_labels).collect::<Result<Vec<_>>>()?;
        for mut operand in std::mem::take(&mut self.implicit_casts().in_doubt) {
            operand.expr = without_labels(&operand.expr)?;
            for key in keys.iter().filter(|key| key.sql_type != operand.sql_type) {
                let bare = without_labels(&key.expr)?;
                if split_label(&key.expr).is_some_and(|(_, label)| label[0] == text(CAST))
                    && nodes::contains(&operand.expr, |part| used.contains(part))
                    && (self.cast(operand.clone(), key.sql_type, Coercion::Implicit))
                        .is_ok_and(|cast| cast.expr == bare)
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
