//! Function calls: sorting out which kind of function a name means, and the calls that are spelled
//! with keywords.

use datafusion::logical_expr::lit;
use understudy_functions as functions;
use understudy_parser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};
use understudy_rewrite::nodes::text;
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::borrowed::{is_borrowed, null_treatment};
use super::overloads::no_function;
use super::{Binder, Typed};

/// Functions that are called without parentheses.
const BARE: [&str; 6] =
    ["current_schema", "current_role", "current_catalog", "current_user", "session_user", "user"];

/// The grammar reads these itself, so PostgreSQL's catalog has no functions for them.
const SPELLED_LIKE_CALLS: [&str; 7] =
    ["row", "rollup", "cube", "current_time", "xmlconcat", "xmlforest", "treat"];

pub fn is_called_without_parentheses(name: &str) -> bool {
    const CLOCKS: [&str; 5] =
        ["current_date", "current_time", "current_timestamp", "localtime", "localtimestamp"];
    BARE.contains(&name) || CLOCKS.contains(&name)
}

/// Whether a bare word is a keyword that stands for a value, whatever columns there are.
pub fn is_value_keyword(word: &ast::Ident) -> bool {
    let name = understudy_values::identifier(word);
    word.quote_style.is_none() && (name == "default" || BARE.contains(&name.as_str()))
}

pub fn unnamed(argument: &FunctionArg) -> Result<&ast::Expr> {
    match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr),
        other => Err(SqlError::unsupported(format!("the argument {other}"))),
    }
}

/// The arguments of a call that is no aggregate, and so may have none of an aggregate's clauses.
fn plain_call(function: &ast::Function) -> Result<&[FunctionArg]> {
    match &function.args {
        FunctionArguments::None => Ok(&[]),
        FunctionArguments::List(list)
            if list.duplicate_treatment.is_none()
                && list.clauses.is_empty()
                && function.null_treatment.is_none()
                && function.filter.is_none()
                && function.over.is_none()
                && function.within_group.is_empty() =>
        {
            Ok(&list.args)
        }
        _ => Err(SqlState::WRONG_OBJECT_TYPE
            .error(format!("{} is not an aggregate or window function", function.name))),
    }
}

pub fn plain_arguments(function: &ast::Function) -> Result<Vec<&ast::Expr>> {
    plain_call(function)?.iter().map(unnamed).collect()
}

/// The name without its schema, if that is the system's.
pub fn function_name(name: &ast::ObjectName) -> String {
    understudy_parser::name_parts(name).join(".").trim_start_matches("pg_catalog.").to_owned()
}

fn binds_own_arguments(name: &str) -> bool {
    super::aggregates::is_aggregate(name)
        || super::windows::is_window_function(name)
        || super::json::takes_records(name)
        || matches!(name, "make_interval" | "normalize" | "nextval" | "currval" | "setval")
}

