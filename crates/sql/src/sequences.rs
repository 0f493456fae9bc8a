//! The counters behind sequences.
//!
//! A counter is the catalog entry `counter/OID`: the first value that nobody has been given. A
//! gateway *leases* a run of values by moving that on, in a transaction of its own, and hands them
//! out from memory. No value is used before its lease has committed, so none is ever given twice,
//! and a gateway that dies only leaves a gap.
//!
//! Until the transaction that made a counter commits, nobody else can see it. It is *private*: it
//! lives in its gateway's memory, and that commit stores it. So an entry that no sequence names is
//! dead, and renewals sweep it away.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use understudy_council::Author;
use understudy_dialect::{Result, SqlError, SqlState};
use understudy_host::codec;
use understudy_transaction::{Catalog, CatalogEntry, Coordinator, Transaction};

use crate::catalog::{self, Oid, SequenceDefinition};
use crate::error::failed;

pub const COUNTERS: &str = "counter/";

const MIN_LEASE: i128 = 32;
const MAX_LEASE: i128 = 1 << 20;
/// A lease costs a commit, so one that is used up this soon is followed by a longer one.
const SHORT_LEASE_TIME: Duration = Duration::from_secs(2);
const MAX_CONFLICTS: u64 = 50;

/// One gateway's leases.
pub struct Counters {
    coordinator: Coordinator,
    runtime: Handle,
    leases: Mutex<HashMap<Oid, Arc<Mutex<Lease>>>>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Stored {
    next: i128,
    /// Counts the calls of `setval`, each of which ends all leases.
    settings: u64,
}

#[derive(Default)]
struct Lease {
    from: Stored,
    left: i128,
    is_private: bool,
    /// When the last one was taken, and its length.
    renewed: Option<(Instant, i128)>,
}

pub struct Sequence {
    pub oid: Oid,
    pub name: String,
    pub definition: SequenceDefinition,
}

fn key(counter: Oid) -> String {
    format!("{COUNTERS}{}", counter.0)
}

fn store(transaction: &mut Transaction, counter: Oid, stored: Stored) {
    transaction.change_catalog(
        key(counter),
        Some(CatalogEntry { value: codec::encode(&stored), table: None }),
    );
}

impl Counters {
    pub fn new(coordinator: Coordinator) -> Counters {
        Counters { coordinator, runtime: Handle::current(), leases: Mutex::default() }
    }

    pub fn create(&self, counter: Oid, first: i64) {
        let lease = Lease {
            from: Stored { next: first.into(), settings: 0 },
            is_private: true,
            ..Lease::default()
        };
        self.leases.lock().insert(counter, Arc::new(Mutex::new(lease)));
    }

    /// Makes a private counter part of the transaction, which is about to commit.
    pub fn publish(&self, transaction: &mut Transaction, counter: Oid) {
        if let Some(lease) = self.leases.lock().remove(&counter) {
            store(transaction, counter, lease.lock().from);
        }
    }

    pub fn forget(&self, counter: Oid) {
        self.leases.lock().remove(&counter);
    }

    fn lease(&self, sequence: &Sequence) -> Arc<Mutex<Lease>> {
        self.leases.lock().entry(sequence.definition.counter).or_default().clone()
    }

    /// May block, as may [`Counters::set`], so neither is for the threads that carry commits.
    pub fn next(&self, sequence: &Arc<Sequence>, seen: &Catalog) -> Result<i64> {
        let (lease, step) = (self.lease(sequence), i128::from(sequence.definition.increment));
        let mut lease = lease.lock();
        if let Some(entry) = seen.peek(&key(sequence.definition.counter))
            && catalog::decode::<Stored>(&entry.value)?.settings > lease.from.settings
        {
            lease.left = 0;
        }
        if lease.left == 0 && lease.is_private {
            (lease.from.next, lease.left) = sequence.run_from(lease.from.next, i128::MAX)?;
        } else if lease.left == 0 {
            let short_lived = lease.renewed.filter(|(when, _)| when.elapsed() < SHORT_LEASE_TIME);
            let wanted = short_lived.map_or(MIN_LEASE, |(_, last)| MAX_LEASE.min(4 * last));
            // A lease is charged to nobody, so that no insert fails for want of quota.
            (lease.from, lease.left) = self.change(sequence, None, move |sequence, stored| {
                let (first, count) = sequence.run_from(stored.next, wanted)?;
                stored.next = first + count * step;
                Ok((Stored { next: first, ..*stored }, count))
            })?;
            lease.renewed = Some((Instant::now(), wanted));
        }
        let value = lease.from.next;
        (lease.from.next, lease.left) = (value + step, lease.left - 1);
        Ok(value as i64)
    }

