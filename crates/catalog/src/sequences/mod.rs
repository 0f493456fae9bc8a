//! The counters behind sequences.
//!
//! A counter's *origin* is the catalog entry `counter/OID`, which holds its first value and changes
//! only with `setval`. The council counts how many values have been given out since. A gateway
//! *leases* a run of values by adding to that count, and hands them out from memory. No value is
//! used before its lease is durable, so none is ever given twice, and a gateway that dies only
//! leaves a gap. Sequences are outside transactions, so a lease is compared with the newest
//! catalog, and not with the caller's snapshot.
//!
//! Until the transaction that made a counter commits, nobody else can see it. It is *private*: it
//! lives in its gateway's memory, and that commit stores it. So an entry that no sequence names is
//! dead, and is swept away when a gateway first uses some other counter.

mod draws;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::OwnedMutexGuard;
use understudy_council::Author;
use understudy_formats::Encoded;
use understudy_transaction::{
    Audience, Catalog, CatalogEntry, CatalogVersion, Coordinator, Transaction,
};
use understudy_values::{Result, SqlError, SqlState};

pub use self::draws::{Drawer, DrawnFor, Draws, RowDraws};
use crate::definitions::{self, Entries, Oid, Relation, SequenceDefinition};
use crate::error::failed;

pub const COUNTERS: &str = "counter/";

const MIN_LEASE: u32 = 32;
const MAX_LEASE: u32 = 1 << 20;
/// A lease costs an entry in the council's log, so one that is used up this soon is followed by a
/// longer one.
const SHORT_LEASE_TIME: Duration = Duration::from_secs(2);
/// A lease takes at most this share of the values that are left, so that it does not exhaust the
/// sequence for other gateways.
const LEASE_SHARE: u64 = 64;
/// A gateway that has gone round a cycle within this time repeats its values so soon that long
/// leases can do no harm.
const QUICK_CYCLE_TIME: Duration = Duration::from_secs(10);
/// While so many are thought to be left, a lease of the least length is taken without asking.
const PLENTY: u64 = 1 << 20;
const MAX_CONFLICTS: u64 = 50;

