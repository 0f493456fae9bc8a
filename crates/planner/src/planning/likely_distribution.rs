//! By which of their columns rows will probably be distributed, before anything has been placed. It
//! guides the order of joins.

use datafusion::physical_plan::aggregates::AggregateExec;
use understudy_operators::{Operation, Plan, Scan};

use super::lineage::{Join, origin};

/// Empty if that is not known.
pub(super) fn likely_distribution(plan: &Plan) -> Vec<usize> {
    if let Some(scan) = Scan::of(plan) {
        let column = |position| scan.projection.iter().position(|scanned| scanned == position);
        return scan
            .table
            .distribution
            .iter()
            .map(column)
            .collect::<Option<_>>()
            .unwrap_or_default();
    }
    let side = Join::of(plan).map_or(0, |join| usize::from(!join.preserves(0)));
    let Some(input) = plan.children().get(side).copied() else { return Vec::new() };
    let column = |below| {
        (0..plan.schema().fields().len())
            .find(|&column| origin(plan, column) == Some((side, below)))
    };
    let kept = likely_distribution(input)
        .into_iter()
        .map(column)
        .collect::<Option<Vec<_>>>()
        .filter(|kept| !kept.is_empty());
    let shuffled =
        || Some((0..plan.downcast_ref::<AggregateExec>()?.group_expr().expr().len()).collect());
    kept.or_else(shuffled).unwrap_or_default()
}
