//! `EXPLAIN`: the plan as a tree, saying at each edge between fragments which workers run what lies
//! below it.

use std::collections::BTreeSet;
use std::time::Duration;

use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::displayable;
use understudy_placement::WorkerId;

use super::Attempt;
use crate::operators::{
    Exchange, Fragment, GatewayBroadcast, Gather, Operation, Plan, RuntimeFilter,
};
use crate::transport::Counts;

const MAX_WORKERS_NAMED: usize = 8;

/// `ran` is how many rows the plan gave and how long it took, if it was run.
pub(super) fn lines(attempt: &Attempt, plan: &Plan, ran: Option<(usize, Duration)>) -> Vec<String> {
    let mut writer = Writer {
        attempt,
        counts: ran.map(|_| attempt.caller.row_counts.take()),
        lines: Vec::new(),
    };
    writer.node(plan, 0, false);
    for (nth, materialization) in attempt.context.materializations().iter().enumerate() {
        writer.lines.push(format!("Materialization {}, run first", nth + 1));
        writer.node(materialization, 1, false);
    }
    if let Some((rows, elapsed)) = ran {
        writer.lines.push(format!("Result: {rows} rows in {:.3} ms", elapsed.as_secs_f64() * 1e3));
    }
    writer.lines
}

struct Writer<'a> {
    attempt: &'a Attempt,
    counts: Option<Counts>,
    lines: Vec<String>,
}

impl Writer<'_> {
    fn node(&mut self, node: &Plan, depth: usize, staged: bool) {
        if let Some(cooperative) = node.downcast_ref::<CooperativeExec>() {
            return self.node(cooperative.input(), depth, staged);
        }
        let mut line =
            "  ".repeat(depth) + displayable(node.as_ref()).one_line().to_string().trim_end();
        let fragment = Gather::of(node).map(|gather| &gather.fragment);
        let fragment = fragment.or_else(|| Exchange::of(node).map(|exchange| &exchange.fragment));
        let staged = fragment.map_or(staged, |fragment| {
            Exchange::of(node).is_some() || fragment.exchanges().next().is_some()
        });
        line.extend(fragment.map(|fragment| self.describe(fragment, staged)));
        self.lines.push(line);
        let source =
            GatewayBroadcast::of(node).and_then(|broadcast_input| broadcast_input.source.as_ref());
        let prefetched = RuntimeFilter::of(node)
            .into_iter()
            .flat_map(|runtime_filter| &runtime_filter.0)
            .filter_map(|key_filter| key_filter.source.as_ref());
        for input in node
            .children()
            .into_iter()
            .chain(source)
            .chain(prefetched)
            .chain(fragment.map(|fragment| &fragment.plan))
        {
            self.node(input, depth + 1, staged);
        }
    }

    fn describe(&self, fragment: &Fragment, staged: bool) -> String {
        let Some(counts) = &self.counts else {
            let workers = self
                .attempt
                .route(fragment, staged)
                .into_iter()
                .map(|(worker, _)| worker)
                .collect();
            return format!(" from {}", name(&workers));
        };
        let counts = counts.range((fragment.id, WorkerId(0))..=(fragment.id, WorkerId(u32::MAX)));
        let workers = counts.clone().map(|((_, worker), _)| *worker).collect();
        let read: u64 = counts.clone().map(|(_, count)| count.rows_read).sum();
        let moved: u64 = counts.map(|(_, count)| count.rows_sent).sum();
        format!(" from {}: {read} rows read, {moved} rows moved", name(&workers))
    }
}

fn name(workers: &BTreeSet<WorkerId>) -> String {
    let names = || workers.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
    match workers.len() {
        1 => format!("1 worker ({})", names()),
        count @ 2..=MAX_WORKERS_NAMED => format!("{count} workers ({})", names()),
        count => format!("{count} workers"),
    }
}