/// One gateway's leases.
pub struct Counters {
    coordinator: Coordinator,
    runtime: Handle,
    leases: Mutex<HashMap<Oid, Arc<tokio::sync::Mutex<Lease>>>>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Origin {
    first: i128,
    /// Counts the calls of `setval`, each of which ends all leases.
    settings: u64,
}

#[derive(Default)]
struct Lease {
    origin: Origin,
    /// The values that are left, by how many come between the origin and them.
    left: Range<u64>,
    is_private: bool,
    /// When the last one was taken, and its length.
    renewed: Option<(Instant, u32)>,
    /// For a sequence that cycles: a recent moment, and how many values have been leased since.
    burst: Option<(Instant, u64)>,
    /// The catalog in which it last looked for a `setval` or a `RESTART`.
    checked: Option<CatalogVersion>,
    /// The counter that a `RESTART` has put in the place of this one.
    successor: Option<Oid>,
}

/// Where a value came from, so that it can be [given back](Counters::give_back).
#[derive(Clone, Copy)]
pub struct Drawn {
    counter: Oid,
    settings: u64,
    /// How many values come between the origin and it.
    index: u64,
}

#[derive(Debug)]
pub struct Sequence {
    pub oid: Oid,
    pub name: String,
    pub definition: SequenceDefinition,
}

fn key(counter: Oid) -> String {
    format!("{COUNTERS}{}", counter.0)
}

/// The counter that a `RESTART` has put in the place of this one, if any has.
fn successor_of(counter: Oid, sequence: Oid, latest: &impl Entries) -> Result<Option<Oid>> {
    Ok(counter_of(sequence, latest)?.filter(|&newest| newest != counter))
}

fn counter_of(sequence: Oid, entries: &impl Entries) -> Result<Option<Oid>> {
    let relation = entries.decoded::<Relation>(definitions::relation_key(sequence))?;
    Ok(relation.and_then(|it| Some(it.sequence()?.counter)))
}

fn store(transaction: &mut Transaction, counter: Oid, origin: Origin) {
    // No transaction reads a counter at its snapshot, and no listing shows one.
    transaction.change_catalog_for(
        Audience::OwnSession,
        key(counter),
        Some(CatalogEntry { value: Encoded::of(&origin), table: None }),
    );
}

/// Whether a `setval` came between two origins of one counter.
pub fn was_set_between(earlier: &Encoded, later: &Encoded) -> Result<bool> {
    let settings = |origin| definitions::decode::<Origin>(origin).map(|origin| origin.settings);
    Ok(settings(earlier)? != settings(later)?)
}

/// Moves the origin of a sequence that is being restored to a counter that was never used.
pub fn renumber(transaction: &mut Transaction, sequence: &mut SequenceDefinition, counter: Oid) {
    let old = key(std::mem::replace(&mut sequence.counter, counter));
    let entry = transaction.catalog().get(&old).cloned();
    transaction.change_catalog(old, None);
    transaction.change_catalog(key(counter), entry);
}

/// The same among a backup's entries. Gives the origin's new entry.
pub fn renumbered(
    entries: &BTreeMap<String, Encoded>,
    sequence: &mut SequenceDefinition,
    counter: Oid,
) -> Option<(String, Encoded)> {
    let old = key(std::mem::replace(&mut sequence.counter, counter));
    Some((key(counter), entries.get(&old)?.clone()))
}

/// Moves the origin of a sequence that is being restored past the values that were leased from it.
pub fn skip_leased(
    entries: &mut BTreeMap<String, Encoded>,
    leased: &BTreeMap<String, u64>,
    sequence: &SequenceDefinition,
) -> Result<()> {
    let key = key(sequence.counter);
    if let Some((origin, &leased)) = entries.get_mut(&key).zip(leased.get(&key)) {
        *origin = Encoded::of(&definitions::decode::<Origin>(origin)?.after(sequence, leased));
    }
    Ok(())
}

impl Lease {
    fn private(first: i128) -> Lease {
        let origin = Origin { first, settings: 0 };
        Lease { origin, left: 0..u64::MAX, is_private: true, ..Lease::default() }
    }

    /// How many of the `wanted` values to lease from a sequence that cycles. It cannot run out, but
    /// a lease of much of the cycle would soon have two gateways giving the same values.
    fn share_of_cycle(&mut self, sequence: &SequenceDefinition, wanted: u32) -> u32 {
        let span = sequence.greatest.abs_diff(sequence.least);
        let cycle = (span / sequence.increment.unsigned_abs()).saturating_add(1);
        self.burst.take_if(|(began, _)| began.elapsed() >= QUICK_CYCLE_TIME);
        let (_, leased) = self.burst.get_or_insert((Instant::now(), 0));
        let most = if *leased >= cycle { *leased } else { cycle / LEASE_SHARE };
        let count = most.clamp(1, wanted.into());
        *leased += count;
        count as u32
    }
}

impl Counters {
    pub fn new(coordinator: Coordinator) -> Counters {
        Counters { coordinator, runtime: Handle::current(), leases: Mutex::default() }
    }

    pub fn create(&self, counter: Oid, first: i64) {
        self.leases.lock().insert(counter, Arc::new(Lease::private(first.into()).into()));
    }

    /// Makes a private counter part of the transaction, which is about to commit.
    pub async fn publish(&self, transaction: &mut Transaction, sequence: &SequenceDefinition) {
        let Some(lease) = self.leases.lock().remove(&sequence.counter) else { return };
        let lease = lease.lock().await;
        store(transaction, sequence.counter, lease.origin.after(sequence, lease.left.start));
    }

    pub fn forget(&self, counter: Oid) {
        self.leases.lock().remove(&counter);
    }

    fn lease(&self, counter: Oid) -> Arc<tokio::sync::Mutex<Lease>> {
        self.leases.lock().entry(counter).or_default().clone()
    }

