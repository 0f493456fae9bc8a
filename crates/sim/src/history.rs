//! All that the clients sent and got back. It is written step by step, so it outlives a client's
//! gateway.

use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_placement::{NodeId, Timestamp, TransactionId};
use understudy_rows::{TableId, Value};
use understudy_transaction::{AddedColumn, Operation, Operations, TransactionError};

use crate::observer;
use crate::tables::{BANDS, Item, Selection, shape};

/// Orders the beginnings and ends of transactions, also within one millisecond.
pub type Moment = u64;

#[derive(Clone, Debug)]
pub enum Step {
    Read {
        table: TableId,
        selection: Selection,
        items: Vec<Item>,
    },
    /// It succeeded without showing its rows, and said how many of its keys had one.
    Operated(Operated, Count),
    /// The whole catalog, as `pg_class` would show it.
    Listed(Vec<Item>),
    /// A bulk insert failed because this key had a row.
    Taken {
        table: TableId,
        key: i64,
    },
    /// A bulk insert found none of these keys.
    Vacant {
        table: TableId,
        keys: Selection,
    },
    Put {
        table: TableId,
        item: Item,
    },
    Delete {
        table: TableId,
        key: i64,
    },
    Savepoint,
    /// Back to the latest savepoint.
    RollBack,
}

/// An `INSERT`, with or without `ON CONFLICT`, or an `UPDATE` that only adds.
#[derive(Clone, Debug)]
pub struct Operated {
    pub table: TableId,
    /// What to insert under a free key. Under one that is taken, the amount is what to add.
    pub items: Vec<Item>,
    /// Otherwise a free key is passed over.
    pub inserts: bool,
    pub when_taken: WhenTaken,
    /// What to add to the band, which must stay one of the usual ones.
    pub band_step: Option<i64>,
    /// The least amount that an addition may leave.
    pub minimum: i64,
}

/// What the client is told of such a statement's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Count {
    Existing(u64),
    Changed(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WhenTaken {
    Fail,
    Skip,
    Add,
}

impl Operated {
    /// What the keyed path of SQL would make of it.
    pub fn operations(&self) -> Operations {
        let Operated { table, inserts, when_taken, band_step, minimum, .. } = *self;
        let column = |position, least: i64, greatest: i64| AddedColumn {
            position,
            bounds: least.into()..=greatest.into(),
        };
        let columns = band_step.map(|_| column(1, 0, BANDS - 1));
        let columns = columns.into_iter().chain([column(2, minimum, i64::MAX)]);
        let columns = columns.filter(|_| when_taken == WhenTaken::Add).collect();
        let operation = |item: &Item| {
            let amounts = band_step.into_iter().chain([item.amount]).map(i128::from).collect();
            match when_taken {
                WhenTaken::Fail => Operation::Insert(item.to_row()),
                WhenTaken::Skip => Operation::InsertOrAdd(item.to_row(), Vec::new()),
                WhenTaken::Add if inserts => Operation::InsertOrAdd(item.to_row(), amounts),
                WhenTaken::Add => Operation::Add(vec![Value::Integer(item.key)], amounts),
            }
        };
        Operations {
            table: shape(table),
            columns,
            rows: self.items.iter().map(operation).collect(),
        }
    }

    /// The items that it writes, given those that its keys hold. `None` if it fails.
    pub fn apply(&self, found: &[Option<Item>]) -> Option<Vec<Item>> {
        let mut written = Vec::new();
        for (item, found) in self.items.iter().zip(found) {
            match (found.clone(), self.when_taken) {
                (None, _) => written.extend(self.inserts.then(|| item.clone())),
                (Some(_), WhenTaken::Fail) => return None,
                (Some(_), WhenTaken::Skip) => {}
                (Some(mut sum), WhenTaken::Add) => {
                    sum.amount += item.amount;
                    sum.band += self.band_step.unwrap_or(0);
                    let is_allowed = sum.amount >= self.minimum && (0..BANDS).contains(&sum.band);
                    written.push(is_allowed.then_some(sum)?);
                }
            }
        }
        Some(written)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The client rolled back or vanished without asking to commit.
    Abandoned,
    /// The client asked to commit and heard nothing.
    InDoubt,
    /// With its timestamp, if it wrote.
    Committed(Option<Timestamp>),
    Failed(TransactionError),
}

#[derive(Clone, Debug)]
pub struct Record {
    pub number: usize,
    pub kind: Kind,
    pub gateway: NodeId,
    /// Known once its statements are over.
    pub id: Option<TransactionId>,
    pub began: Moment,
    pub ended: Option<Moment>,
    pub steps: Vec<Step>,
    pub ending: Ending,
}

/// What a transaction may expect of the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Reads only, or writes rows that nobody else touches: it never conflicts.
    Uncontended,
    Contended,
    /// Writes only a table that it creates. It fails only if another looks for that table.
    Creating,
}

impl Record {
    /// If it committed writes. `commit_of` tells the outcomes that clients did not hear.
    pub fn timestamp(
        &self,
        commit_of: impl Fn(TransactionId) -> Option<Timestamp>,
    ) -> Option<Timestamp> {
        match self.ending {
            Ending::Committed(timestamp) => timestamp,
            _ => self.id.filter(|_| self.is_in_doubt()).and_then(commit_of),
        }
    }

    pub fn is_in_doubt(&self) -> bool {
        matches!(self.ending, Ending::InDoubt | Ending::Failed(TransactionError::OutcomeUnknown(_)))
    }
}

/// All the rows that a table was said to have had at an earlier timestamp.
#[derive(Clone, Debug)]
pub struct PastRead {
    pub table: TableId,
    pub as_of: Timestamp,
    pub items: Vec<Item>,
}

/// One small uncontended request, from start to finish.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    pub from: Instant,
    pub to: Instant,
}

