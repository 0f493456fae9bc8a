//! The cache of distributed plans.
//!
//! A plan is [reused](ReusablePlan) only for a run that the planner could not have told from the
//! first in any way that matters. Its key therefore holds all that the planner can conclude from
//! the values:
//!
//! - What makes a plan *right*: which columns of each scan are fixed to one value, which of those
//!   values are equal, and whether the scan visits no slice, one, some or all. The values of the
//!   [fixed parameters](understudy_rewrite::fixed_parameters) are in the key as they are.
//! - What makes it *good*: the order of magnitude of each table and of the rows that each scan is
//!   expected to give. So a year's range gets another plan than a day's, and so does a table that
//!   has grown.
//!
//! Nothing is ever invalidated. The key names a logical plan, and after DDL the SQL layer makes a
//! new one.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use datafusion::common::ScalarValue;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use understudy_budget::uncounted;
use understudy_host::miniature::Shortcut;
use understudy_rows::{ColumnId, Test};

use super::distribute::ReusablePlan;
use super::{BoundPlan, Estimator, PlanContext};

/// Estimates within about this factor of each other share a plan.
const ROWS_FACTOR: f64 = 4.0;
/// And so do all below this.
const FEW_ROWS: f64 = 64.0;
const TYPICAL_BYTES: usize = 32 << 10;

/// Shared by all of a gateway's queries, and bounded in bytes.
pub struct DistributedPlans {
    plans: Cache<PlanKey, Arc<ReusablePlan>, ByBytes>,
    /// How many attempts have had to make a plan of their own.
    pub made: AtomicU64,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct PlanKey {
    logical_plan: u64,
    values: Vec<ScalarValue>,
    scans: Vec<ScanClass>,
    tuning: u64,
    slices: usize,
    may_reuse: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct ScanClass {
    tests: Vec<(ColumnId, TestClass)>,
    slices: Slices,
    rows: i32,
    table_rows: i32,
    may_be_cached: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum TestClass {
    NoValue,
    /// Equal values have the same number.
    OneValue(usize),
    SeveralValues,
    Range,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Slices {
    None,
    One,
    Some,
    All,
}

impl PlanKey {
    /// `tuning` tells the context's thresholds from any others.
    pub fn of(
        bound: &BoundPlan,
        estimator: &Estimator,
        context: &PlanContext,
        tuning: u64,
    ) -> PlanKey {
        let magnitude = |rows: f64| rows.max(FEW_ROWS).log(ROWS_FACTOR) as i32;
        let (mut scans, mut seen) = (Vec::new(), Vec::new());
        for (table, filter) in bound.reads() {
            let mut tests = Vec::new();
            for condition in &filter.conditions {
                let class = match &condition.test {
                    Test::Between(..) => TestClass::Range,
                    Test::OneOf(values) => match &values[..] {
                        [] => TestClass::NoValue,
                        [value] => {
                            seen.push(value);
                            TestClass::OneValue(seen.iter().take_while(|it| **it != value).count())
                        }
                        _ => TestClass::SeveralValues,
                    },
                };
                tests.push((condition.column, class));
            }
            let slices = match context.layout.slices_for_filter(table, filter).len() {
                0 => Slices::None,
                1 => Slices::One,
                count if count < context.layout.slices().len() => Slices::Some,
                _ => Slices::All,
            };
            scans.push(ScanClass {
                tests,
                slices,
                rows: magnitude(estimator.rows_passing(table, filter)),
                table_rows: magnitude(estimator.table_rows(table.id)),
                may_be_cached: context
                    .table_cache
                    .as_ref()
                    .is_some_and(|it| it.is_unchanged(table.id)),
            });
        }
        PlanKey {
            logical_plan: bound.id(),
            values: bound.fixed_values(),
            scans,
            tuning,
            slices: context.layout.slices().len(),
            may_reuse: context.may_reuse,
        }
    }
}

impl DistributedPlans {
    pub fn new(bytes: usize) -> DistributedPlans {
        let plans = Cache::with_weighter(bytes / TYPICAL_BYTES, bytes as u64, ByBytes);
        DistributedPlans { plans, made: AtomicU64::new(0) }
    }

    pub fn get(&self, key: &PlanKey) -> Option<Arc<ReusablePlan>> {
        self.plans.get(key).inspect(|_| Shortcut::ReusedPlan.note())
    }

    pub fn insert(&self, key: PlanKey, plan: ReusablePlan) {
        uncounted(|| self.plans.insert(key, Arc::new(plan)));
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<PlanKey, Arc<ReusablePlan>> for ByBytes {
    fn weight(&self, key: &PlanKey, plan: &Arc<ReusablePlan>) -> u64 {
        (plan.bytes + size_of_val(&*key.scans) + ScalarValue::size_of_vec(&key.values)) as u64
    }
}
