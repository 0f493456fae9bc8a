//! What a worker keeps on disk beside its machines' files, and how earlier formats are read.
//!
//! The entries and snapshots in these are [`Encoded`](understudy_formats::Encoded), so each keeps
//! its own format when it is carried into a newer file, or sent to another worker.

use understudy_formats::Format;

use crate::log::Record;
use crate::recovery::checkpoint::CheckpointFile;
use crate::third_copy::StoredSnapshot;

understudy_formats::stored_types! {
    "log-record" => Record,
    "checkpoint" => CheckpointFile,
    "third-copy-snapshot" => StoredSnapshot,
}

/// The format of a log file whose name does not end in one.
pub const UNNUMBERED_LOG: Format = Format(8);
