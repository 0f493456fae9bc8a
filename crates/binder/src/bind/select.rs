//! One `SELECT`, in the order of its meaning: `FROM`, `WHERE`, grouping, `HAVING`, windows,
//! `QUALIFY`, set-returning functions, `DISTINCT`, `ORDER BY`.

use std::ops::ControlFlow;

use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, lit};
use understudy_functions::Effects;
use understudy_parser::{ast, walk};
use understudy_rewrite::markers::has_subquery;
use understudy_rewrite::nodes;
use understudy_rewrite::subplan::is_subplan;
use understudy_values::{Result, SqlError, SqlState, SqlType, identifier};

use super::aliases::Aliases;
use super::calls::function_name;
use super::comparison::sort_key;
use super::expression::unparenthesized;
use super::grouping::Grouping;
use super::query::{Output, Rows, refuse, sorted};
use super::row_order::takes_rows_as_given;
use super::scope::{Clause, ScopeColumn, missing_table};
use super::volatility::{fence, has_effects, keep_steps_apart, volatile_steps};
use super::written_keys::WrittenKeys;
use super::{Binder, Typed};

/// Nulls sort as if greatest.
pub fn sort_by(value: &Typed, item: &ast::OrderByExpr) -> Result<SortExpr> {
    refuse(&[(item.with_fill.is_some(), "WITH FILL")])?;
    let ascending = item.options.asc.unwrap_or(true);
    Ok(sort_key(value)?.sort(ascending, item.options.nulls_first.unwrap_or(!ascending)))
}

fn has_group_by(select: &ast::Select) -> bool {
    !matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty())
}

