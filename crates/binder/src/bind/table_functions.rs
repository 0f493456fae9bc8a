//! Functions that return sets, in `FROM` and in the select list. Each is an array that is then
//! unnested, except a [series](super::series) that can stream.

use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use understudy_functions as functions;
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, named, text};
use understudy_values::{Result, SqlError, SqlType};

use super::casts::Coercion;
use super::from::Source;
use super::overloads::no_function;
use super::query::{Output, Rows};
use super::scope::{Clause, Scope};
use super::{Binder, Returns, SqlFunction, Typed};

/// An array, and the type of its elements as they are held and as they are to be given.
struct Set {
    array: Expr,
    held: SqlType,
    given: SqlType,
}

impl Binder<'_> {
    /// The arrays of a set-returning function, to be unnested side by side; none if it is not one.
    fn sets(&mut self, name: &str, arguments: &[Typed]) -> Result<Vec<Set>> {
        let of_array = |array: Typed| {
            let element = array.sql_type.element().ok_or_else(|| no_function(name, arguments))?;
            Ok(Set { array: array.expr, held: element, given: element })
        };
        match (name, arguments) {
            ("unnest", [_, ..]) => {
                arguments.iter().map(|array| of_array(self.refreshed(array.clone()))).collect()
            }
            ("regexp_split_to_table" | "string_to_table", _) => Ok(vec![of_array(
                self.scalar_call(&name.replace("table", "array"), arguments.to_vec())?,
            )?]),
            ("regexp_matches", [_, _] | [_, _, _]) => {
                let mut arguments = arguments.to_vec();
                arguments.resize(3, Typed::new(text(""), SqlType::Text));
                let array = self.call("regexp_matches ", &arguments)?.expr;
                Ok(vec![Set { array, held: SqlType::Text, given: SqlType::TEXT_ARRAY }])
            }
            ("aclexplode", [_]) => ["grantors", "grantees", "privileges", "grantables"]
                .into_iter()
                .map(|part| {
                    let column = self.foreign_call(&format!("acl_{part}"), arguments)?;
                    of_array(column.ok_or_else(|| no_function(name, arguments))?)
                })
                .collect(),
            ("pg_options_to_table", [_]) => ["option_names ", "option_values "]
                .into_iter()
                .map(|part| of_array(self.call(part, arguments)?))
                .collect(),
            // No table is partitioned, so it has no rows.
            ("pg_partition_tree", [table]) => {
                use SqlType::{Bool, Int4, Oid, RegClass};
                self.coerce(table.clone(), RegClass)?;
                let empty = |(held, given): (SqlType, SqlType)| Set {
                    array: lit(held.array().null()),
                    held,
                    given,
                };
                Ok([(Oid, RegClass), (Oid, RegClass), (Bool, Bool), (Int4, Int4)].map(empty).into())
            }
            (_, [json]) if super::json::columns_made(name).is_some() => {
                let json = [self.coerce(json.clone(), super::json::type_in(name))?];
                let value = if name.ends_with("text") { SqlType::Text } else { json[0].sql_type };
                let parts = match name.split('_').nth(1) {
                    Some("each") if value == SqlType::Text => {
                        vec![("json_names", SqlType::Text), ("json_values_text", value)]
                    }
                    Some("each") => vec![("json_names", SqlType::Text), ("json_values", value)],
                    Some("object") => vec![("json_names", SqlType::Text)],
                    _ => vec![(name, value)],
                };
                let set = |(part, held)| {
                    Ok(Set {
                        array: self.call(&format!("{part} "), &json)?.expr,
                        held,
                        given: held,
                    })
                };
                parts.into_iter().map(set).collect()
            }
            ("generate_series", [_, _] | [_, _, _]) => {
                let (function, held, given, bounds) = self.series(arguments)?;
                Ok(vec![Set { array: functions::named(function).unfolded(bounds), held, given }])
            }
            ("generate_subscripts", [array, dimension]) => {
                let bounds = ["array_lower", "array_upper"]
                    .map(|bound| self.scalar_call(bound, vec![array.clone(), dimension.clone()]));
                self.sets("generate_series", &bounds.into_iter().collect::<Result<Vec<_>>>()?)
            }
            ("generate_series" | "unnest" | "regexp_matches", _) => {
                Err(no_function(name, arguments))
            }
            _ => Ok(Vec::new()),
        }
    }

    /// The function that makes the series, its element types as in [`Set`], and its arguments.
    fn series(
        &mut self,
        arguments: &[Typed],
    ) -> Result<(&'static str, SqlType, SqlType, Vec<Expr>)> {
        use SqlType::{Date, Int2, Int4, Int8, Interval, Numeric, Timestamp, TimestampTz};
        let is_temporal = arguments
            .iter()
            .any(|bound| matches!(bound.sql_type, Date | Timestamp | TimestampTz | Interval));
        let alike: Vec<&Typed> = arguments.iter().take(if is_temporal { 2 } else { 3 }).collect();
        let common = self
            .common_type(&alike, "generate_series")
            .map_err(|_| no_function("generate_series", arguments))?;
        let (function, held, given) = match (common.unconstrained(), arguments.len()) {
            (Timestamp, 3) => ("time_series", Timestamp, Timestamp),
            (Date | TimestampTz | SqlType::Text, 3) if is_temporal => {
                ("time_series", TimestampTz, TimestampTz)
            }
            _ if is_temporal => return Err(no_function("generate_series", arguments)),
            (Int2 | Int4, _) => ("integer_series", Int8, Int4),
            (Int8, _) => ("integer_series", Int8, Int8),
            (Numeric, _) => ("numeric_series", Numeric, Numeric),
            _ => return Err(no_function("generate_series", arguments)),
        };
        let step = arguments.get(2).cloned().unwrap_or(Typed::new(lit(1), Int4));
        let mut bounds = Vec::new();
        for bound in &arguments[..2] {
            let bound = self.coerce(bound.clone(), given)?;
            bounds.push(self.coerce(bound, held)?.expr);
        }
        let step = self.coerce(step, if is_temporal { Interval } else { given })?;
        bounds.push(if is_temporal { step.expr } else { self.coerce(step, held)?.expr });
        bounds
            .extend(is_temporal.then(|| if held == Timestamp { text("UTC") } else { self.zone() }));
        Ok((function, held, given, bounds))
    }

    pub(super) fn table_function(
        &mut self,
        written_name: &ast::ObjectName,
        arguments: &[&ast::Expr],
        with_ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Source> {
        if understudy_parser::name_parts(written_name) == ["understudy", "changes"] {
            super::query::refuse(&[(with_ordinality, "WITH ORDINALITY here")])?;
            return self.changes(arguments);
        }
        let bind = |binder: &mut Self| binder.bind_all(arguments.iter().copied());
        let (mut arguments, _) =
            self.within(Scope::default(), Clause::Plain("functions in FROM"), bind)?;
        self.compute_each_once(&mut arguments);
        let name = &understudy_parser::name_parts(written_name);
        let function = name.last().map_or("", String::as_str);
        let written = self.sql_function(written_name, &arguments)?;
        let is_built_in =
            written.is_none() && name.iter().nth_back(1).is_none_or(|it| it == "pg_catalog");
        if is_built_in && super::json::makes_records(function) {
            super::query::refuse(&[(with_ordinality, "WITH ORDINALITY here")])?;
            return self.json_records(
                function,
                &arguments,
                alias.map_or(&[], |alias| &alias.columns),
            );
        }
        if let Some(found @ SqlFunction { returns: Returns::Rows(_), .. }) = &written {
            super::query::refuse(&[(with_ordinality, "WITH ORDINALITY here")])?;
            return self.sql_table_function(found, &arguments, alias);
        }
        let sets = if is_built_in { self.sets(function, &arguments)? } else { Vec::new() };
        // A parameter has no value while its statement is only being described, and null serves for
        // that.
        let constant = |argument: &Typed| match &argument.expr {
            Expr::Placeholder(_) => Some((argument.sql_type.null(), argument.sql_type)),
            other => Some((other.as_literal()?.clone(), argument.sql_type)),
        };
        let constants: Option<Vec<_>> = arguments.iter().map(constant).collect();
        if let (true, Some(constants)) = (sets.is_empty(), constants)
            && let Some(relation) = self.catalog.session().table_function(name, &constants)?
        {
            super::query::refuse(&[(with_ordinality, "WITH ORDINALITY here")])?;
            self.momentary = true;
            arguments.into_iter().try_for_each(|argument| self.known(argument).map(drop))?;
            return self.relation(relation, function);
        }
        let (plan, values) = match sets.len() {
            0 => {
                let (mut value, _) = self.within(
                    Scope::default(),
                    Clause::Plain("FROM"),
                    |binder| match &written {
                        Some(found) => binder.call_sql_function(found, &arguments),
                        None => binder
                            .scalar_call(&name.join(".").replace("pg_catalog.", ""), arguments),
                    },
                )?;
                let plan =
                    self.join_subqueries(nodes::one_row(), std::slice::from_mut(&mut value.expr))?;
                (
                    plan,
                    [value]
                        .into_iter()
                        .chain(with_ordinality.then(|| Typed::new(lit(1i64), SqlType::Int8)))
                        .collect(),
                )
            }
            _ => self.unnested(sets, with_ordinality)?,
        };
        // A function of one column lends it the table's alias.
        let count = values.len() - usize::from(with_ordinality);
        let column = alias.filter(|_| count == 1).map_or_else(
            || function.to_owned(),
            |alias| understudy_values::identifier(&alias.name),
        );
        let names = std::iter::repeat_n(column, count).chain(["ordinality".to_owned()]);
        let columns = names
            .zip(values)
            .map(|(name, value)| Output { name, value, declared: false, precision: None })
            .collect();
        let (plan, mut scope) = self.derived(Rows { plan, columns }, Some(function))?;
        let own_names =
            super::json::columns_made(function).filter(|_| is_built_in).into_iter().flatten();
        scope.columns.iter_mut().zip(own_names).for_each(|(it, &name)| it.name = name.to_owned());
        Ok((plan, scope))
    }

    /// `json_to_record` and `json_to_recordset`.
    fn json_records(
        &mut self,
        function: &str,
        arguments: &[Typed],
        columns: &[ast::TableAliasColumnDef],
    ) -> Result<Source> {
        let [json] = arguments else { return Err(no_function(function, arguments)) };
        let mut object = self.coerce(json.clone(), super::json::type_in(function))?;
        let plan = if function.ends_with("set") {
            let sets = self.sets(&function.replace("to_recordset", "array_elements"), &[object])?;
            let (plan, mut elements) = self.unnested(sets, false)?;
            object = elements.remove(0);
            plan
        } else {
            self.join_subqueries(nodes::one_row(), std::slice::from_mut(&mut object.expr))?
        };
        let output =
            |value| Output { name: function.to_owned(), value, declared: true, precision: None };
        let columns = self.json_fields(&object, columns)?.into_iter().map(output).collect();
        self.derived(Rows { plan, columns }, Some(function))
    }

    fn unnested(
        &mut self,
        sets: Vec<Set>,
        with_ordinality: bool,
    ) -> Result<(LogicalPlan, Vec<Typed>)> {
        let (mut values, mut ordinals) = (Vec::new(), Vec::new());
        for set in sets {
            ordinals.push(element_of(
                functions::named("array_ordinals").unfolded(vec![set.array.clone()]),
            ));
            values.push(self.cast(
                Typed::new(element_of(set.array), set.held),
                set.given,
                Coercion::Explicit,
            )?);
        }
        if with_ordinality && let Some(last) = ordinals.pop() {
            // The arrays that have ended give null.
            let branches = ordinals.into_iter().map(|it| (it.clone().is_not_null(), it)).collect();
            values.push(Typed::new(nodes::case(branches, last), SqlType::Int8));
        }
        let mut exprs: Vec<Expr> = values.iter().map(|value| value.expr.clone()).collect();
        let plan = self.join_subqueries(nodes::one_row(), &mut exprs)?;
        let plan = self.expand_sets(plan, &mut exprs)?;
        Ok((
            plan,
            exprs
                .into_iter()
                .zip(values)
                .map(|(expr, value)| Typed::new(expr, value.sql_type))
                .collect(),
        ))
    }

    pub(super) fn set_in_select_list(&mut self, name: &str, arguments: &[Typed]) -> Result<Typed> {
        let clause = self.scope().clause;
        if clause != Clause::Results && clause != Clause::Plain("GROUP BY") {
            return Err(SqlError::unsupported(format!(
                "a set-returning function in {}",
                clause.name()
            )));
        }
        let Ok([set]) = <[Set; 1]>::try_from(self.sets(name, arguments)?) else {
            return Err(if name.contains("_each") {
                SqlError::unsupported(format!("{name} outside FROM"))
            } else {
                no_function(name, arguments)
            });
        };
        self.cast(Typed::new(element_of(set.array), set.held), set.given, Coercion::Explicit)
    }

    /// A field of the only record that is supported, which JDBC uses to read a key's columns: an
    /// element `x` of an array, and its place `n`.
    pub(super) fn field_of(&mut self, record: &ast::Expr, field: &str) -> Result<Typed> {
        match (record, expanded_array(record), field) {
            (_, Some(array), "x") => {
                let array = self.bind(array)?;
                self.set_in_select_list("unnest", &[array])
            }
            (_, Some(array), "n") => {
                let size = self
                    .bind(array)
                    .and_then(|array| self.scalar_call("cardinality", vec![array]))?;
                self.set_in_select_list(
                    "generate_series",
                    &[Typed::new(lit(1), SqlType::Int4), size],
                )
            }
            (ast::Expr::CompoundIdentifier(parts), None, "x" | "n") if parts.len() == 2 => {
                let name = format!("{}.{field}", understudy_values::identifier(&parts[1]));
                self.column(&[parts[0].clone(), ast::Ident::with_quote('"', name)])
            }
            // A view knows the column by the name that it had, and depends on it.
            _ if let Some(table) = self.table_of_row(record)? => {
                let parts = table.iter().map(String::as_str).chain([field]);
                self.column(&Vec::from_iter(parts.map(|name| ast::Ident::with_quote('"', name))))
            }
            _ => {
                let fields = self.record(record)?.into_iter().flat_map(|record| record.fields);
                let found = fields.into_iter().find(|(name, _)| name == field);
                found
                    .map(|(_, value)| value)
                    .ok_or_else(|| SqlError::unsupported("a field of a record"))
            }
        }
    }

    /// As a result, that record is a column for each field.
    pub(super) fn record_columns(
        &mut self,
        record: &ast::Expr,
        name: &str,
    ) -> Result<Option<Vec<Output>>> {
        let column = |field| {
            Ok(Output {
                name: format!("{name}.{field}"),
                value: self.field_of(record, field)?,
                declared: false,
                precision: None,
            })
        };
        expanded_array(record).map(|_| ["x", "n"].into_iter().map(column).collect()).transpose()
    }

    /// Unnests, side by side, the arrays whose elements `exprs` use.
    pub(super) fn expand_sets(
        &mut self,
        plan: LogicalPlan,
        exprs: &mut [Expr],
    ) -> Result<LogicalPlan> {
        let is_set = |part: &Expr| matches!(part, Expr::Unnest(_));
        let (mut arrays, mut columns, mut pairs) = (Vec::new(), Vec::new(), Vec::new());
        let sets = nodes::find_all(exprs.iter(), is_set);
        if super::series::is_one_row(&plan)
            && let Some((plan, elements)) =
                self.streamed(&Vec::from_iter(sets.iter().filter_map(array_within)))?
        {
            let pairs = Vec::from_iter(sets.into_iter().zip(elements));
            return nodes::rewrite_each(exprs, |expr| nodes::substitute(expr, &pairs))
                .map(|()| plan);
        }
        for set in sets {
            let (Expr::Unnest(unnest), column) = (&set, self.fresh("element")) else { continue };
            super::query::refuse(&[(
                nodes::contains(&unnest.expr, is_set),
                "a set-returning function within another",
            )])?;
            arrays.push(named((*unnest.expr).clone(), &column));
            columns.push(column.clone());
            pairs.push((set, Expr::Column(column)));
        }
        if pairs.is_empty() {
            return Ok(plan);
        }
        nodes::rewrite_each(exprs, |expr| nodes::substitute(expr, &pairs))?;
        nodes::unnest(nodes::extend(plan, arrays)?, columns)
    }
}

/// The argument, if this is a call of `information_schema._pg_expandarray`.
fn expanded_array(expr: &ast::Expr) -> Option<&ast::Expr> {
    let ast::Expr::Function(function) = expr else { return None };
    let is_expansion =
        understudy_parser::name_parts(&function.name) == ["information_schema", "_pg_expandarray"];
    super::calls::plain_arguments(function)
        .ok()
        .filter(|arguments| is_expansion && arguments.len() == 1)?
        .pop()
}

/// Stands for each element in turn, until [`Binder::expand_sets`] replaces it.
fn element_of(array: Expr) -> Expr {
    Expr::Unnest(datafusion::logical_expr::expr::Unnest::new(array))
}

fn array_within(set: &Expr) -> Option<&Expr> {
    if let Expr::Unnest(unnest) = set { Some(&unnest.expr) } else { None }
}
