//! Parsed statements and plans, by their text, for all the sessions of a gateway.
//!
//! Nothing here is ever invalidated. Whoever takes a plan checks its dependencies against their own
//! transaction's catalog, and puts a new one in its place if they do not hold.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use understudy_dialect::{Result, SqlType};

use super::Plan;
use crate::catalog::Environment;
use crate::syntax::{self, Parsed};

/// Each cache is bounded by the length of its texts, of which trees and plans are some tens of times the size.
const TEXT_BYTES: u64 = 8 << 20;
/// What even the shortest statement's entry costs, on that scale.
const ENTRY_BYTES: usize = 512;
const LONGEST_TEXT: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PlanKey {
    pub text: Arc<str>,
    pub environment: Environment,
    pub declared: Vec<Option<SqlType>>,
    /// Present to ask for a general plan with these values bound.
    pub values: Option<Vec<ScalarValue>>,
}

pub struct PlanCache {
    statements: Cache<Arc<str>, Vec<Parsed>, ByLength>,
    plans: Cache<PlanKey, Arc<Plan>, ByLength>,
}

impl PlanCache {
    pub fn new() -> PlanCache {
        let entries = TEXT_BYTES as usize / ENTRY_BYTES;
        PlanCache {
            statements: Cache::with_weighter(entries, TEXT_BYTES, ByLength),
            plans: Cache::with_weighter(entries, TEXT_BYTES, ByLength),
        }
    }

    #[expect(clippy::disallowed_methods, reason = "this is a client's statement")]
    pub fn parse(&self, sql: &str) -> Result<Vec<Parsed>> {
        if let Some(statements) = self.statements.get(sql) {
            return Ok(statements);
        }
        let statements = syntax::parse(sql)?;
        if sql.len() <= LONGEST_TEXT {
            self.statements.insert(sql.into(), statements.clone());
        }
        Ok(statements)
    }

    pub fn get(&self, key: &PlanKey) -> Option<Arc<Plan>> {
        self.plans.get(key)
    }

    pub fn insert(&self, key: PlanKey, plan: &Arc<Plan>) {
        if key.text.len() <= LONGEST_TEXT && !plan.dependencies.is_momentary {
            self.plans.insert(key, plan.clone());
        }
    }
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Arc<str>, Vec<Parsed>> for ByLength {
    fn weight(&self, text: &Arc<str>, _: &Vec<Parsed>) -> u64 {
        (ENTRY_BYTES + text.len()) as u64
    }
}

impl Weighter<PlanKey, Arc<Plan>> for ByLength {
    fn weight(&self, key: &PlanKey, _: &Arc<Plan>) -> u64 {
        (ENTRY_BYTES + key.text.len() + key.values.iter().flatten().map(ScalarValue::size).sum::<usize>())
            as u64
    }
}
