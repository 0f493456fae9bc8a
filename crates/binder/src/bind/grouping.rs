//! `GROUP BY`, with grouping sets, and the aggregation node that `DISTINCT` and the set operations
//! share.

use datafusion::common::Column;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::functions_aggregate::grouping::grouping_udaf;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::{Expr, GroupingSet, JoinType, LogicalPlan, LogicalPlanBuilder, lit};
use understudy_functions::ANY_ARRAY;
use understudy_parser::ast;
use understudy_rewrite::markers::has_subquery;
use understudy_rewrite::nodes::{self, named};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::comparison::{key, sort_key};
use super::expression::unparenthesized;
use super::query::{Output, sorted};
use super::row_order::takes_rows_as_given;
use super::scope::Clause;
use super::subquery::Question;
use super::text_keys::refuse_foldable_keys;
use super::volatility::{is_volatile, once_per_row};
use super::{Binder, Typed};

const MAX_SETS: usize = 4096;
pub const GROUP_BY: Clause = Clause::Plain("GROUP BY");

#[derive(Default)]
pub struct Grouping {
    keys: Vec<Typed>,
    /// Positions in `keys`, where there is more than one set.
    sets: Option<Vec<Vec<usize>>>,
}

impl Grouping {
    pub fn by(keys: Vec<Typed>) -> Grouping {
        let mut grouping = Grouping::default();
        keys.into_iter().for_each(|key| _ = grouping.position(key));
        grouping
    }

    pub fn has_sets(&self) -> bool {
        self.sets.is_some()
    }

    fn position(&mut self, key: Typed) -> usize {
        self.keys.iter().position(|known| known.expr == key.expr).unwrap_or_else(|| {
            self.keys.push(key);
            self.keys.len() - 1
        })
    }
}

/// Any one of a group's values, where all are equal.
pub fn representative(value: &Typed) -> Expr {
    let function = match value.sql_type {
        SqlType::Array(_) => ANY_ARRAY.clone(),
        other if other.is_float() || other == SqlType::Interval => first_value_udaf(),
        _ => min_udaf(),
    };
    nodes::gather(function, value.expr.clone(), None)
}

/// Whether equal values can be shown differently, so that a group's key is not the value to show
/// for it.
fn has_many_forms(sql_type: SqlType) -> bool {
    let single = sql_type.element().unwrap_or(sql_type);
    single.is_float() || !single.can_be_key()
}

/// The aggregate that gives the form to show for a key that has many.
fn shown_form(key: &Typed) -> Expr {
    match key.sql_type.is_float() {
        // It is needed only for zeros, and is much the quicker.
        true => nodes::gather(max_udaf(), key.expr.clone(), None),
        false => representative(key),
    }
}

fn rollup(lists: &[Vec<usize>]) -> Vec<Vec<usize>> {
    (0..=lists.len()).rev().map(|kept| lists[..kept].concat()).collect()
}

fn cube(lists: &[Vec<usize>]) -> Vec<Vec<usize>> {
    lists.iter().fold(vec![Vec::new()], |subsets, list| {
        subsets
            .into_iter()
            .flat_map(|subset| [[subset.clone(), list.clone()].concat(), subset])
            .collect()
    })
}

/// Within `GROUPING SETS`, the parser takes `ROLLUP` and `CUBE` for functions. Whether it is a
/// cube, and its lists.
fn nested_sets(set: &[ast::Expr]) -> Result<Option<(bool, Vec<Vec<ast::Expr>>)>> {
    let [ast::Expr::Function(function)] = set else { return Ok(None) };
    let name = super::calls::function_name(&function.name);
    if name != "rollup" && name != "cube" {
        return Ok(None);
    }
    let items = super::calls::plain_arguments(function)?;
    Ok(Some((name == "cube", items.into_iter().map(|item| vec![item.clone()]).collect())))
}

/// A list in parentheses stands for its members, at any depth, and is not a row.
fn flattened(list: &[ast::Expr]) -> Vec<&ast::Expr> {
    let members = |item| match unparenthesized(item) {
        ast::Expr::Tuple(list) => flattened(list),
        key => vec![key],
    };
    list.iter().flat_map(members).collect()
}

pub fn is_aggregate(expr: &Expr) -> bool {
    matches!(expr, Expr::AggregateFunction(_))
}

