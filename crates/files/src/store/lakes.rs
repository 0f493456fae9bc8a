//! Recognizing the folders of Delta Lake, Iceberg and Hudi tables.
//!
//! Such a folder keeps the files of every version of its table, and only the table's log says which
//! rows are current. The log is not read here, so those files cannot be loaded as a set.
//!
//! A log may lie within the folder that is listed, where the listing passes it, or in any folder
//! above that. Those include the folders above the location's prefix, of which the user learns only
//! that one is a table's.

use understudy_values::{Result, SqlError, SqlState};

use super::{Listing, local, s3};
use crate::Location;

/// How many of a folder's names are looked at, which is one page of a store's listing.
const SAMPLED_NAMES: usize = 1000;

struct TableFormat {
    name: &'static str,
    log_folder: &'static str,
    /// Whether a folder of that name, which holds these names, is really a log.
    is_log: fn(&[String]) -> bool,
}

const FORMATS: [TableFormat; 3] = [
    TableFormat { name: "a Delta Lake", log_folder: "_delta_log", is_log: |_| true },
    TableFormat { name: "a Hudi", log_folder: ".hoodie", is_log: |_| true },
    TableFormat {
        name: "an Iceberg",
        log_folder: "metadata",
        is_log: |names| names.iter().any(|name| is_iceberg_metadata(name)),
    },
];

/// `v3.metadata.json` or `00003-<uuid>.metadata.json`, a list of manifests, or a manifest.
fn is_iceberg_metadata(name: &str) -> bool {
    let is_numbered = name.trim_start_matches('v').starts_with(|it: char| it.is_ascii_digit());
    (is_numbered && name.contains(".metadata.json"))
        || (name.ends_with(".avro") && (name.starts_with("snap-") || name.ends_with("-m0.avro")))
}

fn format_with_log(folder_name: &str) -> Option<&'static TableFormat> {
    FORMATS.iter().find(|format| format.log_folder == folder_name)
}

pub(super) fn may_be_log(folder_name: &str) -> bool {
    format_with_log(folder_name).is_some()
}

/// Fails if any file in the listing of `folder` belongs to a table.
pub(super) fn refuse_tables(folder: &Location, listing: &Listing) -> Result<()> {
    let above = (0..folder.components.len()).map(|length| Location {
        confined_to: folder.confined_to.min(length),
        ..folder.prefix(length)
    });
    let above = above.flat_map(|it| FORMATS.each_ref().map(|format| it.join(format.log_folder)));
    let has_files = |log: &Location| {
        let table = log.parent();
        listing.files.iter().any(|file| file.location.is_within(&table))
    };
    let logs = Vec::from_iter(above.chain(listing.possible_logs.iter().cloned()).filter(has_files));
    let samples = match folder.is_local() {
        true => logs.iter().map(|log| local::sample(log, SAMPLED_NAMES)).collect(),
        false => s3::samples(&logs, SAMPLED_NAMES)?,
    };
    for (log, sample) in logs.iter().zip(samples) {
        let format = format_with_log(log.name()).expect("it was chosen by its name");
        match sample {
            Ok(Some(names)) if (format.is_log)(&names) => return Err(refusal(format, log)),
            // A node may be allowed to list only the folder that it loads.
            Err(error) if error.state != SqlState::INSUFFICIENT_PRIVILEGE => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

fn refusal(format: &TableFormat, log: &Location) -> SqlError {
    SqlState::FEATURE_NOT_SUPPORTED
        .error(format!("\"{}\" is {} table, which cannot be loaded", log.parent(), format.name))
        .with_detail("Its files also hold rows that have been replaced or deleted.")
        .with_hint("Write its current rows to a folder of plain Parquet files, and load that.")
}
