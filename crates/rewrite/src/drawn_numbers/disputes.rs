//! Refusing a `currval` or `lastval` whose value depends on an order that the plan does not keep.
//!
//! A *draw* is a call of `nextval` or `setval`, and a *read* is one of `currval` or `lastval`.
//! Within a statement they come in PostgreSQL's order only if:
//!
//! - both are in one select list, condition or `VALUES`;
//! - each row goes straight from one to the other, or [carries](super) its number;
//! - or one is over for all rows before the other begins, as it is beneath a sort.
//!
//! Any other pair is *disputed*. Two names can mean one sequence, so such a read is preceded by a
//! *check*: the same call with two more arguments, which name the sequences that are drawn from. It
//! fails with `0A000` if the call reads both, and is null otherwise. They differ where only the
//! order of two draws is in doubt.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan};

use super::{
    KEPT_ORDER, OUTER_VALUE, as_draw, as_read, counts_for_each_outer_row, first_present, is_fixed,
    is_for_each_outer_row, is_kept_order, is_outer_value, name_arguments, sequence_drawn,
};
use crate::lists::map_named;
use crate::other_mentions::is_subquery;
use crate::shared::Shared;

/// How the names begin of the columns that hold a part of an expression, computed beforehand.
pub const COMPUTED_ONCE: &str = "once";
/// Likewise for the results of the window functions that a query calls.
pub const WINDOW: &str = "window";
/// Likewise for the last column of a list's union, if the calls in its first input are certain to
/// be made before the list gives a row.
pub const WHOLE_FIRST_ROW: &str = "position after a whole row";

/// The same plan, with a check before each disputed read.
pub fn with_disputes_refused(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut disputes = Disputes::default();
    disputes.calls_in(&plan);
    let checked = |part: Expr| {
        let check = |(read, sequences): &(ScalarFunction, Pair)| {
            let args = [name_arguments(read), sequences].concat();
            Expr::ScalarFunction(ScalarFunction { args, ..read.clone() })
        };
        let own = disputes.0.iter().filter(|(read, _)| as_read(&part) == Some(read));
        let checks = Vec::from_iter(own.map(check));
        let is_checked = !checks.is_empty();
        Ok(Transformed::new_transformed(first_present([checks, vec![part]].concat()), is_checked))
    };
    let is_read = |part: &Expr| as_read(part).is_some();
    Ok(plan.transform_up(|node| map_named(node, is_read, |it| it.transform_up(checked)))?.data)
}

/// The names of two sequences.
type Pair = [Expr; 2];

/// When a call is made, as a node above it sees that.
#[derive(Clone, Copy, PartialEq)]
enum Timing {
    /// Just before its row arrives.
    WithItsRow,
    /// Perhaps earlier, but the row can carry the number that it has drawn.
    Carried,
    BeforeAllRows,
    Unknown,
}

#[derive(Clone, PartialEq)]
struct Call {
    function: ScalarFunction,
    timing: Timing,
    /// The ids of the shared subplans that it is in.
    shared: Vec<u64>,
    /// The columns with its subquery's answer, until a node uses them. PostgreSQL makes the call
    /// only at that point.
    answer: Vec<Column>,
    /// Whether it is within a correlated subquery or a function's body that may run more than once.
    is_repeated: bool,
}

impl Call {
    fn sequence(&self) -> Expr {
        sequence_drawn(self.function.args.first())
    }

    fn is_copied_in(&self, others: &[Call]) -> bool {
        others.iter().flat_map(|other| &other.shared).any(|id| self.shared.contains(id))
    }
}

/// Those of a plan.
#[derive(Default)]
struct Calls {
    draws: Vec<Call>,
    /// But for those that follow a draw of their own node, which nothing else can come between.
    reads: Vec<Call>,
    /// Draws of which either may be a row's last.
    rivals: Vec<Pair>,
}

fn add<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}

#[derive(Default)]
struct Disputes(Vec<(ScalarFunction, Pair)>);

impl Disputes {
    fn note(&mut self, read: &ScalarFunction, one: &Call, other: &Call) {
        add(&mut self.0, (read.clone(), [one.sequence(), other.sequence()]));
    }

