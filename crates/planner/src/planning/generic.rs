//! A logical plan that is optimized once, and run with other values of its parameters each time.
//!
//! Nothing is known of the values when the plan is made, so the [`Filter`] of each scan is worked
//! out when they are *bound*. That is what then chooses slices and skips segments, and what the
//! transaction records as its reads.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use understudy_rewrite::{
    Materialization, Parameters, fixed_parameters, has_parameter, is_repeatable, plan_with_values,
    with_values,
};
use understudy_rows::{Filter, TableShape};

use super::conditions::{add_condition, translate};
use super::table::scans_of_subplans;
use super::{StoredTable, with_materializations};

/// An optimized plan, which need not have any parameters.
#[derive(Debug)]
pub struct GenericPlan {
    /// Unique in the process.
    id: u64,
    /// Whether its statement has been run before, as it has if the plan has parameters.
    has_run: AtomicBool,
    is_repeatable: OnceLock<bool>,
    has_effects: OnceLock<bool>,
    plan: LogicalPlan,
    parameters: Parameters,
    /// The scans of stored tables, each with whether it alone applies each of its conditions.
    scans: Vec<(TableScan, Vec<bool>)>,
    /// The parameters whose values a distributed plan is made for.
    fixed: BTreeSet<usize>,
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
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let (mut scans, fixed) = (Vec::new(), fixed_parameters(&plan).expect("it only visits"));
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
        scans.extend(scans_of_subplans(&plan).into_iter().map(|scan| {
            let is_relied_on = vec![false; scan.filters.len()];
            (scan, is_relied_on)
        }));
        let (id, has_run) =
            (NEXT_ID.fetch_add(1, Relaxed), AtomicBool::new(!parameters.is_empty()));
        Arc::new(GenericPlan {
            id,
            has_run,
            is_repeatable: OnceLock::new(),
            has_effects: OnceLock::new(),
            plan,
            parameters,
            scans,
            fixed,
        })
    }

    /// A plan that has no parameters, ready to run.
    pub fn as_custom(self: &Arc<Self>) -> BoundPlan {
        self.bind(&[], 0).expect("a custom plan has its values written in")
    }

    /// Takes the values of the statement's parameters and of `now()`. Gives `None` if they do not
    /// suit the plan: one is null, say, or lies outside the type of the column that it is compared
    /// with.
    pub fn bind(self: &Arc<Self>, of_statement: &[ScalarValue], now: i64) -> Option<BoundPlan> {
        let values = self.parameters.evaluate(of_statement, now)?;
        let read = |(scan, must_be_exact): &(TableScan, Vec<bool>)| {
            let (table, mut filter) = (StoredTable::scanned_by(scan)?, Filter::default());
            for (condition, &must_be_exact) in scan.filters.iter().zip(must_be_exact) {
                let translation = translate(table, &with_values(condition.clone(), &values).ok()?);
                if must_be_exact && !translation.exact {
                    return None;
                }
                translation.conditions.into_iter().for_each(|it| add_condition(&mut filter, it));
            }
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
        let reads = |bound: &BoundPlan| {
            let mut reads = bound.reads.to_vec();
            reads.iter_mut().for_each(|(_, filter)| filter.conditions.sort_by_key(|it| it.column));
            reads
        };
        // A parameter does not match the constant in a view's expression.
        let views = |bound: &BoundPlan| super::views::count_matches(bound.outline());
        reads(self) == reads(other) && joins(self) == joins(other) && views(self) >= views(other)
    }

    /// The plan with its placeholders, for what does not depend on their values.
    pub fn outline(&self) -> &LogicalPlan {
        &self.generic.plan
    }

    /// Whether it would show if it, or any of its subplans, were run once more than it need be.
    pub fn has_effects(&self) -> bool {
        *self.generic.has_effects.get_or_init(|| {
            let subplans = understudy_rewrite::within_subplans(self.outline());
            let mut plans = super::with_materializations(self.outline()).chain(&subplans);
            plans.any(|plan| understudy_functions::Effects::of_plan(plan).is_observable())
        })
    }

    /// The plan with the values written in. Unless it has materializations, each scan knows which
    /// of the reads it is.
    pub fn logical(&self) -> Result<LogicalPlan> {
        let mut plan = self.generic.plan.clone();
        if !Materialization::all_in(&plan).is_empty() {
            return Ok(plan);
        } else if !self.values.is_empty() {
            plan = plan_with_values(plan, &self.values, &self.generic.fixed)?;
        }
        let mut reads = 0..;
        let number = |mut node: LogicalPlan| {
            if let LogicalPlan::TableScan(scan) = &mut node
                && let Some(mut table) = StoredTable::scanned_by(scan).cloned()
            {
                table.read = reads.next();
                scan.source = provider_as_source(Arc::new(table));
                return Ok(Transformed::yes(node));
            }
            Ok(Transformed::no(node))
        };
        Ok(plan.transform_down_with_subqueries(number)?.data)
    }

    pub fn has_run(&self) -> bool {
        self.generic.has_run.load(Relaxed)
    }

    /// Whether another attempt at one snapshot would give the same rows.
    pub fn is_repeatable(&self) -> bool {
        *self.generic.is_repeatable.get_or_init(|| is_repeatable(&self.generic.plan))
    }

    /// Notes a run of the plan, and tells whether there has been one before.
    pub fn note_run(&self) -> bool {
        self.generic.has_run.swap(true, Relaxed)
    }

    pub(super) fn id(&self) -> u64 {
        self.generic.id
    }

    pub(super) fn values(&self) -> &Arc<[ScalarValue]> {
        &self.values
    }

    pub(super) fn fixed_values(&self) -> Vec<ScalarValue> {
        self.generic.fixed.iter().map(|&position| self.values[position].clone()).collect()
    }
}

impl From<LogicalPlan> for BoundPlan {
    fn from(plan: LogicalPlan) -> BoundPlan {
        GenericPlan::new(plan, Parameters::default()).as_custom()
    }
}
