//! Giving `currval` and `lastval` the number that their own row drew.
//!
//! PostgreSQL takes a row through a join, or into its table, before it draws the next row's number.
//! Here a join or a write may take in all its rows first. So the value is read just after the row
//! has drawn it, and is carried up to the call as one more column. A sort or a grouping ends the
//! calls beneath it in PostgreSQL too, so nothing is carried through those. Nor is it out of a
//! `WITH` query that [another of its mentions](crate::other_mentions) has read to the end.
//!
//! That early reading is a *probe*: the same call with one more argument, which names the sequence
//! that was drawn from. It never fails, and is null unless the call reads that sequence.

mod disputes;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::functions::core::expr_fn::{get_field, r#struct};
use datafusion::functions_aggregate::min_max::max;
use datafusion::logical_expr::expr::{Case, ScalarFunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Filter, JoinType, LogicalPlan, Projection, Sort, Union, Values,
    lit,
};
use understudy_functions::call;

pub use self::disputes::{COMPUTED_ONCE, WHOLE_FIRST_ROW, WINDOW};
use self::disputes::{ends_calls, with_disputes_refused};
use crate::lists::map_named;
use crate::other_mentions::{Mention, OtherMentions};
use crate::shared::Shared;

/// How the name begins of the first key of a sort that the query does not ask for, and of a
/// numbering that only records the order which rows have.
pub const KEPT_ORDER: &str = "kept order";
/// The kind of [`KEPT_ORDER`] by which a list's union is sorted. Its inputs are in that order.
pub const PLACE_IN_LIST: &str = "kept order of a list";

/// Likewise for the number of an element in its array, or of a branch in its union.
pub const PLACE: &str = "place in its source";

/// How the names begin of the columns in which a subquery carries the outer rows' values.
pub const OUTER_VALUE: &str = "outer value";

fn as_call<'e>(part: &'e Expr, names: [&str; 2]) -> Option<&'e ScalarFunction> {
    let Expr::ScalarFunction(call) = part else { return None };
    names.contains(&call.name().strip_prefix("pg_catalog.")?).then_some(call)
}

/// A probe is one, but a [check](disputes) is not.
pub fn as_read(part: &Expr) -> Option<&ScalarFunction> {
    as_call(part, ["currval", "lastval"]).filter(|it| it.args.len() <= name_arguments(it).len() + 1)
}

/// The arguments that a statement gives to a read: one name, or none.
fn name_arguments(read: &ScalarFunction) -> &[Expr] {
    &read.args[..usize::from(read.name().ends_with("currval"))]
}

pub fn as_draw(part: &Expr) -> Option<&ScalarFunction> {
    as_call(part, ["nextval", "setval"])
}

fn is_fixed(argument: &Expr) -> bool {
    !argument.any_column_refs() && !argument.is_volatile()
}

fn is_probe(read: &ScalarFunction) -> bool {
    read.args.len() > name_arguments(read).len()
}

/// Each distinct call that `pick` finds.
fn calls_in(exprs: &[Expr], pick: fn(&Expr) -> Option<&ScalarFunction>) -> Vec<&ScalarFunction> {
    let mut calls = Vec::new();
    for expr in exprs {
        let visited = expr.apply(|part| {
            calls.extend(pick(part).filter(|call| !calls.contains(call)));
            Ok(TreeNodeRecursion::Continue)
        });
        visited.expect("the visitor does not fail");
    }
    calls
}

/// Without `drawn`, it is taken to read the sequence that was drawn from.
fn probe(read: &ScalarFunction, drawn: Option<&Expr>) -> Expr {
    let args = [name_arguments(read), &[sequence_drawn(drawn)]].concat();
    Expr::ScalarFunction(ScalarFunction { args, ..read.clone() })
}

/// A name that varies from row to row becomes the empty one, which stands for any sequence.
fn sequence_drawn(name: Option<&Expr>) -> Expr {
    let any = lit(ScalarValue::Utf8View(Some(String::new())));
    name.filter(|name| is_fixed(name)).cloned().unwrap_or(any)
}

/// One for each sequence that `exprs` draw from.
fn probes(read: &ScalarFunction, exprs: &[Expr]) -> Vec<Expr> {
    calls_in(exprs, as_draw).into_iter().map(|draw| probe(read, draw.args.first())).collect()
}

fn first_present(mut values: Vec<Expr>) -> Expr {
    let last = values.pop().unwrap_or(lit(ScalarValue::Int64(None)));
    if values.is_empty() {
        return last;
    }
    let branch = |value: Expr| (Box::new(value.clone().is_not_null()), Box::new(value));
    Expr::Case(Case::new(None, values.into_iter().map(branch).collect(), Some(Box::new(last))))
}