/// Whether it may need all the rows of its `FROM` before it gives one.
fn takes_all_rows(select: &ast::Select) -> bool {
    let find_aggregate = |part: &ast::Expr| match part {
        ast::Expr::Function(call)
            if call.over.is_some()
                || super::aggregates::is_aggregate(&function_name(&call.name)) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    has_group_by(select)
        || select.distinct.is_some()
        || select.qualify.is_some()
        || walk::visit_expressions(&select.projection, find_aggregate).is_break()
}

/// Adds the addresses of the queries that the `EXISTS` of this condition's own tests have.
#[recursive::recursive]
fn find_whole_conditions(condition: &ast::Expr, found: &mut Vec<usize>) {
    match unparenthesized(condition) {
        ast::Expr::BinaryOp { left, op: ast::BinaryOperator::And, right } => {
            [left, right].into_iter().for_each(|test| find_whole_conditions(test, found));
        }
        ast::Expr::Exists { subquery, .. } => found.push(std::ptr::from_ref(&**subquery).addr()),
        _ => {}
    }
}

fn is_window(part: &Expr) -> bool {
    matches!(part, Expr::WindowFunction(_))
}

fn has_set(expr: &Expr) -> bool {
    nodes::contains(expr, |part| matches!(part, Expr::Unnest(_)))
}

/// Whether a reader's condition on this result could be tested before the query's sets, `windows`
/// and `DISTINCT ON`.
fn may_be_tested_first(result: &Typed, windows: &[Expr], distinct_on: &[Typed]) -> bool {
    let partitions = |window: &Expr| {
        matches!((window, sort_key(result)), (Expr::WindowFunction(call), Ok(key))
            if call.params.partition_by.contains(&key))
    };
    !has_set(&result.expr)
        && windows.iter().all(partitions)
        && (distinct_on.is_empty() || distinct_on.contains(result))
}

/// The name that PostgreSQL gives a result column that has no alias.
pub fn column_name(expr: &ast::Expr) -> String {
    own_name(expr).map_or_else(|| "?column?".to_owned(), |(name, _)| name)
}

/// A name, and whether it is firm enough to outrank that of an enclosing cast or `CASE`.
fn own_name(expr: &ast::Expr) -> Option<(String, bool)> {
    use ast::Expr as Form;
    let type_name = |data_type: &ast::DataType| {
        SqlType::with_precision(data_type).map_or_else(
            |_| {
                if super::literals::wide_decimal(data_type).is_some() {
                    "numeric".to_owned()
                } else if matches!(data_type, ast::DataType::Interval { .. }) {
                    "interval".to_owned()
                } else {
                    data_type.to_string().to_lowercase()
                }
            },
            |(known, _)| known.name().to_owned(),
        )
    };
    let firm = |inner: &ast::Expr| own_name(inner).filter(|(_, firm)| *firm);
    let name =
        match expr {
            Form::Identifier(name) => return Some((identifier(name), true)),
            Form::CompoundIdentifier(parts) => return Some((identifier(parts.last()?), true)),
            Form::Function(function) => {
                return Some((understudy_parser::name_parts(&function.name).pop()?, true));
            }
            Form::QualifiedWildcard(table, _) => {
                return Some((understudy_parser::name_parts(table).pop()?, true));
            }
            Form::Value(it) if matches!(it.value, ast::Value::NationalStringLiteral(_)) => {
                return Some(("bpchar".to_owned(), false));
            }
            Form::Nested(inner) | Form::Collate { expr: inner, .. } => return own_name(inner),
            Form::CompoundFieldAccess { root, access_chain } => {
                return own_name(
                    access_chain
                        .iter()
                        .rev()
                        .find_map(|link| {
                            if let ast::AccessExpr::Dot(name) = link { Some(name) } else { None }
                        })
                        .unwrap_or(root),
                );
            }
            Form::Cast { expr, data_type, .. } => {
                return firm(expr).or_else(|| Some((type_name(data_type), false)));
            }
            Form::TypedString(typed) => return Some((type_name(&typed.data_type), false)),
            Form::Interval(_) => return Some(("interval".to_owned(), false)),
            Form::Case { else_result, .. } => {
                return else_result
                    .as_deref()
                    .and_then(firm)
                    .or_else(|| Some(("case".to_owned(), false)));
            }
            Form::Subquery(query) => {
                let mut body = &*query.body;
                loop {
                    body = match body {
                        ast::SetExpr::SetOperation { left, .. } => left,
                        ast::SetExpr::Query(inner) => &inner.body,
                        ast::SetExpr::Values(_) => return Some(("column1".to_owned(), true)),
                        _ => break,
                    };
                }
                return match body.as_select()?.projection.first()? {
                    ast::SelectItem::UnnamedExpr(inner) => Some((column_name(inner), true)),
                    ast::SelectItem::ExprWithAlias { alias, .. } => Some((identifier(alias), true)),
                    _ => None,
                };
            }
            Form::Exists { negated: false, .. } => "exists",
            Form::Array(_) => "array",
            Form::BinaryOp { op: ast::BinaryOperator::Overlaps, .. } => "overlaps",
            Form::Extract { .. } => "extract",
            Form::Position { .. } => "position",
            Form::Overlay { .. } => "overlay",
            Form::AtTimeZone { .. } => "timezone",
            Form::Substring { .. } => "substring",
            Form::Trim { trim_where: Some(ast::TrimWhereField::Leading), .. } => "ltrim",
            Form::Trim { trim_where: Some(ast::TrimWhereField::Trailing), .. } => "rtrim",
            Form::Trim { .. } => "btrim",
            _ => return None,
        };
    Some((name.to_owned(), true))
}

impl From<&ScopeColumn> for Output {
    fn from(column: &ScopeColumn) -> Output {
        Output {
            name: column.name.clone(),
            value: column.value(),
            declared: column.declared,
            precision: column.precision,
        }
    }
}

impl Binder<'_> {
    pub(super) fn select(
        &mut self,
        select: &ast::Select,
        order: &[ast::OrderByExpr],
    ) -> Result<Rows> {
        refuse(&[
            (select.into.is_some(), "SELECT INTO here"),
            (select.top.is_some(), "TOP"),
            (select.prewhere.is_some(), "PREWHERE"),
            (select.exclude.is_some(), "EXCLUDE"),
            (
                select.value_table_mode.is_some() || select.select_modifiers.is_some(),
                "a modifier of SELECT",
            ),
            (!select.lateral_views.is_empty(), "LATERAL VIEW"),
            (!select.connect_by.is_empty(), "CONNECT BY"),
            (
                !select.cluster_by.is_empty()
                    || !select.distribute_by.is_empty()
                    || !select.sort_by.is_empty(),
                "CLUSTER, DISTRIBUTE or SORT BY",
            ),
        ])?;
        let is_read_in_part = self.is_read_in_part;
        self.is_read_in_part = is_read_in_part && !takes_all_rows(select);
        let source = self.from(&select.from);
        self.is_read_in_part = false;
        let (plan, mut scope) = source?;
        scope.aggregates_for_subqueries = Some(Vec::new());
        scope.is_over_draws =
            self.statement.uses_sequences() && Effects::of_plan(&plan).meets(self.statement);
        select
            .selection
            .iter()
            .for_each(|it| find_whole_conditions(it, &mut scope.whole_conditions));
        scope.written_keys = WrittenKeys::of(select)?;
        scope.windows = select.named_window.clone();
        scope.subqueries = (has_group_by(select) || select.distinct.is_some()).then(Vec::new);
        let rows = self.within(scope, Clause::Results, |it| it.select_from(plan, select, order));
        self.is_read_in_part = is_read_in_part;
        Ok(rows?.0)
    }

    fn select_from(
        &mut self,
        mut plan: LogicalPlan,
        select: &ast::Select,
        order: &[ast::OrderByExpr],
    ) -> Result<Rows> {
        // Parameters take their types in the order that PostgreSQL meets them.
        let mut columns = Vec::new();
        let clause = if self.query_depth == 1 { self.outermost_list } else { Clause::Results };
        let bind_where = |binder: &mut Self| {
            select.selection.as_ref().map(|it| binder.row_condition(it, "WHERE")).transpose()
        };
        // It meets the `WHERE` of a change before the `SET`.
        let of_change = (clause != Clause::Results).then(|| bind_where(self)).transpose()?;
        if clause == Clause::Results {
            self.scope().aliases = Aliases::of(select, order);
        }
        for item in &select.projection {
            columns.extend(self.in_clause(clause, |binder| binder.select_item(item))?);
            self.scope().aliases.visible += 1;
        }
        super::volatility::keep_results_apart(&mut columns)?;
        let results = || columns.iter().map(|output| &output.value.expr);
        let is_aggregate = |part: &Expr| matches!(part, Expr::AggregateFunction(_));
        let shows_order = results().any(takes_rows_as_given)
            || (order.is_empty() && !results().any(|it| nodes::contains(it, is_aggregate)));
        let mut tie_breakers = Vec::new();
        let is_ungrouped =
            !has_group_by(select) && !results().any(|it| nodes::contains(it, is_aggregate));
        if is_ungrouped && !order.is_empty() && select.distinct != Some(ast::Distinct::Distinct) {
            (plan, tie_breakers) = self.tie_breakers(plan)?;
        }
        let mut keys = std::mem::take(&mut self.scope().lateral_order);
        keys.retain(|_| shows_order);
        if let Some(condition) = of_change.map_or_else(|| bind_where(self), Ok)? {
            if shows_order && keys.is_empty() {
                (plan, keys) = self.order_to_restore(plan, std::slice::from_ref(&condition))?;
            }
            plan = self.restrict(plan, condition)?;
        }
        plan = self.sorted_again(plan, &keys)?;
        self.separate_twin_keys(select, &mut columns)?;
        let having = select.having.as_ref().map(|having| {
            self.in_clause(Clause::Having, |binder| binder.condition(having, "HAVING"))
        });
        let mut steps = volatile_steps(columns.iter().map(|output| &output.value.expr));
        let having = having.map(|having| keep_steps_apart(having?, &mut steps)).transpose()?;
        let qualify = select.qualify.as_ref().map(|it| self.qualification(it, &columns));
        let qualify = qualify.map(|it| keep_steps_apart(it?, &mut steps)).transpose()?;
        let order_values = order
            .iter()
            .map(|item| self.result_or_input(&item.expr, &columns, "ORDER BY"))
            .collect::<Result<Vec<_>>>()?;
        let grouping = self.group_by(select, &columns)?;
        let distinct_on = match &select.distinct {
            Some(ast::Distinct::On(exprs)) if exprs.len() > nodes::MAX_SORT_KEYS => {
                let message = format!("DISTINCT ON can have at most {} keys", nodes::MAX_SORT_KEYS);
                return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(message));
            }
            Some(ast::Distinct::On(exprs)) => exprs
                .iter()
                .map(|expr| self.result_or_input(expr, &columns, "DISTINCT ON"))
                .collect::<Result<_>>()?,
            _ => Vec::new(),
        };
        if order_values.iter().take(distinct_on.len()).any(|value| !distinct_on.contains(value)) {
            return Err(SqlState::INVALID_COLUMN_REFERENCE
                .error("SELECT DISTINCT ON expressions must match initial ORDER BY expressions"));
        }

        let mut fenced = Vec::new();
        if has_effects(&columns) {
            let has_sets = grouping.as_ref().is_some_and(Grouping::has_sets);
            let all = columns.iter().map(|it| &it.value).chain(&order_values).map(|it| &it.expr);
            let windows = nodes::find_all(all.chain(&qualify), is_window);
            let is_open = |it| !has_sets && may_be_tested_first(it, &windows, &distinct_on);
            fenced.extend((0..columns.len()).filter(|&at| !is_open(&columns[at].value)));
        }

        // Every later step rewrites these, so they are kept in one list, which ends with the
        // conditions of `QUALIFY` and `HAVING`.
        let values =
            || columns.iter().map(|output| &output.value).chain(&order_values).chain(&distinct_on);
        let types: Vec<SqlType> = values().map(|value| value.sql_type).collect();
        let mut exprs: Vec<Expr> = values().map(|value| value.expr.clone()).collect();
        let (has_qualify, has_having) = (qualify.is_some(), having.is_some());
        exprs.extend(qualify.into_iter().chain(having));
        let own_count = exprs.len();
        exprs.extend(self.scope().aggregates_for_subqueries.take().into_iter().flatten());
        if grouping.is_some()
            || has_having
            || exprs.iter().any(|expr| {
                nodes::contains(expr, |part| matches!(part, Expr::AggregateFunction(_)))
            })
        {
            let mut grouping = grouping.unwrap_or_default();
            self.match_with_keys(&mut grouping, &mut exprs)?;
            plan = self.group(plan, grouping, &mut exprs)?;
            self.scope().is_grouped = true;
            tie_breakers.clear();
        }
        plan = nodes::extend(plan, exprs.split_off(own_count))?;
        if let Some(having) = exprs.pop_if(|_| has_having) {
            plan = self.restrict(plan, having)?;
        }
        if exprs.iter().any(has_set) {
            self.unjoin_volatile(&plan, &mut exprs)?;
        }
        let mut order_to_keep = Vec::new();
        if shows_order {
            (plan, order_to_keep) = self.order_to_restore(plan, &exprs)?;
        }
        plan = self.join_subqueries(plan, &mut exprs)?;
        plan = self.sorted_again(plan, &order_to_keep)?;
        plan = self.compute_windows(plan, &mut exprs)?;
        if let Some(qualify) = exprs.pop_if(|_| has_qualify) {
            plan = self.restrict(plan, qualify)?;
        }
        // As in PostgreSQL, `DISTINCT ON` and the sort come first if no key needs the sets. Each
        // row's elements then stay in order.
        let postpones_sets = select.distinct != Some(ast::Distinct::Distinct)
            && !order.is_empty()
            && exprs[..columns.len()].iter().any(has_set)
            && !exprs[columns.len()..].iter().any(has_set);
        if !postpones_sets {
            plan = self.expand_sets(plan, &mut exprs)?;
        }
        if select.distinct == Some(ast::Distinct::Distinct) {
            let (results, keys) = exprs.split_at(columns.len());
            if keys.iter().any(|key| !results.contains(key) && key.as_literal().is_none()) {
                return Err(SqlState::INVALID_COLUMN_REFERENCE.error(
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list",
                ));
            }
            let keys = results
                .iter()
                .zip(&types)
                .map(|(expr, &sql_type)| self.known(Typed::new(expr.clone(), sql_type)));
            let grouping = Grouping::by(keys.collect::<Result<_>>()?);
            plan = self.group(plan, grouping, &mut exprs)?;
        } else if exprs.len() > columns.len() && exprs.iter().any(Expr::is_volatile) {
            plan = self.compute_volatile_keys(plan, &mut exprs, columns.len())?;
        }

        let mut values =
            exprs.into_iter().zip(types).map(|(expr, sql_type)| Typed::new(expr, sql_type));
        columns.iter_mut().zip(&mut values).for_each(|(output, value)| output.value = value);
        let mut keys = order
            .iter()
            .zip(&mut values)
            .map(|(item, value)| sort_by(&value, item))
            .collect::<Result<Vec<_>>>()?;
        keys.retain(|key| key.expr.as_literal().is_none());
        if !keys.is_empty() && keys.len() + tie_breakers.len() <= nodes::MAX_SORT_KEYS {
            keys.extend(tie_breakers);
        }
        let partition = values.map(|value| sort_key(&value)).collect::<Result<Vec<_>>>()?;
        if !partition.is_empty() {
            let (numbered, position) = self.numbered(plan, partition, keys.clone())?;
            plan = nodes::filter(numbered, vec![Expr::Column(position).eq(lit(1u64))])?;
        }
        plan = self.sort_columns(plan, keys, &mut columns)?;
        if postpones_sets {
            let mut results =
                Vec::from_iter(columns.iter().map(|output| output.value.expr.clone()));
            plan = self.expand_sets(plan, &mut results)?;
            plan = self.join_subqueries(plan, &mut results)?;
            columns.iter_mut().zip(results).for_each(|(output, expr)| output.value.expr = expr);
        }
        fenced.into_iter().for_each(|at| fence(&mut columns[at]));
        Ok(Rows { plan, columns })
    }

    /// The condition of `QUALIFY`.
    fn qualification(&mut self, written: &ast::Expr, results: &[Output]) -> Result<Expr> {
        let condition = self.condition(written, "QUALIFY")?;
        refuse(&[(has_set(&condition), "a set-returning function in QUALIFY")])?;
        let has_window = |expr: &Expr| nodes::contains(expr, is_window);
        if !has_window(&condition) && !results.iter().any(|it| has_window(&it.value.expr)) {
            let message = "QUALIFY needs a window function, in itself or in the select list";
            return Err(SqlState::WINDOWING_ERROR.error(message));
        }
        Ok(condition)
    }

    /// Sorts by columns, so that no key is computed again where sorted streams merge or as a
    /// result.
    fn sort_columns(
        &mut self,
        plan: LogicalPlan,
        mut keys: Vec<SortExpr>,
        results: &mut [Output],
    ) -> Result<LogicalPlan> {
        let (mut added, mut computed) = (Vec::new(), Vec::new());
        for key in keys.iter_mut().filter(|key| key.expr.try_as_col().is_none()) {
            let column = self.fresh("order");
            added.push(nodes::named(key.expr.clone(), &column));
            computed
                .push((std::mem::replace(&mut key.expr, Expr::Column(column)), key.expr.clone()));
        }
        nodes::rewrite_each(results.iter_mut().map(|output| &mut output.value.expr), |expr| {
            nodes::substitute(expr, &computed)
        })?;
        sorted(nodes::extend(plan, added)?, keys)
    }

    /// A volatile result that is also a sort key must have one value for both. The other results,
    /// the first `results` of `exprs`, are computed after the sort, so that `nextval` counts in its
    /// order.
    fn compute_volatile_keys(
        &mut self,
        mut plan: LogicalPlan,
        exprs: &mut [Expr],
        results: usize,
    ) -> Result<LogicalPlan> {
        for key in nodes::find_all(
            exprs[results..].iter().filter(|key| key.is_volatile() && !has_set(key)),
            |_| true,
        ) {
            let column = self.add_column(&mut plan, key.clone())?;
            let (results, keys) = exprs.split_at_mut(results);
            let shown = results.iter_mut().find(|result| **result == key);
            keys.iter_mut()
                .filter(|same| **same == key)
                .chain(shown)
                .for_each(|expr| *expr = column.clone());
        }
        Ok(plan)
    }

    /// A condition on single rows, where no number's scale can show.
    pub(super) fn row_condition(
        &mut self,
        condition: &ast::Expr,
        clause: &'static str,
    ) -> Result<Expr> {
        self.in_clause(Clause::Plain(clause), |binder| {
            binder.padding_scale(true, |binder| binder.condition(condition, clause))
        })
    }

    pub(super) fn sort_keys(&mut self, order: &[ast::OrderByExpr]) -> Result<Vec<SortExpr>> {
        order.iter().map(|item| sort_by(&self.bind_known(&item.expr)?, item)).collect()
    }

    fn select_item(&mut self, item: &ast::SelectItem) -> Result<Vec<Output>> {
        // A star is short, and may stand for thousands of columns.
        understudy_values::checkpoint()?;
        let (expr, name) = match item {
            ast::SelectItem::UnnamedExpr(expr) => (expr, column_name(expr)),
            ast::SelectItem::ExprWithAlias { alias, .. } if alias.quote_style == Some('\'') => {
                return Err(SqlError::syntax(format!("syntax error at or near \"{alias}\"")));
            }
            ast::SelectItem::ExprWithAlias { expr, alias } => (expr, identifier(alias)),
            ast::SelectItem::Wildcard(options) if options.to_string().is_empty() => {
                if self.scope().columns.is_empty() {
                    return Err(SqlError::syntax("SELECT * with no tables specified is not valid"));
                }
                let columns = self.scopes.last().into_iter().flat_map(|scope| &scope.columns);
                return self.all_columns(columns.filter(|column| !column.merged), 0);
            }
            ast::SelectItem::QualifiedWildcard(
                ast::SelectItemQualifiedWildcardKind::ObjectName(table),
                options,
            ) if options.to_string().is_empty() => {
                let name = understudy_parser::name_parts(table);
                let missing = || missing_table(name.last().map_or("", String::as_str));
                self.mention_table(table.0.iter().filter_map(|part| part.as_ident()))?;
                let found = self.table_named(&name)?.ok_or_else(missing)?;
                return self.all_columns(found.columns(), found.distance);
            }
            other => return Err(SqlError::unsupported(format!("the result {other}"))),
        };
        if let Some(fields) = self.record_columns(expr, &name)? {
            return Ok(fields);
        }
        let was_momentary = std::mem::take(&mut self.momentary);
        let value = self.bind(expr);
        let is_momentary = self.momentary;
        self.momentary |= was_momentary;
        let value = value?;
        self.note_key(expr, &value);
        if is_momentary && !value.expr.any_column_refs() {
            self.momentary_results.push(value.expr.clone());
        }
        let is_declared_column = |column: &datafusion::common::Column| {
            self.scope().columns.iter().any(|known| known.declared && known.column == *column)
        };
        let declared = matches!(unparenthesized(expr), ast::Expr::Cast { .. })
            || value.expr.try_as_col().is_some_and(is_declared_column);
        let precision = match unparenthesized(expr) {
            ast::Expr::Cast { data_type, .. }
            | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
                SqlType::with_precision(data_type).ok().and_then(|(_, precision)| precision)
            }
            _ => {
                let is_value =
                    |known: &&ScopeColumn| value.expr.try_as_col() == Some(&known.column);
                self.scope().columns.iter().find(is_value).and_then(|known| known.precision)
            }
        };
        Ok(vec![Output { name, value, declared, precision }])
    }

    /// What a `*` stands for.
    fn all_columns<'c>(
        &self,
        columns: impl Iterator<Item = &'c ScopeColumn>,
        distance: usize,
    ) -> Result<Vec<Output>> {
        let output = |column: &ScopeColumn| {
            self.use_column(column)?;
            Ok(Output { value: column.seen_from(distance), ..Output::from(column) })
        };
        columns.filter(|column| !column.hidden).map(output).collect()
    }

    /// An item of `ORDER BY` or the like: a result's position, a result's name, or else an
    /// expression.
    pub(super) fn result_or_input(
        &mut self,
        expr: &ast::Expr,
        results: &[Output],
        clause: &str,
    ) -> Result<Typed> {
        // A position or a name is short, and the result that it copies may be long.
        understudy_values::checkpoint()?;
        let chosen = match unparenthesized(expr) {
            ast::Expr::Value(constant) if !matches!(constant.value, ast::Value::Placeholder(_)) => {
                let position = constant
                    .to_string()
                    .parse::<usize>()
                    .map_err(|_| SqlError::syntax(format!("non-integer constant in {clause}")))?;
                let missing = || {
                    SqlState::INVALID_COLUMN_REFERENCE
                        .error(format!("{clause} position {position} is not in select list"))
                };
                Some(results.get(position.wrapping_sub(1)).ok_or_else(missing)?)
            }
            ast::Expr::Identifier(name) => {
                let name = identifier(name);
                let mut matches = results.iter().filter(|output| output.name == name);
                let first = matches.next();
                if matches.any(|other| first.is_some_and(|first| first.value != other.value)) {
                    return Err(SqlState::AMBIGUOUS_COLUMN
                        .error(format!("{clause} \"{name}\" is ambiguous")));
                }
                first
            }
            _ => None,
        };
        let value = match chosen {
            Some(output) => output.value.clone(),
            None => self.bound_once(expr, |binder| binder.bind_known(expr))?,
        };
        self.known(value)
    }

    /// What `bind` gives for an expression, unless a result or a key with a subquery is written so.
    pub(super) fn bound_once(
        &mut self,
        expr: &ast::Expr,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let mut earlier = self.scope().keys_with_subqueries.iter();
        let earlier = earlier.find(|(written, _)| written == unparenthesized(expr));
        if let Some(value) = earlier.map(|(_, value)| value.clone()) {
            if self.notes_places() {
                bind(self)?;
            }
            return Ok(value);
        }
        let value = bind(self)?;
        self.note_key(expr, &value);
        Ok(value)
    }

    /// A subquery that is bound twice gives two values that are not equal. So an expression with
    /// one is kept, in case a key repeats it.
    fn note_key(&mut self, written: &ast::Expr, value: &Typed) {
        if has_subquery(&value.expr) || nodes::contains(&value.expr, is_subplan) {
            let entry = (unparenthesized(written).clone(), value.clone());
            self.scope().keys_with_subqueries.push(entry);
        }
    }
}