    /// The counter that the sequence has now, and its lease, after every `setval` and `RESTART`
    /// from before `asked`. The caller's snapshot may be too old to show those.
    async fn current(
        &self,
        sequence: &Sequence,
        asked: Instant,
    ) -> Result<(Oid, OwnedMutexGuard<Lease>)> {
        if self.coordinator.timestamp_within(asked.elapsed()).is_none() {
            let coordinator = self.coordinator.clone();
            let refreshing = self.runtime.spawn(async move { coordinator.timestamp().await });
            refreshing.await.map_err(SqlError::internal)?.map_err(failed)?;
        }
        let mut counter = sequence.definition.counter;
        loop {
            let mut lease = self.lease(counter).lock_owned().await;
            let latest = self.coordinator.council().latest_catalog();
            if !lease.is_private && lease.checked != Some(latest.version()) {
                if let Some(entry) = latest.get(&key(counter))
                    && definitions::decode::<Origin>(&entry.value)?.settings > lease.origin.settings
                {
                    lease.left = 0..0;
                }
                lease.successor = successor_of(counter, sequence.oid, &latest)?;
                lease.checked = Some(latest.version());
            }
            match lease.successor {
                Some(successor) => counter = successor,
                None => return Ok((counter, lease)),
            }
        }
    }

    /// The sequence's next value, for a client whose request arrived at `asked`.
    pub async fn next(
        self: &Arc<Self>,
        sequence: &Sequence,
        asked: Instant,
        draws: &Mutex<Draws>,
        drawer: Option<&Drawer>,
    ) -> Result<(i64, Drawn)> {
        let (counter, mut lease) = self.current(sequence, asked).await?;
        if lease.left.is_empty() {
            Box::pin(self.renew(&mut lease, counter, sequence)).await?;
        }
        let value = lease.origin.after(&sequence.definition, lease.left.start).first;
        let value = sequence.within_bounds(value)?;
        let drawn = Drawn { counter, settings: lease.origin.settings, index: lease.left.start };
        lease.left.start += 1;
        let setting = (!lease.is_private).then_some((counter, lease.origin.settings));
        draws.lock().note(sequence, setting, value, drawer);
        Ok((value, drawn))
    }

    /// Takes back values that nobody has seen, and that no row will keep. They come in the order in
    /// which they were drawn. One that another session has drawn after stays a gap.
    pub fn give_back(&self, drawn: impl DoubleEndedIterator<Item = Drawn>) {
        for Drawn { counter, settings, index } in drawn.rev() {
            if let Ok(mut lease) = self.lease(counter).try_lock()
                && (lease.origin.settings, lease.left.start) == (settings, index + 1)
            {
                lease.left.start = index;
            }
        }
    }

    async fn renew(
        self: &Arc<Self>,
        lease: &mut Lease,
        counter: Oid,
        sequence: &Sequence,
    ) -> Result<()> {
        if lease.renewed.is_none() {
            self.runtime.spawn(self.clone().sweep());
        }
        let short_lived = lease.renewed.filter(|(when, _)| when.elapsed() < SHORT_LEASE_TIME);
        let mut count =
            short_lived.map_or(MIN_LEASE, |(_, last)| (4 * last).clamp(MIN_LEASE, MAX_LEASE));
        let left = |origin: Origin, used| origin.values_left(&sequence.definition, used);
        // Other gateways may have leased any number since, but could hardly use up 2^48.
        let at_most = if lease.left.end == 0 { 0 } else { left(lease.origin, lease.left.end) };
        if sequence.definition.cycles {
            count = lease.share_of_cycle(&sequence.definition, count);
        } else if at_most < PLENTY || (count > MIN_LEASE && at_most < 1 << 48) {
            let (origin, leased) = self.take(sequence, counter, 0).await?;
            count = (left(origin, leased) / LEASE_SHARE).clamp(1, count.into()) as u32;
        }
        let (origin, leased) = self.take(sequence, counter, count).await?;
        (lease.origin, lease.left) = (origin, leased..leased + u64::from(count));
        lease.renewed = Some((Instant::now(), count));
        Ok(())
    }

