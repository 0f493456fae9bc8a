//! A logical plan that is optimized once, and run with other values of its parameters each time.
//!
//! Nothing is known of the values when the plan is made, so the [`Filter`] of each scan is worked
//! out when they are *bound*. That is what then chooses slices and skips segments, and what the
//! transaction records as its reads.

use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use understudy_dialect::{Parameters, has_parameter, plan_with_values, with_values};
use understudy_rows::{Filter, TableShape};

use super::conditions::{add_condition, translate};
use super::{StoredTable, with_materializations};

/// An optimized plan, which need not have any parameters.
#[derive(Debug)]
pub struct GenericPlan {
    plan: LogicalPlan,
    parameters: Parameters,
    /// The scans of stored tables, each with whether it alone applies each of its conditions.
    scans: Vec<(TableScan, Vec<bool>)>,
}

/// A plan and the values of its parameters. Cheap to clone.
#[derive(Clone, Debug)]
pub struct BoundPlan {
    generic: Arc<GenericPlan>,
    values: Arc<[ScalarValue]>,
    reads: Arc<[(Arc<TableShape>, Filter)]>,
}

impl GenericPlan {
    /// A plan that has parameters must have no materializations.
    pub fn new(plan: LogicalPlan, parameters: Parameters) -> Arc<GenericPlan> {
        let mut scans = Vec::new();
        let mut visit = |node: &LogicalPlan| {
            if let LogicalPlan::TableScan(scan) = node
                && let Some(table) = StoredTable::scanned_by(scan)
            {
                let is_relied_on = |it: &Expr| has_parameter(it) && table.translate(it).exact;
                scans.push((scan.clone(), scan.filters.iter().map(is_relied_on).collect()));
            }
            Ok(TreeNodeRecursion::Continue)
        };
        for plan in with_materializations(&plan) {
            plan.apply_with_subqueries(&mut visit).expect("the visitor never fails");
        }
        Arc::new(GenericPlan { plan, parameters, scans })
    }

    /// A plan that has no parameters, ready to run.
    pub fn as_custom(self: &Arc<Self>) -> BoundPlan {
        self.bind(&[]).expect("a custom plan has its values written in")
    }

    /// Takes the values of the statement's parameters. Gives `None` if they do not suit the plan:
    /// one is null, say, or lies outside the type of the column that it is compared with.
    pub fn bind(self: &Arc<Self>, of_statement: &[ScalarValue]) -> Option<BoundPlan> {
        let values = self.parameters.evaluate(of_statement)?;
        let read = |(scan, must_be_exact): &(TableScan, Vec<bool>)| {
            let (table, mut filter) = (StoredTable::scanned_by(scan)?, Filter::default());
            for (condition, &must_be_exact) in scan.filters.iter().zip(must_be_exact) {
                let translation = translate(table, &with_values(condition.clone(), &values).ok()?);
                if must_be_exact && !translation.exact {
                    return None;
                }
                translation.conditions.into_iter().for_each(|it| add_condition(&mut filter, it));
            }
            filter.conditions.sort_by_key(|condition| condition.column);
            Some((table.shape().clone(), filter))
        };
        let reads = self.scans.iter().map(read).collect::<Option<_>>()?;
        Some(BoundPlan { generic: self.clone(), values: values.into(), reads })
    }

    /// The optimized plan. Only that of a custom plan can be used without its parameters.
    pub fn logical(&self) -> &LogicalPlan {
        &self.plan
    }
}

impl BoundPlan {
    /// A filter for each scan of a stored table. The result cannot change unless a row that passes
    /// one of them does.
    pub fn reads(&self) -> &[(Arc<TableShape>, Filter)] {
        &self.reads
    }

    /// Whether both read the same rows, and join them in the same ways. An optimizer that knew the
    /// values has then found nothing of importance that one which did not know them has missed.
    pub fn is_as_good_as(&self, other: &BoundPlan) -> bool {
        let joins = |bound: &BoundPlan| {
            let mut joins = Vec::new();
            let visited = bound.generic.plan.apply(|node| {
                if let LogicalPlan::Join(join) = node {
                    joins.push((join.join_type, join.on.len()));
                }
                Ok(TreeNodeRecursion::Continue)
            });
            visited.ok().map(|_| joins)
        };
        self.reads == other.reads && joins(self) == joins(other)
    }

    /// The plan with its placeholders, for what does not depend on their values.
    pub(crate) fn outline(&self) -> &LogicalPlan {
        &self.generic.plan
    }

    /// The plan with the values written in.
    pub(crate) fn logical(&self) -> Result<LogicalPlan> {
        let plan = self.generic.plan.clone();
        if self.values.is_empty() { Ok(plan) } else { plan_with_values(plan, &self.values) }
    }
}

impl From<LogicalPlan> for BoundPlan {
    fn from(plan: LogicalPlan) -> BoundPlan {
        GenericPlan::new(plan, Parameters::default()).as_custom()
    }
}