impl Binder<'_> {
    pub(super) fn bare_name(&mut self, name: &ast::Ident) -> Result<Typed> {
        let word = understudy_values::identifier(name);
        match name.quote_style {
            None if BARE.contains(&word.as_str()) => self.scalar_call(&word, Vec::new()),
            None if word == "default" => {
                Err(SqlError::syntax("DEFAULT is not allowed in this context"))
            }
            _ => match self.column(std::slice::from_ref(name)) {
                Err(error) if error.state == SqlState::UNDEFINED_COLUMN => {
                    self.aliased_result(&word)?.ok_or(error)
                }
                column => column,
            },
        }
    }

    pub(super) fn function(&mut self, function: &ast::Function) -> Result<Typed> {
        let name = function.name.0.iter().filter_map(|part| part.as_ident());
        self.any_call(function).map_err(|error| error.written_as(name))
    }

    fn any_call(&mut self, function: &ast::Function) -> Result<Typed> {
        let name = function_name(&function.name);
        if function.parameters != FunctionArguments::None {
            return Err(SqlError::unsupported(format!("the call {function}")));
        } else if let Some(treatment) = null_treatment(function)
            && !matches!(&*name, "first_value" | "last_value" | "nth_value" | "lag" | "lead")
        {
            return Err(SqlError::unsupported(format!("{name} with {treatment}")));
        }
        if binds_own_arguments(&name)
            && let Some(result) = self.call_of_namesake(function)?
        {
            return Ok(result);
        }
        // Their arguments or clauses would be refused first, and for the wrong reason.
        if matches!(name.as_str(), "normalize" | "xmlagg" | "range_agg" | "range_intersect_agg") {
            return Err(SqlError::unsupported(format!("the function {name}")));
        }
        if let ("array", FunctionArguments::Subquery(query)) = (name.as_str(), &function.args) {
            return self.array_subquery(query);
        }
        if super::aggregates::is_aggregate(&name) || super::windows::is_window_function(&name) {
            return self.aggregate_or_window(&name, function);
        }
        if let ("make_interval", FunctionArguments::List(list)) = (name.as_str(), &function.args) {
            return self.make_interval(&list.args);
        }
        if matches!(name.as_str(), "nextval" | "currval" | "setval") {
            return self.sequence_call(&name, &plain_arguments(function)?);
        }
        if super::json::takes_records(&name) {
            let (arguments, _) = self.json_arguments(plain_call(function)?)?;
            return self.scalar_call(&name, arguments);
        }
        let keeps_scale =
            matches!(name.as_str(), "coalesce" | "nullif" | "greatest" | "least" | "abs");
        let arguments = self.padding_scale(self.may_pad_scale && keeps_scale, |binder| {
            binder.bind_all(plain_arguments(function)?)
        })?;
        if let Some(found) = self.sql_function(&function.name, &arguments)? {
            return self.call_sql_function(&found, &arguments);
        } else if is_borrowed(&name) {
            return self.borrowed_call(&name, &arguments);
        }
        // The binder's own functions, such as `add` and `key`, are not for statements to call.
        if !functions::overloads(&name).is_empty()
            && !understudy_values::postgres_names::has_function_named(&name)
        {
            return Err(no_function(&name, &arguments));
        }
        self.scalar_call(&name, arguments)
    }

    pub(super) fn scalar_call(&mut self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        // A form that cannot convert an argument is, to the caller, a function that does not take
        // it.
        let reworded = |error: SqlError| match error.state {
            SqlState::DATATYPE_MISMATCH
                if understudy_values::postgres_names::has_function_named(name) =>
            {
                no_function(name, &arguments)
            }
            _ => error,
        };
        if let Some(result) = self.special_form(name, &arguments).map_err(reworded)? {
            return Ok(result);
        }
        if let Some(result) = self.arithmetic(name, &arguments)? {
            return Ok(result);
        }
        if let Some(result) = self.overloaded(name, &arguments)? {
            return Ok(result);
        }
        if let ([value], Ok(sql_type)) = (arguments.as_slice(), SqlType::from_name(name)) {
            return self.cast(value.clone(), sql_type, super::Coercion::Explicit);
        }
        self.foreign_call(name, &arguments)?.ok_or_else(|| {
            match SPELLED_LIKE_CALLS.contains(&name) || name.starts_with("information_schema._pg_")
            {
                true => SqlError::unsupported(format!("{} here", name.to_ascii_uppercase())),
                false => no_function(name, &arguments),
            }
        })
    }

    /// The catalog takes a sequence's name as text, which spares it listing every relation to make
    /// a `regclass`.
    fn sequence_call(&mut self, name: &str, written: &[&ast::Expr]) -> Result<Typed> {
        let mut written = written.to_vec();
        if let Some(first) = written.first_mut()
            && let ast::Expr::Cast { expr, data_type: ast::DataType::Regclass, .. } = *first
        {
            *first = expr;
        }
        let mut arguments = self.bind_all(written)?;
        if let Some(first) = arguments.first_mut() {
            self.note_literal(first, SqlType::RegClass);
            *first = self.cast(first.clone(), SqlType::Text, super::Coercion::Explicit)?;
        }
        self.scalar_call(name, arguments)
    }

    /// The only function whose arguments are usually named.
    fn make_interval(&mut self, given: &[FunctionArg]) -> Result<Typed> {
        const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let mut arguments = vec![Typed::new(lit(0), SqlType::Int4); NAMES.len()];
        for (position, argument) in given.iter().enumerate() {
            let (position, expr) = match argument {
                FunctionArg::Named { name, arg: FunctionArgExpr::Expr(expr), .. }
                | FunctionArg::ExprNamed {
                    name: ast::Expr::Identifier(name),
                    arg: FunctionArgExpr::Expr(expr),
                    ..
                } => (
                    NAMES
                        .iter()
                        .position(|known| *known == understudy_values::identifier(name))
                        .unwrap_or(NAMES.len()),
                    expr,
                ),
                other => (position, unnamed(other)?),
            };
            *arguments.get_mut(position).ok_or_else(|| no_function("make_interval", &[]))? =
                self.bind(expr)?;
        }
        self.call("make_interval", &arguments)
    }

    /// `EXTRACT (.. FROM ..)`, `TRIM (BOTH ..)` and their like; anything else is not supported.
    pub(super) fn keyword_call(&mut self, expr: &ast::Expr) -> Result<Typed> {
        use ast::Expr as Form;
        let (name, operands): (&str, Vec<Option<&ast::Expr>>) = match expr {
            Form::Extract { field, expr, .. } => {
                let field = Typed::new(text(field.to_string().trim_matches('\'')), SqlType::Text);
                let source = self.bind(expr)?;
                return self.scalar_call("extract", vec![field, source]);
            }
            Form::CompoundFieldAccess { root, access_chain } => {
                return self.subscript(root, access_chain);
            }
            Form::Substring { expr, substring_from: None, substring_for: Some(count), .. } => {
                let arguments =
                    [self.bind(expr)?, Typed::new(lit(1), SqlType::Int4), self.bind(count)?];
                return self.call("substring", &arguments);
            }
            Form::Substring { expr, substring_from, substring_for, .. } => {
                ("substring", vec![Some(expr), substring_from.as_deref(), substring_for.as_deref()])
            }
            Form::Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(ast::TrimWhereField::Leading) => "ltrim",
                    Some(ast::TrimWhereField::Trailing) => "rtrim",
                    _ => "btrim",
                };
                (
                    name,
                    [Some(&**expr), trim_what.as_deref()]
                        .into_iter()
                        .chain(trim_characters.iter().flatten().map(Some))
                        .collect(),
                )
            }
            Form::Overlay { expr, overlay_what, overlay_from, overlay_for } => (
                "overlay",
                vec![Some(expr), Some(overlay_what), Some(overlay_from), overlay_for.as_deref()],
            ),
            Form::Position { expr, r#in } => ("position", vec![Some(r#in), Some(expr)]),
            Form::AtTimeZone { timestamp, time_zone } => {
                ("timezone", vec![Some(time_zone), Some(timestamp)])
            }
            Form::Tuple(_) => return Err(SqlError::unsupported("a row as a value")),
            other => return Err(SqlError::unsupported(format!("the expression {other}"))),
        };
        let arguments =
            self.padding_scale(false, |binder| binder.bind_all(operands.into_iter().flatten()))?;
        self.scalar_call(name, arguments)
    }
}