pub fn has_sets(items: &[ast::Expr]) -> bool {
    use ast::Expr::{Cube, GroupingSets, Rollup};
    items.iter().any(|item| matches!(item, Cube(_) | GroupingSets(_) | Rollup(_)))
}

/// The keys among the `items` of a `GROUP BY`, however they are arranged in sets.
pub fn written_keys(items: &[ast::Expr]) -> Result<Vec<ast::Expr>> {
    use ast::Expr::{Cube, GroupingSets, Nested, Rollup, Tuple};
    let (mut unvisited, mut keys) = (items.to_vec(), Vec::new());
    while let Some(item) = unvisited.pop() {
        match (nested_sets(std::slice::from_ref(&item))?, item) {
            (Some((_, lists)), _) | (_, Cube(lists) | GroupingSets(lists) | Rollup(lists)) => {
                unvisited.extend(lists.into_iter().flatten());
            }
            (_, Tuple(list)) => unvisited.extend(list),
            (_, Nested(inner)) => unvisited.push(*inner),
            (_, key) => keys.push(key),
        }
    }
    Ok(keys)
}

/// The same value, as an expression that equals only one with the same number.
fn marked(Typed { expr, sql_type }: Typed, number: usize) -> Typed {
    let arguments = vec![expr, lit(number as u64)];
    Typed::new(understudy_functions::named("unchanged").unfolded(arguments), sql_type)
}

pub fn unmarked(expr: &Expr) -> &Expr {
    match expr {
        Expr::ScalarFunction(call) if call.name() == "unchanged" => &call.args[0],
        other => other,
    }
}

/// Which result is a constant key. Constants are computed as they are bound, so only their
/// spelling tells `1 + 1` from `2`.
fn result_for(
    key: &ast::Expr,
    value: &Typed,
    results: &[Output],
    select: &ast::Select,
) -> Option<usize> {
    let spelling = |expr| unparenthesized(expr).to_string().to_lowercase();
    let written = select.projection.iter().map(|item| match item {
        ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => {
            Some(expr)
        }
        _ => None,
    });
    // A `*` before the item puts its result further on.
    let item = written.map(|it| it.map(spelling)).position(|it| it == Some(spelling(key)))?;
    (item..results.len()).find(|&at| *unmarked(&results[at].value.expr) == value.expr)
}

