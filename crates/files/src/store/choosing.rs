//! Which files a load takes, given a file's name, a folder or a pattern.

use std::collections::{BTreeMap, BTreeSet};

use glob::Pattern;
use understudy_values::{Result, SqlError};

use super::{StoredFile, lakes, local, parts, s3};
use crate::Location;

impl Location {
    /// The files that it names, in order: itself, or those at any depth in a folder, or those that
    /// a pattern matches or that lie in a folder which it matches. The last two leave out names
    /// that begin with `.` or `_`, which by custom are markers and unfinished work. They fail
    /// rather than give part of an export, or the files of a table in a lake. `is_column` tells the
    /// names after which a folder of a partition may be called. `are_plain` is the user's word
    /// that they are of no table, for when a log may not be read.
    pub fn files(
        &self,
        is_column: impl Fn(&str) -> bool,
        are_plain: bool,
    ) -> Result<Vec<StoredFile>> {
        match if self.names_folder() { None } else { self.file()? } {
            // Some tools make an empty object to stand for a folder.
            Some(file) if file.bytes == 0 && !self.is_local() => {
                let within = self.listed_files(&is_column, are_plain)?;
                Ok(if within.is_empty() { vec![file] } else { within })
            }
            Some(file) => Ok(vec![file]),
            None => self.listed_files(&is_column, are_plain),
        }
    }

    fn listed_files(
        &self,
        is_column: &dyn Fn(&str) -> bool,
        are_plain: bool,
    ) -> Result<Vec<StoredFile>> {
        let depth = self.literal_depth()?;
        // A pattern that ends in a slash matches only folders.
        let parts = self.components[depth..].iter().map(String::as_str);
        let parts = parts.chain(self.names_folder().then_some("**"));
        let pattern = (depth < self.components.len())
            .then(|| parts.map(Pattern::new).collect())
            .transpose()
            .map_err(|error| SqlError::invalid_parameter(format!("\"{self}\": {error}")))?;
        let (folder, wanted) =
            (self.prefix(depth), Wanted { depth, pattern, includes_hidden: false });
        let mut listing = Listing::default();
        let files = parts::of_whole_exports(|| {
            listing = folder.list(&wanted)?;
            let files = std::mem::take(&mut listing.files);
            let distinct = |files| match listing.has_links {
                true => local::without_aliases(&folder, files),
                false => Ok(files),
            };
            let mut with_rows = distinct(files.clone())?;
            with_rows.retain(|file| file.bytes > 0 || is_named_like_data(file.location.name()));
            distinct(without_false_partitions(files, &with_rows, depth, is_column)?)
        })?;
        listing.files = files;
        lakes::refuse_tables(&folder, &listing, are_plain)?;
        let doubtful = listing.files.iter().find_map(|it| wanted.doubtful_folder(&it.location));
        if let Some(within) = doubtful {
            let message = format!("the pattern \"{self}\" matches the folder \"{within}\"");
            let hint = "End the pattern with a slash for folders, or an extension for files.";
            return Err(SqlError::invalid_parameter(message).with_hint(hint));
        }
        Ok(listing.files)
    }

    /// How many components come before the first that is a pattern. As with a file, the name of a
    /// folder that exists is taken as it is, whatever its characters.
    fn literal_depth(&self) -> Result<usize> {
        for depth in self.confined_to..self.components.len() {
            let folder = self.prefix(depth + 1);
            // A node may be allowed to list only what the pattern stands for.
            let exists = || match folder.is_local() {
                true => Ok(folder.is_folder().unwrap_or(false)),
                false => s3::samples(std::slice::from_ref(&folder), 1)
                    .map(|found| matches!(found[..], [Ok(Some(_))])),
            };
            if folder.name().contains(['*', '?', '[']) && !exists()? {
                return Ok(depth);
            }
        }
        Ok(self.components.len())
    }
}

const DATA_EXTENSIONS: [&str; 6] = ["parquet", "parq", "pq", "csv", "tsv", "txt"];

fn extensions(name: &str) -> Vec<String> {
    name.split('.').skip(1).map(str::to_ascii_lowercase).collect()
}

fn is_named_like_data(name: &str) -> bool {
    extensions(name).iter().any(|it| DATA_EXTENSIONS.contains(&&**it))
}

/// As `may.csv` and `may.csv.gz` do, unlike `may.csv.old`.
fn ends_like_data(name: &str) -> bool {
    let last = extensions(name).into_iter().rfind(|it| !["gz", "zst"].contains(&&**it));
    last.is_some_and(|it| DATA_EXTENSIONS.contains(&&*it))
}

/// The column after which a folder is named, if it looks like a partition.
pub(super) fn partition_key(folder_name: &str) -> Option<&str> {
    Some(folder_name.split_once('=')?.0)
}

