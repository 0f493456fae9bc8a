//! The plan cache: syntax trees and plans, shared by a gateway's sessions.
//!
//! Both are kept under a statement's text, and under the key of its [`Shape`]. A shape is made only
//! when it is seen for the second time, so that a statement that is never repeated, even with other
//! values, is not planned twice.
//!
//! Entries are validated when they are used, and are never invalidated. Each plan lists the catalog
//! entries from which it was made. A session compares those with its own transaction's catalog, and
//! replaces the plan if any differs. So DDL need not notify any gateway, and transactions that see
//! different versions of the catalog each get a correct plan.
//!
//! A plan that holds the current time, or a fact about one session, as a constant is not cached.
//! Results are not cached here either.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use datafusion::common::ScalarValue;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::watch;
use understudy_budget::plan::gateway::STATEMENT_CACHE;
use understudy_budget::{measured, uncounted};
use understudy_syntax::variables::PlanCacheMode;
use understudy_syntax::{
    self as syntax, Lexed, Lifted, LiteralRows, Parsed, Shape, Shortcut, Templated,
};
use understudy_values::{Result, SqlType};

use super::Planned;
use crate::scope::Environment;

/// Of each of the three caches.
const MAX_CACHE_BYTES: usize = 384 << 20;
/// The shards are few, because an entry has to fit in one of them.
const SHARDS: usize = 16;
/// What an entry takes besides its text and its tree or plan.
const ENTRY_BYTES: usize = 512;
const TYPICAL_BYTES: usize = 16 << 10;
const MAX_TEXT_BYTES: usize = 64 << 10;
const MAX_KEY_BYTES: usize = 1 << 20;
/// A query string with many statements may be this long, if each is short enough to be cached.
const MAX_SCRIPT_BYTES: usize = 1 << 20;
const KEYS_REMEMBERED: usize = 16 << 10;

/// The first words of the statements that can have shapes.
const VERBS: [&str; 6] = ["SELECT", "WITH", "INSERT", "UPDATE", "DELETE", "("];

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
    /// By their keys. The first of each skeleton is also under that, to tell which literals belong
    /// in a key. `None` if statements with that skeleton have no shape.
    shapes: Cache<Arc<str>, Option<Arc<Shape>>, ByBytes>,
    plans: Cache<PlanKey, Planned, ByBytes>,
    /// The hashes of keys that were recently looked for and not found.
    missed: Cache<u64, ()>,
    /// By the hashes of their keys, the plans that some session is making.
    under_way: Mutex<HashMap<u64, watch::Receiver<()>>>,
    hasher: foldhash::fast::RandomState,
}

/// Keeps other sessions from making the same plan, until it is dropped.
pub struct Making<'c> {
    cache: &'c PlanCache,
    hash: u64,
    _until_done: watch::Sender<()>,
}

impl Drop for Making<'_> {
    fn drop(&mut self) {
        uncounted(|| drop(self.cache.under_way.lock().remove(&self.hash)));
    }
}

