//! Functions written in SQL. A call is replaced by the function's body, so it costs what the same
//! SQL would cost written out, and workers need know nothing of functions.
//!
//! The body sees its parameters and nothing else of the calling query. A body that is only an
//! expression takes the call's place. Any other is a subquery, correlated through its arguments.
//! If it makes a volatile call that a join would not make anew for each row, it is a
//! [subplan](super::subplans).

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::logical_expr::{Expr, Limit, LogicalPlan, lit};
use understudy_parser::{MAX_TREE_DEPTH, ast, walk};
use understudy_rewrite::inlined_depth::depth_of;
use understudy_rewrite::markers::has_subquery;
use understudy_rewrite::nodes;
use understudy_rewrite::{Apply, Runs, Subplan};
use understudy_values::postgres_names::has_function_named;
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::borrowed::is_borrowed;
use super::calls::is_called_without_parentheses;
use super::casts::{Coercion, can_cast};
use super::catalog::{BuiltInRival, Catalog, Returns, SqlFunction};
use super::from::Source;
use super::postgres_signatures::has_signature;
use super::query::{Output, Rows, refuse, sorted};
use super::resolution::{Overload, choose_overload};
use super::scope::{Clause, Scope};
use super::subquery::is_one_aggregated_row;
use super::volatility::{with_all_effects_kept, with_effects_for_all_rows};
use super::{Binder, Typed};

/// This also stops a function that calls itself, which no substitution could finish.
const MAX_CALL_DEPTH: usize = 16;

/// A function's oid, and a call's arguments.
pub type CallKey = (u64, Vec<Typed>);

/// A call whose function's body is being bound.
pub struct Call {
    pub oid: u64,
    function: String,
    /// Each with its parameter's name, which may be empty.
    arguments: Vec<(String, Typed)>,
    /// See [`SqlFunction::callees`].
    callees: Option<Vec<u64>>,
}

impl Call {
    /// `$n`, counted from zero.
    pub fn argument(&self, index: usize) -> Option<Typed> {
        self.arguments.get(index).map(|(_, value)| value.clone())
    }

    pub fn has_null_argument(&self) -> bool {
        self.arguments.iter().any(|(_, value)| value.is_null())
    }

    /// A parameter by its name, which the function's own may qualify.
    pub fn named(&self, qualifier: Option<&str>, name: &str) -> Option<Typed> {
        let position = self.arguments.iter().position(|(known, _)| known == name)?;
        self.argument(position).filter(|_| qualifier.is_none_or(|it| it == self.function))
    }
}