/// A folder such as `_day=1` may be a partition, or hidden work such as `_attempt=1`. It is a
/// partition if the table has that column, or if all the files `with_rows` beside it are in such
/// folders too. Otherwise it is hidden, or refused if others with its key look like partitions.
fn without_false_partitions(
    files: Vec<StoredFile>,
    with_rows: &[StoredFile],
    depth: usize,
    is_column: &dyn Fn(&str) -> bool,
) -> Result<Vec<StoredFile>> {
    /// Each folder on the way to a file, with the key of the next if that looks like a partition.
    fn steps(file: &StoredFile, depth: usize) -> impl Iterator<Item = (&[String], Option<&str>)> {
        let names = &file.location.components;
        let key = |at: usize| partition_key(&names[at]).filter(|_| at + 1 < names.len());
        (depth..names.len()).map(move |at| (&names[..at], key(at)))
    }
    // The names in each folder, by their keys.
    let mut names_in = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
    for file in with_rows {
        for (folder, key) in steps(file, depth) {
            let name = &file.location.components[folder.len()];
            names_in.entry(folder).or_default().entry(key).or_default().insert(name);
        }
    }
    let is_suspect = |(folder, key): &(&[String], Option<&str>)| {
        key.is_some_and(|key| key.starts_with('_') && !is_column(key))
            && names_in.get(folder).is_some_and(|names| names.keys().any(|other| other != key))
    };
    let like_partitions = BTreeSet::from_iter(names_in.values().flat_map(|by_key| {
        by_key.iter().filter(|(_, names)| names.len() > 1 || by_key.len() == 1).map(|it| *it.0)
    }));
    let mut kept = Vec::new();
    for file in &files {
        let Some((folder, key)) = steps(file, depth).find(is_suspect) else {
            kept.push(file.clone());
            continue;
        };
        if like_partitions.contains(&key) {
            let suspect = file.location.prefix(folder.len() + 1);
            let message =
                format!("\"{suspect}\" looks like a partition, but lies beside other files");
            let hint = "Load such folders by the pattern \"_*=*/\", and the rest by \"[!_]*\".";
            return Err(SqlError::invalid_parameter(message).with_hint(hint));
        }
    }
    Ok(kept)
}

/// What was found under a folder.
#[derive(Default)]
pub(super) struct Listing {
    pub files: Vec<StoredFile>,
    /// The folders, wanted or not, that are named like the log of a table in a lake.
    pub possible_logs: Vec<Location>,
    /// Whether a symbolic link was met, so that a file may be listed under two names.
    pub has_links: bool,
}

impl Listing {
    /// Notes the folders on the way to `location` whose names are at these positions in it.
    pub fn pass_folders(&mut self, location: &Location, positions: std::ops::Range<usize>) {
        for at in positions.filter(|&at| lakes::may_be_log(&location.components[at])) {
            let log = location.prefix(at + 1);
            if self.possible_logs.last() != Some(&log) {
                self.possible_logs.push(log);
            }
        }
    }
}

/// Which of the files under a folder are listed.
pub(super) struct Wanted {
    /// How many components the folder has.
    pub depth: usize,
    /// One for each component. `**` stands for any number of folders.
    pub pattern: Option<Vec<Pattern>>,
    pub includes_hidden: bool,
}

impl Wanted {
    pub fn includes(&self, file: &Location) -> bool {
        let names = &file.components[self.depth..];
        let is_hidden =
            self.hides(names) || (!self.includes_hidden && file.name().starts_with('_'));
        !is_hidden && self.pattern.as_ref().is_none_or(|it| matches(it, names))
    }

    pub fn may_lie_in(&self, folder: &Location) -> bool {
        let names = &folder.components[self.depth..];
        let reaches = |pattern: &[Pattern]| {
            pattern.iter().any(is_any_depth)
                || pattern.len() > names.len()
                || matches(pattern, names)
        };
        !self.hides(names) && self.pattern.as_deref().is_none_or(reaches)
    }

    /// The folder through which the pattern takes the file, unless it is named like a file or a
    /// partition. A pattern such as `in/*` may or may not be meant to take `in/done/`.
    fn doubtful_folder(&self, file: &Location) -> Option<Location> {
        let names = &file.components[self.depth..];
        let count = matched_prefixes(self.pattern.as_ref()?, names).iter().rposition(|&it| it)?;
        let is_meant = |name: &str| ends_like_data(name) || partition_key(name).is_some();
        (count < names.len() && !is_meant(&names[count - 1]))
            .then(|| file.prefix(self.depth + count))
    }

    /// Whether one of the names would hide a folder. What may be a partition is decided later.
    fn hides(&self, names: &[String]) -> bool {
        let is_hidden = |name: &String| {
            name.starts_with('.') || (name.starts_with('_') && partition_key(name).is_none())
        };
        !self.includes_hidden && names.iter().any(is_hidden)
    }
}

fn is_any_depth(part: &Pattern) -> bool {
    part.as_str() == "**"
}

/// Whether the pattern matches the path, or one of the folders on it.
fn matches(pattern: &[Pattern], names: &[String]) -> bool {
    matched_prefixes(pattern, names).contains(&true)
}

/// For each count, whether the pattern matches the first so many names.
///
/// The library is given one name at a time. On a whole path it tries every way to place the stars
/// within a folder's name, which can take years.
fn matched_prefixes(pattern: &[Pattern], names: &[String]) -> Vec<bool> {
    let mut matched = Vec::from_iter((0..=names.len()).map(|count| count == 0));
    for (nth, part) in pattern.iter().enumerate() {
        let before = std::mem::replace(&mut matched, vec![false; names.len() + 1]);
        // The last part must stand for the file's own name at least.
        let may_be_empty = is_any_depth(part) && nth + 1 < pattern.len();
        matched[0] = before[0] && may_be_empty;
        for (at, name) in names.iter().enumerate() {
            matched[at + 1] = match is_any_depth(part) {
                true => before[at] || matched[at] || (may_be_empty && before[at + 1]),
                false => before[at] && part.matches(name),
            };
        }
        if !matched.contains(&true) {
            break;
        }
    }
    matched
}
