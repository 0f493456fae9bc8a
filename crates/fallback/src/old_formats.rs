//! What a worker keeps on disk beside its machines' files, and how earlier formats are read.
//!
//! The entries and snapshots in these are [`Encoded`](understudy_formats::Encoded), so each keeps
//! its own format when it is carried into a newer file, or sent to another worker. The
//! names of old log files are in `log::old_names`.

use crate::log::Record;
use crate::recovery::checkpoint::CheckpointFile;
use crate::third_copy::StoredSnapshot;

understudy_formats::stored_types! {
    "log-record" => Record,
    "checkpoint" => CheckpointFile,
    "third-copy-snapshot" => StoredSnapshot,
}
