//! `EXPLAIN`: the plan as a tree of steps, saying at each edge between fragments which workers run
//! what lies below it.
//!
//! A step comes with the planner's estimate of its rows. If the plan was run, it also has the rows
//! and the time that were [measured](understudy_operators::measured), wherever it ran.

mod expressions;
mod nodes;
mod step;

use std::collections::BTreeSet;
use std::time::Duration;

use datafusion::physical_plan::coop::CooperativeExec;
use understudy_dispatch::{Counts, Division, StepCount, StepCounts};
use understudy_operators::{
    Exchange, Fragment, GatewayBroadcast, Gather, Operation, PerPart, Plan, RuntimeFilter, Scan,
    Steps, step_for, steps_of,
};
use understudy_placement::WorkerId;
use understudy_planner::Estimator;

use super::Attempt;
use nodes::{Described, Names};
pub use step::{Edge, Explanation, Step, milliseconds};

const MAX_WORKERS_NAMED: usize = 4;

/// `ran` is how many rows the plan gave and how long it took, if it was run.
pub(super) fn explanation(
    attempt: &Attempt,
    plan: &Plan,
    ran: Option<(usize, Duration)>,
) -> Explanation {
    let counts = &attempt.caller.row_counts;
    let measured = ran.map(|_| (counts.take(), counts.take_steps(), attempt.steps_at_gateway()));
    Explanation {
        plan: Writer::new(attempt, plan, attempt.estimator.get(), measured).whole(plan),
        result: ran.map(|(rows, _)| format!("{rows} row{}", if rows == 1 { "" } else { "s" })),
        execution_time: ran.map(|(_, elapsed)| milliseconds(elapsed)),
    }
}

/// The text of a plan without its estimates, which take far longer to work out again.
pub(super) fn outline(attempt: &Attempt, plan: &Plan) -> String {
    Explanation::of(Writer::new(attempt, plan, None, None).whole(plan)).lines().join("\n")
}

struct Writer<'a> {
    attempt: &'a Attempt,
    estimator: Option<&'a Estimator>,
    /// The counts of fragments and of steps, and the steps that the gateway ran itself.
    measured: Option<(Counts, StepCounts, Steps)>,
    /// Whether the plan reads several tables, so that columns need their tables' names.
    qualifies: bool,
}

impl<'a> Writer<'a> {
    fn new(
        attempt: &'a Attempt,
        plan: &Plan,
        estimator: Option<&'a Estimator>,
        measured: Option<(Counts, StepCounts, Steps)>,
    ) -> Writer<'a> {
        let (mut tables, mut unvisited) = (BTreeSet::new(), vec![plan]);
        while let Some(node) = unvisited.pop() {
            tables.extend(Scan::of(node).map(|scan| scan.table.id));
            unvisited.extend(inputs_of(node));
        }
        Writer { attempt, estimator, measured, qualifies: tables.len() > 1 }
    }

    fn whole(&self, plan: &Plan) -> Step {
        let (mut top, _) = self.step(plan, &Steps::new());
        for (nth, plan) in self.attempt.context.materializations().iter().enumerate() {
            let (number, below) =
                (format!("{}, run first", nth + 1), self.step(plan, &Steps::new()).0);
            top.inputs.push(Step::new("Materialization", number, vec![below]));
        }
        top
    }

    /// `steps` are those of the fragment that the node is in.
    fn step(&self, node: &Plan, steps: &Steps) -> (Step, Names) {
        if let Some(cooperative) = node.downcast_ref::<CooperativeExec>() {
            return self.step(cooperative.input(), steps);
        }
        let fragment = fragment_beneath(node);
        let of_fragment =
            fragment.filter(|_| self.measured.is_some()).map(|it| steps_of(&it.plan, it.id));
        let below =
            inputs_of(node).map(|input| self.step(input, of_fragment.as_ref().unwrap_or(steps)));
        let (mut inputs, names): (Vec<_>, Vec<_>) = below.unzip();
        let Described { kind, detail, columns } = nodes::describe(node, &names, self.qualifies);
        if kind.is_empty() {
            return (inputs.remove(0), columns);
        }
        let count = self.count_of(node, steps);
        let step = Step {
            estimated_rows: self.estimator.map(|it| it.rows_of(node).round() as u64),
            rows: count.map(|it| it.rows),
            processor_time: count.map(|it| milliseconds(it.processor)),
            elapsed_time: count.map(|it| milliseconds(it.elapsed)),
            edge: fragment.map(|fragment| self.edge(fragment, Exchange::of(node).is_some())),
            ..Step::new(kind, detail, inputs)
        };
        (step, columns)
    }

    /// A step may have run both on workers and, for the rows that were pushed back, at the gateway.
    fn count_of(&self, node: &Plan, steps: &Steps) -> Option<StepCount> {
        let (_, counts, at_gateway) = self.measured.as_ref()?;
        let found = [steps, at_gateway].map(|steps| counts.get(&step_for(node, steps)?).copied());
        found.into_iter().flatten().reduce(StepCount::and)
    }

    fn edge(&self, fragment: &Fragment, is_exchange: bool) -> Edge {
        let own = (fragment.id, WorkerId(0))..=(fragment.id, WorkerId(u32::MAX));
        let counts = self.measured.as_ref().map(|(counts, ..)| counts.range(own));
        let workers: BTreeSet<_> = match counts.clone() {
            Some(counts) => counts.map(|((_, worker), _)| *worker).collect(),
            None => {
                let staged = is_exchange || fragment.exchanges().next().is_some();
                let tasks = self.attempt.route_by(fragment, staged, Division::ByWorker);
                tasks.into_iter().map(|(worker, _)| worker).collect()
            }
        };
        let named = workers.iter().filter(|_| workers.len() <= MAX_WORKERS_NAMED);
        let tasks = counts.clone().map(|counts| counts.map(|(_, it)| it.tasks).sum());
        Edge {
            workers: workers.len(),
            names: named.map(ToString::to_string).collect(),
            tasks: tasks.filter(|tasks| (1..workers.len() as u64).contains(tasks)),
            rows_read: counts.clone().map(|counts| counts.map(|(_, it)| it.rows_read).sum()),
            rows_moved: counts.map(|counts| counts.map(|(_, it)| it.rows_sent).sum()),
        }
    }
}

fn fragment_beneath(node: &Plan) -> Option<&Fragment> {
    let gathered = Gather::of(node).map(|gather| &gather.fragment);
    gathered.or_else(|| Exchange::of(node).map(|exchange| &exchange.fragment))
}

/// The plans that are shown beneath a node, with first those that give it its columns.
fn inputs_of(node: &Plan) -> impl Iterator<Item = &Plan> {
    // Between a cache and its aggregate is a node that merges states, which is a part of the cache.
    let children = match PerPart::of(node) {
        Some(_) => vec![PerPart::partial_beneath(node)],
        None => node.children(),
    };
    let source = GatewayBroadcast::of(node).and_then(|broadcast| broadcast.source.as_ref());
    let filters = RuntimeFilter::of(node).into_iter().flat_map(|runtime_filter| &runtime_filter.0);
    (children.into_iter().chain(source))
        .chain(fragment_beneath(node).map(|fragment| &fragment.plan))
        .chain(filters.filter_map(|key_filter| key_filter.source.as_ref()))
}
