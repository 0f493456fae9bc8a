//! The ways in which a transaction reads, or commits, at an earlier timestamp than the present:
//! backdating, refreshes, sources and exported snapshots.
//!
//! The [parent model](super) shows that a commit is validated and installed as if in one step. This
//! one takes that for granted. It has two tables of one row each, and a materialized view of the
//! first. A statement that would wait for a lock is not sent until the lock is free.
//!
//! Left out: how reservations reach the gateways, savepoints and constraints. The simulator has the
//! first, and the test of interleavings through SQL has the others.

mod guarantees;
mod steps;

use stateright::{Model, Property};

use super::state::{MAX_TRANSACTIONS, Timestamp, Version};
pub use guarantees::Guarantee;

/// The model can do without any one of these, and must then fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// No commit is backdated to before a read that has missed it.
    DeclareReads,
    /// That goes for the read of a source too.
    DeclareSources,
    /// What was read of a source is validated if that table is written.
    ValidateWrittenSources,
    /// That includes what was read through a view that the transaction has refreshed.
    NoteReadsThroughViews,
    /// A refresh is validated if its transaction goes on to read the view and to write.
    ValidateRefreshesThatAreActedOn,
    /// A write to a table that the transaction has truncated is such a write.
    CountWritesToNewStorage,
    /// A refresh is validated if a later writer has read the old view.
    ValidateRefreshesBesideWriters,
    /// Nor can such a writer be backdated once the refresh has committed. The view's catalog entry
    /// has then changed.
    NeverBackdatePastARefresh,
    /// So is one whose view has been read, if that writer has read what its transaction changes.
    ValidateRefreshesAfterWrites,
    /// Nor can that writer be backdated afterwards, since the commit counts as a use of the source.
    CountDecisiveSourcesAsUsed,
    /// An exported snapshot does not move.
    FixExportedSnapshots,
    /// No commit gets the timestamp of an exported snapshot.
    NeverBackdateExporters,
}

/// The protocol, within bounds.
#[derive(Clone, Copy, Debug)]
pub struct Past {
    /// For each transaction, how many statements it may run. There are three transactions at most.
    pub statements: &'static [u8],
    /// A rule to leave out.
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Table {
    Stock,
    Report,
    /// A copy of `Stock`.
    View,
}

const TABLES: [Table; 3] = [Table::Stock, Table::Report, Table::View];

/// What one transaction can do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin {
        is_as_of_start: bool,
    },
    Read(Table),
    /// Locks the row, and reads its newest value.
    Update(Table),
    TruncateReport,
    Refresh,
    Export,
    /// Somebody reads at its exported snapshot, perhaps after it has ended.
    ImportAndRead(Table),
    Commit,
}

/// For each table, a bit for every version that a client has been shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seen([u8; 3]);

impl Seen {
    fn add(&mut self, table: Table, version: Version) {
        self.0[table as usize] |= 1 << version.unwrap_or(MAX_TRANSACTIONS);
    }

    fn has(self, table: Table) -> bool {
        self.0[table as usize] != 0
    }

    fn has_only(self, table: Table, version: Version) -> bool {
        self.0[table as usize] & !(1 << version.unwrap_or(MAX_TRANSACTIONS)) == 0
    }
}

/// What a refresh has read of `Stock`, and what its transaction has done since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Copied {
    version: Version,
    at: Timestamp,
    is_read: bool,
    is_followed_by_write: bool,
    /// The same, as far as the protocol has noticed.
    has_noted_write: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Idle,
    Open,
    Committed(Timestamp),
    Aborted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Transaction {
    phase: Phase,
    statements: u8,
    is_as_of_start: bool,
    start: Timestamp,
    snapshot: Timestamp,
    exported: Option<Timestamp>,
    writes: [bool; 3],
    has_truncated: bool,
    /// For each table, the latest timestamp at which it or its importer has declared a use.
    declared: [Timestamp; 3],
    reads: Seen,
    sources: Seen,
    copied: Option<Copied>,
    imported: Seen,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    transactions: [Transaction; MAX_TRANSACTIONS],
    /// Every snapshot has a timestamp of its own, as every commit has that is not backdated.
    now: Timestamp,
}

impl State {
    /// The table's value after the commits up to `at`, other than that of `except`.
    fn version(&self, table: Table, at: Timestamp, except: Option<usize>) -> Version {
        let commit = |(writer, it): (usize, &Transaction)| match it.phase {
            Phase::Committed(timestamp) if it.writes[table as usize] && timestamp <= at => {
                (Some(writer) != except).then_some((timestamp, writer))
            }
            _ => None,
        };
        self.transactions.iter().enumerate().filter_map(commit).max().map(|(_, writer)| writer)
    }
}

impl Model for Past {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<(usize, Step)>) {
        use Step::*;
        for me in 0..self.statements.len() {
            let steps = [false, true].map(|is_as_of_start| Begin { is_as_of_start }).into_iter();
            let steps = (steps.chain(TABLES.map(Read)).chain(TABLES.map(ImportAndRead)))
                .chain([Table::Stock, Table::Report].map(Update))
                .chain([TruncateReport, Refresh, Export, Commit]);
            actions.extend(steps.map(|step| (me, step)));
        }
    }

    fn next_state(&self, state: &State, (me, step): (usize, Step)) -> Option<State> {
        self.after(*state, me, step).filter(|after| after != state)
    }

    fn properties(&self) -> Vec<Property<Past>> {
        guarantees::properties()
    }
}
