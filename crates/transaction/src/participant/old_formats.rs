//! What a slice's log and its snapshots hold, and how their earlier formats are read.

use super::state::{BesideRows, Entry};

understudy_formats::stored_types! {
    "entry" => Entry,
    "beside-rows" => BesideRows,
}