    /// Leases `count` values. Gives the counter's origin, and how many were leased before.
    async fn take(&self, sequence: &Sequence, counter: Oid, count: u32) -> Result<(Origin, u64)> {
        let (council, key) = (self.coordinator.council().clone(), key(counter));
        let leasing = self.runtime.spawn(async move { council.lease(key, count).await });
        let counter = leasing.await.map_err(SqlError::internal)?.map_err(failed)?;
        let counter = counter.ok_or_else(|| sequence.gone())?;
        Ok((definitions::decode(&counter.origin)?, counter.leased))
    }

    /// Each call leaves a version in the catalog, which is charged to `author`.
    pub async fn set(
        &self,
        sequence: &Arc<Sequence>,
        first: i128,
        author: Author,
        draws: &Mutex<Draws>,
        drawer: Option<&Drawer>,
    ) -> Result<()> {
        let (counter, mut lease) = self.current(sequence, Instant::now()).await?;
        if lease.is_private {
            *lease = Lease::private(first);
            draws.lock().note_private_setting(sequence.oid, first, drawer);
            return Ok(());
        }
        lease.left = 0..0;
        let (coordinator, sequence) = (self.coordinator.clone(), sequence.clone());
        let setting = self.runtime.spawn(async move {
            let mut conflicts = 0;
            loop {
                match try_set(&coordinator, &sequence, counter, first, author).await {
                    Err(error)
                        if error.state == SqlState::SERIALIZATION_FAILURE
                            && conflicts < MAX_CONFLICTS => {}
                    outcome => return outcome,
                }
                let pause = coordinator.host().random() % (2 + conflicts);
                tokio::time::sleep(Duration::from_millis(pause)).await;
                conflicts += 1;
            }
        });
        setting.await.map_err(SqlError::internal)?.map(|()| draws.lock().forget(counter, drawer))
    }

    /// For a backup: an origin from which the sequence would go on without repeating any value that
    /// has been leased so far. `None` if none ever was.
    pub async fn saved(&self, sequence: &SequenceDefinition) -> Result<Option<(String, Encoded)>> {
        let key = key(sequence.counter);
        let counter = self.coordinator.council().lease(key.clone(), 0).await.map_err(failed)?;
        let Some(counter) = counter else { return Ok(None) };
        let origin =
            definitions::decode::<Origin>(&counter.origin)?.after(sequence, counter.leased);
        Ok(Some((key, Encoded::of(&origin))))
    }

    /// `last_value` and `is_called`, as `setval` must be given them to go on without repeating any
    /// value that has been leased so far. `seen` is the catalog in which the sequence was found.
    pub async fn position(&self, sequence: &Sequence, seen: &Catalog) -> Result<(i64, bool)> {
        let (definition, lease) = (&sequence.definition, self.lease(sequence.definition.counter));
        let lease = lease.lock().await;
        let next = match lease.is_private {
            true => lease.origin.after(definition, lease.left.start),
            false => {
                // The council knows nothing of an origin that was swept away before any lease.
                let seen = seen.peek(&key(definition.counter)).map(|entry| entry.value.clone());
                let counted = self.saved(definition).await?.map(|(_, origin)| origin);
                let origins = seen.iter().chain(&counted).map(definitions::decode::<Origin>);
                let origins = origins.collect::<Result<Vec<_>>>()?;
                origins.into_iter().max_by_key(|it| it.settings).ok_or_else(|| sequence.gone())?
            }
        };
        let last = next.first - i128::from(definition.increment);
        Ok(match sequence.within_bounds(last) {
            Ok(last) if next.first != definition.start.into() => (last, true),
            _ => (sequence.within_bounds(next.first)?, false),
        })
    }