impl<'a> Binder<'a> {
    /// The user's function that a call means, if it means one.
    pub(super) fn sql_function(
        &mut self,
        name: &ast::ObjectName,
        arguments: &[Typed],
    ) -> Result<Option<SqlFunction<'a>>> {
        // Alone among the keywords, `current_schema` may also be the name in a call.
        if is_keyword(name)
            && (arguments.is_empty() || understudy_parser::name_parts(name) != ["current_schema"])
        {
            return Ok(None);
        }
        let type_of = |argument: &Typed| match argument.sql_type {
            SqlType::Unknown => self.refreshed(argument.clone()).sql_type.unconstrained(),
            known => known.unconstrained(),
        };
        let (parts, types) =
            (understudy_parser::name_parts(name), Vec::from_iter(arguments.iter().map(type_of)));
        let rival = match &parts[..] {
            [bare] if has_signature(bare, &types) => BuiltInRival::ExactMatch,
            _ => rival_by_name(&parts),
        };
        let mut functions = functions_named(self.catalog, &parts, types.len(), rival)?;
        if let Some(callees) = self.calls.last().and_then(|call| call.callees.as_ref()) {
            functions.retain(|function| callees.contains(&function.oid));
        }
        if functions.is_empty() {
            return Ok(None);
        }
        let overloads = Vec::from_iter(functions.iter().map(|function| Overload {
            schema: &function.schema,
            precedes_built_ins: function.precedes_built_ins,
            parameters: function.parameters[..types.len()].iter().map(|it| it.1).collect(),
        }));
        let chosen = choose_overload(&parts.join("."), &overloads, &types)?;
        let Some(chosen) = chosen.map(|at| functions.swap_remove(at)) else { return Ok(None) };
        self.catalog.use_function(&parts, types.len(), &chosen)?;
        self.note_call(name, &chosen.schema);
        Ok(Some(chosen))
    }

    /// Whether one of the user's functions has this call's name and number of arguments.
    fn has_namesake(&self, call: &ast::Function) -> Result<bool> {
        let Ok(written) = super::calls::plain_arguments(call) else { return Ok(false) };
        let name = understudy_parser::name_parts(&call.name);
        Ok(!functions_named(self.catalog, &name, written.len(), rival_by_name(&name))?.is_empty())
    }

    /// For the name of a built-in function that binds its arguments in a way of its own, as an
    /// aggregate does. Gives `None` unless the call is of a user's function.
    pub(super) fn call_of_namesake(&mut self, call: &ast::Function) -> Result<Option<Typed>> {
        if !self.has_namesake(call)? {
            return Ok(None);
        }
        let written = super::calls::plain_arguments(call)?;
        // The built-in function may still accept them, and otherwise will report the error.
        let Ok(arguments) = self.padding_scale(false, |binder| binder.bind_all(written)) else {
            return Ok(None);
        };
        let found = self.sql_function(&call.name, &arguments)?;
        found.map(|found| self.call_sql_function(&found, &arguments)).transpose()
    }

    /// Fails if the function's body is wrong, or does not give what the function declares.
    pub fn check_function(&mut self, function: &SqlFunction<'a>) -> Result<()> {
        let nulls = function.parameters.iter().map(|&(_, sql_type)| Typed::null(sql_type));
        self.rows_of_call(function, nulls.collect()).map(drop)
    }

    pub(super) fn call_sql_function(
        &mut self,
        function: &SqlFunction<'a>,
        arguments: &[Typed],
    ) -> Result<Typed> {
        let (Returns::Value(result), clause) = (&function.returns, self.scope().clause) else {
            return Err(SqlError::unsupported("a function that returns rows, outside FROM"));
        };
        // These must mean the same for ever, and a function can be replaced.
        refuse(&[(
            clause == Clause::SingleRow && self.literal_notes.is_some(),
            "a function written in SQL in a default, a check or an index",
        )])?;
        let mut arguments = self.arguments_for(function, arguments)?;
        let given = arguments.clone();
        let only_expression = only_expression(function, &[])?;
        if only_expression.is_some() {
            arguments = self.each_repeated(arguments);
        }
        let any_is_null = any_is_null(&arguments);
        let value = match only_expression {
            Some(expr) => {
                let (scope, bind) = (self.scope_for_body(), |binder: &mut Self| binder.bind(expr));
                let (mut value, scope) = self.in_body(function, arguments.clone(), |binder| {
                    binder.within(scope, Clause::SingleRow, bind)
                })?;
                self.note_called(function, Some(scope));
                value = self.as_declared(function, value, *result)?;
                // An aggregate makes the query one of groups, even if the body ignores it.
                let is_aggregate = |part: &Expr| matches!(part, Expr::AggregateFunction(_));
                for (given, passed) in given.into_iter().zip(&arguments) {
                    if nodes::contains(&given.expr, is_aggregate)
                        && !nodes::contains(&value.expr, |part| *part == passed.expr)
                    {
                        let either_way = vec![(given.expr.is_null(), value.expr.clone())];
                        value.expr = nodes::case(either_way, value.expr);
                    }
                }
                value
            }
            None => {
                refuse(&[(clause == Clause::SingleRow, "a subquery here")])?;
                self.note_called(function, None);
                self.call_as_subquery(function, arguments)?
            }
        };
        let null = lit(value.sql_type.null());
        let if_strict = function.is_strict.then_some((any_is_null, null));
        Ok(Typed::new(nodes::case(Vec::from_iter(if_strict), value.expr), value.sql_type))
    }

    fn call_as_subquery(
        &mut self,
        function: &SqlFunction<'a>,
        arguments: Vec<Typed>,
    ) -> Result<Typed> {
        let key = (function.oid, arguments.clone());
        let is_from = self.scope().clause == Clause::Plain("FROM");
        if let Some((_, value)) = self.scope().calls.iter().find(|(known, _)| *known == key) {
            return Ok(value.clone());
        }
        let arguments = arguments.into_iter().map(|argument| self.seen_from_within(argument));
        let arguments: Vec<Typed> = arguments.collect::<Result<_>>()?;
        let references = references_of(&arguments);
        let Rows { plan, columns } = self.rows_of_call(function, arguments)?;
        self.note_body(function, &plan, &columns, is_from)?;
        let mut body = Rows { plan: first_row(plan), columns };
        let value = if body.is_volatile() {
            if self.can_join_call(&mut body)? {
                return Ok(self.values_of_only_row(body)?.remove(0));
            }
            let Rows { plan, columns } = self.projected(body)?;
            let passed = Vec::from_iter(references.into_iter().map(|it| (it.clone(), it)));
            Typed::new(self.subplan(plan, Runs::EachCall, &passed)?, columns[0].value.sql_type)
        } else {
            self.values_of_only_row(body)?.remove(0)
        };
        if self.scope().subqueries.is_some() {
            self.scope().calls.push((key, value.clone()));
        }
        Ok(value)
    }

    /// A call in `FROM` of a function that returns rows.
    pub(super) fn sql_table_function(
        &mut self,
        function: &SqlFunction<'a>,
        arguments: &[Typed],
        alias: Option<&ast::TableAlias>,
    ) -> Result<Source> {
        let arguments = self.arguments_for(function, arguments)?;
        let if_strict = function.is_strict.then(|| !any_is_null(&arguments));
        let arguments = arguments.into_iter().map(|argument| self.seen_from_within(argument));
        let arguments: Vec<Typed> = arguments.collect::<Result<_>>()?;
        let references = references_of(&arguments);
        let mut rows = self.rows_of_call(function, arguments)?;
        self.note_body(function, &rows.plan, &rows.columns, true)?;
        if rows.is_volatile() && !references.is_empty() {
            rows = self.projected(rows)?;
            let call =
                Subplan::call(with_all_effects_kept(rows.plan)?, Runs::EachCall, &references)?;
            let called = nodes::filter(nodes::one_row(), Vec::from_iter(if_strict.clone()))?;
            rows.plan = Apply::over(called, call, false)?;
        } else if rows.is_volatile() {
            rows = self.projected(rows)?;
            rows.plan = with_effects_for_all_rows(rows.plan)?;
            if nodes::plan_contains(&rows.plan, understudy_functions::has_effect) {
                // A sort takes in all its rows, so the call is completed even under a limit.
                let (numbered, place) = self.numbered(rows.plan, Vec::new(), Vec::new())?;
                rows.plan = sorted(numbered, vec![Expr::Column(place).sort(true, false)])?;
            }
        }
        let Rows { plan, mut columns } = rows;
        for unnamed in columns.iter_mut().filter(|column| column.name.is_empty()) {
            unnamed.name =
                alias.map_or(function.name.clone(), |it| understudy_values::identifier(&it.name));
        }
        let plan = nodes::filter(plan, Vec::from_iter(if_strict))?;
        self.derived(Rows { plan, columns }, Some(&function.name))
    }

    /// A call in `FROM` that refers to no row is over before its query gives the first.
    fn note_body(
        &self,
        function: &SqlFunction,
        plan: &LogicalPlan,
        columns: &[Output],
        is_in_from: bool,
    ) -> Result<()> {
        let results = columns.iter().enumerate();
        let results = results.map(|(at, it)| it.value.expr.clone().alias(at.to_string()));
        let body = nodes::project(plan.clone(), results.collect())?;
        if is_in_from
            && !nodes::plan_contains(&body, |it| matches!(it, Expr::OuterReferenceColumn(..)))
        {
            return Ok(());
        }
        self.catalog.use_body(function.oid, &body)
    }

    fn arguments_for(&mut self, function: &SqlFunction, given: &[Typed]) -> Result<Vec<Typed>> {
        let pairs = given.iter().zip(&function.parameters).map(|(given, it)| (given, it.1));
        let arguments = pairs.map(|(given, wanted)| self.coerce(given.clone(), wanted));
        let mut arguments = arguments.collect::<Result<Vec<_>>>()?;
        let omitted = &function.parameters[given.len()..];
        for (default, it) in
            function.defaults[function.defaults.len() - omitted.len()..].iter().zip(omitted)
        {
            // A default is no part of the text whose literals are noted, and sees none of its
            // names.
            let (notes, scopes) = (self.literal_notes.take(), std::mem::take(&mut self.scopes));
            let value =
                self.within(Scope::default(), Clause::SingleRow, |binder| binder.bind(default));
            (self.literal_notes, self.scopes) = (notes, scopes);
            arguments.push(self.cast(value?.0, it.1, Coercion::Assignment)?);
        }
        Ok(arguments)
    }

    /// An argument as a subquery must name it.
    fn seen_from_within(&self, argument: Typed) -> Result<Typed> {
        let needs_plan = |part: &Expr| {
            part.is_volatile_node()
                || matches!(
                    part,
                    Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_)
                )
        };
        refuse(&[(
            has_subquery(&argument.expr) || nodes::contains(&argument.expr, needs_plan),
            "an aggregate, subquery or volatile value as an argument of a function that queries",
        )])?;
        let outward = |part: &Expr| {
            let Expr::Column(column) = part else { return Ok(None) };
            let mut known = self.scopes.iter().flat_map(|scope| &scope.columns);
            let known = known.find(|known| known.column == *column);
            let known = known.ok_or_else(|| SqlError::internal("an argument's column is lost"))?;
            let field = Arc::new(Field::new("", known.sql_type.arrow(), true));
            Ok(Some(Expr::OuterReferenceColumn(field, column.clone())))
        };
        Ok(Typed::new(nodes::replace(argument.expr, outward)?, argument.sql_type))
    }

    /// The body's rows, with the names and types that the function declares.
    fn rows_of_call(&mut self, function: &SqlFunction<'a>, arguments: Vec<Typed>) -> Result<Rows> {
        let bind = |binder: &mut Self| binder.rows_of_query(&function.body, &[]);
        let Rows { plan, columns } = self.in_body(function, arguments, bind)?;
        let declared = match &function.returns {
            Returns::Value(sql_type) => &[(String::new(), *sql_type)],
            Returns::Rows(columns) => &columns[..],
        };
        if columns.len() != declared.len() {
            return Err(mismatch(function));
        }
        let output = |(given, (name, sql_type)): (Output, &(String, SqlType))| {
            let value = self.as_declared(function, given.value, *sql_type)?;
            Ok(Output { name: name.clone(), value, declared: true, precision: None })
        };
        let columns = columns.into_iter().zip(declared).map(output).collect::<Result<_>>()?;
        Ok(Rows { plan, columns })
    }

    fn as_declared(&mut self, function: &SqlFunction, value: Typed, to: SqlType) -> Result<Typed> {
        match can_cast(value.sql_type, to, Coercion::Assignment) {
            true => self.cast(value, to, Coercion::Assignment),
            false => Err(mismatch(function)),
        }
    }

    /// Calls `bind` with the caller's names hidden, and the arguments in their place.
    fn in_body<T>(
        &mut self,
        function: &SqlFunction<'a>,
        arguments: Vec<Typed>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        refuse(&[(self.calls.len() >= MAX_CALL_DEPTH, "a function that calls itself")])?;
        // The parser saw only a call, and each call puts its arguments deeper by a whole body.
        for argument in &arguments {
            if depth_of(&argument.expr)? > MAX_TREE_DEPTH {
                return Err(understudy_values::error::too_deep());
            }
        }
        let names = function.parameters.iter().map(|(name, _)| name.clone());
        let arguments = names.zip(arguments).collect();
        self.calls.push(Call {
            oid: function.oid,
            function: function.name.clone(),
            arguments,
            callees: function.callees.clone(),
        });
        let catalog = std::mem::replace(&mut self.catalog, function.catalog);
        let literal_context = std::mem::replace(&mut self.literal_context, self.context);
        let (scopes, tables) =
            (std::mem::take(&mut self.scopes), std::mem::take(&mut self.common_tables));
        // The notes are about one text, which is a body only if its function has no oid yet.
        let notes = self.literal_notes.take_if(|_| function.oid != 0);
        let list = std::mem::replace(&mut self.outermost_list, Clause::Results);
        // An error's position would be taken for one in the calling statement.
        let bound = bind(self).map_err(|error| SqlError { position: None, ..error });
        (self.scopes, self.common_tables) = (scopes, tables);
        self.literal_notes = notes.or(self.literal_notes.take());
        (self.catalog, self.literal_context, self.outermost_list) =
            (catalog, literal_context, list);
        self.calls.pop();
        bound
    }
}

