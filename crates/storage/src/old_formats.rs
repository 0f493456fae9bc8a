//! What storage keeps on disk, and how its earlier formats are read.
//!
//! A segment or an index file is never converted. Its `FileId` has its format, by which its pieces
//! are decoded for as long as it lasts. The log's changes are outlined with the entries that hold
//! them, in `understudy_transaction`.

use crate::escrow::LateAddition;
use crate::segment::Directory;
use crate::slice::State;
use crate::tablet_index::PageTable;

understudy_formats::stored_types! {
    "state" => State,
    "segment-directory" => Directory,
    "index-page-table" => PageTable,
    "late-addition" => LateAddition,
}