/// What takes the place of `read` among `exprs`, whose own draws are later than the `carried` one.
fn reading(read: &ScalarFunction, exprs: &[Expr], carried: Expr) -> Expr {
    first_present([probes(read, exprs), vec![carried, Expr::ScalarFunction(read.clone())]].concat())
}

fn replace_read(expr: Expr, read: &ScalarFunction, with: &Expr) -> Result<Transformed<Expr>> {
    expr.transform_up(|part| {
        Ok(match as_read(&part) == Some(read) {
            true => Transformed::yes(with.clone()),
            false => Transformed::no(part),
        })
    })
}

fn makes_call(plan: &LogicalPlan, pick: fn(&Expr) -> Option<&ScalarFunction>) -> Result<bool> {
    plan.exists(|node| Ok(!calls_in(&node.expressions(), pick).is_empty()))
}

/// For `exprs` that will be computed over a copy of the rows of `plan`, as `RETURNING` is. Gives
/// the values that the copy needs too, and makes `exprs` take the nth of those from `column(n)`.
pub fn numbers_to_carry(
    plan: &LogicalPlan,
    exprs: &mut [Expr],
    column: impl Fn(usize) -> Expr,
) -> understudy_values::Result<Vec<Expr>> {
    let (written, mut values) = (exprs.to_vec(), Vec::new());
    if !calls_in(&written, as_draw).is_empty() && makes_call(plan, as_read)? {
        return Err(understudy_values::SqlError::unsupported(
            "nextval or setval in RETURNING, for rows that call currval or lastval",
        ));
    }
    for read in calls_in(&written, as_read) {
        if !makes_call(plan, as_draw)? {
            break;
        } else if !read.args.iter().all(is_fixed) {
            return Err(understudy_values::SqlError::unsupported(
                "currval of a name that varies in RETURNING, for rows that call nextval",
            ));
        }
        let value = reading(read, &written, column(values.len()));
        for expr in exprs.iter_mut() {
            *expr = replace_read(std::mem::take(expr), read, &value)?.data;
        }
        values.push(probe(read, None));
    }
    Ok(values)
}