impl Binder<'_> {
    pub(super) fn group_by(
        &mut self,
        select: &ast::Select,
        results: &[Output],
    ) -> Result<Option<Grouping>> {
        let items = match &select.group_by {
            ast::GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            other => return Err(SqlError::unsupported(other)),
        };
        let too_many = || {
            SqlState::STATEMENT_TOO_COMPLEX
                .error(format!("too many grouping sets present (maximum {MAX_SETS})"))
        };
        let (mut grouping, mut sets) = (Grouping::default(), vec![Vec::new()]);
        // The sets first hold places in this list, which has each spelling of a key's casts.
        let mut spellings = Vec::new();
        for item in items {
            let mut positions = |lists: &[Vec<ast::Expr>]| -> Result<Vec<Vec<usize>>> {
                let mut position = |expr| {
                    let mut key = self.group_key(expr, results)?;
                    if has_sets(items) && key.expr.as_literal().is_some() {
                        let at = result_for(expr, &key, results, select);
                        key = marked(key, at.unwrap_or(results.len()));
                    }
                    let mut text = None;
                    if has_sets(items) {
                        text = self.text_key((expr, &key), results, select)?;
                        key.expr = super::written_keys::as_key(&key.expr)?;
                    }
                    let spelling = (grouping.position(key), text);
                    Ok(spellings.iter().position(|it| *it == spelling).unwrap_or_else(|| {
                        spellings.push(spelling);
                        spellings.len() - 1
                    }))
                };
                lists
                    .iter()
                    .map(|list| flattened(list).into_iter().map(&mut position).collect())
                    .collect()
            };
            let choices: Vec<Vec<usize>> = match item {
                ast::Expr::GroupingSets(lists) => {
                    let mut choices = Vec::new();
                    for list in lists {
                        match nested_sets(list)? {
                            Some((true, lists)) if lists.len() > MAX_SETS.ilog2() as usize => {
                                return Err(too_many());
                            }
                            Some((true, lists)) => choices.extend(cube(&positions(&lists)?)),
                            Some((false, lists)) => choices.extend(rollup(&positions(&lists)?)),
                            None => choices.extend(positions(std::slice::from_ref(list))?),
                        }
                    }
                    choices
                }
                ast::Expr::Rollup(lists) => rollup(&positions(lists)?),
                ast::Expr::Cube(lists) if lists.len() > MAX_SETS.ilog2() as usize => {
                    return Err(too_many());
                }
                ast::Expr::Cube(lists) => cube(&positions(lists)?),
                single => positions(&[vec![single.clone()]])?,
            };
            if sets.len() * choices.len() > MAX_SETS {
                return Err(too_many());
            }
            sets = sets
                .iter()
                .flat_map(|set| choices.iter().map(move |choice| [set.as_slice(), choice].concat()))
                .collect();
        }
        refuse_foldable_keys(&spellings, &sets)?;
        for set in &mut sets {
            set.iter_mut().for_each(|at| *at = spellings[*at].0);
            set.sort_unstable();
            set.dedup();
        }
        Ok((!items.is_empty())
            .then(|| Grouping { sets: (sets.len() > 1).then_some(sets), ..grouping }))
    }

    /// Two results with the same value are two keys if grouping sets name both, and one may then be
    /// null where the other is not. So each but the first is given an expression of its own.
    /// So is a constant that they name, since an equal constant elsewhere never becomes null.
    pub(super) fn separate_twin_keys(
        &mut self,
        select: &ast::Select,
        results: &mut [Output],
    ) -> Result<()> {
        let ast::GroupByExpr::Expressions(items, _) = &select.group_by else { return Ok(()) };
        let first_with = |results: &[Output], value: &Typed| {
            results.iter().position(|output| output.value == *value)
        };
        let is_constant = |value: &Typed| value.expr.as_literal().is_some();
        let is_plain = |(at, Output { value, .. }): (usize, &Output)| {
            !is_constant(value) && first_with(results, value) == Some(at)
        };
        if !has_sets(items) || results.iter().enumerate().all(is_plain) {
            return Ok(());
        }
        let mut named = std::collections::BTreeSet::new();
        for key in written_keys(items)? {
            named.extend(match &key {
                ast::Expr::Value(position) => {
                    position.to_string().parse::<usize>().ok().and_then(|it| it.checked_sub(1))
                }
                ast::Expr::Identifier(name)
                    if self.scope().find(None, &understudy_values::identifier(name))?.is_none() =>
                {
                    results
                        .iter()
                        .position(|output| output.name == understudy_values::identifier(name))
                }
                _ => match self.group_key(&key, &[])? {
                    value if is_constant(&value) => result_for(&key, &value, results, select),
                    value => first_with(results, &value),
                },
            });
        }
        named.retain(|&at| at < results.len());
        for &at in named.iter().rev() {
            let value = &results[at].value;
            if is_constant(value) || named.range(..at).any(|&it| results[it].value == *value) {
                results[at].value = marked(self.known(value.clone())?, at);
            }
        }
        Ok(())
    }

    /// Here, unlike in `ORDER BY`, an input column's name outranks a result's.
    fn group_key(&mut self, expr: &ast::Expr, results: &[Output]) -> Result<Typed> {
        let is_input = match unparenthesized(expr) {
            ast::Expr::Identifier(name) => {
                self.scope().find(None, &understudy_values::identifier(name))?.is_some()
            }
            _ => false,
        };
        let results = if is_input { &[] } else { results };
        let key =
            self.in_clause(GROUP_BY, |binder| binder.result_or_input(expr, results, "GROUP BY"))?;
        if nodes::contains(&key.expr, |part| {
            is_aggregate(part) || matches!(part, Expr::WindowFunction(_))
        }) {
            return Err(SqlState::GROUPING_ERROR
                .error("aggregate and window functions are not allowed in GROUP BY"));
        }
        Ok(key)
    }

    /// `GROUPING (..)`, whose arguments are matched with the keys when the node is built.
    pub(super) fn grouping(&mut self, arguments: &[Typed]) -> Result<Typed> {
        // The result has a bit for each.
        if arguments.len() > 31 {
            return Err(SqlState::new("54023").error("GROUPING must have fewer than 32 arguments"));
        }
        let is_outer = arguments.iter().any(|argument| argument.expr.contains_outer());
        super::query::refuse(&[(is_outer, "GROUPING of an outer query's columns")])?;
        let clause = self.scope().clause;
        if !matches!(clause, Clause::Results | Clause::Having) {
            return Err(SqlState::GROUPING_ERROR
                .error(format!("grouping operations are not allowed in {}", clause.name())));
        }
        Ok(Typed::new(
            grouping_udaf().call(arguments.iter().map(|argument| argument.expr.clone()).collect()),
            SqlType::Int4,
        ))
    }

    /// Aggregates `input`, and rewrites `exprs` in terms of the keys and aggregates that result.
    pub(super) fn group(
        &mut self,
        input: LogicalPlan,
        mut grouping: Grouping,
        exprs: &mut [Expr],
    ) -> Result<LogicalPlan> {
        let ungrouped = input.schema().clone();
        // `GROUPING` takes only these, and not the columns that depend on them.
        let listed_keys = grouping.keys.len();
        self.add_dependent_columns(&mut grouping, exprs);
        // Such a key is computed both for grouping and for showing. The others are paired with
        // themselves, since one key may be a part of another.
        let once = |key: &Typed| match has_many_forms(key.sql_type) && is_volatile(&key.expr) {
            true => (key.expr.clone(), once_per_row("group", key.expr.clone())),
            false => (key.expr.clone(), key.expr.clone()),
        };
        let pairs = Vec::from_iter(grouping.keys.iter().map(once));
        if pairs.iter().any(|(old, new)| old != new) {
            let keys = grouping.keys.iter_mut().map(|key| &mut key.expr);
            nodes::rewrite_each(exprs.iter_mut().chain(keys), |it| nodes::substitute(it, &pairs))?;
        }
        let stand_ins = grouping.keys.iter().filter(|key| has_many_forms(key.sql_type));
        let written =
            [nodes::find_all(exprs.iter(), is_aggregate), stand_ins.map(shown_form).collect()]
                .concat();
        let written = nodes::find_all(&written, is_aggregate);

        let grouped_by = |it: &Typed| if it.sql_type.is_float() { sort_key(it) } else { key(it) };
        let mut inputs =
            [grouping.keys.iter().map(grouped_by).collect::<Result<_>>()?, written.clone()]
                .concat();
        // The arguments of `GROUPING` must still equal these once their subqueries are joined.
        inputs.extend(grouping.keys.iter().map(|key| key.expr.clone()));
        let (input, order) = match written.iter().any(takes_rows_as_given) {
            true => self.order_to_restore(input, &inputs)?,
            false => (input, Vec::new()),
        };
        let input = sorted(self.join_subqueries(input, &mut inputs)?, order)?;
        let input = self.expand_sets(input, &mut inputs)?;
        let plain_keys = inputs.split_off(inputs.len() - grouping.keys.len());
        let mut aggregates = inputs.split_off(grouping.keys.len());
        let (mut computed, mut keys) = (Vec::new(), Vec::new());
        for expr in &inputs {
            keys.push(Expr::Column(expr.try_as_col().cloned().unwrap_or_else(|| {
                let column = self.fresh("group");
                computed.push(named(expr.clone(), &column));
                column
            })));
        }
        for aggregate in &mut aggregates {
            match_grouping_arguments(aggregate, &plain_keys[..listed_keys], &keys)?;
        }
        if keys.is_empty() && aggregates.is_empty() {
            aggregates.push(nodes::count_rows(None));
        }
        let group_exprs = match &grouping.sets {
            Some(_) if keys.is_empty() => Vec::new(),
            Some(sets) => {
                let sets = sets
                    .iter()
                    .map(|set| set.iter().map(|&position| keys[position].clone()).collect());
                vec![Expr::GroupingSet(GroupingSet::GroupingSets(sets.collect()))]
            }
            None => keys.clone(),
        };
        let (mut plan, results) =
            self.aggregate_node(nodes::extend(input, computed)?, group_exprs, aggregates)?;
        if let Some(sets) = grouping.sets.as_ref().filter(|_| keys.is_empty()) {
            // Each of these empty sets gives the same total.
            let copies = LogicalPlanBuilder::values(vec![vec![lit(0)]; sets.len()])?.build()?;
            let copies = nodes::project(copies, vec![named(lit(0), &self.fresh("set"))])?;
            plan = nodes::join(plan, copies, JoinType::Inner, Vec::new())?;
        }

        let mut pairs: Vec<(Expr, Expr)> = written.into_iter().zip(results).collect();
        for (written, column) in grouping.keys.iter().zip(keys) {
            let value = match written.sql_type {
                sql_type if has_many_forms(sql_type) => {
                    let shown = nodes::substitute(shown_form(written), &pairs)?;
                    let shown = if sql_type.is_float() {
                        let is_zero = column.clone().eq(nodes::witness(sql_type));
                        nodes::case(vec![(is_zero, shown)], column)
                    } else {
                        nodes::case(vec![(column.is_not_null(), shown)], lit(sql_type.null()))
                    };
                    let Some(Column { relation, name, .. }) = written.expr.try_as_col().cloned()
                    else {
                        pairs.push((written.expr.clone(), shown));
                        continue;
                    };
                    // A column keeps its name, by which subqueries refer to it.
                    plan = nodes::extend(plan, vec![shown.alias_qualified(relation, name)])?;
                    written.expr.clone()
                }
                _ if written.expr.as_literal().is_some() && grouping.sets.is_none() => continue,
                _ => column,
            };
            pairs.push((written.expr.clone(), value));
        }
        let grouped = |part: &Expr| match (pairs.iter().find(|(old, _)| old == part), part) {
            (Some((_, new)), _) => Ok(Some(new.clone())),
            (None, Expr::Column(column)) if ungrouped.has_column(column) => {
                Err(not_grouped(column))
            }
            (None, _) => Ok(None),
        };
        nodes::rewrite_each(exprs, |expr| nodes::replace(expr, grouped))?;
        Ok(plan)
    }

    /// An aggregation whose results have fresh names. They are renamed above the node and not
    /// within it, where an alias would hide them from the optimiser's rewrite of `DISTINCT`.
    pub(super) fn aggregate_node(
        &mut self,
        input: LogicalPlan,
        keys: Vec<Expr>,
        aggregates: Vec<Expr>,
    ) -> Result<(LogicalPlan, Vec<Expr>)> {
        let mut names = std::collections::BTreeSet::new();
        let count = aggregates.len();
        let distinctly_named = |aggregate: Expr| {
            let name = aggregate.schema_name().to_string();
            if names.insert(name) { aggregate } else { named(aggregate, &self.fresh("aggregate")) }
        };
        let plan =
            nodes::aggregate(input, keys, aggregates.into_iter().map(distinctly_named).collect())?;
        let mut kept = nodes::columns_of(&plan);
        let results = kept.split_off(kept.len() - count);
        kept.retain(|key| {
            key.try_as_col().is_some_and(|key| {
                key.name != datafusion::logical_expr::Aggregate::INTERNAL_GROUPING_ID
            })
        });
        let fresh: Vec<Column> = results.iter().map(|_| self.fresh("aggregate")).collect();
        kept.extend(results.into_iter().zip(&fresh).map(|(result, column)| named(result, column)));
        Ok((
            if count == 0 && kept.len() == plan.schema().fields().len() {
                plan
            } else {
                nodes::project(plan, kept)?
            },
            fresh.into_iter().map(Expr::Column).collect(),
        ))
    }

    /// An expression that differs from a key only in its labels, or in the markers that each
    /// mention of a subquery has, becomes that key.
    pub(super) fn match_with_keys(
        &mut self,
        grouping: &mut Grouping,
        exprs: &mut [Expr],
    ) -> Result<()> {
        super::written_keys::match_extracts(&mut grouping.keys, exprs)?;
        self.match_labels(&grouping.keys, exprs)?;
        let (mut asked, mut pairs) = (std::mem::take(&mut self.scope().questions), Vec::new());
        for at in 0..asked.len() {
            understudy_values::checkpoint()?;
            let (question, kept) = &asked[at];
            if !grouping.keys.iter().any(|key| nodes::contains(&key.expr, |part| part == kept))
                || pairs.iter().any(|(old, _)| old == kept)
            {
                continue;
            }
            let same = asked.iter().filter(|(other, _)| other == question);
            let same = Vec::from_iter(same.map(|(_, answer)| (answer.clone(), kept.clone())));
            // The answer may itself be compared with the rows of another subquery.
            for (question, _) in &mut asked {
                if let Question::Any(lefts, ..) = question {
                    let lefts = lefts.iter_mut().map(|left| &mut left.expr);
                    nodes::rewrite_each(lefts, |left| nodes::substitute(left, &same))?;
                }
            }
            pairs.extend(same);
        }
        if pairs.is_empty() {
            return Ok(());
        }
        let spelled_alike = |expr: &Expr| nodes::substitute(expr.clone(), &pairs);
        let mut known: Vec<(Expr, Expr)> = Vec::new();
        for key in grouping.keys.iter_mut().filter(|key| has_subquery(&key.expr)) {
            let alike = spelled_alike(&key.expr)?;
            match known.iter().find(|(earlier, _)| *earlier == alike) {
                Some((_, earlier)) => key.expr = earlier.clone(),
                None => known.push((alike, key.expr.clone())),
            }
        }
        // Only whole keys are replaced. Any other mention is computed under guards of its own.
        let as_key = |part: &Expr| match part {
            Expr::AggregateFunction(call) if call.func.name() != "grouping" => {
                Ok(Some(part.clone()))
            }
            _ if !has_subquery(part) => Ok(Some(part.clone())),
            _ => {
                let alike = spelled_alike(part)?;
                Ok(known.iter().find(|(key, _)| *key == alike).map(|(_, key)| key.clone()))
            }
        };
        nodes::rewrite_each(exprs, |expr| nodes::replace(expr, as_key))
    }

    /// Grouping by a table's primary key is grouping by each of its columns that is used. Where
    /// there are several sets, all must have the key.
    fn add_dependent_columns(&self, grouping: &mut Grouping, exprs: &[Expr]) {
        let Some(scope) = self.scopes.last() else { return };
        let is_key = |expr: &Expr| grouping.keys.iter().any(|key| key.expr == *expr);
        let loose = nodes::find_all(exprs, |part| {
            is_aggregate(part) || is_key(part) || matches!(part, Expr::Column(_))
        });
        let is_in_every_set = |column: &Column| {
            let position = grouping.keys.iter().position(|it| it.expr.try_as_col() == Some(column));
            position.is_some_and(|at| grouping.sets.iter().flatten().all(|set| set.contains(&at)))
        };
        let is_determined = |column: &Column| {
            (scope.keys.iter().chain(&scope.converted))
                .any(|(key, all)| all.contains(column) && key.iter().all(is_in_every_set))
        };
        let dependent = scope.columns.iter().filter(|known| {
            let is_used = || {
                loose.contains(&Expr::Column(known.column.clone()))
                    || self.subqueries_use(exprs, &known.column)
            };
            (self.assumes_keys || is_determined(&known.column)) && is_used()
        });
        let dependent = Vec::from_iter(dependent.map(|known| known.value()));
        // One that is a key already stays null for the sets that lack it.
        let written = grouping.keys.len();
        dependent.into_iter().for_each(|value| _ = grouping.position(value));
        let added = written..grouping.keys.len();
        grouping.sets.iter_mut().flatten().for_each(|set| set.extend(added.clone()));
    }
}

pub fn not_grouped(column: &Column) -> SqlError {
    let name = column.flat_name();
    let name = name.split('#').next().unwrap_or(&name);
    SqlState::GROUPING_ERROR.error(format!(
        "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
    ))
}

fn match_grouping_arguments(aggregate: &mut Expr, keys: &[Expr], columns: &[Expr]) -> Result<()> {
    let Expr::AggregateFunction(call) = aggregate else { return Ok(()) };
    for argument in call.params.args.iter_mut().filter(|_| call.func.name() == "grouping") {
        let message =
            "arguments to GROUPING must be grouping expressions of the associated query level";
        let position = keys
            .iter()
            .position(|key| key == argument)
            .or_else(|| keys.iter().position(|key| unmarked(key) == argument))
            .ok_or_else(|| SqlState::GROUPING_ERROR.error(message))?;
        *argument = columns[position].clone();
    }
    Ok(())
}