    #[recursive::recursive]
    fn calls_in(&mut self, plan: &LogicalPlan) -> Calls {
        let mut inputs = Vec::from_iter(plan.inputs().into_iter().map(|it| self.calls_in(it)));
        self.between_inputs(plan, &inputs);
        if let (LogicalPlan::Join(join), [left, right]) = (plan, &mut inputs[..]) {
            join_sides(join, left, right);
        }
        let first_reads = take_first_reads(plan, &mut inputs);
        let mut calls = Calls::default();
        for Calls { draws, reads, rivals } in inputs {
            draws.into_iter().for_each(|draw| add(&mut calls.draws, draw));
            reads.into_iter().for_each(|read| add(&mut calls.reads, read));
            rivals.into_iter().for_each(|pair| add(&mut calls.rivals, pair));
        }
        let own = self.within_node(plan, &mut calls);
        calls.draws.extend(own.draws);
        calls.reads.extend(own.reads);
        for call in calls.draws.iter_mut().chain(&mut calls.reads) {
            call.timing = timing_above(plan, call);
            call.shared.extend(Shared::of(plan).map(|shared| shared.id));
            call.answer.retain(|column| plan.schema().has_column(column));
        }
        calls.reads.extend(first_reads);
        if ends_calls(plan) {
            calls.rivals.clear();
        }
        calls
    }

    /// The inputs of a join or a union are read in any order.
    fn between_inputs(&mut self, plan: &LogicalPlan, inputs: &[Calls]) {
        let is_union = matches!(plan, LogicalPlan::Union(_));
        for (at, ours) in inputs.iter().enumerate().filter(|(_, it)| !it.reads.is_empty()) {
            for theirs in inputs[..at].iter().chain(&inputs[at + 1..]) {
                // Between branches, those are left to `other_mentions`.
                let draws = theirs.draws.iter();
                for draw in draws.filter(|it| !(is_union && it.is_copied_in(&ours.draws))) {
                    let reads = ours.reads.iter().filter(|it| !it.is_copied_in(&theirs.reads));
                    reads.for_each(|read| self.note(&read.function, draw, draw));
                }
            }
        }
    }

    /// Compares the node's own calls with each other and with those `beneath`, and returns them.
    fn within_node(&mut self, node: &LogicalPlan, beneath: &mut Calls) -> Calls {
        use LogicalPlan::{Aggregate, Filter, Projection, Values};
        let is_row_by_row = matches!(node, Projection(_) | Filter(_));
        let is_in_order = is_row_by_row || matches!(node, Values(_));
        let answered = Vec::from_iter(beneath.draws.iter().map(|it| !it.answer.is_empty()));
        let (expressions, mut own) = (node.expressions(), Calls::default());
        let rows = match node {
            Values(list) => Vec::from_iter(list.values.iter().map(Vec::as_slice)),
            _ => vec![&expressions[..]],
        };
        let timing = match node {
            Values(list) if list.values.len() > 1 => Timing::Carried,
            _ if is_in_order => Timing::WithItsRow,
            _ => Timing::Unknown,
        };
        for row in rows {
            let mut certain: Vec<&ScalarFunction> = Vec::new();
            for Step { part, is_conditional, column } in steps(node, row) {
                let call = |function: &ScalarFunction| Call {
                    function: function.clone(),
                    timing,
                    shared: Vec::new(),
                    answer: Vec::from_iter(column.clone()),
                    is_repeated: has_several_outer_rows(node),
                };
                if let Expr::Column(used) = part {
                    let calls = beneath.draws.iter_mut().chain(&mut beneath.reads);
                    calls.filter(|it| it.answer.contains(used)).for_each(|it| it.answer.clear());
                } else if let Some(draw) = as_draw(part).map(call) {
                    for read in &beneath.reads {
                        let is_earlier = read.timing == Timing::BeforeAllRows
                            || (read.timing == Timing::WithItsRow && is_row_by_row);
                        if !is_earlier || !read.answer.is_empty() {
                            self.note(&read.function, &draw, &draw);
                        }
                    }
                    for (other, &is_answer) in beneath.draws.iter().zip(&answered) {
                        if is_answer || (is_conditional && other.timing == Timing::Carried) {
                            add(&mut beneath.rivals, [draw.sequence(), other.sequence()]);
                        }
                    }
                    certain.extend(as_draw(part).filter(|_| is_in_order && !is_conditional));
                    add(&mut own.draws, draw);
                } else if let Some(read) = as_read(part) {
                    let is_settled = certain.iter().any(|draw| settles(draw, read));
                    let can_carry = (is_row_by_row || matches!(node, Aggregate(_)))
                        && read.args.iter().all(is_fixed);
                    for (draw, &is_answer) in beneath.draws.iter().zip(&answered) {
                        let is_known = match draw.timing {
                            _ if is_settled => !is_answer,
                            Timing::WithItsRow => is_row_by_row || can_carry,
                            Timing::Carried => can_carry,
                            Timing::BeforeAllRows => true,
                            Timing::Unknown => false,
                        };
                        if !is_known || !draw.answer.is_empty() {
                            self.note(read, draw, draw);
                        }
                    }
                    if !is_settled {
                        add(&mut own.reads, call(read));
                    }
                }
            }
        }
        for Call { function: read, .. } in &own.reads {
            beneath.rivals.iter().for_each(|pair| add(&mut self.0, (read.clone(), pair.clone())));
            for draw in &own.draws {
                // The node's own draw would hide the carried number, even if it came later.
                let carried = beneath.draws.iter().filter(|it| it.timing == Timing::Carried);
                let others = carried.chain((!is_in_order).then_some(draw));
                others.for_each(|other| self.note(read, draw, other));
            }
        }
        own
    }
}

