//! The invariants of every snapshot: the accounts have the same total, no two tickets have the same
//! number, some doctor is on call, and each batch is wholly visible or not at all.

use std::collections::BTreeSet;

use super::{Breaches, Promise};
use crate::faults::history::{Fact, History, StockGroup, Transaction, TransactionId};
use crate::faults::tables::{ACCOUNTS, BATCHES, OPENING_BALANCE, OPENING_QUANTITY};

pub fn check(history: &History, breaches: &mut Breaches) {
    for (reader, fact) in history.facts() {
        let wrong = match fact {
            Fact::BankTotal { accounts, total } => {
                (*accounts, *total) != (ACCOUNTS, ACCOUNTS * OPENING_BALANCE)
            }
            Fact::Places(places) => !places.iter().copied().eq(0..places.len() as i64),
            Fact::OnCall(doctors) => *doctors == 0,
            Fact::Stock(groups) => *groups != [expected_stock(reader, history.setup.batch_rows)],
            _ => false,
        };
        if wrong {
            breaches.add(Promise::Serializable, format!("{reader} read {fact:?}"));
        }
    }
    let audited = || history.audit().into_iter().flat_map(Transaction::facts);
    let transfers =
        audited().find_map(|fact| if let Fact::Transfers(ids) = fact { Some(ids) } else { None });
    let balances =
        audited().find_map(|fact| if let Fact::Balances(all) = fact { Some(all) } else { None });
    if let Some((transfers, balances)) = transfers.zip(balances) {
        reconcile(history, transfers, balances, breaches);
    }
}

fn expected_stock(reader: &Transaction, rows: i64) -> StockGroup {
    let batches = reader.facts().filter_map(|fact| match fact {
        Fact::List(BATCHES, batches) => Some(batches.as_slice()),
        _ => None,
    });
    let batches = batches.last().unwrap_or_default();
    StockGroup {
        batch: batches.last().copied().unwrap_or(0),
        changes: batches.len() as i64,
        rows,
        sum_of_ids: rows * (rows - 1) / 2,
        quantity: rows * OPENING_QUANTITY,
    }
}

/// Each transfer leaves a row. Those rows must be the committed transfers, and must explain every
/// balance.
fn reconcile(
    history: &History,
    transfers: &[TransactionId],
    balances: &[i64],
    breaches: &mut Breaches,
) {
    let mut unexplained: BTreeSet<_> = transfers.iter().collect();
    if unexplained.len() < transfers.len() {
        breaches.add(Promise::Serializable, "a transfer is there twice".into());
    }
    let mut expected = vec![OPENING_BALANCE; ACCOUNTS as usize];
    for (writer, fact) in history.facts() {
        let Fact::Transfer { from, to, amount } = *fact else { continue };
        if writer.may_have_committed() && unexplained.remove(&writer.id) {
            for (account, balance) in expected.iter_mut().enumerate() {
                *balance += amount * (i64::from(account == to) - i64::from(account == from));
            }
        } else if writer.is_acknowledged() {
            breaches.add(
                Promise::Durable,
                format!("{writer} was acknowledged, but its transfer is gone"),
            );
        }
    }
    for id in unexplained {
        breaches
            .add(Promise::Serializable, format!("transfer {id} is there, but was never committed"));
    }
    if balances != expected {
        breaches.add(
            Promise::Serializable,
            format!("the balances are {balances:?}; the transfers give {expected:?}"),
        );
    }
}