#[derive(Default)]
pub struct History(Mutex<(Vec<Record>, Moment)>);

impl History {
    pub fn begin(&self, gateway: NodeId, kind: Kind) -> usize {
        let (records, moment) = &mut *self.0.lock();
        *moment += 1;
        let (number, ending) = (records.len(), Ending::Abandoned);
        records.push(Record {
            number,
            kind,
            gateway,
            id: None,
            began: *moment,
            ended: None,
            steps: Vec::new(),
            ending,
        });
        number
    }

    pub fn now(&self) -> Moment {
        self.0.lock().1
    }

    /// The timestamps of the commits that clients have heard of.
    pub fn commits(&self) -> Vec<Timestamp> {
        self.0.lock().0.iter().filter_map(|record| record.timestamp(|_| None)).collect()
    }

    pub fn set_kind(&self, number: usize, kind: Kind) {
        self.0.lock().0[number].kind = kind;
    }

    pub fn step(&self, number: usize, step: Step) {
        tracing::debug!(number, ?step);
        self.0.lock().0[number].steps.push(step);
    }

    pub fn identify(&self, number: usize, id: Option<TransactionId>) {
        tracing::debug!(number, id = id.map(tracing::field::display), "finishing");
        self.0.lock().0[number].id = id;
    }

    pub fn ask_to_commit(&self, number: usize) {
        self.0.lock().0[number].ending = Ending::InDoubt;
    }

    pub fn end(&self, number: usize, ending: Ending) {
        tracing::debug!(number, ?ending);
        let (records, moment) = &mut *self.0.lock();
        *moment += 1;
        (records[number].ended, records[number].ending) = (Some(*moment), ending);
    }

    pub fn finish(&self) -> Vec<Record> {
        let records = std::mem::take(&mut self.0.lock().0);
        for record in &records {
            observer::count(&match &record.ending {
                Ending::Abandoned => "transactions: abandoned".to_owned(),
                Ending::InDoubt => "transactions: in doubt".to_owned(),
                Ending::Committed(None) => "transactions: read only".to_owned(),
                Ending::Committed(Some(_)) => "transactions: committed".to_owned(),
                Ending::Failed(error) => format!("transactions: failed with {}", error.sqlstate()),
            });
        }
        records
    }
}