/// The reads in the subqueries of a list's [first row](WHOLE_FIRST_ROW). A later row that names the
/// same `WITH` query does not make them again.
fn take_first_reads(plan: &LogicalPlan, inputs: &mut [Calls]) -> Vec<Call> {
    let (LogicalPlan::Union(union), [first, later @ ..]) = (plan, inputs) else {
        return Vec::new();
    };
    if !union.schema.fields().last().is_some_and(|it| it.name().starts_with(WHOLE_FIRST_ROW)) {
        return Vec::new();
    }
    let is_over = |read: &mut Call| read.timing == Timing::BeforeAllRows;
    let reads = Vec::from_iter(first.reads.extract_if(.., is_over));
    later.iter_mut().for_each(|calls| calls.reads.retain(|read| !read.is_copied_in(&reads)));
    reads
}

/// Whether `read` is certain to give the number of `draw`, or of a later one, if it follows that.
fn settles(draw: &ScalarFunction, read: &ScalarFunction) -> bool {
    draw.name().ends_with("nextval") && draw.args.starts_with(name_arguments(read))
}

/// Gives the calls on each side of a join the timing that they have above it.
fn join_sides(join: &Join, left: &mut Calls, right: &mut Calls) {
    right.draws.retain(|draw| !draw.is_copied_in(&left.draws));
    right.reads.retain(|read| !read.is_copied_in(&left.reads));
    for one in &left.draws {
        let pairs = right.draws.iter().map(|other| [one.sequence(), other.sequence()]);
        pairs.for_each(|pair| add(&mut left.rivals, pair));
    }
    for (calls, side) in [(left, &join.left), (&mut *right, &join.right)] {
        for call in calls.draws.iter_mut().chain(&mut calls.reads) {
            if call.timing == Timing::WithItsRow {
                call.timing = if is_single(side) { Timing::BeforeAllRows } else { Timing::Carried };
            }
        }
    }
    if !is_subquery(&join.right) {
        return;
    }
    for call in right.draws.iter_mut().chain(&mut right.reads) {
        call.answer = join.right.schema().columns();
        match (join.join_type, call.timing) {
            // The subquery is correlated, so PostgreSQL runs it again for each row.
            (JoinType::Left, Timing::BeforeAllRows)
            | (JoinType::LeftSemi | JoinType::LeftAnti, Timing::Carried) => {
                call.timing = Timing::Unknown;
            }
            _ => {}
        }
    }
}

/// Whether it is certain to give at most one row.
#[recursive::recursive]
fn is_single(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Values(list) => list.values.len() <= 1,
        LogicalPlan::Aggregate(grouping) => grouping.group_expr.is_empty(),
        LogicalPlan::Join(join) if join.join_type == JoinType::Full => false,
        LogicalPlan::EmptyRelation(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Extension(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Join(_) => plan.inputs().into_iter().all(is_single),
        _ => false,
    }
}

/// Whether its rows carry the values of outer rows, of which there may be more than one.
fn has_several_outer_rows(node: &LogicalPlan) -> bool {
    let carries = |node: &LogicalPlan| {
        node.schema().fields().iter().any(|field| field.name().starts_with(OUTER_VALUE))
    };
    // The distinct outer values are found by an aggregation, and are then given those names.
    let brings_several = |node: &LogicalPlan| {
        let [LogicalPlan::Aggregate(distinct)] = node.inputs()[..] else { return Ok(false) };
        Ok(carries(node) && distinct.aggr_expr.is_empty() && !is_single(&distinct.input))
    };
    carries(node) && node.exists(brings_several).expect("the visitor does not fail")
}

/// Whether the node takes in all its rows before it gives one, in PostgreSQL too.
pub(super) fn ends_calls(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Aggregate(grouping) => !is_for_each_outer_row(grouping),
        LogicalPlan::Sort(sort) => !is_kept_order(sort),
        _ => false,
    }
}