/// The names of the relations in `plan` of which PostgreSQL may have read only some rows, when the
/// plan calls `currval` or `lastval`.
pub fn unfinished_at_reads(plan: &LogicalPlan) -> Result<Vec<String>> {
    let mut names = Vec::new();
    if makes_call(plan, as_read)? {
        plan.apply(|node| {
            if let LogicalPlan::SubqueryAlias(named) = node {
                names.push(named.alias.table().to_owned());
            }
            let is_finished = ends_calls(node) && !makes_call(node, as_read)?;
            Ok(if is_finished { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
        })?;
    }
    Ok(names)
}

/// For a plan that is about to be optimized.
pub fn with_own_numbers(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let draws = |node: &LogicalPlan| {
        let visited = node.apply_expressions(|expr| {
            Ok(match expr.exists(|part| Ok(as_draw(part).is_some()))? {
                true => TreeNodeRecursion::Stop,
                false => TreeNodeRecursion::Continue,
            })
        });
        Ok(visited? == TreeNodeRecursion::Stop)
    };
    if !plan.exists(draws)? {
        return Ok(None);
    }
    let mut exprs = Vec::new();
    plan.apply(|node| {
        exprs.extend(node.expressions());
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut reads = calls_in(&exprs, as_read);
    let mut plan = plan.clone();
    if !reads.is_empty() {
        plan = with_disputes_refused(plan.transform_up(drawing_before_grouping)?.data)?;
    }
    reads.retain(|read| read.args.iter().all(is_fixed));
    let mentions = OtherMentions::in_statement(&plan)?;
    let mut carrier = Carrier { reads: &reads, mentions, ..Carrier::default() };
    let plan = carrier.supply_all(plan)?.data;
    Ok(Some(plan.transform_up(listed_row_by_row)?.data))
}

/// Moves the arguments that draw or read numbers out of an aggregation that draws, and into a
/// projection, which can be computed a row at a time.
fn drawing_before_grouping(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(grouping) = &node else { return Ok(Transformed::no(node)) };
    if calls_in(&grouping.aggr_expr, as_draw).is_empty() {
        return Ok(Transformed::no(node));
    }
    let (mut columns, mut calls) = (columns_of(&grouping.input), Vec::new());
    for written in &grouping.aggr_expr {
        let mut call = written.clone().unalias();
        if let Expr::AggregateFunction(call) = &mut call {
            for argument in &mut call.params.args {
                if argument.exists(|part| Ok(as_draw(part).or(as_read(part)).is_some()))? {
                    let name = format!("drawn argument {}", columns.len());
                    let column = Column::new_unqualified(&name).into();
                    columns.push(std::mem::replace(argument, column).alias(name));
                }
            }
        }
        calls.push(call.alias_if_changed(written.schema_name().to_string())?);
    }
    let input = Arc::new(project(grouping.input.as_ref().clone(), columns)?);
    let grouping = Aggregate::try_new(input, grouping.group_expr.clone(), calls)?;
    Ok(Transformed::yes(LogicalPlan::Aggregate(grouping)))
}

/// Whether it gives the value of a correlated subquery or a function's body for each outer row.
fn is_for_each_outer_row(grouping: &Aggregate) -> bool {
    !grouping.aggr_expr.is_empty()
        && grouping.group_expr.iter().all(is_outer_value)
        && !grouping.group_expr.is_empty()
}

fn is_outer_value(key: &Expr) -> bool {
    key.try_as_col().is_some_and(|it| it.name.starts_with(OUTER_VALUE))
}

pub fn is_kept_order(sort: &Sort) -> bool {
    sort.expr[0].expr.try_as_col().is_some_and(|key| key.name.starts_with(KEPT_ORDER))
}

/// Whether `key` is a [`KEPT_ORDER`] or [`PLACE`] column of `plan`, or a copy of one.
#[recursive::recursive]
fn records_order(key: &Expr, plan: &LogicalPlan) -> bool {
    let Some(Column { name, .. }) = key.try_as_col() else { return false };
    let copies_one = |node: &LogicalPlan| {
        let LogicalPlan::Projection(Projection { expr, input, .. }) = node else {
            return Ok(false);
        };
        Ok(expr.iter().any(|column| match column {
            Expr::Alias(copy) => copy.name == *name && records_order(&copy.expr, input),
            _ => false,
        }))
    };
    name.starts_with(KEPT_ORDER)
        || name.starts_with(PLACE)
        || plan.exists(copies_one).expect("the visitor does not fail")
}

/// Whether it only numbers the rows of a correlated subquery or a function's body, as a `LIMIT`
/// there needs. PostgreSQL has no such step, and takes those rows one by one.
fn counts_for_each_outer_row(call: &Expr, input: &LogicalPlan) -> bool {
    let Expr::Alias(named) = call else { return false };
    let Expr::WindowFunction(call) = &*named.expr else { return false };
    !named.name.starts_with(WINDOW)
        && !call.params.partition_by.is_empty()
        && call.params.partition_by.iter().all(is_outer_value)
        && call.params.order_by.first().is_none_or(|key| records_order(&key.expr, input))
}

fn columns_of(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

fn project(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection)
}

fn last_column(plan: &LogicalPlan) -> Expr {
    columns_of(plan).pop().expect("a number was carried")
}

#[derive(Default)]
struct Carrier<'p> {
    names_made: usize,
    /// All of the statement's.
    reads: &'p [&'p ScalarFunction],
    /// Which column of each shared subplan has the number for each of those.
    shared: HashMap<(u64, ScalarFunction), usize>,
    mentions: OtherMentions,
    /// The mentions of shared subplans that draw numbers before the rows in hand are read.
    earlier: Vec<Mention>,
}

impl Carrier<'_> {
    /// The copies of a shared subplan must stay alike, so each keeps every number that is read.
    fn share(&mut self, shared: &Shared) -> Result<LogicalPlan> {
        let mut input = shared.input.clone();
        for &read in self.reads {
            if let Some(extended) = self.carry(&input, read)? {
                self.shared.insert((shared.id, read.clone()), input.schema().fields().len());
                input = extended;
            }
        }
        project(Shared { id: shared.id, input }.into_plan(), columns_of(&shared.input))
    }

    /// Supplies each node of the plan, from the bottom up.
    #[recursive::recursive]
    fn supply_all(&mut self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let (before, is_union) = (self.earlier.clone(), matches!(plan, LogicalPlan::Union(_)));
        // Its copies must stay alike, wherever they stand.
        if Shared::of(&plan).is_some() {
            self.earlier.clear();
        }
        let inputs = plan.map_children(|input| {
            let input = self.supply_all(input)?;
            if is_union {
                self.earlier.extend(self.mentions.in_branch(&input.data));
            }
            Ok(input)
        });
        let supplied = inputs?.transform_data(|node| {
            self.earlier.retain(|mention| before.contains(mention));
            self.supply(node)
        });
        self.earlier = before;
        supplied
    }

    /// Brings to a node the numbers that its own calls read.
    fn supply(&mut self, mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        use LogicalPlan::{Aggregate, Filter, Projection};
        if let Some(shared) = Shared::of(&node) {
            return self.share(shared).map(Transformed::yes);
        } else if !matches!(node, Projection(_) | Filter(_) | Aggregate(_)) {
            return Ok(Transformed::no(node));
        }
        let (written, columns, mut has_changed) = (node.expressions(), columns_of(&node), false);
        for read in calls_in(&written, as_read) {
            if read.args.iter().all(is_fixed)
                && let Some(input) = self.carry(node.inputs()[0], read)?
            {
                let value = reading(read, &written, last_column(&input));
                let replace = |expr| replace_read(expr, read, &value);
                node = map_named(node, |part| as_read(part).is_some(), replace)?.data;
                node = node.map_children(|_| Ok(Transformed::yes(input.clone())))?.data;
                has_changed = true;
            }
        }
        if has_changed && matches!(node, Filter(_)) {
            node = project(node, columns)?;
        }
        Ok(Transformed::new_transformed(node, has_changed))
    }

    fn name(&mut self) -> String {
        self.names_made += 1;
        format!("drawn number {}", self.names_made)
    }

    /// The same rows with a last column for `read`, unless they bring no number.
    #[recursive::recursive]
    fn carry(&mut self, plan: &LogicalPlan, read: &ScalarFunction) -> Result<Option<LogicalPlan>> {
        let passes_on = match plan {
            LogicalPlan::Values(list) => return self.carry_from_list(list, read),
            LogicalPlan::Union(_) => return self.carry_through_union(plan, read),
            LogicalPlan::Join(join) => match join.join_type {
                JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => 2,
                _ => 1,
            },
            // A write has windows of its own, which find the rows that conflict.
            LogicalPlan::Window(window) => {
                let sorts = |part: &Expr| {
                    Ok(matches!(part, Expr::WindowFunction(call)
                        if call.params.partition_by.len() + call.params.order_by.len() > 0))
                };
                let call = &window.window_expr[0];
                let is_unasked = matches!(call, Expr::Alias(it) if it.name.starts_with(KEPT_ORDER))
                    || counts_for_each_outer_row(call, &window.input);
                usize::from(is_probe(read) || is_unasked || !call.exists(sorts)?)
            }
            LogicalPlan::Sort(sort) => usize::from(is_kept_order(sort)),
            LogicalPlan::Aggregate(grouping) if is_for_each_outer_row(grouping) => {
                let Some(input) = self.carry(&grouping.input, read)? else { return Ok(None) };
                let last = max(last_column(&input)).alias(self.name());
                let calls = [grouping.aggr_expr.clone(), vec![last]].concat();
                let grouping = Aggregate::try_new(input.into(), grouping.group_expr.clone(), calls);
                return Ok(Some(LogicalPlan::Aggregate(grouping?)));
            }
            LogicalPlan::Aggregate(_) | LogicalPlan::RecursiveQuery(_) => 0,
            _ if let Some(shared) = Shared::of(plan) => {
                let at = self.shared.get(&(shared.id, read.clone()));
                let has_earlier = |is_exhaustive| {
                    self.earlier.contains(&Mention { id: shared.id, is_exhaustive })
                };
                let Some(&at) = at.filter(|_| !has_earlier(true)) else { return Ok(None) };
                let mut columns = columns_of(plan);
                let mut number = columns[at].clone();
                if has_earlier(false) {
                    number = call("undisputed_number_int8_int8", [number, probe(read, None)]);
                }
                columns.push(number.alias(self.name()));
                return project(plan.clone(), columns).map(Some);
            }
            _ => 1,
        };
        let (mut inputs, mut carried) = (Vec::new(), Vec::new());
        let all = plan.inputs();
        for (nth, input) in all.iter().enumerate().take(passes_on) {
            let extended = self.carry_after(self.mentions.opposite(plan, nth), input, read)?;
            carried.extend(extended.iter().map(last_column));
            inputs.push(extended);
        }
        let drawn = match plan {
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => {
                probes(read, &plan.expressions())
            }
            _ => Vec::new(),
        };
        if carried.is_empty() && drawn.is_empty() {
            return Ok(None);
        }
        let mut inputs = inputs.into_iter();
        let replace =
            |old| Ok(inputs.next().flatten().map_or(Transformed::no(old), Transformed::yes));
        let mut node = plan.clone().map_children(replace)?.data;
        if let LogicalPlan::Projection(projection) = &mut node {
            projection.expr.extend(carried.iter().cloned());
        }
        let node = node.recompute_schema()?;
        if let (LogicalPlan::SubqueryAlias(_), [only]) = (&node, &mut carried[..]) {
            *only = last_column(&node);
        }
        let draws = !drawn.is_empty();
        let number = first_present([drawn, carried].concat()).alias(self.name());
        let node = project(node, [columns_of(plan), vec![number]].concat())?;
        if !draws {
            return Ok(Some(node));
        }
        // A projection above would be merged with this one, and might make the probe come first.
        let always_true = call("unchanged", [lit(true), last_column(&node)]);
        Ok(Some(LogicalPlan::Filter(Filter::try_new(always_true, Arc::new(node))?)))
    }

    /// Likewise for rows that come only once the `earlier` mentions have been read.
    fn carry_after(
        &mut self,
        earlier: Vec<Mention>,
        plan: &LogicalPlan,
        read: &ScalarFunction,
    ) -> Result<Option<LogicalPlan>> {
        let count = self.earlier.len();
        self.earlier.extend(earlier);
        let extended = self.carry(plan, read);
        self.earlier.truncate(count);
        extended
    }

    fn carry_from_list(
        &mut self,
        list: &Values,
        read: &ScalarFunction,
    ) -> Result<Option<LogicalPlan>> {
        let mut values = list.values.clone();
        if values.iter().all(|row| calls_in(row, as_draw).is_empty()) {
            return Ok(None);
        }
        values.iter_mut().for_each(|row| row.push(first_present(probes(read, row))));
        let added = Schema::new(vec![Field::new(
            self.name(),
            understudy_values::SqlType::Int8.arrow(),
            true,
        )]);
        let schema = Arc::new(list.schema.join(&added.try_into()?)?);
        Ok(Some(LogicalPlan::Values(Values { schema, values })))
    }

    fn carry_through_union(
        &mut self,
        union: &LogicalPlan,
        read: &ScalarFunction,
    ) -> Result<Option<LogicalPlan>> {
        let (name, mut branches, mut has_any) = (self.name(), Vec::new(), false);
        let inputs = union.inputs();
        for (nth, &input) in inputs.iter().enumerate() {
            let earlier = inputs[..nth].iter().flat_map(|it| self.mentions.in_branch(it));
            let extended = self.carry_after(earlier.collect(), input, read)?;
            has_any |= extended.is_some();
            let number = first_present(extended.iter().map(last_column).collect()).alias(&name);
            let columns = [columns_of(input), vec![number]].concat();
            branches.push(Arc::new(project(extended.unwrap_or_else(|| input.clone()), columns)?));
        }
        if !has_any {
            return Ok(None);
        }
        let extended = LogicalPlan::Union(Union::try_new_with_loose_types(branches)?);
        let names = union.schema().columns().into_iter().chain([Column::new_unqualified(name)]);
        let columns = columns_of(&extended).into_iter().zip(names);
        let columns = columns.map(|(held, name)| held.alias_qualified(name.relation, name.name));
        project(extended, columns.collect()).map(Some)
    }
}

/// DataFusion computes a list of `VALUES` column by column. If calls in two columns can see each
/// other, each row is made a single value, which is then taken apart.
fn listed_row_by_row(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Values(Values { schema, values }) = &node else {
        return Ok(Transformed::no(node));
    };
    // Two names can mean one sequence, so any two columns count.
    let calls = |at: &usize| {
        let is_call = |part: &Expr| Ok(as_draw(part).or(as_read(part)).is_some());
        values.iter().any(|row| row[*at].exists(is_call).unwrap_or(false))
    };
    if values.len() < 2 || (0..schema.fields().len()).filter(calls).count() < 2 {
        return Ok(Transformed::no(node));
    }
    let rows = Vec::from_iter(values.iter().map(|row| vec![r#struct(row.clone())]));
    let row = Field::new("row", rows[0][0].get_type(schema)?, true);
    let whole = Arc::new(Schema::new(vec![row]).try_into()?);
    let rows = LogicalPlan::Values(Values { schema: whole, values: rows });
    let field = |(at, name): (usize, Column)| {
        get_field(last_column(&rows), format!("c{at}")).alias_qualified(name.relation, name.name)
    };
    let fields = schema.columns().into_iter().enumerate().map(field).collect();
    project(rows, fields).map(Transformed::yes)
}
