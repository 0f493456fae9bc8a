//! Whose history is given up when there is too much: max-min fairness, at two levels.
//!
//! The user who has most loses first, from the table of theirs that has most, and that table loses
//! its oldest. So nobody's writes can take another user's history below an equal share, however
//! many tables they are spread over, and a busy table cannot do so to a quiet one of its own user.
//!
//! Dropped tables, which only a backup can read, have what the others leave.

use std::collections::{BTreeMap, BinaryHeap};

use serde::{Deserialize, Serialize};

use crate::Author;

/// Who is charged for a stored table's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryAccount {
    /// The user who last defined the table. The superusers count as one.
    pub author: Author,
    /// The key of its catalog entry, which it shares with the tables that it has replaced.
    pub key: String,
}

impl HistoryAccount {
    /// How the key of a dropped table's account begins.
    pub(crate) const DROPPED: &str = "dropped/";
}

/// The pieces to give up so that the rest weigh at most `allowed`. Each comes with its account and
/// its weight, and the pieces of one account are given up in their own order.
pub fn fair_cuts<'a, Piece: Ord>(
    pieces: impl IntoIterator<Item = (&'a HistoryAccount, Piece, u64)>,
    allowed: u64,
) -> Vec<Piece> {
    let (dropped, live): (Vec<_>, Vec<_>) =
        pieces.into_iter().partition(|(it, ..)| it.key.starts_with(HistoryAccount::DROPPED));
    let left = allowed.saturating_sub(live.iter().map(|(.., weight)| weight).sum());
    heaviest_first(dropped, left).into_iter().chain(heaviest_first(live, allowed)).collect()
}

fn heaviest_first<Piece: Ord>(
    pieces: Vec<(&HistoryAccount, Piece, u64)>,
    allowed: u64,
) -> Vec<Piece> {
    let mut by_account = BTreeMap::<_, Vec<_>>::new();
    for (account, piece, weight) in pieces {
        by_account.entry(account).or_default().push((piece, weight));
    }
    let mut by_author = BTreeMap::<Author, (u64, BinaryHeap<(u64, usize)>)>::new();
    let (mut tables, mut total) = (Vec::new(), 0);
    for (account, mut pieces) in by_account {
        pieces.sort_unstable();
        let weight: u64 = pieces.iter().map(|(_, weight)| weight).sum();
        let (of_author, heaviest) = by_author.entry(account.author).or_default();
        heaviest.push((weight, tables.len()));
        tables.push(pieces.into_iter());
        *of_author += weight;
        total += weight;
    }
    let (weights, mut authors): (Vec<_>, Vec<_>) = by_author.into_values().unzip();
    let (mut heaviest, mut cut) = (BinaryHeap::from_iter(weights.into_iter().zip(0..)), Vec::new());
    while total > allowed {
        let (of_author, author): (u64, usize) = heaviest.pop().expect("some weight is left");
        let (of_table, table) = authors[author].pop().expect("the author has some of it");
        let (piece, weight) = tables[table].next().expect("and so has the table");
        authors[author].push((of_table - weight, table));
        heaviest.push((of_author - weight, author));
        total -= weight;
        cut.push(piece);
    }
    cut
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_small_tables_of_one_user_give_way_to_one_large_table_of_another() {
        let account = |author, key: u32| HistoryAccount { author, key: key.to_string() };
        let (large, small) =
            (account(None, 0), Vec::from_iter((1..=9).map(|n| account(Some(1), n))));
        let pieces = || small.iter().zip(1..).map(|(it, n)| (it, n, 10)).chain([(&large, 0, 40)]);
        assert!(fair_cuts(pieces(), 130).is_empty());
        assert_eq!(fair_cuts(pieces(), 100), [9, 8, 7]);
        assert_eq!(fair_cuts(pieces(), 0).len(), 10);
    }
}