/// Whether PostgreSQL would take in the rows of one outer row, where this takes in those of all.
/// No number is carried through it, and the last of all is not the one that is wanted.
fn arranges_for_each_outer_row(node: &LogicalPlan) -> bool {
    let arranges = |call: &Expr| {
        let Expr::Alias(named) = call else { return false };
        let Expr::WindowFunction(function) = &*named.expr else { return false };
        function.params.partition_by.iter().any(is_outer_value)
            && !named.name.starts_with(KEPT_ORDER)
            && !counts_for_each_outer_row(call, node.inputs()[0])
    };
    match node {
        LogicalPlan::Aggregate(it) => ends_calls(node) && it.group_expr.iter().any(is_outer_value),
        LogicalPlan::Window(window) => window.window_expr.iter().any(arranges),
        _ => false,
    }
}

/// For a call in `node`, or beneath it.
fn timing_above(node: &LogicalPlan, call: &Call) -> Timing {
    match (node, call.timing) {
        (_, Timing::WithItsRow | Timing::Carried)
            if call.is_repeated && arranges_for_each_outer_row(node) =>
        {
            Timing::Unknown
        }
        _ if ends_calls(node) => Timing::BeforeAllRows,
        (LogicalPlan::RecursiveQuery(_), _) | (LogicalPlan::Union(_), Timing::BeforeAllRows) => {
            Timing::Unknown
        }
        (_, Timing::BeforeAllRows | Timing::Unknown) => call.timing,
        (LogicalPlan::Window(window), _) => {
            let mut timings = window.window_expr.iter().map(timing_above_window);
            let first = timings.next().unwrap_or(call.timing);
            if timings.all(|other| other == first) { first } else { Timing::Unknown }
        }
        (LogicalPlan::Aggregate(_) | LogicalPlan::Sort(_), _) => Timing::Carried,
        _ => call.timing,
    }
}

/// Without a sort, how far PostgreSQL reads ahead depends on the function and its frame.
fn timing_above_window(call: &Expr) -> Timing {
    let Expr::Alias(named) = call else { return Timing::Carried };
    match &*named.expr {
        Expr::WindowFunction(call) if named.name.starts_with(WINDOW) => {
            if call.params.partition_by.len() + call.params.order_by.len() > 0 {
                Timing::BeforeAllRows
            } else if call.fun.name() == "row_number" {
                Timing::Carried
            } else {
                Timing::Unknown
            }
        }
        _ => Timing::Carried,
    }
}

/// A column or a call in one of a node's expressions.
struct Step<'e> {
    part: &'e Expr,
    is_conditional: bool,
    /// The expression's own column, if it stands for a part of a later one.
    column: Option<Column>,
}

/// In the order in which they are computed. A column that is only passed on is not among them.
fn steps<'e>(node: &LogicalPlan, exprs: &'e [Expr]) -> Vec<Step<'e>> {
    #[recursive::recursive]
    fn visit<'e>(step: Step<'e>, steps: &mut Vec<Step<'e>>) {
        let is_conditional = step.is_conditional
            || matches!(step.part, Expr::Case(_))
            || matches!(step.part, Expr::BinaryExpr(both) if both.op.is_logic_operator());
        let visited = step.part.apply_children(|part| {
            visit(Step { part, is_conditional, column: step.column.clone() }, steps);
            Ok(TreeNodeRecursion::Continue)
        });
        visited.expect("the visitor does not fail");
        if matches!(step.part, Expr::Column(_) | Expr::ScalarFunction(_)) {
            steps.push(step);
        }
    }
    let mut steps = Vec::new();
    for part in exprs.iter().filter(|it| it.try_as_col().is_none()) {
        let column = match part {
            Expr::Alias(it) if it.name.split('#').next() == Some(COMPUTED_ONCE) => {
                Some(Column::new(it.relation.clone(), &it.name))
            }
            _ => None,
        };
        visit(Step { part, is_conditional: false, column }, &mut steps);
    }
    // A join reads a subquery's keys, and not its answer.
    if matches!(node, LogicalPlan::Join(_)) {
        steps.retain(|step| step.part.try_as_col().is_none());
    }
    steps
}
