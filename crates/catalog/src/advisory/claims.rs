//! The catalog's entry for an advisory lock.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use understudy_council::{Author, CatalogView, Client};
use understudy_formats::Encoded;
use understudy_placement::TransactionId;
use understudy_transaction::{Audience, CatalogEntry, Coordinator};
use understudy_values::{Result, SqlState};

use crate::definitions::{Entries, Relying, decode};
use crate::error::failed;

pub const PREFIX: &str = "advisory/";

/// As in PostgreSQL, a pair never names the same lock as one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    One(i64),
    Pair(i32, i32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mode {
    Shared,
    Exclusive,
}

/// A session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    /// It has the number of the connection in place of a transaction's, and is an orphan just when
    /// the transactions of its gateway's process are.
    pub id: TransactionId,
    pub process_id: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub holder: Holder,
    pub mode: Mode,
    /// Otherwise it has been waiting for a while.
    pub is_granted: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Claims(Vec<Claim>);

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Key::One(number) => write!(formatter, "{number}"),
            Key::Pair(first, second) => write!(formatter, "{first},{second}"),
        }
    }
}

impl Key {
    fn of_entry(key: &str) -> Option<Key> {
        let text = key.strip_prefix(PREFIX)?;
        Some(match text.split_once(',') {
            Some((first, second)) => Key::Pair(first.parse().ok()?, second.parse().ok()?),
            None => Key::One(text.parse().ok()?),
        })
    }

    fn entry(self) -> String {
        format!("{PREFIX}{self}")
    }
}

pub fn stored_claims(catalog: &impl Entries, key: Key) -> Result<Vec<Claim>> {
    Ok(catalog.decoded::<Claims>(key.entry())?.unwrap_or_default().0)
}

/// Those that are not void.
pub fn claims_to(council: &Client, catalog: &impl Entries, key: Key) -> Result<Vec<Claim>> {
    let mut claims = stored_claims(catalog, key)?;
    claims.retain(|claim| !council.is_orphan(claim.holder.id));
    Ok(claims)
}

pub fn all_claims(council: &Client, catalog: &CatalogView) -> Result<Vec<(Key, Claim)>> {
    let mut all = Vec::new();
    for (key, entry) in catalog.scan(PREFIX) {
        let claims = decode::<Claims>(&entry.value)?.0.into_iter();
        let claims = claims.filter(|claim| !council.is_orphan(claim.holder.id));
        all.extend(claims.filter_map(|claim| Some((Key::of_entry(key)?, claim))));
    }
    Ok(all)
}

/// The sessions whose claims keep `holder` from having the lock in this mode.
pub fn blockers(claims: &[Claim], holder: Holder, mode: Mode) -> impl Iterator<Item = Holder> {
    let blocks = move |it: &&Claim| {
        it.is_granted && it.holder != holder && mode.max(it.mode) == Mode::Exclusive
    };
    claims.iter().filter(blocks).map(|claim| claim.holder)
}

/// Whether the session is the greatest in a circle of waiters, of which only one need give up.
pub fn is_deadlocked(council: &Client, catalog: &CatalogView, session: Holder) -> Result<bool> {
    let mut waits = all_claims(council, catalog)?;
    waits.retain(|(_, claim)| !claim.is_granted && claim.holder <= session);
    let (mut unvisited, mut seen) = (vec![session], BTreeSet::new());
    while let Some(waiter) = unvisited.pop() {
        for (key, wait) in waits.iter().filter(|(_, claim)| claim.holder == waiter) {
            let claims = claims_to(council, catalog, *key)?;
            unvisited.extend(blockers(&claims, waiter, wait.mode).filter(|&it| seen.insert(it)));
        }
    }
    Ok(seen.contains(&session))
}

/// Changes the claims to some locks in one transaction. It begins again whenever another session
/// has changed one of them first.
pub async fn change_claims(
    coordinator: &Coordinator,
    author: Author,
    keys: &[Key],
    mut change: impl FnMut(Key, &mut Vec<Claim>),
) -> Result<()> {
    loop {
        let mut transaction = coordinator.begin();
        transaction.next_statement().await.map_err(failed)?;
        transaction.charge_catalog_to(author);
        for &key in keys {
            let mut claims =
                claims_to(coordinator.council(), &Relying(transaction.catalog()), key)?;
            change(key, &mut claims);
            claims.sort_by_key(|claim| (claim.holder, claim.is_granted));
            if claims != stored_claims(transaction.catalog(), key)? {
                let value = (!claims.is_empty()).then(|| Encoded::of(&Claims(claims)));
                let entry = value.map(|value| CatalogEntry { value, table: None });
                transaction.note_temporary(&key.entry());
                transaction.change_catalog_for(Audience::Users, key.entry(), entry);
            }
        }
        match transaction.commit().await.map_err(failed) {
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {}
            outcome => return outcome.map(drop),
        }
    }
}

/// Removes the void claims. Any that it misses go when their lock is next asked for.
pub async fn sweep(coordinator: &Coordinator) -> Result<()> {
    coordinator.council().timestamp().await.map_err(failed)?;
    let catalog = coordinator.council().latest_catalog();
    let keys = Vec::from_iter(catalog.scan(PREFIX).filter_map(|(key, _)| Key::of_entry(key)));
    if keys.is_empty() { Ok(()) } else { change_claims(coordinator, None, &keys, |_, _| ()).await }
}