fn functions_named<'c>(
    catalog: &'c dyn Catalog,
    name: &[String],
    arguments: usize,
    rival: BuiltInRival,
) -> Result<Vec<SqlFunction<'c>>> {
    match name {
        [schema, _] if schema == "pg_catalog" => Ok(Vec::new()),
        [bare] if is_syntax(bare) => Ok(Vec::new()),
        _ => catalog.sql_functions(name, arguments, rival),
    }
}

fn rival_by_name(name: &[String]) -> BuiltInRival {
    match name {
        [bare] if is_built_in(bare) && !is_borrowed(bare) => BuiltInRival::SameName,
        _ => BuiltInRival::None,
    }
}

/// These only look like calls.
fn is_syntax(name: &str) -> bool {
    matches!(name, "coalesce" | "nullif" | "greatest" | "least" | "grouping")
}

/// The parser gives these the form of a call. Only in quotes could one name a user's function.
fn is_keyword(name: &ast::ObjectName) -> bool {
    let [ast::ObjectNamePart::Identifier(bare)] = &name.0[..] else { return false };
    let word = understudy_values::identifier(bare);
    bare.quote_style.is_none() && (word == "row" || is_called_without_parentheses(&word))
}

/// Whether a call of this bare name can mean a function that no user has made.
pub fn is_built_in(name: &str) -> bool {
    is_syntax(name)
        || has_function_named(name)
        || super::aggregates::is_aggregate(name)
        || is_borrowed(name)
        || SqlType::from_name(name).is_ok()
}