impl PlanCache {
    pub fn new(gateway_bytes: usize) -> PlanCache {
        let bytes = STATEMENT_CACHE.of(gateway_bytes).min(MAX_CACHE_BYTES);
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
            shapes: Cache::with_options(options(), ByBytes, Default::default(), Default::default()),
            plans: Cache::with_options(options(), ByBytes, Default::default(), Default::default()),
            missed: Cache::new(KEYS_REMEMBERED),
            under_way: Mutex::default(),
            hasher: Default::default(),
        }
    }

    /// The statements of a query string. Those whose shapes are known are not parsed.
    #[expect(clippy::disallowed_methods, reason = "this is a client's statement")]
    pub fn statements(&self, sql: &str, mode: PlanCacheMode) -> Result<Vec<Parsed>> {
        let lexed = (sql.len() <= MAX_SCRIPT_BYTES).then(|| syntax::lex(sql)).flatten();
        let lift = |it: &Lexed| {
            (it.parameters == 0).then_some(())?;
            self.templated(it, mode).or_else(|| self.lift_lexed(it, mode)).map(Parsed::from)
        };
        let lexed = lexed.unwrap_or_default();
        let lifted: Vec<_> = lexed.iter().map(lift).collect();
        if lifted.iter().all(Option::is_none) {
            return self.parse(sql);
        }
        // Errors and notices refer to the whole string.
        let statement = |(lexed, lifted): (&Lexed, Option<Parsed>)| match lifted {
            Some(lifted) => Some(lifted),
            None => only(self.parse(lexed.text).ok()?).filter(|it| it.truncated_names.is_empty()),
        };
        let statements: Option<_> = lexed.iter().zip(lifted).map(statement).collect();
        statements.map_or_else(|| self.parse(sql), Ok)
    }

    /// For a change with a list of literal rows, of which only the rest is parsed and cached.
    #[expect(clippy::disallowed_methods, reason = "this is a part of a client's statement")]
    fn templated(&self, lexed: &Lexed, mode: PlanCacheMode) -> Option<Shortcut> {
        (mode != PlanCacheMode::ForceCustom).then_some(())?;
        let (template, rows) = measured(|| LiteralRows::take_from(lexed)).0?;
        let template = only(self.parse(&template).ok()?).filter(|it| it.truncated_names.is_empty());
        let (template, text, rows) = (template?, lexed.text.into(), Arc::new(rows));
        Some(Shortcut::Template(Arc::new(Templated { text, template, rows, converted: None })))
    }

    /// The shape and the literals of one statement, if it has a shape that is worth keeping.
    pub fn lift(&self, statement: &str, mode: PlanCacheMode) -> Option<Shortcut> {
        let lexed = (statement.len() <= MAX_TEXT_BYTES).then(|| syntax::lex(statement))??;
        self.lift_lexed(&only(lexed)?, mode)
    }

    fn lift_lexed(&self, lexed: &Lexed, mode: PlanCacheMode) -> Option<Shortcut> {
        let starts_with = |verb: &&str| {
            lexed.text.get(..verb.len()).is_some_and(|start| start.eq_ignore_ascii_case(verb))
        };
        if mode == PlanCacheMode::ForceCustom
            || lexed.text.len() > MAX_TEXT_BYTES
            || !VERBS.iter().any(starts_with)
        {
            return None;
        }
        let shape = match self.shapes.get(&*lexed.skeleton) {
            None => self.learn_shape(lexed, &lexed.skeleton, mode)?,
            Some(first) => match first.map(|shape| (shape.key_of(lexed), shape))? {
                (key, shape) if *key == *shape.statement.text => shape,
                (key, _) => match self.shapes.get(&*key) {
                    Some(shape) => shape?,
                    None => self.learn_shape(lexed, &key, mode)?,
                },
            },
        };
        let (text, literals) = (lexed.text.into(), lexed.literals[..].into());
        Some(Shortcut::Shape(Lifted { shape, text, literals }))
    }

    #[expect(clippy::disallowed_methods, reason = "this is a client's statement")]
    fn learn_shape(&self, lexed: &Lexed, missing: &str, mode: PlanCacheMode) -> Option<Arc<Shape>> {
        if !self.is_worth_keeping(missing, mode) {
            return None;
        }
        let parse = || Some(Shape::of(lexed, only(syntax::parse(lexed.text).ok()?)?));
        let (shape, bytes) = measured(parse);
        let shape =
            shape?.filter(|shape| shape.statement.text.len() <= MAX_TEXT_BYTES).map(|mut shape| {
                shape.statement.bytes = bytes;
                Arc::new(shape)
            });
        uncounted(|| {
            self.shapes.insert(missing.into(), shape.clone());
            if let Some(own) = shape.as_ref().filter(|shape| *shape.statement.text != *missing) {
                self.shapes.insert(own.statement.text.clone(), shape.clone());
            }
        });
        shape
    }

    /// Whether to make what was not found under this key, which is so if it has been missed before.
    pub fn is_worth_keeping(&self, key: impl Hash, mode: PlanCacheMode) -> bool {
        let hash = self.hasher.hash_one(key);
        let was_missed = self.missed.get(&hash).is_some();
        uncounted(|| self.missed.insert(hash, ()));
        was_missed || mode == PlanCacheMode::ForceGeneric
    }

    /// The trees of a query string as it was written.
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

    pub fn get(&self, key: &PlanKey) -> Option<Planned> {
        self.plans.get(key)
    }

    /// Claims the making of a plan, or else waits for the session that has. Nobody waits twice,
    /// since that session's plan may be one that cannot be shared.
    pub async fn claim_or_wait(&self, key: &PlanKey) -> Option<Making<'_>> {
        let hash = self.hasher.hash_one(key);
        let claim = uncounted(|| match self.under_way.lock().entry(hash) {
            Entry::Occupied(other) => Err(other.get().clone()),
            Entry::Vacant(vacant) => {
                let (until_done, done) = watch::channel(());
                vacant.insert(done);
                Ok(Making { cache: self, hash, _until_done: until_done })
            }
        });
        match claim {
            Ok(making) => Some(making),
            Err(mut done) => {
                _ = done.changed().await;
                None
            }
        }
    }

    pub fn insert(&self, key: &PlanKey, planned: &Planned) {
        if key.text.len() <= MAX_TEXT_BYTES
            && key.bytes() <= MAX_KEY_BYTES
            && !planned.dependencies().is_single_use
        {
            uncounted(|| self.plans.insert(key.clone(), planned.clone()));
        }
    }
}

fn only<T>(items: Vec<T>) -> Option<T> {
    <[T; 1]>::try_from(items).ok().map(|[item]| item)
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Arc<str>, Option<Arc<Shape>>> for ByBytes {
    fn weight(&self, key: &Arc<str>, shape: &Option<Arc<Shape>>) -> u64 {
        (ENTRY_BYTES + key.len() + shape.as_ref().map_or(0, |shape| shape.statement.bytes)) as u64
    }
}

impl Weighter<Arc<str>, Vec<Parsed>> for ByBytes {
    fn weight(&self, text: &Arc<str>, statements: &Vec<Parsed>) -> u64 {
        let of_trees: usize =
            statements.iter().map(|parsed| size_of::<Parsed>() + parsed.bytes).sum();
        (ENTRY_BYTES + text.len() + of_trees) as u64
    }
}

impl Weighter<PlanKey, Planned> for ByBytes {
    fn weight(&self, key: &PlanKey, planned: &Planned) -> u64 {
        let bytes = match planned {
            Planned::Plan(plan) => plan.bytes,
            Planned::Rejected(_, bytes) => *bytes,
        };
        (ENTRY_BYTES + key.bytes() + bytes) as u64
    }
}
