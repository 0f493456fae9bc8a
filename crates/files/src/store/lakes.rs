//! Recognizing the folders of Delta Lake, Iceberg and Hudi tables.
//!
//! Such a folder keeps the files of every version of its table, and only the table's log says which
//! rows are current. The log is not read here, so those files cannot be loaded as a set.
//!
//! A log may lie within the folder that is listed, where the listing passes it, or in any folder
//! above that. Those include the folders above the location's prefix, of which the user learns only
//! that one is a table's.
//!
//! A node may be allowed to list only the folder that it loads. It then asks for the files that a
//! log has under fixed names, and looks at the names of those that it is to load. If it may
//! not read those files either, nothing tells Delta Lake's files from Spark's plain ones but the
//! `_SUCCESS` that Spark writes beside the latter. Without that, the user must vouch for them.

use std::collections::BTreeSet;

use glob::{MatchOptions, Pattern};
use understudy_values::{Result, SqlError, SqlState};

use super::choosing::partition_key;
use super::{Listing, local, s3};
use crate::Location;

/// How many of a folder's names are looked at, which is one page of a store's listing.
const SAMPLED_NAMES: usize = 1000;

struct TableFormat {
    name: &'static str,
    log_folder: &'static str,
    /// Whether a folder of that name, which holds these names, is really a log.
    is_log: fn(&[String]) -> bool,
    /// A log may have these files, and no other folder has.
    fixed_names: &'static [&'static str],
    /// A pattern for the paths of rows within a table's folder, if no other files have such paths.
    own_files: Option<&'static str>,
    /// Patterns for the names of its files that plain files often have too.
    usual_names: &'static [&'static str],
}

/// What a node has learned of a log that it may not list.
#[derive(Clone, Copy, PartialEq)]
enum Signs {
    OfTable,
    OfNone,
    /// It may not read the log's files either.
    Denied,
}

/// Stands for a UUID in a pattern.
const UUID: (&str, &str) = ("{uuid}", "????????-????-????-????-????????????");

const FORMATS: [TableFormat; 3] = [
    TableFormat {
        name: "a Delta Lake",
        log_folder: "_delta_log",
        is_log: |_| true,
        fixed_names: &["00000000000000000000.json", "_last_checkpoint"],
        own_files: None,
        usual_names: &["part-[0-9]*-{uuid}*.parquet", "[0-9]*-{uuid}-[0-9]*.parquet"],
    },
    TableFormat {
        name: "a Hudi",
        log_folder: ".hoodie",
        is_log: |_| true,
        fixed_names: &["hoodie.properties"],
        own_files: Some("**/{uuid}-[0-9]*_[0-9]*-[0-9]*-[0-9]*_2???[01]?[0-3]?[0-2]?????*.parquet"),
        usual_names: &[],
    },
    TableFormat {
        name: "an Iceberg",
        log_folder: "metadata",
        is_log: |names| names.iter().any(|name| is_iceberg_metadata(name)),
        fixed_names: &["version-hint.text"],
        own_files: Some("data/**/[0-9][0-9][0-9][0-9][0-9]-[0-9]*-{uuid}*.parquet"),
        usual_names: &[],
    },
];

fn compile(pattern: &str) -> Pattern {
    Pattern::new(&pattern.replace(UUID.0, UUID.1)).expect("the pattern is valid")
}

impl TableFormat {
    fn signs(&self, log: &Location, listing: &Listing) -> Result<Signs> {
        // The folders above a file can be searched, so a name in one is denied only if it exists.
        let exists = log.is_local() || listing.possible_logs.contains(log);
        let (pattern, table) = (self.own_files.map(compile), log.parent());
        let by_name = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let is_own = |file: &Location| {
            let path = || file.components[table.components.len()..].join("/");
            file.is_within(&table)
                && pattern.as_ref().is_some_and(|it| it.matches_with(&path(), by_name))
        };
        if (exists && (self.is_log)(&[])) || listing.files.iter().any(|it| is_own(&it.location)) {
            return Ok(Signs::OfTable);
        }
        let mut signs = Signs::OfNone;
        for name in self.fixed_names {
            match is_there(&log.join(name))? {
                Some(true) => return Ok(Signs::OfTable),
                Some(false) => {}
                None => signs = Signs::Denied,
            }
        }
        Ok(signs)
    }

    /// A file under `table` that is named like this format's, and that no `_SUCCESS` vouches for.
    fn suspect<'l>(&self, table: &Location, listing: &'l Listing) -> Result<Option<&'l Location>> {
        let patterns = Vec::from_iter(self.usual_names.iter().copied().map(compile));
        let is_named_so = |file: &&Location| {
            file.is_within(table) && patterns.iter().any(|it| it.matches(file.name()))
        };
        let mut marked = BTreeSet::new();
        'files: for file in listing.files.iter().map(|it| &it.location).filter(is_named_so) {
            // Spark marks the folder that holds the partitions.
            let names = &file.components[..file.components.len() - 1];
            let partitions = names.iter().rev().take_while(|it| partition_key(it).is_some());
            let depths = names.len() - partitions.count()..=names.len();
            if depths.clone().any(|depth| marked.contains(&names[..depth])) {
                continue;
            }
            for depth in depths {
                let confined_to = file.confined_to.min(depth);
                let folder = Location { confined_to, ..file.prefix(depth) };
                if is_there(&folder.join("_SUCCESS"))? == Some(true) {
                    marked.insert(&names[..depth]);
                    continue 'files;
                }
            }
            return Ok(Some(file));
        }
        Ok(None)
    }
}

/// `None` if the node may not know.
fn is_there(file: &Location) -> Result<Option<bool>> {
    match file.size() {
        Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => Ok(None),
        size => Ok(Some(size?.is_some())),
    }
}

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

/// Fails if any file in the listing of `folder` belongs to a table, or may do so although the user
/// has not said that they `are_plain`.
pub(super) fn refuse_tables(folder: &Location, listing: &Listing, are_plain: bool) -> Result<()> {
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
    let mut denied = Vec::new();
    for (log, sample) in logs.iter().zip(samples) {
        let format = format_with_log(log.name()).expect("it was chosen by its name");
        let is_table = match sample {
            Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => {
                let signs = format.signs(log, listing)?;
                denied.extend((signs == Signs::Denied && !are_plain).then_some((format, log)));
                signs == Signs::OfTable
            }
            names => names?.is_some_and(|names| (format.is_log)(&names)),
        };
        if is_table {
            return Err(refusal(format, log));
        }
    }
    for (format, log) in denied {
        if let Some(file) = format.suspect(&log.parent(), listing)? {
            return Err(doubt(format, file));
        }
    }
    Ok(())
}

fn doubt(format: &TableFormat, file: &Location) -> SqlError {
    SqlState::FEATURE_NOT_SUPPORTED
        .error(format!("\"{file}\" may belong to {} table, which cannot be loaded", format.name))
        .with_detail(format!(
            "No _SUCCESS lies beside it, and the nodes may not look for {} in the folders above. \
             A table's files also hold rows that have been replaced or deleted.",
            format.log_folder
        ))
        .with_hint("If these files are of no such table, add the option PLAIN_FILES.")
}

fn refusal(format: &TableFormat, log: &Location) -> SqlError {
    SqlState::FEATURE_NOT_SUPPORTED
        .error(format!("\"{}\" is {} table, which cannot be loaded", log.parent(), format.name))
        .with_detail("Its files also hold rows that have been replaced or deleted.")
        .with_hint("Write its current rows to a folder of plain Parquet files, and load that.")
}