/// For a default, a check or an index. Those call only built-in functions, and must go on doing so
/// whatever functions are made later.
pub fn with_built_ins_qualified(mut expr: ast::Expr) -> ast::Expr {
    let _ = walk::visit_expressions_mut(&mut expr, |part| {
        if let ast::Expr::Function(call) = part
            && let [bare] = &understudy_parser::name_parts(&call.name)[..]
            && is_built_in(bare)
        {
            call.name.0.insert(0, ast::ObjectNamePart::Identifier("pg_catalog".into()));
        }
        ControlFlow::<()>::Continue(())
    });
    expr
}

/// A call is made anew for each row that its arguments refer to, even if the body ignores them.
fn references_of(arguments: &[Typed]) -> Vec<Expr> {
    let is_reference = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(..));
    nodes::find_all(arguments.iter().map(|argument| &argument.expr), is_reference)
}

fn any_is_null(arguments: &[Typed]) -> Expr {
    nodes::any(arguments.iter().map(|argument| argument.expr.clone().is_null()).collect())
}

fn mismatch(function: &SqlFunction) -> SqlError {
    SqlState::new("42P13").error(format!("return type mismatch in function {}", function.name))
}

fn first_row(plan: LogicalPlan) -> LogicalPlan {
    if is_one_aggregated_row(&plan) {
        return plan;
    }
    LogicalPlan::Limit(Limit { skip: None, fetch: Some(Box::new(lit(1i64))), input: plan.into() })
}

