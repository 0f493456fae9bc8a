//! What the stores send: sales, and a few corrections, deletions and rollbacks.
//!
//! A stream is a deterministic sequence of transactions. Each store has a few tills, and each till
//! sends its transactions one after another. A busy store's tills therefore contend for its popular
//! products' stock rows, while a correction can rely on the sale that it corrects having finished.

pub mod statements;

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use serde::Serialize;

use crate::class::Class;
use crate::grocery::Grocery;
use crate::grocery::history::Line;
use crate::random::{Purpose, Random};

/// Above every receipt of history. Each stream takes its ids from a multiple of this.
pub const FIRST_RECEIPT: i64 = 1_000_000_000_000;

/// Half of the feed's changes are sale lines, and the rest are their stock.
pub const LINES_PER_CHANGE: f64 = 0.5;

const CORRECTIONS: f64 = 0.03;
const DELETIONS: f64 = 0.01;
const ROLLBACKS: f64 = 0.02;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stream {
    /// One receipt of about ten lines, and their stock.
    Basket,
    /// Twenty or so receipts from one store, and their stock.
    Upload,
    /// Baskets that leave stock alone, and so share no row with the nightly batch.
    LinesOnly,
}

impl Stream {
    pub fn first_receipt(self) -> i64 {
        FIRST_RECEIPT * (self as i64 + 1)
    }

    pub fn class(self) -> Class {
        match self {
            Self::Basket => Class::Basket,
            Self::Upload => Class::Upload,
            Self::LinesOnly => Class::LinesOnly,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum FeedStyle {
    /// Prepared statements with parameters.
    #[default]
    Prepared,
    /// The same statements with their values written in.
    Text,
    /// A small COPY for the sale lines, and text for the stock.
    Copy,
    /// Text with ON CONFLICT: DO NOTHING for the sale lines, and DO UPDATE for the stock.
    Upsert,
    /// The prepared statements of a whole transaction in one write, with one Sync.
    Pipelined,
}

/// What a transaction does to one store's sales today. A correction removes a line and adds its new
/// form.
#[derive(Clone, Debug)]
pub struct Change {
    pub store: i32,
    pub removed: Vec<Line>,
    pub added: Vec<Line>,
    pub adjusts_stock: bool,
}

impl Change {
    /// Each line, with 1 if it is added and -1 if it is removed.
    pub fn signed_lines(&self) -> impl Iterator<Item = (i64, &Line)> {
        self.removed.iter().map(|line| (-1, line)).chain(self.added.iter().map(|line| (1, line)))
    }

    /// How many rows it changes.
    pub fn rows(&self) -> usize {
        self.added.len().max(self.removed.len()) * (1 + usize::from(self.adjusts_stock))
    }

    pub fn receipt(&self) -> i64 {
        self.added.first().unwrap_or_else(|| &self.removed[0]).receipt
    }

    pub fn name(&self) -> &'static str {
        match (self.removed.is_empty(), self.added.is_empty()) {
            (true, _) => "sale",
            (false, false) => "correction",
            (false, true) => "deletion",
        }
    }

    /// Whether it changes the previous sale of its till.
    pub fn amends(&self) -> bool {
        !self.removed.is_empty()
    }
}

/// A store, and which of its tills.
pub type Till = (i32, u32);

pub struct Transaction {
    pub due: Duration,
    pub till: Till,
    pub change: Change,
    pub rolls_back: bool,
}

pub struct Transactions<'a> {
    grocery: &'a Grocery,
    stream: Stream,
    changes_per_second: f64,
    tills: u32,
    random: Random,
    due: Duration,
    next_receipt: i64,
    next_till: HashMap<i32, u32>,
    /// The first receipt of each till's last transaction, if that was a sale meant to commit.
    amendable: HashMap<Till, Vec<Line>>,
}

impl<'a> Transactions<'a> {
    pub fn new(grocery: &'a Grocery, stream: Stream, changes_per_second: f64, tills: u32) -> Self {
        Self {
            grocery,
            stream,
            changes_per_second,
            tills,
            random: Random::new(grocery.seed, Purpose::Feed, stream as u64),
            due: Duration::ZERO,
            next_receipt: stream.first_receipt(),
            next_till: HashMap::default(),
            amendable: HashMap::default(),
        }
    }

