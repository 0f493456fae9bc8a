//! The plan cache: syntax trees and plans, keyed by their text and shared by a gateway's sessions.
//!
//! Entries are validated when they are used, and are never invalidated. Each plan lists the catalog
//! entries from which it was made. A session compares those with its own transaction's catalog, and
//! replaces the plan if any differs. So DDL need not notify any gateway, and transactions that see
//! different versions of the catalog each get a correct plan.
//!
//! A plan that holds the current time, or a fact about one session, as a constant is not cached.
//! Results are not cached here either.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use understudy_budget::{measured, uncounted};
use understudy_dialect::{Result, SqlType};

use super::Plan;
use crate::scope::Environment;
use crate::syntax::{self, Parsed};

/// Each of the two caches may take the gateway's memory divided by this, up to [`MAX_CACHE_BYTES`].
const MEMORY_SHARE: usize = 16;
const MAX_CACHE_BYTES: usize = 512 << 20;
/// The shards are few, because an entry has to fit in one of them.
const SHARDS: usize = 16;
/// What an entry takes besides its text and its tree or plan.
const ENTRY_BYTES: usize = 512;
const TYPICAL_BYTES: usize = 16 << 10;
const MAX_TEXT_BYTES: usize = 64 << 10;
const MAX_KEY_BYTES: usize = 1 << 20;

/// Everything besides the catalog that a plan depends on.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PlanKey {
    pub text: Arc<str>,
    pub environment: Environment,
    /// The parameter types that the client declared.
    pub declared: Vec<Option<SqlType>>,
    /// Present to ask for a general plan with these values bound.
    pub values: Option<Vec<ScalarValue>>,
}

impl PlanKey {
    fn bytes(&self) -> usize {
        let of_values: usize = self.values.iter().flatten().map(ScalarValue::size).sum();
        self.text.len() + size_of_val(&*self.declared) + of_values
    }
}

pub struct PlanCache {
    statements: Cache<Arc<str>, Vec<Parsed>, ByBytes>,
    plans: Cache<PlanKey, Arc<Plan>, ByBytes>,
}

impl PlanCache {
    pub fn new(gateway_bytes: usize) -> PlanCache {
        let bytes = (gateway_bytes / MEMORY_SHARE).min(MAX_CACHE_BYTES);
        let mut options = OptionsBuilder::new();
        options
            .shards(SHARDS)
            .weight_capacity(bytes as u64)
            .estimated_items_capacity(bytes / TYPICAL_BYTES);
        let options = || options.build().expect("both capacities are given");
        PlanCache {
            statements: Cache::with_options(
                options(),
                ByBytes,
                Default::default(),
                Default::default(),
            ),
            plans: Cache::with_options(options(), ByBytes, Default::default(), Default::default()),
        }
    }

    #[expect(clippy::disallowed_methods, reason = "this is a client's statement")]
    pub fn parse(&self, sql: &str) -> Result<Vec<Parsed>> {
        if let Some(statements) = self.statements.get(sql) {
            return Ok(statements);
        }
        let statements = measured(|| syntax::parse(sql)).0?;
        if sql.len() <= MAX_TEXT_BYTES {
            uncounted(|| self.statements.insert(sql.into(), statements.clone()));
        }
        Ok(statements)
    }

    pub fn get(&self, key: &PlanKey) -> Option<Arc<Plan>> {
        self.plans.get(key)
    }

    pub fn insert(&self, key: &PlanKey, plan: &Arc<Plan>) {
        if key.text.len() <= MAX_TEXT_BYTES
            && key.bytes() <= MAX_KEY_BYTES
            && !plan.dependencies.is_single_use
        {
            uncounted(|| self.plans.insert(key.clone(), plan.clone()));
        }
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Arc<str>, Vec<Parsed>> for ByBytes {
    fn weight(&self, text: &Arc<str>, statements: &Vec<Parsed>) -> u64 {
        let of_trees: usize =
            statements.iter().map(|parsed| size_of::<Parsed>() + parsed.bytes).sum();
        (ENTRY_BYTES + text.len() + of_trees) as u64
    }
}

impl Weighter<PlanKey, Arc<Plan>> for ByBytes {
    fn weight(&self, key: &PlanKey, plan: &Arc<Plan>) -> u64 {
        (ENTRY_BYTES + key.bytes() + plan.bytes) as u64
    }
}
