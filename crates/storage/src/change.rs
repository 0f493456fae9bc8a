//! What the log carries for storage.
//!
//! A change states results, not requests: addresses already found, and files already written. Applying one
//! therefore needs no search, no setting and no disk, and must be done to the state that it was planned on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_placement::{Outcome, Statement, Timestamp, TransactionId};
use understudy_rows::{TableId, TableShape};

use crate::journal::Effect;
use crate::part::Part;
use crate::part_id::PartId;
use crate::recent::SharedRow;
use crate::segment::Segment;

/// The only way in which rows change. Logged, and applied alike by both copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// From [`SliceRows::plan`](crate::SliceRows::plan).
    Write(Box<Written>),
    /// From [`SliceRows::finish`](crate::SliceRows::finish).
    Rewrite(Box<Rewritten>),
    /// Commits or aborts. Does nothing if the transaction has nothing pending here.
    Resolve {
        transaction: TransactionId,
        outcome: Outcome,
    },
    /// Undoes the statements numbered `from` and above.
    Undo {
        transaction: TransactionId,
        from: Statement,
    },
    /// Gives up the history that only snapshots older than this need. Never moves back.
    AdvanceHorizon(Timestamp),
    DropTable(TableId),
}

/// A transaction's new versions in one table, with their entries in its undo journal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub(crate) shape: Arc<TableShape>,
    pub(crate) transaction: TransactionId,
    /// Rows to append to a run, which may be a new one.
    pub(crate) recent: Option<(PartId, Vec<SharedRow>)>,
    pub(crate) segments: Vec<(PartId, Arc<Segment>)>,
    pub(crate) entries: Vec<(PartId, Statement, Effect)>,
}

/// A flush or a compaction: parts replaced by segments that show every reader the same rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewritten {
    pub(crate) table: TableId,
    pub(crate) inputs: Vec<PartId>,
    pub(crate) outputs: Vec<(PartId, Part)>,
    /// What becomes of the journal entries that referred to the inputs.
    pub(crate) entries: Vec<(TransactionId, PartId, Statement, Effect)>,
}

impl Change {
    /// The paths of the new files that it names.
    pub fn files(&self) -> Vec<String> {
        paths(self.segments())
    }

    pub(crate) fn segments(&self) -> Vec<&Arc<Segment>> {
        match self {
            Change::Write(written) => written.segments.iter().map(|(_, segment)| segment).collect(),
            Change::Rewrite(rewritten) => {
                rewritten.outputs.iter().filter_map(|(_, part)| part.segment()).collect()
            }
            _ => Vec::new(),
        }
    }
}

pub(crate) fn paths<'s>(segments: impl IntoIterator<Item = &'s Arc<Segment>>) -> Vec<String> {
    segments.into_iter().map(|segment| segment.file.to_string()).collect()
}