    /// Removes the dead counters, if there are any. A failure leaves them for the next time.
    async fn sweep(self: Arc<Self>) -> Result<()> {
        let mut transaction = self.coordinator.begin();
        transaction.next_statement().await.map_err(failed)?;
        let (catalog, sequences) =
            (transaction.catalog(), definitions::sequences(transaction.catalog())?);
        let live: foldhash::HashSet<_> =
            sequences.iter().filter_map(|it| Some(it.sequence()?.counter)).collect();
        let all = catalog.scan(COUNTERS).filter_map(|(key, _)| key[COUNTERS.len()..].parse().ok());
        let dead = Vec::from_iter(all.map(Oid).filter(|counter| !live.contains(counter)));
        for &counter in &dead {
            transaction.change_catalog_for(Audience::OwnSession, key(counter), None);
        }
        transaction.commit().await.map_err(failed)?;
        dead.into_iter().for_each(|counter| self.forget(counter));
        Ok(())
    }
}

async fn try_set(
    coordinator: &Coordinator,
    sequence: &Sequence,
    counter: Oid,
    first: i128,
    author: Author,
) -> Result<()> {
    let mut transaction = coordinator.begin();
    transaction.next_statement().await.map_err(failed)?;
    let entry = transaction.catalog().get(&key(counter)).ok_or_else(|| sequence.gone())?;
    let settings = definitions::decode::<Origin>(&entry.value)?.settings + 1;
    store(&mut transaction, counter, Origin { first, settings });
    transaction.charge_catalog_to(author);
    transaction.commit().await.map(drop).map_err(failed)
}

/// Waits for a counter in code that is not asynchronous, and so not on a thread that carries
/// commits.
pub fn wait_for<T>(counting: impl Future<Output = T>) -> T {
    // The calling thread may be in the middle of a task, which cannot yield here.
    let mut counting = std::pin::pin!(tokio::task::unconstrained(counting));
    counting.as_mut().now_or_never().unwrap_or_else(|| {
        // The counter's holder may be a task that is due to run next on this very thread.
        understudy_budget::threads::detach();
        futures::executor::block_on(counting)
    })
}

impl Origin {
    /// How many values there are until the sequence ends, once `used` are gone.
    fn values_left(self, sequence: &SequenceDefinition, used: u64) -> u64 {
        let end = if sequence.increment > 0 { sequence.greatest } else { sequence.least };
        let steps =
            (i128::from(end) - self.after(sequence, used).first) / i128::from(sequence.increment);
        (steps + 1).clamp(0, u64::MAX.into()) as u64
    }

    /// The origin once `count` values have been used. Its first value is out of bounds if the
    /// sequence is exhausted.
    fn after(self, sequence: &SequenceDefinition, count: u64) -> Origin {
        let [step, least, greatest] =
            [sequence.increment, sequence.least, sequence.greatest].map(i128::from);
        let (again, end) = if step > 0 { (least, greatest) } else { (greatest, least) };
        let values_from = |first: i128| match (least..=greatest).contains(&first) {
            true => (end - first) / step + 1,
            false => 0,
        };
        let (count, before_end) = (i128::from(count), values_from(self.first));
        let first = match count >= before_end && sequence.cycles {
            true => again + (count - before_end) % values_from(again) * step,
            false => self.first + count.min(before_end) * step,
        };
        Origin { first, ..self }
    }
}

impl Sequence {
    fn within_bounds(&self, value: i128) -> Result<i64> {
        let SequenceDefinition { increment, least, greatest, .. } = self.definition;
        let (end, which) = if increment > 0 { (greatest, "maximum") } else { (least, "minimum") };
        i64::try_from(value).ok().filter(|value| (least..=greatest).contains(value)).ok_or_else(
            || {
                let message =
                    format!("nextval: reached {which} value of sequence \"{}\" ({end})", self.name);
                SqlState::new("2200H").error(message)
            },
        )
    }

    fn gone(&self) -> SqlError {
        SqlState::UNDEFINED_TABLE
            .error(format!("sequence \"{}\" was dropped or restarted", self.name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_thread_that_waits_for_a_counter_lets_its_holder_run() {
        let drawing = tokio::spawn(async {
            let lease = Arc::new(tokio::sync::Mutex::new(0));
            let mut held = lease.clone().lock_owned().await;
            tokio::spawn(async move { *held += 1 });
            *wait_for(lease.lock_owned())
        });
        assert_eq!(drawing.await.unwrap(), 1);
    }
}
