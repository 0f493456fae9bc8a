//! The log records of storage.
//!
//! A change is a physical record: it states results, such as addresses that have been found and
//! files that have been written, and not the request that led to them. Applying one therefore needs
//! no search, no setting and no disk, and gives the same state on both copies. In return, it must
//! be applied to exactly the state on which it was planned.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_placement::{Outcome, Statement, Timestamp, TransactionId};
use understudy_rows::{ColumnId, TableId, TableShape};

use crate::escrow::{Address, Bounds};
use crate::journal::{Addition, Effect};
use crate::key::IndexKey;
use crate::part::Part;
use crate::part_id::PartId;
use crate::recent::SharedRow;
use crate::segment::Segment;
use crate::store::FileUser;
use crate::tablet_index::Step;

/// A log record, which is the only way in which stored rows change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Adds uncommitted versions and journals them. [`SliceRows::plan`](crate::SliceRows::plan)
    /// makes it.
    Write(Box<Written>),
    /// Installs the result of a flush or a compaction.
    /// [`SliceRows::finish`](crate::SliceRows::finish) makes it.
    Rewrite(Box<Rewritten>),
    /// Adds a file to a tablet index. [`SliceRows::finish`](crate::SliceRows::finish) makes it.
    Index(Box<Indexed>),
    /// Commits or aborts a transaction. It does nothing if the transaction has no unresolved
    /// changes here, so it may be repeated.
    Resolve {
        /// The transaction whose undo journals are to be resolved, in every table.
        transaction: TransactionId,
        /// The decision, with the commit timestamp if it committed.
        outcome: Outcome,
    },
    /// Rolls back to a savepoint. The transaction stays open.
    Undo {
        /// The transaction that is rolling back.
        transaction: TransactionId,
        /// The first statement to undo. All later ones are undone too.
        from: Statement,
    },
    /// Takes back operations whose statement was not admitted on another slice. Unlike `Undo`, it
    /// leaves nothing in escrow.
    Withdraw {
        /// The transaction that sent them.
        transaction: TransactionId,
        /// Their statement, which is its latest.
        from: Statement,
    },
    /// Discards the history that only snapshots older than this timestamp need. The horizon never
    /// moves back, so an earlier timestamp is ignored.
    AdvanceHorizon(Timestamp),
    /// Like `AdvanceHorizon`, but what snapshots from `history_horizon` on would see is kept for
    /// reads `AS OF` them. That horizon never moves back either.
    AdvanceHorizons {
        /// The oldest snapshot that transactions may still read or validate.
        horizon: Timestamp,
        /// If it is later than `horizon`, it is taken to be that.
        history_horizon: Timestamp,
    },
    /// Removes a table at once, with its history and journals. The caller must know that no
    /// snapshot will read it again.
    DropTable(TableId),
    /// Advances the history horizon of one table.
    CutHistory {
        /// The table whose history is given up.
        table: TableId,
        /// If it is later than the horizon, it is taken to be that.
        before: Timestamp,
    },
    /// Takes dropped columns, and so their defaults, out of the shape of a table's latest write.
    /// [`Erasure::last_change`](crate::Erasure::last_change) makes it.
    ForgetColumns {
        /// The table that had them.
        table: TableId,
        /// None of them is in its key or its order.
        columns: Vec<ColumnId>,
    },
}

/// A transaction's new versions in one table, with their entries in its undo journal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub(crate) shape: Arc<TableShape>,
    pub(crate) transaction: TransactionId,
    /// Rows to append to a run. If the id is not that of the open run, a new run is started.
    pub(crate) recent: Option<(PartId, Vec<SharedRow>)>,
    pub(crate) segments: Vec<(PartId, Arc<Segment>)>,
    pub(crate) entries: Vec<(PartId, Statement, Effect)>,
    /// Each with its row's committed version, unless that is in escrow already.
    pub(crate) additions: Vec<(Addition, Option<(Address, SharedRow)>)>,
    pub(crate) bounds: Bounds,
    /// The open run is full, so the versions that commits make of additions must start another.
    pub(crate) closes_run: bool,
}

/// A flush or a compaction: parts replaced by segments that show every reader the same rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewritten {
    pub(crate) table: TableId,
    pub(crate) inputs: Vec<PartId>,
    pub(crate) outputs: Vec<(PartId, Part)>,
    /// The journal entries that referred to the inputs, translated to addresses in the outputs.
    pub(crate) entries: Vec<(TransactionId, PartId, Statement, Effect)>,
    /// The new addresses of the rows in escrow that were in the inputs.
    pub(crate) in_escrow: Vec<(IndexKey, Address)>,
    /// The versions of the inputs that only `AS OF` can see.
    pub(crate) archived: Vec<(PartId, Part)>,
    /// The parts of the archive that those replace.
    pub(crate) merged: Vec<PartId>,
    /// These files hold the archive's late additions up to the number `late_upto`.
    pub(crate) late_files: Vec<Arc<Segment>>,
    pub(crate) late_upto: u64,
}

/// A step in building a section of one table's tablet index. It changes no row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Indexed {
    pub(crate) table: TableId,
    pub(crate) step: Step,
}

impl Change {
    /// The paths of the new files that the change refers to. A copy must have them before it
    /// applies the change.
    pub fn files(&self) -> Vec<String> {
        match self {
            Change::Index(indexed) => paths(&indexed.step.file),
            _ => paths(self.segments()),
        }
    }

    pub(crate) fn segments(&self) -> Vec<&Arc<Segment>> {
        match self {
            Change::Write(written) => written.segments.iter().map(|(_, segment)| segment).collect(),
            Change::Rewrite(rewritten) => {
                let parts = rewritten.outputs.iter().chain(&rewritten.archived);
                parts.filter_map(|(_, part)| part.segment()).chain(&rewritten.late_files).collect()
            }
            _ => Vec::new(),
        }
    }
}

pub(crate) fn paths<'u, U: FileUser>(users: impl IntoIterator<Item = &'u Arc<U>>) -> Vec<String> {
    users.into_iter().map(|user| user.file().to_string()).collect()
}