/// The expression, if the body is `SELECT expression` and computes it from nothing but parameters
/// and functions of which the same is true. `callers` are the oids of those that lead to it.
fn only_expression<'f>(
    function: &'f SqlFunction,
    callers: &[u64],
) -> Result<Option<&'f ast::Expr>> {
    understudy_values::checkpoint()?;
    let ast::SetExpr::Select(select) = &*function.body.body else { return Ok(None) };
    let [item] = &select.projection[..] else { return Ok(None) };
    let (ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. }) = item
    else {
        return Ok(None);
    };
    // A query has many clauses, and printing it shows whether it has any of them.
    let is_bare = function.body.to_string().len() == "SELECT ".len() + item.to_string().len();
    if !is_bare || callers.len() >= MAX_CALL_DEPTH {
        return Ok(None);
    }
    let callers = [callers, &[function.oid]].concat();
    let needs_plan = |part: &ast::Expr| -> Result<bool> {
        let call = match part {
            ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } => {
                return Ok(true);
            }
            ast::Expr::Function(call) => call,
            _ => return Ok(false),
        };
        let name = super::calls::function_name(&call.name);
        if super::aggregates::is_aggregate(&name) || call.over.is_some() {
            return Ok(true);
        }
        match &call.args {
            ast::FunctionArguments::Subquery(_) => Ok(true),
            // The arguments have no types yet, so the call may be of any function of its name.
            ast::FunctionArguments::List(list) => {
                let parts = understudy_parser::name_parts(&call.name);
                let rival = rival_by_name(&parts);
                let called = functions_named(function.catalog, &parts, list.args.len(), rival)?;
                for called in called.iter().filter(|it| !callers.contains(&it.oid)) {
                    if only_expression(called, &callers)?.is_none() {
                        return Ok(true);
                    }
                }
                Ok(called.is_empty() && !is_built_in(&name))
            }
            _ => Ok(!is_built_in(&name)),
        }
    };
    let search = |part: &ast::Expr| match needs_plan(part) {
        Ok(false) => ControlFlow::Continue(()),
        found => ControlFlow::Break(found),
    };
    match walk::visit_expressions(expr, search) {
        ControlFlow::Continue(()) => Ok(Some(expr)),
        ControlFlow::Break(found) => found.map(|_| None),
    }
}