    /// Each call leaves a version in the catalog, which is charged to `author`.
    pub fn set(&self, sequence: &Arc<Sequence>, next: i128, author: Author) -> Result<()> {
        let lease = self.lease(sequence);
        let mut lease = lease.lock();
        (lease.from.next, lease.left) = (next, 0);
        if lease.is_private {
            return Ok(());
        }
        self.change(sequence, author, move |_, stored| {
            *stored = Stored { next, settings: stored.settings + 1 };
            Ok(())
        })
    }

    /// Changes a stored counter, and waits for that to commit.
    fn change<T: Send + 'static>(
        &self,
        sequence: &Arc<Sequence>,
        author: Author,
        change: impl Fn(&Sequence, &mut Stored) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (coordinator, sequence) = (self.coordinator.clone(), sequence.clone());
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        self.runtime.spawn(async move {
            for conflicts in 0.. {
                match try_change(&coordinator, &sequence, author, &change).await {
                    Err(error)
                        if error.state == SqlState::SERIALIZATION_FAILURE
                            && conflicts < MAX_CONFLICTS =>
                    {
                        let pause = coordinator.host().random() % (2 + conflicts);
                        tokio::time::sleep(Duration::from_millis(pause)).await;
                    }
                    outcome => return drop(sender.send(outcome)),
                }
            }
        });
        let (result, dead) = receiver.recv().map_err(SqlError::internal)??;
        dead.into_iter().for_each(|counter| self.forget(counter));
        Ok(result)
    }
}

/// Also returns the dead counters that it removed.
async fn try_change<T>(
    coordinator: &Coordinator,
    sequence: &Sequence,
    author: Author,
    change: &impl Fn(&Sequence, &mut Stored) -> Result<T>,
) -> Result<(T, Vec<Oid>)> {
    let (mut transaction, counter) = (coordinator.begin(), sequence.definition.counter);
    transaction.next_statement().await.map_err(failed)?;
    let catalog = transaction.catalog();
    let gone = || {
        SqlState::UNDEFINED_TABLE
            .error(format!("sequence \"{}\" was dropped or restarted", sequence.name))
    };
    let mut stored = catalog::decode(&catalog.get(&key(counter)).ok_or_else(gone)?.value)?;
    let result = change(sequence, &mut stored)?;

    let sequences = catalog::sequences(catalog)?;
    let live: foldhash::HashSet<_> =
        sequences.iter().filter_map(|it| Some(it.sequence()?.counter)).collect();
    let all =
        catalog.scan(COUNTERS).filter_map(|(key, _)| key[COUNTERS.len()..].parse().ok().map(Oid));
    let dead: Vec<_> = all.filter(|other| *other != counter && !live.contains(other)).collect();
    dead.iter().for_each(|&other| transaction.change_catalog(key(other), None));
    store(&mut transaction, counter, stored);
    transaction.charge_catalog_to(author);
    transaction.commit().await.map(|_| (result, dead)).map_err(failed)
}

impl Sequence {
    /// The first and the number of the values that follow without a break, up to `wanted` of them.
    fn run_from(&self, next: i128, wanted: i128) -> Result<(i128, i128)> {
        let SequenceDefinition { increment, least, greatest, cycles, .. } = self.definition;
        let (again, end, which) =
            if increment > 0 { (least, greatest, "maximum") } else { (greatest, least, "minimum") };
        let first = match (i128::from(least)..=greatest.into()).contains(&next) {
            true => next,
            false if cycles => again.into(),
            false => {
                let message =
                    format!("nextval: reached {which} value of sequence \"{}\" ({end})", self.name);
                return Err(SqlState::new("2200H").error(message));
            }
        };
        Ok((first, wanted.min((i128::from(end) - first) / i128::from(increment) + 1)))
    }
}
