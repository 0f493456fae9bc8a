//! Partial aggregates of single segments, kept from one query to the next.
//!
//! A cache of whole results is useless on a table that changes all day. But nearly all of that table is segments
//! that do not change, and storage gives each an identity that stands for as long as its visible rows do. So an
//! entry is named by that identity and by the plan, and is never invalidated: it just stops being asked for.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use understudy_placement::SliceId;
use understudy_storage::{PartIdentity, PartView};

use super::scan::ChosenParts;
use super::{Batches, Operation, Plan, Scan, nodes_of, relabel};
use crate::node::provided;
use crate::serving::Running;
use crate::transport::{decode_batches, encode_batches};

/// Smaller parts are scanned faster than a plan can be started for each.
const LEAST_ROWS: usize = 2048;
const MOST_ENTRY_BYTES: usize = 1 << 20;
const PLANS_REMEMBERED: usize = 4096;

/// Its input is a partial aggregate over one scan, with nothing between them that is volatile or looks at more
/// than one row. A group may come out once for each part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PerPart {
    /// A hash of the encoded input.
    pub fingerprint: u128,
}

type EntryKey = (u128, SliceId, PartIdentity);

pub(crate) struct PartCache {
    /// A plan is cached from its second run, so that queries which never repeat pay nothing and evict nothing.
    seen: Cache<u128, ()>,
    entries: Cache<EntryKey, Bytes, ByBytes>,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<EntryKey, Bytes> for ByBytes {
    fn weight(&self, _: &EntryKey, encoded: &Bytes) -> u64 {
        (2 * size_of::<(EntryKey, Bytes)>() + encoded.len()) as u64
    }
}

impl PartCache {
    pub fn new(bytes: usize) -> PartCache {
        let entries = Cache::with_weighter(bytes / (16 << 10), bytes as u64, ByBytes);
        PartCache { seen: Cache::new(PLANS_REMEMBERED), entries }
    }
}

impl Operation for PerPart {
    const NAME: &str = "PerPart";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, input, fingerprint) =
            (provided::<Running>(&context)?, inputs[0].clone(), self.fingerprint);
        let cache = running.cache.clone();
        if cache.seen.get(&fingerprint).is_none() {
            cache.seen.insert(fingerprint, ());
            return Ok(input.execute(0, context)?.boxed());
        }
        let batches = async move {
            let scan =
                nodes_of(&input).find_map(Scan::of).ok_or_else(|| internal_datafusion_err!("no scan"))?;
            let (mut cacheable, mut rest) = (Vec::new(), Vec::new());
            for (slice, part) in scan.parts(&running).await? {
                match part.identity().filter(|_| part.stored_rows() >= LEAST_ROWS) {
                    Some(identity) => cacheable.push(((fingerprint, slice, identity), part)),
                    None => rest.push((slice, part)),
                }
            }
            let aggregate = move |parts: Vec<(SliceId, PartView)>| -> Result<Batches> {
                let config = context.session_config().clone().with_extension(Arc::new(ChosenParts(parts)));
                Ok(reset_plan_states(input.clone())?.execute(0, running.line.node.context(config))?.boxed())
            };
            let rest = aggregate(rest)?;
            let cached = futures::stream::iter(cacheable).then(move |(key, part)| {
                let found = cache.entries.get(&key).ok_or_else(|| aggregate(vec![(key.1, part)]));
                let cache = cache.clone();
                async move {
                    let batches = match found {
                        Ok(encoded) => decode_batches(&encoded)?,
                        Err(computing) => {
                            let batches: Vec<_> = computing?.try_collect().await?;
                            let encoded = encode_batches(&batches)?;
                            if encoded.len() <= MOST_ENTRY_BYTES {
                                cache.entries.insert(key, Bytes::copy_from_slice(&encoded));
                            }
                            batches
                        }
                    };
                    Result::<_>::Ok(futures::stream::iter(batches).map(Ok))
                }
            });
            Result::<_>::Ok(rest.chain(cached.try_flatten()).map(move |batch| relabel(batch?, &schema)))
        };
        Ok(batches.try_flatten_stream().boxed())
    }
}

impl fmt::Display for PerPart {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Cached for each segment")
    }
}