    /// The lines of one sale. No product appears twice, so each line has a stock row of its own.
    fn sale(&mut self, store: i32) -> Vec<Line> {
        let wanted = match self.stream {
            Stream::Basket | Stream::LinesOnly => self.random.within(5..=15),
            Stream::Upload => self.random.within(3..=5) * 50,
        };
        let count = wanted.min(self.grocery.size.products_of_a_store() / 2) as usize;
        let mut sold = HashSet::default();
        let mut lines: Vec<Line> = Vec::with_capacity(count);
        while lines.len() < count {
            let mut sku = self.grocery.product_popularity.draw(&mut self.random);
            while !sold.insert(self.grocery.carried(store, sku)) {
                sku = self.random.within(self.grocery.skus());
            }
            let sku = self.grocery.carried(store, sku);
            let starts_receipt = self.stream == Stream::Upload && self.random.chance(0.1);
            let line_no = match lines.last() {
                Some(previous) if !starts_receipt => previous.line_no + 1,
                _ => 1,
            };
            self.next_receipt += i64::from(line_no == 1);
            lines.push(self.grocery.sell(self.next_receipt, line_no, sku, &mut self.random));
        }
        lines
    }
}

impl Iterator for Transactions<'_> {
    type Item = Transaction;

    fn next(&mut self) -> Option<Transaction> {
        let store = self.grocery.store_popularity.draw(&mut self.random);
        let turn = self.next_till.entry(store).or_default();
        *turn = (*turn + 1) % self.tills;
        let till = (store, *turn);
        let rolls_back = self.random.chance(ROLLBACKS);
        let kind = self.random.fraction();
        let (removed, added) = match self.amendable.remove(&till) {
            Some(receipt) if kind < DELETIONS => (receipt, Vec::new()),
            Some(receipt) if kind < DELETIONS + CORRECTIONS => {
                let old = receipt[self.random.below(receipt.len() as u64) as usize];
                let cents = old.cents + self.grocery.product(old.sku).price_cents;
                (vec![old], vec![Line { quantity: old.quantity + 1, cents, ..old }])
            }
            _ => {
                let lines = self.sale(store);
                if !rolls_back {
                    let first_receipt =
                        lines.iter().take_while(|line| line.receipt == lines[0].receipt);
                    self.amendable.insert(till, first_receipt.copied().collect());
                }
                (Vec::new(), lines)
            }
        };
        let change =
            Change { store, removed, added, adjusts_stock: self.stream != Stream::LinesOnly };
        let due = self.due;
        // Gaps vary from nothing to twice the mean. Exponential ones would let a short run miss its
        // rate.
        let gap = 2.0 * self.random.fraction() * change.rows() as f64 / self.changes_per_second;
        self.due += Duration::from_secs_f64(gap);
        Some(Transaction { due, till, change, rolls_back })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::Profile;

    #[test]
    fn each_shape_has_its_size_and_keeps_its_rate() {
        let grocery = Grocery::new(Profile::SMALL.size, 5);
        for (stream, sizes) in [(Stream::Basket, 18..22), (Stream::Upload, 360..420)] {
            let minute = Transactions::new(&grocery, stream, 50_000.0, 4)
                .take_while(|next| next.due.as_secs() < 60);
            let minute: Vec<_> = minute.collect();
            let rows: usize = minute.iter().map(|transaction| transaction.change.rows()).sum();
            assert!((2_940_000..3_060_000).contains(&rows), "{rows}");
            assert!(sizes.contains(&(rows / minute.len())));
            assert!(minute.iter().any(|transaction| transaction.rolls_back));
            for name in ["correction", "deletion"] {
                assert!(minute.iter().any(|transaction| transaction.change.name() == name));
            }
        }
    }
}
